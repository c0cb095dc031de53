package edge

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

const (
	// cutOffTimeout is the time without a message after which a role or a peer counts as unreachable.
	cutOffTimeout  = 3 * clock.Second
	healthInterval = clock.Second / 2
	// suspicionTimeout replaces cutOffTimeout for a session that waits for an admission token, and so loses nothing by a move.
	suspicionTimeout clock.Millis = 750
	// contactTimeout is a silence, or a time without a tick, that is well below group.MaxDecisionWait and above two healthIntervals.
	contactTimeout clock.Millis = 1250
)

// peerTracker exchanges the edge's health with the other edges of its regions. readiness.go compares them.
type peerTracker struct {
	env      role.Environment
	topology *topology.Topology
	// peers are those of Topology.ListEdgePeers, and relays those of Topology.ListHealthRelays.
	peers, relays []peer
	// siblings is the state of the other edges at the last tick.
	siblings []sibling
	sentAt   clock.Millis
	// contactSince is the time since which the edge has run and been in the majority of updateContact, or 0. updatedAt is its last tick.
	contactSince, updatedAt clock.Millis
	readiness
	// hasWrongClock is the last argument of SetWrongClock.
	hasWrongClock bool
	// isFull and isUnready are the last arguments of SetCapacity.
	isFull, isUnready bool
	handover          handover
}

type peer struct {
	id topology.NodeID
	// report is nil until the first one is received.
	report     *message.EdgeHealth
	receivedAt clock.Millis
}

func (p *peer) isReachable(now clock.Millis) bool { return now-p.receivedAt <= cutOffTimeout }

// sibling is a named edge, or edgeCount members of a pool that are in one state.
type sibling struct {
	entry topology.NodeID
	// report is nil if the named edge is unreachable, or all relays are.
	report    *message.EdgeHealth
	edgeCount int
}

// isAvailable reports whether the sibling takes sessions.
func (s *sibling) isAvailable() bool {
	return s.report != nil && !s.report.IsStarting && !s.report.IsDraining
}

func newPeerTracker(env role.Environment) *peerTracker {
	tracker := &peerTracker{env: env, handover: handover{isStarting: true}}
	tracker.reconfigure(env.Settings.Topology)
	tracker.updateSiblings(env.StartedAt)
	return tracker
}

// reconfigure keeps the reports of the peers and relays that t still has.
func (p *peerTracker) reconfigure(t *topology.Topology) {
	p.topology = t
	previous := slices.Concat(p.peers, p.relays)
	p.peers, p.relays = nil, nil
	for _, id := range t.ListEdgePeers(p.env.Self) {
		p.peers = append(p.peers, peer{id: id})
	}
	for _, id := range t.ListHealthRelays(p.env.Self) {
		p.relays = append(p.relays, peer{id: id})
	}
	for _, known := range previous {
		p.record(known.receivedAt, known.id, known.report)
	}
}

func (p *peerTracker) record(now clock.Millis, from topology.NodeID, report *message.EdgeHealth) {
	for _, senders := range [...][]peer{p.peers, p.relays} {
		if index := slices.IndexFunc(senders, func(other peer) bool { return other.id == from }); index >= 0 {
			senders[index] = peer{id: from, report: report, receivedAt: now}
		}
	}
}

// updateSiblings takes each state of a pool's members from the relay that hears the most members in it.
func (p *peerTracker) updateSiblings(now clock.Millis) {
	p.siblings = p.siblings[:0]
	for _, other := range p.peers {
		if !other.isReachable(now) {
			other.report = nil
		}
		p.siblings = append(p.siblings, sibling{other.id, other.report, 1})
	}
	lacksAllRelays := len(p.relays) > 0
	for _, relay := range p.relays {
		if !relay.isReachable(now) {
			continue
		}
		lacksAllRelays = false
		for _, members := range relay.report.GetMembers() {
			added := sibling{topology.NodeID(members.Pool), members.Health, int(members.MemberCount)}
			index := slices.IndexFunc(p.siblings, func(known sibling) bool { return known.entry == added.entry && known.report.HasSameState(added.report) })
			if index < 0 {
				p.siblings = append(p.siblings, added)
			} else {
				p.siblings[index].edgeCount = max(p.siblings[index].edgeCount, added.edgeCount)
			}
		}
	}
	if lacksAllRelays {
		p.siblings = append(p.siblings, sibling{edgeCount: 1})
	}
}

