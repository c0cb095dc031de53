package spendlimit

import (
	"cmp"
	"iter"
	"math"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/datadir"
)

const (
	// refreshInterval is how long the limits of one refresh are used.
	refreshInterval = 2 * role.TickInterval
	// renewalTimeout is the age of the newest answered request at which a round has been missed.
	renewalTimeout = 5 * clock.Second / 2
	// raiseShare is the part of a limit that raises may fill. The rest is for joins and moves.
	raiseShare = 0.995
	// renewedRaiseShare leaves more for them while the ledger answers, since a raise then waits only for the next round.
	renewedRaiseShare = 0.97
	// throttleShare is the part of the limit to which the throttle reduces demand.
	throttleShare = 0.985
	// overrunThrottleShare applies while the rate is above the limit. It covers the throttle's rounding errors.
	overrunThrottleShare = 0.94
	// arrivalReserveLength is the part of the burst bucket that only arrivals may use, as a duration of the allowance.
	arrivalReserveLength = clock.Second / 2
	// The later steps of the grants leave room for the floors to grow by joinShare, and by arrivalFactor times the arrivals
	// of the last report interval.
	joinShare     = 0.03
	arrivalFactor = 3
)

// SpendLimiter is one edge incarnation's account. Its invariants, for any clock offset up to Guard:
//
//   - A ceiling is raised or extended only if the charges of all sessions, until it ends, are within the allowance.
//   - A floor is reserved or raised only if all floors are within the allowance for good, and all charges within bound.
//   - Costs that are not proportional to time are drawn from a bucket that only unused allowance refills.
//
// Observe, Authorize, Sweep and Release take constant time.
type SpendLimiter struct {
	env     role.Environment
	model   *spending.CostModel
	clockID player.ClockID

	// accepted is the newest message of the ledger. Its Version is 0 while the allowance is the prepaid one.
	accepted  *message.Allowance
	allowance spending.Schedule
	// bound is the higher of the allowance and the last commitment. The ledger reserves at least that much.
	bound spending.Schedule
	// lastingLimit limits the charges of all periods but the first.
	lastingLimit money.Rate
	// answeredAt is the time at which the newest answered request was sent.
	answeredAt, requestedAt clock.Millis
	// requestedVersion is the version of the settings in the last request.
	requestedVersion uint64

	// periods is valid from refreshedAt for refreshInterval.
	periods     [spending.PeriodCount]periodLimit
	refreshedAt clock.Millis
	// expiring is the schedule of totals.expiring. available and availableBound are what it leaves of allowance and bound.
	expiring, available, availableBound spending.Schedule

	totals    totals
	bucket    burstBucket
	throttle  throttle
	adoptions adoptionLog
	transfers []transfer
	// fundedSessions is the next result of TakeFundedSessions.
	fundedSessions []*message.FundedSessions
	returns        []floorReturn
	prepaid        prepaidStore
	floorBound     MessageFile[*message.FloorBound]
	// prepaidPeers has the peers' processes that have admitted sessions on a prepaid allowance.
	prepaidPeers map[player.ClockID]prepaidPeer
	arrivals     recentSums[arrivals]
	growth       growthMeter
	joiners      joinerBudget
	// droppedRates is what the charges will fall by once the grants that have lost their reduced step are echoed.
	droppedRates recentSums[money.Rate]
	// hasUnpaidFloors means that the floors exceeded the allowance at its installation, or when the fallbacks last became
	// more expensive.
	hasUnpaidFloors bool
	// formerURLsExpireAt is the latest expiry of the media URLs from before a cut of their lifetime.
	formerURLsExpireAt clock.Millis
	// stoppingSince is the time of the first call of ReleaseReserves, or 0.
	stoppingSince clock.Millis
	// stoppingRoundCount counts the allowances that answer requests since then. The second confirms that the first is held.
	stoppingRoundCount int
	isClosed           bool
}

// periodLimit is what the active sessions may cost from now until the end of one period.
type periodLimit struct {
	// until never falls, so a charge's rate for a period covers its grants for as long as they last.
	until clock.Millis
	// Grants are raised up to raiseRate, and extended up to rate. Floors are reserved up to boundRate.
	raiseRate, rate, boundRate money.Rate
}

