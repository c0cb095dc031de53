package sidecar

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"kiwara.example/steer/internal/gate/manifest"
)

const (
	// mediaTimeout covers a blocking playlist reload, which an origin may hold for three target durations.
	mediaTimeout = 30 * time.Second
	// sizeLifetime is how long a file's size is reused. All viewers fetch a live segment within a few seconds.
	sizeLifetime = 10 * time.Second
	// unknownSizeLifetime is the same for a segment that is still being written.
	unknownSizeLifetime = 200 * time.Millisecond
)

// mediaRoot reads the PoP's files through nginx. Concurrent reads of one URI share a request.
type mediaRoot struct {
	baseURL  string
	client   *http.Client
	requests singleflight.Group
	// sizes maps URIs to the mediaReply of a HEAD request.
	sizes sync.Map
}

type mediaReply struct {
	status int
	size   int64
	body   string
	readAt time.Time
}

func (r mediaReply) isCurrent(now time.Time) bool {
	if r.size < 0 {
		return now.Sub(r.readAt) < unknownSizeLifetime
	}
	return now.Sub(r.readAt) < sizeLifetime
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

func (m *mediaRoot) GetSize(_ context.Context, uri string) (status int, size int64) {
	if cached, found := m.sizes.Load(uri); found && cached.(mediaReply).isCurrent(time.Now()) {
		return http.StatusOK, cached.(mediaReply).size
	}
	reply := m.fetchShared(http.MethodHead, uri)
	if reply.status == http.StatusOK {
		m.sizes.Store(uri, reply)
	}
	return reply.status, reply.size
}

func (m *mediaRoot) deleteExpired(now time.Time) {
	for uri, cached := range m.sizes.Range {
		if !cached.(mediaReply).isCurrent(now) {
			m.sizes.Delete(uri)
		}
	}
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
	return mediaReply{status: response.StatusCode, size: response.ContentLength, body: string(body), readAt: time.Now()}, err
}
