package edge

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

const (
	// tokenRequestInterval is the period of requests to a pop-agent; shortageRequestInterval replaces it while the
	// edge lacks tokens that the agent has.
	tokenRequestInterval    clock.Millis = 250
	shortageRequestInterval clock.Millis = 100
	// demandFactor scales the demand of the last interval to cover a round trip and growth.
	demandFactor = 3
)

// tokenTable holds the edge's admission tokens. It implements dispatch.Tokens for the time in now.
type tokenTable struct {
	env      role.Environment
	topology *topology.Topology
	now      clock.Millis
	// pops is indexed by PopID.
	pops       []popTokens
	agents     []*agentLink
	acceptedAt clock.Millis
	isClosed   bool
	// shortageMemory keeps one token in demand until the session that lacked it has reported again.
	shortageMemory clock.Millis
	// lowestKbps is the lowest rung of any channel.
	lowestKbps uint32
	// spentAt is when a token was last used. unspentCount counts the arrivals since the last status that had a token and
	// did not use it, and unpaidAt is the last status that had any.
	spentAt, unpaidAt clock.Millis
	unspentCount      int
	// isJoining means that the report being handled is a joiner's.
	isJoining bool
}

type popTokens struct {
	usedCount, usedLimit, spareCount int64
	// usedKbps sums the ceilings of the sessions in usedCount. usedKbpsLimit and spareKbps apply if hasKbpsLimit is set.
	usedKbps, usedKbpsLimit, spareKbps int64
	hasKbpsLimit                       bool
	undirectedCount, undirectedKbps    int64
	// hasGrant is false until the first grant, before which the edge cannot know whether the PoP limits bitrates.
	hasGrant bool
	// grantedAt is the time of the last answer of a grantor that holds any of the headroom.
	grantedAt clock.Millis
	// arrivalKbps is the ceiling that the last arrival asked for. It is the weight of a shortage.
	arrivalKbps int64
	validUntil  clock.Millis
	// recentDemandCount and recentDemandKbps sum the uses and shortages since the last request.
	recentDemandCount, recentDemandKbps int64
	shortageAt                          clock.Millis
	// evacuees and joiners wait for a token. A joiner retries only after a report interval, and must find one then.
	evacuees, joiners waitCounter
	// agent selects the grantor of a PoP that reports, and lease that of a declared one.
	agent topology.ActiveAgent
	lease topology.HeadroomLease
}

type agentLink struct {
	agent                     topology.NodeID
	pops                      []topology.PopID
	sentAt, acceptedRequestAt clock.Millis
	// newest is the process that answers this edge, and relayed the newest that answers any.
	newest, relayed topology.NewestProcess
}

func newTokenTable(env role.Environment) *tokenTable {
	table := &tokenTable{env: env}
	table.reconfigure(env.Settings)
	return table
}

func (t *tokenTable) reconfigure(current *settings.Settings) {
	t.env.Settings = current
	updated := current.Topology
	for pop := range t.pops {
		if t.topology.Pops[pop].IsDeclared != updated.Pops[pop].IsDeclared {
			t.pops[pop].lease = topology.HeadroomLease{}
		}
	}
	t.topology = updated
	t.shortageMemory = 2 * clock.FromDuration(updated.Deployment.Player.ReportInterval)
	t.lowestKbps = math.MaxUint32
	for _, channel := range updated.Channels {
		t.lowestKbps = min(t.lowestKbps, channel.Ladder[0])
	}
	t.pops = sliceutil.Extend(t.pops, len(updated.Pops))
	for _, link := range t.agents {
		link.pops = nil
	}
	for _, region := range updated.ListEdgeRegions(t.env.Self) {
		for _, pop := range updated.Regions[region].Pops {
			for _, agent := range updated.Pops[pop].ListAgents() {
				t.addPop(agent, pop)
			}
		}
	}
}

func (t *tokenTable) addPop(agent topology.NodeID, pop topology.PopID) {
	link := t.findAgent(agent)
	if link == nil {
		link = &agentLink{agent: agent}
		t.agents = append(t.agents, link)
	}
	if !slices.Contains(link.pops, pop) {
		link.pops = append(link.pops, pop)
	}
}

