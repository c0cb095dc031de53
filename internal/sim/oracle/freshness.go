package oracle

import (
	"math"
	"path"

	"kiwara.example/steer/internal/checker"
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/history"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/sim/engine"
	"kiwara.example/steer/internal/sim/scenario"
	"kiwara.example/steer/internal/topology"
)

const (
	maxTelemetryAge = 15 * clock.Second
	never           = clock.Millis(math.MinInt32)
)

type cohortState struct {
	name string
	// delayEvents are the events that make the cohort's players report old measurements.
	delayEvents []*scenario.Event
	// measuredAt is the true time of the newest measurement that reached an edge.
	measuredAt clock.Millis
}

func newCohortState(name string, events []scenario.Event) *cohortState {
	state := &cohortState{name: name, measuredAt: never}
	for index := range events {
		if isMatch, _ := path.Match(events[index].Cohorts, name); isMatch && events[index].Delay > 0 {
			state.delayEvents = append(state.delayEvents, &events[index])
		}
	}
	return state
}

func (o *Oracle) recordMeasurements(exchange *engine.Exchange) {
	for index := range exchange.Reports {
		report := &exchange.Reports[index]
		// A joiner's first report says nothing about the delivery; a later one says that it is still waiting.
		if report.Flags&player.HasBuffer == 0 || report.Path == topology.NoPop && report.HeldIssuedAt == 0 {
			continue
		}
		cohort, measuredAt := o.cohorts[report.Cohort], exchange.SentAt
		for _, event := range cohort.delayEvents {
			delay := clock.Millis(float64(event.Delay.Milliseconds()) * event.ComputeIntensity(exchange.SentAt.Duration()))
			measuredAt = min(measuredAt, exchange.SentAt-delay)
		}
		cohort.measuredAt = max(cohort.measuredAt, measuredAt)
	}
}

// isSilent reports whether no edge has received a measurement of cohort that was fresh at the time at.
func (o *Oracle) isSilent(cohort *cohortState, at clock.Millis) bool {
	if at-cohort.measuredAt <= maxTelemetryAge {
		return false
	}
	for _, exchange := range o.simulation.ListHandledExchanges() {
		o.recordMeasurements(exchange)
	}
	return at-cohort.measuredAt > maxTelemetryAge
}

func (o *Oracle) checkDecisionFreshness(applied history.Record) {
	if cohort := o.cohortByName[applied.Cohort]; o.isSilent(cohort, clock.Millis(applied.TimeMs)) {
		o.result.AddViolation(checker.Freshness, "at %d ms, %s applied sequence %d of %s, which is no hold; its newest measurement was from %d ms",
			applied.TimeMs, applied.Edge, applied.Sequence, cohort.name, cohort.measuredAt)
	}
}

// checkDirectives checks that an edge escalates the cost of no session of a silent cohort.
func (o *Oracle) checkDirectives(exchange *engine.Exchange) {
	o.recordMeasurements(exchange)
	isPremium := func(pop topology.PopID) bool { return pop != topology.NoPop && o.topology.Pops[pop].Premium }
	for index := range exchange.Reports {
		report, directive := &exchange.Reports[index], &exchange.Directives[index]
		raisesCeiling := report.Held.Kbps != 0 && directive.Ceiling.Kbps > report.Held.Kbps
		entersPremium := isPremium(directive.MoveTo) && !isPremium(report.Path)
		if cohort := o.cohorts[report.Cohort]; (raisesCeiling || entersPremium) && o.isSilent(cohort, exchange.HandledAt) {
			o.result.AddViolation(checker.Freshness,
				"at %d ms, %s took a session of %s from %d kbit/s on PoP %d to %d kbit/s on PoP %d; its newest measurement was from %d ms",
				exchange.HandledAt, exchange.Edge, cohort.name, report.Held.Kbps, report.Path, directive.Ceiling.Kbps, directive.MoveTo, cohort.measuredAt)
		}
	}
}
