package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// newUngatedScenario returns an audience that mostly lacks the module, with a standard provider for each of integrations.
func newUngatedScenario(integrations ...scenario.Integration) *scenario.Scenario {
	s := newScenario(150 * time.Second)
	s.Warmup = 30 * time.Second
	s.Budget.Window = time.Hour
	s.Audience.PeakViewers = 1500
	s.Conditions = scenario.NewFieldConditions()
	s.Conditions.PlayerShares = scenario.PlayerShares{Module: 0.2, Standard: 0.6, Passive: 0.2}
	s.Conditions.Integrations = integrations
	s.Topology.Providers[2] = s.Topology.Providers[1]
	s.Topology.Providers[2].Name = "cobalt"
	s.Topology.Providers = s.Topology.Providers[:len(integrations)]
	return s
}

// runCheckingPathways fails the test if a reply lists a PoP without a gate for a player whose grant does not pay for that.
func runCheckingPathways(t *testing.T, s *scenario.Scenario) *report.Report {
	t.Helper()
	system := startSystem(t, s, engine.Options{})
	pops := s.ListPops()
	system.OnReply = append(system.OnReply, func(exchange *engine.Exchange) {
		for _, poll := range slices.Concat(exchange.Joins, exchange.Polls) {
			grant := poll.State.Ceiling
			if poll.State.Kind == player.Module || grant.Kbps == 0 || grant.CoversManifest {
				continue
			}
			if poll.State.Kind == player.Standard {
				t.Fatalf("a standard player has the grant %+v, expected one that covers its manifest", grant)
			}
			for _, pop := range poll.Pathways.List() {
				if pop != poll.Pathway && s.Conditions.GetGate(pops[pop].Provider) == "" {
					t.Fatalf("a reply lists %s with the grant %+v, expected only gated PoPs", pops[pop].Name, grant)
				}
			}
		}
	})
	return system.requirePromises()
}

func TestOneUngatedProviderCostsStockPlayersLittleBitrate(t *testing.T) {
	t.Parallel()
	result := runCheckingPathways(t, newUngatedScenario(scenario.IntegrationManaged, scenario.IntegrationManaged, scenario.IntegrationBasic))
	if kbps, moduleKbps := result.Players["passive"].MeanBitrateKbps, result.Players["module"].MeanBitrateKbps; kbps < 0.7*moduleKbps {
		t.Errorf("passive players have %.0f kbit/s, expected at least 0.7 of the modules' %.0f", kbps, moduleKbps)
	}
	// A standard player can take the ungated provider unasked, so its manifest must fit its share of the cap, which is 4,500 kbit/s.
	if kbps := result.Players["standard"].MeanBitrateKbps; kbps < 3000 {
		t.Errorf("standard players have %.0f kbit/s, expected at least 3000", kbps)
	}
	var err error
	if ratio := result.Players["standard"].MeanBitrateKbps / result.Players["module"].MeanBitrateKbps; ratio < 0.7 {
		err = fmt.Errorf("standard players have %.2f of the modules' bitrate, expected at least 0.7", ratio)
	}
	require.ExpectedFailure(t, "ungated_fallback_shortens_manifests", `standard players have 0\.[56]`, err)
}

func TestViewersLeaveTheOnlyGatedProviderWhenItFails(t *testing.T) {
	t.Parallel()
	s := newUngatedScenario(scenario.IntegrationManaged, scenario.IntegrationBasic)
	s.Topology.Providers[1].CapacityRatio = 1
	s.Events = []scenario.Event{{Type: scenario.EventPopDown, Pops: "alpha-*", At: time.Minute}}
	result := runCheckingPathways(t, s)
	if stallRatio := computeMean(result, 120, 150, getStallRatio); stallRatio > 0.01 {
		t.Errorf("the stall ratio is %.4f a minute into the outage, expected at most 0.01", stallRatio)
	}
}

// The cap pays for the shortest manifest of only some viewers, and for everyone's floor behind a gate.
func TestNoJoinIsRefusedForTheCostOfAnUngatedFallback(t *testing.T) {
	t.Parallel()
	s := newUngatedScenario(scenario.IntegrationManaged, scenario.IntegrationBasic)
	s.Topology.Providers[1].CapacityRatio = 0.1
	s.Budget.CapRatio = 0.21
	if result := runCheckingPathways(t, s); result.RefusedJoinRatio > 0.01 {
		t.Errorf("refused_join_ratio is %.3f, expected at most 0.01", result.RefusedJoinRatio)
	}
}

