package gate

import (
	"context"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
)

// A packager publishes the renditions of one segment up to publicationAttempts x publicationInterval apart.
const (
	publicationAttempts = 20
	publicationInterval = 100 * time.Millisecond
)

// firstBurstTime is the time after an arrival's first video segment in which it gets only the lowest rendition. A new
// bucket pays for one buffer of that. A higher one would make the next requests wait, which looks like a slow path.
const firstBurstTime = time.Second

// serveMedia answers with the highest candidate that is not oversized and that the bucket can pay for now, and waits only for the lowest.
func (e *exchange) serveMedia(ctx context.Context) Response {
	e.correctEstimates(ctx)
	overheadBits := e.chargeOverhead(ctx, 0)
	candidates := e.listCandidates(ctx)
	var paidBits int64
	attemptCount := 0
	for index := len(candidates) - 1; ; {
		response, bits := e.describeFile(ctx, candidates[index])
		isMissingSubstitute := response.Status == statusNotFound && candidates[index] != e.route.track
		switch {
		case isMissingSubstitute && index > 0:
			index--
		case isMissingSubstitute:
			attemptCount++
			candidates[0] = e.awaitSubstitute(ctx, candidates[0], attemptCount)
		case index > 0 && index == len(candidates)-1 && e.findRungBySize(index, response.MaxBytes) < index:
			index = e.findRungBySize(index, response.MaxBytes)
		case e.takeTokens(overheadBits + bits - paidBits):
			e.recordResponse(response, candidates[index], bits)
			return response
		case index > 0:
			index--
		case e.awaitTokens(ctx, overheadBits+bits-paidBits):
			// The file may have grown meanwhile.
			paidBits = overheadBits + bits
		default:
			return refuseExcess()
		}
	}
}

// describeFile returns the response with the requested file of track, and the charge for its body.
func (e *exchange) describeFile(ctx context.Context, track *Track) (response Response, bits int64) {
	response = Response{MediaURI: e.buildURI(e.path), CMSD: e.formatCMSD()}
	if e.route.isMedia() {
		response.Kbps = track.Kbps
	}
	if track != e.route.track {
		response.MediaURI = e.buildURI(fillPattern(track.Segments, e.numbers))
	}
	status, size := e.platform.GetSize(ctx, response.MediaURI)
	if status != statusOK {
		return Response{Status: status}, 0
	}
	byteCount, isEstimate := e.computeCharge(track, size)
	response.MaxBytes = byteCount
	if isEstimate {
		response.MaxBytes = -1
	}
	return response, 8 * byteCount
}

func (e *exchange) recordResponse(response Response, track *Track, bits int64) {
	if response.MaxBytes < 0 {
		e.recordEstimate(response.MediaURI, bits)
	}
	if e.isSubstitutable() {
		e.recordSubstitution(e.lockState(), e.route.findRungOf(track))
		e.unlockState()
	}
}

// maxEarlierSubstitutions exceeds the number of segments that a player downloads at once.
const maxEarlierSubstitutions = 15

// substitution is a video segment that a session requested, and the rung that it got.
type substitution struct {
	Path string
	Rung int
	// LacksStart means that the session has not requested the segment's first byte.
	LacksStart bool
}

func (s *sessionState) findSubstitution(path string) (substitution, bool) {
	for _, recent := range slices.Concat(s.EarlierSubstitutions, []substitution{s.Substitution}) {
		if recent.Path == path {
			return recent, true
		}
	}
	return substitution{}, false
}

func (e *exchange) recordSubstitution(state *sessionState, rung int) {
	previous, found := state.findSubstitution(e.path)
	others := slices.DeleteFunc(slices.Concat(state.EarlierSubstitutions, []substitution{state.Substitution}), func(recent substitution) bool {
		return recent.Path == e.path || recent.Path == ""
	})
	state.EarlierSubstitutions = others[max(0, len(others)-maxEarlierSubstitutions):]
	state.Substitution = substitution{Path: e.path, Rung: rung, LacksStart: !e.isFromStart() && (!found || previous.LacksStart)}
}

// isSubstitutable reports whether another rendition may answer the request. Of the decoders that follow a change of codec
// parameters within a track, only Chromium's has been tested, so any other needs Stream.Substitute.
func (e *exchange) isSubstitutable() bool {
	isDecodable := e.route.stream.Substitute || e.route.stream.IsSelfContained && strings.Contains(e.request.UserAgent, "Chrome/")
	return isDecodable && e.route.ladder != nil && e.route.kind == kindSegment
}

