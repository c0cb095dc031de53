package demo

import (
	"context"
	"net/http"
	"path"
	"strconv"
	"time"
)

const (
	// throttledKbps is the rate of each response of a throttled origin. It is below the lowest rung.
	throttledKbps = 200
	// faultInterval is the time between two writes of a throttled response, and two checks of a hung one.
	faultInterval  = 50 * time.Millisecond
	firstByteDelay = 1300 * time.Millisecond
	healthyPause   = 10 * time.Millisecond
	throttledBytes = int(throttledKbps * faultInterval / time.Millisecond / 8)
)

var contentTypes = map[string]string{
	".m3u8": "application/vnd.apple.mpegurl", ".mpd": "application/dash+xml", ".m4s": "video/mp4", ".json": "application/json",
}

// upstream is the server from which one origin's nginx pulls the stream. It acts out the origin's condition, on
// responses in progress too.
type upstream struct {
	origin   *Origin
	packager *packager
}

func (u upstream) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if delayRequest := u.origin.delayRequest.Load(); delayRequest != nil {
		(*delayRequest)(request)
	}
	file := u.packager.waitForFile(request.URL.Path)
	if file == nil {
		http.NotFound(writer, request)
		return
	}
	writer.Header().Set("Content-Type", contentTypes[path.Ext(request.URL.Path)])
	if data, changed := file.getContent(); changed == nil {
		writer.Header().Set("Content-Length", strconv.Itoa(len(data)))
	} else {
		writer.Header().Set("X-Accel-Buffering", "no")
	}
	ctx := request.Context()
	if u.origin.getCondition() == Distant && request.Method == http.MethodGet {
		time.Sleep(firstByteDelay)
	}
	for offset := 0; ctx.Err() == nil; {
		data, changed := file.getContent()
		u.writeBody(ctx, writer, data[offset:], path.Ext(request.URL.Path) == ".m4s")
		if changed == nil {
			return
		}
		offset = len(data)
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (u upstream) writeBody(ctx context.Context, writer http.ResponseWriter, data []byte, isSegment bool) {
	writePrefix := func(length int) {
		_, _ = writer.Write(data[:length])
		_ = http.NewResponseController(writer).Flush()
		data = data[length:]
	}
	for len(data) > 0 && ctx.Err() == nil {
		switch condition := u.origin.getCondition(); {
		case condition == Hung:
			time.Sleep(faultInterval)
		case condition == HungMidBody && isSegment:
			writePrefix(len(data) / 2)
			for u.origin.getCondition() == HungMidBody && ctx.Err() == nil {
				time.Sleep(faultInterval)
			}
		case condition == Throttled:
			time.Sleep(faultInterval)
			writePrefix(min(len(data), throttledBytes))
		case condition == Resetting:
			writePrefix(len(data) / 2)
			panic(http.ErrAbortHandler)
		default:
			// dash.js measures no throughput from a response that arrives in one piece, as it can on loopback.
			writePrefix(len(data) / 2)
			time.Sleep(healthyPause)
			writePrefix(len(data))
		}
	}
}
