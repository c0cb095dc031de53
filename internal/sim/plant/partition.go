package plant

import (
	"math"
	"math/rand/v2"
	"time"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/sim/scenario"
	"kiwara.example/steer/internal/topology"
)

const (
	noPath     uint16 = math.MaxUint16
	noDownload int32  = -1
	noProvider        = -1

	retrySteps = int32(scenario.RetryDelay / scenario.Step)
	// startupGraceSteps is the part of a joiner's wait that counts as neither playing nor stalled.
	startupGraceSteps = int32(2 * time.Second / scenario.Step)
	reversalSteps     = int32(time.Minute / scenario.Step)
)

// playbackState says how a viewer's time is counted.
type playbackState uint8

const (
	stateVacant playbackState = iota
	// stateJoining is a joiner within startupGraceSteps.
	stateJoining
	statePlaying
	stateStalled
)

// viewer is the physical state of one player. It fills one cache line. The buffer is not stored: it is
// emptyStep minus the current step, so an idle player costs nothing.
type viewer struct {
	accessKbps, estimateKbps float32
	// logNoise is the state of the AR(1) noise, for a scenario without traces.
	logNoise           float32
	trace, traceOffset uint32
	// emptyStep is the step at which the buffer runs out, or at which a joiner's grace ends.
	emptyStep int32
	// requestStep is the start of the request in flight, or else of the next one.
	requestStep int32
	// download indexes partition.downloads, or is noDownload.
	download int32
	// ceilingKbps holds until holdUntilMs, in scenario time.
	ceilingKbps    uint32
	holdUntilMs    int32
	deviceMaxKbps  uint32
	throughputKbps uint32
	cohort, isp    uint16
	// path indexes Region.Paths, or is noPath.
	path uint16
	// bitrateKbps and rung describe the latest requested segment. bitrateKbps is 0 before the first.
	bitrateKbps uint16
	rung        uint8
	state       playbackState
	hasStarted  bool
	isPathNew   bool
	// errorCount is since the last report, and errorRunLength since the last success or move.
	errorCount, errorRunLength uint8
}

// Usage is what players did on one PoP in one step.
type Usage struct {
	Bytes, ArrivalCount int64
	// ViewerCount and KbpsSum describe the viewers that are on the PoP.
	ViewerCount, KbpsSum int64
}

func (u *Usage) add(other Usage) {
	u.Bytes += other.Bytes
	u.ArrivalCount += other.ArrivalCount
	u.ViewerCount += other.ViewerCount
	u.KbpsSum += other.KbpsSum
}

// partition is an independent random sample of one region's viewers. Partitions share no mutable state, and their
// number depends on the scenario alone, so results do not depend on the number of threads or processes.
type partition struct {
	world  *World
	region *Region
	ladder topology.Ladder
	// rank is this partition's index among the region's partitionCount.
	rank, partitionCount int
	isStatic             bool
	startingCeilingKbps  uint32

	segmentSteps, timeoutSteps, reportSteps int32
	// requestBufferSteps is the buffer level at or below which a player requests the next segment.
	requestBufferSteps int32

	audienceRandom, requestRandom, reportRandom *rand.Rand

	step int32
	// viewers and sessions are parallel.
	viewers     []viewer
	sessions    []session
	vacantSlots []int32
	groups      []groupState

	requestTimers, stallTimers, reportTimers timerWheel

	downloads     []download
	freeDownloads []int32
	finished      []int32
	linkEvents    []linkEvent
	// demands, pathShares and usages are indexed like Region.Paths.
	pathShares []int32
	demands    []Demand
	usages     []Usage

	telemetry telemetryFilter
	// floodSteps holds the report interval of each flooding cohort, and 0 for the others. It is empty without a flood.
	floodSteps []int32
	// outgoing holds this step's batch for each edge of the region, or nil.
	outgoing       []*Batch
	pendingBatches []*Batch

	census census
	// prefetchSum keeps the compiler from removing the loads of prefetchViewers.
	prefetchSum int32
}

func countSteps(duration time.Duration) int32 { return int32(duration / scenario.Step) }

