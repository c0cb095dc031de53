package planner

import (
	"math"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/player"
)

const (
	// stallCost is the QoE that a stalled viewer loses per second.
	stallCost = 30
	// sustainRatio is the rate, as a multiple of the lowest rung, below which a buffer drains.
	sustainRatio = 1.2
	// rungEfficiency is the mean ratio of a chosen rung to the rate that the player allows itself.
	rungEfficiency = 0.85
	// minPricedPressure is the demand, as a share of usable capacity, from which a PoP's price starts to rise.
	minPricedPressure = 0.85
	// leaseCeilingSlack is the ratio of a lease's ceiling to its PoP's level. The PoP's signal applies the exact
	// level at the edge, so a lease need not follow each small change.
	leaseCeilingSlack = 1.25
	// maxDepartureRate is the highest share of a path's viewers that leave per second by plan.
	maxDepartureRate = 0.25
	// maxDepartureFactor bounds the result of computeDepartureFactor.
	maxDepartureFactor = 4
)

// viewerSpread approximates the log-normal spread of download rates within a cohort, whose sigma is about 0.65.
var viewerSpread = [...]struct{ share, logFactor, factor float64 }{
	{0.15, -1.05, math.Exp(-1.05)}, {0.35, -0.33, math.Exp(-0.33)}, {0.35, 0.33, math.Exp(0.33)}, {0.15, 1.05, math.Exp(1.05)},
}

// pathPrice is what a viewer pays on one path.
type pathPrice struct {
	// ceilingKbps is the lower of the budget's and the PoP's level, within the ladder.
	ceilingKbps, logCeiling float64
	// perKbps is the QoE that one kbit/s costs in money and capacity.
	perKbps float64
	// fixedCost is the QoE that the path costs at any bitrate.
	fixedCost float64
	// stallShare is the share of viewers that the PoP cannot sustain at the lowest rung.
	stallShare float64
	// arrivalLimit is the rate of planned moves that the PoP takes, or 0 if it should get no arrivals.
	arrivalLimit float64
}

// predictive is the model-predictive strategy. It scores each path by the QoE that a viewer of the cohort gains there
// less the price of the bitrate, moves viewers whose gain over the horizon repays the move, and bids for the
// capacity and headroom that the predicted viewers will need.
type predictive struct {
	quality *qualityModel
	// prices is parallel to the paths.
	prices     []pathPrice
	forecaster forecaster
	standby    standbySelector
}

func newPredictive(s *shardState) *predictive {
	return &predictive{quality: newQualityModel(s), prices: make([]pathPrice, len(s.paths)), forecaster: newForecaster(s)}
}

func (m *predictive) prepare(s *shardState) clock.Millis {
	m.quality.update(s)
	m.standby.update(s)
	for index := range s.paths {
		p, price := &s.paths[index], &m.prices[index]
		if levelKbps := float64(p.share.GetLevelKbps()); levelKbps > 0 {
			p.capacityKbps = levelKbps
		}
		levelKbps := min(p.budgetKbps, p.capacityKbps)
		*price = pathPrice{
			ceilingKbps: min(max(levelKbps, s.getLowestKbps()), s.getTopKbps()),
			perKbps:     computePrice(s, p) * m.computeExposureFactor(s, p),
			stallShare:  max(1-p.capacityKbps/(sustainRatio*s.getLowestKbps()), 0),
		}
		if !p.isLocal {
			price.fixedCost += s.parameters.RemoteCost
		}
		if p.isPremium {
			price.fixedCost += s.parameters.PremiumCost
		}
		if p.share.GetIsStandby() && p.priceRatio < standbyPriceRatio {
			price.fixedCost += standbyCost
		}
		price.logCeiling = math.Log(price.ceilingKbps)
		if p.share.GetState() == message.PopState_POP_STATE_FAILING {
			price.stallShare = 1
		} else if p.isAdmitting() {
			price.arrivalLimit = float64(p.share.ArrivalLimit)
		}
	}
	for index := range s.paths {
		if p := &s.paths[index]; p.isPremium && p.isLocal && m.prices[index].arrivalLimit > 0 && (s.overflow == nil || p.priceRatio < s.overflow.priceRatio) {
			s.overflow = p
		}
	}
	return 0
}

// computePrice returns the QoE that one kbit/s costs on p. In equilibrium that is the reciprocal of the path's level.
// Near the top of the ladder, however, demand hardly depends on the level, so a few viewers more would make that price
// jump. The price therefore follows the PoP's pressure, which is proportional to its viewers.
func computePrice(s *shardState, p *path) float64 {
	pressure, budgetPrice := float64(p.share.GetPressure()), 1/p.budgetKbps
	fullPrice := (1 + s.parameters.PressurePrice) / min(p.budgetKbps, s.getTopKbps())
	if pressure <= 1 {
		return budgetPrice + (fullPrice-budgetPrice)*max(pressure-minPricedPressure, 0)/(1-minPricedPressure)
	}
	levelPrice := (1 + s.parameters.PressurePrice) / max(p.capacityKbps, s.getLowestKbps())
	return max(min(levelPrice, fullPrice*pressure*pressure), fullPrice)
}

