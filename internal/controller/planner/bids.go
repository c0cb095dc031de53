package planner

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

// As the demand grows, the mean load of a PoP levels off at maxUtilization. saturationExponent is how abruptly.
const (
	maxUtilization     = 0.9
	saturationExponent = 6
)

// buildCapacityBids returns a bid for each path, in the order of s.paths.
func (s *shardState) buildCapacityBids() []*message.CapacityBid {
	bids := make([]*message.CapacityBid, len(s.paths))
	for index := range s.paths {
		p := &s.paths[index]
		bids[index] = &message.CapacityBid{Pop: uint32(p.pop), OldestMs: s.Summary.OldestMs, ReachViewers: s.getOwnReach(p)}
		if p.isLimitedByCapacity(s.topKbps) {
			bids[index].TargetKbps = float32(p.plan.targetKbps)
		}
	}
	return bids
}

// isLimitedByCapacity reports whether the target of p is clearly below both topKbps and the budget's ceiling.
func (p *path) isLimitedByCapacity(topKbps float64) bool {
	return p.plan.targetKbps < min(topKbps, 0.75*p.budgetKbps)
}

// buildSpendBid returns the shard's billed bitrate, at the lowest price, for each target on the bitrate grid at which
// it can change. The curve is the mean over the sizes of future segments, since one target should last a whole window.
func (s *shardState) buildSpendBid() *message.SpendBid {
	bid := &message.SpendBid{Shard: uint32(s.id), OldestMs: s.Summary.OldestMs, ViewerCount: s.viewerCount}
	tiers := s.listPriceTiers()
	sizeFactors := s.sizes.listQuantiles()
	weight := s.viewerCount * (1 + s.topology.GetMainChannel().Encoding.OverheadRatio) / float64(len(sizeFactors))
	// A target is a bitrate at the lowest price of any region, so the one that pays for the top rung here may be beyond the grid.
	last := int(math.Ceil(topology.ConvertKbpsToGridPosition(max(tiers[len(tiers)-1].priceRatio, 2) * s.topKbps)))
	var spendKbps float64
	for point := int(topology.FindGridPosition(s.lowestKbps)); point <= last; point++ {
		targetKbps, meanKbps := topology.ConvertGridPositionToKbps(float64(point)), s.sumFeeKbps()
		for _, sizeFactor := range sizeFactors {
			meanKbps += weight * s.predictSpend(tiers, targetKbps, sizeFactor)
		}
		spendKbps = max(spendKbps, meanKbps)
		bid.TargetsKbps = append(bid.TargetsKbps, targetKbps)
		bid.SpendKbps = append(bid.SpendKbps, spendKbps)
	}
	predictNominalSpend := func(sizeFactor float64) float64 { return s.predictSpend(tiers, s.targetKbps, sizeFactor) / sizeFactor }
	for _, sizeFactor := range sizeFactors {
		bid.TransientKbps += weight * (predictNominalSpend(s.sizeFactor) - predictNominalSpend(sizeFactor))
	}
	return bid
}

// priceTier is the working PoPs of one price. capacityKbps counts of the remote ones only what the region uses.
type priceTier struct{ priceRatio, capacityKbps, viewerShare float64 }

// listPriceTiers returns at least one tier, in ascending order of price.
func (s *shardState) listPriceTiers() (tiers []priceTier) {
	for index := range s.paths {
		p := &s.paths[index]
		if p.isFailing() {
			continue
		}
		position, isFound := slices.BinarySearchFunc(tiers, p.priceRatio, func(t priceTier, ratio float64) int { return cmp.Compare(t.priceRatio, ratio) })
		if !isFound {
			tiers = slices.Insert(tiers, position, priceTier{priceRatio: p.priceRatio})
		}
		tiers[position].viewerShare += float64(p.totals.Viewers) / max(s.viewerCount, 1)
		if p.isLocal {
			tiers[position].capacityKbps += p.getCapacityKbps()
		} else {
			tiers[position].capacityKbps += float64(p.totals.BitrateKbps) * s.countRegionShards()
		}
	}
	if len(tiers) == 0 {
		return []priceTier{{1, math.Inf(1), 1}}
	}
	return tiers
}

// predictSpend returns the spend per viewer if the ledger's target is targetKbps. Viewers move until all get the same
// bitrate, so a tier carries what they demand at its price beyond what the cheaper tiers deliver. Moves take time, so it
// keeps at least its present viewers.
func (s *shardState) predictSpend(tiers []priceTier, targetKbps, sizeFactor float64) (spendKbps float64) {
	audioKbps := float64(s.topology.GetMainChannel().Encoding.AudioKbps)
	var costlierShare, capacityKbps, deliveredKbps float64
	for _, tier := range tiers {
		costlierShare += tier.viewerShare
	}
	for _, tier := range tiers {
		costlierShare -= tier.viewerShare
		tierCapacityKbps := tier.capacityKbps / max(s.plausibleViewers, s.viewerCount, 1)
		capacityKbps += tierCapacityKbps
		demandKbps := sizeFactor*s.demand.predictMeanKbps(max(targetKbps/tier.priceRatio, s.lowestKbps)) + audioKbps
		presentKbps := predictLoad(tier.viewerShare*demandKbps, tierCapacityKbps)
		tierKbps := max(predictLoad((1-costlierShare)*demandKbps, capacityKbps)-deliveredKbps, presentKbps)
		deliveredKbps += tierKbps
		spendKbps += tier.priceRatio * tierKbps
	}
	return spendKbps
}

// predictLoad is a smooth minimum of its arguments, since queueing lowers the targets before a PoP is full.
func predictLoad(demandKbps, capacityKbps float64) float64 {
	utilization := demandKbps / max(maxUtilization*capacityKbps, 1)
	return demandKbps / math.Pow(1+math.Pow(utilization, saturationExponent), 1.0/saturationExponent)
}
