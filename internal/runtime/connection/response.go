package connection

import (
	"cmp"
	"net/http"
	"strconv"
	"time"
)

// response is a buffering http.ResponseWriter.
type response struct {
	connection    *Conn
	header        http.Header
	status        int
	body, encoded []byte
	// date is the formatted time of dateSeconds.
	date        []byte
	dateSeconds int64
}

func (r *response) reset(c *Conn) {
	r.connection = c
	clear(r.header)
	r.status = 0
	r.body = r.body[:0]
}

func (r *response) Header() http.Header { return r.header }

func (r *response) WriteHeader(status int) { r.status = cmp.Or(r.status, status) }

func (r *response) Write(data []byte) (int, error) {
	r.WriteHeader(http.StatusOK)
	r.body = append(r.body, data...)
	return len(data), nil
}

// encode returns the response's bytes, which are valid until the next call.
func (r *response) encode(now time.Time) []byte {
	if seconds := now.Unix(); seconds != r.dateSeconds {
		r.dateSeconds = seconds
		r.date = now.UTC().AppendFormat(r.date[:0], http.TimeFormat)
	}
	r.WriteHeader(http.StatusOK)
	encoded := strconv.AppendInt(append(r.encoded[:0], "HTTP/1.1 "...), int64(r.status), 10)
	encoded = append(append(encoded, ' '), http.StatusText(r.status)...)
	encoded = append(append(encoded, "\r\nDate: "...), r.date...)
	delete(r.header, "Content-Length")
	for name, values := range r.header {
		for _, value := range values {
			encoded = append(append(append(append(encoded, "\r\n"...), name...), ": "...), value...)
		}
	}
	if r.status != http.StatusNoContent {
		encoded = strconv.AppendInt(append(encoded, "\r\nContent-Length: "...), int64(len(r.body)), 10)
	}
	r.encoded = append(append(encoded, "\r\n\r\n"...), r.body...)
	return r.encoded
}