// NewSpendLimiter returns a SpendLimiter with the prepaid allowance that env.DataDirectory has. It sends its requests through env.Send.
func NewSpendLimiter(env role.Environment) *SpendLimiter {
	l := &SpendLimiter{
		env: env, model: spending.NewCostModel(env.Settings.Topology), clockID: player.NewClockID(env.Incarnation),
		accepted: &message.Allowance{ValidUntilMs: math.MaxInt64, CapRate: math.MaxInt64}, bound: spending.NewConstant(0),
		prepaidPeers: map[player.ClockID]prepaidPeer{}, throttle: newThrottle(), refreshedAt: env.StartedAt, answeredAt: env.StartedAt - spending.ConfirmationTimeout - 1,
	}
	l.prepaid = openPrepaidStore(env)
	l.floorBound = OpenMessageFile(env, datadir.FloorBoundFile, &message.FloorBound{})
	l.Reconfigure(env.StartedAt, env.Settings, nil)
	return l
}

// Reconfigure installs updated. The charges, which are those of all sessions, follow its costs.
func (l *SpendLimiter) Reconfigure(now clock.Millis, updated *settings.Settings, charges iter.Seq[*SessionCharge]) {
	previous := l.model
	l.env.Settings = updated
	l.model = spending.NewCostModel(updated.Topology)
	l.totals.pops = sliceutil.Extend(l.totals.pops, len(updated.Topology.Pops))
	l.updateFormerURLExpiry(now, previous, charges)
	l.repriceCharges(now, previous, charges)
	if l.IsPrepaid() {
		l.setAllowance(spending.NewConstant(min(money.Rate(l.prepaid.found.GetRate()), l.model.ComputePrepaidRate(l.env.Self))))
	}
	l.refresh(now)
}

// Accept installs allowance unless it is older than the installed one or was granted to another incarnation.
func (l *SpendLimiter) Accept(now clock.Millis, allowance *message.Allowance) {
	if l.isClosed || allowance.Incarnation != l.env.Incarnation || allowance.Version < l.accepted.Version {
		return
	}
	l.answeredAt = max(l.answeredAt, clock.Millis(allowance.RequestMs))
	if allowance.Version > l.accepted.Version {
		l.refresh(now)
		if l.stoppingSince != 0 && clock.Millis(allowance.RequestMs) > l.stoppingSince {
			l.stoppingRoundCount++
		}
		l.accepted = allowance
		l.setAllowance(spending.DecodeSchedule(allowance.Schedule))
		if !l.hasMissedRound(now) {
			l.totals.addForfeited(l.totals.forfeitedRates, -1)
		}
		l.finishReturns()
		expiredRate := l.totals.expiredRate
		l.releaseExpired(now, allowance)
		l.returnFloors(expiredRate - l.totals.expiredRate)
		l.prepaid.store(allowance.Prepaid)
		l.floorBound.Store(allowance.FloorBound)
		l.refresh(now)
		l.hasUnpaidFloors = l.exceedsFloorLimit()
	}
}

func (l *SpendLimiter) setAllowance(allowance spending.Schedule) {
	l.allowance = allowance
	l.lastingLimit = max(allowance.FinalRate(), money.Rate(l.accepted.LastingLimit))
	l.bound = l.bound.Max(allowance)
}

// IsConfirmed reports whether the ledger has answered a request that is at most ConfirmationTimeout old.
func (l *SpendLimiter) IsConfirmed(now clock.Millis) bool {
	return now-l.answeredAt <= spending.ConfirmationTimeout
}

// IsPrepaid reports whether the allowance is still the prepaid one.
func (l *SpendLimiter) IsPrepaid() bool { return l.accepted.Version == 0 }

// HasExcessFloors reports whether adopted sessions take more floor reservations than the allowance has.
func (l *SpendLimiter) HasExcessFloors() bool {
	return l.totals.rates[spending.PeriodFloor] > l.periods[spending.PeriodFloor].rate
}

