package playlists

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"sync"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/gate/manifest"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxDateLead is the time by which a segment's publication may seem to be in the future.
const maxDateLead = 3 * clock.Second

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
	topology *topology.Topology
	schedule group.Schedule
	playlist gate.Playlist
	channel  topology.ChannelID
}

func (r *rendering) renderPlaylist() (text string, err error) {
	if r.playlist, err = r.packager.findPlaylist(r.topology.Deployment.SharedPlaylists, r.path); err != nil {
		return "", err
	}
	var found bool
	if r.channel, found = r.topology.FindChannel(r.playlist.Channel); !found {
		return "", fmt.Errorf("%w: the stream map's channel %q is not in the deployment", errNotShared, r.playlist.Channel)
	}
	if text, err = r.readPlaylist(r.path); err != nil {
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
	if err != nil {
		return "", fmt.Errorf("%w: %w", errNotShared, err)
	}
	return hls.AddHoldBack(blockingReload.ReplaceAllString(text, "${1}CAN-BLOCK-RELOAD=NO"), r.playlist.HoldBackSeconds), nil
}

// readPlaylist is packager.readFile for a playlist or manifest of the requested stream. It normalizes a media playlist.
func (r *rendering) readPlaylist(path string) (string, error) {
	text, err := r.packager.readFile(r.topology.Deployment.SharedPlaylists.Origin, path, playlistLifetime)
	if strings.Contains(text, hls.TargetDurationTag) {
		text = r.playlist.NormalizePlaylist(path, text)
	}
	return text, err
}

func (r *rendering) findCeilingKbps(publishedAt clock.Millis) int64 {
	return int64(r.group.SelectKbps(r.topology, r.channel, r.schedule.Find(publishedAt)))
}

// limitMPD applies the present ceiling to the whole timeline, because a representation has one template.
func (r *rendering) limitMPD(text string) (string, error) {
	if !r.playlist.Substitute {
		return "", fmt.Errorf("%s is an MPD, whose stream map needs steer manifest --substitute", r.path)
	}
	return manifest.LimitMPD(r.path, text, r.playlist.Stream, r.findCeilingKbps(r.schedule.Now))
}

// limitMediaPlaylist lists each segment under the decision that was in effect at its publication.
func (r *rendering) limitMediaPlaylist(text string) (string, error) {
	playlist, err := hls.ParseMediaPlaylist(r.path, text)
	if err != nil || len(playlist.Segments) == 0 {
		return text, err
	}
	ceilingsKbps, err := r.listCeilings(playlist)
	if err != nil {
		return "", err
	}
	if ceilingsKbps, err = r.limitOversizedSegments(playlist, ceilingsKbps); err != nil {
		return "", err
	}
	if len(ceilingsKbps) < len(playlist.Segments) {
		playlist.Truncate(len(ceilingsKbps))
	}
	listing := r.listings.open(r.playlistKey)
	listing.Lock()
	defer listing.Unlock()
	listing.SetCeilings(playlist, ceilingsKbps)
	return cmp.Or(listing.Splice(playlist, r.playlist.BuildSources(r.readLowerPlaylist), r.schedule.Now.Time()), playlist).Format(), nil
}

// listCeilings returns the ceiling of each segment of playlist, up to the first whose decision may be on its way.
func (r *rendering) listCeilings(playlist *hls.MediaPlaylist) (ceilingsKbps []int64, err error) {
	ends := playlist.ListEndTimes()
	if ends == nil {
		return nil, fmt.Errorf("%s has no EXT-X-PROGRAM-DATE-TIME", r.path)
	}
	delay := r.topology.Deployment.SharedPlaylists.PublicationDelay
	if lead := clock.FromTime(ends[len(ends)-1].Add(delay)) - r.schedule.Now; lead > maxDateLead {
		return nil, fmt.Errorf("the newest segment of %s is dated %.1f s ahead; correct the packager's clock or shared_playlists.publication_delay", r.path, lead.Seconds())
	}
	mayGetDecision := r.schedule.Now < r.schedule.CompleteUntil+group.MaxDecisionWait
	for _, end := range ends {
		publishedAt := clock.FromTime(end.Add(delay))
		if mayGetDecision && publishedAt >= r.schedule.CompleteUntil {
			break
		}
		ceilingsKbps = append(ceilingsKbps, r.findCeilingKbps(publishedAt))
	}
	return ceilingsKbps, nil
}

// limitOversizedSegments lowers the ceiling of each oversized segment of playlist. Its result ends before the first segment whose size is
// still being read. The renditions of a segment are oversized together, so it reads only the requested one's.
func (r *rendering) limitOversizedSegments(playlist *hls.MediaPlaylist, ceilingsKbps []int64) ([]int64, error) {
	if ladder := r.playlist.Ladder; len(ladder) == 1 || ladder[len(ladder)-1].MeanSegmentBytes == 0 {
		return ceilingsKbps, nil
	}
	byteCounts := r.packager.listSizes(r.topology.Deployment.SharedPlaylists.Origin, playlist)
	if len(byteCounts) < max(len(playlist.Segments)-maxDelayedSegmentCount, 1) {
		return nil, errReadingSizes
	}
	ceilingsKbps = ceilingsKbps[:min(len(ceilingsKbps), len(byteCounts))]
	for index, kbps := range ceilingsKbps {
		ceilingsKbps[index] = min(kbps, r.playlist.LimitSegment(byteCounts[index]))
	}
	return ceilingsKbps, nil
}

// readLowerPlaylist implements hls.Sources.Read.
func (r *rendering) readLowerPlaylist(path string) (playlist *hls.MediaPlaylist, isOutdated bool) {
	text, err := r.readPlaylist(path)
	playlist, _ = hls.ParseMediaPlaylist(path, text)
	return playlist, err != nil
}
