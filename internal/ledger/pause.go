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
	// gapLength is how long a further sudden loss is reserved beside the largest. It outlasts a restart of the edges.
	gapLength = 30 * clock.Second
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
	// droppedAt is the last time at which a fall of PlayingRate raised droppedRate.
	droppedAt clock.Millis
}

// newPauseTracker continues from committed, so that a fall since its round counts.
func newPauseTracker(committed *message.Pause) pauseTracker {
	return pauseTracker{Pause: committed, highestRate: committed.PlayingRate, lowestRate: committed.PlayingRate}
}

// update follows elapsed, in which arrivedRate has joined. playingRate may still lack up to recentRate of the arrivals, or have them twice.
func (p *pauseTracker) update(now, elapsed clock.Millis, playingRate, arrivedRate, recentRate float64) {
	lossRate, exposure := p.PlayingRate+arrivedRate-playingRate, p.PlayingRate*elapsed.Seconds()
	expectedRate := exposure * p.measureTurnover()
	retention := math.Exp(-float64(elapsed) / float64(suddenLength))
	p.joinedRate, p.returnedRate = retention*p.joinedRate+arrivedRate, retention*p.returnedRate
	toleratedRate := max(0, usualLossFactor*min(exposure*numeric.DivideOrZero(p.LostRate, p.RateSeconds), (1-retention)*p.joinedRate)-expectedRate)
	p.pendingRate = retention*p.pendingRate + lossRate - expectedRate
	p.pendingRate -= min(max(0, p.pendingRate-p.returnedRate), toleratedRate)
	decay := math.Exp(-float64(elapsed) / float64(departureMemory))
	p.droppedRate = max(0, decay*p.droppedRate-arrivedRate)
	p.PlayingRate, p.LostRate, p.RateSeconds = playingRate, decay*p.LostRate+lossRate, decay*p.RateSeconds+exposure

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
		if addedRate < p.pendingRate && playingRate <= p.lowestRate {
			p.droppedAt = now
		}
		p.PausedRate, p.droppedRate = p.PausedRate+addedRate, p.droppedRate+p.pendingRate-addedRate
		p.returnedRate, p.pendingRate = max(0, p.returnedRate-addedRate), 0
	case -p.pendingRate-recentRate > thresholdRate:
		removedRate := min(p.PausedRate, max(0, -p.pendingRate-p.droppedRate))
		p.PausedRate, p.returnedRate = p.PausedRate-removedRate, p.returnedRate+removedRate
		p.droppedRate, p.pendingRate = max(0, p.droppedRate+p.pendingRate), 0
	}
}

// measureTurnover returns the usual loss in one second, as a share of the playing rate. It excludes the pause with its rest below the
// threshold, since the staying of the other players would otherwise count as a return.
func (p *pauseTracker) measureTurnover() float64 {
	priorRateSeconds := max(1, p.PlayingRate) * priorTurnoverLength.Seconds()
	usualRate := max(0, p.LostRate-(1+pauseThresholdShare)*(p.PausedRate+p.droppedRate)-max(0, p.pendingRate))
	return (usualRate + priorRateSeconds/defaultSessionLength.Seconds()) / (p.RateSeconds + priorRateSeconds)
}

// measurePausedLoss returns what measureTurnover excludes.
func (p *pauseTracker) measurePausedLoss() float64 {
	return numeric.DivideOrZero(p.PausedRate+p.droppedRate, p.RateSeconds)
}

// sumReserve returns the most that is expected to return, up to maxRate.
func (p *pauseTracker) sumReserve(now clock.Millis, maxRate float64) float64 {
	rate := p.PausedRate + p.pendingRate
	if now < p.droppedAt+gapLength {
		rate += p.droppedRate
	}
	return max(0, min(rate, maxRate))
}

// scale converts all rates to other costs.
func (p *pauseTracker) scale(factor float64) {
	for _, rate := range []*float64{&p.PausedRate, &p.LostRate, &p.RateSeconds, &p.PlayingRate, &p.highestRate, &p.lowestRate, &p.pendingRate, &p.joinedRate, &p.droppedRate, &p.returnedRate} {
		*rate *= factor
	}
}

// reservePause follows countManifests. A cut makes room for the members of groups that return, so those are counted, and reserved at the
// lowest rung.
func (l *leadership) reservePause(model *spending.CostModel, now, elapsed clock.Millis, counted members, reported *message.Audience) {
	a, total := &l.audience, counted.sum()
	memberRate, memberCount := min(total.rate, a.measuredRate), total.reportedCount+total.unseenWeight
	otherRate := float64(a.measuredRate - memberRate)
	recentRate := float64(l.sumRecentArrivals())
	a.memberPause.update(now, elapsed, memberCount, float64(l.arrivals.MemberCount), numeric.DivideOrZero(recentRate*a.ManifestCount, a.ManifestRate))
	// A player that moves between the two kinds has not paused.
	otherCount := float64(reported.ManifestCount) - total.reportedCount
	pausedCount := a.memberPause.sumReserve(now, a.ManifestCount-memberCount-otherCount)
	var pausedRate float64
	if !model.FollowsGroups {
		a.pause.update(now, elapsed, otherRate, float64(l.arrivals.ManifestRate-l.arrivals.MemberRate), recentRate)
		pausedRate = a.pause.sumReserve(now, a.ManifestRate-otherRate)
	}
	a.pausedRate = min(pausedRate, a.pause.PausedRate)
	a.pausedShare = min(1, numeric.DivideOrZero(a.pausedRate, a.ManifestRate)+numeric.DivideOrZero(min(pausedCount, a.memberPause.PausedRate), a.ManifestCount))

	// At the lowest rung, no cut repays a run of large segments.
	sceneShare := min(1, numeric.DivideOrZero(sceneLength, model.Topology.Windows.Length))
	lowestRate := (memberCount + pausedCount) * counted.computeLowestRate(model) * (manifestMargin + (model.PeakFactor-1)*sceneShare)
	if pausedRate > 0 {
		otherRate = manifestMargin * (otherRate + pausedRate)
	}
	a.manifestRate = max(a.manifestRate, money.Rate(otherRate+max(float64(memberRate), lowestRate)))
}
