package popagent

import (
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/popagent/capacity"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/durable"
)

const (
	// maxRequestAge is the age beyond which a token request is ignored, since its edge has sent newer ones.
	maxRequestAge = clock.Second
	// cleanupInterval is the period at which expired accounts and gate sessions are deleted.
	cleanupInterval = clock.Second
)

// Agent is the core of a pop-agent process.
type Agent struct {
	env role.Environment
	// pops is indexed by PopID, and is nil for the PoPs that do not report to this agent.
	pops            []*popState
	pendingReadings []*message.MeterReading
	baselines       meterBaselines
	meterSentAt     clock.Millis
	cleanedAt       clock.Millis
	// edgeClocks lets an edge date the directives of its predecessor, and of peers that restarted with it.
	edgeClocks player.ClockRelay
	liveEdges  liveEdges
	// clockConfirmedAt and clockContradictedAt are when the last plausible and the last implausible timestamp arrived.
	clockConfirmedAt, clockContradictedAt clock.Millis
	// confirmedRequestAt is the time of the newest request whose reply an edge has confirmed.
	confirmedRequestAt clock.Millis
	// fencedUntil is when the last evidence of a newer process with this agent's name expires.
	fencedUntil               clock.Millis
	heartbeatSentAt, tickedAt clock.Millis
	peers                     []*peer
	// termCount numbers the terms of this process's mirrors, and verdicts has those of which it is the witness.
	termCount uint64
	verdicts  verdictTable
	// inheritedAt is the highest of any PoP.
	inheritedAt clock.Millis
	// stoppedAt is the time of the first call of HandOver, or 0.
	stoppedAt clock.Millis
	// hasUnstoredPeerVersion is set if a peer's settings version has risen since its file was last written.
	hasUnstoredPeerVersion bool
	files                  *durable.FileSet
}

type popState struct {
	tokens   tokenPool
	gate     gate
	market   *capacity.Market
	boundary spending.BoundaryReadings
	repeated repeatedReadings
	lags     lagWindow
	health   reportHealth
	// isDeclared means that the PoP's limit is in the deployment file, and that leases divides it.
	isDeclared       bool
	hasStandby       bool
	leases           edgeLeases
	shareLimit       shareLimit
	wasHeadroomKnown bool
	// lastReport is the newest report with an advert, and meterReportedAt the time of the newest with a reading.
	lastReport      telemetry.PopReport
	meterReportedAt clock.Millis
	// meteredAt and cumulativeBytes are that reading.
	meteredAt       clock.Millis
	cumulativeBytes int64
	// peakCapacityKbps lets the ledger judge the readings.
	peakCapacityKbps int64
	// recentReports are those of the last maxBacklogAge.
	recentReports []recentReport
	// inheritedAt is when the agent took the PoP's state from its peer, or 0.
	inheritedAt clock.Millis
	// newerLimit is the declared headroom in the settings newerVersion, which an edge has and this agent lacks.
	newerLimit   amount
	newerVersion uint64
	// roleChange is nil unless the PoP's other agent has had this one's role, or its declared headroom.
	roleChange *message.AgentRoleChange
	// isAwaitingPeer means that the other agent may still grant all of the declared headroom.
	isAwaitingPeer bool
}

// New returns an agent that assumes that a predecessor granted all headroom, unless it inherits a state.
func New(env role.Environment) *Agent {
	a := &Agent{verdicts: verdictTable{}, env: env}
	a.liveEdges.byClock = map[player.ClockID]liveEdge{}
	a.files = durable.NewFileSet(env.FileSystem, env.DataDirectory, env.RunInBackground, env.Logger)
	a.loadPeerVersions()
	a.Reconfigure(env.StartedAt, env.Settings)
	return a
}

// Reconfigure implements role.Core.
func (a *Agent) Reconfigure(now clock.Millis, updated *settings.Settings) {
	a.env.Settings = updated
	pops := make([]*popState, len(updated.Topology.Pops))
	for index, pop := range updated.Topology.Pops {
		if !pop.ReportsTo(a.env.Self) {
			continue
		}
		id := topology.PopID(index)
		if other := a.findPeerID(id); other != "" {
			a.openPeer(other)
		}
		p := a.findPop(id)
		if p == nil || p.isDeclared != pop.IsDeclared {
			// A PoP that starts or stops reporting needs a takeover, like a new one.
			p = &popState{market: capacity.NewMarket(updated, id), gate: gate{sessions: map[uint64]admittedSession{}}, isDeclared: pop.IsDeclared}
		}
		p.reconfigure(now, id, updated)
		p.roleChange = updated.FindRoleChange(id, a.env.Self)
		pops[id] = p
	}
	a.pops = pops
	a.updateAwaitedPeers(now)
	a.updateAllowances()
}

