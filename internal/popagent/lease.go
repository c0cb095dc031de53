package popagent

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// leaseDuration is how long after an edge's request the agent that it names may grant from the edge's share.
	// It outlasts an evacuation that begins as that edge or the other agent dies.
	leaseDuration = 4 * clock.Second
	// leaseTakeoverDelay is the age of a lease from which its previous holder's tokens have left every window.
	leaseTakeoverDelay = leaseDuration + tokenLifetime + landingDelay + admissionWindow + maxClockDifference
	// maxRenewalInterval is the time between two renewals within which no other process can have completed a takeover.
	maxRenewalInterval = leaseTakeoverDelay - 2*maxClockDifference
	// never is a time that no clock reaches, and to which durations can be added.
	never clock.Millis = math.MaxInt64 / 2
)

// edgeLeases divides a declared headroom between agent processes. Each edge that may use the PoP owns a fixed share, and
// leases it to one process at a time. A process grants the sum of its shares to any of its edges. If a pool may use the
// PoP, each aggregator takes the part of one edge.
//
// Invariant: the shares that all processes hold in one admission window sum to at most 1, however they are partitioned.
// Two processes with one edge's name can each lease its share. Agents that reach each other resolve that by heartbeats
// (recordPeerLease). An agent to which its peer has not yielded all its shares grants at most half of the headroom. A peer
// whose settings give the edges other weights yields nothing.
type edgeLeases []edgeLease

type edgeLease struct {
	edge   topology.NodeID
	weight int64
	// startedAt is when the edge began to name this process, and renewedAt its newest request that did. Both are on the
	// edge's clock, and are 0 before the first.
	startedAt, renewedAt clock.Millis
	// conflictAt is the newest renewal of a lease of the same share that has precedence. startedAt is never earlier.
	conflictAt clock.Millis
	// heldAt is the newest renewal from which this process or its predecessor may have granted.
	heldAt clock.Millis
	// yieldedAt is the newest renewal to which the PoP's other agent has given precedence, with no token of its own left.
	yieldedAt clock.Millis
	// inheritedUntil is the last renewal from which the process that left this lease to this one may have granted, or 0.
	inheritedUntil clock.Millis
}

// share is a fraction of a PoP's headroom.
type share struct{ weight, totalWeight int64 }

var (
	wholeShare = share{1, 1}
	halfShare  = share{1, 2}
	noShare    = share{0, 1}
)

// shareLimit is the share that an agent had before the edges' weights changed. A larger one must wait until the other
// agent's tokens of the former weights have left every window.
type shareLimit struct {
	share
	until clock.Millis
}

// limitShare returns held, or l if that is lower and applies at now.
func (l shareLimit) limitShare(now clock.Millis, held share) share {
	if now < l.until && l.weight*held.totalWeight < held.weight*l.totalWeight {
		return l.share
	}
	return held
}

// scale returns the share of limit, rounded down.
func (s share) scale(limit amount) amount {
	limit.count = limit.count * s.weight / s.totalWeight
	if limit.hasKbpsLimit() {
		limit.kbps = limit.kbps * s.weight / s.totalWeight
	}
	return limit
}

// reconfigure returns the leases of the edges that may use pop in t, with the state that they have in l.
func (l edgeLeases) reconfigure(now clock.Millis, t *topology.Topology, pop topology.PopID) (updated edgeLeases) {
	addLease := func(owner topology.NodeID, isLocal bool) {
		if updated.find(owner) != nil {
			return
		}
		// The owner may have named this process for longer, while another way of granting filled the windows.
		lease := edgeLease{edge: owner, heldAt: now, conflictAt: now}
		if previous := l.find(owner); previous != nil {
			lease = *previous
		}
		lease.weight = getEdgeWeight(isLocal)
		updated = append(updated, lease)
	}
	for _, region := range t.Regions {
		if !slices.Contains(region.Pops, pop) {
			continue
		}
		for _, edge := range region.Edges {
			if !t.IsPool(edge) {
				addLease(edge, isLocalEdge(t, edge, pop))
				continue
			}
			for _, aggregator := range t.ListNodes(config.RoleAggregator) {
				addLease(aggregator, true)
			}
		}
	}
	return updated
}

