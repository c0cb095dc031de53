package playlists

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// maxDateLead is the time by which a segment's publication may seem to be in the future. A new segment that seems older than
	// maxDateLag is reported, since each ceiling applies that much later.
	maxDateLead = 3 * clock.Second
	maxDateLag  = clock.Minute
	// renderTimeout is the time for which a request waits for the packager in all, which is below the time for which a CDN waits for an edge.
	// It waits only recentTimeout for a file of which it has a recent version.
	renderTimeout = 700 * time.Millisecond
	recentTimeout = 400 * time.Millisecond
	// maxDelayedSegmentCount is the number of new segments that a playlist may omit while it waits for the packager.
	maxDelayedSegmentCount = 2
)

// playlistKey identifies a shared playlist.
type playlistKey struct {
	group group.ID
	pop   topology.PopID
	path  string
}

// lockedListing remembers the faults of the lower renditions' encoders. Without any, no playlist depends on it. All groups share that of
// a path, since an edge may get no request for some of them during a fault.
type lockedListing struct {
	sync.Mutex
	hls.Listing
}

// rendering is the work of one request.
type rendering struct {
	*Server
	playlistKey
	topology    *topology.Topology
	schedule    group.Schedule
	playlist    gate.Playlist
	channel     topology.ChannelID
	startedAt   time.Time
	lowerByPath map[string]lowerPlaylist
}

// replyBody is the concatenation of parts, which other replies may share.
type replyBody struct {
	contentType string
	parts       [][]byte
	// buffer is nil unless the body has its own, which then goes back to buffers.
	buffer *bytes.Buffer
}

func newHLSBody(text []byte) replyBody {
	return replyBody{contentType: "application/vnd.apple.mpegurl", parts: [][]byte{text}}
}

func (b replyBody) countBytes() (byteCount int) {
	for _, part := range b.parts {
		byteCount += len(part)
	}
	return byteCount
}

func (r *rendering) renderPlaylist() (body replyBody, err error) {
	if err := r.capacity.admitRequest(); err != nil {
		return body, err
	}
	var mapPath string
	if r.playlist, mapPath, err = r.packager.findPlaylist(r.topology.Deployment.SharedPlaylists, r.path, r.getDeadline()); err != nil {
		return body, err
	}
	var found bool
	if r.channel, found = r.topology.FindChannel(r.playlist.Channel); !found {
		return body, fmt.Errorf("%w: the stream map's channel %q is not in the deployment", errNotShared, r.playlist.Channel)
	}
	if len(r.playlist.Ladder) > 0 {
		r.prefetchPlaylist(r.playlist.FindRung(r.findCeilingKbps(r.schedule.Now)))
	}
	var content *fileContent
	if path := r.playlist.Ladders[0][0].Playlist; path != "" {
		r.usedStreams.open(path)
	}
	r.scheduleVariantReads(mapPath)
	if r.hasExpectedNumbers() {
		r.packager.recordStreamMap(r.path, mapPath)
		content, err = r.readRequestedPlaylist()
	} else {
		content, err = r.packager.readUnexpectedFile(r.buildSource(r.path))
	}
	if err != nil {
		return body, err
	}
	switch d := content.openDocument(r.playlist.Stream, r.path); {
	case !d.isHLS:
		body, err = r.limitMPD(d)
	case d.isLowLatency:
		err = fmt.Errorf("%s is low-latency HLS", r.path)
	case len(r.playlist.Ladder) > 0:
		body, err = r.limitMediaPlaylist(d)
	default:
		body = newHLSBody(d.getUnlimitedText())
	}
	if err != nil && !errors.Is(err, errReading) && !errors.Is(err, errOverloaded) {
		err = fmt.Errorf("%w: %w", errNotShared, err)
	}
	return body, err
}

func (r *rendering) getDeadline() time.Time { return r.startedAt.Add(renderTimeout) }

func (r *rendering) acquireSlot() error { return r.capacity.acquireSlot(r.startedAt.Add(queueTimeout)) }

func (r *rendering) buildSource(path string) fileSource {
	return r.packager.buildPlaylistSource(r.topology.Deployment.SharedPlaylists.Origin, path)
}

func (r *rendering) readPlaylist(path string) fileVersion {
	source := r.buildSource(path)
	return r.packager.files.open(source.url).read(source, r.startedAt.Add(recentTimeout), r.getDeadline())
}

