package gate

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiwara.example/steer/internal/gate/hls"
)

const (
	serverControlTag = "#EXT-X-SERVER-CONTROL:"
	// sequenceDirective starts the parameter in which a blocking reload names the segment that it waits for.
	sequenceDirective = "_HLS_msn="
	// maxLatencySeconds is the distance from the live edge within which a player is expected to fill its buffer.
	maxLatencySeconds = 30
	// windowMarginTargetCount is the least distance of the requested latency from the start of the live window, in target
	// durations. It covers the age of a player's playlist and the segment that leaves the window next.
	windowMarginTargetCount = 2
	// selfRunMarker tells the module that this PoP limits its arrival and its bytes, so that it can start while no edge answers.
	selfRunMarker = "steer-gate:self-run"
)

// listing records the ceiling under which the segments of one playlist were first listed to a session. A listed segment keeps its URL,
// because hls.js stops if it changes.
type listing struct {
	// Switches are in ascending order. The first also applies to all earlier segments.
	Switches []ceilingSwitch
	// NextSequence is the media sequence number of the first segment that no playlist has listed.
	NextSequence int64
	// Sources is keyed by the path of each lower playlist that has been aligned with the requested one.
	Sources map[string]playlistSource `json:",omitempty"`
	// Lags is keyed by the path of each playlist that was unreadable or behind the requested one when it was last read.
	Lags map[string]playlistLag `json:",omitempty"`
	Gaps []playlistGap          `json:",omitempty"`
	// EndSequenceByPath has the sequence number after the last segment that was listed from each lower playlist.
	EndSequenceByPath map[string]int64 `json:",omitempty"`
}

// playlistSource has the first alignment of a lower playlist. Another would change the URLs of listed segments.
type playlistSource struct {
	hls.Alignment
	// FirstSequence and EndSequence are the highest that the playlist has had, in its own numbering.
	FirstSequence, EndSequence int64
	// IsRenumbered means that its encoder has since restarted the numbering.
	IsRenumbered bool
	// HasEndedEarly means that the last read lacked most of the segments.
	HasEndedEarly bool
	// FirstURI is that of the first segment of the last read that had one.
	FirstURI string
}

// playlistLag has the time since which a playlist has ended at EndSequence, in its own numbering.
type playlistLag struct {
	EndSequence int64
	Since       time.Time
}

// playlistGap is a range of segments that were listed from another rendition, because the playlist at Path lacked them.
type playlistGap struct {
	Path                       string
	FirstSequence, EndSequence int64
}

// lowerRendition is a rendition below the requested one.
type lowerRendition struct {
	path string
	// playlist has the requested playlist's numbering, or is nil if it is unusable.
	playlist *hls.MediaPlaylist
	// hasStopped means that the gate no longer waits for the segments that playlist lacks.
	hasStopped bool
}

type ceilingSwitch struct{ FirstSequence, CeilingKbps int64 }

// openListing returns the listing of the playlist at path.
func (s *sessionState) openListing(path string) *listing {
	if s.Listings == nil {
		s.Listings = map[string]*listing{}
	}
	if s.Listings[path] == nil {
		s.Listings[path] = &listing{}
	}
	return s.Listings[path]
}

// extend lists the new segments of playlist under ceilingKbps, and those among its last advisedCount under advisedKbps.
func (l *listing) extend(playlist *hls.MediaPlaylist, ceilingKbps, advisedKbps, advisedCount int64) {
	end := playlist.GetEndSequence()
	windowLength := int64(len(playlist.Segments))
	if end+windowLength < l.NextSequence {
		// The packager has restarted its numbering.
		*l = listing{}
	}
	if advisedCount < windowLength {
		l.listUntil(end-advisedCount, ceilingKbps)
	}
	l.listUntil(end, advisedKbps)
	for len(l.Switches) > 1 && l.Switches[1].FirstSequence < playlist.FirstSequence-windowLength {
		l.Switches = l.Switches[1:]
	}
	l.Gaps = slices.DeleteFunc(l.Gaps, func(gap playlistGap) bool { return gap.EndSequence < playlist.FirstSequence-windowLength })
}

