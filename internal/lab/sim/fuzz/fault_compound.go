package fuzz

import (
	"fmt"
	"slices"
	"sync"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

// optionalFaultType is a type that a plan has at most once, with probability. minDuration is the time that its steps need.
type optionalFaultType struct {
	faultType
	probability float64
	minDuration clock.Millis
}

// optionalFaultTypes are drawn each from a random stream of its own, so appending one changes no other fault of any seed.
var optionalFaultTypes = []optionalFaultType{
	{faultType{gracefulStop, config.Roles, injectIntoEach((*cluster.Process).Terminate)}, 0.15, 0},
	{faultType{"graceful stop and a crash of the successor", config.Roles, injectCrashAfterHandover}, 0.08, 8 * clock.Second},
	{faultType{"failover with a batch in flight", controllerRole, injectLateBatch}, 0.08, 6 * clock.Second},
	{faultType{"wrong clock shared by several roles", edgeRole, injectSharedClockError}, 0.06, 0},
	{faultType{"expired ceilings under a slow clock", edgeRole, injectSlowClockAfterOutage}, 0.04, 26 * clock.Second},
	{faultType{"late reports from an edge with a fast clock", edgeRole, injectLateReportsAfterFastClock}, 0.04, 26 * clock.Second},
	{faultType{"restarts of an isolated edge", edgeRole, injectIsolatedRestarts}, 0.08, 26 * clock.Second},
	{faultType{"edge that players cannot reach", edgeRole, injectUnreachableEdge}, 0.08, 0},
	{faultType{"no meter readings", agentRole, injectMeterOutage}, 0.08, 26 * clock.Second},
	{faultType{lostTokenRequests, edgeRole, injectTokenRequestLoss}, 0.06, 10 * clock.Second},
	{faultType{"overtaken batches", edgeRole, injectOvertakenBatches}, 0.1, 10 * clock.Second},
	{faultType{"drain that misses an edge", edgeRole, injectMissedDrain}, 0.06, 16 * clock.Second},
	{faultType{"slow restarts of an isolated edge", edgeRole, injectSlowIsolatedRestarts}, 0.05, 26 * clock.Second},
	{faultType{restoreFromBackup, storageRoles, injectRestore}, 0.08, 16 * clock.Second},
	{faultType{"directory of a trial", slices.Concat(config.Roles, storageRoles, storageRoles), injectForeignDirectory}, 0.12, 3 * clock.Second},
	{faultType{"swapped directory", config.Roles, injectSwappedDirectory}, 0.05, 0},
	{faultType{"concurrent changes", []config.Role{config.RoleLedger}, injectConcurrentChanges}, 0.08, 0},
	{faultType{"freeze orders", edgeRole, injectFreezes}, 0.06, 8 * clock.Second},
	{faultType{"infrequent PoP reports", agentRole, injectInfrequentReports}, 0.15, 10 * clock.Second},
	{faultType{"late PoP reports", agentRole, injectLateReports}, 0.1, 10 * clock.Second},
	{faultType{"pop-agent that only PoPs reach", agentRole, injectUnreachableAgent}, 0.08, 10 * clock.Second},
	{faultType{"two pop-agents under one name", agentRole, injectDuplicateAgent}, 0.08, 10 * clock.Second},
	{faultType{"bad meter readings", agentRole, injectBadReadings}, 0.08, 5 * clock.Second},
	{faultType{"two edges under one name", edgeRole, injectDuplicateEdge}, 0.08, 10 * clock.Second},
	{faultType{"price change", []config.Role{config.RoleLedger}, injectPriceChange}, 0.12, 12 * clock.Second},
	{faultType{"cap change", []config.Role{config.RoleLedger}, injectCapChange}, 0.1, 10 * clock.Second},
	{faultType{"ladder change", []config.Role{config.RoleLedger}, injectLadderChange}, 0.06, 5 * clock.Second},
	{faultType{"stuck meter", agentRole, injectStuckMeter}, 0.08, 10 * clock.Second},
	{faultType{"hidden meter lag", agentRole, injectHiddenMeterLag}, 0.06, 16 * clock.Second},
	{faultType{"gap in the players' reports", edgeRole, injectReportGap}, 0.08, 26 * clock.Second},
	{faultType{passiveFailover, agentRole, injectPassiveFailover}, 0.1, 16 * clock.Second},
	{faultType{"random edge for each request", edgeRole, injectRandomEdges}, 0.1, 10 * clock.Second},
	{faultType{"second tabs", edgeRole, injectSecondTabs}, 0.1, 10 * clock.Second},
	{faultType{delayedSettings, config.Roles, injectDelayedSettings}, 0.08, 3 * clock.Second},
	{faultType{"region change", edgeRole, injectRegionChange}, 0.08, 8 * clock.Second},
}

// lostTokenRequests is the fault type that comes with a surge of joiners, who use up the tokens.
const lostTokenRequests = "lost token requests in a surge"

// gracefulStop is the fault type whose edges keep running for up to maxDrainTime after its start.
const (
	gracefulStop = "graceful stop"
	maxDrainTime = 7 * clock.Second
)

// firstOptionalIndex is the Index, and the random stream, of the first optional type.
const firstOptionalIndex = 100

func drawOptionalFaults(seed uint64, healedAt clock.Millis) (faults []Fault) {
	for offset := range optionalFaultTypes {
		optional := &optionalFaultTypes[offset]
		index := firstOptionalIndex + offset
		g := newGenerator(seed, uint64(index))
		latestStart := healedAt - max(clock.Second, optional.minDuration)
		if g.drawChance(optional.probability) && latestStart >= firstFaultAt {
			faults = append(faults, Fault{
				Index: index, faultType: &optional.faultType, seed: g.Uint64(), Role: selectOne(g, optional.roles...), Scope: g.drawScope(),
				At: g.drawTime(firstFaultAt, latestStart), For: optional.minDuration + g.drawDuration(),
			})
		}
	}
	return faults
}

// faultSequence is a fault of several steps. Its end undoes those in progress, and cancels the others.
type faultSequence struct {
	cluster  *cluster.Cluster
	undos    []func()
	hasEnded bool
}

// addStep calls inject after delay, and its result after duration or, if that is 0, at the end of the sequence.
func (s *faultSequence) addStep(delay, duration clock.Millis, inject func() (undo func())) {
	s.cluster.ScheduleFault(s.cluster.Now()+delay, duration, func() func() {
		if s.hasEnded {
			return func() {}
		}
		undo := sync.OnceFunc(inject())
		s.undos = append(s.undos, undo)
		return undo
	})
}

func (s *faultSequence) addStepForEach(delay, duration clock.Millis, targets []*cluster.Process, inject func(*cluster.Process) func()) {
	s.addStep(delay, duration, func() func() { return cluster.InjectEach(targets, inject) })
}

func (s *faultSequence) end() {
	s.hasEnded = true
	for _, undo := range s.undos {
		undo()
	}
}

// injectCrashAfterHandover restarts the targets twice. The second successor may find what the first was handed.
func injectCrashAfterHandover(r *run, g generator, targets []*cluster.Process) (string, func()) {
	s := &faultSequence{cluster: r.cluster}
	crashDelay := g.drawTime(clock.Second, 7*clock.Second)
	s.addStepForEach(0, cluster.Quantum, targets, (*cluster.Process).Terminate)
	s.addStepForEach(crashDelay, g.drawLogTime(20, 2*clock.Second), targets, selectOne(g, (*cluster.Process).Kill, (*cluster.Process).CutPower))
	return fmt.Sprintf("after %d ms", crashDelay), s.end
}

// BuildScenario returns the plan's scenario, with the events and the duration that its faults need.
func (p *Plan) BuildScenario() *scenario.Scenario {
	built := *p.Scenario
	built.Duration += p.computeResumeDelay().Duration()
	for _, fault := range p.Faults {
		if fault.name == gracefulStop && fault.Role == config.RoleEdge && fault.At+maxDrainTime > p.HealedAt {
			built.Duration += maxDrainTime.Duration()
		}
		if fault.name == passiveFailover && built.Conditions != nil {
			p.addPassiveFailover(&built, fault)
		}
		if fault.name == delayedSettings && p.NewPopProvider != "" {
			p.unlistNewPop(&built)
		}
		if fault.name == lostTokenRequests {
			at := fault.At / 100 * 100
			built.Events = append(slices.Clip(built.Events), scenario.Event{
				Type: scenario.EventSurge, At: at.Duration(), For: (min(fault.For/100*100, p.HealedAt-at)).Duration(), Cohorts: "*/*/*", Factor: new(3.0),
			})
		}
	}
	return &built
}
