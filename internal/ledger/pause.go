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
	// playingRate is that of the last update. highestRate and lowestRate are its range since its last rise.
	playingRate, highestRate, lowestRate float64
	// pendingRate is the recent loss beyond the usual one that is below the threshold. It is negative for a return.
	pendingRate float64
	// joinedRate sums the arrivals, with the time constant suddenLength.
	joinedRate float64
}

// update follows elapsed, in which arrivedRate has joined. playingRate may still lack up to recentRate of the arrivals.
func (p *pauseTracker) update(now, elapsed clock.Millis, playingRate, arrivedRate, recentRate float64) {
	lossRate, exposure := p.playingRate+arrivedRate-playingRate, p.playingRate*elapsed.Seconds()
	expectedRate := exposure * p.measureTurnover()
	retention := math.Exp(-float64(elapsed) / float64(suddenLength))
	p.joinedRate = retention*p.joinedRate + arrivedRate
	toleratedRate := max(0, usualLossFactor*min(exposure*numeric.DivideOrZero(p.LostRate, p.RateSeconds), (1-retention)*p.joinedRate)-expectedRate)
	p.pendingRate = retention*p.pendingRate + lossRate - expectedRate
	p.pendingRate -= min(max(0, p.pendingRate), toleratedRate)
	decay := math.Exp(-float64(elapsed) / float64(departureMemory))
	p.playingRate, p.LostRate, p.RateSeconds = playingRate, decay*p.LostRate+lossRate, decay*p.RateSeconds+exposure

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
	if max(p.pendingRate-recentRate, -p.pendingRate) > pauseThresholdShare*playingRate {
		// Only the largest fall counts. The sum of the losses that joiners replace would grow until nobody could join.
		pausedRate := max(0, min(p.PausedRate+p.pendingRate, max(p.PausedRate, p.highestRate-playingRate)))
		if pausedRate > p.PausedRate {
			p.UntilMs = int64(now + maxIdleLength)
		}
		p.PausedRate, p.pendingRate = pausedRate, 0
	}
}

// measureTurnover returns the usual loss in one second, as a share of the playing rate. It excludes the pause, since the staying of the
// other players would otherwise count as a return.
func (p *pauseTracker) measureTurnover() float64 {
	priorRateSeconds := max(1, p.playingRate) * priorTurnoverLength.Seconds()
	usualRate := max(0, p.LostRate-p.PausedRate-max(0, p.pendingRate))
	return (usualRate + priorRateSeconds/defaultSessionLength.Seconds()) / (p.RateSeconds + priorRateSeconds)
}

// scale converts all rates to other costs.
func (p *pauseTracker) scale(factor float64) {
	if p.FollowsGroups {
		return
	}
	for _, rate := range []*float64{&p.PausedRate, &p.LostRate, &p.RateSeconds, &p.playingRate, &p.highestRate, &p.lowestRate, &p.pendingRate, &p.joinedRate} {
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
		*p, arrivedRate = pauseTracker{Pause: a.Pause, playingRate: playingRate}, 0
	}
	if now-l.startedAt <= maxRoundGap {
		// The first requests of the shards are no return.
		p.playingRate, arrivedRate = playingRate, 0
	}
	p.update(now, elapsed, playingRate, arrivedRate, admittedRate*numeric.DivideOrZero(float64(l.sumRecentArrivals()), a.ManifestRate))
	pausedRate := max(0, min(p.PausedRate+p.pendingRate, admittedRate-playingRate))
	a.pausedShare = numeric.DivideOrZero(min(pausedRate, p.PausedRate), admittedRate)
	if pausedRate > 0 || model.FollowsGroups {
		a.manifestRate = max(a.manifestRate, memberRate+money.Rate(unitCost*(playingRate+pausedRate)))
	}
}