// selectRungForListedSegment returns the ceiling's rung if the requested segment was listed under a higher ceiling, and
// the playlists confirm that its substitute has the same time. Otherwise it returns the requested rung.
func (e *exchange) selectRungForListedSegment(ctx context.Context) int {
	state := e.copyState()
	if recent, found := state.findSubstitution(e.path); found && e.span != wholeFile {
		return min(e.route.rung, recent.Rung)
	}
	rung := findRung(e.route.ladder, state.getCeilingKbps(time.Now()))
	if rung >= e.route.rung || e.span != wholeFile || state.Grant.Flags&EnforcedByPlayer != 0 {
		return e.route.rung
	}
	track := &e.route.ladder[rung]
	requested, lower := e.readPlaylist(ctx, e.route.track.Playlist, e.request.Query), e.readPlaylist(ctx, track.Playlist, e.request.Query)
	if requested == nil || lower == nil {
		return e.route.rung
	}
	isAligned := e.lockState().openListing(requested.Path).AlignPlaylist(lower, requested)
	e.unlockState()
	sequence := requested.FindUnencryptedSegment(e.path)
	if !isAligned || sequence < 0 || sequence != lower.FindUnencryptedSegment(fillPattern(track.Segments, e.numbers)) {
		return e.route.rung
	}
	return rung
}

func (e *exchange) isFromStart() bool { return e.span.first == 0 }

// listCandidates returns the tracks that may answer the request, lowest first.
func (e *exchange) listCandidates(ctx context.Context) []*Track {
	if !e.isSubstitutable() {
		return []*Track{e.route.track}
	}
	if !e.route.stream.Substitute {
		return []*Track{&e.route.ladder[e.selectRungForListedSegment(ctx)]}
	}
	state := e.lockState()
	defer e.unlockState()
	now := time.Now()
	if state.FirstSegmentAt.Before(state.ArrivedAt) {
		state.FirstSegmentAt = now
	}
	var candidates []*Track
	ladder := e.route.ladder
	topRung := min(e.route.rung, findRung(ladder, state.getCeilingKbps(now)))
	switch recent, found := state.findSubstitution(e.path); {
	case found && (!e.isFromStart() || recent.LacksStart && e.span != wholeFile):
		// All ranges of a download must be of the same file.
		return []*Track{&ladder[min(e.route.rung, recent.Rung)]}
	case !e.isFromStart():
	case now.Sub(state.FirstSegmentAt) < firstBurstTime:
		topRung = 0
	default:
		for rung := range topRung {
			candidates = append(candidates, &ladder[rung])
		}
	}
	if e.span != wholeFile {
		// Another range of the segment may arrive before this one is answered.
		e.recordSubstitution(state, topRung)
	}
	return append(candidates, &ladder[topRung])
}

// awaitSubstitute returns the track to try after the segment of missing was not found attemptCount times. If its encoder is
// too late, that is the next higher one, whose bytes the bucket still limits.
func (e *exchange) awaitSubstitute(ctx context.Context, missing *Track, attemptCount int) *Track {
	if !e.route.stream.Substitute {
		return e.route.track
	}
	if attemptCount == 1 {
		if status, _ := e.platform.GetSize(ctx, e.buildURI(e.path)); status != statusOK {
			return e.route.track
		}
	}
	if attemptCount < publicationAttempts && e.platform.Sleep(ctx, publicationInterval) == nil {
		return missing
	}
	return &e.route.ladder[e.route.findRungOf(missing)+1]
}

// formatCMSD returns the ceiling for a player that the gate can reach in no other way. The others take a raise sooner
// if they know of no ceiling. An initialization segment has none, since its PoP may not be the one in use.
func (e *exchange) formatCMSD() string {
	state := e.lockState()
	defer e.unlockState()
	ladder := e.route.ladder
	if ladder == nil || !e.route.isMedia() || e.route.stream.Substitute || len(state.Listings) > 0 {
		return ""
	}
	return fmt.Sprintf(`"steer";mb=%d`, state.selectAdvisedTrack(time.Now(), ladder).BandwidthKbps)
}

func (e *exchange) buildURI(path string) string { return buildOriginURI(path, e.request.Query) }

// buildOriginURI returns path with query. It omits CMCD, which would defeat the PoP's cache, and _HLS_skip,
// because a delta playlist cannot be rewritten.
func buildOriginURI(path, query string) string {
	return (&url.URL{Path: path, RawQuery: omitParameters(query, "CMCD=", "_HLS_skip=")}).RequestURI()
}

// omitParameters returns query without the parameters that start with one of prefixes.
func omitParameters(query string, prefixes ...string) string {
	return strings.Join(slices.DeleteFunc(strings.Split(query, "&"), func(parameter string) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(parameter, prefix) })
	}), "&")
}
