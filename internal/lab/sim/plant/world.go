package plant

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
)

// The distributions of the last mile.
const (
	ispSigma = 0.3
	// ViewerSigma is the standard deviation of the logarithm of a viewer's factor of the access speed.
	ViewerSigma = 0.6
	// MinAccessKbps is the lowest access speed before noise and events.
	MinAccessKbps = 1200
	// NoiseSigma is the standard deviation of the logarithm of the noise of a request.
	NoiseSigma       = 0.3
	noiseCorrelation = 0.75
)

// The distribution of the other tenants' load.
const (
	backgroundSigma           = 0.25
	backgroundCorrelationTime = 20 * time.Second
	// backgroundPeriod is the time after which the load repeats, which bounds its memory.
	backgroundPeriod = 2 * time.Hour
	// minRemainingShare is the least share of a PoP that the other tenants leave.
	minRemainingShare = 0.02
)

// StepMs is the time step of the physics.
const StepMs = clock.Millis(scenario.Step / time.Millisecond)

// The random streams of a region or partition. Each concern has its own, so that two policies see the same world
// and the same audience.
const (
	streamWorld = iota
	streamAudience
	streamRequests
	streamReports
	streamSegments
	streamPops
	streamPopReports
	streamClients
	streamInterruptions
	streamEvents
)

func newRandom(seed uint64, stream, index int) *rand.Rand {
	// PCG's first outputs are correlated for similar seeds, so a first generator mixes them.
	mixer := rand.NewPCG(seed, uint64(stream)<<32|uint64(index))
	mixer.Uint64()
	return rand.New(rand.NewPCG(mixer.Uint64(), mixer.Uint64()))
}

// World is the immutable hidden state that a scenario and its seed determine. Every process of a run derives the
// same one.
type World struct {
	Scenario *scenario.Scenario
	Topology *topology.Topology
	// Pops is indexed by topology.PopID.
	Pops    []WorldPop
	Regions []Region
	// PartitionSize, unless 0, replaces the usual number of viewers in a partition. Results depend on it as on the seed.
	PartitionSize int
	// IsExcluded, unless nil, names the partitions, by index, that the processes of another transport simulate.
	IsExcluded func(index int) bool
	// LogsModules gives modules log lines too, for a runner that selects among them as a PoP does.
	LogsModules bool
	// OnGateRequest, unless nil, is called for each request that reaches a self-run gate. It needs conditions. The gate decides
	// the request with the grants that it returns.
	OnGateRequest func(topology.PopID, *playback.State) []edge.GatePush
	// IsEdgeDown, unless nil, names the edges to which the load balancer sends no new connection.
	IsEdgeDown func(topology.NodeID) bool

	conditions *scenario.Conditions
	// balancingCount is the number of calls of Plant.BalanceRequests that are not undone.
	balancingCount int
	// isSteered is settings.Settings.IsSteered under the first steering.mode.
	isSteered func(session uint64) bool
	// segmentFactors is indexed by segment number.
	segmentFactors []float32
}

// WorldPop is a PoP with the events that change its capacity.
type WorldPop struct {
	scenario.Pop
	events          []*scenario.Event
	integration     scenario.Integration
	overloadGoodput float64
	// backgroundFactors scales the other tenants' load in each second, and repeats. It is empty without such load.
	backgroundFactors []float32
	backgroundLoad    float64
}

// Region is the hidden state of one region. A cohort index is topology.Topology.IndexInRegion.
type Region struct {
	ID topology.RegionID
	// Paths are the PoPs that the region's cohorts may use.
	Paths []Path
	// CohortViewers is each cohort's audience at the peak, without surges.
	CohortViewers []float64
	// AccessMedianKbps is each cohort's class median x ISP factor.
	AccessMedianKbps []float64
	// Events are those whose cohort selector matches in this region.
	Events []CohortEvent

	majorISPCount int
	groups        []audienceGroup
	// groupIndices maps a cohort index to its element of groups.
	groupIndices []int
	// pathIndices is the inverse of Paths.
	pathIndices []uint16
}

