package playlists

import (
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxDateError is the most by which a segment's time varies between reloads, if it follows from an earlier date in whole seconds.
const maxDateError = 2 * time.Second

// segmentIndex has what was first read about each segment of one playlist, since a listed URL must not change. It is at most about twice as
// long as the playlist.
type segmentIndex struct {
	mutex      sync.Mutex
	bySequence map[int64]*segmentRecord
	// window is the result of the last call of openWindow.
	window *segmentWindow
	// newSizes is the playlist's own queue, so that its newest segments never wait for another's DVR window.
	newSizes sizeQueue
	// hasSizes means that the packager has answered a request for the size of some segment.
	hasSizes atomic.Bool
}

// segmentWindow has the records of one version of a playlist, for all requests.
type segmentWindow struct {
	index    *segmentIndex
	playlist *hls.MediaPlaylist
	records  []*segmentRecord
	// ends has the end of each record, and knownRungs the result of listKnownRungs. A request reads these faster than the records.
	// index.mutex guards knownRungs, which only grows.
	ends       []clock.Millis
	knownRungs []hls.Rung
}

type segmentRecord struct {
	uri string
	// datedEnd is the end of the segment by its date. If that was in the future at its publication, as before the correction of a clock, end
	// is no later than the next segment's.
	datedEnd, end time.Time
	// sizeRead is nil before the request for byteCount, and is closed after it. byteCount is not positive if the packager states no length.
	sizeRead  chan struct{}
	byteCount int64
}

// findDatesAhead reports for each of ends, which are those of playlist, whether it was over maxDateLead ahead at its segment's publication. That
// was no later than presentEnd less the media that follows, so the result is the same whenever a server first reads the segment. It is
// nil unless the dates step back.
func findDatesAhead(playlist *hls.MediaPlaylist, ends []time.Time, presentEnd time.Time) (wasAhead []bool) {
	if slices.IsSortedFunc(ends, time.Time.Compare) {
		return nil
	}
	wasAhead = make([]bool, len(ends))
	latestEnd := presentEnd.Add(maxDateLead.Duration())
	for index := len(ends) - 1; index > 0; index-- {
		elapsed := playlist.Segments[index].GetDuration()
		// Durations that are rounded up would add up to any error in a long window.
		if datedElapsed := ends[index].Sub(ends[index-1]); datedElapsed > elapsed/2 {
			elapsed = min(elapsed, datedElapsed)
		}
		latestEnd = latestEnd.Add(-elapsed)
		wasAhead[index-1] = ends[index-1].After(latestEnd)
	}
	return wasAhead
}

// openWindow returns the window of playlist, which has dates and does not change. A segment that is published now ends at presentEnd.
// hasGrown means that the last one is new to an index that was not empty.
func (x *segmentIndex) openWindow(playlist *hls.MediaPlaylist, presentEnd time.Time) (window *segmentWindow, hasGrown bool) {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.window != nil && x.window.playlist == playlist {
		return x.window, false
	}
	hasGrown = x.bySequence != nil && x.bySequence[playlist.GetEndSequence()-1] == nil
	if x.bySequence == nil {
		x.bySequence = map[int64]*segmentRecord{}
		x.newSizes.maxWorkerCount = maxNewSizeRequestCount
	}
	ends := playlist.ListEndTimes()
	wasAhead := findDatesAhead(playlist, ends, presentEnd)
	records := make([]*segmentRecord, len(ends))
	x.window = &segmentWindow{index: x, playlist: playlist, records: records, ends: make([]clock.Millis, len(ends))}
	for index, end := range slices.Backward(ends) {
		sequence, uri := playlist.FirstSequence+int64(index), playlist.Segments[index].URI
		// A packager may sign each URI anew for each response.
		uri, _, _ = strings.Cut(uri, "?")
		record := x.bySequence[sequence]
		if record == nil || record.uri != uri || record.datedEnd.Sub(end).Abs() > maxDateError {
			record = &segmentRecord{uri: strings.Clone(uri), datedEnd: end, end: end}
			if wasAhead != nil && wasAhead[index] && records[index+1].end.Before(end) {
				record.end = records[index+1].end
			}
			x.bySequence[sequence] = record
		}
		records[index], x.window.ends[index] = record, clock.FromTime(record.end)
	}
	if len(x.bySequence) > 2*len(records)+maxDelayedSegmentCount {
		maps.DeleteFunc(x.bySequence, func(sequence int64, _ *segmentRecord) bool {
			return sequence < playlist.FirstSequence || sequence >= playlist.GetEndSequence()+maxDelayedSegmentCount
		})
	}
	return x.window, hasGrown
}
