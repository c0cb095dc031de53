package dispatch

import (
	"math/rand/v2"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// These factors on a PoP's weight rank the fallbacks. Each outweighs the ones before it.
const (
	listedProviderFallbackFactor   = 1e-2
	otherRegionFallbackFactor      = 1e-4
	previousProviderFallbackFactor = 1e-8
	impairedFallbackFactor         = 1e-16
	failingFallbackFactor          = 1e-32
)

// remoteFallbackIndex is the position in the pathways that prefers a neighboring region. The local PoPs of all providers may share
// a site, and a player that has found two of them dead has no buffer for a third.
const remoteFallbackIndex = 2

// ListFallbacks returns first and then the session's fallbacks. Players take a fallback without asking, so all are
// standard PoPs. Each is drawn in proportion to its capacity, with which its headroom scales, so that a failing PoP's
// viewers spread over the others. The draws depend only on session, which keeps the list stable between polls. The
// result is never empty. current may be nil. Unless allowsUngated is set, all fallbacks have a gate.
func (d *Dispatcher) ListFallbacks(now clock.Millis, session uint64, cohort topology.CohortID, current *message.Lease, first topology.PopID, allowsUngated bool) player.Pathways {
	var pathways player.Pathways
	pathways.Add(first)
	candidates := d.settings.Topology.Regions[cohort.Region()].Pops
	d.weighFallbacks(now, cohort, current, allowsUngated)
	if first != topology.NoPop {
		d.fallbackWeights[first] = 0
	}
	random := rand.NewPCG(session, session)
	for len(pathways.List()) < player.MaxPathwayCount {
		pop := d.drawFallback(cohort.Region(), pathways.List(), float64(convertToUniform(random.Uint64())))
		if pop == topology.NoPop {
			break
		}
		pathways.Add(pop)
		d.fallbackWeights[pop] = 0
	}
	if len(pathways.List()) == 0 {
		pathways.Add(candidates[session%uint64(len(candidates))])
	}
	return pathways
}

// AddPremiumFallback returns pathways with a local premium PoP whose gate holds an arrival until an edge has paid for it. That comes
// last, or before the first fallback that is known not to work.
func (d *Dispatcher) AddPremiumFallback(now clock.Millis, session uint64, cohort topology.CohortID, pathways player.Pathways) player.Pathways {
	listed := pathways.List()
	for _, pop := range d.settings.Topology.Regions[cohort.Region()].Pops {
		view := &d.pops[pop]
		d.fallbackWeights[pop] = 0
		if view.Premium && view.Gate != "" && view.Region == cohort.Region() && !d.isPathAtFault(now, cohort, pop) && d.settings.IsPopAllowed(now, cohort, pop) {
			d.fallbackWeights[pop] = view.roundedCapacity
		}
	}
	premium := d.drawFallback(cohort.Region(), nil, float64(convertToUniform(rand.NewPCG(session, 0).Uint64())))
	index := 1
	for index < min(len(listed), player.MaxPathwayCount-1) && !d.isPathAtFault(now, cohort, listed[index]) {
		index++
	}
	var extended player.Pathways
	for _, pops := range [...][]topology.PopID{listed[:index], {premium}, listed[index:]} {
		for _, pop := range pops {
			extended.Add(pop)
		}
	}
	return extended
}

// RemoveClosedGates returns pathways without the fallbacks whose admission gate has no headroom now. Such a gate would
// hold a player until its timeout, so a retry on its own PoP is better, unless that is failing. The result suits only a
// player that polls for a new list.
func (d *Dispatcher) RemoveClosedGates(pathways player.Pathways) (open player.Pathways) {
	first := pathways.List()[0]
	for _, pop := range pathways.List() {
		if pop == first || !d.isGateClosed(pop) {
			open.Add(pop)
		}
	}
	if len(open.List()) == 1 && d.pops[first].isFailing {
		return pathways
	}
	return open
}

func (d *Dispatcher) isGateClosed(pop topology.PopID) bool {
	// Edges hold most of the spare bitrate as tokens, which a gate cannot use.
	const minArrivalCount = 3
	spareKbps := d.tokens.GetSpareKbps(pop)
	lacksBitrate := spareKbps >= 0 && spareKbps < minArrivalCount*int64(d.channels[0].ladder[0])
	return d.pops[pop].Gate == config.GateSelfRun && (lacksBitrate || d.tokens.GetSpareCount(pop) == 0)
}

// weighFallbacks sets d.fallbackWeights for the PoPs of the cohort's region.
func (d *Dispatcher) weighFallbacks(now clock.Millis, cohort topology.CohortID, current *message.Lease, allowsUngated bool) {
	for _, pop := range d.settings.Topology.Regions[cohort.Region()].Pops {
		view := &d.pops[pop]
		weight := view.roundedCapacity
		switch {
		case view.Premium || view.Gate == "" && !allowsUngated || !d.settings.IsPopAllowed(now, cohort, pop):
			weight = 0
		case view.isFailing:
			weight *= failingFallbackFactor
		case d.isPathAtFault(now, cohort, pop):
			weight *= impairedFallbackFactor
		}
		d.fallbackWeights[pop] = weight
	}
	for index := range current.GetHints().GetPathCosts() {
		if float64(lease.GetPathCost(current, index)) > max(d.parameters.ImpairedCost/2, escapeGain) && index < len(current.Pops) {
			d.fallbackWeights[current.Pops[index]] *= impairedFallbackFactor
		}
	}
}

// drawFallback returns the successor of listed: the PoP of region at the share uniform of the summed weights, or topology.NoPop if none
// has a weight.
func (d *Dispatcher) drawFallback(region topology.RegionID, listed []topology.PopID, uniform float64) topology.PopID {
	pops := d.settings.Topology.Pops
	candidates := d.settings.Topology.Regions[region].Pops
	getWeight := func(pop topology.PopID) float64 {
		weight := d.fallbackWeights[pop]
		if isRemote := pops[pop].Region != region; isRemote != (len(listed) == remoteFallbackIndex) {
			weight *= otherRegionFallbackFactor
		}
		hasProvider := func(other topology.PopID) bool { return pops[other].Provider == pops[pop].Provider }
		switch {
		case len(listed) > 0 && hasProvider(listed[len(listed)-1]):
			return weight * previousProviderFallbackFactor
		case slices.ContainsFunc(listed, hasProvider):
			return weight * listedProviderFallbackFactor
		default:
			return weight
		}
	}
	var total, cumulative float64
	for _, pop := range candidates {
		total += getWeight(pop)
	}
	for _, pop := range candidates {
		cumulative += getWeight(pop)
		if cumulative > uniform*total {
			return pop
		}
	}
	return topology.NoPop
}
