//go:build extended

package incident

import (
	"math"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/status"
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
	countedCount, missingCount := getAffectedCount(incidents[index]), int(incidents[index].Impact.MissingCount)
	if math.Abs(float64(countedCount+missingCount-expectedCount)) > 0.1*float64(expectedCount) {
		t.Errorf("%d affected and %d missing viewers, expected %d in all", countedCount, missingCount, expectedCount)
	}
	if !slices.ContainsFunc(observers[0].view.Findings, func(f status.Finding) bool { return f.Kind == "audience_dropped" && f.ResolvedAt.IsZero() }) {
		t.Errorf("findings %+v, expected an open audience_dropped", observers[0].view.Findings)
	}
}
