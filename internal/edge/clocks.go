package edge

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
)

// clockTable records which edges' clocks agree with this one's. A link delivers a message only if the sender's clock
// is within clock.MaxSkew, so a message proves that clock, and with a second link's error those that the sender has
// observed itself. That is how a restarted edge learns of its predecessor, from a peer or a pop-agent, if its
// clocks file proves nothing.
type clockTable struct {
	*player.Clocks
	// observed are the clocks of the peers' own messages and of the clocks file. proven also has those that their owners have observed.
	observed, proven player.ClockProofs
	hasPeerMessage   bool
	// relayedAt is when a pop-agent or a controller first listed this edge's clock, or 0.
	relayedAt clock.Millis
	// predecessors are the records of the clocks file that were valid at the start, oldest first.
	predecessors []*message.StoredClocks
	// write is the last one of the clocks file, which started at storedAt.
	write    *durable.Task
	storedAt clock.Millis
}

func newClockTable(incarnation uint64) clockTable {
	return clockTable{Clocks: &player.Clocks{Own: player.NewClockID(incarnation)}, observed: player.ClockProofs{}, proven: player.ClockProofs{}}
}

// recordPeer takes the clock of a peer's message, and returns true if the peer is a new incarnation.
func (t *clockTable) recordPeer(now clock.Millis, id uint32) (isNew bool) {
	if id == 0 {
		return false
	}
	_, wasObserved := t.observed[player.ClockID(id)]
	t.observed[player.ClockID(id)] = now
	t.recordProven(now, id)
	return !wasObserved
}

func (t *clockTable) recordProven(now clock.Millis, ids ...uint32) {
	for _, id := range ids {
		t.proven[player.ClockID(id)] = now
	}
	t.publishProven()
}

// recordRelayed takes the list of a node that sends the same one to the other edges.
func (t *clockTable) recordRelayed(now clock.Millis, ids []uint32) {
	if t.relayedAt == 0 && slices.Contains(ids, uint32(t.Own)) {
		t.relayedAt = now
	}
	t.recordProven(now, ids...)
}

func (t *clockTable) deleteExpired(now clock.Millis) {
	t.observed.DeleteExpired(now)
	t.proven.DeleteExpired(now)
	t.publishProven()
}

// publishProven follows insertions only, or deletions only, so equal lengths mean equal sets.
func (t *clockTable) publishProven() {
	if len(t.proven) != len(t.Proven) {
		t.Clocks = &player.Clocks{Own: t.Own, Proven: t.proven.ListClocks()}
	}
}

// convertReport rewrites the echoed times of report as times on this edge's clock, which name no clock.
func (t *clockTable) convertReport(report *player.Report) {
	report.HeldIssuedAt = t.Convert(report.HeldIssuedAt, report.HeldIssuedClock)
	report.HeldIssuedClock = 0
	report.Issuer = cmp.Or(report.Issuer, report.Held.Clock)
	report.Held = t.ConvertGrant(report.Held)
	report.Held.Clock = 0
}

// clockProofTimeout is how long a starting edge waits for the clocks of its predecessor and its peers.
const clockProofTimeout = 2 * clock.Second

// CanDateGrants reports whether a starting edge has learned all the clocks that it will. Until then it must leave requests
// waiting: it would take valid grants for expired, and a ceiling that may not rise would stay at the lowest rung.
func (e *Edge) CanDateGrants(now clock.Millis) bool {
	hasPeerClocks := len(e.peers.peers) == 0 && !e.env.Self.IsMember() || e.clocks.hasPeerMessage
	return hasPeerClocks && e.tokens.acceptedAt != 0 || now-e.env.StartedAt >= clockProofTimeout
}

// clockRelayDelay is the time in which every edge that reaches a relay asks it again: a member's health goes out once, and token
// requests three times.
const clockRelayDelay = healthInterval + tokenRequestInterval

// IsClockAnnounced reports whether the edges that are no direct peers have learned this edge's clock. Until then they would take
// its grants for expired. A member that reaches no relay can date no grant either, so its wait has no timeout.
func (e *Edge) IsClockAnnounced(now clock.Millis) bool {
	if e.clocks.relayedAt != 0 && now-e.clocks.relayedAt >= clockRelayDelay {
		return true
	}
	t := e.GetTopology()
	hasPool := func(region topology.RegionID) bool { return slices.ContainsFunc(t.Regions[region].Edges, t.IsPool) }
	return !e.env.Self.IsMember() && (now-e.env.StartedAt >= clockProofTimeout || !slices.ContainsFunc(t.ListEdgeRegions(e.env.Self), hasPool))
}

// GetClocks returns the clocks whose times the edge can interpret.
func (e *Edge) GetClocks() *player.Clocks { return e.clocks.Clocks }
