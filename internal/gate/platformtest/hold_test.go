//go:build browser

package platformtest

import (
	"context"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/launcher/launchertest"
)

func TestNginxLogsATimeoutAsAnErrorUnlessTheGateHeldTheRequest(t *testing.T) {
	t.Parallel()
	p := startNginx(t, "proxy_pass ORIGIN;")
	// abandon gives up a request 3 s after the world has received one for worldPath.
	abandon := func(v *viewer, uri, worldPath, expected string) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		isLogged := func() bool {
			log, _ := os.ReadFile(filepath.Join(p.directory, "steer.jsonl"))
			return strings.Contains(string(log), `"path":"`+uri+`","kbps":0,`+expected)
		}
		release := make(chan struct{})
		defer close(release)
		p.hooks.Store(worldPath, func() {
			time.AfterFunc(3*time.Second, cancel)
			<-release
		})
		request, _ := http.NewRequestWithContext(ctx, http.MethodGet, p.baseURL+"/s/"+v.token+uri, nil)
		if response, err := p.client.Do(request); err == nil {
			_ = response.Body.Close()
		}
		launchertest.WaitUntil(t, "the log has "+expected, isLogged)
	}
	v := p.newViewer(t)
	v.get("/live/1.ts")
	abandon(v, "/live/2.ts", "/live/2.ts", `"status":"504","refusal":""`)
	abandon(p.newViewer(t), "/live/3.ts", "/v1/gate/admission", `"status":"0","refusal":"499"`)
}