// updateContact checks that the edge hears all other edges, or most of the named edges and pop-agents. Otherwise a shard's leader may
// serve other edges beyond a partition.
func (p *peerTracker) updateContact(now clock.Millis, agents []*agentLink) {
	heardCount := sliceutil.CountMatches(p.peers, func(other peer) bool { return now-other.receivedAt <= contactTimeout })
	hearsAllEdges, nodeCount := heardCount == len(p.peers) && len(p.relays) == 0, len(p.peers)
	if !p.env.Self.IsMember() {
		heardCount, nodeCount = heardCount+1, nodeCount+1
	}
	for _, link := range agents {
		if len(link.pops) == 0 {
			continue
		}
		if nodeCount++; now-link.acceptedRequestAt <= contactTimeout {
			heardCount++
		}
	}
	hasContact := hearsAllEdges || 2*heardCount > nodeCount
	trackSince(&p.contactSince, now, hasContact && now-p.updatedAt <= contactTimeout)
	p.updatedAt = now
}

// isInformed reports whether the edge would know by now of a sibling that is ahead. It would not in a minority, or just after a pause.
func (p *peerTracker) isInformed(now clock.Millis) bool {
	return p.contactSince != 0 && now-p.contactSince >= contactTimeout && now-p.updatedAt <= contactTimeout
}

// exchangeHealth compares the edge, which reaches the roles of own, with its siblings, and tells them its state.
func (e *Edge) exchangeHealth(now clock.Millis, own health) {
	p, grantedPops := e.peers, e.tokens.listGrantedPops(now)
	p.updateSiblings(now)
	p.updateContact(now, e.tokens.agents)
	p.updateStart(now, own)
	if p.handover.isDraining {
		own = health{}
	}
	e.updateReadiness(now, own, grantedPops)
	if now-p.sentAt >= healthInterval {
		p.sentAt = now
		e.sendToPeers(&message.EdgeHealth{
			HasTokens: own.hasTokens, HasBatches: own.hasBatches, HasCredit: own.hasCredit, GrantedPops: grantedPops,
			IsStarting: p.handover.isStarting, IsDraining: p.handover.isDraining, IsFull: p.isFull || p.isUnready,
			Clock: uint32(e.clocks.Own), ObservedClocks: e.clocks.observed.ListClocks(),
			RenewedSessions: e.TakeRenewedSessions(), GroupsCompleteUntilMs: e.leases.listGroupProgress(),
		})
	}
}

// servesAllRegions reports whether the named edge or pool other serves each region of this edge.
func (p *peerTracker) servesAllRegions(other topology.NodeID) bool {
	return !slices.ContainsFunc(p.topology.ListEdgeRegions(p.env.Self), func(region topology.RegionID) bool {
		return !slices.Contains(p.topology.ListEdgeRegions(other), region)
	})
}

// supplyState says whether a new edge has got the credit that it can expect. That is none while the cap is pending, which is no
// fault of the edge.
type supplyState struct {
	// confirmedSince is the time since which a shard has been answering with a recent round of the ledger, or 0.
	confirmedSince clock.Millis
	isKnown        bool
}

func (s *supplyState) update(now clock.Millis, limiter *spendlimit.SpendLimiter) {
	trackSince(&s.confirmedSince, now, limiter.IsConfirmed(now))
	s.isKnown = s.isKnown || limiter.HasSupplier() || s.confirmedSince != 0 && now-s.confirmedSince >= startTimeout
}

// sendToPeers sends payload to the edge's peers and relays.
func (e *Edge) sendToPeers(payload proto.Message) {
	for _, other := range slices.Concat(e.peers.peers, e.peers.relays) {
		e.env.Send(other.id, payload)
	}
}

// SetWrongClock says whether the edge's clock is proven to disagree with most nodes, among them a peer.
func (e *Edge) SetWrongClock(hasWrongClock bool) { e.peers.hasWrongClock = hasWrongClock }

// SetCapacity says whether the edge is at its limit of connections, and whether it fails its readiness check for any reason. No full
// peer gives way to it in either case.
func (e *Edge) SetCapacity(isFull, isUnready bool) {
	e.peers.isFull, e.peers.isUnready = isFull, isUnready
}
