package planner

import (
	"math"

	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
)

const (
	// slowViewerRate is the download rate, relative to its cohort's geometric mean, of the viewer whose value scores a path.
	// Only viewers slower than the mean gain from a faster provider.
	slowViewerRate = 0.6
	// maxDepartureRate bounds the expected share of a path's viewers that leave per second.
	maxDepartureRate = 0.5
	// bindingRatio is the ratio of a PoP's target to its other limits below which its capacity is named as the reason.
	bindingRatio = 0.6
	// recoveryCost applies to a PoP that has just recovered from a failure, and fades with the time constant
	// recoverySeconds. Such a PoP often fails again, and its caches are cold.
	recoveryCost    = 1
	recoverySeconds = 12
	// untriedSuspensionShare is the part of a suspension that applies to every link of an ISP with an impaired last mile.
	untriedSuspensionShare = 0.85
	// shareLimitCost applies to a provider for each unit of the shard's viewers beyond its share limit.
	shareLimitCost = 10
)

// scorePaths completes the draft of a cohort: each path's costs, score, weight and expected departures.
func (p *shardPlanner) scorePaths(cohortIndex int, d *draft) {
	s := p.state
	parameters := s.parameters
	links := p.quality.links[cohortIndex/s.deviceCount]
	device := cohortIndex % s.deviceCount
	topKbps := min(s.deviceTopKbps[device], float64(s.settings.GetCeilingLimit(s.Now, s.cohorts[cohortIndex])))
	for provider := range links {
		d.providerRates = append(d.providerRates, math.Exp(slowViewerSensitivity*links[provider].logRate))
	}
	// An impaired last mile affects the untried links too, so only sessions in trouble test them.
	var minSuspension float64
	if isLastMileImpaired(s, links) {
		d.explain(message.Reason_REASON_LAST_MILE, 0)
		for provider := range links {
			minSuspension = max(minSuspension, untriedSuspensionShare*links[provider].getSuspension(s))
		}
	}
	p.strategy.addPathCosts(s, cohortIndex, d)
	for index := range d.options {
		o := &d.options[index]
		path := &s.paths[index]
		o.cost += parameters.ImpairedCost*max(links[path.provider].getSuspension(s), minSuspension) + path.shareLimitCost
		if !o.isAllowed || path.isFailing() {
			continue
		}
		rateKbps := slowViewerRate * p.quality.deviceKbps[device] * d.providerRates[path.provider]
		if !path.isLocal {
			rateKbps *= lease.RemoteRate
		}
		price := 1/path.budgetKbps + path.smoothPrice
		kbps := min(parameters.PredictBitrate(topKbps, rateKbps), max(1/price, s.lowestKbps))
		o.score = math.Log(kbps) - price*kbps - o.cost - parameters.SumFixedCosts(!path.isLocal, path.isPremium) - s.getMeanStallCost(path)
		if path.isAdmitting() {
			o.weight = float64(path.share.CapacityKbps)
		}
	}
	d.weighByScore(parameters.Temperature)
	d.explainPaths(s, cohortIndex, links)
}

// getMeanStallCost returns the mean cost of p over the kinds of player that the shard has.
func (s *shardState) getMeanStallCost(p *path) float64 {
	moduleCost := p.plan.moduleCost + p.plan.lossCost
	switch {
	case s.moduleViewers == 0:
		return p.plan.otherCost
	case s.moduleViewers > 0.99*s.viewerCount:
		return moduleCost
	default:
		return (moduleCost + p.plan.otherCost) / 2
	}
}

// explainPaths sets the expected departures and the reason of d.
func (d *draft) explainPaths(s *shardState, cohortIndex int, links []link) {
	arrivalScore := d.computeMeanScore()
	cells := getRow(s, s.cells, cohortIndex)
	for index := range d.options {
		o := &d.options[index]
		p := &s.paths[index]
		if gain := arrivalScore - o.score - s.parameters.MinMoveGain; o.isAllowed && gain > 0 && cells[index].Viewers > 0 {
			o.departureRate = min(s.parameters.MoveRate*gain, maxDepartureRate)
			d.explain(message.Reason_REASON_REBALANCE, index)
		}
		if cells[index].Viewers == 0 && !p.isLocal {
			continue
		}
		switch {
		case p.isFailing():
			d.explain(message.Reason_REASON_POP_FAILURE, index)
		case links[p.provider].getSuspension(s) > 0:
			d.explain(message.Reason_REASON_PEERING, index)
		case p.plan.targetKbps >= bindingRatio*min(p.budgetKbps, s.topKbps):
		case p.share.GetIsDistrusted():
			d.explain(message.Reason_REASON_POP_SILENT_BROWNOUT, index)
		default:
			d.explain(message.Reason_REASON_POP_CAPACITY, index)
		}
	}
}