// readRequestedPlaylist returns the last good version while that is recent.
func (r *rendering) readRequestedPlaylist() (*fileContent, error) {
	version := r.readPlaylist(r.path)
	switch {
	case version.isRecent():
		return version.content, nil
	case version.err != nil || len(r.playlist.Ladder) > 1:
		return nil, cmp.Or(version.err, errReading)
	case r.playlist.Ladders[0][0].Playlist == "":
		// A player may not retry its first request, and an MPD lists no URL that must stay.
		return nil, fmt.Errorf("%w: the packager has not answered for %s within %v", errNotShared, r.path, renderTimeout)
	default:
		return nil, errNeedsNoCeiling
	}
}

// hasExpectedNumbers reports whether each wildcard of the path stands for a manifest_kbps of the session API.
func (r *rendering) hasExpectedNumbers() bool {
	channel := &r.topology.Channels[r.channel]
	var expected []string
	for rung := range channel.Ladder {
		expected = append(expected, fmt.Sprint(channel.ComputeLimit(rung)))
	}
	return !slices.ContainsFunc(r.playlist.Numbers, func(number string) bool { return !slices.Contains(expected, number) })
}

// prefetchPlaylist starts to read the playlist of rung, if that is below the requested one, so that a slow packager's delays do not add up.
func (r *rendering) prefetchPlaylist(rung int) {
	if rung+1 < len(r.playlist.Ladder) {
		source := r.buildSource(r.playlist.Ladder[rung].Playlist)
		r.packager.files.open(source.url).startRead(source)
	}
}

func (r *rendering) findCeilingKbps(publishedAt clock.Millis) int64 {
	return int64(r.group.SelectKbps(r.topology, r.channel, r.schedule.Find(publishedAt)))
}

// limitMPD applies the present ceiling to the whole timeline, because a representation has one template.
func (r *rendering) limitMPD(d *document) (replyBody, error) {
	if !r.playlist.Substitute {
		return replyBody{}, fmt.Errorf("%s is an MPD, whose stream map needs steer manifest --substitute", r.path)
	}
	if !r.hasExpectedNumbers() {
		// It is parsed for this request alone.
		if err := r.acquireSlot(); err != nil {
			return replyBody{}, err
		}
		defer r.capacity.releaseSlot()
	}
	mpd, err := d.getMPD()
	if err != nil {
		return replyBody{}, err
	}
	ceilingKbps := r.findCeilingKbps(r.schedule.Now)
	limited := d.limitedMPDs.Get(ceilingKbps, maxLimitedMPDCount, func() (limited limitedMPD) {
		limited.parts, limited.problem = mpd.Limit(r.path, r.playlist.Stream, ceilingKbps)
		return limited
	})
	if limited.problem != nil {
		r.reportExcess(limited.problem.Error())
	}
	return replyBody{contentType: "application/dash+xml", parts: limited.parts}, nil
}

// limitMediaPlaylist lists each segment under the decision that was in effect at its publication.
func (r *rendering) limitMediaPlaylist(d *document) (body replyBody, err error) {
	parsed, err := d.getMediaPlaylist()
	if err != nil {
		return body, err
	} else if len(parsed.Segments) == 0 {
		return newHLSBody(d.getUnlimitedText()), nil
	}
	window, err := r.dateSegments(parsed)
	if err != nil {
		return body, err
	}
	rungs := r.listRungs(window)
	minCount := min(len(rungs), getMinListedCount(parsed))
	if rungs = r.limitOversizedSegments(window, rungs); len(rungs) < minCount {
		return body, errReadingSizes
	}
	if rungs, err = r.readLowerPlaylists(parsed, rungs); err != nil {
		return body, err
	}
	if len(rungs) < minCount {
		return body, errReading
	}
	playlist := *parsed
	if len(rungs) < len(playlist.Segments) {
		playlist.Truncate(len(rungs))
	}
	return r.formatPlaylist(&playlist, rungs, d.texts)
}