// renewShares takes the leases that an aggregator gives for the pools. An agent that the edges do not reach stays silent, so
// that the shares move to the one that they do.
func (a *Agent) renewShares(now clock.Millis, aggregator topology.NodeID, request *message.ShareRenewals) {
	if now-clock.Millis(request.SentAtMs) > maxRequestAge || !a.mayGrant(now) {
		return
	}
	reply := &message.SharePriorities{RequestMs: request.SentAtMs, AgentIncarnation: a.env.Incarnation}
	for _, renewal := range request.Renewals {
		pop := topology.PopID(renewal.Pop)
		p := a.findPop(pop)
		if p == nil || !p.isDeclared || a.hasLapsed(now, pop) || a.shouldFailOver(now, pop) {
			continue
		}
		if renewal.LeaseHolder == a.env.Incarnation {
			p.leases.renew(aggregator, clock.Millis(renewal.LeaseStartMs), clock.Millis(request.SentAtMs))
		}
		reply.Priorities = append(reply.Priorities, &message.SharePriority{Pop: renewal.Pop, LeasePriority: p.leases.getPriority(now)})
	}
	a.env.Send(aggregator, reply)
}

// hasSameWeights reports whether l and other divide a headroom among the same edges in the same way.
func (l edgeLeases) hasSameWeights(other edgeLeases) bool {
	return len(l) == len(other) && !slices.ContainsFunc(other, func(lease edgeLease) bool {
		own := l.find(lease.edge)
		return own == nil || own.weight != lease.weight
	})
}

// reconfigureLeases applies the edges that may use pop in t.
func (p *popState) reconfigureLeases(now clock.Millis, t *topology.Topology, pop topology.PopID) {
	previous := p.leases
	p.leases = previous.reconfigure(now, t, pop)
	if len(previous) == 0 || previous.hasSameWeights(p.leases) {
		return
	}
	var former share
	var heldAt clock.Millis
	for _, lease := range previous {
		former.totalWeight += lease.weight
		if lease.needsNoTakeover(now) {
			former.weight += lease.weight
		}
		heldAt = max(heldAt, lease.heldAt)
	}
	p.shareLimit = shareLimit{p.shareLimit.limitShare(now, former), now + leaseTakeoverDelay}
	// The tokens of any former share may be part of any new one, so none is yielded while they count.
	for index := range p.leases {
		p.leases[index].heldAt = max(p.leases[index].heldAt, heldAt)
	}
}

func (l edgeLeases) find(edge topology.NodeID) *edgeLease {
	if index := slices.IndexFunc(l, func(lease edgeLease) bool { return lease.edge == edge }); index >= 0 {
		return &l[index]
	}
	return nil
}

// renew records that edge has named only this process from startedAt to sentAt.
func (l edgeLeases) renew(edge topology.NodeID, startedAt, sentAt clock.Millis) {
	lease := l.find(edge)
	if lease == nil || sentAt <= lease.renewedAt {
		return
	}
	if !lease.isEstablished() || sentAt-lease.renewedAt > maxRenewalInterval {
		lease.startedAt = max(startedAt, lease.conflictAt)
	}
	lease.renewedAt = sentAt
	if lease.isEstablished() {
		lease.heldAt = sentAt
	}
}

// recordPeerLeases considers the leases in a heartbeat of the PoP's other agent.
func (l edgeLeases) recordPeerLeases(others edgeLeases) {
	hasSameWeights := l.hasSameWeights(others)
	for _, other := range others {
		l.recordPeerLease(other)
		if lease := l.find(other.edge); hasSameWeights && (other.conflictAt-other.heldAt >= leaseTakeoverDelay || lease.countsTokensUpTo(other.heldAt)) {
			lease.yieldedAt = max(lease.yieldedAt, other.conflictAt)
		}
	}
}

// recordPeerLease considers a lease that the PoP's other agent has. If it has precedence, this process's takeover of the
// same share counts from its renewal. That changes nothing if one edge process named both agents in turn.
func (l edgeLeases) recordPeerLease(other edgeLease) {
	lease := l.find(other.edge)
	if lease == nil || other.isEstablished() && other.renewedAt <= lease.inheritedUntil {
		return
	}
	hasLapsed := other.renewedAt-lease.renewedAt > maxRenewalInterval
	isOlder := other.startedAt <= lease.startedAt && !lease.isEstablished()
	if other.isEstablished() || isOlder || hasLapsed {
		lease.conflictAt = max(lease.conflictAt, other.renewedAt)
		lease.startedAt = max(lease.startedAt, lease.conflictAt)
	}
}

