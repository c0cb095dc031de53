package fuzz

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/oracle"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

// firstFaultAt leaves the edges one report interval to adopt the starting audience, whose ceiling no edge issued.
const firstFaultAt = 3 * clock.Second

// aggregatorStream is the random stream of a plan's number of aggregators.
const aggregatorStream = 99

// Plan is everything that a seed determines.
type Plan struct {
	Seed     uint64
	Scenario *scenario.Scenario
	// Latency and Jitter apply to all links at all times.
	Latency, Jitter clock.Millis
	Faults          []Fault
	// HealedAt is when the last fault and the last event have ended.
	HealedAt clock.Millis
	// NewPopProvider is the provider of the PoP that delayedSettings appends, or "" for a retired PoP.
	NewPopProvider string
	// IsWholeWindow marks a plan of NewWholeWindowPlan.
	IsWholeWindow bool
	// HasEdgePools replaces the named edges with pools.
	HasEdgePools bool
}

// generator draws the values of a plan or a fault.
type generator struct{ *rand.Rand }

func newGenerator(seed, stream uint64) generator {
	return generator{rand.New(rand.NewPCG(seed, stream))}
}

func selectOne[T any](g generator, values ...T) T { return values[g.IntN(len(values))] }

func (g generator) drawChance(probability float64) bool { return g.Float64() < probability }

func (g generator) drawUniform(lowest, highest float64) float64 {
	return math.Round(1000*(lowest+g.Float64()*(highest-lowest))) / 1000
}

func (g generator) drawTime(lowest, highest clock.Millis) clock.Millis {
	return lowest + clock.Millis(g.Int64N(int64(max(0, highest-lowest))+1))
}

// drawLogTime gives each order of magnitude the same probability.
func (g generator) drawLogTime(lowest, highest clock.Millis) clock.Millis {
	return clock.Millis(float64(lowest) * math.Pow(float64(highest)/float64(lowest), g.Float64()))
}

// NewPlan returns the plan of seed.
func NewPlan(seed uint64) *Plan {
	p := newIdealPlan(seed)
	p.drawIntegrations()
	p.drawPlayers()
	if conditions := p.Scenario.Conditions; conditions != nil {
		// A count alone is the tighter limit, and the recorded seeds have it. A whole window also declares headroom_kbps.
		conditions.DisableDeclaredKbps = true
	}
	p.drawPeriod()
	p.drawNewPop()
	return p
}

// newIdealPlan returns the plan of seed with ideal PoPs and players.
func newIdealPlan(seed uint64) *Plan {
	g := newGenerator(seed, 0)
	p := &Plan{Seed: seed, HealedAt: selectOne[clock.Millis](g, 20, 30, 40, 50) * clock.Second}
	p.Latency = selectOne[clock.Millis](g, 0, 0, 10, 35)
	p.Jitter = selectOne[clock.Millis](g, 0, 5, 20)
	p.Scenario = g.drawScenario(p.HealedAt + oracle.RecoveryTimeout)
	p.Scenario.Name = fmt.Sprint("fuzz-", seed)
	p.Scenario.Seed = seed
	// With more than two aggregators, a region's shards have different ones, and the ledger moves them.
	p.Scenario.Cluster.Aggregators = selectOne(newGenerator(seed, aggregatorStream), 2, 2, 3, 5)
	for range g.IntN(4) {
		p.Scenario.Events = append(p.Scenario.Events, g.drawEvent(&p.Scenario.Topology, p.HealedAt))
	}
	p.Faults = append(g.drawFaults(p.HealedAt), drawOptionalFaults(seed, p.HealedAt)...)
	switch g.IntN(16) {
	case 0:
		p.Scenario.Player.SegmentDuration = time.Second
		p.Scenario.Player.MaxBuffer = 3 * time.Second
		p.Scenario.Player.RequestTimeout = 2 * time.Second
	case 1:
		p.Scenario.Player.SegmentDuration = 4 * time.Second
		p.Scenario.Player.MaxBuffer = 20 * time.Second
		p.Scenario.Player.RequestTimeout = 8 * time.Second
		p.Scenario.Budget.Window = time.Minute
	case 2:
		p.moveToEndOfLongWindow(g)
	}
	for index := range p.Faults {
		// A wrong time server hits every node. Only the PoPs can then tell which clock is right.
		if fault := &p.Faults[index]; fault.name == "clock jump" && g.drawChance(0.2) {
			fault.Scope = ScopeCluster
		}
	}
	return p
}

// moveToEndOfLongWindow delays the events and faults to the end of a long budget window. Only there does the bill
// come close to the cap, because the reserves take a large part of a short window.
func (p *Plan) moveToEndOfLongWindow(g generator) {
	const window = 3 * clock.Minute
	p.Scenario.Budget.Window = window.Duration()
	p.delaySchedule(window - g.drawTime(10, p.HealedAt/clock.Second+10)*clock.Second)
}

// delaySchedule delays the events, the faults and the end of the run.
func (p *Plan) delaySchedule(delay clock.Millis) {
	s := p.Scenario
	s.Duration += delay.Duration()
	p.HealedAt += delay
	for index := range s.Events {
		s.Events[index].At += delay.Duration()
	}
	for index := range p.Faults {
		p.Faults[index].At += delay
	}
}