func (p *popState) reconfigure(now clock.Millis, id topology.PopID, updated *settings.Settings) {
	t := updated.Topology
	p.market.Reconfigure(updated)
	p.tokens.highestKbps = max(p.tokens.highestKbps, int64(t.TopKbps))
	if p.isDeclared {
		p.declareLimit(now, id, updated)
		p.reconfigureLeases(now, t, id)
		p.hasStandby = len(t.Pops[id].ListAgents()) > 1
	}
}

// getShare returns the part of the PoP's headroom that this agent grants.
func (p *popState) getShare(now clock.Millis) share {
	switch {
	case !p.isDeclared:
		return wholeShare
	case p.isAwaitingPeer:
		return noShare
	case p.hasStandby:
		return p.shareLimit.limitShare(now, p.leases.getExclusiveShare(now))
	default:
		return p.shareLimit.limitShare(now, p.leases.getShare(now))
	}
}

// getReportedAt returns the last time at which the agent was named as the PoP's grantor.
func (p *popState) getReportedAt() clock.Millis {
	return max(p.lastReport.At, p.leases.findNewestRenewal())
}

func (a *Agent) findPop(pop topology.PopID) *popState {
	if int(pop) >= len(a.pops) {
		return nil
	}
	return a.pops[pop]
}

// findActivePop returns the state of pop, or nil unless its last report or a recent lease names this agent, or it bridges.
func (a *Agent) findActivePop(now clock.Millis, pop topology.PopID) *popState {
	p := a.findPop(pop)
	switch {
	case p == nil || a.hasLapsed(now, pop):
		return nil
	case p.isDeclared && now-p.getReportedAt() <= topology.AgentTimeout:
		return p
	case !p.isDeclared && (p.tokens.adverts.isBridging || a.isAddressed(pop, p.lastReport.UseStandby)):
		return p
	default:
		return nil
	}
}

// Receive implements role.Core.
func (a *Agent) Receive(now clock.Millis, from topology.NodeID, payload proto.Message) {
	switch m := payload.(type) {
	case *message.TokenRequests:
		a.grantTokens(now, from, m)
	case *message.ShareRenewals:
		a.renewShares(now, from, m)
	case *message.CapacityBids:
		a.clearBids(now, from, m)
	case *message.AgentHeartbeat:
		a.recordHeartbeat(now, a.openPeer(from), m)
	case *message.AgentMirror:
		a.storeMirror(now, a.openPeer(from), m)
	case *message.AgentMirrorAck:
		a.recordMirrorAck(now, a.openPeer(from), m)
	case *message.WitnessQuery:
		a.answerWitnessQuery(now, from, m)
	case *message.WitnessReply:
		a.recordWitnessReply(now, from, m)
	}
}

func (a *Agent) grantTokens(now clock.Millis, edge topology.NodeID, requests *message.TokenRequests) {
	if now-clock.Millis(requests.SentAtMs) > maxRequestAge {
		return
	}
	a.fenceIfReplaced(now, clock.Millis(requests.NewestAgentStartMs))
	if !a.mayGrant(now) {
		return
	}
	a.confirmedRequestAt = max(a.confirmedRequestAt, clock.Millis(requests.AcceptedRequestMs))
	reply := &message.TokenGrants{
		EdgeIncarnation: requests.EdgeIncarnation, RequestMs: requests.SentAtMs,
		AgentIncarnation: a.env.Incarnation, AgentStartMs: int64(a.env.StartedAt),
		NewestPeers: a.relayNewestPeers(now, requests.ReachedAgents), InheritedPops: a.listInheritedPops(now),
	}
	a.edgeClocks.RecordProof(now, player.NewClockID(requests.EdgeIncarnation))
	isListDue := clock.Millis(requests.AcceptedRequestMs)/clock.Second != clock.Millis(requests.SentAtMs)/clock.Second
	if isListDue {
		reply.LiveEdges = a.liveEdges.listRegions(a.env.Settings.Topology, edge)
	}
	if isListDue || now-a.edgeClocks.AddedAt <= clock.Second {
		reply.ObservedClocks = a.edgeClocks.ListClocks()
	}
	a.liveEdges.recordRequests(now, edge, requests)
	for _, request := range requests.Requests {
		grant, isOutdated := a.answerRequest(now, edge, requests, request)
		if isOutdated {
			return
		}
		if grant != nil {
			reply.Grants = append(reply.Grants, grant)
		}
	}
	a.env.Send(edge, reply)
}

