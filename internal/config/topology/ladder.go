package topology

// Ladder is the encoded bitrates in kbit/s, in ascending order. A rung is an index into it.
type Ladder []uint32

// FindRung returns the highest rung that is at most kbps, or 0 if there is none.
func (l Ladder) FindRung(kbps uint32) int {
	rung := len(l) - 1
	for rung > 0 && l[rung] > kbps {
		rung--
	}
	return rung
}

// Interpolate returns the value at kbps of the piecewise linear function that has values[rung] at each rung and is
// constant beyond both ends.
func (l Ladder) Interpolate(values []float64, kbps float64) float64 {
	rung := l.FindRung(uint32(min(kbps, float64(l[len(l)-1]))))
	if rung == len(l)-1 || kbps <= float64(l[rung]) {
		return values[rung]
	}
	return values[rung] + (values[rung+1]-values[rung])*(kbps-float64(l[rung]))/float64(l[rung+1]-l[rung])
}

// SelectRung returns the rung under ceilingKbps for a dither in [0, 1). If the ceiling is between two rungs, the share of dither
// values that get the higher one makes the mean equal to the ceiling.
func (l Ladder) SelectRung(ceilingKbps uint32, dither float32) int {
	rung := l.FindRung(ceilingKbps)
	if rung+1 < len(l) && ceilingKbps > l[rung] && dither*float32(l[rung+1]-l[rung]) < float32(ceilingKbps-l[rung]) {
		return rung + 1
	}
	return rung
}