func (g generator) drawScenario(duration clock.Millis) *scenario.Scenario {
	s := scenario.Default()
	s.Duration = duration.Duration()
	s.Warmup = 0
	s.Player.LoadBalancer = true
	t := &s.Topology
	t.Regions = selectOne(g, 1, 1, 1, 2, 2, 3)
	t.ISPsPerRegion = 1 + g.IntN(2)
	t.RampLimit = selectOne(g, 0.1, 0.25, 0.25)
	t.DeviceClasses = []scenario.DeviceClass{t.DeviceClasses[0], t.DeviceClasses[3]}
	t.DeviceClasses[0].Share = 0.75
	t.DeviceClasses[1].Share = 0.25
	for index := range t.Providers {
		t.Providers[index].PopsPerRegion = 1
		t.Providers[index].CapacityRatio *= selectOne(g, 1, 1, 2.0)
	}
	s.Audience.PeakViewers = selectOne(g, 200, 300, 500)
	s.Audience.MeanSession = selectOne(g, time.Minute, 3*time.Minute, 40*time.Minute)
	if g.drawChance(0.3) {
		s.Audience.Curve = scenario.Curve{{Fraction: g.drawUniform(0.3, 1)}, {At: s.Duration / 2, Fraction: g.drawUniform(0.3, 1)}}
	}
	s.Budget = scenario.Budget{Window: selectOne[time.Duration](g, 20, 30, 40, 60) * time.Second, CapRatio: g.drawUniform(0.3, 1)}
	s.Policy = config.Policy{
		Name: selectOne(g, "mpc", "mpc", "mpc", "mpc", "reactive", "bandit"), Period: selectOne(g, time.Second, time.Second, time.Second/2),
	}
	replicaCount := selectOne(g, 3, 3, 3, 5)
	s.Cluster = scenario.Cluster{
		Edges: selectOne(g, 2, 2, 3), PopAgents: selectOne(g, 2, 3), Shards: t.Regions + g.IntN(t.ISPsPerRegion),
		Replicas: replicaCount, Controllers: replicaCount, Ledgers: selectOne(g, 3, 3, replicaCount),
	}
	return s
}

func (g generator) drawEvent(t *scenario.Topology, healedAt clock.Millis) scenario.Event {
	at := g.drawTime(firstFaultAt, healedAt*2/3) / 100 * 100
	event := scenario.Event{At: at.Duration(), For: (min(g.drawTime(3*clock.Second, 40*clock.Second)/100*100, healedAt-at)).Duration()}
	region := selectOne(g, "*", scenario.FormatRegion(g.IntN(t.Regions)))
	pops := selectOne(g, "alpha", "alpha", "bravo", "cobalt", "[ab]*") + "-" + region + "-*"
	cohorts := region + "/" + selectOne(g, "*", "isp001") + "/" + selectOne(g, "*", "*", "tv")
	event.Type = selectOne(g, scenario.EventPopCapacity, scenario.EventPopCapacity, scenario.EventPopDown, scenario.EventPeering,
		scenario.EventAccess, scenario.EventSurge, scenario.EventTelemetryLoss, scenario.EventTelemetryLoss)
	switch event.Type {
	case scenario.EventPopCapacity:
		event.Pops = pops
		event.Factor = new(g.drawUniform(0.05, 0.6))
		event.Silent = g.drawChance(0.3)
	case scenario.EventPopDown:
		event.Pops = pops
	case scenario.EventPeering:
		event.Pops = pops
		event.Cohorts = cohorts
		event.Factor = new(g.drawUniform(0.05, 0.5))
		event.ErrorRate = g.drawUniform(0, 0.5)
	case scenario.EventAccess:
		event.Cohorts = cohorts
		event.Factor = new(g.drawUniform(0.1, 0.5))
	case scenario.EventSurge:
		event.Cohorts = cohorts
		event.Factor = new(g.drawUniform(1.5, 3))
	case scenario.EventTelemetryLoss:
		event.Cohorts = cohorts
		event.Fraction = selectOne(g, 1, 1, 0.9, 0, 0)
		if event.Fraction < 1 {
			event.Delay = g.drawTime(2, 25).Duration() * 1000
		}
	}
	return event
}

// drawFaults uses a random subset of the fault types, so that some plans repeat a few types many times.
func (g generator) drawFaults(healedAt clock.Millis) []Fault {
	var types []*faultType
	for range selectOne(g, 2, 4, len(faultTypes)) {
		types = append(types, &faultTypes[g.IntN(len(faultTypes))])
	}
	faults := make([]Fault, 1+g.IntN(int(healedAt/(3*clock.Second))))
	favoredRole := selectOne(g, config.Roles...)
	burstAt := g.drawTime(firstFaultAt, healedAt)
	for index := range faults {
		fault := &faults[index]
		fault.Index = index
		fault.faultType = selectOne(g, types...)
		fault.seed = g.Uint64()
		fault.Role = selectOne(g, fault.roles...)
		if slices.Contains(fault.roles, favoredRole) && g.drawChance(0.5) {
			fault.Role = favoredRole
		}
		fault.Scope = g.drawScope()
		fault.At = g.drawTime(firstFaultAt, healedAt-clock.Second)
		if g.drawChance(0.3) {
			fault.At = min(burstAt+g.drawTime(0, 3*clock.Second), healedAt-clock.Second)
		}
		fault.For = g.drawDuration()
		if g.drawChance(0.4) {
			fault.Trigger = selectOne(g, triggers...)
		}
	}
	return faults
}

func (g generator) drawScope() Scope {
	return selectOne(g, ScopeOne, ScopeOne, ScopeLeader, ScopeLeader, ScopeSome, ScopeRole)
}

func (g generator) drawDuration() clock.Millis {
	return selectOne(g, g.drawLogTime(20, 5*clock.Second), g.drawTime(clock.Second, 8*clock.Second), g.drawTime(10*clock.Second, 40*clock.Second))
}
