package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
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
	require.InRange(t, "bill / cap", startSystem(t, s, engine.Options{}).requirePromises().SpendRatio, 0.7, 1)
}

func TestSoldOutGroupsStayWithinTheCapInARunOfLargeSegments(t *testing.T) {
	t.Parallel()
	s := newSoldOutScenario()
	s.Conditions.MeterDelay, s.Events = 2*time.Second, nil
	require.InRange(t, "bill / cap", startSystem(t, s, engine.Options{}).requirePromises().SpendRatio, 0.7, 1)
}

func TestSoldOutGroupsBesideOtherManifestsStayWithinTheCapAfterAPause(t *testing.T) {
	t.Parallel()
	s := newSoldOutScenario()
	s.Conditions.MeterDelay = 2 * time.Second
	options := engine.Options{EditDeployment: func(d *config.Deployment) { d.Providers[1].SharedPlaylists = false }}
	require.InRange(t, "bill / cap", startSystem(t, s, options).requirePromises().SpendRatio, 0.7, 1)
}
