package planner

import "math"

const (
	// preferenceGain is the QoE that a viewer gives up for a fully preferred provider. It exceeds the usual differences between healthy
	// PoPs, and is far below the costs of an impaired link or an overload, so a contract yields to those.
	preferenceGain = 0.5
	// maxFeeCost keeps a fee below those costs too. Every floor has paid it.
	maxFeeCost = 1
)

// addContractCosts charges each path for its fee, and for what it lacks of the highest preference, since a cost cannot be negative.
func (s *shardState) addContractCosts() {
	lowestFeeKbps := math.Inf(1)
	for index := range s.paths {
		lowestFeeKbps = min(lowestFeeKbps, s.paths[index].feeKbps)
	}
	computeGain := func(p *path) float64 {
		feeCost := min((p.feeKbps-lowestFeeKbps)/s.targetKbps, maxFeeCost)
		if !s.BudgetConfirmed || !p.isLocal || !p.isAdmitting() || p.provider >= len(s.Preferences) {
			return -feeCost
		}
		// A higher price deters viewers even while money is ample. The gain makes up for that, less so as the cap lowers the ceiling.
		affordedShare := min(p.budgetKbps/s.topKbps, 1)
		priceCost := (p.priceRatio-1)*min(s.topKbps, p.budgetKbps)/s.targetKbps + feeCost
		return s.Preferences[p.provider]*(preferenceGain+affordedShare*affordedShare*priceCost) - feeCost
	}
	var highestGain float64
	for index := range s.paths {
		highestGain = max(highestGain, computeGain(&s.paths[index]))
	}
	for index := range s.paths {
		p := &s.paths[index]
		p.contractCost = highestGain - computeGain(p)
		p.plan.moduleCost += p.contractCost
		p.plan.otherCost += p.contractCost
	}
}

// sumFeeKbps returns the fees of the shard's viewers on their present paths. No target changes them.
func (s *shardState) sumFeeKbps() (total float64) {
	for index := range s.paths {
		total += float64(s.paths[index].totals.Viewers) * s.paths[index].feeKbps
	}
	return total
}
