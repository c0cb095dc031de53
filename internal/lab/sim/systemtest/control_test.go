package systemtest

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/player"
)

func runPolicy(t *testing.T, s *scenario.Scenario, name string) *report.Report {
	t.Helper()
	copied := *s
	copied.Policy.Name = name
	return startSystem(t, &copied, engine.Options{}).requirePromises()
}

// newFieldIncident returns a short scenario of the field world in which event begins after the warm-up.
func newFieldIncident(event scenario.Event) *scenario.Scenario {
	s := newScenario(100 * time.Second)
	event.At = 60 * time.Second
	s.Conditions = scenario.NewFieldConditions()
	s.Warmup = 30 * time.Second
	s.Budget.Window = 10 * time.Minute
	s.Events = []scenario.Event{event}
	return s
}

var comparedIncidents = map[string]scenario.Event{
	"outage":              {Type: scenario.EventPopDown, Pops: "alpha-*"},
	"unreported brownout": {Type: scenario.EventPopCapacity, Pops: "bravo-*", Factor: new(0.15), Silent: true},
	"peering":             {Type: scenario.EventPeering, Cohorts: "*/isp001/*", Pops: "alpha-*", Factor: new(0.1), ErrorRate: 0.2},
}

func TestPredictivePolicyHasAQuarterOfTheStallsOfNoSteering(t *testing.T) {
	t.Parallel()
	for name, event := range comparedIncidents {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newFieldIncident(event)
			predictive := runPolicy(t, s, "mpc")
			s.Policy.Name = scenario.PolicyStatic
			s.Policy.Parameters = map[string]float64{"top_kbps": 4500}
			static, err := startSystem(t, s, engine.Options{}).Finish()
			require.NoError(t, err)
			if predictive.StallRatio > static.StallRatio/4 || predictive.QoE < static.QoE {
				t.Errorf("mpc:\n%sstatic:\n%s", predictive.FormatSummary(), static.FormatSummary())
			}
		})
	}
}

func TestPricingTheLossOfAProviderHalvesTheStallsOfBothBaselines(t *testing.T) {
	t.Parallel()
	s := newFieldIncident(scenario.Event{Type: scenario.EventPopDown, Pops: "alpha-*"})
	s.Conditions.DisableDeclaredKbps = true
	predictive := runPolicy(t, s, "mpc")
	for _, name := range []string{"reactive", "bandit"} {
		if baseline := runPolicy(t, s, name); predictive.StallRatio > baseline.StallRatio/2 || predictive.QoE < baseline.QoE {
			t.Errorf("mpc:\n%s%s:\n%s", predictive.FormatSummary(), name, baseline.FormatSummary())
		}
	}
}

// admissionCounter is a history.Sink that sums each PoP's arrivals in the 10 s from startMs, and keeps its last earlier advert.
type admissionCounter struct {
	startMs                  int64
	arrivalCounts, headrooms map[string]int64
}

func (c *admissionCounter) Append(record history.Record) {
	switch {
	case record.Type == history.TypeAdvert && record.TimeMs < c.startMs:
		c.headrooms[record.Pop] = record.Headroom
	case record.Type == history.TypeArrivals && record.TimeMs >= c.startMs && record.TimeMs < c.startMs+10_000:
		c.arrivalCounts[record.Pop] += record.Count
	}
}

// An idle PoP that advertises only a count assumes a typical bitrate. The promise of headroom then limits the evacuation.
func TestEvacuationIsLimitedOnlyByTheAdvertisedCount(t *testing.T) {
	t.Parallel()
	for name, event := range comparedIncidents {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScenario(100 * time.Second)
			s.Warmup = 30 * time.Second
			s.Budget.Window = 10 * time.Minute
			event.At = 45 * time.Second
			s.Events = []scenario.Event{event}
			counter := &admissionCounter{event.At.Milliseconds(), map[string]int64{}, map[string]int64{}}
			withCount := startSystem(t, s, engine.Options{Sink: counter}).requirePromises()
			for _, pop := range []string{"cobalt-r01-1", "cobalt-r02-1"} {
				if count, headroom := counter.arrivalCounts[pop], counter.headrooms[pop]; headroom == 0 || 100*count < 95*headroom {
					t.Errorf("%d viewers arrive at the idle %s, expected at least 95%% of its headroom of %d", count, pop, headroom)
				}
			}
			conditions := *s.GetConditions()
			conditions.Integrations = []scenario.Integration{scenario.IntegrationManaged}
			s.Conditions = &conditions
			if withKbps := runPolicy(t, s, "mpc"); withKbps.StallRatio > withCount.StallRatio/10 {
				t.Errorf("with headroom_kbps, expected a tenth of the stalls:\n%swith only a count:\n%s", withKbps.FormatSummary(), withCount.FormatSummary())
			}
		})
	}
}