func (t *tokenTable) findAgent(agent topology.NodeID) *agentLink {
	if index := slices.IndexFunc(t.agents, func(link *agentLink) bool { return link.agent == agent }); index >= 0 {
		return t.agents[index]
	}
	return nil
}

// HasToken reports whether the edge may name pop to one more session.
func (t *tokenTable) HasToken(pop topology.PopID) bool {
	return t.GetMaxArrivalKbps(pop) >= t.lowestKbps
}

// GetMaxArrivalKbps returns the highest ceiling with which the edge may send one more session to pop, or 0 if it has no token.
func (t *tokenTable) GetMaxArrivalKbps(pop topology.PopID) uint32 {
	tokens := &t.pops[pop]
	switch {
	case !t.hasUnusedCount(tokens):
		return 0
	case tokens.hasKbpsLimit:
		return uint32(min(max(tokens.usedKbpsLimit-tokens.usedKbps, 0), math.MaxUint32))
	default:
		return math.MaxUint32
	}
}

func (t *tokenTable) hasUnusedCount(tokens *popTokens) bool {
	return tokens.usedCount < tokens.usedLimit && t.now <= tokens.validUntil
}

// GetSpareKbps returns the headroom_kbps of pop that is not known to be spent, or -1 if it has no such limit.
func (t *tokenTable) GetSpareKbps(pop topology.PopID) int64 {
	switch tokens := &t.pops[pop]; {
	case !tokens.hasKbpsLimit:
		return -1
	case t.now > tokens.validUntil:
		return 0
	default:
		return tokens.spareKbps
	}
}

// GetSpareCount returns the headroom of pop that is not known to be spent.
func (t *tokenTable) GetSpareCount(pop topology.PopID) int64 {
	if t.now > t.pops[pop].validUntil {
		return 0
	}
	return t.pops[pop].spareCount
}

// IsExhausted implements dispatch.Tokens.
func (t *tokenTable) IsExhausted(pop topology.PopID) bool {
	tokens := &t.pops[pop]
	return t.GetSpareCount(pop) <= tokens.joiners.count(t.now, t.shortageMemory/2)+t.countEvacuees(tokens)
}

// RecordShortage notes that a session needed a token for pop and found none.
func (t *tokenTable) RecordShortage(pop topology.PopID) {
	tokens := &t.pops[pop]
	tokens.recentDemandCount++
	tokens.recentDemandKbps += t.getShortageKbps(tokens)
	tokens.shortageAt = t.now
	if t.isJoining {
		tokens.joiners.addOne(t.now, t.shortageMemory/2)
	}
}

// RecordWaitingEvacuee implements dispatch.Tokens.
func (t *tokenTable) RecordWaitingEvacuee(pop topology.PopID) {
	t.pops[pop].evacuees.addOne(t.now, t.shortageMemory/2)
}

// RecordEvacuation implements dispatch.Tokens.
func (t *tokenTable) RecordEvacuation(pop topology.PopID) { t.pops[pop].evacuees.removeOne() }

// IsReserved implements dispatch.Tokens.
func (t *tokenTable) IsReserved(pop topology.PopID, kbps uint32) bool {
	tokens := &t.pops[pop]
	reservedCount := t.countEvacuees(tokens)
	return reservedCount > 0 && (tokens.usedLimit-tokens.usedCount <= reservedCount ||
		tokens.hasKbpsLimit && tokens.usedKbpsLimit-tokens.usedKbps < reservedCount*int64(t.lowestKbps)+int64(kbps))
}

func (t *tokenTable) countEvacuees(tokens *popTokens) int64 {
	return tokens.evacuees.count(t.now, t.shortageMemory/2)
}

func (t *tokenTable) getShortageKbps(tokens *popTokens) int64 {
	return max(tokens.arrivalKbps, int64(t.lowestKbps))
}

