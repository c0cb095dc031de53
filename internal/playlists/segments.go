package playlists

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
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
	maxQueuedSizeCount  = 8192
	// newSegmentCount is the number of a playlist's last segments whose sizes do not queue behind older ones. A larger burst than
	// maxNewSizeRequestCount can overflow a small server's listen queue, which costs a second.
	newSegmentCount        = 8
	maxNewSizeRequestCount = 4
	// uploadTimeout is the time by which a segment may reach the origin after the playlist that lists it.
	uploadTimeout = 2 * time.Second
	// maxDateError is the most by which a segment's time varies between reloads, if it follows from an earlier date in whole seconds.
	maxDateError = 2 * time.Second
)

// segmentIndex has what was first read about each segment of one playlist, since a listed URL must not change. It is at most about twice as
// long as the playlist.
type segmentIndex struct {
	mutex      sync.Mutex
	bySequence map[int64]*segmentRecord
	// newSizes is the playlist's own queue, so that its newest segments never wait for another's DVR window.
	newSizes sizeQueue
	// hasSizes means that the packager has answered a request for the size of some segment.
	hasSizes atomic.Bool
}

// sizeQueue has a semaphore for its requests, and the number of sizes that it has yet to read.
type sizeQueue struct {
	slots  chan struct{}
	length atomic.Int64
}

type segmentRecord struct {
	uri string
	// datedEnd is the end of the segment by its date. If that was in the future, as after the correction of a clock, end is no later than the next segment's.
	datedEnd, end time.Time
	// sizeRead is nil before the request for byteCount, and is closed after it. byteCount is not positive if the packager states no length.
	sizeRead  chan struct{}
	byteCount int64
}

// listRecords returns the record of each segment of playlist, whose end times are ends. One that is published now ends at presentEnd.
// hasGrown means that the last one is new to an index that was not empty.
func (x *segmentIndex) listRecords(playlist *hls.MediaPlaylist, ends []time.Time, presentEnd time.Time) (records []*segmentRecord, hasGrown bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	hasGrown = x.bySequence != nil && x.bySequence[playlist.GetEndSequence()-1] == nil
	if x.bySequence == nil {
		x.bySequence = map[int64]*segmentRecord{}
		x.newSizes.slots = make(chan struct{}, maxNewSizeRequestCount)
	}
	records = make([]*segmentRecord, len(ends))
	for index, end := range slices.Backward(ends) {
		sequence, uri := playlist.FirstSequence+int64(index), playlist.Segments[index].URI
		// A packager may sign each URI anew for each response.
		uri, _, _ = strings.Cut(uri, "?")
		record := x.bySequence[sequence]
		if record == nil || record.uri != uri || record.datedEnd.Sub(end).Abs() > maxDateError {
			record = &segmentRecord{uri: strings.Clone(uri), datedEnd: end, end: end}
			if end.After(presentEnd) && index+1 < len(records) && records[index+1].end.Before(end) {
				record.end = records[index+1].end
			}
			x.bySequence[sequence] = record
		}
		records[index] = record
	}
	if len(x.bySequence) > 2*len(records)+maxDelayedSegmentCount {
		maps.DeleteFunc(x.bySequence, func(sequence int64, _ *segmentRecord) bool {
			return sequence < playlist.FirstSequence || sequence >= playlist.GetEndSequence()+maxDelayedSegmentCount
		})
	}
	return records, hasGrown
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

// listSizes returns the bytes of each of records, or 0 if those have not been read yet. The first readCount have been.
func listSizes(records []*segmentRecord, sizeReads []<-chan struct{}) (byteCounts []int64, readCount int) {
	byteCounts = make([]int64, len(records))
	for position, sizeRead := range sizeReads {
		select {
		case <-sizeRead:
			byteCounts[position] = records[position].byteCount
			if readCount == position {
				readCount++
			}
		default:
		}
	}
	return byteCounts, readCount
}

// startSizeReads returns the sizeRead of each of records, which is nil if its queue has no room. The newest start first, since players need those.
func (p *packager) startSizeReads(origin string, playlist *hls.MediaPlaylist, index *segmentIndex, records []*segmentRecord, isLive bool) (sizeReads []<-chan struct{}) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	sizeReads = make([]<-chan struct{}, len(records))
	for position, record := range slices.Backward(records) {
		queue := &p.oldSizes
		if position >= len(records)-newSegmentCount {
			queue = &index.newSizes
		}
		switch segment := &playlist.Segments[position]; {
		case record.sizeRead != nil:
		case !hls.IsRelative(segment.URI) || segment.GetRangeLength() != 0 || segment.IsGap():
			record.byteCount, record.sizeRead = segment.GetRangeLength(), make(chan struct{})
			close(record.sizeRead)
		case queue.length.Load() < maxQueuedSizeCount:
			queue.length.Add(1)
			record.sizeRead = make(chan struct{})
			fileURL := buildFileURL(origin, hls.ResolvePath(playlist.Path, segment.URI))
			mayBeUploading := isLive && position >= len(records)-maxDelayedSegmentCount
			go func() {
				record.byteCount = p.readSize(queue, index, fileURL, mayBeUploading)
				queue.length.Add(-1)
				close(record.sizeRead)
			}()
		}
		sizeReads[position] = record.sizeRead
	}
	return sizeReads
}

// readSize repeats a request that gets no answer or a server error. It also waits for a missing segment that may still be on its way to the
// origin, if that has the playlist's other segments. Any other status is the same for every edge.
func (p *packager) readSize(queue *sizeQueue, index *segmentIndex, fileURL string, mayBeUploading bool) int64 {
	uploadDeadline := time.Now().Add(uploadTimeout)
	for failureCount := 0; ; {
		status, byteCount := p.requestSize(queue, fileURL)
		isMissing := (status == http.StatusNotFound || status == http.StatusForbidden) && mayBeUploading && time.Now().Before(uploadDeadline)
		switch {
		case status == http.StatusOK:
			index.hasSizes.Store(true)
			return byteCount
		case status == 0 || status >= http.StatusInternalServerError && status != http.StatusNotImplemented:
			if failureCount++; failureCount == sizeAttemptCount {
				return 0
			}
		case !isMissing:
			return 0
		}
		time.Sleep(sizeRetryInterval)
		if isMissing && !index.hasSizes.Load() {
			return 0
		}
	}
}

// requestSize returns the status 0 if there is no response.
func (p *packager) requestSize(queue *sizeQueue, fileURL string) (status int, byteCount int64) {
	queue.slots <- struct{}{}
	defer func() { <-queue.slots }()
	client := p.client
	client.Timeout = sizeTimeout
	response, err := client.Head(fileURL)
	if err != nil {
		return 0, 0
	}
	_ = response.Body.Close()
	return response.StatusCode, response.ContentLength
}
