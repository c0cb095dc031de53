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