func TestSurplusCapacityAbsorbsAnOutageWithoutAPremiumTier(t *testing.T) {
	t.Parallel()
	s := newScenario(130 * time.Second)
	s.Conditions = scenario.NewFieldConditions()
	s.Conditions.DisableDeclaredKbps = true
	s.Topology.Providers = s.Topology.Providers[:2]
	s.Budget.Window = 10 * time.Minute
	s.Budget.CapRatio = 0.75
	s.Events = []scenario.Event{{At: 100 * time.Second, Type: scenario.EventPopDown, Pops: "alpha-*"}}
	priced := runPolicy(t, s, "mpc")
	s.Policy.Parameters = map[string]float64{"loss_cost": 0}
	if unpriced := runPolicy(t, s, "mpc"); priced.StallRatio > unpriced.StallRatio/2 || priced.QoE < unpriced.QoE {
		t.Errorf("with the price of a loss:\n%swithout:\n%s", priced.FormatSummary(), unpriced.FormatSummary())
	}
}

func TestFlappingPopCausesNoReversals(t *testing.T) {
	t.Parallel()
	s := newScenario(200 * time.Second)
	for at := 30 * time.Second; at < s.Duration; at += 30 * time.Second {
		s.Events = append(s.Events, scenario.Event{At: at, For: 15 * time.Second, Type: scenario.EventPopDown, Pops: "alpha-r01-1"})
	}
	if result := runPolicy(t, s, "mpc"); result.ReversalRatio >= 0.02 || result.MovesPerViewerHour == 0 {
		t.Errorf("expected moves with a reversal_ratio below 0.02:\n%s", result.FormatSummary())
	}
}

func TestSlowLastMileIsNotMovedToPremiumPaths(t *testing.T) {
	t.Parallel()
	s := newScenario(120 * time.Second)
	s.Budget.Window = 10 * time.Minute
	s.Budget.CapRatio = 0.8
	s.Events = []scenario.Event{{At: 30 * time.Second, Type: scenario.EventAccess, Cohorts: "r01/isp001/*", Factor: new(0.3)}}
	if result := runPolicy(t, s, "mpc"); result.PremiumByteRatio > 0.002 {
		t.Errorf("premium_byte_ratio = %.4f, expected at most 0.002", result.PremiumByteRatio)
	}
}

// reportFalsifier changes the report of a dishonest session.
type reportFalsifier func(random *rand.Rand, pops []topology.Pop, r *player.Report)

func claimFailure(_ *rand.Rand, _ []topology.Pop, r *player.Report) {
	r.Flags |= player.Stalled | player.HasRequest | player.HasBuffer
	r.BufferMs = 0
	r.RequestAgeMs = 3000
	r.RequestBytes = 0
	r.ErrorCount = math.MaxUint8
}

