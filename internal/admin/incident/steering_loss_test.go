//go:build extended

package incident

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

func TestIncidentCountsThePlayersThatReachNoEdge(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse("test.yaml", []byte(smallScenario+`
duration: 170s
events:
  - {at: 30s, type: steering_loss, cohorts: "*/*/*", fraction: 0.5}
  - {at: 120s, type: pop_down, pops: bravo-r01-1}`))
	require.NoError(t, err)
	var expectedCount int
	_, observers := observeLedgers(t, s, func(elapsed time.Duration, simulation *engine.Simulation, _ []*ledgerObserver) {
		if failure := s.Events[1]; elapsed == failure.At {
			expectedCount = countSelectedViewers(simulation, failure)
		}
	})
	incidents := observers[0].listIncidents()
	index := slices.IndexFunc(incidents, func(incident Incident) bool { return incident.hasName("bravo-r01-1") })
	if index < 0 {
		t.Fatalf("incidents %+v, expected one about bravo-r01-1", incidents)
	}
	var violation error
	if count := getAffectedCount(incidents[index]); float64(count) < 0.9*float64(expectedCount) {
		violation = fmt.Errorf("%d affected viewers, expected %d", count, expectedCount)
	}
	require.ExpectedFailure(t, "unreachable-players-uncounted", violation)
}
