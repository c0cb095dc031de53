package fuzz

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
)

// GCPercent suits a process that runs campaigns: a seed allocates tens of megabytes and keeps few of them.
const GCPercent = 1600

// Campaign is a range of seeds to run.
type Campaign struct {
	FirstSeed, SeedCount         uint64
	WorkerCount, MaxFailureCount int
	// IsWholeWindow selects NewWholeWindowPlan instead of NewPlan.
	IsWholeWindow bool
	// Shrinks makes OnFailure receive the outcome of the smallest failing plan.
	Shrinks bool
	// OnFailure is never called concurrently.
	OnFailure func(*Outcome)
}

// BuildPlan returns the campaign's plan of seed.
func (c Campaign) BuildPlan(seed uint64) *Plan {
	if c.IsWholeWindow {
		return NewWholeWindowPlan(seed)
	}
	return NewPlan(seed)
}

// Summary is the result of a campaign.
type Summary struct {
	SeedCount   int
	FailedSeeds []uint64
	// Coverage is the number of seeds that reached each entry of Outcome.Coverage.
	Coverage map[string]int
}

// RunCampaign runs the seeds in parallel, until all have run, MaxFailureCount have failed, or ctx ends.
func RunCampaign(ctx context.Context, campaign Campaign) (*Summary, error) {
	summary := &Summary{Coverage: map[string]int{newPopArrival: 0}}
	for _, each := range faultTypes {
		summary.Coverage["fault: "+each.name] = 0
	}
	for _, each := range optionalFaultTypes {
		summary.Coverage["fault: "+each.name] = 0
	}
	for _, trigger := range triggers {
		summary.Coverage["trigger: "+string(trigger)] = 0
	}
	group, running := errgroup.WithContext(ctx)
	running, stop := context.WithCancel(running)
	defer stop()
	group.SetLimit(campaign.WorkerCount)
	var mutex sync.Mutex
	for offset := uint64(0); offset < campaign.SeedCount && running.Err() == nil; offset++ {
		group.Go(func() error {
			outcome, err := campaign.BuildPlan(campaign.FirstSeed+offset).Run(nil, nil)
			if err == nil && outcome.HasFailed() && campaign.Shrinks {
				outcome, err = outcome.Shrink()
			}
			if err != nil {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			summary.add(outcome)
			if outcome.HasFailed() {
				campaign.OnFailure(outcome)
			}
			if len(summary.FailedSeeds) >= campaign.MaxFailureCount {
				stop()
			}
			return nil
		})
	}
	err := errors.Join(group.Wait(), ctx.Err())
	slices.Sort(summary.FailedSeeds)
	return summary, err
}

func (s *Summary) add(outcome *Outcome) {
	s.SeedCount++
	for name := range outcome.Coverage {
		s.Coverage[name]++
	}
	if outcome.HasFailed() {
		s.FailedSeeds = append(s.FailedSeeds, outcome.Plan.Seed)
	}
}

// Format returns the coverage table and the totals.
func (s *Summary) Format() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%8s  reached\n", "seeds")
	for _, name := range slices.Sorted(maps.Keys(s.Coverage)) {
		fmt.Fprintf(&text, "%8d  %s\n", s.Coverage[name], name)
	}
	fmt.Fprintf(&text, "%d seeds ran, %d failed\n", s.SeedCount, len(s.FailedSeeds))
	return text.String()
}
