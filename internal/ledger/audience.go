package ledger

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// duplicateLength outlasts the time for which two edges or two shards count a session that has changed its own.
	duplicateLength = 10 * clock.Second
	// unexplainedFloorFactor is the floor rate that is kept for each unit of unexplained spend, which is a recent minimum.
	unexplainedFloorFactor = 1.75
	// pauseLength is the period of the peak of the manifests. It is held for one to two periods, which outlasts a half-time break.
	pauseLength = 15 * clock.Minute
	// meanLength averages out the sizes of the segments.
	meanLength = 3 * clock.Minute
	// departureMemory is the time constant of the departure rate. Until it is measured, sessions last defaultSessionLength, as if
	// priorDepartureCount departures had shown that.
	departureMemory      = 20 * clock.Minute
	defaultSessionLength = 90 * clock.Minute
	priorDepartureCount  = 3
	// intactShare is the part of its recent peak below which the reporting audience may lack sessions that still play on their grants.
	intactShare = 0.9
	// manifestMargin covers the errors of the measured spend of manifests.
	manifestMargin = 1.02
)

// audience estimates what the sessions cost without any credit. It names none of them: the sessions that have stopped reporting are the
// arrivals less the growth of those that report, whichever edges and shards have failed.
type audience struct {
	*message.AudienceEstimate
	// floorRate and manifestRate are the results of the last update. measuredRate is the latter without the paused players and the margin.
	floorRate, manifestRate, measuredRate money.Rate
	// meanRate is measuredRate without the overhead and the noise of the segments' sizes. lastArrivalsRate is ManifestRate at the last update.
	meanRate         money.Rate
	lastArrivalsRate float64
	// overheadRate is the unseen spend that is no manifest's. playingRate is its rise while silent floors were held.
	overheadRate, playingRate money.Rate
	// unseenCount is the viewers that only the meters show.
	unseenCount float64
}

// getDeparturesPerSecond returns the share of the sessions that end in one second.
func (a *audience) getDeparturesPerSecond() float64 {
	return (max(0, a.DepartureCount) + priorDepartureCount) / (a.ViewerSeconds + priorDepartureCount*defaultSessionLength.Seconds())
}

// countViewers follows elapsed, in which arrivals have joined. It reports whether far fewer sessions report than recently.
func (a *audience) countViewers(now, elapsed clock.Millis, model *spending.CostModel, reported *message.Audience, arrivals *message.ArrivalSums) (isIncomplete bool) {
	grantedCount := reported.ViewerCount - reported.ManifestCount
	isIncomplete = float64(grantedCount) < intactShare*float64(updatePeak(a.ViewerPeak, now, model.ReducedLength, grantedCount))
	// A sudden change is an outage, a pause, or the end of one.
	departureCount := float64(arrivals.ViewerCount + a.ViewerCount - reported.ViewerCount)
	maxCount := 3 + 0.02*float64(max(a.ViewerCount, reported.ViewerCount))*elapsed.Seconds()
	decay := math.Exp(-float64(elapsed) / float64(departureMemory))
	a.DepartureCount = decay*a.DepartureCount + min(max(departureCount, -maxCount), maxCount)
	a.ViewerSeconds = decay*a.ViewerSeconds + float64(reported.ViewerCount)*elapsed.Seconds()
	a.ViewerCount = reported.ViewerCount

	survival := math.Exp(-a.getDeparturesPerSecond() * elapsed.Seconds())
	a.ManifestCount = survival*a.ManifestCount + float64(arrivals.ManifestCount)
	a.ManifestRate = survival*a.ManifestRate + float64(arrivals.ManifestRate)
	return isIncomplete
}

// updatePeak records value, and returns the highest of the last one or two periods.
func updatePeak(peak *message.RecentPeak, now, period clock.Millis, value int64) int64 {
	if age := now - clock.Millis(peak.FromMs); age >= 2*period {
		peak.FromMs, peak.Current, peak.Previous = int64(now), 0, 0
	} else if age >= period {
		peak.FromMs, peak.Current, peak.Previous = int64(now), 0, peak.Current
	}
	peak.Current = max(peak.Current, value)
	return max(peak.Current, peak.Previous)
}

