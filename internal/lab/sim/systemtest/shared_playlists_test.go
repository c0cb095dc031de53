package systemtest

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// newSharedScenario returns players without the module on commercial CDNs, which lose 60% of their capacity from 20 to 50 s.
func newSharedScenario() *scenario.Scenario {
	s := newScenario(2 * time.Minute)
	s.Audience.PeakViewers = 1000
	s.Budget.CapRatio = 30
	s.Conditions = scenario.NewFieldConditions()
	s.Conditions.PlayerShares = scenario.PlayerShares{Standard: 0.6, Passive: 0.4}
	s.Conditions.Integrations = []scenario.Integration{scenario.IntegrationCommercial}
	s.Conditions.DisableGates, s.Conditions.SharedPlaylists = true, true
	s.Events = []scenario.Event{{At: 20 * time.Second, For: 30 * time.Second, Type: scenario.EventPopCapacity, Pops: "*", Factor: new(0.4)}}
	return s
}

// watchGroupRaises returns the times at which batches had new decisions that raise the first device class.
func (s *system) watchGroupRaises() *[]clock.Millis {
	var times []clock.Millis
	newest := map[[2]uint32]*message.GroupDecision{}
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		batch, _ := m.Payload.(*message.Batch)
		for _, next := range batch.GetGroups().GetDecisions() {
			key := [2]uint32{batch.Position.Shard, next.Pop}
			if next.Sequence > newest[key].GetSequence() {
				if group.GetCeiling(next, 0) > group.GetCeiling(newest[key], 0) && !next.IsFinal {
					times = append(times, m.SentAt)
				}
				newest[key] = next
			}
		}
	})
	return &times
}

func TestSharedPlaylistsRelieveCongestionAndRecover(t *testing.T) {
	t.Parallel()
	// The total of one seed is mostly the stalls before any cut, and differs by over 10% in either direction.
	var stallRatioSum, unsharedStallRatioSum float64
	runWorld := func(seed uint64, isShared bool) *report.Report {
		s := newSharedScenario()
		s.Seed, s.Conditions.SharedPlaylists = seed, isShared
		// Without an expected audience to fit the capacity, the first manifests have the whole ladder, as the shared ones do.
		keepLadder := func(d *config.Deployment) {
			for index := 0; index < len(d.Regions) && !isShared; index++ {
				d.Regions[index].ExpectedViewers = 1
			}
		}
		return startSystem(t, s, engine.Options{EditDeployment: keepLadder}).requirePromises()
	}
	var shared, unshared *report.Report
	for seed := uint64(4); seed >= 1; seed-- {
		shared, unshared = runWorld(seed, true), runWorld(seed, false)
		stallRatioSum, unsharedStallRatioSum = stallRatioSum+shared.StallRatio, unsharedStallRatioSum+unshared.StallRatio
	}
	// The planner sees the loss after 6 s, and a player that is short of buffer gets a cut up to 9 s later.
	later, unsharedLater := computeMean(shared, 40, 120, getStallRatio), computeMean(unshared, 40, 120, getStallRatio)
	if stallRatioSum > unsharedStallRatioSum || later > unsharedLater/2 {
		t.Errorf("the stall ratios sum to %.4f, and the last is %.4f from 40 s on; without shared playlists %.4f and %.4f", stallRatioSum, later, unsharedStallRatioSum, unsharedLater)
	}
	if before, after := computeMean(shared, 10, 20, getBitrate), computeMean(shared, 110, 120, getBitrate); after < 0.8*before {
		t.Errorf("the bitrate is %.0f kbit/s a minute after the incident, and was %.0f", after, before)
	}
}

func TestGroupsRiseOnlyWithEvidenceAndTheLedger(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		losesTelemetry bool
		killedRoles    []config.Role
		expectsRaise   bool
	}{
		"playlist requests and probes": {true, nil, true},
		"no probes":                    {true, []config.Role{config.RolePopAgent}, false},
		"no ledger":                    {false, []config.Role{config.RoleLedger}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newSharedScenario()
			if c.losesTelemetry {
				s.Events = append(s.Events, scenario.Event{At: 45 * time.Second, For: 75 * time.Second, Type: scenario.EventTelemetryLoss, Cohorts: "*/*/*", Fraction: 1})
			}
			system := startSystem(t, s, engine.Options{})
			for _, role := range c.killedRoles {
				system.scheduleFault(45*second, 0, (*cluster.Process).Kill, role)
			}
			times := system.watchGroupRaises()
			system.requirePromises()
			if hasRaise := len(*times) > 0 && (*times)[len(*times)-1] > 60*second; hasRaise != c.expectsRaise {
				t.Errorf("groups rose at %v ms, expected a raise after 60 s = %t", *times, c.expectsRaise)
			}
		})
	}
}

func TestFreezeHoldsTheGroups(t *testing.T) {
	t.Parallel()
	s := startSystem(t, newSharedScenario(), engine.Options{})
	s.scheduleFreeze(35 * second)
	s.RunUntil(38 * second)
	before := s.Plant.GetAudience().ListGroupSequences()
	s.requirePromises()
	if after := s.Plant.GetAudience().ListGroupSequences(); slices.Min(before) == 0 || !slices.Equal(before, after) {
		t.Errorf("the shards' sequences went from %v to %v in the freeze", before, after)
	}
}