// computeSurplus returns the mean of QoE less price for viewers whose median download rate is rateKbps.
func (p *pathPrice) computeSurplus(rateKbps, logRate, topKbps, logTop, lowestKbps float64) float64 {
	const reachShare = player.SafetyFactor * rungEfficiency
	ceilingKbps, logCeiling := min(p.ceilingKbps, topKbps), min(p.logCeiling, logTop)
	var surplus float64
	for _, node := range &viewerSpread {
		viewerKbps := rateKbps * node.factor
		if reachKbps := reachShare * viewerKbps; reachKbps >= ceilingKbps {
			surplus += node.share * (logCeiling - p.perKbps*ceilingKbps)
		} else {
			stallShare := max(1-viewerKbps/(sustainRatio*lowestKbps), 0)
			surplus += node.share * (logRate + node.logFactor + logReachShare - p.perKbps*reachKbps - stallCost*stallShare)
		}
	}
	return surplus - stallCost*p.stallShare - p.fixedCost
}

var logReachShare = math.Log(player.SafetyFactor * rungEfficiency)

func (m *predictive) decide(s *shardState, cohortIndex int, d *draft) {
	isp, device := cohortIndex/s.deviceCount, cohortIndex%s.deviceCount
	links, deviceLogKbps := getRow(s, m.quality.links, isp), m.quality.deviceLogKbps[device]
	deviceKbps, topKbps := math.Exp(deviceLogKbps), min(s.topKbps[device], float64(s.settings.GetCeilingLimit(s.Now, s.cohorts[cohortIndex])))
	logTop, lowestKbps := math.Log(topKbps), s.getLowestKbps()
	for index := range d.options {
		o, l, price := &d.options[index], &links[index], &m.prices[index]
		o.ceilingKbps = min(o.ceilingKbps, max(leaseCeilingSlack*s.paths[index].capacityKbps, s.paths[index].budgetKbps/4))
		if !o.isAllowed {
			continue
		}
		o.score = price.computeSurplus(deviceKbps*l.rate, deviceLogKbps+l.logRate, topKbps, logTop, lowestKbps) - l.computePenalty(s)
		o.weight = price.arrivalLimit
	}
	d.weighByScore(s.parameters.Temperature)
	m.planDepartures(s, cohortIndex, d)
	d.standbyPops = m.standby.pops
	d.providerRates = m.quality.providerRates[isp]
	// A large ISP dominates its shard's mean, so its rate is also compared with what the device can play.
	ispLogRate := m.quality.ispLogRates[isp]
	if min(ispLogRate, deviceLogKbps+ispLogRate-logTop-slowDeviceLogMargin) < slowISPLogRate &&
		(d.reason <= message.Reason_REASON_POP_CAPACITY || d.reason == message.Reason_REASON_PEERING) {
		d.explain(message.Reason_REASON_LAST_MILE, 0)
	}
}

// planDepartures sets a departure rate on each path whose viewers gain more within the horizon than a move costs.
func (m *predictive) planDepartures(s *shardState, cohortIndex int, d *draft) {
	parameters, arrivalScore := s.parameters, d.computeMeanScore()
	cells, links := getRow(s, s.cells, cohortIndex), getRow(s, m.quality.links, cohortIndex/s.deviceCount)
	for index := range d.options {
		o, p := &d.options[index], &s.paths[index]
		if gain := arrivalScore - o.score - parameters.MoveCost/parameters.HorizonSeconds; o.isAllowed && gain > 0 && cells[index].Viewers > 0 {
			o.departureRate = min(parameters.MoveGain*computeDepartureFactor(s, p)*gain*(1+gain), maxDepartureRate)
			d.explain(message.Reason_REASON_REBALANCE, index)
		}
		if cells[index].Viewers == 0 && !p.isLocal {
			continue
		}
		switch {
		case p.share.GetState() == message.PopState_POP_STATE_FAILING:
			d.explain(message.Reason_REASON_POP_FAILURE, index)
		case s.Now < links[index].suspendedUntil:
			d.explain(message.Reason_REASON_PEERING, index)
		case p.capacityKbps*leaseCeilingSlack >= min(p.budgetKbps, s.getTopKbps()):
		case p.share.IsDistrusted:
			d.explain(message.Reason_REASON_POP_SILENT_BROWNOUT, index)
		default:
			d.explain(message.Reason_REASON_POP_CAPACITY, index)
		}
	}
}

func (m *predictive) finish(s *shardState, drafts []draft, bids []*message.CapacityBid) {
	m.forecaster.limitArrivals(s, drafts, bids)
	m.forecaster.forecastViewers(s, drafts, bids)
	m.bidForHeadroom(s, bids)
}

// computeDepartureFactor returns the factor on the departure rate of p. Departures from a PoP that is priced by its
// capacity shrink their own gain. Those from one whose price limits its ceiling do so only through the destinations, so the fewer
// viewers it has, the more of them must leave.
func computeDepartureFactor(s *shardState, p *path) float64 {
	if p.priceRatio < standbyPriceRatio || min(p.capacityKbps, s.getTopKbps()) <= p.budgetKbps {
		return 1
	}
	return max(min(s.viewerCount/max(float64(p.totals.Viewers), 1)-1, maxDepartureFactor), 1)
}
