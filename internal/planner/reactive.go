package planner

import (
	"math"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/telemetry"
)

const (
	// minThresholdViewers is the number of viewers below which a threshold is not evaluated.
	minThresholdViewers = 8
	// minSpareShare gives a PoP just below its threshold some arrivals.
	minSpareShare = 0.005
)

// reactive moves load off a path when a measurement crosses a threshold, with hysteresis: a PoP's reported
// utilization, as in Edge Fabric, and errors, stalls and throughput per PoP and per ISP and provider, as in
// multi-CDN switches. It prefers local to remote PoPs, and the standard tier to the premium one.
type reactive struct {
	// isOverloaded and popBlockedUntil are parallel to the paths.
	isOverloaded    []bool
	popBlockedUntil []clock.Millis
	// providerBlockedUntil is indexed by ISP, then by provider.
	providerBlockedUntil [][]clock.Millis
}

func newReactive(s *shardState) *reactive {
	r := &reactive{isOverloaded: make([]bool, len(s.paths)), popBlockedUntil: make([]clock.Millis, len(s.paths))}
	for range s.ispCount {
		r.providerBlockedUntil = append(r.providerBlockedUntil, make([]clock.Millis, len(s.topology.Deployment.Providers)))
	}
	return r
}

// applyPremiumExponent sets the rivals' ceilings, which follow the same pacer as those of the predictive policy.
func applyPremiumExponent(s *shardState) {
	for index := range s.paths {
		s.paths[index].budgetKbps = s.levelKbps / math.Pow(s.paths[index].priceRatio, s.parameters.PremiumExponent)
	}
}

func getUtilization(p *path) float64 {
	if !p.isAdmitting() {
		return 0
	}
	return float64(p.share.LoadKbps / p.share.CapacityKbps)
}

func (r *reactive) prepare(s *shardState) clock.Millis {
	applyPremiumExponent(s)
	pops := make([]telemetry.Totals, len(s.paths))
	for index := range s.paths {
		utilization := getUtilization(&s.paths[index])
		r.isOverloaded[index] = utilization > s.parameters.HighUtilization || r.isOverloaded[index] && utilization > s.parameters.LowUtilization
		pops[index] = s.paths[index].totals
	}
	blockImpaired(s, pops, r.popBlockedUntil)
	providers := make([]telemetry.Totals, len(s.topology.Deployment.Providers))
	for isp, blockedUntil := range r.providerBlockedUntil {
		clear(providers)
		for index, cell := range getRow(s, s.ispCells, isp) {
			if s.Now >= r.popBlockedUntil[index] {
				providers[s.paths[index].provider].Add(&cell)
			}
		}
		blockImpaired(s, providers, blockedUntil)
	}
	return 0
}

// blockImpaired extends blockedUntil for each of groups that has too many errors or is much slower than the best.
func blockImpaired(s *shardState, groups []telemetry.Totals, blockedUntil []clock.Millis) {
	bestLogRate := math.Inf(-1)
	for _, group := range groups {
		if group.RateViewers >= minThresholdViewers {
			bestLogRate = max(bestLogRate, float64(group.LogRate/group.RateViewers))
		}
	}
	for index, group := range groups {
		isFailing := group.Viewers >= minThresholdViewers && float64((group.ErrorViewers+group.StalledViewers)/group.Viewers) > s.parameters.ErrorThreshold
		isSlow := group.RateViewers >= minThresholdViewers && float64(group.LogRate/group.RateViewers) < bestLogRate+math.Log(s.parameters.SlowRatio)
		if isFailing || isSlow {
			blockedUntil[index] = s.Now + clock.Millis(1000*s.parameters.HoldSeconds)
		}
	}
}

func (r *reactive) decide(s *shardState, cohortIndex int, d *draft) {
	parameters, bestScore := s.parameters, math.Inf(-1)
	for index := range d.options {
		o, p := &d.options[index], &s.paths[index]
		switch utilization := getUtilization(p); {
		case s.Now < r.popBlockedUntil[index]:
			o.departureRate = parameters.DepartureRate
			d.explain(message.Reason_REASON_POP_FAILURE, index)
		case s.Now < r.providerBlockedUntil[cohortIndex/s.deviceCount][p.provider]:
			o.departureRate = parameters.DepartureRate
			d.explain(message.Reason_REASON_PEERING, index)
		case r.isOverloaded[index]:
			o.departureRate = parameters.DetourGain * (1 - min(parameters.LowUtilization/utilization, 1))
			d.explain(message.Reason_REASON_POP_CAPACITY, index)
		case o.isAllowed && p.isAdmitting():
			o.score, o.weight = -float64(p.rank), max(parameters.HighUtilization-utilization, minSpareShare)*float64(p.share.CapacityKbps)
			bestScore = max(bestScore, o.score)
		}
	}
	// Arrivals go to the preferred rank, and spill into the next one as that fills.
	var spareKbps, capacityKbps float64
	for index := range d.options {
		if o := &d.options[index]; o.weight > 0 && o.score == bestScore {
			spareKbps, capacityKbps = spareKbps+o.weight, capacityKbps+float64(s.paths[index].share.CapacityKbps)
		}
	}
	hasRoom := spareKbps > (parameters.HighUtilization-parameters.LowUtilization)*capacityKbps
	for index := range d.options {
		o := &d.options[index]
		if o.weight == 0 || o.score == bestScore {
			continue
		}
		if hasRoom || s.paths[index].isPremium {
			o.weight, o.departureRate = 0, parameters.ReturnRate*computeDepartureFactor(s, &s.paths[index])
		}
	}
}

func (*reactive) finish(*shardState, []draft, []*message.CapacityBid) {}
