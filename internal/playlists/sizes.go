package playlists

import (
	"errors"
	"net/http"
	"sync"
	"time"

	"kiwara.example/steer/internal/gate/hls"
)

const (
	// sizeTimeout is the time for which a request waits for the sizes of its segments.
	sizeTimeout = 400 * time.Millisecond
	// A size counts as unknown after sizeAttemptCount requests that are sizeRetryInterval apart.
	sizeAttemptCount  = 3
	sizeRetryInterval = 100 * time.Millisecond
	// maxSizeRequestCount bounds the concurrent requests with which a starting server reads a DVR window.
	maxSizeRequestCount = 32
	// maxDelayedSegmentCount is the number of new segments that a playlist may omit while their sizes are being read.
	maxDelayedSegmentCount = 2
)

// errReadingSizes means that a playlist could list other URLs than another server's.
var errReadingSizes = errors.New("this edge is still reading the sizes of the segments; try another")

// segmentSize is read once, since a listed URL must not change.
type segmentSize struct {
	start sync.Once
	// byteCount is valid once done is closed. It is not positive if the packager states no length.
	byteCount int64
	done      chan struct{}
}

// listSizes returns the bytes of each of the leading segments of playlist whose sizes have been read within sizeTimeout.
func (p *packager) listSizes(origin string, playlist *hls.MediaPlaylist) (byteCounts []int64) {
	sizes := make([]*segmentSize, len(playlist.Segments))
	for index, segment := range playlist.Segments {
		if hls.IsRelative(segment.URI) && segment.GetRangeLength() == 0 && !segment.IsGap() {
			sizes[index] = p.openSize(buildFileURL(origin, hls.ResolvePath(playlist.Path, segment.URI)))
		}
	}
	timeout := time.After(sizeTimeout)
	for index, size := range sizes {
		if size == nil {
			byteCounts = append(byteCounts, playlist.Segments[index].GetRangeLength())
			continue
		}
		select {
		case <-size.done:
			byteCounts = append(byteCounts, size.byteCount)
		case <-timeout:
			return byteCounts
		}
	}
	return byteCounts
}

func (p *packager) openSize(fileURL string) *segmentSize {
	size := p.sizes.open(fileURL)
	size.start.Do(func() {
		size.done = make(chan struct{})
		go func() {
			size.byteCount = p.requestSize(fileURL)
			close(size.done)
		}()
	})
	return size
}

// requestSize repeats a request that gets no answer or a server error. Any other status is the same for every edge.
func (p *packager) requestSize(fileURL string) int64 {
	p.sizeRequests <- struct{}{}
	defer func() { <-p.sizeRequests }()
	for attempt := range sizeAttemptCount {
		if attempt > 0 {
			time.Sleep(sizeRetryInterval)
		}
		response, err := p.client.Head(fileURL)
		if err != nil {
			continue
		}
		_ = response.Body.Close()
		if response.StatusCode == http.StatusOK {
			return response.ContentLength
		}
		if response.StatusCode < http.StatusInternalServerError {
			break
		}
	}
	return 0
}
