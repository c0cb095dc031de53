package fuzz

import (
	"reflect"
	"runtime"
	"runtime/debug"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func runPlan(t *testing.T, plan *Plan) *Outcome {
	t.Helper()
	outcome, err := plan.Run(nil, nil)
	require.NoError(t, err)
	return outcome
}

// runCampaign fails the test for each of the seeds from 1 to seedCount that fails.
func runCampaign(t *testing.T, seedCount uint64) *Summary {
	t.Helper()
	defer debug.SetGCPercent(debug.SetGCPercent(GCPercent))
	summary, err := RunCampaign(t.Context(), Campaign{
		FirstSeed: 1, SeedCount: seedCount, WorkerCount: runtime.GOMAXPROCS(0), MaxFailureCount: 3, Shrinks: true,
		OnFailure: func(outcome *Outcome) { t.Error(outcome.Describe()) },
	})
	require.NoError(t, err)
	return summary
}

func TestFirstSeedsPass(t *testing.T) {
	if summary := runCampaign(t, 50); summary.SeedCount != 50 {
		t.Errorf("%d seeds ran, expected 50", summary.SeedCount)
	}
}

func TestSeedReproducesItsRun(t *testing.T) {
	for seed := range uint64(8) {
		first := runPlan(t, NewPlan(seed))
		second := runPlan(t, NewPlan(seed))
		if !reflect.DeepEqual(first.Report, second.Report) || !reflect.DeepEqual(first.Coverage, second.Coverage) {
			t.Errorf("two runs of seed %d differ:\n%s%s", seed, first.Describe(), second.Describe())
		}
	}
}

func BenchmarkSeed(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(GCPercent))
	for seed := uint64(1); b.Loop(); seed++ {
		if _, err := NewPlan(seed).Run(nil, nil); err != nil {
			b.Fatal(err)
		}
	}
}