// findPath returns the index of pop in Paths, or noPath.
func (r *Region) findPath(pop topology.PopID) uint16 {
	if int(pop) >= len(r.pathIndices) {
		return noPath
	}
	return r.pathIndices[pop]
}

// Path is a PoP as one region's viewers experience it.
type Path struct {
	Pop topology.PopID
	RTT clock.Millis
	// Factors is peering x remote factor, by ISP.
	Factors []float32
	// staticWeight is the nominal capacity of a standard PoP of the region itself, and otherwise 0.
	staticWeight float64
	provider     int
	// gate is the gate that runs at the PoP under the scenario's policy.
	gate config.Gate
	// logDelaySteps is the delay of the PoP's log lines, or 0 if none reach an edge.
	logDelaySteps int32
}

// CohortEvent is an event with its selectors evaluated for one region.
type CohortEvent struct {
	*scenario.Event
	// MatchesCohort is indexed by cohort index, and MatchesPath like Region.Paths.
	MatchesCohort, MatchesPath []bool
	// salt selects the viewers that the event's fraction applies to.
	salt uint64
}

// NewWorld draws the hidden state of the valid scenario s. topo indexes a deployment that s.BuildDeployment returned.
func NewWorld(s *scenario.Scenario, topo *topology.Topology) *World {
	w := &World{Scenario: s, Topology: topo, conditions: s.GetConditions(), segmentFactors: drawSegmentFactors(s)}
	w.isSteered = settings.NewInitial(topo.Deployment).IsSteered
	for index, pop := range s.ListPops() {
		w.Pops = append(w.Pops, w.drawPop(index, pop))
	}
	cohortViewers := s.ListCohortViewers()
	cohortCount := topo.CohortsPerRegion()
	for index, weight := range s.Topology.ComputeRegionWeights() {
		region := w.drawRegion(topology.RegionID(index))
		region.CohortViewers = cohortViewers[index*cohortCount:][:cohortCount]
		region.majorISPCount = report.CountMajorISPs(weight, s.Topology.ComputeISPWeights())
		w.Regions = append(w.Regions, region)
	}
	if len(s.Events) > 0 {
		popNames := s.ListPopNames()
		cohortNames := s.Topology.ListCohortNames()
		for index := range s.Events {
			w.attachEvent(&s.Events[index], newRandom(s.Seed, streamEvents, index).Uint64(), popNames, cohortNames)
		}
	}
	for index := range w.Regions {
		w.Regions[index].groupCohorts()
	}
	return w
}

func (w *World) drawPop(index int, nominal scenario.Pop) WorldPop {
	random := newRandom(w.Scenario.Seed, streamPops, index)
	goodputs := w.conditions.OverloadGoodput
	pop := WorldPop{
		Pop: nominal, integration: w.conditions.GetIntegration(nominal.Provider), backgroundLoad: w.conditions.BackgroundLoad,
		overloadGoodput: goodputs[0] + (goodputs[1]-goodputs[0])*random.Float64(),
	}
	if pop.backgroundLoad > 0 {
		secondCount := int(min(w.Scenario.Duration, backgroundPeriod) / time.Second)
		pop.backgroundFactors = drawLogNormalSeries(random, secondCount, backgroundSigma, math.Exp(-1/backgroundCorrelationTime.Seconds()))
	}
	return pop
}

