// Package pacing finds the target bitrate at which the audience spends the rest of a budget window's money evenly.
// QoE is concave in bitrate, so a constant target is optimal.
package pacing

import (
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

const (
	// responseDelay is the mean time from issuing a target until players request segments under it.
	responseDelay = 3 * clock.Second
	// bidLag is the time from the audience that a bid describes to the audience that plays at the resulting target.
	bidLag = 8 * clock.Second
	// targetGain is the share of the way to the clearing target that one update goes.
	targetGain = 0.3
	// smoothingDivisor limits the smoothing of the target to this fraction of the time left in the window.
	smoothingDivisor = 4
	// A spend rate above overspendRatio times its target is no noise, so the smoothing is divided by overspendDivisor.
	overspendRatio   = 1.2
	overspendDivisor = 10
	// maxCorrection bounds the ratio of metered to predicted spend in both directions.
	maxCorrection = 4
	// noisyViewerCount is the audience at which the newest correction and the long-run mean have equal weight. Segments are
	// requested in bursts, so a few seconds of a small audience's meter say little.
	noisyViewerCount = 20
	// correctionUpdateCount is the time constant of that mean.
	correctionUpdateCount = 1000
)

// Input is the state of the current budget window.
type Input struct {
	Now      clock.Millis
	Topology *topology.Topology
	// Remaining is the money to spend in [From, Until).
	Remaining   money.Fractional
	From, Until clock.Millis
	// FinalLength is the last part of a window, in which a change of target is too late to correct an error.
	FinalLength clock.Millis
	// MeasuredRate is the mean spend rate in [MeasuredFrom, MeasuredUntil).
	MeasuredRate                  money.Rate
	MeasuredFrom, MeasuredUntil   clock.Millis
	ViewerCount, ViewersPerSecond float64
	// MinRate is the part of MeasuredRate that no target can lower.
	MinRate money.Rate
	// SmoothingLength is the time over which the effects of the segments' sizes average out.
	SmoothingLength clock.Millis
	// IsThrottled means that the edges grant less than the shards request.
	IsThrottled bool
	// IsRateUnknown means that the meter or the reports do not cover [MeasuredFrom, MeasuredUntil), so that MeasuredRate
	// is wrong.
	IsRateUnknown bool
}

// Status is the result of the last update.
type Status struct {
	// TargetKbps is 0 while no shard has fresh telemetry.
	TargetKbps float64
	// TargetRate is the spend rate that the target aims at, and MeasuredRate the recent actual one.
	TargetRate, MeasuredRate money.Rate
	// Correction is metered divided by predicted spend.
	Correction float64
	// ForecastSpend is the expected spend from the checkpoint to the window's end.
	ForecastSpend money.Fractional
	// ViewerCount is the current audience, and MeanViewerCount the forecast for the rest of the window.
	ViewerCount, MeanViewerCount float64
	// BidViewerCount is the audience of the shards whose demand curves are fresh.
	BidViewerCount float64
	// ForecastError is the audience that was forecast ForecastErrorHorizon ago divided by the actual one, minus 1.
	ForecastError float64
}

type issuedTarget struct {
	at   clock.Millis
	kbps float64
	// transientKbps is the sum of the bids' transients at that time.
	transientKbps float64
}

// Pacer is the ledger leader's soft state for pricing money.
type Pacer struct {
	demand demand
	// meanLogCorrection is the long-run mean of the logarithm of Status.Correction.
	meanLogCorrection float64
	// targets are the recent results, oldest first. The last one stays in effect while there are no new ones.
	targets               []issuedTarget
	errors                errorMeter
	status                Status
	oldestAt, throttledAt clock.Millis
	// steadyRate is the last target rate before the final part of a window.
	steadyRate money.Rate
}

// NewPacer returns a Pacer that continues from the previous leader's target, which is 0 if there is none.
func NewPacer(targetKbps float64) *Pacer { return &Pacer{targets: []issuedTarget{{kbps: targetKbps}}} }

// GetLastTarget returns the target that the shards last received, or 0.
func (p *Pacer) GetLastTarget() float64 { return p.targets[len(p.targets)-1].kbps }

// RecordBid replaces the demand curve of the bid's shard. It ignores a malformed curve.
func (p *Pacer) RecordBid(now clock.Millis, from topology.NodeID, bid *message.SpendBid) {
	p.demand.record(now, from, bid)
}

// GetStatus returns the result of the last update.
func (p *Pacer) GetStatus() Status { return p.status }

// Update computes the target. Call it about once a second.
func (p *Pacer) Update(input Input) {
	p.oldestAt = min(input.MeasuredFrom, input.Now-spending.GrowthPeriod-spending.RequestInterval, p.demand.selectFresh(input.Now))
	input.ViewersPerSecond = subtractNoise(input.ViewersPerSecond, input.ViewerCount)
	if input.ViewersPerSecond < 0 {
		// An edge also loses the sessions that move to a peer, and the shards those whose telemetry is lost. Only a
		// decline that both see is one of the audience.
		trend, measuredAt := p.demand.measureTrend()
		input.ViewersPerSecond = min(0, max(input.ViewersPerSecond, trend))
		p.oldestAt = min(p.oldestAt, measuredAt)
	}
	forecast := newForecast(input)
	meanFactor := forecast.computeMeanFactor(input.Until)
	p.status = Status{
		TargetRate: p.updateTargetRate(input, meanFactor), MeasuredRate: input.MeasuredRate, Correction: 1,
		ViewerCount: input.ViewerCount, MeanViewerCount: input.ViewerCount * meanFactor, BidViewerCount: p.demand.getViewerCount(),
		ForecastError: p.errors.update(input.Now, forecast),
	}
	if input.MeasuredRate > p.status.TargetRate.Scale(overspendRatio) {
		input.SmoothingLength /= overspendDivisor
	}
	expectedRate := input.MeasuredRate
	if len(p.demand.fresh) > 0 {
		unitRate := input.Topology.LowestPrice.RateAt(1)
		p.status.Correction = p.computeCorrection(input)
		spendKbps := float64(p.status.TargetRate) / float64(unitRate) / p.status.Correction / forecast.computeFactor(input.Now+bidLag)
		expectedRate = min(p.status.TargetRate, unitRate.Scale(p.status.Correction*p.demand.predictSpend(math.Inf(1))))
		p.status.TargetKbps = p.approachTarget(input, spendKbps)
		p.targets = append(p.targets, issuedTarget{input.Now, p.status.TargetKbps, p.demand.sumTransients()})
	}
	p.status.ForecastSpend = max(expectedRate, input.MinRate).Scale(meanFactor).FractionalCostOver(input.Until - input.From)
}

// approachTarget moves part of the way from the last target to the one whose predicted spend is spendKbps.
func (p *Pacer) approachTarget(input Input, spendKbps float64) float64 {
	if input.IsThrottled {
		p.throttledAt = input.Now
	}
	last := p.GetLastTarget()
	clearing := p.demand.findTarget(spendKbps)
	if last == 0 {
		return clearing
	}
	if input.MinRate > p.status.TargetRate && !input.IsRateUnknown {
		// The spend that no target can lower leaves no money.
		return p.demand.findTarget(0)
	}
	// While the sessions of a dead edge move to its peers, the measured spend first lacks them and then counts some twice.
	if input.IsRateUnknown {
		return last
	}
	// The measured spend swings with the sizes of the segments. A target that followed it would buy premium bytes in every dip.
	// Near the boundary of two windows, the rate to spend changes too fast for that smoothing.
	windows := input.Topology.Windows
	boundaryDistance := min(input.Until-input.From, input.From-windows.StartOf(windows.WindowAt(input.From)))
	slowdown := 1 + min(input.SmoothingLength, boundaryDistance/smoothingDivisor).Seconds()*targetGain
	next := last * math.Pow(clearing/last, targetGain/slowdown)
	if p.throttledAt >= input.MeasuredFrom {
		// A spend that the edges have throttled says nothing about the demand.
		return min(next, last)
	}
	// Where the curves are flat, a small surplus would multiply the target. Shards would then move viewers to premium
	// paths, whose cost appears only gradually and overshoots. So the target rises by at most the relative surplus.
	return min(next, last*max(1, spendKbps/max(1, p.demand.predictSpend(last))))
}

// updateTargetRate returns the current spend rate that uses up the remaining money. In the window's final part, the
// deviation from steadyRate is spread over that part's whole length, so that a small error causes a small change of bitrate.
func (p *Pacer) updateTargetRate(input Input, meanFactor float64) money.Rate {
	remaining := input.Remaining / money.Fractional(meanFactor)
	length := input.Until - input.From
	if p.steadyRate > 0 && length < input.FinalLength {
		remaining += p.steadyRate.FractionalCostOver(input.FinalLength - length)
		return remaining.RateOver(input.FinalLength)
	}
	p.steadyRate = remaining.RateOver(length)
	return p.steadyRate
}

// computeCorrection compares the measured rate with the current demand curves at the targets that caused it. Matching
// the dead time keeps the correction independent of the pacer's own changes.
func (p *Pacer) computeCorrection(input Input) float64 {
	for len(p.targets) > 1 && p.targets[1].at <= input.MeasuredFrom-responseDelay {
		p.targets = p.targets[1:]
	}
	var predictedKbps, count float64
	for _, target := range p.targets {
		if target.kbps > 0 && target.at < input.MeasuredUntil-responseDelay {
			predictedKbps += p.demand.predictSpend(target.kbps) + target.transientKbps
			count++
		}
	}
	if predictedKbps <= 0 || input.IsRateUnknown {
		// The viewers of the shards that have not bid yet are assumed to spend as much as the others.
		return max(1, input.ViewerCount/max(1, p.status.BidViewerCount))
	}
	ratio := float64(input.MeasuredRate) / float64(input.Topology.LowestPrice) / (predictedKbps / count)
	weight := input.ViewerCount / (input.ViewerCount + noisyViewerCount)
	deviation := weight * (math.Log(min(max(ratio, 1.0/maxCorrection), maxCorrection)) - p.meanLogCorrection)
	correction := math.Exp(p.meanLogCorrection + deviation)
	p.meanLogCorrection += deviation / correctionUpdateCount
	return correction
}

// SendPrices sends the target of the update at issuedAt to each shard leader that has bid recently.
func (p *Pacer) SendPrices(issuedAt clock.Millis, providerPreferences []float64, send role.SendFunc) {
	for shard, bid := range p.demand.bids {
		if issuedAt-bid.receivedAt <= maxBidAge {
			send(bid.bidder, &message.SpendPrice{
				Shard: uint32(shard), IssuedAtMs: int64(issuedAt), OldestMs: int64(p.oldestAt), TargetKbps: p.status.TargetKbps,
				ProviderPreferences: providerPreferences,
			})
		}
	}
}
