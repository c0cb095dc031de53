package planner

import (
	"math"

	"kiwara.example/steer/internal/config/topology"
)

// priorCurveViewers is the weight, in viewers, of the whole region's demand in that of one PoP.
const priorCurveViewers = 10

var (
	gridStep    = topology.GetGridKbps(1) / topology.GetGridKbps(0)
	gridLogStep = math.Log(gridStep)
)

// demandCurve gives the mean bitrate and QoE of a PoP's viewers as functions of the target bitrate.
type demandCurve struct {
	points [topology.GridSize]demandPoint
	// topPosition is the grid position above which the target limits almost nobody.
	topPosition float64
}

type demandPoint struct {
	// limitedShare is the share of the viewers that would play more than the point's bitrate, and limitedKbps is that
	// share times the bitrate.
	limitedShare, limitedKbps float64
	meanKbps, meanLogKbps     float64
}

// build sets c from the number of viewers who reach each grid point.
func (c *demandCurve) build(viewers *topology.GridCurve) {
	total := sumCurve(viewers)
	limitedShare := 1.0
	var reachedKbps, reachedLogKbps float64
	for index, count := range viewers {
		if limitedShare > 0.002 {
			c.topPosition = float64(index)
		}
		kbps := topology.GetGridKbps(index)
		logKbps := float64(index) * gridLogStep
		limitedShare = max(limitedShare-count/total, 0)
		reachedKbps += count / total * kbps
		reachedLogKbps += count / total * logKbps
		c.points[index] = demandPoint{limitedShare, limitedShare * kbps, reachedKbps + limitedShare*kbps, reachedLogKbps + limitedShare*logKbps}
	}
}

func sumCurve(curve *topology.GridCurve) (total float64) {
	for _, value := range curve {
		total += value
	}
	return total
}

// evaluate returns the means of the bitrate and of its logarithm, under the target at a grid position. The logarithm
// has an arbitrary offset.
func (c *demandCurve) evaluate(position float64) (meanKbps, meanLogKbps float64) {
	if position < 0 {
		position = 0
	}
	index := min(int(position), topology.GridSize-1)
	point := &c.points[index]
	// The series of exp keeps the curve smooth, or else every optimum would be a grid point.
	x := (position - float64(index)) * gridLogStep
	return point.meanKbps + point.limitedKbps*x*(1+x*(0.5+x/6)), point.meanLogKbps + point.limitedShare*x
}

// predictMeanKbps returns the mean bitrate under targetKbps.
func (c *demandCurve) predictMeanKbps(targetKbps float64) float64 {
	meanKbps, _ := c.evaluate(topology.FindGridPosition(targetKbps))
	return meanKbps
}

// findTarget returns the target at which the mean bitrate is meanKbps. Above the demand of all viewers, it grows with
// the square of the surplus.
func (c *demandCurve) findTarget(meanKbps float64) float64 {
	top := int(c.topPosition)
	for index := range top {
		if point := &c.points[index]; meanKbps < c.points[index+1].meanKbps {
			return topology.GetGridKbps(index) + max(meanKbps-point.meanKbps, 0)/point.limitedShare
		}
	}
	surplus := meanKbps / c.points[top].meanKbps
	return topology.GetGridKbps(top) * max(surplus*surplus, 1)
}

// buildDemandCurves sets the shard's demand, and that of each path from the sum of all shards' bids or, without one, from the summary.
func (s *shardState) buildDemandCurves() {
	getReach := func(p *path) []float32 {
		if reach := p.share.GetReachViewers(); len(reach) == topology.GridSize {
			return reach
		}
		return s.getOwnReach(p)
	}
	// Without any measurement, every viewer is assumed to take the top rung.
	var pooled topology.GridCurve
	pooled[int(math.Ceil(topology.FindGridPosition(s.topKbps)))] = 1e-3
	own := pooled
	for index := range s.paths {
		for point, viewers := range getReach(&s.paths[index]) {
			pooled[point] += float64(viewers)
		}
		for point, viewers := range s.getOwnReach(&s.paths[index]) {
			own[point] += float64(viewers)
		}
	}
	s.demand.build(&own)
	scale := priorCurveViewers / sumCurve(&pooled)
	for point := range pooled {
		pooled[point] *= scale
	}
	for index := range s.paths {
		viewers := pooled
		for point, count := range getReach(&s.paths[index]) {
			viewers[point] += float64(count)
		}
		s.paths[index].demand.build(&viewers)
	}
}

// getOwnReach returns the row of p in the summary's ReachViewers, or nil if the shard has no viewer there.
func (s *shardState) getOwnReach(p *path) []float32 {
	if len(s.Summary.ReachViewers) != len(s.paths)*topology.GridSize || p.totals.Viewers == 0 {
		return nil
	}
	return s.Summary.ReachViewers[p.regionIndex*topology.GridSize:][:topology.GridSize]
}