func (t *tokenTable) sendRequests(now clock.Millis, observe func(clock.Millis, topology.PopID) *message.PopObservation) {
	t.now = now
	for _, link := range t.agents {
		if len(link.pops) == 0 || t.isClosed || !t.isRequestDue(link) {
			continue
		}
		link.sentAt = now
		requests := &message.TokenRequests{
			EdgeIncarnation: t.env.Incarnation, SentAtMs: int64(now), AcceptedRequestMs: int64(link.acceptedRequestAt),
			NewestAgentStartMs: int64(max(link.newest.GetStartTime(now), link.relayed.GetStartTime(now))),
			ReachedAgents:      t.listReachedAgents(now), SettingsVersion: t.env.Settings.Version,
		}
		for _, pop := range link.pops {
			switch tokens := &t.pops[pop]; {
			case t.isGrantor(pop, link.agent):
				requests.Requests = append(requests.Requests, t.buildRequest(pop, observe(now, pop)))
			case t.topology.Pops[pop].IsDeclared || tokens.agent.ShouldAsk(now, &t.topology.Pops[pop], link.agent):
				requests.Requests = append(requests.Requests, t.buildTotals(pop))
			}
		}
		// requests is sent even if it is empty, so that a standby pop-agent knows that the edges reach it.
		t.env.Send(link.agent, requests)
	}
}

// lacksMostAgents reports whether over half of the edge's pop-agents have answered no request of the last timeout.
func (t *tokenTable) lacksMostAgents(now, timeout clock.Millis) bool {
	balance := 0
	for _, link := range t.agents {
		switch {
		case len(link.pops) == 0:
		case now-link.acceptedRequestAt > timeout:
			balance++
		default:
			balance--
		}
	}
	return balance > 0
}

// listGrantedPops returns EdgeHealth.GrantedPops.
func (t *tokenTable) listGrantedPops(now clock.Millis) (pops []uint32) {
	for pop := range t.pops {
		if now-t.pops[pop].grantedAt <= cutOffTimeout {
			pops = append(pops, uint32(pop))
		}
	}
	return pops
}

func (t *tokenTable) listReachedAgents(now clock.Millis) (reached []*message.AgentProcess) {
	for _, link := range t.agents {
		if startedAt := link.newest.GetStartTime(now); startedAt != 0 {
			reached = append(reached, &message.AgentProcess{Agent: string(link.agent), StartMs: int64(startedAt), AnsweredAtMs: int64(link.newest.AnsweredAt)})
		}
	}
	return reached
}

// isGrantor reports whether the edge takes the tokens of pop from agent.
func (t *tokenTable) isGrantor(pop topology.PopID, agent topology.NodeID) bool {
	if t.topology.Pops[pop].IsDeclared {
		return t.pops[pop].lease.Agent == agent
	}
	return t.pops[pop].agent.Is(&t.topology.Pops[pop], agent)
}

// selectGrantor considers grant, and reports whether its sender is now the grantor of its PoP.
func (t *tokenTable) selectGrantor(now clock.Millis, agent topology.NodeID, incarnation uint64, grant *message.TokenGrant) bool {
	if pop := &t.topology.Pops[grant.Pop]; pop.IsDeclared {
		return t.pops[grant.Pop].lease.Accept(now, pop, agent, incarnation, grant.LeasePriority)
	}
	return t.pops[grant.Pop].agent.Accept(agent, clock.Millis(grant.ReportedAtMs))
}

// close returns all tokens, and withdraws the edge's observations, whose sessions its peers now count. Otherwise the
// tokens would be unusable for a whole admission window, and the pop-agents would count those sessions twice.
func (t *tokenTable) close(now clock.Millis) {
	if t.isClosed {
		return
	}
	t.isClosed = true
	for _, link := range t.agents {
		link.acceptedRequestAt = max(now, link.sentAt+1)
		final := &message.TokenRequests{
			EdgeIncarnation: t.env.Incarnation, SentAtMs: int64(link.acceptedRequestAt), AcceptedRequestMs: int64(link.acceptedRequestAt), IsFinal: true,
		}
		for _, pop := range link.pops {
			t.pops[pop].validUntil = 0
			final.Requests = append(final.Requests, t.buildTotals(pop))
		}
		t.env.Send(link.agent, final)
	}
}

// buildTotals returns a request for pop that asks for nothing.
func (t *tokenTable) buildTotals(pop topology.PopID) *message.TokenRequest {
	tokens := &t.pops[pop]
	configured := &t.topology.Deployment.Pops[pop]
	return &message.TokenRequest{
		IsDeclared: t.topology.Pops[pop].IsDeclared, DeclaredHeadroom: int64(configured.Headroom), DeclaredHeadroomKbps: int64(configured.HeadroomKbps),
		Pop: uint32(pop), UsedCount: tokens.usedCount, UsedKbps: tokens.usedKbps,
		UndirectedCount: tokens.undirectedCount, UndirectedKbps: tokens.undirectedKbps,
	}
}

