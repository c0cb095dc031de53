package settings

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

// FindRoleChange returns the change that gave agent a role or a declared headroom of pop which the PoP's other pop-agent had
// before, or nil.
func (s *Settings) FindRoleChange(pop topology.PopID, agent topology.NodeID) *message.AgentRoleChange {
	for _, change := range s.encoded.GetAgentRoleChanges() {
		if change.Pop == uint32(pop) && change.Agent == string(agent) {
			return change
		}
	}
	return nil
}

// listRoleChanges returns those that the draft makes, and those of the base whose two pop-agents still share their PoP.
func (d *Draft) listRoleChanges(next *topology.Topology) (changes []*message.AgentRoleChange) {
	nextPops := next.Pops
	for index, previous := range d.base.Topology.Pops {
		holders := [...]topology.NodeID{previous.Agent, previous.StandbyAgent}
		agents := [...]topology.NodeID{nextPops[index].Agent, nextPops[index].StandbyAgent}
		for role, agent := range agents {
			other := agents[1-role]
			if agent == "" || other == "" {
				continue
			}
			change := &message.AgentRoleChange{Pop: uint32(index), Agent: string(agent), FormerHolder: string(other)}
			if earlier := d.base.FindRoleChange(topology.PopID(index), agent); earlier.GetFormerHolder() == string(other) {
				change.Version, change.AddedVersion = earlier.Version, earlier.AddedVersion
			}
			if other == holders[role] {
				change.Version = d.next.Version
			}
			if nextPops[index].IsDeclared && previous.ReportsTo(other) && !previous.ReportsTo(agent) {
				change.AddedVersion = d.next.Version
			}
			if change.Version != 0 || change.AddedVersion != 0 {
				changes = append(changes, change)
			}
		}
	}
	return changes
}
