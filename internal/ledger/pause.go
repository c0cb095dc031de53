package ledger

import (
	"math"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// A player that only its manifest limits returns from a pause without a seat, and sends no message that tells a pause from a departure.
// So the usual loss of spend frees its money at once, and a sudden one stays reserved for maxIdleLength, in addition to the later joiners.
// The usual loss is measured from the same spend, since the sessions that report may leave at another rate, or not exist.

const (
	// suddenLength is the time within which a loss or a return must add up to pauseThresholdShare of the playing rate.
	suddenLength        = 2 * clock.Minute
	pauseThresholdShare = 0.1
	// A loss is usual up to usualLossFactor times the mean loss and the mean arrivals, because the former lags behind a rise of the turnover.
	usualLossFactor = 2
	// Until the turnover is measured, sessions last defaultSessionLength, as if priorTurnoverLength had shown that.
	defaultSessionLength = 90 * clock.Minute
	priorTurnoverLength  = 10 * clock.Second
)

// pauseTracker has the manifests that may return.
type pauseTracker struct {
	*message.Pause
	// highestRate and lowestRate are the range of PlayingRate since its last rise.
	highestRate, lowestRate float64
	// pendingRate is the recent loss beyond the usual one that is below the threshold. It is negative for a return.
	pendingRate float64
	// joinedRate sums the arrivals, with the time constant suddenLength.
	joinedRate float64
	// droppedRate is the sudden losses that PausedRate lacks and no joiner has replaced, and returnedRate its recent returns. A gap in
	// the reports, or a session that counts twice, is a loss and a return that must cancel each other.
	droppedRate, returnedRate float64
}

// update follows elapsed, in which arrivedRate has joined. playingRate may still lack up to recentRate of the arrivals.
func (p *pauseTracker) update(now, elapsed clock.Millis, playingRate, arrivedRate, recentRate float64) {
	lossRate, exposure := p.PlayingRate+arrivedRate-playingRate, p.PlayingRate*elapsed.Seconds()
	expectedRate := exposure * p.measureTurnover()
	retention := math.Exp(-float64(elapsed) / float64(suddenLength))
	p.joinedRate, p.returnedRate = retention*p.joinedRate+arrivedRate, retention*p.returnedRate
	toleratedRate := max(0, usualLossFactor*min(exposure*numeric.DivideOrZero(p.LostRate, p.RateSeconds), (1-retention)*p.joinedRate)-expectedRate)
	p.pendingRate = retention*p.pendingRate + lossRate - expectedRate
	p.pendingRate -= min(max(0, p.pendingRate), toleratedRate)
	decay := math.Exp(-float64(elapsed) / float64(departureMemory))
	p.droppedRate = max(0, decay*p.droppedRate-arrivedRate)
	// An audience that appears without arrivals, as after a restore, must not cancel the later losses.
	p.LostRate = max(decay*p.LostRate+lossRate, -pauseThresholdShare*playingRate)
	p.highestRate, p.PlayingRate, p.RateSeconds = max(p.highestRate, p.PlayingRate), playingRate, decay*p.RateSeconds+exposure

	// Where sessions are shorter than maxIdleLength, the shorter manifests of their successors soon repay a return.
	leftRate := p.PausedRate * (1 - math.Exp(-max(0, p.measureTurnover()-1/maxIdleLength.Seconds())*elapsed.Seconds()))
	p.PausedRate, p.LostRate = p.PausedRate-leftRate, p.LostRate-leftRate
	if now >= clock.Millis(p.UntilMs) {
		p.PausedRate = 0
	}

	if playingRate > min(p.highestRate, (1+pauseThresholdShare)*p.lowestRate) {
		p.highestRate, p.lowestRate = playingRate, playingRate
	}
	p.lowestRate = min(p.lowestRate, playingRate)
	switch thresholdRate := pauseThresholdShare * playingRate; {
	case p.pendingRate-recentRate > thresholdRate, p.pendingRate > recentRate && p.pendingRate <= p.returnedRate:
		// Only the largest fall counts. The sum of the losses that joiners replace would grow until nobody could join.
		addedRate := min(p.pendingRate, max(p.returnedRate, p.highestRate-playingRate-p.PausedRate))
		if addedRate > p.returnedRate {
			p.UntilMs = int64(now + maxIdleLength)
		}
		p.PausedRate, p.droppedRate = p.PausedRate+addedRate, p.droppedRate+p.pendingRate-addedRate
		p.returnedRate, p.pendingRate = max(0, p.returnedRate-addedRate), 0
	case -p.pendingRate > thresholdRate:
		removedRate := min(p.PausedRate, max(0, -p.pendingRate-p.droppedRate))
		p.PausedRate, p.returnedRate = p.PausedRate-removedRate, p.returnedRate+removedRate
		p.droppedRate, p.pendingRate = max(0, p.droppedRate+p.pendingRate), 0
	}
}

// measureTurnover returns the usual loss in one second, as a share of the playing rate. It excludes the pause, since the staying of the
// other players would otherwise count as a return.
func (p *pauseTracker) measureTurnover() float64 {
	priorRateSeconds := max(1, p.PlayingRate) * priorTurnoverLength.Seconds()
	usualRate := max(0, p.LostRate-p.PausedRate-max(0, p.pendingRate))
	return (usualRate + priorRateSeconds/defaultSessionLength.Seconds()) / (p.RateSeconds + priorRateSeconds)
}

// scale converts all rates to other costs.
func (p *pauseTracker) scale(factor float64) {
	if p.FollowsGroups {
		return
	}
	for _, rate := range []*float64{&p.PausedRate, &p.LostRate, &p.RateSeconds, &p.PlayingRate, &p.highestRate, &p.lowestRate, &p.pendingRate, &p.joinedRate, &p.droppedRate, &p.returnedRate} {
		*rate *= factor
	}
}

// reservePause follows countManifests. A cut makes room for the members of groups that return, so the tracker has only the other players.
// If there are none, it counts the members, which are reserved at the lowest rung.
func (l *leadership) reservePause(model *spending.CostModel, now, elapsed clock.Millis, counted members) {
	a, p := &l.audience, &l.audience.pause
	total := counted.sum()
	memberRate := min(total.rate, a.measuredRate)
	playingRate, arrivedRate, admittedRate := float64(a.measuredRate-memberRate), float64(l.arrivals.ManifestRate), a.ManifestRate
	// The arrivals do not say which of them are members.
	arrivedRate *= 1 - numeric.DivideOrZero(memberRate, a.measuredRate)
	unitCost := manifestMargin
	if model.FollowsGroups {
		memberRate = 0
		playingRate, arrivedRate, admittedRate = total.reportedCount+total.unseenWeight, float64(l.arrivals.ManifestCount), a.ManifestCount
		// At the lowest rung, no cut repays a run of large segments.
		sceneShare := min(1, numeric.DivideOrZero(sceneLength, model.Topology.Windows.Length))
		unitCost = counted.computeLowestRate(model) * (manifestMargin + (model.PeakFactor-1)*sceneShare)
	}
	if p.FollowsGroups != model.FollowsGroups {
		a.Pause = &message.Pause{FollowsGroups: model.FollowsGroups}
		*p = pauseTracker{Pause: a.Pause}
	}
	p.update(now, elapsed, playingRate, arrivedRate, admittedRate*numeric.DivideOrZero(float64(l.sumRecentArrivals()), a.ManifestRate))
	pausedRate := max(0, min(p.PausedRate+p.pendingRate, admittedRate-playingRate))
	a.pausedShare = numeric.DivideOrZero(min(pausedRate, p.PausedRate), admittedRate)
	if pausedRate > 0 || model.FollowsGroups {
		a.manifestRate = max(a.manifestRate, memberRate+money.Rate(unitCost*(playingRate+pausedRate)))
	}
}
