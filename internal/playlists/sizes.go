package playlists

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/gate/hls"
)

const (
	// A size counts as unknown after sizeAttemptCount requests of up to sizeTimeout, which are sizeRetryInterval apart.
	sizeAttemptCount  = 3
	sizeTimeout       = 800 * time.Millisecond
	sizeRetryInterval = 100 * time.Millisecond
	// maxSizeRequestCount bounds the concurrent requests with which a starting server reads a DVR window, and maxQueuedSizeCount
	// those that wait for their turn.
	maxSizeRequestCount = 32
	maxQueuedSizeCount  = 1 << 16
	// newSegmentCount is the number of a playlist's last segments whose sizes do not queue behind older ones. A larger burst than
	// maxNewSizeRequestCount can overflow a small server's listen queue, which costs a second.
	newSegmentCount        = 8
	maxNewSizeRequestCount = 4
	// oldSizeWorkerInterval avoids such a burst for the older ones. A packager that answers at once then gets few requests at a time.
	oldSizeWorkerInterval = 20 * time.Millisecond
	// uploadTimeout is the time by which a segment may reach the origin after the playlist that lists it.
	uploadTimeout = 2 * time.Second
)

// sizeQueue runs requests for sizes in their order, so one playlist is complete before the next one's start.
type sizeQueue struct {
	maxWorkerCount int
	// workerInterval is the time between the first requests of two workers.
	workerInterval time.Duration
	// length is the number of sizes that it has yet to read.
	length atomic.Int64

	mutex       sync.Mutex
	tasks       []func()
	workerCount int
}

func (q *sizeQueue) addTask(task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.tasks = append(q.tasks, task); q.workerCount < q.maxWorkerCount {
		delay := time.Duration(q.workerCount) * q.workerInterval
		q.workerCount++
		go func() {
			time.Sleep(delay)
			for task := q.takeTask(); task != nil; task = q.takeTask() {
				task()
			}
		}()
	}
}

// takeTask returns nil if the worker must end.
func (q *sizeQueue) takeTask() (task func()) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(q.tasks) == 0 {
		q.tasks = nil
		q.workerCount--
		return nil
	}
	task, q.tasks[0], q.tasks = q.tasks[0], nil, q.tasks[1:]
	return task
}

// waitForAll returns once all of reads are closed, or at deadline.
func waitForAll(reads []<-chan struct{}, deadline time.Time) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	for _, read := range reads {
		select {
		case <-read:
		case <-ctx.Done():
			return
		}
	}
}

func isClosed(read <-chan struct{}) bool {
	select {
	case <-read:
		return true
	default:
		return false
	}
}

// listSizes returns the bytes of each of records, up to the first that has not been read.
func listSizes(records []*segmentRecord, sizeReads []<-chan struct{}) (byteCounts []int64) {
	for position, sizeRead := range sizeReads {
		if !isClosed(sizeRead) {
			break
		}
		byteCounts = append(byteCounts, records[position].byteCount)
	}
	return byteCounts
}

// listKnownRungs returns the result of findRung for the size of each segment of w, up to the first that has not been read. findRung is
// the same in each call, since a parsed playlist belongs to one stream.
func (w *segmentWindow) listKnownRungs(findRung func(byteCount int64) hls.Rung) []hls.Rung {
	w.index.mutex.Lock()
	defer w.index.mutex.Unlock()
	for len(w.knownRungs) < len(w.records) && isClosed(w.records[len(w.knownRungs)].sizeRead) {
		w.knownRungs = append(w.knownRungs, findRung(w.records[len(w.knownRungs)].byteCount))
	}
	return w.knownRungs
}

