package systemtest

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

// setIntegration gives all PoPs of an ideal world the same integration.
func setIntegration(world *scenario.Scenario, integration scenario.Integration) {
	world.Conditions = world.GetConditions()
	world.Conditions.Integrations = []scenario.Integration{integration}
	world.Budget.CapRatio = 3
}

// measureArrivalTime returns the mean time from the start of event until the arrivals that it causes, which headroom limits.
func measureArrivalTime(t *testing.T, seedCount uint64, event scenario.Event, rampLimit, lossRate float64, maxDelay time.Duration) (seconds float64) {
	t.Helper()
	for seed := range seedCount {
		world := newChurnScenario(80 * time.Second)
		world.Seed = seed
		world.Audience.MeanSession = 10 * time.Hour
		world.Topology.RampLimit = rampLimit
		world.Events = []scenario.Event{event}
		setIntegration(world, scenario.IntegrationManaged)
		world.Conditions.ReportLoss = lossRate
		world.Conditions.ReportDelay = maxDelay
		s := startSystem(t, world, engine.Options{})
		var records []history.Record
		s.OnRecord = append(s.OnRecord, func(record history.Record) {
			if record.Type == history.TypeArrivals && record.TimeMs >= event.At.Milliseconds() {
				records = append(records, record)
			}
		})
		s.requirePromises()
		seconds += computeMeanDelay(t, records, clock.FromDuration(event.At)) / float64(seedCount)
	}
	return seconds
}

// computeMeanDelay returns the mean time from start until the first 400 arrivals, in seconds.
func computeMeanDelay(t *testing.T, records []history.Record, start clock.Millis) (seconds float64) {
	t.Helper()
	const arrivalCount = 400
	slices.SortFunc(records, func(a, b history.Record) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	remainingCount := int64(arrivalCount)
	for _, record := range records {
		count := min(record.Count, remainingCount)
		remainingCount -= count
		seconds += (clock.Millis(record.TimeMs) - start).Seconds() * float64(count) / arrivalCount
	}
	if remainingCount > 0 {
		t.Fatalf("%d of %d viewers never arrived", remainingCount, arrivalCount)
	}
	return seconds
}

var joinSurge = scenario.Event{Type: scenario.EventSurge, At: 20 * time.Second, For: time.Minute, Cohorts: "*/*/*", Factor: new(1.5)}

func TestSurgeThatFitsOneWindowAtALowRungIsAdmittedInIt(t *testing.T) {
	t.Parallel()
	// The difference between one seed's two times has a standard deviation of 1.5 s, which is twice the limit's margin.
	const seedCount = 24
	perfect := measureArrivalTime(t, seedCount, joinSurge, 0.03, 0, 0)
	disturbed := measureArrivalTime(t, seedCount, joinSurge, 0.03, 0.1, 5*time.Second)
	if max(perfect, disturbed) > 5 || disturbed > 1.2*perfect {
		t.Errorf("the mean arrival takes %.2f s with perfect reports and %.2f s with lost and late ones, expected at most 5 and a ratio of 1.2", perfect, disturbed)
	}
}

func TestLostAndLateOffersBarelyDelayJoinsAndEvacuation(t *testing.T) {
	const seedCount = 3
	// At these ramp limits, the arrivals need more than one admission window.
	for name, test := range map[string]struct {
		event     scenario.Event
		rampLimit float64
	}{
		"joins":      {joinSurge, 0.015},
		"evacuation": {scenario.Event{Type: scenario.EventPopDown, At: 20 * time.Second, For: time.Minute, Pops: "alpha-*"}, 0.03},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			perfect := measureArrivalTime(t, seedCount, test.event, test.rampLimit, 0, 0)
			disturbed := measureArrivalTime(t, seedCount, test.event, test.rampLimit, 0.1, 5*time.Second)
			t.Logf("the mean arrival takes %.2f s with perfect reports, and %.2f s with lost and late ones", perfect, disturbed)
			if disturbed > 1.2*perfect {
				t.Error("expected at most 1.2 times as long")
			}
		})
	}
}