// inherit takes each of others that needs no takeover. Their sender grants nothing after grantingUntil.
func (l edgeLeases) inherit(now clock.Millis, others edgeLeases, grantingUntil clock.Millis) {
	for _, other := range others {
		if lease := l.find(other.edge); lease != nil && other.needsNoTakeover(now) {
			*lease = other
			lease.inheritedUntil = grantingUntil + maxClockDifference
		}
	}
}

// countsTokensUpTo reports whether the inherited state covers all that the other agent has granted up to heldAt. None of its
// processes can have completed a takeover by then.
func (l *edgeLease) countsTokensUpTo(heldAt clock.Millis) bool {
	return l.inheritedUntil != 0 && heldAt-l.inheritedUntil < maxRenewalInterval-mirrorLifetime-maxClockDifference
}

func (l *edgeLease) isEstablished() bool { return l.renewedAt-l.startedAt >= leaseTakeoverDelay }

func (l *edgeLease) needsNoTakeover(now clock.Millis) bool {
	return l.isEstablished() && now-l.renewedAt <= maxRenewalInterval
}

func (l *edgeLease) isHeld(now clock.Millis) bool {
	return l.isEstablished() && now-l.renewedAt <= leaseDuration
}

// getShare returns the sum of the shares that edges lease to this process at now.
func (l edgeLeases) getShare(now clock.Millis) share {
	var held share
	for _, lease := range l {
		held.totalWeight += lease.weight
		if lease.isHeld(now) {
			held.weight += lease.weight
		}
	}
	held.totalWeight = max(held.totalWeight, 1)
	return held
}

// getExclusiveShare returns the part of getShare that is safe whatever the PoP's other agent holds.
func (l edgeLeases) getExclusiveShare(now clock.Millis) share {
	held := l.getShare(now)
	mayBeHeldTwice := func(lease edgeLease) bool { return lease.isHeld(now) && now-lease.yieldedAt > leaseDuration }
	if 2*held.weight > held.totalWeight && slices.ContainsFunc(l, mayBeHeldTwice) {
		return halfShare
	}
	return held
}

// getPriority returns message.TokenGrant.LeasePriority. A lease that needs no takeover counts twice.
func (l edgeLeases) getPriority(now clock.Millis) (priority int64) {
	for _, lease := range l {
		switch {
		case lease.needsNoTakeover(now):
			priority += 2 * lease.weight
		case now-lease.renewedAt <= leaseDuration:
			priority += lease.weight
		}
	}
	return priority
}

// findNewestRenewal returns the last time at which an edge named this process, or 0.
func (l edgeLeases) findNewestRenewal() (renewedAt clock.Millis) {
	for _, lease := range l {
		renewedAt = max(renewedAt, lease.renewedAt)
	}
	return renewedAt
}

// declareLimit applies the headroom that current declares for pop, or a newer version's if that is lower.
func (p *popState) declareLimit(now clock.Millis, pop topology.PopID, current *settings.Settings) {
	configured := &current.Topology.Deployment.Pops[pop]
	limit := newLimit(int64(configured.Headroom), int64(configured.HeadroomKbps))
	if p.newerVersion > current.Version {
		limit = limit.min(p.newerLimit)
	}
	p.tokens.adverts.declare(now, limit)
}

// applyEdgeSettings takes the declared headroom from the request of an edge whose settings, of edgeVersion, are newer than
// current. It returns false if the PoP has started or stopped reporting since current, so that the agent knows no limit.
func (p *popState) applyEdgeSettings(now clock.Millis, current *settings.Settings, edgeVersion uint64, request *message.TokenRequest) bool {
	if edgeVersion <= current.Version {
		return true
	}
	if p.isDeclared && edgeVersion > p.newerVersion {
		p.newerVersion = edgeVersion
		p.newerLimit = newLimit(request.DeclaredHeadroom, request.DeclaredHeadroomKbps)
		p.declareLimit(now, topology.PopID(request.Pop), current)
	}
	return request.IsDeclared == p.isDeclared
}

// declare applies a limit from the deployment file. A change takes effect when the outstanding tokens have landed.
func (a *adverts) declare(now clock.Millis, limit amount) {
	switch {
	case a.horizon != never:
		*a = adverts{spans: []advertSpan{{0, never, limit}}, horizon: never}
	case a.spans[len(a.spans)-1].limit != limit:
		a.replaceLimit(now+tokenLifetime+landingDelay, never, clock.MaxSkew, limit)
		a.deleteEndedSpans(now)
	}
}
