package replica

import (
	"slices"

	"kiwara.example/steer/internal/protocol/message"
)

// probeForRemoval asks whether the group has removed this replica. A leader sends nothing to a removed member, so one that was
// paused or cut off at that time would wait for a leader for ever.
func (g *group) probeForRemoval() {
	if g.raft != nil && g.election.leader == "" && !g.isDesired() {
		for _, contact := range g.listContacts() {
			g.sendProbe(contact, 0, false)
		}
	}
}

// checkRemoval takes the answer to probeForRemoval. A removed replica recovers again, and so stores a log that names its
// successors. Its outdated log could otherwise lead former members that have lost their disks to continue from it.
func (g *group) checkRemoval(answer *message.RecoveryAnswer) {
	isRemoved := answer.GetState().GetCommit() > g.log.commit && !slices.Contains(listMembers(answer.Membership), g.host.env.Self)
	if isRemoved && answer.Recovered && !g.isDesired() && !g.isConflicting(answer) {
		g.logger.Info("learned of its removal from a peer")
		g.restartRecovery()
	}
}

// checkRetiredLog precedes the next use of a retired replica, whose audit log the operator may have deleted. It also
// rewrites a damaged tail.
func (g *group) checkRetiredLog() {
	if !g.wasRetired {
		return
	}
	g.wasRetired = false
	if _, found := g.audit.ReadPosition(g.audit.GetPosition().Index); found || !g.loaded {
		return
	}
	if g.loadState(); !g.loaded {
		g.restartRecovery()
	}
}

// transferToPlacedVoter hands over a leadership that the placement moves away, and reports whether there is a successor. A
// node that hosts no group may have left the deployment, and then reaches only other replicas, so any host is better.
func (g *group) transferToPlacedVoter() bool {
	if g.isDesired() {
		return false
	}
	candidates := g.getDesiredMembers()
	if hosts := g.host.listHosts(); !slices.Contains(hosts, g.host.env.Self) {
		candidates = slices.Concat(candidates, hosts)
	}
	index := slices.IndexFunc(candidates, g.canLead)
	if index >= 0 {
		g.transferLeadership(candidates[index])
	}
	return index >= 0
}

// ListLedGroups returns the membership of each group that this host leads.
func (h *Host) ListLedGroups() (led []*message.LedGroup) {
	for _, g := range h.groups {
		term, isLeading := h.GetLeadership(g.id)
		if !isLeading {
			continue
		}
		var others []string
		for _, membership := range append(g.log.listPendingMemberships(), g.membership) {
			others = slices.Concat(others, membership.Voters, membership.Learners, membership.PreviousVoters)
		}
		others = slices.DeleteFunc(others, func(name string) bool { return slices.Contains(g.membership.Voters, name) })
		slices.Sort(others)
		led = append(led, &message.LedGroup{Group: uint32(g.id), Term: term, Voters: g.membership.Voters, OtherMembers: slices.Compact(others)})
	}
	return led
}