// countFloors sets floorRate. A session that falls silent counts for one of lengths, and after that while
// its meter has not measured it, or shows spend that nothing else explains.
func (a *audience) countFloors(now clock.Millis, reported *message.Audience, arrivals *message.ArrivalSums, lengths silentLengths, measured *usage) {
	if now >= clock.Millis(a.Duplicate.UntilMs) {
		a.Duplicate.Rate = 0
	}
	// An edge that runs reports its departures. The rest are joiners that have not reported yet, and the sessions of the other edges.
	lostRate := arrivals.FloorRate + a.ActiveRate - reported.FloorRate
	a.ActiveRate = reported.FloorRate
	canceledRate := min(max(0, lostRate), a.Duplicate.Rate)
	a.Duplicate.Rate -= canceledRate
	lostRate -= canceledRate
	joinerRate := min(max(0, lostRate-arrivals.DepartedRate), arrivals.FloorRate)
	departedRate := max(arrivals.DepartedRate, lostRate-joinerRate)
	gatedRate := int64(getGatedShare(reported) * float64(departedRate))
	addSilent(&a.Silent, now, departedRate-gatedRate, lengths.module)
	addSilent(&a.Silent, now, gatedRate, lengths.gated)
	addSilent(&a.Joiners, now, joinerRate, lengths.joiner)
	a.addDuplicate(now, a.removeSilent(now, departedRate+joinerRate-lostRate))

	isForgotten := func(s *message.SilentFloors) bool { return s.Rate == 0 || now > clock.Millis(s.UntilMs)+maxMeterWait }
	a.Silent, a.Joiners = slices.DeleteFunc(a.Silent, isForgotten), slices.DeleteFunc(a.Joiners, isForgotten)
	var heldRate, endedRate money.Rate
	for _, silent := range slices.Concat(a.Silent, a.Joiners) {
		if now < clock.Millis(silent.UntilMs) {
			heldRate += money.Rate(silent.Rate)
		} else {
			endedRate += money.Rate(silent.Rate)
		}
	}
	// The silent sessions that play on become overhead, which manifestRate reserves.
	overheadRate := max(measured.unseenRate-money.Rate(a.ManifestRate), min(heldRate+endedRate, measured.unseenRate-measured.passiveRate))
	a.playingRate, a.overheadRate = min(max(a.playingRate+overheadRate-a.overheadRate, 0), heldRate), overheadRate
	// Behind a late meter, the departures of short sessions add up to several audiences, and would leave no seats.
	peakRate := money.Rate(updatePeak(a.FloorPeak, now, maxMeterWait, a.ActiveRate))
	unmeasuredRate := min(heldRate+endedRate, measured.unmeasuredRate, peakRate)
	shownRate := min(measured.unexplainedRate.Scale(unexplainedFloorFactor), max(0, heldRate+endedRate-unmeasuredRate-overheadRate))
	keptRate := max(heldRate-a.playingRate, unmeasuredRate+shownRate)
	a.floorRate = money.Rate(a.ActiveRate-a.Duplicate.Rate) + keptRate
	if lengths.isWorstCase {
		a.floorRate = money.Rate(a.ActiveRate) + max(keptRate, heldRate)
	}
}

// addSilent rounds the end up, so that the number of entries does not depend on length.
func addSilent(list *[]*message.SilentFloors, now clock.Millis, rate int64, length clock.Millis) {
	untilMs := int64(numeric.RoundUp(now+length, findEntryStep(length)))
	if index := slices.IndexFunc(*list, func(s *message.SilentFloors) bool { return s.UntilMs == untilMs }); index >= 0 {
		(*list)[index].Rate += rate
	} else if rate > 0 {
		*list = append(*list, &message.SilentFloors{Rate: rate, UntilMs: untilMs})
	}
}

