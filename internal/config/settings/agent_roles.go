package settings

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

// FindRoleChange returns the change that gave agent the role at pop which the PoP's other pop-agent had before, or nil.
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
			other := string(agents[1-role])
			switch earlier := d.base.FindRoleChange(topology.PopID(index), agent); {
			case agent == "" || other == "":
			case other == string(holders[role]):
				changes = append(changes, &message.AgentRoleChange{Pop: uint32(index), Agent: string(agent), FormerHolder: other, Version: d.next.Version})
			case other == earlier.GetFormerHolder():
				changes = append(changes, earlier)
			}
		}
	}
	return changes
}
