package playlists

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/gate/manifest"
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

// blockingReload is the attribute by which a packager offers to delay a response until its next segment. A shared playlist does not.
var blockingReload = regexp.MustCompile(`(?m)(^#EXT-X-SERVER-CONTROL:.*)CAN-BLOCK-RELOAD=YES`)

// playlistKey identifies a shared playlist.
type playlistKey struct {
	group group.ID
	pop   topology.PopID
	path  string
}

// lockedListing remembers the faults of the lower renditions' encoders. Without any, no playlist depends on it.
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

func (r *rendering) renderPlaylist() (text string, err error) {
	var mapPath string
	if r.playlist, mapPath, err = r.packager.findPlaylist(r.topology.Deployment.SharedPlaylists, r.path, r.getDeadline()); err != nil {
		return "", err
	}
	var found bool
	if r.channel, found = r.topology.FindChannel(r.playlist.Channel); !found {
		return "", fmt.Errorf("%w: the stream map's channel %q is not in the deployment", errNotShared, r.playlist.Channel)
	}
	r.prefetchPlaylist(r.findCeilingKbps(r.schedule.Now))
	if r.hasExpectedNumbers() {
		r.packager.recordStreamMap(r.path, mapPath)
		text, err = r.readRequestedPlaylist()
	} else {
		text, err = r.packager.readUnexpectedFile(r.buildSource(r.path))
	}
	if err != nil {
		return "", err
	}
	switch {
	case !hls.IsPlaylist(text):
		text, err = r.limitMPD(text)
	case strings.Contains(text, "#EXT-X-PART-INF:"):
		err = fmt.Errorf("%s is low-latency HLS", r.path)
	case len(r.playlist.Ladder) > 0:
		text, err = r.limitMediaPlaylist(text)
	}
	if errors.Is(err, errReading) {
		return "", err
	} else if err != nil {
		return "", fmt.Errorf("%w: %w", errNotShared, err)
	}
	return hls.AddHoldBack(blockingReload.ReplaceAllString(text, "${1}CAN-BLOCK-RELOAD=NO"), r.playlist.HoldBackSeconds), nil
}

func (r *rendering) getDeadline() time.Time { return r.startedAt.Add(renderTimeout) }

func (r *rendering) buildSource(path string) fileSource {
	return r.packager.buildPlaylistSource(r.topology.Deployment.SharedPlaylists.Origin, path)
}

// readPlaylist normalizes a media playlist.
func (r *rendering) readPlaylist(path string) fileVersion {
	source := r.buildSource(path)
	version := r.packager.files.open(source.url).read(source, r.startedAt.Add(recentTimeout), r.getDeadline())
	if strings.Contains(version.text, hls.TargetDurationTag) {
		version.text = r.playlist.NormalizePlaylist(path, version.text)
	}
	return version
}

