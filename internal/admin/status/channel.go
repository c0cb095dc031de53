package status

import "kiwara.example/steer/internal/config"

// listChannels returns the audience of every channel, worst first.
func (s *Snapshot) listChannels(counts HeadcountByKey) (groups []Group) {
	t := s.Settings.Topology
	coverage := s.measureCoverage(t.ListNodes(config.RoleEdge))
	for id := range t.Channels {
		group := Group{t.Channels[id].Name, NewAudience(counts[uint32(id)])}
		group.Coverage = coverage
		groups = append(groups, group)
	}
	SortWorstFirst(groups)
	return groups
}
