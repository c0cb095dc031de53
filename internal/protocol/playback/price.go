package playback

import "kiwara.example/steer/internal/config/topology"

// IsUnpaidAt reports whether the floor that is reserved for the state does not pay for pop.
func (s *State) IsUnpaidAt(t *topology.Topology, pop topology.PopID) bool {
	return int(s.PricedPath) < len(t.Pops) && !t.IsFloorPaid(s.PricedPath, pop)
}