func TestDeclaredHeadroomHoldsAndStaysInUseThroughFaults(t *testing.T) {
	for name, inject := range map[string]func(s *system, edges, agents []*cluster.Process) func(){
		"dead agent": func(_ *system, _, agents []*cluster.Process) func() { return agents[0].Kill() },
		"dead edge":  func(_ *system, edges, _ []*cluster.Process) func() { return edges[0].Kill() },
		"each edge reaches one agent": func(s *system, edges, agents []*cluster.Process) func() {
			return s.Cluster.Partition([]*cluster.Process{edges[0], agents[0]}, []*cluster.Process{edges[1], agents[1]})
		},
		"two processes under one name": func(_ *system, edges, agents []*cluster.Process) func() {
			agents[1].Kill()
			return agents[0].StartDuplicate(edges[:1], false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := newChurnScenario(time.Minute)
			world.Topology.RampLimit = 0.05
			setIntegration(world, scenario.IntegrationCommercial)
			s := startSystem(t, world, engine.Options{})
			agents := s.Cluster.ListProcesses(config.RolePopAgent)
			s.Cluster.ScheduleFault(15*second, 0, func() func() { return inject(s, s.Cluster.ListProcesses(config.RoleEdge), agents) })
			countBefore := s.countArrivals(agents[0], 3*second, 15*second)
			countAfter := s.countArrivals(agents[0], 36*second, 60*second)
			s.requirePromises()
			if *countBefore == 0 || float64(*countAfter)/24 < 0.4*float64(*countBefore)/12 {
				t.Errorf("%d arrivals in 12 s before the fault and %d in 24 s after it, expected at least 0.4 of the rate", *countBefore, *countAfter)
			}
		})
	}
}

func TestDeclaredHeadroomHoldsWhenAnEdgeIsDuplicatedAcrossAPartition(t *testing.T) {
	t.Parallel()
	world := newChurnScenario(80 * time.Second)
	world.Topology.RampLimit = 0.02
	setIntegration(world, scenario.IntegrationCommercial)
	s := startSystem(t, world, engine.Options{})
	agents := s.Cluster.ListProcesses(config.RolePopAgent)
	edges := s.Cluster.ListProcesses(config.RoleEdge)
	s.Cluster.ScheduleFault(5*second, 50*second, func() func() {
		edges[0].StartDuplicate(slices.Concat(agents[1:], s.Cluster.ListProcesses(config.RoleLedger, config.RoleController)), true)
		duplicate := edges[0].GetCallReceiver()
		return s.Cluster.Partition([]*cluster.Process{edges[0], edges[1], agents[0]}, []*cluster.Process{duplicate, agents[1]})
	})
	arrivalCount := s.countArrivals(agents[0], 25*second, 55*second)
	s.requirePromises()
	if *arrivalCount == 0 {
		t.Error("nobody arrived during the partition")
	}
}

func TestNewerAgentFencesTheOlderOfItsName(t *testing.T) {
	t.Parallel()
	s := startSystem(t, newChurnScenario(45*time.Second), engine.Options{})
	older := s.Cluster.ListProcesses(config.RolePopAgent)[0]
	s.Cluster.ScheduleFault(5*second, 0, func() func() { return older.StartDuplicate(s.Cluster.ListProcesses(config.RoleEdge)[:1], false) })
	arrivalCount := s.countArrivals(older, 20*second, 40*second)
	s.RunUntil(9 * second)
	if reason := older.GetNode().GetStatus().UnreadyReason; !strings.Contains(reason, "newer process") {
		t.Errorf("the older process's reason to be unready is %q, expected the newer process", reason)
	}
	s.requirePromises()
	if *arrivalCount == 0 {
		t.Error("the PoPs that report to the older process did not fail over")
	}
}

func TestClusterWithOnlyDeclaredPopsCommitsNoRoundOnAFastClock(t *testing.T) {
	t.Parallel()
	world := newChurnScenario(42 * time.Second)
	setIntegration(world, scenario.IntegrationCommercial)
	world.Budget.Window = 20 * time.Second
	s := startSystem(t, world, engine.Options{})
	s.OnPopRequest = append(s.OnPopRequest, func(*cluster.Process) clock.Millis { return 4 * second })
	s.scheduleFault(5*second, 5*second, cluster.BuildRestartWithOffset(clock.Hour), config.Roles...)
	s.oracle.ExpectRecovery(10 * second)
	s.requirePromises()
}

// Only its manifest limits a standard or passive player at a PoP with no gate.
func TestBitrateHeadroomHoldsWithoutAGate(t *testing.T) {
	t.Parallel()
	world := newChurnScenario(time.Minute)
	world.Topology.RampLimit = 0.05
	world.Events = []scenario.Event{{Type: scenario.EventPopCapacity, At: 10 * time.Second, For: time.Minute, Pops: "alpha-*", Factor: new(0.2)}}
	setIntegration(world, scenario.IntegrationManaged)
	world.Conditions.DisableGates = true
	world.Conditions.PlayerShares = scenario.PlayerShares{Standard: 0.7, Passive: 0.3}
	startSystem(t, world, engine.Options{}).requirePromises()
}
