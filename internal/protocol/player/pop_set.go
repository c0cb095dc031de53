package player

import "kiwara.example/steer/internal/config/topology"

const popSetWordCount = 4

// PopSet holds the PoPs that a session's manifest lists. The zero value stands for an unknown manifest, and excludes none.
// It has a fixed size, so in a deployment of over 256 PoPs it may fail to exclude one that is older than its newest.
type PopSet struct {
	words [popSetWordCount]uint64
	// end is the highest PoP plus 1.
	end topology.PopID
}

// Add includes pop.
func (s *PopSet) Add(pop topology.PopID) {
	s.words[pop/64%popSetWordCount] |= 1 << (pop % 64)
	s.end = max(s.end, pop+1)
}

// Excludes reports whether the manifest is known to lack pop. s may be nil.
func (s *PopSet) Excludes(pop topology.PopID) bool {
	return s != nil && s.end != 0 && (pop >= s.end || s.words[pop/64%popSetWordCount]&(1<<(pop%64)) == 0)
}