// answerRequest returns the grant for one PoP, or nil if this agent has nothing to say about it. isOutdated means that
// batch is a duplicate, or that a later one has overtaken it.
func (a *Agent) answerRequest(now clock.Millis, edge topology.NodeID, batch *message.TokenRequests, request *message.TokenRequest,
) (grant *message.TokenGrant, isOutdated bool) {
	pop := topology.PopID(request.Pop)
	p := a.findPop(pop)
	if p == nil || p.isDeclared && a.hasLapsed(now, pop) || !p.isDeclared && a.findActivePop(now, pop) == nil {
		return nil, false
	}
	account := p.tokens.settle(now, batch, request, isLocalEdge(a.env.Settings.Topology, edge, pop))
	if account == nil {
		return nil, true
	}
	p.market.RecordObservation(now, batch.EdgeIncarnation, request.Observation)
	if batch.IsFinal || !p.applyEdgeSettings(now, a.env.Settings, batch.SettingsVersion, request) {
		return nil, false
	}
	grant = &message.TokenGrant{HasKbpsLimit: p.tokens.adverts.hasKbpsLimit()}
	if !p.isDeclared || request.LeaseHolder == a.env.Incarnation {
		p.leases.renew(edge, clock.Millis(request.LeaseStartMs), clock.Millis(batch.SentAtMs))
		grant = p.tokens.grant(now, account, p.getShare(now))
	}
	grant.Pop = request.Pop
	grant.Signal = p.market.GetSignal(now)
	grant.ReportedAtMs = int64(p.getReportedAt())
	grant.LeasePriority = p.leases.getPriority(now)
	return grant, false
}

func (a *Agent) clearBids(now clock.Millis, controller topology.NodeID, bids *message.CapacityBids) {
	if int(bids.Shard) >= len(a.env.Settings.Topology.Shards) {
		return
	}
	reply := &message.CapacityShares{Shard: bids.Shard}
	for _, bid := range bids.Bids {
		if p := a.findActivePop(now, topology.PopID(bid.Pop)); p != nil {
			if share := p.market.Clear(now, topology.ShardID(bids.Shard), bid); share != nil {
				share.ReportedAtMs = int64(p.getReportedAt())
				reply.Shares = append(reply.Shares, share)
			}
		}
	}
	a.env.Send(controller, reply)
}

// RecordProbe takes the result of a request for the probe_url of pop, which was sent at sentAt.
func (a *Agent) RecordProbe(now clock.Millis, pop topology.PopID, sentAt clock.Millis, isSuccess bool) {
	if p := a.findPop(pop); p != nil {
		p.market.RecordProbe(now, sentAt, isSuccess)
	}
}

// Tick implements role.Core.
func (a *Agent) Tick(now clock.Millis) {
	for _, other := range a.peers {
		a.tickMirror(now, other)
		if a.shouldClaim(now, other) {
			a.claimTerm(other.incoming.mirror.Term)
		}
	}
	a.sendHeartbeats(now)
	a.storePeerVersions()
	a.files.CheckFiles(now)
	a.forwardReadings(now)
	for _, p := range a.pops {
		if p != nil {
			p.health.recordSample(now-a.tickedAt, p.tokens.adverts.lastReportAt != 0 && p.tokens.adverts.horizon <= now+landingDelay)
			p.wasHeadroomKnown = p.wasHeadroomKnown || p.isHeadroomKnown(now)
		}
	}
	a.tickedAt = now
	if now-a.cleanedAt >= cleanupInterval {
		a.cleanedAt = now
		a.edgeClocks.DeleteExpired(now)
		a.verdicts.deleteExpired(now)
		a.liveEdges.rebuildLists(now, a.env.Settings.Topology)
		for _, p := range a.pops {
			if p != nil {
				p.tokens.deleteExpiredAccounts(now)
				p.tokens.gateDemand = p.gate.takeDemand()
				p.gate.deleteIdleSessions(now)
			}
		}
	}
}

// Flush implements role.Core.
func (*Agent) Flush(clock.Millis) error { return nil }

// Close implements role.Core.
func (*Agent) Close() error { return nil }
