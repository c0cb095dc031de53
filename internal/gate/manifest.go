package gate

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiwara.example/steer/internal/gate/hls"
)

const (
	// sequenceDirective starts the parameter in which a blocking reload names the segment that it waits for.
	sequenceDirective = "_HLS_msn="
	// maxLatencySeconds is the distance from the live edge within which a player is expected to fill its buffer.
	maxLatencySeconds = 30
	// selfRunMarker tells the module that this PoP limits its arrival and its bytes, so that it can start while no edge answers.
	selfRunMarker = "steer-gate:self-run"
)

// openListing returns the listing of the playlist at path.
func (s *sessionState) openListing(path string) *hls.Listing {
	if s.Listings == nil {
		s.Listings = map[string]*hls.Listing{}
	}
	if s.Listings[path] == nil {
		s.Listings[path] = &hls.Listing{}
	}
	return s.Listings[path]
}

func (e *exchange) serveManifest(ctx context.Context) Response {
	status, body := e.platform.ReadFile(ctx, e.buildURI(e.path))
	if e.route.kind == kindPlaylist {
		body = e.route.stream.NormalizePlaylist(e.path, body)
	}
	if status == statusOK && e.route.ladder != nil {
		status, body = e.rewritePlaylist(ctx, body)
	}
	body = hls.AddHoldBack(body, e.route.stream.HoldBackSeconds, e.route.stream.SegmentSeconds)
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

// rewritePlaylist replaces each segment that was first listed under a lower ceiling with that ceiling's segment. The bucket
// limits the bytes of those that stay above it.
func (e *exchange) rewritePlaylist(ctx context.Context, body string) (status int, rewritten string) {
	playlist, err := hls.ParseMediaPlaylist(e.path, body)
	if !hls.IsPlaylist(body) {
		return statusBadGateway, ""
	} else if err != nil {
		return statusOK, body
	}
	sources := Playlist{Ladder: e.route.ladder[:e.route.rung+1]}.BuildSources(func(path string) (*hls.MediaPlaylist, bool) {
		e.unlockState()
		defer e.lockState()
		return e.readLowerPlaylist(ctx, path, playlist)
	})
	if e.route.stream.Substitute {
		// Substitution holds the ceiling for the segments of a pattern, but not for a stitched advertisement.
		sources.IsExempt = func(segment hls.Segment) bool {
			matched, _ := e.gate.Routes.findRoute(hls.ResolvePath(e.path, segment.URI), e.route.stream.Channel)
			return matched != nil || segment.IsGap()
		}
	}
	state := e.lockState()
	defer e.unlockState()
	now := time.Now()
	ceilingKbps, advisedKbps := state.getCeilingKbps(now), state.selectAdvisedTrack(now, e.route.ladder).Kbps
	if state.Grant.Flags&EnforcedByPlayer != 0 {
		// A module takes one rendition's playlist from several gates, which must all list the same URLs.
		ceilingKbps, advisedKbps = math.MaxInt32, math.MaxInt32
	}
	listing := state.openListing(e.route.track.Playlist)
	listing.Extend(playlist, ceilingKbps, advisedKbps, int64(maxLatencySeconds/max(1, hls.FindTargetSeconds(body))))
	if spliced := listing.Splice(playlist, sources, now); spliced != nil {
		return statusOK, spliced.Format()
	}
	return statusOK, body
}

// readLowerPlaylist is readPlaylist for another rendition than requested. A blocking reload names its segment in the numbering
// of that rendition. If the origin refuses it, as for a late encoder, the result is the present playlist. It
// implements hls.Sources.Read.
func (e *exchange) readLowerPlaylist(ctx context.Context, path string, requested *hls.MediaPlaylist) (playlist *hls.MediaPlaylist, isOutdated bool) {
	parameters := strings.Split(e.request.Query, "&")
	index := slices.IndexFunc(parameters, func(parameter string) bool { return strings.HasPrefix(parameter, sequenceDirective) })
	query := omitParameters(e.request.Query, "_HLS_")
	present := e.readPlaylist(ctx, path, query)
	if present == nil {
		// An origin may repeat the query in the playlist, so another session's does not apply.
		if last, found := e.gate.Routes.lastPlaylists.Load(path); found && last.(lastPlaylist).uri == buildOriginURI(path, query) {
			playlist, _ = hls.ParseMediaPlaylist(path, last.(lastPlaylist).text)
		}
		return playlist, true
	}
	if index < 0 {
		return present, false
	}
	source, isAligned := e.lockState().openListing(e.route.track.Playlist).Sources[path]
	e.unlockState()
	if !isAligned {
		source.Alignment, isAligned = present.FindAlignment(requested)
	}
	sequence, err := strconv.ParseInt(strings.TrimPrefix(parameters[index], sequenceDirective), 10, 64)
	if !isAligned || err != nil {
		return present, false
	}
	parameters[index] = sequenceDirective + strconv.FormatInt(sequence-source.Offset, 10)
	return cmp.Or(e.readPlaylist(ctx, path, strings.Join(parameters, "&")), present), false
}

// lastPlaylist is the last readable version of a media playlist.
type lastPlaylist struct{ uri, text string }

// readPlaylist returns nil if the media playlist at path is unreadable.
func (e *exchange) readPlaylist(ctx context.Context, path, query string) *hls.MediaPlaylist {
	status, body := e.platform.ReadFile(ctx, buildOriginURI(path, query))
	body = e.route.stream.NormalizePlaylist(path, body)
	playlist, err := hls.ParseMediaPlaylist(path, body)
	if status != statusOK || err != nil {
		return nil
	}
	e.gate.Routes.lastPlaylists.Store(path, lastPlaylist{uri: buildOriginURI(path, omitParameters(query, "_HLS_")), text: body})
	return playlist
}