func TestStandardJoinersPlayOnAnUngatedPremiumPopIfNoStandardOneCanTakeThem(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*scenario.Scenario){
		"dead": func(s *scenario.Scenario) {
			s.Events = []scenario.Event{{Type: scenario.EventPopDown, Pops: "alpha-*", At: 30 * time.Second}}
		},
		"full": func(s *scenario.Scenario) { s.Topology.Providers[0].CapacityRatio = 0.02 },
	} {
		s := newUngatedScenario(scenario.IntegrationManaged, scenario.IntegrationBasic)
		s.Conditions.PlayerShares = scenario.PlayerShares{Module: 0.2, Standard: 0.8}
		s.Topology.Providers[1].Tier = config.TierPremium
		s.Topology.Providers[1].CapacityRatio = 3
		s.Budget.CapRatio = 20
		edit(s)
		system := startSystem(t, s, engine.Options{})
		pops := s.ListPops()
		premiumJoinCount := 0
		system.OnReply = append(system.OnReply, func(exchange *engine.Exchange) {
			for _, poll := range exchange.Joins {
				if path := poll.State.Path; poll.State.Kind == player.Standard && path != topology.NoPop && pops[path].Provider == 1 {
					premiumJoinCount++
				}
			}
		})
		result := system.requirePromises()
		if stallRatio := computeMean(result, 120, 150, getStallRatio); premiumJoinCount < 30 || result.RefusedJoinRatio > 0.01 || stallRatio > 0.01 {
			t.Errorf("%s: %d standard players joined on the premium PoPs, expected at least 30; refused_join_ratio is %.3f and the stall ratio %.4f, expected at most 0.01",
				name, premiumJoinCount, result.RefusedJoinRatio, stallRatio)
		}
	}
}

// A passive player reports only through its PoP, so the outage also ends its cohort's telemetry.
func TestPassiveJoinersGetAPremiumPopOnlyAfterTheDrainOfTheDeadStandardOnes(t *testing.T) {
	t.Parallel()
	for _, hasFrozenReports := range []bool{false, true} {
		s := newUngatedScenario(scenario.IntegrationBasic, scenario.IntegrationBasic)
		s.Conditions.PlayerShares = scenario.PlayerShares{Passive: 1}
		s.Audience.PeakViewers = 600
		s.Audience.MeanSession = 3 * time.Minute
		s.Topology.Providers[0].CapacityRatio = 3
		s.Topology.Providers[1].CapacityRatio = 3
		s.Topology.Providers[1].Tier = config.TierPremium
		s.Budget.CapRatio = 20
		s.Events = []scenario.Event{{Type: scenario.EventPopDown, Pops: "alpha-*", At: 30 * time.Second}}
		if hasFrozenReports {
			s.Events = append(s.Events, scenario.Event{Type: scenario.EventFrozenReports, Pops: "alpha-*", At: 29 * time.Second})
		}
		system := startSystem(t, s, engine.Options{})
		system.RunUntil(60 * second)
		pops := s.ListPops()
		var refusedCount, deadPopCount, premiumCount int
		system.OnReply = append(system.OnReply, func(exchange *engine.Exchange) {
			for _, poll := range exchange.Joins {
				switch path := poll.State.Path; {
				case path == topology.NoPop:
					refusedCount++
				case pops[path].Provider == 0:
					deadPopCount++
				default:
					premiumCount++
				}
			}
		})
		system.RunUntil(80 * second)
		if premiumCount > 0 || refusedCount+deadPopCount == 0 {
			t.Errorf("hasFrozenReports=%t: %d of %d joins got a premium PoP without telemetry", hasFrozenReports, premiumCount, premiumCount+refusedCount+deadPopCount)
		}
		system.scheduleDrain(80*second+100, clock.Hour, "alpha-*")
		system.RunUntil(90 * second)
		refusedCount, deadPopCount, premiumCount = 0, 0, 0
		system.requirePromises()
		if premiumCount <= refusedCount+deadPopCount {
			t.Errorf("hasFrozenReports=%t: after the drain, %d joins were refused, %d got a dead PoP and %d a premium one",
				hasFrozenReports, refusedCount, deadPopCount, premiumCount)
		}
	}
}