func TestDecisionsThatReachNoEdgeChangeNoListedSegment(t *testing.T) {
	t.Parallel()
	const lostFrom, lostUntil = 26 * second, 34 * second
	s := startSystem(t, newSharedScenario(), engine.Options{})
	indexed := s.Cluster.GetTopology()
	var delivered group.Log
	var lostCount int
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		if batch, isBatch := m.Payload.(*message.Batch); isBatch && batch.Position.Shard == 0 {
			if m.IsLost = m.SentAt >= lostFrom && m.SentAt < lostUntil; m.IsLost {
				lostCount += len(batch.Groups.Decisions)
			} else {
				delivered.Apply(batch.Groups)
			}
		}
	})
	// An origin without a newer batch lists these segments under the last ceilings.
	listCeilings := func() (ceilings []uint32) {
		for _, pop := range indexed.Regions[0].Pops {
			for at := lostFrom; at < lostUntil-group.MaxDecisionWait; at += 100 {
				ceilings = append(ceilings, group.GetCeiling(delivered.GetHistory(pop).Find(indexed.Windows.Origin+at), 0))
			}
		}
		return ceilings
	}
	s.RunUntil(lostUntil - second)
	listed := listCeilings()
	s.requirePromises()
	if lostCount == 0 || !slices.Equal(listed, listCeilings()) {
		t.Errorf("after %d lost decisions, the ceilings of listed segments went from %v to %v", lostCount, slices.Compact(listed), slices.Compact(listCeilings()))
	}
}

func TestAudienceThatAppearsAtOnceLocksNoJoinerOutOfSharedPlaylists(t *testing.T) {
	t.Parallel()
	s := newSharedScenario()
	s.Duration, s.Warmup, s.Budget.Window, s.Budget.CapRatio, s.Events = 40*time.Second, 10*time.Second, 10*time.Minute, 1, nil
	if result := startSystem(t, s, engine.Options{}).requirePromises(); result.StallRatio > 0.002 || result.MeanBitrateKbps < 2000 {
		t.Errorf("expected a stall ratio of at most 0.002 and at least 2000 kbit/s:\n%s", result.FormatSummary())
	}
}

func TestLowerCapOfTheNextWindowCutsSharedPlaylistsWithoutAnOvershoot(t *testing.T) {
	t.Parallel()
	world := newSharedScenario()
	world.Audience.PeakViewers, world.Budget.Window, world.Budget.CapRatio, world.Events = 400, 10*time.Minute, 0.8, nil
	s := startSystem(t, world, engine.Options{})
	s.scheduleChange(40*second, func(d *config.Deployment) {
		d.Budget.Next = &config.ScheduledCap{From: d.Budget.Origin.Add(d.Budget.Window), CapDollars: d.Budget.CapDollars / 2}
	})
	result := s.requirePromises()
	before := computeMean(result, 25, 40, getBitrate)
	for from := 40; from < 120; from += 10 {
		if kbps := computeMean(result, from, from+10, getBitrate); kbps < before/4 {
			t.Errorf("the bitrate is %.0f kbit/s from %d s on, expected at least a quarter of %.0f under half the cap", kbps, from, before)
		}
	}
}

func TestStandardPlayersOfSharedPlaylistsLeaveImpairedProvidersForAPremiumOne(t *testing.T) {
	t.Parallel()
	s := newSharedScenario()
	s.Conditions.PlayerShares = scenario.PlayerShares{Standard: 1}
	s.Duration, s.Warmup, s.Budget.Window, s.Budget.CapRatio = time.Minute, 10*time.Second, 10*time.Minute, 1
	s.Topology.Providers[2].CapacityRatio = 2
	s.Events = []scenario.Event{{At: 30 * time.Second, Type: scenario.EventPeering, Cohorts: "*/isp002/*", Pops: "[ab]*", Factor: new(0.1), ErrorRate: 0.2}}
	if stallRatio := computeMean(startSystem(t, s, engine.Options{}).requirePromises(), 50, 60, getStallRatio); stallRatio > 0.005 {
		t.Errorf("the stall ratio is %.4f from 20 s after the fault, expected at most 0.005", stallRatio)
	}
}

// newSharedRamp returns an audience on shared playlists that rises to its expected size from 30 to 50 s, under a cap that binds.
func newSharedRamp(duration time.Duration) *scenario.Scenario {
	s := newSharedScenario()
	s.Duration, s.Events = duration, nil
	s.Audience.PeakViewers = 400
	s.Audience.Curve = scenario.Curve{{Fraction: 0.05}, {At: 30 * time.Second, Fraction: 0.05}, {At: 50 * time.Second, Fraction: 1}}
	s.Audience.ExpectedCurve = s.Audience.Curve
	s.Budget = scenario.Budget{Window: time.Hour, CapRatio: 0.5}
	s.Conditions.SegmentSizeSigma = 0
	return s
}

func TestGroupsHoldTheirCeilingsThroughAnExpectedRamp(t *testing.T) {
	t.Parallel()
	result := startSystem(t, newSharedRamp(3*time.Minute), engine.Options{}).requirePromises()
	steadyKbps := computeMean(result, 120, 180, getBitrate)
	for second := 50; second < 180; second += 5 {
		// The pacer's trend still lowers the ceilings for 10 s.
		minShare := 0.85
		if second < 70 {
			minShare = 0.6
		}
		if kbps := computeMean(result, second, second+5, getBitrate); kbps < minShare*steadyKbps {
			t.Errorf("the bitrate is %.0f kbit/s at %d s, expected about %.0f", kbps, second, steadyKbps)
		}
	}
}

func TestGroupsMakeRoomForASurge(t *testing.T) {
	t.Parallel()
	s := newSharedRamp(5 * time.Minute)
	s.Events = []scenario.Event{{At: 4 * time.Minute, For: time.Minute, Ramp: 20 * time.Second, Type: scenario.EventSurge, Cohorts: "*/*/*", Factor: new(1.6)}}
	result := startSystem(t, s, engine.Options{}).requirePromises()
	if stallRatio := computeMean(result, 240, 300, getStallRatio); stallRatio > 0.02 {
		t.Errorf("the stall ratio in the surge is %.4f, expected at most 0.02", stallRatio)
	}
}
