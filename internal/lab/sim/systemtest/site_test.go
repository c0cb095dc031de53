package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

// newSiteScenario returns three sites, of which one has a fault of faultType from the time at on.
func newSiteScenario(duration, at time.Duration, faultType scenario.FaultType) *scenario.Scenario {
	world := newScenario(duration)
	world.Budget.CapRatio = 0.8
	world.Cluster.Edges = 3
	world.Cluster.Aggregators = 3
	fault := scenario.Fault{At: at, Type: faultType}
	for _, role := range config.Roles {
		fault.Targets = append(fault.Targets, scenario.Target{Role: role, Count: scenario.CountAll, Site: "site-c"})
	}
	world.Faults = []scenario.Fault{fault}
	return world
}

func TestLossOfASiteKeepsTheBitrateToTheEndOfTheWindow(t *testing.T) {
	for _, faultType := range []scenario.FaultType{scenario.FaultKill, scenario.FaultPartition} {
		t.Run(string(faultType), func(t *testing.T) {
			t.Parallel()
			result := startSystem(t, newSiteScenario(4*time.Minute, time.Minute, faultType), engine.Options{}).requirePromises()
			before := computeMean(result, 40, 60, getBitrate)
			last := computeMean(result, 220, 240, getBitrate)
			if last < 0.93*before || result.SpendRatio < 0.94 {
				t.Errorf("the bitrate went from %.0f to %.0f kbit/s and %.3f of the cap was spent, expected a fall below 7%% and at least 0.94",
					before, last, result.SpendRatio)
			}
		})
	}
}

func TestSilentPopBesideADeadEdgeLowersTheBitrateEvenly(t *testing.T) {
	t.Parallel()
	world := newSiteScenario(4*time.Minute, time.Minute, scenario.FaultKill)
	world.Events = []scenario.Event{{At: 30 * time.Second, Type: scenario.EventPopDown, Pops: "alpha-r01-3"}}
	result := startSystem(t, world, engine.Options{}).requirePromises()
	if middle, last := computeMean(result, 180, 200, getBitrate), computeMean(result, 220, 240, getBitrate); last < 0.9*middle {
		t.Errorf("the bitrate fell from %.0f to %.0f kbit/s toward the window's end", middle, last)
	}
}

func TestStandbyAdmitsViewersWhileASiteIsLost(t *testing.T) {
	t.Parallel()
	world := newSiteScenario(3*time.Minute, 20*time.Second, scenario.FaultKill)
	world.Faults[0].For = 90 * time.Second
	world.Audience.Curve = scenario.Curve{{At: 0, Fraction: 0.1}, {At: world.Duration, Fraction: 1}}
	s := startSystem(t, world, engine.Options{})
	indexed := s.Cluster.GetTopology()
	var duringCount, afterCount int64
	s.OnRecord = append(s.OnRecord, func(record history.Record) {
		pop, _ := indexed.FindPop(record.Pop)
		if record.Type != history.TypeArrivals || indexed.FindNode(indexed.Pops[pop].Agent).Site != "site-c" {
			return
		}
		switch at := clock.Millis(record.TimeMs); {
		case at > 30*second && at < 50*second:
			duringCount += record.Count
		case at > 120*second && at < 135*second:
			afterCount += record.Count
		}
	})
	s.requirePromises()
	if duringCount == 0 || afterCount == 0 {
		t.Errorf("the site's PoPs took %d viewers within 30 s of its loss and %d within 25 s of its return", duringCount, afterCount)
	}
}

// The ledger cannot tell the two from an isolated site that goes on serving, so the dead edge's credit is lost.
func TestDeadEdgeBesideADeadPopIsNotPaidForTwice(t *testing.T) {
	for name, event := range map[string]scenario.Event{
		"small PoP first":   {At: 30 * time.Second, Pops: "alpha-r01-3"},
		"largest PoP later": {At: 90 * time.Second, Pops: "alpha-r01-1"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := newSiteScenario(4*time.Minute, time.Minute, scenario.FaultKill)
			event.Type = scenario.EventPopDown
			world.Events = []scenario.Event{event}
			result := startSystem(t, world, engine.Options{}).requirePromises()
			before := computeMean(result, 10, 30, getBitrate)
			last := computeMean(result, 200, 240, getBitrate)
			if last < 0.85*before || result.SpendRatio < 0.89 {
				t.Errorf("the bitrate went from %.0f to %.0f kbit/s and %.3f of the cap was spent, expected a fall below 15%% and at least 0.89",
					before, last, result.SpendRatio)
			}
		})
	}
}
