package edge

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// An edge is unready only if each of its regions has a sibling that reaches all of its roles and PoPs, and has more roles, PoPs or room. That
// is a strict order, so a region's best edges stay ready. Where each of two edges has something that the other lacks, both stay ready, and
// each redirects the sessions that it cannot serve.

// healthierDelay is how long a sibling must stay healthier. It exceeds the time by which two edges differ in noticing
// an outage or a recovery that affects both.
const healthierDelay clock.Millis = 1500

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

// readiness has the time since which each result of the comparison with the siblings holds, or 0.
type readiness struct {
	// own has the roles that the edge reached at that comparison.
	own health
	// inferiorSince makes the edge unready. It keeps the sessions that it has.
	inferiorSince clock.Millis
	// worseSince: a sibling reaches more roles. behindHalfSince: at least half of the edges with the same roles have more PoPs, so the
	// lack of a pop-agent at most doubles the load of an edge. All sessions leave in both cases.
	worseSince, behindHalfSince clock.Millis
	// behindAnySince: a sibling has a PoP that this edge lacks. Only the sessions that get no token leave.
	behindAnySince clock.Millis
	// isolatedSince: the edge reaches neither pop-agents nor siblings.
	isolatedSince clock.Millis
}

// updateReadiness compares the edge, which reaches the roles of own and the grantors of grantedPops, with its siblings.
func (e *Edge) updateReadiness(now clock.Millis, own health, grantedPops []uint32) {
	p := e.peers
	p.own = own
	var isInferior, isWorse, isBehindAny bool
	isIsolated := !own.hasTokens && len(p.siblings) > 0
	equalRoleCount, betterCount := 1, 0
	for _, other := range p.siblings {
		if other.report == nil {
			continue
		}
		isIsolated = false
		isWorse = isWorse || own.isWorseThan(getHealth(other.report))
		if !other.isAvailable() || !p.servesAllRegions(other.entry) {
			continue
		}
		hasAllPops := !e.hasFurtherPop(now, grantedPops, other.report.GrantedPops)
		hasFurtherPop := e.hasFurtherPop(now, other.report.GrantedPops, grantedPops)
		isBehindAny = isBehindAny || hasFurtherPop
		if getHealth(other.report) != own {
			continue
		}
		equalRoleCount += other.edgeCount
		if hasAllPops && hasFurtherPop {
			betterCount += other.edgeCount
		}
		isInferior = isInferior || hasAllPops && p.isFull && !other.report.IsFull
	}
	isInferior = isInferior || isWorse && e.hasBetterRolesInAllRegions(now, own, grantedPops)
	isBehindHalf := 2*betterCount >= equalRoleCount
	isWorking := func(pop uint32) bool {
		return e.isPopAllowedForAnyCohort(now, topology.PopID(pop)) && !e.dispatcher.IsPopFailing(topology.PopID(pop))
	}
	trackSince(&p.inferiorSince, now, isInferior || isBehindHalf || betterCount > 0 && !slices.ContainsFunc(grantedPops, isWorking))
	trackSince(&p.worseSince, now, isWorse)
	trackSince(&p.behindHalfSince, now, isBehindHalf)
	trackSince(&p.behindAnySince, now, isBehindAny)
	trackSince(&p.isolatedSince, now, isIsolated)
}

// hasBetterRolesInAllRegions reports whether each region of the edge has a sibling that reaches more roles, and that region's part of grantedPops.
func (e *Edge) hasBetterRolesInAllRegions(now clock.Millis, own health, grantedPops []uint32) bool {
	t := e.GetTopology()
	return !slices.ContainsFunc(t.ListEdgeRegions(e.env.Self), func(region topology.RegionID) bool {
		pops := slices.DeleteFunc(slices.Clone(grantedPops), func(pop uint32) bool { return !slices.Contains(t.Regions[region].Pops, topology.PopID(pop)) })
		return !slices.ContainsFunc(e.peers.siblings, func(other sibling) bool {
			return other.report != nil && own.isWorseThan(getHealth(other.report)) && slices.Contains(t.Regions[region].Edges, other.entry) &&
				!e.hasFurtherPop(now, pops, other.report.GrantedPops)
		})
	})
}

// hasFurtherPop reports whether pops has one that this edge's viewers may use, and that otherPops lacks. Both are in ascending order.
func (e *Edge) hasFurtherPop(now clock.Millis, pops, otherPops []uint32) bool {
	return !slices.Equal(pops, otherPops) && slices.ContainsFunc(pops, func(pop uint32) bool {
		_, isShared := slices.BinarySearch(otherPops, pop)
		return !isShared && e.isPopAllowedForAnyCohort(now, topology.PopID(pop))
	})
}

func (e *Edge) isPopAllowedForAnyCohort(now clock.Millis, pop topology.PopID) bool {
	t := e.GetTopology()
	isAllowed := func(cohort topology.CohortID) bool { return e.env.Settings.IsPopAllowed(now, cohort, pop) }
	hasAllowedCohort := func(shard topology.ShardID) bool { return slices.ContainsFunc(t.Shards[shard].Cohorts, isAllowed) }
	return slices.ContainsFunc(t.ListEdgeRegions(e.env.Self), func(region topology.RegionID) bool {
		return slices.Contains(t.Regions[region].Pops, pop) && slices.ContainsFunc(t.Regions[region].Shards, hasAllowedCohort)
	})
}