// readRequestedPlaylist returns the last good version while that is recent.
func (r *rendering) readRequestedPlaylist() (string, error) {
	version := r.readPlaylist(r.path)
	switch {
	case version.isRecent():
		return version.text, nil
	case version.err != nil || len(r.playlist.Ladder) > 1:
		return "", cmp.Or(version.err, errReading)
	case r.playlist.Ladders[0][0].Playlist == "":
		// A player may not retry its first request, and an MPD lists no URL that must stay.
		return "", fmt.Errorf("%w: the packager has not answered for %s within %v", errNotShared, r.path, renderTimeout)
	default:
		return "", errNeedsNoCeiling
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

// findLowerPath returns the playlist that replaces the requested one under ceilingKbps, or "".
func (r *rendering) findLowerPath(ceilingKbps int64) string {
	if len(r.playlist.Ladder) == 0 {
		return ""
	}
	if rung := r.playlist.FindRung(ceilingKbps); rung+1 < len(r.playlist.Ladder) {
		return r.playlist.Ladder[rung].Playlist
	}
	return ""
}

// prefetchPlaylist starts to read the playlist of ceilingKbps, so that a slow packager's delays do not add up.
func (r *rendering) prefetchPlaylist(ceilingKbps int64) {
	if path := r.findLowerPath(ceilingKbps); path != "" {
		source := r.buildSource(path)
		r.packager.files.open(source.url).startRead(source)
	}
}

func (r *rendering) findCeilingKbps(publishedAt clock.Millis) int64 {
	return int64(r.group.SelectKbps(r.topology, r.channel, r.schedule.Find(publishedAt)))
}

// limitMPD applies the present ceiling to the whole timeline, because a representation has one template.
func (r *rendering) limitMPD(text string) (string, error) {
	if !r.playlist.Substitute {
		return "", fmt.Errorf("%s is an MPD, whose stream map needs steer manifest --substitute", r.path)
	}
	text, problem, err := manifest.LimitMPD(r.path, text, r.playlist.Stream, r.findCeilingKbps(r.schedule.Now))
	if problem != nil {
		r.reportExcess(problem.Error())
	}
	return text, err
}

// limitMediaPlaylist lists each segment under the decision that was in effect at its publication.
func (r *rendering) limitMediaPlaylist(text string) (string, error) {
	playlist, err := hls.ParseMediaPlaylist(r.path, text)
	if err != nil || len(playlist.Segments) == 0 {
		return text, err
	}
	index := r.packager.segments.open(r.path)
	records, err := r.dateSegments(playlist, index)
	if err != nil {
		return "", err
	}
	ceilingsKbps := r.listCeilings(records)
	minCount := min(len(ceilingsKbps), getMinListedCount(playlist))
	if ceilingsKbps = r.limitOversizedSegments(playlist, index, records, ceilingsKbps); len(ceilingsKbps) < minCount {
		return "", errReadingSizes
	}
	if ceilingsKbps, err = r.readLowerPlaylists(playlist, ceilingsKbps); err != nil {
		return "", err
	}
	if len(ceilingsKbps) < minCount {
		return "", errReading
	}
	if len(ceilingsKbps) < len(playlist.Segments) {
		playlist.Truncate(len(ceilingsKbps))
	}
	listing := r.listings.open(r.playlistKey)
	listing.Lock()
	defer listing.Unlock()
	listing.SetCeilings(playlist, ceilingsKbps)
	spliced := cmp.Or(listing.Splice(playlist, r.playlist.BuildSources(r.takeLowerPlaylist), r.schedule.Now.Time()), playlist)
	if count := len(spliced.Segments); count > 0 {
		r.checkRendition(&spliced.Segments[count-1], ceilingsKbps[spliced.GetEndSequence()-1-playlist.FirstSequence])
	}
	return spliced.Format(), nil
}

func getMinListedCount(playlist *hls.MediaPlaylist) int {
	return max(len(playlist.Segments)-maxDelayedSegmentCount, 1)
}

// checkRendition reports a segment that is listed from a rendition above ceilingKbps.
func (r *rendering) checkRendition(segment *hls.Segment, ceilingKbps int64) {
	isSource := func(track gate.Track) bool { return track.Playlist == segment.GetPlaylistPath() }
	if path := r.findLowerPath(ceilingKbps); path != "" && !slices.ContainsFunc(r.playlist.Ladder[:r.playlist.FindRung(ceilingKbps)+1], isSource) {
		r.reportExcess(fmt.Sprintf("%s is unreadable, has stopped, or matches neither the dates nor the numbers of %s", path, r.path))
	}
}

// dateSegments returns the record of each segment of playlist, which has at least one.
func (r *rendering) dateSegments(playlist *hls.MediaPlaylist, index *segmentIndex) ([]*segmentRecord, error) {
	const advice = "correct the packager's clock or shared_playlists.publication_delay"
	ends := playlist.ListEndTimes()
	if ends == nil {
		return nil, fmt.Errorf("%s has no EXT-X-PROGRAM-DATE-TIME in the form 2030-01-31T20:00:00.000Z", r.path)
	}
	lead := r.getPublicationTime(ends[len(ends)-1]) - r.schedule.Now
	if lead > maxDateLead {
		return nil, fmt.Errorf("the newest segment of %s is dated %.1f s ahead; %s", r.path, lead.Seconds(), advice)
	}
	records, hasGrown := index.listRecords(playlist, ends, r.schedule.Now.Time().Add(-r.topology.Deployment.SharedPlaylists.PublicationDelay))
	if hasGrown && -lead > maxDateLag && !playlist.HasEnded() {
		r.reportExcess(fmt.Sprintf("the newest segment of %s is dated %.0f s ago, so each ceiling applies that much later; %s", r.path, -lead.Seconds(), advice))
	}
	return records, nil
}

func (r *rendering) getPublicationTime(end time.Time) clock.Millis {
	return clock.FromTime(end.Add(r.topology.Deployment.SharedPlaylists.PublicationDelay))
}

// listCeilings returns the ceiling of each of records, up to the first whose decision may be on its way.
func (r *rendering) listCeilings(records []*segmentRecord) (ceilingsKbps []int64) {
	mayGetDecision := r.schedule.Now < r.schedule.CompleteUntil+group.MaxDecisionWait
	for _, record := range records {
		publishedAt := r.getPublicationTime(record.end)
		if mayGetDecision && publishedAt >= r.schedule.CompleteUntil {
			break
		}
		ceilingsKbps = append(ceilingsKbps, r.findCeilingKbps(publishedAt))
	}
	return ceilingsKbps
}

// limitOversizedSegments lowers the ceiling of each oversized segment of playlist. Its result ends before the first segment whose size is
// still being read. The renditions of a segment are oversized together, so it reads only the requested one's.
func (r *rendering) limitOversizedSegments(playlist *hls.MediaPlaylist, index *segmentIndex, records []*segmentRecord, ceilingsKbps []int64) []int64 {
	if ladder := r.playlist.Ladder; len(ladder) == 1 || ladder[len(ladder)-1].MeanSegmentBytes == 0 {
		return ceilingsKbps
	}
	r.prefetchPlaylist(r.playlist.Ladder[len(r.playlist.Ladder)-2].Kbps)
	isLive := !playlist.HasEnded() && r.schedule.Now-r.getPublicationTime(records[len(records)-1].end) <= maxDateLag
	sizeReads := r.packager.startSizeReads(r.topology.Deployment.SharedPlaylists.Origin, playlist, index, records, isLive)
	if r.source != SourceStandby {
		waitForAll(sizeReads[:getMinListedCount(playlist)], r.getDeadline())
	}
	waitForAll(sizeReads, r.startedAt.Add(recentTimeout))
	byteCounts, readCount := listSizes(records, sizeReads)
	// After the standby, only the packager's playlist is left, which differs in more URLs than one with unknown sizes.
	if r.source != SourceStandby || readCount >= getMinListedCount(playlist) {
		ceilingsKbps = ceilingsKbps[:min(len(ceilingsKbps), readCount)]
	}
	for position, kbps := range ceilingsKbps {
		ceilingsKbps[position] = min(kbps, r.playlist.LimitSegment(byteCounts[position]))
	}
	return ceilingsKbps
}

// lowerPlaylist is a result of hls.Sources.Read. isPending means that it is too early to replace the rendition by another.
type lowerPlaylist struct {
	playlist              *hls.MediaPlaylist
	isOutdated, isPending bool
}

// readLowerPlaylists reads the playlists of ceilingsKbps. Its result ends before the first segment whose playlist is pending.
func (r *rendering) readLowerPlaylists(requested *hls.MediaPlaylist, ceilingsKbps []int64) ([]int64, error) {
	for _, kbps := range slices.Compact(slices.Clone(ceilingsKbps)) {
		r.prefetchPlaylist(kbps)
	}
	r.lowerByPath = map[string]lowerPlaylist{}
	for position, kbps := range ceilingsKbps {
		path := r.findLowerPath(kbps)
		if _, isRead := r.lowerByPath[path]; isRead || path == "" {
			continue
		}
		lower := r.readLowerPlaylist(path)
		if lower.isPending {
			return ceilingsKbps[:position], nil
		}
		if !lower.isOutdated && lower.playlist != nil && lower.playlist.HasOtherDurations(requested) {
			return nil, fmt.Errorf("the segments of %s and %s have different durations", r.path, path)
		}
		r.lowerByPath[path] = lower
	}
	return ceilingsKbps, nil
}

func (r *rendering) readLowerPlaylist(path string) lowerPlaylist {
	version := r.readPlaylist(path)
	lower := lowerPlaylist{isOutdated: !version.isRecent()}
	lower.isPending = lower.isOutdated && !version.isFailing()
	lower.playlist, _ = hls.ParseMediaPlaylist(path, version.text)
	return lower
}

// takeLowerPlaylist implements hls.Sources.Read.
func (r *rendering) takeLowerPlaylist(path string) (playlist *hls.MediaPlaylist, isOutdated bool) {
	lower, isRead := r.lowerByPath[path]
	if !isRead {
		lower = r.readLowerPlaylist(path)
	}
	return lower.playlist, lower.isOutdated
}