// formatPlaylist lists each segment of playlist from the element of rungs at its index.
func (r *rendering) formatPlaylist(playlist *hls.MediaPlaylist, rungs []hls.Rung, texts *hls.TextCache) (replyBody, error) {
	if err := r.acquireSlot(); err != nil {
		return replyBody{}, err
	}
	defer r.capacity.releaseSlot()
	spliced := cmp.Or(r.spliceSegments(playlist, slices.Clone(rungs)), playlist.KeepSegments())
	if sequence, sourcePath, found := spliced.FindLastSegment(); found {
		r.checkRendition(sourcePath, int(rungs[sequence-playlist.FirstSequence]))
	}
	buffer := takeBuffer()
	*buffer = *bytes.NewBuffer(spliced.AppendText(buffer.AvailableBuffer(), texts))
	body := newHLSBody(buffer.Bytes())
	body.buffer = buffer
	return body, nil
}

// spliceSegments needs a slot. It lends that and the listing to other requests while it waits for the packager.
func (r *rendering) spliceSegments(playlist *hls.MediaPlaylist, rungs []hls.Rung) *hls.Spliced {
	listing := r.listings.open(r.path)
	listing.Lock()
	defer listing.Unlock()
	sources := r.playlist.BuildSources(func(path string) (copied *hls.MediaPlaylist, isOutdated bool) {
		lower, isRead := r.lowerByPath[path]
		if !isRead {
			listing.Unlock()
			defer listing.Lock()
			r.capacity.runWithoutSlot(func() { lower = r.readLowerPlaylist(path) })
		}
		if lower.playlist != nil {
			copied = new(*lower.playlist)
		}
		return copied, lower.isOutdated
	})
	return listing.SpliceRungs(playlist, rungs, sources, r.schedule.Now.Time())
}

func getMinListedCount(playlist *hls.MediaPlaylist) int {
	return max(len(playlist.Segments)-maxDelayedSegmentCount, 1)
}

// checkRendition reports a segment that is listed from sourcePath, if that is above rung.
func (r *rendering) checkRendition(sourcePath string, rung int) {
	isSource := func(track gate.Track) bool { return track.Playlist == sourcePath }
	if ladder := r.playlist.Ladder; rung+1 < len(ladder) && !slices.ContainsFunc(ladder[:rung+1], isSource) {
		r.reportExcess(fmt.Sprintf("%s is unreadable, has stopped, or matches neither the dates nor the numbers of %s", ladder[rung].Playlist, r.path))
	}
}

// dateSegments returns the window of playlist, which has at least one segment.
func (r *rendering) dateSegments(playlist *hls.MediaPlaylist) (*segmentWindow, error) {
	const advice = "correct the packager's clock or shared_playlists.publication_delay"
	end, isDated := playlist.FindEndTime()
	if !isDated {
		return nil, fmt.Errorf("%s has no EXT-X-PROGRAM-DATE-TIME in the form 2030-01-31T20:00:00.000Z", r.path)
	}
	lead := r.getPublicationTime(end) - r.schedule.Now
	if lead > maxDateLead {
		return nil, fmt.Errorf("the newest segment of %s is dated %.1f s ahead; %s", r.path, lead.Seconds(), advice)
	}
	window, hasGrown := r.packager.segments.open(r.path).openWindow(playlist, r.schedule.Now.Time().Add(-r.topology.Deployment.SharedPlaylists.PublicationDelay))
	if hasGrown && -lead > maxDateLag && !playlist.HasEnded() {
		r.reportExcess(fmt.Sprintf("the newest segment of %s is dated %.0f s ago, so each ceiling applies that much later; %s", r.path, -lead.Seconds(), advice))
	}
	return window, nil
}

func (r *rendering) getPublicationTime(end time.Time) clock.Millis {
	return clock.FromTime(end.Add(r.topology.Deployment.SharedPlaylists.PublicationDelay))
}

// listRungs returns the rung of the ceiling of each segment of window, up to the first whose decision may be on its way.
func (r *rendering) listRungs(window *segmentWindow) []hls.Rung {
	mayGetDecision := r.schedule.Now < r.schedule.CompleteUntil+group.MaxDecisionWait
	delay := r.getPublicationTime(time.UnixMilli(0))
	rungs := make([]hls.Rung, len(window.ends))
	cursor := group.Cursor{History: r.schedule.History}
	var rung hls.Rung
	for position, end := range window.ends {
		if mayGetDecision && end+delay >= r.schedule.CompleteUntil {
			return rungs[:position]
		}
		if hasMoved := cursor.Seek(end + delay); hasMoved {
			rung = hls.Rung(r.playlist.FindRung(int64(r.group.SelectKbps(r.topology, r.channel, cursor.GetDecision()))))
		}
		rungs[position] = rung
	}
	return rungs
}

