package dispatch

import (
	"math/rand/v2"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// These factors on a PoP's weight rank the fallbacks. Each outweighs the ones before it.
const (
	remoteFallbackFactor       = 1e-3
	sameProviderFallbackFactor = 1e-6
	impairedFallbackFactor     = 1e-12
	failingFallbackFactor      = 1e-24
)

// ListFallbacks returns first and then the session's fallbacks. Players take a fallback without asking, so a premium PoP
// is never one. Each is drawn in proportion to its capacity, with which its headroom scales, so that a failing PoP's
// viewers spread over the others. The draws depend only on session, which keeps the list stable between polls. The
// result is never empty. current may be nil. Unless allowsUngated is set, all fallbacks have a gate.
func (d *Dispatcher) ListFallbacks(now clock.Millis, session uint64, cohort topology.CohortID, current *message.Lease, first topology.PopID, allowsUngated bool) player.Pathways {
	var pathways player.Pathways
	pathways.Add(first)
	candidates := d.settings.Topology.Regions[cohort.Region()].Pops
	d.weighFallbacks(now, cohort, current, allowsUngated)
	previousProvider := -1
	if first != topology.NoPop {
		d.fallbackWeights[first] = 0
		previousProvider = d.pops[first].Provider
	}
	random := rand.NewPCG(session, session)
	for len(pathways.List()) < player.MaxPathwayCount {
		pop := d.drawFallback(candidates, previousProvider, float64(convertToUniform(random.Uint64())))
		if pop == topology.NoPop {
			break
		}
		pathways.Add(pop)
		d.fallbackWeights[pop] = 0
		previousProvider = d.pops[pop].Provider
	}
	if len(pathways.List()) == 0 {
		pathways.Add(candidates[session%uint64(len(candidates))])
	}
	return pathways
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
	// A cohort of another edge has no links here.
	var links []link
	if isps := d.regions[cohort.Region()].isps; cohort.ISP() < len(isps) {
		links = isps[cohort.ISP()].links
	}
	for _, pop := range d.settings.Topology.Regions[cohort.Region()].Pops {
		view := &d.pops[pop]
		weight := view.roundedCapacity
		switch {
		case view.Premium || view.Gate == "" && !allowsUngated || !d.settings.IsPopAllowed(now, cohort, pop):
			weight = 0
		case view.isFailing:
			weight *= failingFallbackFactor
		case links != nil && links[view.Provider].isImpaired(now):
			weight *= impairedFallbackFactor
		}
		if view.Region != cohort.Region() {
			weight *= remoteFallbackFactor
		}
		d.fallbackWeights[pop] = weight
	}
	for index := range current.GetHints().GetPathCosts() {
		if float64(lease.GetPathCost(current, index)) > max(d.parameters.ImpairedCost/2, escapeGain) && index < len(current.Pops) {
			d.fallbackWeights[current.Pops[index]] *= impairedFallbackFactor
		}
	}
}

// drawFallback returns the candidate at the share uniform of the summed weights, or topology.NoPop if none has a weight.
func (d *Dispatcher) drawFallback(candidates []topology.PopID, avoidedProvider int, uniform float64) topology.PopID {
	pops := d.settings.Topology.Pops
	getWeight := func(pop topology.PopID) float64 {
		if pops[pop].Provider == avoidedProvider {
			return sameProviderFallbackFactor * d.fallbackWeights[pop]
		}
		return d.fallbackWeights[pop]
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