// ShouldRedirectJoin reports whether a new session should use another edge. The edge is then unready.
func (e *Edge) ShouldRedirectJoin(now clock.Millis) bool {
	return e.peers.shouldGiveWay(now, true) || hasLasted(now, e.peers.inferiorSince)
}

// ShouldRedirect reports whether a player's or a gate's new connection should go to another edge.
func (e *Edge) ShouldRedirect(now clock.Millis) bool {
	return e.ShouldRedirectJoin(now) || hasLasted(now, e.peers.worseSince)
}

// ShouldRedirectRefusedJoin reports whether a sibling may admit a joiner that this edge has refused.
func (e *Edge) ShouldRedirectRefusedJoin(now clock.Millis) bool {
	// The last site of a cluster looks like a minority, so the edge stays ready there.
	return !e.peers.own.hasBatches && !e.peers.isInformed(now) || e.shouldRedirectSession(now, now, &player.Report{Path: topology.NoPop}, topology.NoPop)
}

// shouldRedirectSession reports whether the session of report, which arrived at createdAt and is directed to moveTo, should use a sibling.
func (e *Edge) shouldRedirectSession(now, createdAt clock.Millis, report *player.Report, moveTo topology.PopID) bool {
	isWaiting := report.Path == topology.NoPop && moveTo == topology.NoPop
	return e.peers.shouldRedirect(now, createdAt, isWaiting) || isWaiting && e.awaitsFirstCredit() ||
		moveTo == topology.NoPop && e.needsPeersTokens(now, report)
}

// shouldRedirect reports whether to send a session that arrived at createdAt to a sibling, whichever path it needs.
func (p *peerTracker) shouldRedirect(now, createdAt clock.Millis, isJoiner bool) bool {
	return p.shouldGiveWay(createdAt, isJoiner) || !p.handover.isDraining && (hasLasted(now, p.worseSince) || hasLasted(now, p.behindHalfSince))
}

// shouldGiveWay is the part of shouldRedirect for an edge that starts, stops or is isolated. An isolated edge cannot know whether its
// siblings are any better, so it keeps a playing session that has already been sent back to it, unless a wrong clock is the cause.
func (p *peerTracker) shouldGiveWay(createdAt clock.Millis, isJoiner bool) bool {
	if p.handover.isDraining {
		return len(p.peers)+len(p.relays) == 0 || slices.ContainsFunc(p.siblings, func(other sibling) bool { return !other.report.GetIsDraining() })
	}
	return p.handover.isRedirecting && isJoiner || p.isolatedSince != 0 && (isJoiner || p.hasWrongClock || createdAt < p.isolatedSince)
}

// awaitsFirstCredit reports whether the edge still waits for its first credit, while a sibling does not.
func (e *Edge) awaitsFirstCredit() bool {
	return !e.supply.isKnown && slices.ContainsFunc(e.peers.siblings, func(other sibling) bool { return other.isAvailable() && other.report.HasCredit })
}

// needsPeersTokens reports whether a session that gets no move from path should ask another edge for one. That is so if it
// cannot stay, and a sibling has another PoP, or the edge lacks most of its pop-agents while most of its siblings may reach them.
func (e *Edge) needsPeersTokens(now clock.Millis, report *player.Report) bool {
	mustMove := report.Path == topology.NoPop || e.dispatcher.IsPopFailing(report.Path)
	if hasLasted(now, e.peers.behindAnySince) && (mustMove || !e.env.Settings.IsPopAllowed(now, report.Cohort, report.Path)) {
		return true
	}
	if !mustMove || !e.tokens.lacksMostAgents(now, suspicionTimeout) {
		return false
	}
	balance := 0
	for _, other := range e.peers.siblings {
		if other.report == nil || other.report.HasTokens {
			balance += other.edgeCount
		} else {
			balance -= other.edgeCount
		}
	}
	return balance > 0
}

// ListPeersWithRoom returns the named edges and pools that are known to be ready for a redirected player. It returns none while the edge
// may be cut off, because the best one may then be one that it does not hear.
func (e *Edge) ListPeersWithRoom(now clock.Millis) (peers []topology.NodeID) {
	if e.tokens.lacksMostAgents(now, suspicionTimeout) {
		return nil
	}
	for _, other := range e.peers.siblings {
		if other.isAvailable() && !other.report.IsFull {
			peers = append(peers, other.entry)
		}
	}
	return peers
}

// LacksPeerWithRoom reports whether a full edge had no sibling to give way to at its last tick.
func (e *Edge) LacksPeerWithRoom() bool { return e.peers.inferiorSince == 0 }

func trackSince(since *clock.Millis, now clock.Millis, condition bool) {
	if !condition {
		*since = 0
	} else if *since == 0 {
		*since = now
	}
}

func hasLasted(now, since clock.Millis) bool { return since != 0 && now-since >= healthierDelay }
