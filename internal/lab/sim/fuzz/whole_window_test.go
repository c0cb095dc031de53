package fuzz

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestWholeWindowPlansAreValidAndCoverTelevisionsWithoutGates(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(300) {
		plan := NewWholeWindowPlan(seed)
		s := plan.BuildScenario()
		require.NoError(t, s.Validate())
		if s.Budget.Window != time.Hour || s.Duration < time.Hour {
			t.Errorf("seed %d has the window %v and the duration %v", seed, s.Budget.Window, s.Duration)
		}
		for _, event := range s.Events {
			if end := event.At + event.For; end > plan.HealedAt.Duration() {
				t.Errorf("seed %d: an event ends at %v, after HealedAt %d", seed, end, plan.HealedAt)
			}
		}
		if indexes := slices.Sorted(slices.Values(plan.listFaultIndexes())); len(slices.Compact(indexes)) != len(plan.Faults) {
			t.Errorf("seed %d repeats a fault index: %v", seed, plan.listFaultIndexes())
		}
		c := s.Conditions
		seen[fmt.Sprint("televisions ", c.PlayerShares.Passive >= 0.5, ", gates ", c.GetGate(0) != "", " ", c.GetGate(1) != "")] = true
		for _, fault := range plan.Faults {
			seen[fmt.Sprint("outage ", fault.For > 5*clock.Minute)] = true
			seen[fmt.Sprint("window end ", fault.At < clock.Hour && min(fault.At+fault.For, plan.HealedAt) > clock.Hour)] = true
		}
	}
	for _, expected := range []string{
		"televisions true, gates false false", "televisions true, gates true false", "televisions true, gates true true",
		"televisions false, gates false false", "outage true", "window end true",
	} {
		if !seen[expected] {
			t.Errorf("no plan has %s", expected)
		}
	}
}
