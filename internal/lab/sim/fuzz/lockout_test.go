package fuzz

import (
	"testing"

	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestLockoutNeedsStallsWithMoneyLeftAndNoRecentFault(t *testing.T) {
	for name, c := range map[string]struct {
		stallRatio, spendRate float64
		faults                []interval
		isExpected            bool
	}{
		"lockout":       {0.3, 0.5, nil, true},
		"few stalls":    {0.01, 0.5, nil, false},
		"spent cap":     {0.3, 0.95, nil, false},
		"recent fault":  {0.3, 0.5, []interval{{19 * clock.Minute, 24 * clock.Minute}}, false},
		"earlier fault": {0.3, 0.5, []interval{{19 * clock.Minute, 20 * clock.Minute}}, true},
	} {
		series := make([]report.Sample, 3600)
		for second := range series {
			series[second].SpendRatio = c.spendRate * float64(second+1) / 3600
			if second >= 20*60 && second < 25*60 {
				series[second].StallRatio = c.stallRatio
			}
		}
		if _, _, isFound := findLockout(series, 3600, c.faults); isFound != c.isExpected {
			t.Errorf("%s: found a lockout: %t, expected %t", name, isFound, c.isExpected)
		}
	}
}