// ReleaseReserves makes later requests ask only for what the present sessions need, ahead of a shutdown. It returns true
// once the ledger has had two rounds to take the reserves back, or is unreachable.
func (l *SpendLimiter) ReleaseReserves(now clock.Millis) (isDone bool) {
	l.stoppingSince = cmp.Or(l.stoppingSince, now)
	return !l.IsConfirmed(now) || l.stoppingRoundCount >= 2
}

func (l *SpendLimiter) refreshIfDue(now clock.Millis) {
	if now-l.refreshedAt >= refreshInterval {
		l.refresh(now)
	}
}

func (l *SpendLimiter) refresh(now clock.Millis) {
	if now >= clock.Millis(l.accepted.ValidUntilMs) && l.allowance.FinalRate() > 0 {
		l.allowance = spending.NewConstant(0)
	}
	l.totals.expiring.advance(now - spending.Guard - refreshInterval)
	l.totals.credits.advance(now - spending.Guard - refreshInterval)
	l.expiring = l.totals.expiring.appendSchedule(l.expiring[:0])
	subtract := func(a, b money.Rate) money.Rate { return a - b }
	l.available = l.allowance.CombineInto(l.available[:0], l.expiring, subtract)
	l.availableBound = l.bound.CombineInto(l.availableBound[:0], l.expiring, subtract)
	l.droppedRates.rotate(now, l.model.ReportInterval)
	l.arrivals.rotate(now, l.model.ReportInterval)
	l.adoptions.recentRates.rotate(now, adoptionCreditLength/2)
	if l.hasMissedRound(now) {
		l.adoptions.recentRates = recentSums[periodRates]{startedAt: now}
	}
	l.refillBucket(now)
	l.throttle.measureDemand()
	l.updatePeriods(now)
	l.throttle.solve(max(0, l.findThrottleLimit(now)-l.computeFixedRate()))
}

func (l *SpendLimiter) refillBucket(now clock.Millis) {
	availableRate, _ := l.availableBound.FindRange(l.refreshedAt-spending.Guard, now+refreshInterval+spending.Guard)
	unusedRate := max(0, l.addKeptRate(spending.PeriodCeiling, availableRate)-l.totals.peakRate)
	capacity := unusedRate.FractionalCostOver(l.model.BucketDepth)
	l.bucket.refill(unusedRate.FractionalCostOver(now-l.refreshedAt), capacity, max(0, availableRate).FractionalCostOver(arrivalReserveLength))
	l.refreshedAt = now
	l.totals.peakRate = l.totals.rates[spending.PeriodCeiling]
}

// updatePeriods lets each period last as long as the allowance pays for it. Where the allowance drops soon, as at the
// end of a budget window, a short grant is better than a low one.
func (l *SpendLimiter) updatePeriods(now clock.Millis) {
	findPaidUntil := func(length clock.Millis, rate money.Rate) clock.Millis {
		return min(now+length, l.available.FindDropBelow(now-spending.Guard, rate)-spending.Guard)
	}
	until := max(now, findPaidUntil(l.model.MinCeilingLifetime, l.totals.rates[spending.PeriodCeiling]))
	// joinRate is kept free of the later steps, which no cut can take back from a session that has stopped reporting.
	var joinRate money.Rate
	maxRate := money.Rate(math.MaxInt64)
	adoptedFloorRate := l.adoptions.getRecentRate(spending.PeriodFloor)
	for period, length := range l.model.PeriodLengths {
		until = max(until, l.periods[period].until)
		neededRate := l.totals.rates[period]
		if period == spending.PeriodCeiling {
			demandRate := max(l.throttle.demand[period]+l.computeFixedRate(), neededRate).Scale(1 / throttleShare)
			shortRate, _ := l.available.FindRange(now-spending.Guard, until+spending.Guard)
			neededRate = max(neededRate, min(demandRate, shortRate.Scale(throttleShare)))
		} else {
			joinRate = l.computeArrivalRate()
			maxRate = l.lastingLimit + l.adoptions.getRecentRate(spending.PeriodGateCeiling)
		}
		until = max(until, findPaidUntil(length, neededRate+joinRate))
		limit := periodLimit{until: until}
		limit.rate, _ = l.available.FindRange(now-spending.Guard, until+spending.Guard)
		limit.rate = min(l.addKeptRate(period, limit.rate), maxRate) - joinRate
		if l.totals.rates[period] <= limit.rate {
			l.adoptions.unextended[period] = unextendedGrants{}
		}
		limit.boundRate = l.adoptions.unextended[period].findLimit(l.availableBound, now, until+spending.Guard) + adoptedFloorRate
		limit.boundRate = min(l.addKeptRate(period, limit.boundRate), maxRate)
		limit.raiseRate = limit.rate.Scale(raiseShare)
		switch {
		case now-l.answeredAt > renewalTimeout:
			limit.raiseRate -= l.computeArrivalRate()
		case period == spending.PeriodCeiling:
			limit.raiseRate = limit.rate.Scale(renewedRaiseShare)
		default:
			// joinRate is the room for arrivals, and the ledger may allow no more than the demand.
			limit.raiseRate = limit.rate
		}
		l.periods[period] = limit
	}
	floorRate, _ := l.allowance.FindRange(now-spending.Guard, spending.Forever)
	boundRate, _ := l.availableBound.FindRange(now-spending.Guard, spending.Forever)
	l.periods[spending.PeriodFloor] = periodLimit{until: spending.Forever, rate: floorRate, boundRate: min(floorRate, boundRate) + adoptedFloorRate}
}

