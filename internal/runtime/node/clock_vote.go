package node

import (
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/popagent"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/link"
)

// A node whose steady clock and system clock disagree asks all other nodes for the time, and restarts to adopt its system
// clock if that wins the vote. The PoPs' timestamps decide if they rule out one of the two, since the PoPs' clocks date the
// bill. Otherwise the nodes' system clocks decide.

const (
	// minVotedError is the disagreement from which a node holds a vote.
	minVotedError = clock.MaxSkew / 10
	// maxSlewedError is the disagreement below which a node with no unusable link slews instead of restarting.
	maxSlewedError = clock.MaxSkew / 2
	// voteDuration is how long a node collects answers. Nodes that are corrected together thus answer each other before
	// any of them exits.
	voteDuration clock.Millis = 300
	// voteInterval is the period of votes while the disagreement stays the same.
	voteInterval clock.Millis = 600
)

// clockVote is a node's newest vote.
type clockVote struct {
	startedAt clock.Millis
	// systemError is the disagreement that the vote is about.
	systemError clock.Millis
}

// checkClock holds a vote while the node's two clocks disagree, and makes the node restart if its system clock wins.
func (n *Node) checkClock() {
	systemError := n.clock.SystemError()
	switch age := n.now - n.clockVote.startedAt; {
	case systemError.Abs() < minVotedError:
	case age >= voteInterval || (systemError-n.clockVote.systemError).Abs() >= minVotedError:
		n.startClockVote(systemError)
	case age >= voteDuration:
		peers := n.links.ListPeerClocks(n.clockVote.startedAt)
		hasUnusableLink := slices.ContainsFunc(peers, func(peer link.PeerClock) bool { return !peer.IsUsable })
		if (systemError.Abs() >= maxSlewedError || hasUnusableLink) && isSystemClockRight(systemError, n.getReportLag(), peers) {
			n.restartErr = ErrClockReset
		}
	}
}

func (n *Node) startClockVote(systemError clock.Millis) {
	n.clockVote = clockVote{startedAt: n.now, systemError: systemError}
	for _, peer := range n.settings.Topology.Deployment.Nodes {
		if id := topology.NodeID(peer.Name); id != n.self && !peer.IsPool && (!n.self.IsMember() || peer.Role != config.RoleEdge) {
			n.links.RequestClock(n.now, id)
		}
	}
}

// isSystemClockRight counts a vote. ownReportLag is nil unless the node is a pop-agent with reports.
func isSystemClockRight(systemError clock.Millis, ownReportLag *clock.Millis, peers []link.PeerClock) bool {
	timestampMargin := compareWithTimestamps(systemError, ownReportLag)
	// The node's own system clock has a vote too, but needs the support of another.
	var supportingCount, opposingCount int
	for _, peer := range peers {
		timestampMargin += compareWithTimestamps(systemError, peer.ReportLag)
		if (peer.SystemOffset - systemError).Abs() < peer.SystemOffset.Abs() {
			supportingCount++
		} else {
			opposingCount++
		}
	}
	if timestampMargin != 0 {
		return timestampMargin > 0
	}
	return supportingCount > 0 && supportingCount >= opposingCount
}

// compareWithTimestamps returns 1 if reportLag rules out only the steady clock, -1 if only the system clock, and otherwise 0.
func compareWithTimestamps(systemError clock.Millis, reportLag *clock.Millis) (margin int) {
	if reportLag == nil {
		return 0
	}
	if popagent.IsPlausibleLag(*reportLag + systemError) {
		margin++
	}
	if popagent.IsPlausibleLag(*reportLag) {
		margin--
	}
	return margin
}

// getReportLag returns nil unless the node is a pop-agent to which a PoP has reported.
func (n *Node) getReportLag() *clock.Millis {
	if n.findReportLag != nil {
		if lag, found := n.findReportLag(); found {
			return &lag
		}
	}
	return nil
}

// publishReportLag puts a pop-agent's evidence for other nodes' votes in its headers.
func (n *Node) publishReportLag() {
	n.links.ReportLagMs = (*int64)(n.getReportLag())
}
