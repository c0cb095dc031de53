package systemtest

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// newSoldOutScenario has a cap that pays for the lowest rung of about half of the viewers. The other half waits while the first pauses.
func newSoldOutScenario() *scenario.Scenario {
	s := newSharedScenario()
	s.Duration = 6 * time.Minute
	s.Audience.PeakViewers, s.Audience.MeanSession = 200, 1000*time.Hour
	s.Audience.Curve = scenario.Curve{{Fraction: 0.05}, {At: 20 * time.Second, Fraction: 0.05}, {At: time.Minute, Fraction: 1}}
	s.Conditions.PlayerShares = scenario.PlayerShares{Standard: 1}
	s.Budget = scenario.Budget{Window: 2 * time.Minute, CapRatio: 0.07}
	s.Events = []scenario.Event{{At: 150 * time.Second, For: time.Minute, Type: scenario.EventPause, Cohorts: "*/*/*", Fraction: 1}}
	return s
}

func TestSoldOutGroupsKeepTheSeatsOfAPauseThatNoMeterHasShown(t *testing.T) {
	t.Parallel()
	startSystem(t, newSoldOutScenario(), engine.Options{}).requirePromises()
}

func TestSoldOutGroupsStayWithinTheCapAfterAPause(t *testing.T) {
	t.Parallel()
	s := newSoldOutScenario()
	s.Conditions.MeterDelay = 2 * time.Second
	result, err := startSystem(t, s, engine.Options{}).oracle.Finish()
	require.NoError(t, err)
	if result.Violations.Sum() > result.Violations[checker.Budget] {
		t.Errorf("expected no violation of another promise than the budget:\n%s", result.FormatSummary())
	}
	var violation error
	if result.SpendRatio > 1 {
		violation = fmt.Errorf("the bill is %.2f of the cap", result.SpendRatio)
	}
	require.ExpectedFailure(t, "groups_at_the_lowest_rung", `the bill is 1\.`, violation)
}
