package planner

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
)

// deadTimeSeconds is the time from a viewer's arrival until a ceiling that accounts for it is in force: half a
// telemetry window, a plan, a clearing and a report interval.
const deadTimeSeconds = 6

// forecaster predicts the viewers of each path.
type forecaster struct {
	// The slices are parallel to the paths, and hold rates in viewers per second.
	arrivals, departures, joins []float64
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
