package edge

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

const (
	// cutOffTimeout is the time without a message after which a role or a peer counts as unreachable.
	cutOffTimeout  = 3 * clock.Second
	healthInterval = clock.Second / 2
	// suspicionTimeout replaces cutOffTimeout for a session that waits for an admission token, and so loses nothing by a move.
	suspicionTimeout clock.Millis = 750
	// healthierDelay is how long a peer must stay healthier. It exceeds the time by which two edges differ in noticing
	// an outage or a recovery that affects both.
	healthierDelay clock.Millis = 1500
)

type health struct {
	hasTokens, hasBatches, hasCredit bool
}

func getHealth(report *message.EdgeHealth) health {
	return health{report.HasTokens, report.HasBatches, report.HasCredit}
}

// isWorseThan reports whether other reaches a strict superset of the roles that h reaches.
func (h health) isWorseThan(other health) bool {
	return h != other && (other.hasTokens || !h.hasTokens) && (other.hasBatches || !h.hasBatches) &&
		(other.hasCredit || !h.hasCredit)
}

// peerTracker decides when to send players to another edge of their region. An outage of a whole role affects all
// peers alike, and then moving sessions would gain nothing.
type peerTracker struct {
	env      role.Environment
	topology *topology.Topology
	peers    []peer
	// pops are those that the edge may use, in ascending order.
	pops   []topology.PopID
	sentAt clock.Millis
	// worseSince is the time since which a peer is healthier, or 0.
	worseSince clock.Millis
	// behindAnySince and behindHalfSince are the times since which the results of comparePops hold, or 0.
	behindAnySince, behindHalfSince clock.Millis
	// isolatedSince is the time since which the edge reaches neither pop-agents nor peers, or 0.
	isolatedSince clock.Millis
	// hasWrongClock is the last argument of SetWrongClock.
	hasWrongClock bool
	// isFull and isUnready are the last arguments of SetCapacity. fullerSince is the time since which isFull is set while
	// hasPeerWithRoom holds, or 0.
	isFull, isUnready bool
	fullerSince       clock.Millis
	handover          handover
}

type peer struct {
	id topology.NodeID
	// report is nil until the first one is received.
	report     *message.EdgeHealth
	receivedAt clock.Millis
}

func (p *peer) isReachable(now clock.Millis) bool { return now-p.receivedAt <= cutOffTimeout }

// isAvailable reports whether the peer takes sessions.
func (p *peer) isAvailable(now clock.Millis) bool {
	return p.isReachable(now) && !p.report.IsStarting && !p.report.IsDraining
}

func newPeerTracker(env role.Environment) *peerTracker {
	tracker := &peerTracker{env: env, handover: handover{isStarting: true}}
	tracker.reconfigure(env.Settings.Topology)
	return tracker
}

// reconfigure keeps the reports of the peers that t still has.
func (p *peerTracker) reconfigure(t *topology.Topology) {
	p.topology, p.pops = t, t.ListEdgePops(p.env.Self)
	previous := p.peers
	p.peers = nil
	for _, id := range t.ListEdgePeers(p.env.Self) {
		p.peers = append(p.peers, peer{id: id})
	}
	for _, known := range previous {
		p.record(known.receivedAt, known.id, known.report)
	}
}

func (p *peerTracker) record(now clock.Millis, from topology.NodeID, report *message.EdgeHealth) {
	if index := slices.IndexFunc(p.peers, func(other peer) bool { return other.id == from }); index >= 0 {
		p.peers[index] = peer{id: from, report: report, receivedAt: now}
	}
}

func (p *peerTracker) update(now clock.Millis, own health, grantedPops []uint32, clocks *clockTable, handler *polling.Handler, leases *leaseTable) {
	p.updateStart(now, own)
	if p.handover.isDraining {
		own = health{}
	}
	isWorse := false
	isIsolated := !own.hasTokens && len(p.peers) > 0
	for _, other := range p.peers {
		if other.isReachable(now) {
			isWorse = isWorse || own.isWorseThan(getHealth(other.report))
			isIsolated = false
		}
	}
	trackSince(&p.worseSince, now, isWorse)
	isBehindAny, isBehindHalf := p.comparePops(now, own, grantedPops)
	trackSince(&p.behindAnySince, now, isBehindAny)
	trackSince(&p.behindHalfSince, now, isBehindHalf)
	trackSince(&p.isolatedSince, now, isIsolated)
	trackSince(&p.fullerSince, now, p.isFull && p.hasPeerWithRoom(now, own, grantedPops))
	if now-p.sentAt >= healthInterval {
		p.sentAt = now
		p.sendToAll(&message.EdgeHealth{
			HasTokens: own.hasTokens, HasBatches: own.hasBatches, HasCredit: own.hasCredit, GrantedPops: grantedPops,
			IsStarting: p.handover.isStarting, IsDraining: p.handover.isDraining, IsFull: p.isFull || p.isUnready,
			Clock: uint32(clocks.Own), ObservedClocks: clocks.observed.ListClocks(),
			RenewedSessions: handler.TakeRenewedSessions(), GroupsCompleteUntilMs: leases.listGroupProgress(),
		})
	}
}

// comparePops reports whether any, and whether at least half, of the edges that could serve this one's sessions have a grantor for
// more of its PoPs. All sessions leave only in the second case, so the lack of a pop-agent at most doubles the load of an edge.
func (p *peerTracker) comparePops(now clock.Millis, own health, grantedPops []uint32) (isBehindAny, isBehindHalf bool) {
	ownCount := p.countUsablePops(grantedPops)
	if ownCount == len(p.pops) {
		return false, false
	}
	edgeCount, betterCount := 1, 0
	for _, other := range p.peers {
		if !p.isComparable(now, other, own) {
			continue
		}
		edgeCount++
		if p.countUsablePops(other.report.GrantedPops) > ownCount {
			isBehindAny = true
			if !other.report.IsMinority {
				betterCount++
			}
		}
	}
	return isBehindAny, 2*betterCount >= edgeCount
}

