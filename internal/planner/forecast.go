package planner

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
)

const (
	// deadTimeSeconds is the time from a viewer's arrival until a ceiling that accounts for it is in force: half a
	// telemetry window, a plan, a clearing and a report interval.
	deadTimeSeconds = 6
	// admissionSeconds is the length of an admission window.
	admissionSeconds = 10
	// headroomDelaySeconds is the time until more headroom is fully usable: the PoP's notice plus one window.
	headroomDelaySeconds = 14
	// minStandbyRegionViewers is the audience below which no session is spent on a probe.
	minStandbyRegionViewers = 300
	// standbyPriceRatio is the relative price from which a PoP is expected to be idle.
	standbyPriceRatio = 1.5
)

// forecaster predicts the viewers of each path, and the headroom that they will need.
type forecaster struct {
	// The slices are parallel to the paths, and hold rates in viewers per second.
	arrivals, departures, joins []float64
	standbyPops                 []uint32
	// pending holds earlier forecasts, which serve only to measure the forecast error.
	pending []pendingForecast
}

type pendingForecast struct {
	dueAt   clock.Millis
	viewers []float64
}

func newForecaster(s *shardState) forecaster {
	count := len(s.paths)
	return forecaster{arrivals: make([]float64, count), departures: make([]float64, count), joins: make([]float64, count)}
}

// selectStandbyPops lists the local PoPs that are too expensive for normal use. A PoP advertises its spare capacity
// divided by the mean bitrate of its viewers, so one probe at the lowest rung makes it advertise the number of
// evacuees that it can really take, since they arrive at that rung.
func (f *forecaster) selectStandbyPops(s *shardState) {
	minViewers := float64(minStandbyRegionViewers)
	if len(f.standbyPops) > 0 {
		minViewers /= 2
	}
	regionViewers := s.viewerCount * float64(len(s.topology.Regions[s.topology.Shards[s.id].Region].Shards))
	var pops []uint32
	if s.parameters.StandbyShare > 0 && s.parameters.HorizonSeconds >= headroomDelaySeconds && regionViewers >= minViewers {
		for index := range s.paths {
			if p := &s.paths[index]; p.isLocal && p.priceRatio >= standbyPriceRatio {
				pops = append(pops, uint32(p.pop))
			}
		}
	}
	if !slices.Equal(pops, f.standbyPops) {
		f.standbyPops = pops
	}
}

// sumFlows sets the mean rates of planned arrivals, planned departures and joins that drafts cause in the next seconds.
func (f *forecaster) sumFlows(s *shardState, drafts []draft, seconds float64) {
	clear(f.arrivals)
	clear(f.departures)
	clear(f.joins)
	for cohortIndex := range drafts {
		d := &drafts[cohortIndex]
		if !d.isPlanned {
			continue
		}
		var moveRate float64
		for index, cell := range getRow(s, s.cells, cohortIndex) {
			if rate := d.options[index].departureRate; rate > 0 {
				// The path empties, so the mean rate is below the initial one.
				departures := float64(cell.Viewers) * rate / (1 + rate*seconds/2)
				f.departures[index] += departures
				moveRate += departures
			}
		}
		joinRate := float64(s.Summary.JoinsPerSecond) * s.cohortViewers[cohortIndex] / max(s.viewerCount, 1)
		for index := range d.options {
			f.arrivals[index] += moveRate * d.options[index].weight
			f.joins[index] += joinRate * d.options[index].weight
		}
	}
}

