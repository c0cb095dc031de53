package controller

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller/planner"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
)

// selectChanges returns the leases to commit. It does not trust planned: a cohort without reports of its own gets a
// hold, and a malformed lease or an upgrade without a confirmed budget leaves the current lease in force.
func selectChanges(t *topology.Topology, shard topology.ShardID, input planner.Input, planned []*message.Lease) []*message.Lease {
	var changes []*message.Lease
	for index, cohort := range t.Shards[shard].Cohorts {
		current := input.Leases[index]
		hold := input.Summary.CohortReportCounts[index] == 0
		if !hold && index < len(planned) && planned[index] != nil {
			next := planned[index]
			next.Cohort = uint32(cohort)
			next.Hold = false
			if completeLease(t, next) && (input.BudgetConfirmed || !lease.IsUpgrade(current, next)) {
				changes = append(changes, next)
				continue
			}
		}
		if current != nil && current.Hold != hold {
			changes = append(changes, repeatLease(current, hold))
		}
	}
	return changes
}

// completeLease sets the premium weight of next, and reports whether next is well formed.
func completeLease(t *topology.Topology, next *message.Lease) bool {
	if len(next.Weights) != len(next.Pops) || len(next.CeilingsKbps) != len(next.Pops) {
		return false
	}
	candidates := t.Regions[topology.CohortID(next.Cohort).Region()].Pops
	var totalWeight uint64
	next.PremiumWeight = 0
	for index, pop := range next.Pops {
		_, isCandidate := slices.BinarySearch(candidates, topology.PopID(pop))
		if !isCandidate || int(pop) >= len(t.Pops) || slices.Contains(next.Pops[:index], pop) || next.CeilingsKbps[index] == 0 {
			return false
		}
		totalWeight += uint64(next.Weights[index])
		if t.Pops[pop].Premium {
			next.PremiumWeight += next.Weights[index]
		}
	}
	return totalWeight == lease.TotalWeight
}

// buildHolds returns a hold for each of current that is not one yet.
func buildHolds(current []*message.Lease) []*message.Lease {
	var holds []*message.Lease
	for _, committed := range current {
		if committed != nil && !committed.Hold {
			holds = append(holds, repeatLease(committed, true))
		}
	}
	return holds
}

// repeatLease returns a proposal with the decision of current.
func repeatLease(current *message.Lease, hold bool) *message.Lease {
	return &message.Lease{
		Cohort: current.Cohort, Pops: current.Pops, Weights: current.Weights, CeilingsKbps: current.CeilingsKbps,
		PremiumWeight: current.PremiumWeight, Hints: current.Hints, Explanation: current.Explanation, Hold: hold,
	}
}
