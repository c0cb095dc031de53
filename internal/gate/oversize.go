package gate

// maxSizeRatio is the size of a video segment, relative to the mean of the requested rendition, above which a lower one replaces it.
// A stock player selects a rendition by its mean, so a run of larger segments drains its buffer.
// journal/stall-reduction.md has the choice of the value.
const maxSizeRatio = 1.15

// LimitBySize returns the ceiling for one segment that has sizeFactor times the mean size, for a player that has selected requestedKbps.
func LimitBySize(requestedKbps int64, sizeFactor float64) int64 {
	return int64(float64(requestedKbps) * min(maxSizeRatio/sizeFactor, 1))
}

// measureSizeFactor returns byteCount divided by the mean size of the segments of t, or 1 if either is unknown.
func (t *Track) measureSizeFactor(byteCount int64) float64 {
	if t.MeanSegmentBytes <= 0 || byteCount <= 0 {
		return 1
	}
	return float64(byteCount) / float64(t.MeanSegmentBytes)
}

// findRungBySize returns the highest rung for a request whose segment has byteCount bytes at rung. A module abandons a large
// segment itself, and the ranges of one download must be of one file.
func (e *exchange) findRungBySize(rung int, byteCount int64) int {
	state := e.lockState()
	defer e.unlockState()
	if e.span != wholeFile || state.Grant.Flags&(EnforcedByPlayer|Unsteered) != 0 {
		return rung
	}
	return findRung(e.route.ladder[:rung+1], LimitBySize(e.route.track.Kbps, e.route.ladder[rung].measureSizeFactor(byteCount)))
}

// LimitSegment returns the highest bitrate at which p lists a segment that has byteCount bytes in its own rendition.
func (p Playlist) LimitSegment(byteCount int64) int64 {
	track := &p.Ladder[len(p.Ladder)-1]
	return LimitBySize(track.Kbps, track.measureSizeFactor(byteCount))
}
