package planner

import (
	"math"

	"kiwara.example/steer/internal/message"
)

// spendLevelStep is the ratio of successive levels of a spend bid above the top rung.
const spendLevelStep = 1.3

// buildCapacityBids returns a bid for each path, in the order of s.paths, without the forecast counts.
func (s *shardState) buildCapacityBids() []*message.CapacityBid {
	bids := make([]*message.CapacityBid, len(s.paths))
	for index := range s.paths {
		p := &s.paths[index]
		bid := &message.CapacityBid{
			Pop: uint32(p.pop), OldestMs: s.Summary.OldestMs, ViewerCount: p.totals.Viewers,
			MeanKbps: make([]float32, len(p.meanKbps)), BudgetCeilingKbps: float32(p.budgetKbps),
		}
		for rung, kbps := range p.meanKbps {
			bid.MeanKbps[rung] = float32(kbps)
		}
		bids[index] = bid
	}
	return bids
}

// buildSpendBid returns the shard's spend as a function of the level.
func (s *shardState) buildSpendBid() *message.SpendBid {
	ladder := s.topology.Ladder
	bid := &message.SpendBid{Shard: uint32(s.id), OldestMs: s.Summary.OldestMs, ViewerCount: s.viewerCount}
	for _, kbps := range ladder {
		bid.LevelsKbps = append(bid.LevelsKbps, float64(kbps))
	}
	maxPriceRatio := 1.0
	for index := range s.paths {
		maxPriceRatio = max(maxPriceRatio, s.paths[index].priceRatio)
	}
	for level := s.getTopKbps(); level < maxPriceRatio*s.getTopKbps(); {
		level *= spendLevelStep
		bid.LevelsKbps = append(bid.LevelsKbps, level)
	}
	bid.SpendKbps = make([]float64, len(bid.LevelsKbps))
	for index := range s.paths {
		p := &s.paths[index]
		if p.totals.Viewers == 0 {
			continue
		}
		for position, level := range bid.LevelsKbps {
			ceilingKbps := min(level*p.budgetKbps/s.levelKbps, p.capacityKbps)
			meanKbps := ladder.Interpolate(p.meanKbps, ceilingKbps)
			bid.SpendKbps[position] += float64(p.totals.Viewers) * (p.priceRatio*meanKbps + s.predictOverflowSpend(p, level, meanKbps))
		}
	}
	return bid
}

// predictOverflowSpend returns the spend per viewer of p, whose mean bitrate is meanKbps, that moves to the overflow path
// would add at levelKbps. Without it, the pacer would raise the level far past the one at which those moves start.
func (s *shardState) predictOverflowSpend(p *path, levelKbps, meanKbps float64) float64 {
	if s.overflow == nil || p.isPremium || !p.isAdmitting() {
		return 0
	}
	moveCost := s.parameters.PremiumCost + s.parameters.MoveCost/s.parameters.HorizonSeconds
	ceilingKbps := min(levelKbps/s.overflow.priceRatio, s.overflow.capacityKbps) / (1 + moveCost)
	return s.overflow.priceRatio * max(s.topology.Ladder.Interpolate(p.meanKbps, ceilingKbps)-meanKbps, 0)
}

func (s *shardState) buildFigures() *message.PlanFigures {
	figures := &message.PlanFigures{LevelKbps: uint32(s.LevelKbps), ForecastError: float32(math.Round(s.forecastError*1000) / 1000)}
	for index := range s.paths {
		p := &s.paths[index]
		if p.isHealthy() && p.forecastViewers < 0.5 {
			continue
		}
		state := message.PopState_POP_STATE_UNREPORTED
		if p.share != nil {
			state = p.share.State
		}
		figures.Pops = append(figures.Pops, &message.PopFigures{
			Pop: uint32(p.pop), State: state, LevelKbps: uint32(p.share.GetLevelKbps()),
			ViewerCount: uint32(p.totals.Viewers + 0.5), ForecastViewerCount: uint32(p.forecastViewers + 0.5),
		})
	}
	return figures
}