// startSizeReads returns the sizeRead of each segment of window from firstPosition on, which is nil if its queue has no room. The newest
// start first, since players need those.
func (p *packager) startSizeReads(origin string, window *segmentWindow, firstPosition int, isLive bool) (sizeReads []<-chan struct{}) {
	index, playlist := window.index, window.playlist
	index.mutex.Lock()
	defer index.mutex.Unlock()
	records, segments := window.records[firstPosition:], playlist.Segments[firstPosition:]
	sizeReads = make([]<-chan struct{}, len(records))
	for position, record := range slices.Backward(records) {
		queue := &p.oldSizes
		if position >= len(records)-newSegmentCount {
			queue = &index.newSizes
		}
		switch segment := &segments[position]; {
		case record.sizeRead != nil:
		case !hls.IsRelative(segment.URI) || segment.GetRangeLength() != 0 || segment.IsGap():
			record.byteCount, record.sizeRead = segment.GetRangeLength(), make(chan struct{})
			close(record.sizeRead)
		case queue.length.Load() < maxQueuedSizeCount:
			queue.length.Add(1)
			record.sizeRead = make(chan struct{})
			read := &sizeReader{packager: p, queue: queue, index: index, record: record, fileURL: buildFileURL(origin, hls.ResolvePath(playlist.Path, segment.URI))}
			read.playlistSource = p.buildPlaylistSource(origin, playlist.Path)
			if isLive && position >= len(records)-maxDelayedSegmentCount {
				read.uploadDeadline = time.Now().Add(uploadTimeout)
			}
			queue.addTask(read.readSize)
		}
		sizeReads[position] = record.sizeRead
	}
	return sizeReads
}

// sizeReader reads the size of record.
type sizeReader struct {
	*packager
	queue   *sizeQueue
	index   *segmentIndex
	record  *segmentRecord
	fileURL string
	// uploadDeadline is the time until which the segment may be on its way to the origin.
	uploadDeadline time.Time
	failureCount   int
	// startedAt is the time of the first request, and playlistSource that of the playlist which lists the segment.
	startedAt      time.Time
	playlistSource fileSource
}

// readSize repeats a request that gets no answer or a server error. It also waits for a missing segment that may still be on its way to the
// origin, if that has the playlist's other segments. Any other status is the same for every edge.
func (r *sizeReader) readSize() {
	if r.startedAt.IsZero() {
		r.startedAt = time.Now()
	}
	status, byteCount := r.requestSize(r.fileURL)
	isMissing := (status == http.StatusNotFound || status == http.StatusForbidden) && time.Now().Before(r.uploadDeadline)
	hasFailed := status == 0 || status >= http.StatusInternalServerError && status != http.StatusNotImplemented
	switch {
	case status == http.StatusOK:
		r.index.hasSizes.Store(true)
		r.storeSize(byteCount)
		return
	case hasFailed:
		r.failureCount++
	}
	if !isMissing && !hasFailed || r.failureCount == sizeAttemptCount {
		r.storeSize(0)
		return
	}
	time.AfterFunc(sizeRetryInterval, func() {
		if isMissing && !r.index.hasSizes.Load() {
			r.storeSize(0)
		} else {
			r.retryAfterOutage()
		}
	})
}

// retryAfterOutage delays the last attempt until the packager has served the playlist again. An outage of the whole packager would
// otherwise make the size unknown at only those edges that asked during it.
func (r *sizeReader) retryAfterOutage() {
	if r.failureCount == sizeAttemptCount-1 && time.Since(r.startedAt) < idleTimeout {
		if version, _ := r.files.open(r.playlistSource.url).startRead(r.playlistSource); !version.textAt.After(r.startedAt) {
			time.AfterFunc(sizeRetryInterval, r.retryAfterOutage)
			return
		}
	}
	r.queue.addTask(r.readSize)
}

func (r *sizeReader) storeSize(byteCount int64) {
	r.record.byteCount = byteCount
	r.queue.length.Add(-1)
	close(r.record.sizeRead)
}

// requestSize returns the status 0 if there is no response.
func (p *packager) requestSize(fileURL string) (status int, byteCount int64) {
	client := p.client
	client.Timeout = sizeTimeout
	response, err := client.Head(fileURL)
	if err != nil {
		return 0, 0
	}
	_ = response.Body.Close()
	return response.StatusCode, response.ContentLength
}