// removeSilent takes a growth that no arrival explains for the first reports of joiners, and then for the return of the sessions that
// last fell silent. It returns the rest.
func (a *audience) removeSilent(now clock.Millis, rate int64) int64 {
	for _, silent := range slices.Backward(slices.Concat(a.Silent, a.Joiners)) {
		// Such a session may not be one of those whose floors have ended.
		if now < clock.Millis(silent.UntilMs) {
			returnedRate := min(rate, silent.Rate)
			silent.Rate -= returnedRate
			rate -= returnedRate
		}
	}
	return rate
}

// addDuplicate takes rate for sessions that count twice. The end is the mean by rate, so that an earlier small growth does not end a
// large one early.
func (a *audience) addDuplicate(now clock.Millis, rate int64) {
	a.Duplicate.Rate += rate
	a.Duplicate.UntilMs += int64(numeric.DivideOrZero(rate, a.Duplicate.Rate) * float64(int64(now+duplicateLength)-a.Duplicate.UntilMs))
}

// sumSilentGatedRate returns the silent floors that still count and may be those of players without the module.
func (a *audience) sumSilentGatedRate(now clock.Millis, reported *message.Audience) (total money.Rate) {
	for _, silent := range slices.Concat(a.Silent, a.Joiners) {
		if now < clock.Millis(silent.UntilMs) {
			total += money.Rate(silent.Rate)
		}
	}
	return total.Scale(getGatedShare(reported))
}

// getGatedShare returns the part of the floors that belongs to players without the module. Any may if none reports.
func getGatedShare(reported *message.Audience) float64 {
	if reported.FloorRate == 0 {
		return 1
	}
	return numeric.DivideOrZero(reported.GatedFloorRate, reported.FloorRate)
}

// countManifests sets manifestRate from the reports, and from unseenRate, which only the meters show. A fall beyond the usual departures
// counts as a pause. recentRate includes the joiners that neither shows yet.
func (a *audience) countManifests(now, elapsed clock.Millis, reported *message.Audience, unseenRate, recentRate money.Rate) {
	a.measuredRate = money.Rate(reported.ManifestRate) + unseenRate
	// Overhead must not hide a pause.
	playingRate := a.measuredRate - a.overheadRate
	// A run of large segments must not count as the level to which a pause returns.
	growthRate := money.Rate(max(0, a.ManifestRate-a.lastArrivalsRate))
	a.lastArrivalsRate = a.ManifestRate
	a.meanRate = min(a.meanRate+growthRate, max(a.meanRate, playingRate, recentRate))
	a.meanRate += (playingRate - a.meanRate).Scale(1 - math.Exp(-float64(elapsed)/float64(meanLength)))
	peakRate := money.Rate(updatePeak(a.ManifestPeak, now, pauseLength, int64(min(a.meanRate, money.Rate(a.ManifestRate)))))
	a.manifestRate = max(playingRate, min(max(peakRate, recentRate), money.Rate(a.ManifestRate)))
	a.manifestRate += min(a.manifestRate, money.Rate(a.ManifestRate)).Scale(manifestMargin-1) + a.overheadRate
	a.unseenCount = numeric.DivideOrZero(min(float64(unseenRate), a.ManifestRate)*a.ManifestCount, a.ManifestRate)
}

// silentLengths are the times for which sessions can resume without a seat: a module, any other player, and one that has never reported.
type silentLengths struct {
	module, gated, joiner clock.Millis
	// isWorstCase means that no session is assumed to be counted twice.
	isWorstCase bool
}

func findSilentLengths(state *State, now, idleLength clock.Millis) (lengths silentLengths) {
	model := state.model
	minLength := player.IdleTimeout + model.ReportInterval
	lengths.module = max(idleLength, minLength)
	lengths.gated, lengths.joiner = max(lengths.module, model.ReducedLength), max(minLength, model.GateCeilingLength)
	if model.Topology.Deployment.Budget.ReservesWorstCase {
		lengths.gated = max(lengths.gated, state.terms.findURLLifetime(now))
		lengths.module = max(lengths.module, maxMeterWait)
		lengths.joiner, lengths.isWorstCase = max(lengths.gated, lengths.module), true
	}
	return lengths
}
