package planner

import (
	"math"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/lease"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// The prior session counts shrink an estimate toward its parent: an ISP toward its devices' means, and a provider toward
	// its ISP.
	ispPriorSessions      = 4
	providerPriorSessions = 10
	// inheritedSessions is the weight of a rate that a new leader takes from a lease.
	inheritedSessions = 50
	// slowViewerSensitivity is how much more a provider affects the log rate of a slow viewer than the mean one. Fast
	// downloads consist mostly of round trips and queueing.
	slowViewerSensitivity = 1.5
	// maxLoneResidual bounds how far the log rate of a cell with one viewer counts as being from its device class. The
	// bound widens with each further viewer, so one false report cannot decide an estimate.
	maxLoneResidual = 1.3
	// These are the time constants of a provider's rate for an ISP, and of a device class's rate.
	rateMemorySeconds   = 1800
	deviceMemorySeconds = 20
	// A link is suspended if the edges find it impaired for minImpairedViewers, and for minImpairedShare of all.
	minImpairedViewers = 2
	minImpairedShare   = 0.25
	// Errors beyond toleratedErrorShare suspend it too, since many edges may each have too few sessions to tell.
	toleratedErrorShare = 0.13
	// minIntactViewers is the number of viewers from which a link without trouble counts as intact.
	minIntactViewers = 4
)

// rateSamples is a sum of logarithmic download rates, to which each session contributes once.
type rateSamples struct{ sessionCount, sum float64 }

// add discounts r with the time constant memorySeconds, and adds the reports of one plan.
func (r *rateSamples) add(s *shardState, memorySeconds, viewers, sum float64) {
	retention := 1 - s.elapsedSeconds/memorySeconds
	sessionShare := s.elapsedSeconds / telemetry.RateSampleLength.Seconds()
	r.sessionCount = retention*r.sessionCount + sessionShare*viewers
	r.sum = retention*r.sum + sessionShare*sum
}

func (r *rateSamples) estimateMean(prior, priorSessions float64) float64 {
	return (r.sum + priorSessions*prior) / (r.sessionCount + priorSessions)
}

// link is the estimated quality of the paths between one ISP and one provider.
type link struct {
	// logRate is ln(download rate / the ISP's mean).
	logRate float64
	// samples is of ln(download rate / the device class's mean).
	samples rateSamples
	// impairedAt is the time of the last evidence of an impairment, or 0. A link that the ISP has left yields no more
	// evidence, so it is avoided for a fixed time and then tried again gradually.
	impairedAt clock.Millis
	evidence   evidence
}

// evidence is the sum of the reports of one plan from which a link is estimated.
type evidence struct {
	viewers, impairedViewers, slowViewers, errorViewers, rateViewers, residual float64
}

// qualityModel pools what the edges know about each ISP's links. It takes rates only from new sessions. The slow
// ones later leave a slow provider, which would hide most of its disadvantage.
type qualityModel struct {
	// deviceKbps is indexed by device class, and holds the geometric mean of the download rate.
	deviceKbps    []float64
	deviceSamples []rateSamples
	// links is indexed by ISP and then by provider.
	links [][]link
}

func newQualityModel(s *shardState) *qualityModel {
	q := &qualityModel{deviceKbps: make([]float64, s.deviceCount), deviceSamples: make([]rateSamples, s.deviceCount)}
	for range s.ispCount {
		q.links = append(q.links, make([]link, len(s.topology.Deployment.Providers)))
	}
	return q
}

// inheritRates starts from the rates in the current leases, since the sessions that they came from are no longer new.
func (q *qualityModel) inheritRates(s *shardState) {
	for isp, links := range q.links {
		current := s.Leases[isp*s.deviceCount]
		for provider := range min(len(links), len(current.GetHints().GetRatePercents())) {
			logRate := math.Log(float64(lease.GetProviderRate(current, provider))) / slowViewerSensitivity
			links[provider].samples = rateSamples{inheritedSessions, (inheritedSessions + providerPriorSessions) * logRate}
		}
	}
}

func (q *qualityModel) update(s *shardState) {
	if s.planCount == 1 {
		q.inheritRates(s)
	}
	deviceLogKbps := q.estimateDevices(s)
	for isp, links := range q.links {
		for provider := range links {
			links[provider].evidence = evidence{}
		}
		for device, logKbps := range deviceLogKbps {
			collectEvidence(s, getRow(s, s.cells, isp*s.deviceCount+device), logKbps, links)
		}
		estimateLinks(s, links)
	}
}