var reportFalsifiers = map[string]reportFalsifier{
	"failure everywhere": claimFailure,
	"failure of one provider": func(random *rand.Rand, pops []topology.Pop, r *player.Report) {
		if pops[r.Path].Provider == 0 {
			claimFailure(random, pops, r)
		}
	},
	"failure of a PoP that it does not use": func(random *rand.Rand, pops []topology.Pop, r *player.Report) {
		r.Path = 2
		claimFailure(random, pops, r)
	},
	"failure of the premium PoP": func(random *rand.Rand, pops []topology.Pop, r *player.Report) {
		r.Path = topology.PopID(slices.IndexFunc(pops, func(pop topology.Pop) bool { return pop.Premium }))
		claimFailure(random, pops, r)
	},
	"one provider is slow, and the others are fast": func(_ *rand.Rand, pops []topology.Pop, r *player.Report) {
		r.Flags = r.Flags&^player.HasRequest | player.HasThroughput
		r.ThroughputKbps = math.MaxUint32
		if pops[r.Path].Provider == 0 {
			r.ThroughputKbps = 1
		}
	},
	"highest bitrate": func(_ *rand.Rand, _ []topology.Pop, r *player.Report) {
		r.BitrateKbps = math.MaxUint32
		r.ThroughputKbps = math.MaxUint32
	},
	"old measurements": func(random *rand.Rand, _ []topology.Pop, r *player.Report) { r.ElapsedMs -= random.Int32N(8000) },
	"random values": func(random *rand.Rand, _ []topology.Pop, r *player.Report) {
		r.BitrateKbps = random.Uint32N(20_000)
		r.ThroughputKbps = random.Uint32() >> random.IntN(32)
		r.BufferMs = random.Uint32N(10_000)
		r.RequestAgeMs = uint16(random.IntN(5000))
		r.RequestBytes = random.Uint32() >> random.IntN(32)
		r.ErrorCount = uint8(random.IntN(3))
		r.Flags = player.ReportFlags(random.IntN(int(player.Leaving)))
	},
}

// measureHonestQoE returns the QoE of the 95% of sessions that report truthfully, from their own reports. The others apply
// change, which may be nil. A PoP collapses halfway through.
func measureHonestQoE(t *testing.T, change reportFalsifier) float64 {
	t.Helper()
	world := newScenario(120 * time.Second)
	world.Budget.Window = 10 * time.Minute
	world.Events = []scenario.Event{{At: 70 * time.Second, Type: scenario.EventPopCapacity, Pops: "bravo-r01-1", Factor: new(0.15)}}
	s := startSystem(t, world, engine.Options{})
	random := rand.New(rand.NewPCG(1, 2))
	pops := topology.New(world.BuildDeployment(time.Unix(0, 0))).Pops
	var sum, count float64
	s.OnRequest = append(s.OnRequest, func(exchange *engine.Exchange) {
		for index := range exchange.Reports {
			r := &exchange.Reports[index]
			isLiar := rand.NewPCG(r.Session, 0).Uint64()%20 == 0
			switch {
			case r.Path == topology.NoPop || r.Flags&player.Leaving != 0:
			case isLiar && change != nil:
				change(random, pops, r)
			case !isLiar && r.Flags&(player.Stalled|player.Starting) != 0:
				sum -= 30
				count++
			case !isLiar && r.BitrateKbps > 0:
				sum += math.Log(float64(r.BitrateKbps) / float64(world.LadderKbps[0]))
				count++
			}
		}
	})
	if result, err := s.Finish(); err != nil || result.Violations.Sum() > 0 {
		t.Fatalf("error %v, report %+v", err, result)
	}
	return sum / count
}

func TestFivePercentOfLyingSessionsCostTheOthersUnderOnePercent(t *testing.T) {
	t.Parallel()
	baseline := measureHonestQoE(t, nil)
	for name, change := range reportFalsifiers {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			qoe := measureHonestQoE(t, change)
			t.Logf("%s: qoe %.4f, %+.2f%% from %.4f", name, qoe, 100*(qoe/baseline-1), baseline)
			if qoe < 0.99*baseline {
				t.Errorf("qoe = %.4f, expected at least 99%% of %.4f", qoe, baseline)
			}
		})
	}
}

func TestModulesLeaveARegionWhoseStandardPopsTheyCannotReach(t *testing.T) {
	t.Parallel()
	s := newFieldIncident(scenario.Event{Type: scenario.EventBlackhole, Cohorts: "r02/isp003/*", Pops: "[ab]*-r02-*", Fraction: 1})
	s.Audience.PeakViewers = 2000
	s.Conditions.PlayerShares = scenario.PlayerShares{Module: 1}
	s.Topology.Providers = s.Topology.Providers[:2]
	if result := runPolicy(t, s, "mpc"); result.StallRatio > 0.0015 {
		t.Errorf("expected a stall ratio of at most 0.0015:\n%s", result.FormatSummary())
	}
}