// limitArrivals bids for the planned arrivals, and scales the drafts down to the shard's share of each PoP. The shares
// bound the sum over all shards, so the gain of the loop does not grow with their number.
func (f *forecaster) limitArrivals(s *shardState, drafts []draft, bids []*message.CapacityBid) {
	f.sumFlows(s, drafts, 0)
	admitted, isLimited := make([]float64, len(s.paths)), false
	for index, requested := range f.arrivals {
		bids[index].ArrivalsPerSecond, admitted[index] = float32(requested), 1
		if share := float64(s.paths[index].share.GetArrivalShare()); requested > share {
			admitted[index], isLimited = max(share/requested, 1e-3), true
		}
	}
	if !isLimited {
		return
	}
	for cohortIndex := range drafts {
		d := &drafts[cohortIndex]
		if !d.isPlanned || !slices.ContainsFunc(d.options, func(o option) bool { return o.departureRate > 0 }) {
			continue
		}
		for index := range d.options {
			d.options[index].weight *= admitted[index]
		}
		admittedShare := d.normalizeWeights()
		for index := range d.options {
			d.options[index].departureRate *= admittedShare
		}
		d.constrainWeights(s, cohortIndex)
	}
}

// forecastViewers bids for the viewers that each path will have after the dead time, so that its level falls before
// they arrive. It does not count on departures, which need tokens elsewhere.
func (f *forecaster) forecastViewers(s *shardState, drafts []draft, bids []*message.CapacityBid) {
	seconds := min(s.parameters.HorizonSeconds, deadTimeSeconds)
	f.sumFlows(s, drafts, seconds)
	forecast := pendingForecast{s.Now + clock.Millis(seconds*1000), make([]float64, len(s.paths))}
	for index := range s.paths {
		p := &s.paths[index]
		viewers := float64(p.totals.Viewers)
		p.forecastViewers = max(viewers+seconds*(f.arrivals[index]+f.joins[index]-f.departures[index]), 0)
		bids[index].ViewerCount, forecast.viewers[index] = float32(max(p.forecastViewers, viewers)), p.forecastViewers
	}
	for len(f.pending) > 0 && f.pending[0].dueAt <= s.Now {
		var totalError float64
		for index, viewers := range f.pending[0].viewers {
			totalError += math.Abs(viewers - float64(s.paths[index].totals.Viewers))
		}
		s.forecastError, f.pending = totalError/max(s.viewerCount, 1), f.pending[1:]
	}
	f.pending = append(f.pending, forecast)
}

// bidForHeadroom asks the PoPs for the headroom that stranded viewers and joiners will still lack when a change
// takes effect, and keeps the standby PoPs ready for the loss of the largest provider.
func (f *forecaster) bidForHeadroom(s *shardState, prices []pathPrice, bids []*message.CapacityBid) {
	if s.parameters.HorizonSeconds < headroomDelaySeconds {
		return
	}
	strandedCount, headroom, totalWeight := s.waitingCount, 0.0, 0.0
	providerViewers := make([]float64, len(s.topology.Deployment.Providers))
	getWeight := func(index int) float64 {
		p := &s.paths[index]
		if prices[index].stallShare > 0 || !p.isAdmitting() || p.isPremium && !s.BudgetConfirmed {
			return 0
		}
		if p.isLocal {
			return float64(p.share.CapacityKbps)
		}
		return float64(p.share.CapacityKbps) * remoteHeadroomShare
	}
	for index := range s.paths {
		p := &s.paths[index]
		strandedCount += prices[index].stallShare * float64(p.totals.Viewers)
		providerViewers[p.provider] += float64(p.totals.Viewers)
		if weight := getWeight(index); weight > 0 {
			totalWeight += weight
			headroom += float64(p.share.Headroom) * weight / float64(p.share.CapacityKbps)
		}
	}
	// The region's shards see the same headroom, and each may count on its own part.
	headroom /= float64(len(s.topology.Regions[s.topology.Shards[s.id].Region].Shards))
	neededCount := strandedCount + admissionSeconds*float64(s.Summary.JoinsPerSecond)
	for index := range s.paths {
		if neededCount > headroom && totalWeight > 0 {
			bids[index].AdmissionCount = float32(neededCount * getWeight(index) / totalWeight)
		}
		if slices.Contains(f.standbyPops, uint32(s.paths[index].pop)) {
			bids[index].StandbyCount = float32(slices.Max(providerViewers))
		}
	}
}

// remoteHeadroomShare is the part of another region's headroom that a region counts on.
const remoteHeadroomShare = 0.25