func newPartition(world *World, layout partitionLayout, index int) *partition {
	s, region := world.Scenario, &world.Regions[layout.region]
	p := &partition{
		world: world, region: region, ladder: world.Topology.Ladder, rank: layout.rank, partitionCount: layout.count,
		isStatic: s.Policy.Name == scenario.PolicyStatic, startingCeilingKbps: s.ComputeStartingCeiling(),
		segmentSteps: countSteps(s.Player.SegmentDuration), timeoutSteps: countSteps(s.Player.RequestTimeout),
		reportSteps: countSteps(s.Player.ReportInterval), requestBufferSteps: countSteps(s.Player.MaxBuffer - s.Player.SegmentDuration),
		audienceRandom: newRandom(s.Seed, streamAudience, index), requestRandom: newRandom(s.Seed, streamRequests, index),
		reportRandom: newRandom(s.Seed, streamReports, index),
		viewers:      make([]viewer, 0, layout.viewerCount), sessions: make([]session, 0, layout.viewerCount),
		groups:  make([]groupState, len(region.groups)),
		demands: make([]Demand, len(region.Paths)), pathShares: make([]int32, len(region.Paths)), usages: make([]Usage, len(region.Paths)),
		outgoing: make([]*Batch, len(world.Topology.Regions[region.ID].Edges)),
		census:   newCensus(world.Topology.Ladder, region.majorISPCount),
	}
	horizonSteps := max(countSteps(s.Player.MaxBuffer), startupGraceSteps) + retrySteps + 1
	p.requestTimers, p.stallTimers = newTimerWheel(horizonSteps), newTimerWheel(horizonSteps)
	p.reportTimers = newTimerWheel(math.MaxUint16/int32(StepMs) + 1)
	for index := range region.Events {
		if event := &region.Events[index]; event.ChangesRate() {
			p.linkEvents = append(p.linkEvents, linkEvent{CohortEvent: event, factor: 1})
		}
	}
	p.populate()
	return p
}

func (p *partition) getStepTime() time.Duration { return time.Duration(p.step) * scenario.Step }

// collectReports is the first phase of a step. now is the scenario time on the players' clock.
func (p *partition) collectReports(now clock.Millis) {
	for index := range p.usages {
		p.usages[index].Bytes, p.usages[index].ArrivalCount = 0, 0
	}
	p.updateAudience()
	p.updateFloods()
	if p.isStatic {
		p.applyStaticPolicy()
	} else {
		p.sendReports(now)
	}
}

// measureDemand is the second phase of a step.
func (p *partition) measureDemand(now clock.Millis) {
	p.takeReplies(now)
	p.updateLinkEvents()
	for _, index := range p.prefetchViewers(p.requestTimers.takeDue(p.step)) {
		p.startRequest(index, now)
	}
	for _, index := range p.stallTimers.takeDue(p.step) {
		if v := &p.viewers[index]; v.emptyStep <= p.step && (v.state == statePlaying || v.state == stateJoining) {
			p.setState(v, stateStalled)
		}
	}
	p.census.countStep()
	p.recordDemands()
}

// prefetchViewers loads the viewers at indices into the cache, and returns indices. The loads of this short loop
// overlap, whereas a loop with unpredictable branches would wait for memory once per viewer.
func (p *partition) prefetchViewers(indices []int32) []int32 {
	viewers, sum := p.viewers, int32(0)
	for _, index := range indices {
		sum += viewers[index].requestStep
	}
	p.prefetchSum = sum
	return indices
}

// setState changes how v is counted.
func (p *partition) setState(v *viewer, state playbackState) {
	p.census.count(v, -1)
	v.state = state
	p.census.count(v, 1)
}

// setRung records the rung of v's latest request.
func (p *partition) setRung(v *viewer, rung int) {
	if v.state == statePlaying {
		p.census.playingByRung[v.rung]--
		p.census.playingByRung[rung]++
	}
	p.usages[v.path].KbpsSum += int64(p.ladder[rung]) - int64(v.bitrateKbps)
	v.rung, v.bitrateKbps = uint8(rung), uint16(p.ladder[rung])
}

// setPath abandons v's request in flight and puts v on path, which may be noPath.
func (p *partition) setPath(v *viewer, path uint16) {
	p.releaseDownload(v)
	if v.path != noPath {
		p.usages[v.path].ViewerCount--
		p.usages[v.path].KbpsSum -= int64(v.bitrateKbps)
	}
	if v.path = path; path != noPath {
		p.usages[path].ViewerCount++
		p.usages[path].KbpsSum += int64(v.bitrateKbps)
	}
}

// arrive makes a join or a move of the viewer at index.
func (p *partition) arrive(index int32, path uint16) {
	v, s := &p.viewers[index], &p.sessions[index]
	if v.path != noPath {
		p.census.playback.MoveCount++
		if path == s.previousPath && p.step-s.movedStep <= reversalSteps {
			p.census.playback.ReversalCount++
		}
		s.previousPath, s.movedStep = v.path, p.step
	}
	p.setPath(v, path)
	p.usages[path].ArrivalCount++
	v.isPathNew, v.throughputKbps, v.errorCount, v.errorRunLength = true, 0, 0, 0
	p.scheduleRequest(index, p.step)
}

// applyStaticPolicy gives joiners a path, and moves a player that reports after two errors in a row.
func (p *partition) applyStaticPolicy() {
	for _, index := range p.reportTimers.takeDue(p.step) {
		if !p.rescheduleReport(index) {
			continue
		}
		v, excludedProvider := &p.viewers[index], noProvider
		if v.path != noPath {
			if v.errorRunLength < 2 {
				continue
			}
			excludedProvider = p.region.Paths[v.path].provider
		}
		if path := p.region.selectStaticPath(p.reportRandom.Float64(), excludedProvider); path != noPath {
			p.arrive(index, path)
		}
	}
}
