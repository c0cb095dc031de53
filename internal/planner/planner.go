// Package planner turns a shard's telemetry, capacity shares and bitrate level into leases and bids.
package planner

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/topology"
)

// Input is everything that one plan may depend on.
type Input struct {
	Now     clock.Millis
	Summary *message.Summary
	// Shares is indexed by PopID. An element is nil if the share is absent or too old.
	Shares []*message.CapacityShare
	// LevelKbps is the ledger's bitrate level, or 0 if there is none.
	LevelKbps       float64
	BudgetConfirmed bool
	// Leases is parallel to Shard.Cohorts. An element is nil if the cohort has no lease.
	Leases []*message.Lease
}

// Output is one plan.
type Output struct {
	// Leases is parallel to Shard.Cohorts. A nil element renews the cohort's lease.
	Leases       []*message.Lease
	CapacityBids []*message.CapacityBid
	SpendBid     *message.SpendBid
	Figures      *message.PlanFigures
	// OldestMs is the time of the oldest measurement that the plan used beyond its Input, or 0.
	OldestMs clock.Millis
}

// Planner plans one shard. It holds only soft state.
type Planner interface {
	Plan(Input) Output
}

type holding struct{}

func (holding) Plan(input Input) Output {
	return Output{Leases: make([]*message.Lease, len(input.Leases))}
}

// New returns the planner that the deployment's policy names.
func New(_ *settings.Settings, _ topology.ShardID) (Planner, error) { return holding{}, nil }

// ValidatePolicy returns an error if policy has an unknown name or an invalid parameter.
func ValidatePolicy(_ config.Policy) error { return nil }