func (l *listing) listUntil(endSequence, ceilingKbps int64) {
	if len(l.Switches) == 0 || endSequence > l.NextSequence && l.Switches[len(l.Switches)-1].CeilingKbps != ceilingKbps {
		l.Switches = append(l.Switches, ceilingSwitch{FirstSequence: l.NextSequence, CeilingKbps: ceilingKbps})
	}
	l.NextSequence = max(l.NextSequence, endSequence)
}

// recordLag returns the time for which the playlist at path has not advanced. endSequence is negative if it is unreadable.
func (l *listing) recordLag(path string, endSequence int64) time.Duration {
	if l.Lags == nil {
		l.Lags = map[string]playlistLag{}
	}
	if lag, found := l.Lags[path]; !found || endSequence >= 0 && endSequence != lag.EndSequence {
		l.Lags[path] = playlistLag{EndSequence: endSequence, Since: time.Now()}
	}
	return time.Since(l.Lags[path].Since)
}

// skipSegment reports whether the segment at sequence must come from another rendition than lower. If so, it does in every
// later playlist, even after the encoder of lower has resumed. A segment that was listed from lower is never skipped.
func (l *listing) skipSegment(lower *lowerRendition, sequence int64) bool {
	index := slices.IndexFunc(l.Gaps, func(gap playlistGap) bool {
		return gap.Path == lower.path && gap.FirstSequence <= sequence && sequence < gap.EndSequence
	})
	switch {
	case index >= 0:
		return true
	case sequence < l.EndSequenceByPath[lower.path]:
		return false
	case lower.playlist != nil && sequence < lower.playlist.GetEndSequence():
		if l.EndSequenceByPath == nil {
			l.EndSequenceByPath = map[string]int64{}
		}
		l.EndSequenceByPath[lower.path] = sequence + 1
		return false
	case !lower.hasStopped:
		return false
	}
	if index = slices.IndexFunc(l.Gaps, func(gap playlistGap) bool { return gap.Path == lower.path && gap.EndSequence == sequence }); index >= 0 {
		l.Gaps[index].EndSequence++
	} else {
		l.Gaps = append(l.Gaps, playlistGap{Path: lower.path, FirstSequence: sequence, EndSequence: sequence + 1})
	}
	return true
}