// isComparable reports whether other could serve this edge's sessions, and reaches the same roles.
func (p *peerTracker) isComparable(now clock.Millis, other peer, own health) bool {
	return other.isAvailable(now) && getHealth(other.report) == own && p.servesAllRegions(other.id)
}

// hasPeerWithRoom reports whether a peer that is not full would serve a session as well as this edge. A peer that is worse may send
// its sessions here, and both would then be unready.
func (p *peerTracker) hasPeerWithRoom(now clock.Millis, own health, grantedPops []uint32) bool {
	ownCount := p.countUsablePops(grantedPops)
	return slices.ContainsFunc(p.peers, func(other peer) bool {
		return p.isComparable(now, other, own) && !other.report.IsFull && p.countUsablePops(other.report.GrantedPops) >= ownCount
	})
}

func (p *peerTracker) countUsablePops(pops []uint32) int {
	return sliceutil.CountMatches(pops, func(pop uint32) bool {
		_, isUsable := slices.BinarySearch(p.pops, topology.PopID(pop))
		return isUsable
	})
}

// servesAllRegions reports whether the edge for which other reports serves each region of this one.
func (p *peerTracker) servesAllRegions(other topology.NodeID) bool {
	return p.env.Self.IsMember() || !slices.ContainsFunc(p.topology.ListEdgeRegions(p.env.Self), func(region topology.RegionID) bool {
		return !slices.Contains(p.topology.ListEdgeRegions(other), region)
	})
}

func (p *peerTracker) sendToAll(payload proto.Message) {
	for _, other := range p.peers {
		p.env.Send(other.id, payload)
	}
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

// shouldRedirectJoiners reports whether the edge still waits for its first credit, while a peer does not.
func (e *Edge) shouldRedirectJoiners(now clock.Millis) bool {
	return !e.supply.isKnown && slices.ContainsFunc(e.peers.peers, func(other peer) bool { return other.isAvailable(now) && other.report.HasCredit })
}

// needsPeersTokens reports whether a session that gets no move from path should ask another edge for one. That is so if it
// cannot stay, and a peer has more PoPs, or the edge lacks most of its pop-agents while most of its peers may reach them.
func (e *Edge) needsPeersTokens(now clock.Millis, report *player.Report) bool {
	mustMove := report.Path == topology.NoPop || e.dispatcher.IsPopFailing(report.Path)
	if hasLasted(now, e.peers.behindAnySince) && (mustMove || !e.env.Settings.IsPopAllowed(now, report.Cohort, report.Path)) {
		return true
	}
	if !mustMove || !e.tokens.lacksMostAgents(now, suspicionTimeout) {
		return false
	}
	return 2*sliceutil.CountMatches(e.peers.peers, func(other peer) bool { return !other.isReachable(now) || other.report.HasTokens }) > len(e.peers.peers)
}

// SendToPeers sends payload to each node of topology.ListEdgePeers.
func (e *Edge) SendToPeers(payload proto.Message) { e.peers.sendToAll(payload) }

// SetWrongClock says whether the edge's clock is proven to disagree with most nodes, among them a peer.
func (e *Edge) SetWrongClock(hasWrongClock bool) { e.peers.hasWrongClock = hasWrongClock }

// SetCapacity says whether the edge is at its limit of connections, and whether it fails its readiness check for any reason. No full
// peer gives way to it in either case.
func (e *Edge) SetCapacity(isFull, isUnready bool) {
	e.peers.isFull, e.peers.isUnready = isFull, isUnready
}

// ListPeersWithRoom returns the peers that are known to be ready for a redirected player. It returns none while the edge may be cut off,
// because the best peer may then be one that it does not hear.
func (e *Edge) ListPeersWithRoom(now clock.Millis) (peers []topology.NodeID) {
	if e.tokens.lacksMostAgents(now, suspicionTimeout) {
		return nil
	}
	for _, other := range e.peers.peers {
		if other.isAvailable(now) && !other.report.IsFull {
			peers = append(peers, other.id)
		}
	}
	return peers
}

// LacksPeerWithRoom reports whether a full edge had no peer to give way to at its last tick.
func (e *Edge) LacksPeerWithRoom() bool { return e.peers.fullerSince == 0 }

func trackSince(since *clock.Millis, now clock.Millis, condition bool) {
	if !condition {
		*since = 0
	} else if *since == 0 {
		*since = now
	}
}

func hasLasted(now, since clock.Millis) bool { return since != 0 && now-since >= healthierDelay }

// shouldRedirect reports whether to send a session that arrived at createdAt to a peer. An isolated edge cannot know
// whether its peers are any better, so it keeps a playing session that has already been sent back to it, unless a wrong
// clock is the cause of its isolation.
func (p *peerTracker) shouldRedirect(now, createdAt clock.Millis, isJoiner bool) bool {
	if p.handover.isDraining && len(p.peers) > 0 {
		return slices.ContainsFunc(p.peers, func(other peer) bool { return !other.isReachable(now) || !other.report.IsDraining })
	}
	return p.handover.isRedirecting && (isJoiner || p.handover.isDraining) || hasLasted(now, p.worseSince) || hasLasted(now, p.behindHalfSince) ||
		p.isolatedSince != 0 && (isJoiner || p.hasWrongClock || createdAt < p.isolatedSince)
}
