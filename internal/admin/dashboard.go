package admin

import (
	"cmp"
	"net/http"

	"kiwara.example/steer/web"
)

// contentPolicy makes the browser refuse inline scripts and every resource from another origin.
const contentPolicy = "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

// serveDashboard needs no token: the files hold no data, and the page presents a token to the API.
func serveDashboard(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Content-Security-Policy", contentPolicy)
	writer.Header().Set("X-Content-Type-Options", "nosniff")
	http.ServeFileFS(writer, request, web.Dashboard, "dashboard/"+cmp.Or(request.PathValue("file"), "index.html"))
}
