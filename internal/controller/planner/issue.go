package planner

import (
	"cmp"
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
)

// Every changed lease is replicated and audited, so a lease changes only when its distance from the draft exceeds a
// deadband. Each of these constants is a distance of 1.
const (
	ceilingDeadband = 0.015
	weightDeadband  = 0.15
	costDeadband    = 0.1
	rateDeadband    = 0.08
)

const (
	// turnPeriod is the number of plans between two in which a small cohort's lease may change by a small distance.
	turnPeriod = 10
	// urgentDistance is the distance from which a lease changes at once.
	urgentDistance = 4.5
	// largeCohortShare is the share of a shard's viewers from which a cohort has a turn in every second plan.
	largeCohortShare = 0.03
	// ceilingStepKbps rounds ceilings, so that the leases of a batch compress well.
	ceilingStepKbps = 5
)

// issuer turns drafts into leases.
type issuer struct {
	// listed holds the indices of the paths of the lease being built.
	listed []int
}

// issueLease returns the lease for d, or nil if the current one is close enough.
func (i *issuer) issueLease(s *shardState, cohortIndex int, d *draft) *message.Lease {
	current := s.Leases[cohortIndex]
	i.listed = i.listed[:0]
	for index := range d.options {
		if d.options[index].isAllowed {
			i.listed = append(i.listed, index)
		}
	}
	if len(i.listed) == 0 {
		return nil
	}
	limitCeilings(s, cohortIndex, d)
	if !s.BudgetConfirmed {
		d.limitWeight(s, math.Max(float64(current.GetPremiumWeight())-float64(len(i.listed)), 0)/lease.TotalWeight, func(p *path) bool { return p.isPremium })
	}
	period := turnPeriod
	threshold := urgentDistance
	if s.cohortViewers[cohortIndex] >= largeCohortShare*s.viewerCount {
		period = 2
	}
	if (s.planCount+cohortIndex)%period == 0 {
		threshold = 1
	}
	if current != nil && i.measureDistance(s, cohortIndex, d) < threshold {
		return nil
	}
	return i.buildLease(s, cohortIndex, d)
}

// limitCeilings clamps the ceilings of d to the ladder and the operator's limit. Without a confirmed target bitrate they stay
// as they are, because a lowered one could not rise again.
func limitCeilings(s *shardState, cohortIndex int, d *draft) {
	current := s.Leases[cohortIndex]
	limitKbps := min(s.topKbps, float64(s.settings.GetCeilingLimit(s.Now, s.cohorts[cohortIndex])))
	for index := range d.options {
		o := &d.options[index]
		if current != nil && (!s.BudgetConfirmed || s.TargetKbps == 0) {
			heldKbps, _ := lease.FindCeiling(current, s.paths[index].pop)
			o.ceilingKbps = float64(heldKbps)
		} else {
			o.ceilingKbps = math.Round(o.ceilingKbps/ceilingStepKbps) * ceilingStepKbps
		}
		o.ceilingKbps = max(min(o.ceilingKbps, limitKbps), s.lowestKbps)
	}
}

// measureDistance returns how far the cohort's current lease is from d, in deadbands.
func (i *issuer) measureDistance(s *shardState, cohortIndex int, d *draft) float64 {
	current := s.Leases[cohortIndex]
	cells := getRow(s, s.cells, cohortIndex)
	topKbps := s.deviceTopKbps[cohortIndex%s.deviceCount]
	if len(current.Pops) != len(i.listed) {
		return math.Inf(1)
	}
	var ceilingChange, fallbackChange, weightChange, costChange float64
	for position, index := range i.listed {
		if current.Pops[position] != uint32(s.paths[index].pop) {
			return math.Inf(1)
		}
		o := &d.options[index]
		viewerShare := float64(cells[index].Viewers) / max(s.cohortViewers[cohortIndex], 1e-3)
		heldKbps := min(float64(current.CeilingsKbps[position]), topKbps)
		nextKbps := min(o.ceilingKbps, topKbps)
		change := math.Abs(nextKbps-heldKbps) / max(heldKbps, nextKbps)
		ceilingChange += viewerShare * change
		fallbackChange = max(fallbackChange, change)
		weightChange += math.Abs(o.weight-float64(current.Weights[position])/lease.TotalWeight) / 2
		costChange = max(costChange, math.Abs(o.cost-float64(lease.GetPathCost(current, position))))
	}
	var rateChange float64
	for provider, rate := range d.providerRates {
		rateChange = max(rateChange, math.Abs(rate-float64(lease.GetProviderRate(current, provider))))
	}
	// A change that affects no current viewer waits for the cohort's turn.
	deferrable := min(max(fallbackChange/(10*ceilingDeadband), rateChange/rateDeadband), 1)
	if d.reason != current.Explanation.GetReason() && max(d.reason, current.Explanation.GetReason()) > message.Reason_REASON_REBALANCE {
		deferrable = 1
	}
	return max(ceilingChange/ceilingDeadband, weightChange/weightDeadband, costChange/costDeadband, deferrable)
}

