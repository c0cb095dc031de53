package oracle

import (
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// floorMargin is the multiple of everyone's floor from which a cap must refuse nobody.
	floorMargin = 1.5
	// minUsedShare is the share of what the cap can pay, or of the edges' demand if that is lower, that they must have.
	minUsedShare = 0.5
	// serviceSampleTime is the time before the deadline in which a shortage must persist.
	serviceSampleTime = 4 * clock.Second
)

// expectService checks that, at deadline, every edge hears of the ledger's rounds, the money is back in use, and no joiner lacks a
// seat that the cap pays for.
func (w *budgetWatcher) expectService(deadline clock.Millis) {
	c := w.simulation.Cluster
	refusedCount, isMoneyInUse := int64(math.MaxInt64), false
	for at := deadline - serviceSampleTime; at <= deadline; at += clock.Second {
		c.Schedule(at, func() {
			heldRate, requestedRate, waitingCount := w.sumEdges()
			affordableRate := w.computeAffordableRate(false)
			isMoneyInUse = isMoneyInUse || float64(heldRate) >= minUsedShare*float64(min(requestedRate, affordableRate))
			if _, floorRate, departedRate := w.sumLastingRates(); floorMargin*float64(floorRate+departedRate+w.receipt.GetManifestRate()) > float64(w.computeAffordableRate(true)) {
				waitingCount = 0
			}
			refusedCount = min(refusedCount, waitingCount)
			if at < deadline {
				return
			}
			w.checkConfirmations()
			if !isMoneyInUse {
				w.result.AddViolation(Liveness, "at %d ms, the edges hold a rate of %d, and could use %d", at, heldRate, min(requestedRate, affordableRate))
			}
			if refusedCount > 0 {
				w.result.AddViolation(Liveness, "at %d ms, the edges refuse %d joiners for lack of money, and the cap pays for all floors", at, refusedCount)
			}
		})
	}
}

func (w *budgetWatcher) checkConfirmations() {
	now := w.simulation.Cluster.Now()
	for _, edge := range w.edgeList {
		if roundAt := w.roundTimes[edge.terms.GetRoundAtMs()]; edge.isRunning() && now-roundAt > maxConfirmationAge {
			w.result.AddViolation(Liveness, "at %d ms, the newest round that %s has heard of is from %d ms", now, edge.process, roundAt)
		}
	}
}

// sumEdges returns what the running edges may spend in the next second and what their sessions request, both with floors and manifests,
// and the joiners that wait for a seat.
func (w *budgetWatcher) sumEdges() (heldRate, requestedRate, waitingCount int64) {
	for _, edge := range w.edgeList {
		if audience := edge.request.Audience; edge.isRunning() {
			heldRate += max(audience.PaidRate, edge.bought.getRate(w.findCurrentSecond()+1)+audience.FloorRate)
			requestedRate += audience.RequestedRate
			waitingCount += audience.WaitingCount
		}
	}
	return heldRate + w.receipt.GetManifestRate(), requestedRate + w.receipt.GetManifestRate(), waitingCount
}

// computeAffordableRate returns the highest rate that both the rest of this window and the next one pay for, with its token buckets.
// The slices of closed accounts are not available, and neither is any sold credit if excludesSold is set.
func (w *budgetWatcher) computeAffordableRate(excludesSold bool) int64 {
	now, length := w.simulation.Cluster.Now(), w.topology.Windows.Length
	taken := secondRates{w.findCurrentSecond(), make([]int64, horizonSeconds)}
	if excludesSold {
		taken = w.sumCredit(taken.first, false)
	}
	for _, accounts := range w.accounts {
		for _, a := range accounts[:max(0, len(accounts)-1)] {
			for index := range taken.rates {
				taken.rates[index] += a.getSliceRate(taken.first + unixSecond(index))
			}
		}
	}
	depth := player.GetBucketDepth(&w.topology.Channels[0])
	// Late meters make the ledger's bound of the spend, which includes the tokens, much higher than the bill.
	spent := float64(w.receipt.GetSpentBoundMicros())
	lowest := int64(math.MaxInt64)
	for window := now / length; window <= now/length+1; window++ {
		from, until := max(now, window*length), (window+1)*length
		limit, _ := w.spend.bill.getNewest().GetCap(topology.BudgetWindow(window))
		free := float64(limit) - spent - w.computeCost(taken, 0, from, until)
		lowest, spent = min(lowest, int64(money.Fractional(max(0, free)).RateOver(until-from+depth))), 0
	}
	return lowest
}
