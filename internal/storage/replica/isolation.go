package replica

import (
	"cmp"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

// isolationTimeout is the time that a leader gives the other members to miss the same clients.
const isolationTimeout clock.Millis = 1500

// SetUnreachableCount sets the number of the group's clients from which this host has received nothing recently. Raft alone would keep a
// leader that reaches only its followers, so a leader transfers the group to a member with a lower count.
func (h *Host) SetUnreachableCount(id GroupID, count int) {
	if g := h.findGroup(id); g != nil {
		g.unreachableCount = uint32(count)
	}
}

func (g *group) checkIsolation() {
	var successor topology.NodeID
	if lowestCount := g.unreachableCount; lowestCount > 0 && g.isLeader() {
		for _, name := range g.selectOthers(g.getDesiredMembers()) {
			if count := g.getPeer(name).unreachableCount; count < lowestCount && g.canLead(name) {
				successor, lowestCount = name, count
			}
		}
	}
	if successor == "" {
		g.isolatedSince = 0
		return
	}
	g.isolatedSince = cmp.Or(g.isolatedSince, g.host.uptime)
	if g.host.uptime-g.isolatedSince >= isolationTimeout {
		g.isolatedSince = 0
		g.transferLeadership(successor)
	}
}
