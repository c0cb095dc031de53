package sidecar

import (
	"context"
	"io"
	"net/http"
	"strings"
	"time"

	"golang.org/x/sync/singleflight"

	"kiwara.example/steer/internal/gate/manifest"
)

// mediaTimeout covers a blocking playlist reload, which an origin may hold for three target durations.
const mediaTimeout = 30 * time.Second

// mediaRoot reads the PoP's files through nginx. Concurrent reads of one URI share a request.
type mediaRoot struct {
	baseURL  string
	client   *http.Client
	requests singleflight.Group
}

type mediaReply struct {
	status int
	size   int64
	body   string
}

func newMediaRoot(baseURL string) *mediaRoot {
	return &mediaRoot{baseURL: strings.TrimSuffix(baseURL, "/"), client: &http.Client{
		Timeout:       mediaTimeout,
		Transport:     &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: mediaTimeout, DisableCompression: true},
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

func (m *mediaRoot) ReadFile(_ context.Context, uri string) (status int, body string) {
	reply := m.fetchShared(http.MethodGet, uri)
	return reply.status, reply.body
}

// GetSize caches nothing, because a packager may write a file in place.
func (m *mediaRoot) GetSize(_ context.Context, uri string) (status int, size int64) {
	reply := m.fetchShared(http.MethodHead, uri)
	return reply.status, reply.size
}

func (m *mediaRoot) MeasureSize(_ context.Context, uri string) (status int, size int64) {
	reply := m.fetchShared(http.MethodGet, uri)
	return reply.status, int64(len(reply.body))
}

func (m *mediaRoot) fetchShared(method, uri string) mediaReply {
	reply, err, _ := m.requests.Do(method+uri, func() (any, error) { return m.fetch(method, uri) })
	if err != nil {
		return mediaReply{status: http.StatusBadGateway}
	}
	return reply.(mediaReply)
}

func (m *mediaRoot) fetch(method, uri string) (mediaReply, error) {
	request, err := http.NewRequest(method, m.baseURL+uri, nil)
	if err != nil {
		return mediaReply{}, err
	}
	response, err := m.client.Do(request)
	if err != nil {
		return mediaReply{}, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, response.Body, manifest.MaxBytes))
	return mediaReply{status: response.StatusCode, size: response.ContentLength, body: string(body)}, err
}

// openFile repeats the request of a player for uri, and returns once the media root has begun to answer.
func (m *mediaRoot) openFile(original *http.Request, uri string) (*http.Response, error) {
	method := http.MethodGet
	if original.Method == http.MethodHead {
		method = http.MethodHead
	}
	request, err := http.NewRequestWithContext(original.Context(), method, m.baseURL+uri, nil)
	if err != nil {
		return nil, err
	}
	request.Header = selectHeaders(original.Header, "Range", "If-Range")
	return m.client.Do(request)
}

func selectHeaders(header http.Header, names ...string) http.Header {
	selected := http.Header{}
	for _, name := range names {
		if values := header[name]; values != nil {
			selected[name] = values
		}
	}
	return selected
}
