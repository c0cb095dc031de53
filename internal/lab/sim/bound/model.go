package bound

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

const (
	// accessClassCount is the number of access speeds into which a cohort is divided.
	accessClassCount = 24
	// rampIntervalCount is the number of intervals into which a ramp or a slope of the audience is divided.
	rampIntervalCount = 3
	// samplePeriod is the spacing of the instants over which an interval's conditions are averaged.
	samplePeriod = 500 * time.Millisecond
)

// model is the linear program. A row is a limit, scaled to 1: the capacity of a pool of PoPs in an interval, or the
// cap of a window. Blocks are coupled only through rows.
type model struct {
	world    *plant.World
	players  *playerModel
	rowCount int
	// windowRows are the rows of the caps.
	windowRows []int
	// blocks is ordered by interval and then by region.
	blocks []*block
	// poolByPop is indexed by topology.PopID.
	poolByPop []topology.PopID
	// accessPositions holds the grid positions of the access classes, by region and cohort.
	accessPositions [][][accessClassCount]float64
}

// block is the viewers of one region in one interval.
type block struct {
	region     *plant.Region
	start, end time.Duration
	isWarmup   bool
	windowRow  int
	// viewerSeconds is indexed by cohort.
	viewerSeconds []float64
	routes        []route
}

// route is a pool of interchangeable PoPs as one block sees it.
type route struct {
	pool        topology.PopID
	capacityRow int
	// capacityUse and capUse are the parts of the two rows that one kilobit takes.
	capacityUse, capUse float64
	// curves is indexed by device class.
	curves []responseCurve
	// factorPositions is indexed by cohort: the grid offset of peering x remote factor x event factors.
	factorPositions []float64
}

func newModel(world *plant.World) *model {
	s := world.Scenario
	m := &model{world: world, players: newPlayerModel(s, world.Topology.GetMainChannel().Ladder)}
	viewerFactors := computeViewerFactors(accessClassCount)
	for _, region := range world.Regions {
		positions := make([][accessClassCount]float64, len(region.AccessMedianKbps))
		for cohort, median := range region.AccessMedianKbps {
			for class, factor := range viewerFactors {
				positions[cohort][class] = m.players.locateRate(max(plant.MinAccessKbps, median*factor))
			}
		}
		m.accessPositions = append(m.accessPositions, positions)
	}
	m.poolByPop = groupPops(s)
	boundaries := listBoundaries(s)
	for index, start := range boundaries[:len(boundaries)-1] {
		if start%s.Budget.Window == 0 {
			m.windowRows = append(m.windowRows, m.rowCount)
			m.rowCount++
		}
		m.addInterval(start, boundaries[index+1])
	}
	return m
}

// groupPops maps each PoP to the first of its provider and region that every peering event treats alike.
func groupPops(s *scenario.Scenario) []topology.PopID {
	pops := s.ListPops()
	names := s.ListPopNames()
	signatures := make([]string, len(pops))
	for index, pop := range pops {
		signatures[index] = fmt.Sprint(pop.Region, pop.Provider)
	}
	for _, event := range s.Events {
		if event.Type == scenario.EventPeering {
			for index, matches := range scenario.MatchNames(event.Pops, names) {
				signatures[index] += fmt.Sprint(matches)
			}
		}
	}
	poolByPop := make([]topology.PopID, len(pops))
	for index, signature := range signatures {
		poolByPop[index] = topology.PopID(slices.Index(signatures, signature))
	}
	return poolByPop
}

// listBoundaries returns the whole seconds between which the conditions are nearly constant. Averaging over an
// interval only relaxes the program, so any choice gives a bound.
func listBoundaries(s *scenario.Scenario) []time.Duration {
	boundaries := []time.Duration{s.Warmup, s.Duration}
	addRamp := func(start, length time.Duration) {
		for part := range time.Duration(rampIntervalCount + 1) {
			boundaries = append(boundaries, start+length*part/rampIntervalCount)
		}
	}
	for start := time.Duration(0); start < s.Duration; start += s.Budget.Window {
		boundaries = append(boundaries, start)
	}
	for index, point := range s.Audience.Curve[1:] {
		if previous := s.Audience.Curve[index]; point.Fraction != previous.Fraction {
			addRamp(previous.At, point.At-previous.At)
		}
	}
	for _, event := range s.Events {
		if event.Type != scenario.EventTelemetryLoss {
			addRamp(event.At, event.Ramp)
			boundaries = append(boundaries, event.At+event.For)
		}
	}
	for index, boundary := range boundaries {
		boundaries[index] = min(boundary.Round(time.Second), s.Duration)
	}
	slices.Sort(boundaries)
	return slices.Compact(boundaries)
}

func (m *model) addInterval(start, end time.Duration) {
	s := m.world.Scenario
	poolByPop := m.poolByPop
	var instants []time.Duration
	for at := start; at < end; at += samplePeriod {
		instants = append(instants, at+samplePeriod/2)
	}
	poolKilobits := make([]float64, len(poolByPop))
	for pop, pool := range poolByPop {
		for _, at := range instants {
			poolKilobits[pool] += m.world.Pops[pop].ComputeState(at).CapacityKbps * samplePeriod.Seconds()
		}
	}
	rowByPool := make([]int, len(poolByPop))
	for pool, kilobits := range poolKilobits {
		if kilobits > 0 {
			rowByPool[pool] = m.rowCount
			m.rowCount++
		}
	}
	for index := range m.world.Regions {
		region := &m.world.Regions[index]
		b := &block{
			region: region, start: start, end: end, isWarmup: instants[0] < s.Warmup, windowRow: m.windowRows[len(m.windowRows)-1],
			viewerSeconds: region.ComputeMeanViewers(s.Audience.Curve, instants),
		}
		for cohort := range b.viewerSeconds {
			b.viewerSeconds[cohort] *= float64(len(instants)) * samplePeriod.Seconds()
		}
		for pathIndex, path := range region.Paths {
			if kilobits := poolKilobits[path.Pop]; kilobits > 0 {
				r := m.buildRoute(region, pathIndex, instants)
				r.pool = path.Pop
				r.capacityRow = rowByPool[path.Pop]
				r.capacityUse = 1 / kilobits
				b.routes = append(b.routes, r)
			}
		}
		m.blocks = append(m.blocks, b)
	}
}

// buildRoute gives each event the highest factor that it has in the interval, and ignores its errors.
func (m *model) buildRoute(region *plant.Region, pathIndex int, instants []time.Duration) route {
	s := m.world.Scenario
	path := &region.Paths[pathIndex]
	r := route{
		capUse:          float64(m.world.Topology.Pops[path.Pop].Price) / scenario.KilobitsPerGB / float64(s.ComputeCap()),
		factorPositions: make([]float64, len(region.CohortViewers)),
	}
	for _, device := range s.Topology.DeviceClasses {
		r.curves = append(r.curves, m.players.getCurve(curveKey{path.RTT, m.players.ladder.FindRung(uint32(device.MaxKbps))}))
	}
	for cohort := range r.factorPositions {
		r.factorPositions[cohort] = locateFactor(float64(path.Factors[cohort/len(r.curves)]))
	}
	for _, event := range region.Events {
		if !event.ChangesRate() || !event.MatchesPath[pathIndex] {
			continue
		}
		factor := 0.0
		for _, at := range instants {
			factor = max(factor, event.ComputeFactor(at))
		}
		offset := locateFactor(factor)
		for cohort, matches := range event.MatchesCohort {
			if matches {
				r.factorPositions[cohort] += offset
			}
		}
	}
	return r
}