func (i *issuer) buildLease(s *shardState, cohortIndex int, d *draft) *message.Lease {
	count := len(i.listed)
	values := make([]uint32, 5*count)
	next := &message.Lease{
		Cohort: uint32(s.cohorts[cohortIndex]), Pops: values[:count:count], Weights: values[count : 2*count : 2*count],
		CeilingsKbps: values[2*count : 3*count : 3*count], Explanation: buildExplanation(s, cohortIndex, d),
		Hints: &message.DispatchHints{},
	}
	for _, rate := range d.providerRates {
		next.Hints.RatePercents = append(next.Hints.RatePercents, uint32(math.Round(100*rate)))
	}
	departures := values[3*count : 4*count : 4*count]
	costs := values[4*count:]
	var cumulativeWeight float64
	var assignedWeight uint32
	for position, index := range i.listed {
		o := &d.options[index]
		cumulativeWeight += o.weight
		next.Pops[position] = uint32(s.paths[index].pop)
		next.CeilingsKbps[position] = uint32(o.ceilingKbps)
		next.Weights[position] = uint32(math.Round(cumulativeWeight*lease.TotalWeight)) - assignedWeight
		assignedWeight += next.Weights[position]
		costs[position] = 10 * roundToUint32(o.cost*lease.CostScale/10)
		if costs[position] > 0 {
			next.Hints.PathCosts = costs
		}
		departures[position] = 1000 * uint32(o.departureRate*1e3)
		if departures[position] > 0 {
			next.Hints.DeparturePpm = departures
		}
	}
	return next
}

func buildExplanation(s *shardState, cohortIndex int, d *draft) *message.Explanation {
	best := 0
	runnerUp := -1
	for index := 1; index < len(d.options); index++ {
		if d.options[index].isBetter(&d.options[best]) {
			runnerUp = best
			best = index
		} else if runnerUp < 0 || d.options[index].isBetter(&d.options[runnerUp]) {
			runnerUp = index
		}
	}
	explanation := &message.Explanation{
		Reason: d.reason, Limit: findLimit(s, s.cohorts[cohortIndex], &s.paths[best]), BestPop: uint32(s.paths[best].pop),
		RunnerUpPop: uint32(s.paths[best].pop), ViewerCount: uint32(math.Ceil(s.cohortViewers[cohortIndex])),
	}
	if d.reason != message.Reason_REASON_STEADY {
		explanation.SubjectPop = uint32(s.paths[d.subject].pop)
	}
	if runnerUp >= 0 && !math.IsInf(d.options[runnerUp].score, -1) {
		explanation.RunnerUpPop = uint32(s.paths[runnerUp].pop)
		explanation.RunnerUpGap = roundToUint32(lease.CostScale * (d.options[best].score - d.options[runnerUp].score))
	}
	return explanation
}

// isBetter ranks options by their share of arrivals, and then by score.
func (o *option) isBetter(other *option) bool {
	return cmp.Or(cmp.Compare(o.weight, other.weight), cmp.Compare(o.score, other.score)) > 0
}

// findLimit returns the constraint that sets the ceiling of cohort on p.
func findLimit(s *shardState, cohort topology.CohortID, p *path) message.Limit {
	overrideKbps := float64(s.settings.GetCeilingLimit(s.Now, cohort))
	topKbps := s.deviceTopKbps[cohort.Device()]
	switch lowest := min(topKbps, overrideKbps, p.budgetKbps); {
	case p.isLimitedByCapacity(lowest):
		return message.Limit_LIMIT_CAPACITY
	case lowest == topKbps:
		return message.Limit_LIMIT_DEVICE
	case lowest == overrideKbps:
		return message.Limit_LIMIT_OVERRIDE
	case !s.BudgetConfirmed:
		return message.Limit_LIMIT_BUDGET_UNCONFIRMED
	default:
		return message.Limit_LIMIT_BUDGET
	}
}
