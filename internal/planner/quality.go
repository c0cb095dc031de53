package planner

import (
	"math"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/lease"
	"kiwara.example/steer/internal/telemetry"
)

const (
	// remoteLogRate is the prior for ln(rate on a PoP of another region / rate on a local one).
	remoteLogRate = -0.35
	// The prior viewer counts shrink an estimate toward its parent: a device class toward the shard, an ISP toward
	// the device means, a provider toward its ISP, and a PoP toward its provider.
	devicePriorViewers   = 2
	ispPriorViewers      = 4
	providerPriorViewers = 8
	popPriorViewers      = 60
	// distancePriorViewers shrinks the measured slowness of a remote PoP toward remoteLogRate.
	distancePriorViewers = 60
	// maxLoneResidual bounds how far the log rate of a cell with one viewer counts as being from its device class. The
	// bound widens with each further viewer, so one false report cannot decide an estimate.
	maxLoneResidual = 1.3
	// toleratedErrorShare is the share of reports with errors that false reports or bad last miles explain.
	toleratedErrorShare = 0.08
	// toleratedErrorViewers keeps a few sessions from impairing a path.
	toleratedErrorViewers = 1.5
	// impairedLogRate is the rate, relative to the ISP's best provider, below which its peering is impaired.
	impairedLogRate = -1.2
	// impairedErrorShare is the share of reports with errors, beyond the tolerance, at which peering is impaired.
	impairedErrorShare = 0.03
	// suspensionPenalty is the score that a suspended path loses. It falls to 0 in the second half of the suspension.
	suspensionPenalty = 1.5
	// slowISPLogRate is the rate, relative to the shard, below which an ISP's last mile is reported as the cause.
	slowISPLogRate = -1
	// slowDeviceLogMargin makes that threshold 74% of the device's highest bitrate.
	slowDeviceLogMargin = 0.7
)

// link is the estimated quality of one path for one ISP.
type link struct {
	// logRate is ln(download rate / the mean rate of the same device class in the shard), and rate is its exponential.
	logRate, rate float64
	// errorShare is the share of reports with errors beyond the tolerance.
	errorShare float64
	// isImpaired is true if this plan's evidence blames the peering.
	isImpaired bool
	// suspendedUntil is a decision, not a measurement: a path that an ISP has left yields no more evidence, so it is
	// avoided for a fixed time and then tried again gradually.
	suspendedUntil clock.Millis
}

// evidence is the sum of reports from which a link is estimated.
type evidence struct {
	viewers, errorViewers, rateViewers, residual float64
}

func (e *evidence) add(other evidence) {
	e.viewers += other.viewers
	e.errorViewers += other.errorViewers
	e.rateViewers += other.rateViewers
	e.residual += other.residual
}

func (e *evidence) computeErrorShare() float64 {
	return max((e.errorViewers-toleratedErrorViewers)/max(e.viewers, 1)-toleratedErrorShare, 0)
}

// qualityModel separates the download rate into a device class, an ISP (the last mile), the peering of that ISP with a
// provider or PoP, and distance. It reads only healthy PoPs, since a congested one is slow for every ISP.
type qualityModel struct {
	deviceLogKbps []float64
	// links and evidence have a row for each ISP and a column for each path.
	links    []link
	evidence []evidence
	// ispLogRates is indexed like the rows.
	ispLogRates []float64
	// providerRates is indexed by ISP and then by provider, and is relative to the ISP's fastest standard provider.
	providerRates [][]float64
	// distanceLogRates is parallel to the paths.
	distanceLogRates []float64
	providers        []evidence
}

func newQualityModel(s *shardState) *qualityModel {
	q := &qualityModel{
		deviceLogKbps: make([]float64, s.deviceCount), links: make([]link, len(s.ispCells)), evidence: make([]evidence, len(s.ispCells)),
		ispLogRates:      make([]float64, s.ispCount),
		distanceLogRates: make([]float64, len(s.paths)), providers: make([]evidence, len(s.topology.Deployment.Providers)),
	}
	for range s.ispCount {
		q.providerRates = append(q.providerRates, make([]float64, len(q.providers)))
	}
	return q
}

func (q *qualityModel) update(s *shardState) {
	q.estimateDevices(s)
	q.collectEvidence(s)
	for isp := range s.ispCount {
		q.estimateLinks(s, isp)
	}
}

func (q *qualityModel) estimateDevices(s *shardState) {
	devices := make([]telemetry.Totals, s.deviceCount)
	// Without any measurement, viewers are assumed to reach the top rung.
	shard := telemetry.Totals{RateViewers: 1e-3, LogRate: 1e-3 * float32(math.Log(2*s.getTopKbps()))}
	for cohortIndex := range s.cohorts {
		for index, cell := range getRow(s, s.cells, cohortIndex) {
			if cell.RateViewers > 0 && s.paths[index].isHealthy() {
				devices[cohortIndex%s.deviceCount].Add(&cell)
				shard.Add(&cell)
			}
		}
	}
	for device, totals := range devices {
		q.deviceLogKbps[device] = float64((totals.LogRate + devicePriorViewers*shard.LogRate/shard.RateViewers) / (totals.RateViewers + devicePriorViewers))
	}
}

