package playlists

import (
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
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
	// maxDateError is the most by which a segment's time varies between reloads, if it follows from an earlier date in whole seconds.
	maxDateError = 2 * time.Second
)

// segmentIndex has what was first read about each segment of one playlist, since a listed URL must not change. It is at most about twice as
// long as the playlist.
type segmentIndex struct {
	mutex      sync.Mutex
	bySequence map[int64]*segmentRecord
}

type segmentRecord struct {
	uri string
	// datedEnd is the end of the segment by its date. end is no later than that of the next segment, in case a clock was corrected.
	datedEnd, end time.Time
	// sizeRead is nil before the request for byteCount, and is closed after it. byteCount is not positive if the packager states no length.
	sizeRead  chan struct{}
	byteCount int64
}

// listRecords returns the record of each segment of playlist, whose end times are ends. hasGrown means that the last one is new to an index
// that was not empty.
func (x *segmentIndex) listRecords(playlist *hls.MediaPlaylist, ends []time.Time) (records []*segmentRecord, hasGrown bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	hasGrown = x.bySequence != nil && x.bySequence[playlist.GetEndSequence()-1] == nil
	if x.bySequence == nil {
		x.bySequence = map[int64]*segmentRecord{}
	}
	records = make([]*segmentRecord, len(ends))
	for index, end := range slices.Backward(ends) {
		sequence, uri := playlist.FirstSequence+int64(index), playlist.Segments[index].URI
		// A packager may sign each URI anew for each response.
		uri, _, _ = strings.Cut(uri, "?")
		record := x.bySequence[sequence]
		if record == nil || record.uri != uri || record.datedEnd.Sub(end).Abs() > maxDateError {
			record = &segmentRecord{uri: strings.Clone(uri), datedEnd: end, end: end}
			if index+1 < len(records) && records[index+1].end.Before(end) {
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

// listSizes returns the bytes of each segment of playlist, or 0 if those have not been read by deadline. The first readCount have been.
func (p *packager) listSizes(origin string, playlist *hls.MediaPlaylist, index *segmentIndex, records []*segmentRecord, deadline time.Time) (byteCounts []int64, readCount int) {
	ctx, cancel := context.WithDeadline(context.Background(), deadline)
	defer cancel()
	byteCounts = make([]int64, len(records))
	for position, sizeRead := range p.startSizeReads(origin, playlist, index, records) {
		select {
		case <-sizeRead:
		case <-ctx.Done():
		}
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

// startSizeReads returns the sizeRead of each of records, up to the first for which the queue has no room.
func (p *packager) startSizeReads(origin string, playlist *hls.MediaPlaylist, index *segmentIndex, records []*segmentRecord) (sizeReads []<-chan struct{}) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	for position, record := range records {
		switch segment := &playlist.Segments[position]; {
		case record.sizeRead != nil:
		case !hls.IsRelative(segment.URI) || segment.GetRangeLength() != 0 || segment.IsGap():
			record.byteCount, record.sizeRead = segment.GetRangeLength(), make(chan struct{})
			close(record.sizeRead)
		case p.queuedSizeCount.Load() >= maxQueuedSizeCount:
			return sizeReads
		default:
			p.queuedSizeCount.Add(1)
			record.sizeRead = make(chan struct{})
			fileURL := buildFileURL(origin, hls.ResolvePath(playlist.Path, segment.URI))
			go func() {
				record.byteCount = p.requestSize(fileURL)
				p.queuedSizeCount.Add(-1)
				close(record.sizeRead)
			}()
		}
		sizeReads = append(sizeReads, record.sizeRead)
	}
	return sizeReads
}

// requestSize repeats a request that gets no answer or a server error. Any other status is the same for every edge.
func (p *packager) requestSize(fileURL string) int64 {
	p.sizeRequests <- struct{}{}
	defer func() { <-p.sizeRequests }()
	client := p.client
	client.Timeout = sizeTimeout
	for attempt := range sizeAttemptCount {
		if attempt > 0 {
			time.Sleep(sizeRetryInterval)
		}
		response, err := client.Head(fileURL)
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