// computeArrivalRate returns AllowanceRequest.ArrivalRate.
func (l *SpendLimiter) computeArrivalRate() money.Rate {
	recentRate := max(l.arrivals.current.floorRate, l.arrivals.previous.floorRate, l.model.StandardFloorRate)
	return l.totals.rates[spending.PeriodFloor].Scale(joinShare) + arrivalFactor*recentRate
}

// findThrottleLimit returns the rate to which the throttle lowers ceilings. A rate above the limit makes all ceilings
// expire. So without renewals, the throttle leads a falling limit by the time until a lower ceiling is echoed.
func (l *SpendLimiter) findThrottleLimit(now clock.Millis) money.Rate {
	until := max(l.periods[spending.PeriodCeiling].until, now+l.model.MinCeilingLifetime) + spending.Guard
	if now-l.answeredAt > renewalTimeout {
		until = now + l.model.PeriodLengths[spending.PeriodCeiling] + 2*l.model.ReportInterval
	}
	limit := l.adoptions.unextended[spending.PeriodCeiling].findLimit(l.available, now, until) + l.adoptions.getRecentRate(spending.PeriodFloor)
	limit = l.addKeptRate(spending.PeriodCeiling, limit)
	if l.totals.rates[spending.PeriodCeiling] > limit {
		return limit.Scale(overrunThrottleShare)
	}
	return limit.Scale(throttleShare)
}

// computeFixedRate returns the part of the charges that the throttle cannot lower, and the allowance that must stay
// unused so that the burst bucket can pay for the waiting arrivals.
func (l *SpendLimiter) computeFixedRate() money.Rate {
	burstRate := max(l.arrivals.current.burstCost, l.arrivals.previous.burstCost).RateOver(l.model.ReportInterval)
	return l.totals.idleRate + l.totals.expiredRate + l.totals.returnedRate + l.totals.unsteeredRate + l.totals.forfeitedRates[spending.PeriodCeiling] + burstRate
}

// Status is a SpendLimiter's state.
type Status struct {
	// Rate is the cost of the active sessions' ceilings and of all other floors. Limit bounds it.
	Rate, Limit money.Rate
	// FloorRate is the cost of all floor reservations. FloorLimit bounds it.
	FloorRate, FloorLimit money.Rate
}

// GetStatus returns the state at the last call.
func (l *SpendLimiter) GetStatus() Status {
	return Status{
		Rate: l.totals.rates[spending.PeriodCeiling], Limit: l.periods[spending.PeriodCeiling].rate,
		FloorRate: l.totals.rates[spending.PeriodFloor], FloorLimit: l.periods[spending.PeriodFloor].rate,
	}
}