func (e *exchange) serveManifest(ctx context.Context) Response {
	status, body := e.platform.ReadFile(ctx, e.buildURI(e.path))
	if status == statusOK && e.route.ladder != nil && !e.route.stream.Substitute {
		status, body = e.rewritePlaylist(ctx, body)
	}
	body = addHoldBack(body, e.route.stream.HoldBackSeconds)
	if e.gate.IsSelfRun && e.route.kind == kindManifest && e.mayBeModule() {
		body = addSelfRunMarker(body)
	}
	response := Response{Status: status}
	if status == statusOK {
		response.Body = strings.ReplaceAll(strings.ReplaceAll(body, PathwayPlaceholder, e.gate.Pop), TokenPlaceholder, e.token+e.signatures)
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

// mayBeModule reports whether the player has the module, or no grant says which kind it is.
func (e *exchange) mayBeModule() bool {
	state := e.lockState()
	defer e.unlockState()
	return state.SignedGrant == "" || state.Grant.Flags&EnforcedByPlayer != 0
}

// addSelfRunMarker adds selfRunMarker to a multivariant playlist or an MPD, as a comment.
func addSelfRunMarker(body string) string {
	if hls.IsPlaylist(body) {
		return strings.TrimSuffix(body, "\n") + "\n# " + selfRunMarker + "\n"
	}
	return strings.Replace(body, "</MPD>", "<!-- "+selfRunMarker+" --></MPD>", 1)
}

// addHoldBack asks the player of a media playlist for a latency of seconds, unless that is 0 or the playlist has its own.
// RFC 8216bis requires at least three target durations. Shaka Player stalls for good if the latency leaves the live window.
func addHoldBack(body string, seconds float64) string {
	if seconds <= 0 || strings.Contains(body, serverControlTag) {
		return body
	}
	targetSeconds := hls.FindTargetSeconds(body)
	marginSeconds := windowMarginTargetCount * targetSeconds
	if windowSeconds := hls.SumDurations(body, seconds+marginSeconds); windowSeconds > 0 && !strings.Contains(body, "#EXT-X-ENDLIST") {
		// The rounding gives video and audio the same value.
		seconds = min(seconds, math.Round(windowSeconds)-marginSeconds)
	}
	line := fmt.Sprintf("%sHOLD-BACK=%g\n", serverControlTag, max(seconds, 3*targetSeconds))
	return strings.Replace(body, hls.TargetDurationTag, line+hls.TargetDurationTag, 1)
}

// rewritePlaylist replaces each segment that was first listed under a lower ceiling with that ceiling's segment.
func (e *exchange) rewritePlaylist(ctx context.Context, body string) (status int, rewritten string) {
	playlist, err := hls.ParseMediaPlaylist(e.path, body)
	if err != nil {
		return statusBadGateway, ""
	}
	state := e.lockState()
	ceilingKbps, advisedKbps := state.getCeilingKbps(time.Now()), state.selectAdvisedTrack(time.Now(), e.route.ladder).Kbps
	if state.Grant.Flags&EnforcedByPlayer != 0 {
		// A module takes one rendition's playlist from several gates, which must all list the same URLs.
		ceilingKbps, advisedKbps = math.MaxInt32, math.MaxInt32
	}
	listed := state.openListing(e.route.track.Playlist)
	listed.extend(playlist, ceilingKbps, advisedKbps, int64(maxLatencySeconds/max(1, hls.FindTargetSeconds(body))))
	switches := slices.Clone(listed.Switches)
	e.unlockState()

	requested := *playlist
	requested.Segments = slices.Clone(playlist.Segments)
	// RFC 8216 requires a new segment within 1.5 target durations.
	stopTimeout := max(publicationAttempts*publicationInterval, time.Duration(1.5*hls.FindTargetSeconds(body)*float64(time.Second)))
	renditions := map[int]*lowerRendition{}
	for index := range playlist.Segments {
		sequence := playlist.FirstSequence + int64(index)
		for len(switches) > 1 && switches[1].FirstSequence <= sequence {
			switches = switches[1:]
		}
		var source *lowerRendition
		for _, rung := range listSourceRungs(findRung(e.route.ladder, switches[0].CeilingKbps), e.route.rung) {
			if renditions[rung] == nil {
				renditions[rung] = e.readLowerRendition(ctx, rung, &requested, stopTimeout)
			}
			if renditions[rung] == nil {
				// Nothing says which segments are the same, so only the bucket limits the player.
				return statusOK, body
			}
			isSkipped := e.lockState().openListing(e.route.track.Playlist).skipSegment(renditions[rung], sequence)
			e.unlockState()
			if !isSkipped {
				source = renditions[rung]
				break
			}
		}
		if source == nil {
			continue
		}
		lower := source.playlist
		if lower == nil {
			return statusBadGateway, ""
		}
		if sequence >= lower.GetEndSequence() {
			// The packager has yet to publish the lower rendition's segment.
			playlist.Truncate(index)
			break
		}
		if sequence >= lower.FirstSequence {
			playlist.Segments[index].ReplaceWith(lower.Segments[sequence-lower.FirstSequence])
		}
	}
	if len(renditions) == 0 {
		return statusOK, body
	}
	for _, lower := range renditions {
		if lower.playlist != nil {
			playlist.AdvanceWindow(lower.playlist)
		}
	}
	return statusOK, playlist.Format()
}

// listSourceRungs returns the rungs whose segments may replace those of requestedRung, in order of preference: from
// ceilingRung down, and then up. The bucket still limits the bytes of a rung above the ceiling.
func listSourceRungs(ceilingRung, requestedRung int) (rungs []int) {
	if ceilingRung >= requestedRung {
		return nil
	}
	for rung := range requestedRung {
		rungs = append(rungs, rung)
	}
	slices.Reverse(rungs[:ceilingRung+1])
	return rungs
}

// readLowerRendition reads the playlist of rung. That has stopped if it has ended, has lost its alignment, or has lagged requested
// for stopTimeout without a new segment in its window. The result is nil if the playlist has never been aligned with requested.
func (e *exchange) readLowerRendition(ctx context.Context, rung int, requested *hls.MediaPlaylist, stopTimeout time.Duration) *lowerRendition {
	lower := &lowerRendition{path: e.route.ladder[rung].Playlist}
	playlist := e.readLowerPlaylist(ctx, lower.path, requested)
	listed := e.lockState().openListing(e.route.track.Playlist)
	defer e.unlockState()
	endSequence := int64(-1)
	if playlist != nil {
		isAligned := listed.alignPlaylist(playlist, requested)
		if _, wasAligned := listed.Sources[lower.path]; !wasAligned {
			return nil
		}
		lower.playlist, lower.hasStopped = playlist, playlist.HasEnded() || !isAligned
		if playlist.GetEndSequence() > requested.FirstSequence {
			endSequence = playlist.GetEndSequence()
		}
	}
	if endSequence >= requested.GetEndSequence() {
		delete(listed.Lags, lower.path)
	} else if listed.recordLag(lower.path, endSequence) >= stopTimeout {
		lower.hasStopped = true
	}
	return lower
}

// readLowerPlaylist is readPlaylist for another rendition than requested. A blocking reload names its segment in the numbering
// of that rendition. If the origin refuses it, as for a late encoder, the result is the present playlist.
func (e *exchange) readLowerPlaylist(ctx context.Context, path string, requested *hls.MediaPlaylist) *hls.MediaPlaylist {
	parameters := strings.Split(e.request.Query, "&")
	index := slices.IndexFunc(parameters, func(parameter string) bool { return strings.HasPrefix(parameter, sequenceDirective) })
	present := e.readPlaylist(ctx, path, omitParameters(e.request.Query, "_HLS_"))
	if index < 0 || present == nil {
		return present
	}
	source, isAligned := e.lockState().openListing(e.route.track.Playlist).Sources[path]
	e.unlockState()
	if !isAligned {
		source.Alignment, isAligned = present.FindAlignment(requested)
	}
	sequence, err := strconv.ParseInt(strings.TrimPrefix(parameters[index], sequenceDirective), 10, 64)
	if !isAligned || err != nil {
		return present
	}
	parameters[index] = sequenceDirective + strconv.FormatInt(sequence-source.Offset, 10)
	return cmp.Or(e.readPlaylist(ctx, path, strings.Join(parameters, "&")), present)
}

// readPlaylist returns nil if the media playlist at path is unreadable.
func (e *exchange) readPlaylist(ctx context.Context, path, query string) *hls.MediaPlaylist {
	status, body := e.platform.ReadFile(ctx, buildOriginURI(path, query))
	if playlist, err := hls.ParseMediaPlaylist(path, body); status == statusOK && err == nil {
		return playlist
	}
	return nil
}

// alignPlaylist gives lower the numbering of requested, and reports whether its new segments can be used. After a restart of
// one encoder they cannot, since their timestamps may differ too. lower then keeps only the segments that were listed from it.
func (l *listing) alignPlaylist(lower, requested *hls.MediaPlaylist) bool {
	source, found := l.Sources[lower.Path]
	if !found {
		if source.Alignment, found = lower.FindAlignment(requested); !found {
			return false
		}
	}
	// A playlist that is read while it is written also ends early. It keeps its first segment, and catches up at once.
	previousURI := source.FirstURI
	if len(lower.Segments) > 0 {
		source.FirstURI = strings.Clone(lower.Segments[0].URI)
	}
	hasNewStart := lower.FirstSequence < source.FirstSequence || lower.FirstSequence <= 1 && (source.HasEndedEarly || source.FirstURI != previousURI)
	endsEarly := len(lower.Segments) > 0 && lower.GetEndSequence()+int64(len(lower.Segments)) < source.EndSequence
	source.IsRenumbered = (source.IsRenumbered || hasNewStart && endsEarly) && lower.GetEndSequence()+source.Offset < requested.GetEndSequence()
	source.HasEndedEarly = endsEarly
	source.FirstSequence = max(source.FirstSequence, lower.FirstSequence)
	source.EndSequence = max(source.EndSequence, lower.GetEndSequence())
	if l.Sources == nil {
		l.Sources = map[string]playlistSource{}
	}
	l.Sources[lower.Path] = source
	lower.AlignWith(requested, source.Offset)
	if !source.IsRenumbered && (!source.IsDated || !lower.HasOtherDates(requested)) {
		return true
	}
	listedEnd := l.EndSequenceByPath[lower.Path]
	if source.IsRenumbered || listedEnd <= lower.FirstSequence {
		*lower = *requested
		lower.FirstSequence = listedEnd
	}
	lower.Truncate(int(min(listedEnd, lower.GetEndSequence()) - lower.FirstSequence))
	return false
}
