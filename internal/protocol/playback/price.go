package playback

import "kiwara.example/steer/internal/config/topology"

// IsUnpaidAt reports whether pop costs more than the PoP at whose price the state's floor is reserved.
func (s *State) IsUnpaidAt(t *topology.Topology, pop topology.PopID) bool {
	return int(s.PricedPath) < len(t.Pops) && t.Pops[s.PricedPath].Price < t.Pops[pop].Price
}
