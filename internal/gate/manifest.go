package gate

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/gate/hls"
)

const serverControlTag = "#EXT-X-SERVER-CONTROL:"

// listing records the ceiling under which a session's HLS segments were first listed. A listed segment keeps its URL,
// because hls.js stops if it changes.
type listing struct {
	// Switches are in ascending order. The first also applies to all earlier segments.
	Switches []ceilingSwitch
	// NextSequence is the media sequence number of the first segment that no playlist has listed.
	NextSequence int64
	// EqualNumbering has the pairs of a requested and a lower rung whose playlists have had equal numbers.
	EqualNumbering [][2]int
}

type ceilingSwitch struct{ FirstSequence, CeilingKbps int64 }

// extend lists the new segments of playlist under ceilingKbps.
func (l *listing) extend(playlist *hls.MediaPlaylist, ceilingKbps int64) {
	end := playlist.GetEndSequence()
	windowLength := int64(len(playlist.Segments))
	if end+windowLength < l.NextSequence {
		// The packager has restarted its numbering.
		*l = listing{}
	}
	if len(l.Switches) == 0 || end > l.NextSequence && l.Switches[len(l.Switches)-1].CeilingKbps != ceilingKbps {
		l.Switches = append(l.Switches, ceilingSwitch{FirstSequence: l.NextSequence, CeilingKbps: ceilingKbps})
	}
	l.NextSequence = max(l.NextSequence, end)
	for len(l.Switches) > 1 && l.Switches[1].FirstSequence < playlist.FirstSequence-windowLength {
		l.Switches = l.Switches[1:]
	}
}

func (e *exchange) serveManifest(ctx context.Context) Response {
	status, body := e.platform.ReadFile(ctx, e.buildURI(e.path))
	if status == statusOK && e.route.ladder != nil && !e.route.stream.Substitute {
		status, body = e.rewritePlaylist(ctx, body)
	}
	body = addHoldBack(body, e.route.stream.HoldBackSeconds)
	response := Response{Status: status}
	if status == statusOK {
		response.Body = strings.ReplaceAll(strings.ReplaceAll(body, PathwayPlaceholder, e.gate.Pop), TokenPlaceholder, e.token)
		response.ContentType = "application/dash+xml"
		if hls.IsPlaylist(body) {
			response.ContentType = "application/vnd.apple.mpegurl"
		}
	}
	if len(response.Body) >= minCompressedBytes && acceptsGzip(e.request.AcceptEncoding) {
		response.GzipBody = compress(response.Body)
		response.Body = ""
	}
	if !e.awaitTokens(ctx, e.chargeOverhead(ctx, len(response.Body)+len(response.GzipBody))) {
		return refuseExcess()
	}
	return response
}

// addHoldBack asks the player of a media playlist for a latency of seconds, unless that is 0 or the playlist has its own.
// RFC 8216bis requires at least three target durations.
func addHoldBack(body string, seconds float64) string {
	if seconds <= 0 || strings.Contains(body, serverControlTag) {
		return body
	}
	line := fmt.Sprintf("%sHOLD-BACK=%g\n", serverControlTag, max(seconds, 3*hls.FindTargetSeconds(body)))
	return strings.Replace(body, hls.TargetDurationTag, line+hls.TargetDurationTag, 1)
}

// rewritePlaylist replaces each segment that was first listed under a lower ceiling with that ceiling's segment.
func (e *exchange) rewritePlaylist(ctx context.Context, body string) (status int, rewritten string) {
	playlist, err := hls.ParseMediaPlaylist(e.path, body)
	if err != nil {
		return statusBadGateway, ""
	}
	state := e.lockState()
	ceilingKbps := state.selectAdvisedTrack(time.Now(), e.route.ladder).Kbps
	if state.Grant.Flags&EnforcedByPlayer != 0 {
		// A module takes one rendition's playlist from several gates, which must all list the same URLs.
		ceilingKbps = math.MaxInt32
	}
	state.Listing.extend(playlist, ceilingKbps)
	switches := slices.Clone(state.Listing.Switches)
	e.unlockState()

	lowerPlaylists := map[int]*hls.MediaPlaylist{}
	for index := range playlist.Segments {
		sequence := playlist.FirstSequence + int64(index)
		for len(switches) > 1 && switches[1].FirstSequence <= sequence {
			switches = switches[1:]
		}
		rung := findRung(e.route.ladder, switches[0].CeilingKbps)
		if rung >= e.route.rung {
			continue
		}
		if lowerPlaylists[rung] == nil {
			path := e.route.ladder[rung].Playlist
			lowerStatus, lowerBody := e.platform.ReadFile(ctx, e.buildURI(path))
			lowerPlaylists[rung], err = hls.ParseMediaPlaylist(path, lowerBody)
			if lowerStatus != statusOK || err != nil {
				return statusBadGateway, ""
			}
			if !e.alignPlaylist(lowerPlaylists[rung], rung, playlist) {
				// Nothing says which segments are the same, so only the bucket limits the player.
				return statusOK, body
			}
		}
		lower := lowerPlaylists[rung]
		if sequence >= lower.GetEndSequence() {
			// The packager has yet to publish the lower rendition's segment.
			playlist.Truncate(index)
			break
		}
		if sequence >= lower.FirstSequence {
			playlist.Segments[index] = lower.Segments[sequence-lower.FirstSequence]
		}
	}
	if len(lowerPlaylists) == 0 {
		return statusOK, body
	}
	for _, lower := range lowerPlaylists {
		playlist.AdvanceWindow(lower)
	}
	return statusOK, playlist.Format()
}

// alignPlaylist gives lower, the playlist of rung, the numbering of requested, and reports whether it could. Numbers that
// were equal once still are, however far an encoder lags.
func (e *exchange) alignPlaylist(lower *hls.MediaPlaylist, rung int, requested *hls.MediaPlaylist) bool {
	firstSequence := lower.FirstSequence
	isAligned := lower.AlignWith(requested)
	state := e.lockState()
	defer e.unlockState()
	pair := [2]int{e.route.rung, rung}
	wasEqual := slices.Contains(state.Listing.EqualNumbering, pair)
	if isAligned && !wasEqual && lower.FirstSequence == firstSequence {
		state.Listing.EqualNumbering = append(state.Listing.EqualNumbering, pair)
	}
	return isAligned || wasEqual
}