func (w *World) drawRegion(id topology.RegionID) Region {
	t := &w.Scenario.Topology
	random := newRandom(w.Scenario.Seed, streamWorld, int(id))
	region := Region{ID: id, pathIndices: slices.Repeat([]uint16{noPath}, len(w.Pops))}
	peering := make([][]float64, len(t.Providers))
	for range t.ISPsPerRegion {
		ispFactor := math.Exp(ispSigma * random.NormFloat64())
		for _, device := range t.DeviceClasses {
			region.AccessMedianKbps = append(region.AccessMedianKbps, float64(device.AccessMedianKbps)*ispFactor)
		}
		for index, provider := range t.Providers {
			peering[index] = append(peering[index], math.Exp(-math.Abs(provider.PeeringSigma*random.NormFloat64())))
		}
	}
	for _, popID := range w.Topology.Regions[id].Pops {
		pop := &w.Pops[popID]
		path := Path{Pop: popID, RTT: clock.FromDuration(t.Providers[pop.Provider].RTT), provider: pop.Provider}
		remoteFactor := 1.0
		if pop.Region != int(id) {
			path.RTT += clock.FromDuration(t.RemoteRTT)
			remoteFactor = t.RemoteThroughputFactor
		} else if isUnlisted := w.Scenario.HasUnlistedPop && int(popID) == len(w.Pops)-1; !isUnlisted && !w.Topology.Pops[popID].Premium {
			path.staticWeight = pop.CapacityKbps
		}
		if w.Scenario.Policy.Name != scenario.PolicyStatic {
			path.gate = w.conditions.GetGate(pop.Provider)
			path.logDelaySteps = countSteps(logDelays[pop.integration])
		}
		for _, factor := range peering[pop.Provider] {
			path.Factors = append(path.Factors, float32(factor*remoteFactor))
		}
		region.pathIndices[popID] = uint16(len(region.Paths))
		region.Paths = append(region.Paths, path)
	}
	return region
}

func (w *World) attachEvent(event *scenario.Event, salt uint64, popNames, cohortNames []string) {
	matchesPop := scenario.MatchNames(event.Pops, popNames)
	if event.Cohorts == "" {
		for pop, matches := range matchesPop {
			if matches {
				w.Pops[pop].events = append(w.Pops[pop].events, event)
			}
		}
		return
	}
	matchesCohort := scenario.MatchNames(event.Cohorts, cohortNames)
	cohortCount := w.Topology.CohortsPerRegion()
	for index := range w.Regions {
		region := &w.Regions[index]
		attached := CohortEvent{Event: event, MatchesCohort: matchesCohort[index*cohortCount:][:cohortCount], salt: salt}
		if slices.Contains(attached.MatchesCohort, true) {
			for _, path := range region.Paths {
				attached.MatchesPath = append(attached.MatchesPath, event.Pops == "" || matchesPop[path.Pop])
			}
			region.Events = append(region.Events, attached)
		}
	}
}

// PopState is the condition of a PoP at one time.
type PopState struct {
	CapacityKbps float64
	// ReportedKbps ignores silent events.
	ReportedKbps float64
	// OverloadGoodput is the usable share of the capacity under unbounded demand.
	OverloadGoodput float64
	// Down means that the PoP does not report.
	Down bool
	// IsFrozen means that the PoP repeats its last capacity and load, even while it is down.
	IsFrozen bool
}

// ComputeState returns the condition of the PoP at scenario time at.
func (p *WorldPop) ComputeState(at time.Duration) PopState {
	remainingKbps := p.CapacityKbps
	if count := len(p.backgroundFactors); count > 0 {
		usedShare := p.backgroundLoad * float64(p.backgroundFactors[max(0, int(at/time.Second))%count])
		remainingKbps *= max(minRemainingShare, 1-usedShare) / (1 - p.backgroundLoad)
	}
	state := PopState{CapacityKbps: remainingKbps, ReportedKbps: remainingKbps, OverloadGoodput: p.overloadGoodput}
	for _, event := range p.events {
		factor := event.ComputeFactor(at)
		state.CapacityKbps *= factor
		if !event.Silent {
			state.ReportedKbps *= factor
		}
		state.IsFrozen = state.IsFrozen || event.Type == scenario.EventFrozenReports && event.ComputeIntensity(at) > 0
		state.Down = state.Down || event.Type == scenario.EventPopDown && factor == 0
	}
	return state
}

// selectStaticPath maps uniform, in [0, 1), to a standard PoP of the region in proportion to nominal capacity. It
// skips the PoPs of excludedProvider, and returns noPath if none is left.
func (r *Region) selectStaticPath(uniform float64, excludedProvider int) uint16 {
	total := 0.0
	for _, path := range r.Paths {
		if path.provider != excludedProvider {
			total += path.staticWeight
		}
	}
	selected := noPath
	remaining := uniform * total
	for index, path := range r.Paths {
		if path.provider != excludedProvider && path.staticWeight > 0 && remaining >= 0 {
			selected = uint16(index)
			remaining -= path.staticWeight
		}
	}
	return selected
}
