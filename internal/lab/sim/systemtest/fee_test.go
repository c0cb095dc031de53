package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// With this fee, a viewer's four requests in 2 s cost as much as 4,000 kbit/s at the price of 0.002.
const testFee = 0.005

// newFeeScenario returns one window whose cap pays for the audience's fees and for 2,750 kbit/s.
func newFeeScenario() *scenario.Scenario {
	world := newContractScenario(5*time.Minute, 0.002, 0.002, 0.002)
	world.Budget = scenario.Budget{Window: world.Duration, CapRatio: 1.5}
	for index := range world.Topology.Providers {
		world.Topology.Providers[index].Contract.PricePer10kRequests = testFee
	}
	return world
}

func useCommercialCDNs(world *scenario.Scenario, hasSharedPlaylists bool) {
	world.Conditions = scenario.NewFieldConditions()
	world.Conditions.PlayerShares = scenario.PlayerShares{Standard: 0.6, Passive: 0.4}
	world.Conditions.Integrations = []scenario.Integration{scenario.IntegrationCommercial}
	world.Conditions.DisableGates, world.Conditions.SharedPlaylists = true, hasSharedPlaylists
	world.Audience.Curve = scenario.Curve{{At: 0, Fraction: 0}, {At: 30 * time.Second, Fraction: 1}}
}

func TestFeesCountTowardTheCap(t *testing.T) {
	for name, test := range map[string]struct {
		edit          func(*scenario.Scenario)
		minSpendRatio float64
	}{
		"modules":          {func(*scenario.Scenario) {}, 0.85},
		"gates":            {func(world *scenario.Scenario) { world.Conditions = scenario.NewFieldConditions() }, 0.75},
		"shared playlists": {func(world *scenario.Scenario) { useCommercialCDNs(world, true) }, 0.7},
		"only manifests":   {func(world *scenario.Scenario) { useCommercialCDNs(world, false) }, 0.7},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := newFeeScenario()
			test.edit(world)
			result := startSystem(t, world, engine.Options{}).requirePromises()
			t.Logf("spend ratio %.3f, %.0f kbit/s", result.SpendRatio, result.MeanBitrateKbps)
			if result.SpendRatio < test.minSpendRatio || result.StallRatio > 0.005 {
				t.Errorf("expected a spend of at least %v of the cap, and few stalls:\n%s", test.minSpendRatio, result.FormatSummary())
			}
		})
	}
}

func TestSeatsPayTheFeesOfJoinersWithoutTheLedger(t *testing.T) {
	t.Parallel()
	world := newFeeScenario()
	// The lowest rung alone would fit the cap for the whole audience, but not with its fees.
	world.Budget.CapRatio = 0.5
	world.Audience.Curve = scenario.Curve{{At: 60 * time.Second, Fraction: 0.3}, {At: 70 * time.Second, Fraction: 1}}
	s := startSystem(t, world, engine.Options{})
	s.Cluster.ScheduleFault(50*second, 220*second, func() func() {
		return s.Cluster.Partition(s.Cluster.ListProcesses(config.RoleLedger), s.Cluster.ListProcesses(config.RoleController))
	})
	result := s.requirePromises()
	if result.SpendRatio < 0.6 {
		t.Errorf("expected a spend of at least 0.6 of the cap:\n%s", result.FormatSummary())
	}
}

func TestUnusableRequestCountsAreBounded(t *testing.T) {
	for name, test := range map[string]struct {
		corrupt func(report *telemetry.PopReport, isOutlier bool)
		// maxRatio bounds the reported spend divided by the bill.
		maxRatio     float64
		isCommercial bool
	}{
		"missing":                    {func(report *telemetry.PopReport, _ bool) { report.CumulativeRequests = 0 }, 1.25, false},
		"missing on commercial CDNs": {func(report *telemetry.PopReport, _ bool) { report.CumulativeRequests = 0 }, 1.6, true},
		"stuck": {func(report *telemetry.PopReport, _ bool) {
			report.CumulativeRequests = min(report.CumulativeRequests, 1000)
		}, 1.25, false},
		"outlier": {func(report *telemetry.PopReport, isOutlier bool) {
			if isOutlier {
				report.CumulativeRequests += 1e12
			}
		}, 1.1, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world, meterDelay := newFeeScenario(), clock.Millis(0)
			if test.isCommercial {
				useCommercialCDNs(world, true)
				meterDelay = clock.FromDuration(world.Conditions.GetMeterDelay())
			}
			s := startSystem(t, world, engine.Options{})
			var billedMicros int64
			s.OnRecord = append(s.OnRecord, func(record history.Record) { billedMicros += record.Micros })
			s.OnPopReport = append(s.OnPopReport, func(report *telemetry.PopReport) bool {
				test.corrupt(report, s.Cluster.Now()/second == 100)
				return true
			})
			s.RunUntil(280*second - meterDelay)
			expectedMicros := billedMicros
			s.RunUntil(284 * second)
			ratio, finding := float64(s.sumReportedMicros())/float64(expectedMicros), findFinding(s.buildStatus(), "meter_doubtful")
			if ratio < 1 || ratio > test.maxRatio || finding == nil {
				t.Errorf("the reported spend is %.3f times the bill, with the finding %v; expected 1 to %v times, with meter_doubtful", ratio, finding, test.maxRatio)
			}
			s.requirePromises()
		})
	}
}

func TestFeeSendsViewersToTheOtherProviders(t *testing.T) {
	t.Parallel()
	world := newContractScenario(150*time.Second, 0.002, 0.002, 0.002)
	world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 1.5}
	world.Topology.Providers[0].Contract.PricePer10kRequests = testFee
	s := startSystem(t, world, engine.Options{})
	s.RunUntil(120 * second)
	if share := computeShare(s.measureRates(150*second), 0); share > 0.05 {
		t.Errorf("the only provider with a fee has a share of %.2f, expected at most 0.05", share)
	}
	s.requirePromises()
}