// estimateDevices sets q.deviceKbps, and returns its logarithms.
func (q *qualityModel) estimateDevices(s *shardState) []float64 {
	logKbps := make([]float64, s.deviceCount)
	for device := range logKbps {
		var viewers, sum float64
		for isp, links := range q.links {
			cells := getRow(s, s.cells, isp*s.deviceCount+device)
			for index := range cells {
				viewers += float64(cells[index].RateViewers)
				sum += float64(cells[index].LogRate) - float64(cells[index].RateViewers)*links[s.paths[index].provider].logRate
			}
		}
		q.deviceSamples[device].add(s, deviceMemorySeconds, viewers, sum)
		// Without any measurement, viewers are assumed to reach the top rung.
		const priorSessions = 1e-6
		logKbps[device] = q.deviceSamples[device].estimateMean(math.Log(3*s.topKbps), priorSessions)
		q.deviceKbps[device] = math.Exp(logKbps[device])
	}
	return logKbps
}

// collectEvidence adds one cohort's cells to its ISP's links, with the device class removed from the rates.
func collectEvidence(s *shardState, cells []telemetry.Totals, deviceLogKbps float64, links []link) {
	for index := range cells {
		cell := &cells[index]
		p := &s.paths[index]
		if cell.Viewers == 0 || p.isFailing() || p.share.GetState() == message.PopState_POP_STATE_CONGESTED {
			continue
		}
		e := &links[p.provider].evidence
		e.viewers += float64(cell.Viewers)
		e.impairedViewers += float64(cell.ImpairedViewers)
		e.errorViewers += float64(cell.ErrorViewers)
		e.slowViewers += float64(cell.SlowViewers)
		if p.isLocal {
			rateViewers := float64(cell.RateViewers)
			maxResidual := rateViewers * (maxLoneResidual + max(rateViewers-1, 0)/2)
			e.rateViewers += rateViewers
			e.residual += min(max(float64(cell.LogRate)-rateViewers*deviceLogKbps, -maxResidual), maxResidual)
		}
	}
}

func estimateLinks(s *shardState, links []link) {
	var total rateSamples
	for provider := range links {
		l := &links[provider]
		l.samples.add(s, rateMemorySeconds, l.evidence.rateViewers, l.evidence.residual)
		total.sessionCount += l.samples.sessionCount
		total.sum += l.samples.sum
	}
	ispLogRate := total.estimateMean(0, ispPriorSessions)
	bestLogRate := ispLogRate
	for provider := range links {
		bestLogRate = max(bestLogRate, links[provider].samples.estimateMean(ispLogRate, providerPriorSessions))
	}
	for provider := range links {
		l := &links[provider]
		e := &l.evidence
		if e.impairedViewers >= max(minImpairedViewers, minImpairedShare*e.viewers) || e.errorViewers > minImpairedViewers+toleratedErrorShare*e.viewers {
			l.impairedAt = s.Now
		}
		prior := ispLogRate
		if s.topology.Deployment.Providers[provider].Tier == config.TierPremium {
			// Few sessions start there, so it is assumed to be as fast as the fastest provider.
			prior = bestLogRate
		}
		l.logRate = l.samples.estimateMean(prior, providerPriorSessions) - ispLogRate
	}
}

// getSuspension returns the share of policy.Moves.ImpairedCost that applies to l.
func (l *link) getSuspension(s *shardState) float64 {
	if l.impairedAt == 0 || s.parameters.SuspensionSeconds == 0 {
		return 0
	}
	return min(max(2-(s.Now-l.impairedAt).Seconds()/s.parameters.SuspensionSeconds, 0), 1)
}

// isLastMileImpaired reports whether several of an ISP's links are impaired or slow now, and none is intact.
func isLastMileImpaired(s *shardState, links []link) bool {
	impairedCount := 0
	for provider := range links {
		l := &links[provider]
		if s.Now-l.impairedAt <= telemetry.MaxWindow || l.evidence.slowViewers >= max(minImpairedViewers, minImpairedShare*l.evidence.viewers) {
			impairedCount++
		} else if l.evidence.viewers >= minIntactViewers {
			return false
		}
	}
	return impairedCount > 1
}