// limitOversizedSegments lowers the rung of each oversized segment of window. Its result ends before the first segment whose size is
// still being read. The renditions of a segment are oversized together, so it reads only the requested one's.
func (r *rendering) limitOversizedSegments(window *segmentWindow, rungs []hls.Rung) []hls.Rung {
	if !r.needsSizes() {
		return rungs
	}
	r.prefetchPlaylist(r.playlist.FindRung(r.playlist.Ladder[len(r.playlist.Ladder)-2].Kbps))
	minCount := getMinListedCount(window.playlist)
	knownRungs, sizeReads := r.startSizeReads(window)
	waitForAll(sizeReads[:max(0, minCount-len(knownRungs))], r.getDeadline())
	waitForAll(sizeReads, r.startedAt.Add(recentTimeout))
	newSizes := listSizes(window.records[len(knownRungs):], sizeReads)
	rungs = rungs[:min(len(rungs), len(knownRungs)+len(newSizes))]
	for position, rung := range knownRungs[:min(len(rungs), len(knownRungs))] {
		rungs[position] = min(rungs[position], rung)
	}
	for position := len(knownRungs); position < len(rungs); position++ {
		rungs[position] = min(rungs[position], r.findRungBySize(newSizes[position-len(knownRungs)]))
	}
	return rungs
}

func (r *rendering) needsSizes() bool {
	ladder := r.playlist.Ladder
	return len(ladder) > 1 && ladder[len(ladder)-1].MeanSegmentBytes != 0
}

// startSizeReads returns the rungs that the sizes of the first segments of window permit, and the reads of the others.
func (r *rendering) startSizeReads(window *segmentWindow) (knownRungs []hls.Rung, sizeReads []<-chan struct{}) {
	isLive := !window.playlist.HasEnded() && r.schedule.Now-r.getPublicationTime(window.records[len(window.records)-1].end) <= maxDateLag
	knownRungs = window.listKnownRungs(r.findRungBySize)
	return knownRungs, r.packager.startSizeReads(r.topology.Deployment.SharedPlaylists.Origin, window, len(knownRungs), isLive)
}

func (r *rendering) findRungBySize(byteCount int64) hls.Rung {
	return hls.Rung(r.playlist.FindRung(r.playlist.LimitSegment(byteCount)))
}

// lowerPlaylist is a result of hls.Sources.Read, which other requests share. isPending means that it is too early to replace the rendition by another.
type lowerPlaylist struct {
	playlist              *hls.MediaPlaylist
	isOutdated, isPending bool
}

// readLowerPlaylists reads the playlists of rungs. Its result ends before the first segment whose playlist is pending.
func (r *rendering) readLowerPlaylists(requested *hls.MediaPlaylist, rungs []hls.Rung) ([]hls.Rung, error) {
	// firstPositions has the first segment of each lower rung in use.
	var firstPositions []int
	isUsed := make([]bool, len(r.playlist.Ladder)-1)
	for position, rung := range rungs {
		if int(rung) < len(isUsed) && !isUsed[rung] {
			isUsed[rung], firstPositions = true, append(firstPositions, position)
			r.prefetchPlaylist(int(rung))
		}
	}
	r.lowerByPath = map[string]lowerPlaylist{}
	for _, position := range firstPositions {
		path := r.playlist.Ladder[rungs[position]].Playlist
		lower := r.readLowerPlaylist(path)
		if lower.isPending {
			return rungs[:position], nil
		}
		if !lower.isOutdated && lower.playlist != nil && lower.playlist.HasOtherDurations(requested) {
			return nil, fmt.Errorf("the segments of %s and %s have different durations", r.path, path)
		}
		r.lowerByPath[path] = lower
	}
	return rungs, nil
}

func (r *rendering) readLowerPlaylist(path string) lowerPlaylist {
	version := r.readPlaylist(path)
	lower := lowerPlaylist{isOutdated: !version.isRecent()}
	lower.isPending = lower.isOutdated && !version.isFailing()
	if version.content != nil {
		lower.playlist, _ = version.content.openDocument(r.playlist.Stream, path).getMediaPlaylist()
	}
	return lower
}
