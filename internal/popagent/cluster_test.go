package popagent

import (
	"errors"
	"math/rand/v2"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// The indexes of the agents of an agentCluster.
const (
	primaryIndex = iota
	standbyIndex
	witnessIndex
	agentCount
)

var (
	agentNames = [agentCount]topology.NodeID{"agent-1", "agent-2", "agent-3"}
	edgeNames  = []topology.NodeID{"edge-1", "edge-2"}
)

type advertKind string

const (
	periodicAdverts advertKind = "periodic"
	offeredAdverts  advertKind = "offers"
	declaredAdverts advertKind = "declared"
)

var advertKinds = []advertKind{periodicAdverts, offeredAdverts, declaredAdverts}

// agentCluster is the three agents of AlphaPop, its reporter and two edges, in true time.
type agentCluster struct {
	kind     advertKind
	random   *rand.Rand
	settings *settings.Settings
	now      clock.Millis
	// processes are all that have been started. Messages and reports go to current.
	processes  []*agentProcess
	current    [agentCount]*agentProcess
	deliveries map[clock.Millis][]func()
	// isCut is indexed by sender and receiver.
	isCut [agentCount][agentCount]bool
	// lossPercent applies to messages, and to offers. maxDelay applies to messages.
	lossPercent int
	maxDelay    clock.Millis
	// The edges ask for demand tokens, and spend all that they hold if it is not 0.
	demand     int64
	edges      []*clusterEdge
	headroom   int64
	reportedAt clock.Millis
	queues     [2][]telemetry.PopReport
	backlogs   [2]telemetry.AgentBacklog
	// keepsStandby makes the reporter clear UseStandby only once the primary has accepted a report that has it.
	keepsStandby, usesStandby bool
	// losesAnswers makes each request to the agent of that index time out after the agent has handled it.
	losesAnswers [agentCount]bool
	// limits are the adverts that the PoP knows to be in force, and lostLimits the offers whose acknowledgement it did not get.
	limits, lostLimits []advertSpan
	// arrivals is keyed by time.
	arrivals map[clock.Millis]int64
}

type agentProcess struct {
	*Agent
	index                        int
	skew                         clock.Millis
	isDead, isPaused, isStopping bool
	inbox                        []func()
}

// clusterEdge takes tokens from both agents at once, unless the headroom is declared.
type clusterEdge struct {
	lease  topology.HeadroomLease
	stocks [2]greedyEdge
}

func newAgentCluster(kind advertKind, seed uint64) *agentCluster {
	d := roletest.NewDeployment()
	d.Nodes[len(d.Nodes)-1].StandbyPops = []string{"alpha-1"}
	d.Nodes = append(d.Nodes, config.Node{Name: string(agentNames[witnessIndex]), Role: config.RolePopAgent})
	c := &agentCluster{
		kind: kind, random: rand.New(rand.NewPCG(seed, 0)), now: roletest.Start, headroom: 1000, edges: []*clusterEdge{{}, {}},
		deliveries: map[clock.Millis][]func(){}, arrivals: map[clock.Millis]int64{},
	}
	if kind == declaredAdverts {
		d.Pops[roletest.AlphaPop].CapacityKbps, d.Pops[roletest.AlphaPop].Headroom = 1e9, int(c.headroom)
		c.limits = []advertSpan{{0, never, amount{count: c.headroom}}}
	}
	c.settings = settings.NewInitial(d)
	c.settings.Version = 1
	for index := range agentCount {
		c.startAgent(index)
	}
	return c
}

// startAgent leaves the previous process of that name running, unless it is dead.
func (c *agentCluster) startAgent(index int) {
	p := &agentProcess{index: index, skew: clock.Millis(c.random.IntN(3)-1) * clock.MaxSkew / 2}
	env, _ := roletest.NewEnvironment(agentNames[index], uint64(len(c.processes)+1))
	env.Settings, env.StartedAt = c.settings, c.now+p.skew
	env.Send = func(to topology.NodeID, payload proto.Message) {
		if grants, isGrants := payload.(*message.TokenGrants); isGrants {
			c.transmit(func() { c.acceptGrants(index, grants) })
		} else if receiver := slices.Index(agentNames[:], to); receiver >= 0 && !c.isCut[index][receiver] {
			c.sendToAgent(receiver, agentNames[index], payload)
		}
	}
	p.Agent = New(env)
	c.processes, c.current[index] = append(c.processes, p), p
}

func (c *agentCluster) transmit(deliver func()) {
	for copyCount := 0; copyCount == 0 || copyCount == 1 && c.random.IntN(100) < c.lossPercent; copyCount++ {
		if c.random.IntN(100) >= c.lossPercent {
			at := c.now + role.TickInterval*(1+clock.Millis(c.random.Int64N(int64(c.maxDelay/role.TickInterval)+1)))
			c.deliveries[at] = append(c.deliveries[at], deliver)
		}
	}
}

// sendToAgent delivers to every process of the name, so that a duplicate keeps working.
func (c *agentCluster) sendToAgent(index int, from topology.NodeID, payload proto.Message) {
	for _, p := range c.processes {
		if p.index == index && !p.isDead {
			c.transmit(func() { p.inbox = append(p.inbox, func() { p.Receive(c.now+p.skew, from, payload) }) })
		}
	}
}

func (c *agentCluster) run(duration clock.Millis) {
	for end := c.now + duration; c.now < end; {
		c.now += role.TickInterval
		for _, deliver := range c.deliveries[c.now] {
			deliver()
		}
		delete(c.deliveries, c.now)
		c.sendReports()
		c.runEdges()
		for _, p := range c.processes {
			if p.isDead || p.isPaused {
				continue
			}
			for _, handle := range p.inbox {
				handle()
			}
			p.inbox = nil
			p.Tick(c.now + p.skew)
			if c.demand > 0 && p.AdmitArrival(c.now+p.skew, roletest.AlphaPop, c.random.Uint64(), 365, false) {
				c.arrivals[c.now+player.ReplyTimeout]++
			}
			p.isDead = p.isStopping && p.HandOver(c.now+p.skew)
		}
	}
}

func (c *agentCluster) sendReports() {
	if c.kind != declaredAdverts && c.now%clock.Second == 0 {
		c.usesStandby = c.usesStandby && c.keepsStandby || telemetry.ShouldUseStandby(c.now, c.backlogs[0], c.backlogs[1])
		report := telemetry.PopReport{At: c.now, PreviousAt: c.reportedAt, Headroom: c.headroom, UseStandby: c.usesStandby}
		c.reportedAt = c.now
		if c.kind == offeredAdverts {
			report.ValidFor = testLifetime
		} else {
			c.limits = append(c.limits, advertSpan{c.now + advertNotice, never, amount{count: c.headroom}})
		}
		for index := range c.queues {
			if c.kind == periodicAdverts || c.random.IntN(100) >= c.lossPercent {
				c.queues[index] = append(c.queues[index], report)
				c.backlogs[index].RecordQueued(c.now)
			}
		}
	}
	for index := range c.queues {
		c.queues[index] = slices.DeleteFunc(c.queues[index], func(report telemetry.PopReport) bool { return c.now-report.At > 15*clock.Second })
		if p := c.current[index]; len(c.queues[index]) > 0 && !p.isDead && !p.isPaused && c.now%200 == 0 {
			c.postReports(p)
		}
	}
}

func (c *agentCluster) postReports(p *agentProcess) {
	isUnavailable := c.losesAnswers[p.index]
	var spans []advertSpan
	for _, report := range c.queues[p.index] {
		ack, err := p.HandlePopReport(c.now+p.skew, report)
		isUnavailable = isUnavailable || errors.Is(err, telemetry.ErrAgentUnavailable)
		if ack.EffectiveAt != 0 {
			spans = append(spans, advertSpan{ack.EffectiveAt, report.At + report.ValidFor, amount{count: report.Headroom}})
		}
	}
	if isUnavailable {
		c.lostLimits = append(c.lostLimits, slices.DeleteFunc(spans, func(span advertSpan) bool { return slices.Contains(c.lostLimits, span) })...)
		return
	}
	c.limits = append(c.limits, spans...)
	c.queues[p.index] = nil
	c.backlogs[p.index].RecordAnswer()
	c.usesStandby = c.usesStandby && p.index != primaryIndex
}

func (c *agentCluster) runEdges() {
	for edgeIndex, edge := range c.edges {
		for index := range edge.stocks {
			stock := &edge.stocks[index]
			if c.demand > 0 && c.now <= stock.validUntil && stock.usedLimit > stock.usedCount && c.random.IntN(4) == 0 {
				c.arrivals[c.now+player.ReplyTimeout*clock.Millis(c.random.IntN(2))] += stock.usedLimit - stock.usedCount
				stock.usedCount = stock.usedLimit
			}
			if c.now%200 == 0 {
				requests := buildRequests(uint64(1+2*edgeIndex+index), c.now, stock.acceptedAt, stock.usedCount, c.demand)
				requests.Requests[0].LeaseHolder, requests.Requests[0].LeaseStartMs = edge.lease.Incarnation, int64(edge.lease.StartedAt)
				c.sendToAgent(index, edgeNames[edgeIndex], requests)
			}
		}
	}
}

func (c *agentCluster) acceptGrants(index int, grants *message.TokenGrants) {
	edge := c.edges[(grants.EdgeIncarnation-1)/2]
	stock := &edge.stocks[index]
	if clock.Millis(grants.RequestMs) <= stock.acceptedAt {
		return
	}
	stock.acceptedAt, stock.validUntil = clock.Millis(grants.RequestMs), 0
	for _, grant := range grants.Grants {
		stock.usedLimit, stock.validUntil = grant.UsedLimit, clock.Millis(grant.ValidUntilMs)
		priority := grant.LeasePriority
		if len(grants.InheritedPops) > 0 {
			priority = maxHeadroom
		}
		edge.lease.Accept(c.now, &c.settings.Topology.Pops[roletest.AlphaPop], agentNames[index], grants.AgentIncarnation, priority)
	}
}

// findLimit returns the headroom of the window at start. An offer whose acknowledgement was lost binds like any other, unless the PoP
// knows that a later one has replaced it.
func (c *agentCluster) findLimit(start clock.Millis) int64 {
	var inForce advertSpan
	consider := func(span advertSpan) {
		if span.firstStart <= start && (span.firstStart > inForce.firstStart || span.firstStart == inForce.firstStart && span.lastStart >= inForce.lastStart) {
			inForce = span
		}
	}
	for _, span := range c.limits {
		consider(span)
	}
	known := inForce
	for _, span := range c.lostLimits {
		if span.lastStart > known.lastStart {
			consider(span)
		}
	}
	if start >= inForce.lastStart {
		return 0
	}
	return inForce.limit.count
}

func (c *agentCluster) countArrivals(from, duration clock.Millis) (count int64) {
	for at := from; at < from+duration; at += role.TickInterval {
		count += c.arrivals[at]
	}
	return count
}

// isolate cuts the links of the agent at index to the other agents.
func (c *agentCluster) isolate(index int, cutsOutgoing, cutsIncoming bool) {
	for other := range agentCount {
		c.isCut[index][other], c.isCut[other][index] = cutsOutgoing, cutsIncoming
	}
}
