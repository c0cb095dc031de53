package report

import (
	"time"

	"kiwara.example/steer/internal/lab/sim/scenario"
)

// Joins describes the viewers that joined after the warm-up.
type Joins struct {
	Count int64 `json:"count"`
	// RefusedCount is the number of joiners that were refused a path at least once.
	RefusedCount int64 `json:"refused_count"`
	// StartupCounts is indexed by the number of steps from the join to the start of playback. A joiner that never
	// starts counts with its wait until it leaves or the scenario ends.
	StartupCounts []int64 `json:"startup_counts,omitempty"`
}

// RecordStartup counts a joiner that waited for stepCount steps.
func (j *Joins) RecordStartup(stepCount int) { *growTo(&j.StartupCounts, stepCount)++ }

// Add adds other to j.
func (j *Joins) Add(other Joins) {
	j.Count += other.Count
	j.RefusedCount += other.RefusedCount
	for stepCount, count := range other.StartupCounts {
		*growTo(&j.StartupCounts, stepCount) += count
	}
}

func (j *Joins) computeStartupQuantile(quantile float64) time.Duration {
	var total, below int64
	for _, count := range j.StartupCounts {
		total += count
	}
	for stepCount, count := range j.StartupCounts {
		below += count
		if float64(below) >= quantile*float64(total) {
			return time.Duration(stepCount) * scenario.Step
		}
	}
	return 0
}