// collectEvidence sums each ISP's reports per path, with the device class and the distance removed from the rates.
func (q *qualityModel) collectEvidence(s *shardState) {
	clear(q.evidence)
	pathTotals := make([]evidence, len(s.paths))
	for cohortIndex := range s.cohorts {
		row, deviceLogKbps := getRow(s, q.evidence, cohortIndex/s.deviceCount), q.deviceLogKbps[cohortIndex%s.deviceCount]
		for index, cell := range getRow(s, s.cells, cohortIndex) {
			if cell.Viewers > 0 && s.paths[index].isHealthy() {
				rateViewers := float64(cell.RateViewers)
				maxResidual := rateViewers * (maxLoneResidual + max(rateViewers-1, 0)/2)
				residual := min(max(float64(cell.LogRate)-rateViewers*deviceLogKbps, -maxResidual), maxResidual)
				sample := evidence{float64(cell.Viewers), float64(cell.ErrorViewers), rateViewers, residual}
				row[index].add(sample)
				pathTotals[index].add(sample)
			}
		}
	}
	for index, total := range pathTotals {
		if s.paths[index].isLocal {
			continue
		}
		q.distanceLogRates[index] = min((total.residual+distancePriorViewers*remoteLogRate)/(total.rateViewers+distancePriorViewers), remoteLogRate/2)
		for isp := range s.ispCount {
			cell := &getRow(s, q.evidence, isp)[index]
			cell.residual -= cell.rateViewers * q.distanceLogRates[index]
		}
	}
}

func (q *qualityModel) estimateLinks(s *shardState, isp int) {
	var total evidence
	clear(q.providers)
	row := getRow(s, q.evidence, isp)
	for index, cell := range row {
		total.add(cell)
		q.providers[s.paths[index].provider].add(cell)
	}
	ispLogRate := total.residual / (total.rateViewers + ispPriorViewers)
	getProviderLogRate := func(provider int) float64 {
		pooled := &q.providers[provider]
		return (pooled.residual + providerPriorViewers*ispLogRate) / (pooled.rateViewers + providerPriorViewers)
	}
	bestLogRate := q.compareProviders(s, isp, getProviderLogRate)
	q.ispLogRates[isp] = bestLogRate
	links := getRow(s, q.links, isp)
	for index, cell := range row {
		l, provider := &links[index], s.paths[index].provider
		logRate := (cell.residual + popPriorViewers*getProviderLogRate(provider)) / (cell.rateViewers + popPriorViewers)
		l.errorShare = (cell.viewers*cell.computeErrorShare() + popPriorViewers/4*q.providers[provider].computeErrorShare()) / (cell.viewers + popPriorViewers/4)
		// Two plans in a row must blame the peering, because a PoP's own collapse is diagnosed a moment later.
		wasImpaired := l.isImpaired
		l.isImpaired = logRate-bestLogRate < impairedLogRate || l.errorShare > impairedErrorShare
		if wasImpaired && l.isImpaired {
			l.suspendedUntil = s.Now + clock.Millis(2000*s.parameters.SuspensionSeconds)
		}
		if s.Now < l.suspendedUntil && s.paths[index].isLocal {
			q.providerRates[isp][provider] = lease.ImpairedRate
		}
		l.logRate = logRate + q.distanceLogRates[index]
		l.rate = math.Exp(l.logRate)
	}
}

// compareProviders sets the ISP's providerRates, and returns the highest log rate of a standard provider.
func (q *qualityModel) compareProviders(s *shardState, isp int, getLogRate func(provider int) float64) float64 {
	bestLogRate := getLogRate(s.paths[0].provider)
	for index := range s.paths {
		if p := &s.paths[index]; !p.isPremium && q.providers[p.provider].rateViewers > 0 {
			bestLogRate = max(bestLogRate, getLogRate(p.provider))
		}
	}
	for provider := range q.providerRates[isp] {
		q.providerRates[isp][provider] = min(max(math.Exp(getLogRate(provider)-bestLogRate), lease.ImpairedRate), 1)
	}
	return bestLogRate
}

// computePenalty returns the score that l loses to errors and to a suspension.
func (l *link) computePenalty(s *shardState) float64 {
	penalty := s.parameters.ErrorCost * l.errorShare
	if s.Now < l.suspendedUntil {
		remaining := min((l.suspendedUntil-s.Now).Seconds()/s.parameters.SuspensionSeconds, 1)
		penalty += suspensionPenalty * remaining * remaining
	}
	return penalty
}
