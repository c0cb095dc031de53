package ledger

import (
	"slices"
	"sort"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// groupSpendShare is the part of an equal share that the mean member spends. The rest pays for the seats of joiners.
	groupSpendShare = 0.92
	// groupGrowthLength is how long the groups leave room for the present growth of the audience. A cut frees its money within that time.
	groupGrowthLength = 15 * clock.Second
)

// groupRates has the fields of BudgetTerms for the ceiling groups.
type groupRates struct {
	targetRate, maxRate, fundedRate money.Rate
}

// fundedRaise is the money for the raises that the round at roundAt has permitted.
type fundedRaise struct {
	roundAt clock.Millis
	// manifestRate bounds the audience's after those raises. It includes the later arrivals.
	manifestRate money.Rate
}

// holdRaises keeps the raises that a shard may still make, or has made without telling this leader, and sets RaisedRate.
func (l *leadership) holdRaises(t *topology.Topology, now clock.Millis) {
	acknowledgedAt := now
	for shard := range topology.ShardID(len(t.Shards)) {
		if listed := l.getListedRates(shard); len(listed) > 0 {
			acknowledgedAt = min(acknowledgedAt, clock.Millis(listed[0].RoundAtMs))
		} else if t.Regions[t.Shards[shard].Region].HasSharedPlaylists {
			acknowledgedAt = 0
		}
	}
	l.raises = slices.DeleteFunc(l.raises, func(raise fundedRaise) bool {
		return raise.roundAt < max(acknowledgedAt, now-spending.ConfirmationTimeout-spending.MaxRequestAge)
	})
	l.audience.RaisedRate = 0
	for index := range l.raises {
		l.raises[index].manifestRate += money.Rate(l.arrivals.ManifestRate)
		l.audience.RaisedRate = max(l.audience.RaisedRate, int64(l.raises[index].manifestRate))
	}
}

// getListedRates returns nil until shard has sent any.
func (l *leadership) getListedRates(shard topology.ShardID) []*message.ListedRates {
	if int(shard) >= len(l.shards) {
		return nil
	}
	return l.shards[shard].listed
}

// fundGroups issues the rates of the groups, and returns what the raises that they permit add to the audience. totals is all liabilities.
func (l *leadership) fundGroups(state *State, now clock.Millis, totals []spending.Schedule) (rates groupRates, addedRate money.Rate) {
	s, a := &l.settlement, &l.audience
	total := s.members.sum()
	if l.unfundedRate = 0; total.topRate == 0 {
		return groupRates{}, 0
	}
	forecastCount := l.forecastViewerCount(now, state.model, l.measureGroupGrowth()*groupGrowthLength.Seconds(), 0)
	if total.count < 1 {
		// An audience can appear faster than a cut takes effect.
		forecastCount = max(forecastCount, float64(state.model.ExpectedViewerCount))
	}
	current := &s.budgets[0]
	capRate := min(l.computeAffordableRate(state, now), max(0, current.getFreeMoney()).RateOver(current.until-current.from))
	limit, target := state.GetSettings().GetCap(current.window)
	targetRate := capRate.Scale(numeric.DivideOrZero(target, limit))
	// The members that may count twice cause no cut, and permit no raise.
	lastingWeight := max(0, total.weight-l.meter.measureDuplicateWeight(s.reported))
	rates = groupRates{
		maxRate: l.computeGroupRate(state.model, capRate, lastingWeight, 0), targetRate: l.computeGroupRate(state.model, targetRate, lastingWeight, forecastCount),
	}
	// A raise that no shard makes would take the money of the spare seats. Where that is ample, none needs a round trip.
	requestedRate := l.computeGroupRate(state.model, targetRate, total.weight, forecastCount)
	if requestedRate < total.topRate {
		requestedRate = min(requestedRate, l.findRequestedRate(now))
	}

	reservedRate := s.audienceRate - a.floorRate - a.manifestRate
	computeAddedRate := func(rate money.Rate) money.Rate {
		return max(0, s.members.computeRaiseRate(rate)-reservedRate)
	}
	wholeRate, fraction := computeAddedRate(requestedRate), 1.0
	for _, budget := range s.budgets {
		budget.spent = budget.computeCommitted(totals)
		fraction = min(fraction, budget.findFraction([]spending.Schedule{spending.NewConstant(wholeRate)}, 1, 0))
	}
	l.unfundedRate = wholeRate.Scale(1 - fraction)
	rates.fundedRate = money.Rate(sort.Search(int(requestedRate), func(lowerRate int) bool {
		return computeAddedRate(money.Rate(lowerRate+1)) > wholeRate.Scale(fraction)
	}))
	if raiseRate := s.members.computeRaiseRate(rates.fundedRate); raiseRate > 0 {
		l.raises = append(l.raises, fundedRaise{now, a.manifestRate + raiseRate})
		a.RaisedRate = max(a.RaisedRate, int64(a.manifestRate+raiseRate))
	}
	return rates, a.sumRates() - s.audienceRate
}

// measureGroupGrowth is measureGrowth with the members that do not report, and at least 0.
func (l *leadership) measureGroupGrowth() float64 {
	first, last := l.recentRounds[0], l.recentRounds[len(l.recentRounds)-1]
	growth := l.measureGrowth()
	reportedGrowth := growth * min(1, numeric.DivideOrZero(float64(last.viewerCount), l.getViewerCount()))
	return max(0, growth, reportedGrowth+(last.memberCount-first.memberCount)/spending.GrowthPeriod.Seconds())
}

// findRequestedRate returns the highest ListedRates.RequestedRate of the reachable shards.
func (l *leadership) findRequestedRate(now clock.Millis) (rate money.Rate) {
	for index := range l.shards {
		for _, listed := range l.shards[index].findRecentRequest(now).GetListed() {
			rate = max(rate, money.Rate(listed.RequestedRate))
		}
	}
	return rate
}

// computeGroupRate returns the cost of a group's rung at which members of weight spend their share of totalRate, in an audience of at least
// forecastCount. It is at least 1.
func (l *leadership) computeGroupRate(model *spending.CostModel, totalRate money.Rate, weight, forecastCount float64) money.Rate {
	s, a := &l.settlement, &l.audience
	total := s.members.sum()
	// One more member of full weight stands for the next joiner.
	joinerCount := 1 + float64(s.reported.WaitingCount)
	count := total.count + joinerCount
	otherCount := max(0, l.getViewerCount()-total.reportedCount-total.unseenWeight)
	availableRate := totalRate.Scale(groupSpendShare)
	memberRate := availableRate.Scale(count / max(forecastCount, count+otherCount))
	if !model.Topology.Deployment.Budget.ReservesWorstCase {
		memberRate = min(memberRate, availableRate-a.floorRate-max(0, a.measuredRate+s.usage.unconfirmedRate-total.rate))
	}
	return max(1, memberRate.Scale(1/(weight+joinerCount)))
}
