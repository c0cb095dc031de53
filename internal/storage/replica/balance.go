package replica

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// balanceDelay is how long a leader must have led, and a member have been responsive, before a transfer between them.
	balanceDelay = 30 * clock.Second
	// balanceInterval is the period at which a host considers one of its groups. An idle host thus gets a few
	// leaderships per interval however many peers it has, and they learn its new load before they send more.
	balanceInterval = clock.Second
	// minGainPercent is the least by which a transfer must lower the higher of the two hosts' loads. A transfer
	// interrupts the group's decisions, and this margin keeps a small change of load from undoing it.
	minGainPercent = 10
)

// SetLeaderLoad sets the work of leading a group, in any unit that all hosts share. It is 1 by default.
func (h *Host) SetLeaderLoad(id GroupID, load int64) {
	if g := h.findGroup(id); g != nil {
		g.leaderLoad = load
	}
}

// PostponeBalancing keeps the leadership of a group on this host for duration, unless the host resigns or is removed.
func (h *Host) PostponeBalancing(id GroupID, duration clock.Millis) {
	if g := h.findGroup(id); g != nil {
		g.balanceFrom = h.uptime + duration
	}
}

func (g *group) getLeaderLoad() int64 { return max(1, g.leaderLoad) }

func (h *Host) sumLeaderLoad() (load int64) {
	for _, g := range h.groups {
		if g.isLeader() {
			load += g.getLeaderLoad()
		}
	}
	return load
}

// balanceLeaderships offers the next of the host's leaderships to the least loaded member of its group.
func (h *Host) balanceLeaderships() {
	for range h.groups {
		h.balanceCount++
		if g := h.groups[h.balanceCount%len(h.groups)]; g.isLeader() {
			if successor := g.selectSuccessor(); successor != "" {
				g.transferLeadership(successor)
			}
			return
		}
	}
}

// selectSuccessor returns the member to which the leader should transfer the group, or "".
func (g *group) selectSuccessor() (successor topology.NodeID) {
	h := g.host
	if g.election.isReconfiguring || h.resigning || h.uptime < max(g.election.leadingSince+balanceDelay, g.balanceFrom) {
		return ""
	}
	for _, name := range g.selectOthers(g.getDesiredMembers()) {
		if h.uptime >= g.getPeer(name).responsiveSince+balanceDelay && g.canLead(name) && g.getPeer(name).unreachableCount <= g.unreachableCount &&
			(successor == "" || h.peers[name].leaderLoad < h.peers[successor].leaderLoad) {
			successor = name
		}
	}
	if 100*(h.peers[successor].leaderLoad+g.getLeaderLoad()) > (100-minGainPercent)*h.sumLeaderLoad() {
		return ""
	}
	return successor
}