// buildRequest takes the demand since the last request for pop.
func (t *tokenTable) buildRequest(pop topology.PopID, observation *message.PopObservation) *message.TokenRequest {
	tokens := &t.pops[pop]
	request := t.buildTotals(pop)
	request.DemandCount = tokens.recentDemandCount * demandFactor
	request.DemandKbps = tokens.recentDemandKbps * demandFactor
	request.Observation = observation
	request.LeaseHolder = tokens.lease.Incarnation
	request.LeaseStartMs = int64(tokens.lease.StartedAt)
	if t.now-tokens.shortageAt <= t.shortageMemory {
		request.DemandCount = max(request.DemandCount, 1)
		request.DemandKbps = max(request.DemandKbps, t.getShortageKbps(tokens))
	}
	joinerCount := tokens.joiners.count(t.now, t.shortageMemory/2)
	request.DemandCount = max(request.DemandCount, joinerCount)
	request.DemandKbps = max(request.DemandKbps, joinerCount*t.getShortageKbps(tokens))
	request.EvacueeCount = t.countEvacuees(tokens)
	request.EvacueeKbps = request.EvacueeCount * int64(t.lowestKbps)
	request.DemandCount += request.EvacueeCount
	request.DemandKbps += request.EvacueeKbps
	tokens.recentDemandCount = 0
	tokens.recentDemandKbps = 0
	return request
}

func (t *tokenTable) isRequestDue(link *agentLink) bool {
	elapsed := t.now - link.sentAt
	return elapsed >= tokenRequestInterval || elapsed >= shortageRequestInterval &&
		slices.ContainsFunc(link.pops, func(pop topology.PopID) bool {
			return t.pops[pop].recentDemandCount > 0 && !t.HasToken(pop) && t.GetSpareCount(pop) > 0 && t.isGrantor(pop, link.agent)
		})
}

// accept replaces all tokens of agent by those in grants, unless it has accepted newer ones.
func (t *tokenTable) accept(now clock.Millis, agent topology.NodeID, grants *message.TokenGrants,
	recordSignal func(clock.Millis, topology.PopID, *message.PopSignal),
) {
	link := t.findAgent(agent)
	if link == nil || grants.EdgeIncarnation != t.env.Incarnation || clock.Millis(grants.RequestMs) <= link.acceptedRequestAt {
		return
	}
	if !link.newest.Record(now, clock.Millis(grants.AgentStartMs)) {
		return
	}
	link.acceptedRequestAt = clock.Millis(grants.RequestMs)
	t.acceptedAt = now
	for _, process := range grants.NewestPeers {
		if other := t.findAgent(topology.NodeID(process.Agent)); other != nil {
			other.relayed.Record(clock.Millis(process.AnsweredAtMs), clock.Millis(process.StartMs))
		}
	}
	for _, pop := range link.pops {
		if t.isGrantor(pop, agent) {
			t.pops[pop].validUntil = 0
		}
	}
	for _, grant := range grants.Grants {
		if pop := topology.PopID(grant.Pop); slices.Contains(link.pops, pop) && t.selectGrantor(now, agent, grants.AgentIncarnation, grant) {
			tokens := &t.pops[pop]
			tokens.hasGrant = true
			if !t.topology.Pops[pop].IsDeclared || grant.LeasePriority > 0 {
				tokens.grantedAt = now
			}
			tokens.usedLimit = grant.UsedLimit
			tokens.spareCount = grant.SpareCount
			tokens.hasKbpsLimit = grant.HasKbpsLimit
			tokens.usedKbpsLimit = grant.UsedKbpsLimit
			tokens.spareKbps = grant.SpareKbps
			tokens.validUntil = clock.Millis(grant.ValidUntilMs)
			recordSignal(now, pop, grant.Signal)
		}
	}
	for _, index := range grants.InheritedPops {
		if pop := topology.PopID(index); slices.Contains(link.pops, pop) && !t.isGrantor(pop, agent) {
			t.pops[pop].agent.Select(agent)
			t.pops[pop].lease.Accept(now, &t.topology.Pops[pop], agent, grants.AgentIncarnation, math.MaxInt64)
			link.sentAt = 0
		}
	}
}
