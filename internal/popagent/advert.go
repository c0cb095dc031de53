package popagent

import (
	"slices"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// adverts is the limit of one PoP's admission windows, by window start on the agent's clock. The zero value admits nobody.
//
// Invariant: for each recent start after blockedUntil and up to horizon, some span covers it, and the lowest such span is
// at most what the PoP advertised.
type adverts struct {
	// spans is in the order of the reports. Neighbors overlap by the uncertainty of the PoP's clock.
	spans []advertSpan
	// horizon is the latest window start whose limit is known, and so the latest time at which a token may land.
	horizon clock.Millis
	// blockedUntil is the latest start of a window that another process may have filled.
	blockedUntil clock.Millis
	// takeoverStartedAt is when the last takeover began, until a report that was made later has arrived; then it is 0.
	takeoverStartedAt clock.Millis
	// lastReportAt and lastValidFor are those of the newest recorded report.
	lastReportAt, lastValidFor clock.Millis
	// effectiveAt is the first window start that the newest offer covers.
	effectiveAt clock.Millis
	// addressedAt is the time of the newest report that named the process that then had this state.
	addressedAt clock.Millis
	// isBridging, doubt and minEffectiveAt follow an inheritance (bridge.go).
	isBridging     bool
	doubt          offerDoubt
	minEffectiveAt clock.Millis
	// acknowledgements are those of the last acknowledgementMemory, oldest first.
	acknowledgements []acknowledgement
}

// advertSpan limits the windows that start in [firstStart, lastStart].
type advertSpan struct {
	firstStart, lastStart clock.Millis
	limit                 amount
}

// reset forgets all limits. It keeps the acknowledgements, because the PoP resends a report whose answer it has not received, and this
// process or its heir may have granted from that offer.
func (a *adverts) reset() { *a = adverts{acknowledgements: a.acknowledgements} }

// record adds a report that gives its headroom to this agent. It ignores one that is not the newest.
func (a *adverts) record(now clock.Millis, report telemetry.PopReport) {
	if report.At <= a.lastReportAt {
		return
	}
	if report.ValidFor == 0 {
		a.recordPeriodic(now, report)
	} else {
		a.recordOffer(now, report)
	}
	a.lastReportAt = report.At
	a.lastValidFor = report.ValidFor
	a.deleteEndedSpans(now)
}

// deleteEndedSpans keeps the newest span, which the next report may extend.
func (a *adverts) deleteEndedSpans(now clock.Millis) {
	newest := a.spans[len(a.spans)-1]
	a.spans = slices.DeleteFunc(a.spans[:len(a.spans)-1], func(s advertSpan) bool { return s.lastStart < now-2*admissionWindow })
	a.spans = append(a.spans, newest)
}

// startTakeover counts the windows that start up to blockedUntil as full.
func (a *adverts) startTakeover(now, blockedUntil clock.Millis) {
	a.spans = nil
	a.takeoverStartedAt = now
	a.blockedUntil = max(a.blockedUntil, blockedUntil)
}

// confirmTakeover extends the takeover to blockedUntil if the report of reportAt is the first that was made after its
// start. A client may have sent all earlier ones to another process too, and repeated them because they got no answer.
func (a *adverts) confirmTakeover(reportAt, blockedUntil clock.Millis) {
	if a.takeoverStartedAt != 0 && reportAt > a.takeoverStartedAt {
		a.takeoverStartedAt = 0
		a.blockedUntil = max(a.blockedUntil, blockedUntil)
	}
}

// isTakingOver reports whether an arrival at instant could land in a window that another process may have filled.
func (a *adverts) isTakingOver(instant clock.Millis) bool {
	return a.takeoverStartedAt != 0 || instant-admissionWindow <= a.blockedUntil
}

// isContinuous reports whether every window that a token granted at now could land in has a known limit.
func (a *adverts) isContinuous(now clock.Millis) bool {
	return a.horizon > now+landingDelay && !a.isTakingOver(now-clock.MaxSkew)
}

// hasKbpsLimit reports whether a recent advert may limit the bitrate of arrivals. Only an advert with headroom proves
// that the PoP sets no such limit: a predecessor may have admitted sessions under an advert that this process lacks.
func (a *adverts) hasKbpsLimit() bool {
	hasHeadroom := slices.ContainsFunc(a.spans, func(s advertSpan) bool { return s.limit.count > 0 })
	return !hasHeadroom || slices.ContainsFunc(a.spans, func(s advertSpan) bool { return s.limit.hasKbpsLimit() })
}
