package popagent

import (
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// cutDelay is the least time from the acknowledgement of a lower offer to the first window that it covers.
const cutDelay = tokenLifetime + landingDelay + clock.MaxSkew

// getLossTolerance returns how long the grantor may go without a report of the lifetime validFor before it needs a new
// takeover. No other process can grant from the reports of so short a time.
func getLossTolerance(validFor clock.Millis) clock.Millis { return max(validFor, admissionWindow) }

// recordOffer adds a report with a lifetime.
func (a *adverts) recordOffer(now clock.Millis, report telemetry.PopReport) {
	expiresAt := report.At + report.ValidFor
	// Every earlier offer expires by expiresAt. The previous grantor may also resume within its loss tolerance.
	takeoverMargin := report.ValidFor + getLossTolerance(report.ValidFor) - admissionWindow + maxClockDifference
	if a.isSoleRecipient(now, report) {
		a.confirmTakeover(report.At, report.At+takeoverMargin)
	} else {
		a.startTakeover(now, max(report.At, now)+takeoverMargin)
	}
	limit := newLimit(report.Headroom, report.HeadroomKbps)
	effectiveAt := a.selectEffectiveTime(now, report, limit)
	if !a.isSoleGrantorFrom(effectiveAt) {
		// An offer that is not acknowledged is not used.
		limit.count = 0
	}
	// The agent cannot distinguish a late report from an error of its own clock.
	maxClockLead := max(now-report.At, clock.MaxSkew)
	a.replaceLimit(effectiveAt, expiresAt, maxClockLead, limit)
	a.horizon = expiresAt - clock.MaxSkew
}

// isSoleRecipient reports whether no other process can have completed a takeover since the last offer.
func (a *adverts) isSoleRecipient(now clock.Millis, report telemetry.PopReport) bool {
	if a.lastValidFor == 0 {
		return false
	}
	// Another process's takeover counts from the first report that this one did not get in time.
	firstMissedAt := a.lastReportAt
	if report.PreviousAt == a.lastReportAt {
		firstMissedAt = report.At
	}
	return now-firstMissedAt <= getLossTolerance(min(a.lastValidFor, report.ValidFor))
}

// selectEffectiveTime returns the first window start that the offer in report covers. An offer that takes nothing away
// applies at once, and any other when all outstanding tokens have landed. The time is rounded to whole seconds after
// the report, so a PoP that reports each second changes its limit at most once a second.
func (a *adverts) selectEffectiveTime(now clock.Millis, report telemetry.PopReport, limit amount) clock.Millis {
	earliest := now
	latest := never
	if len(a.spans) > 0 && now <= a.getExpiry() {
		// All tokens land before the previous offer expires, and a later time would leave windows without an offer.
		latest = a.getExpiry()
		previous := a.spans[len(a.spans)-1].limit
		if previous.count > 0 && (!limit.covers(previous) || report.At+report.ValidFor < latest) {
			earliest = now + cutDelay
		}
	}
	delay := numeric.DivideRoundingUp(max(earliest-report.At, 0), clock.Second) * clock.Second
	return max(min(report.At+delay, latest), a.effectiveAt, a.minEffectiveAt)
}

// replaceLimit ends the newest span at effectiveAt, and applies limit from then until expiresAt. The windows that
// start between the newest span's expiry and effectiveAt have no offer, and take nobody. Both times are on the PoP's
// clock, which the agent's clock leads by at most maxClockLead.
func (a *adverts) replaceLimit(effectiveAt, expiresAt, maxClockLead clock.Millis, limit amount) {
	if len(a.spans) > 0 {
		previous := &a.spans[len(a.spans)-1]
		switch expiredAt := a.getExpiry(); {
		case effectiveAt > expiredAt:
			a.spans = append(a.spans, advertSpan{expiredAt - clock.MaxSkew, effectiveAt + maxClockLead, newLimit(0, 0)})
		case effectiveAt == a.effectiveAt:
			// The previous offer never takes effect.
			a.spans = a.spans[:len(a.spans)-1]
		default:
			previous.lastStart = effectiveAt + maxClockLead
		}
	}
	a.spans = append(a.spans, advertSpan{effectiveAt - clock.MaxSkew, expiresAt, limit})
	a.effectiveAt = effectiveAt
}

// isSoleGrantorFrom reports whether no other process's token can land in the windows that start from instant. Before
// that, this process cannot promise that an offer replaces the earlier ones.
func (a *adverts) isSoleGrantorFrom(instant clock.Millis) bool {
	return a.takeoverStartedAt == 0 && instant > a.blockedUntil
}

// getExpiry returns the time at which the newest offer expires.
func (a *adverts) getExpiry() clock.Millis { return a.horizon + clock.MaxSkew }

// acknowledgementMemory covers the time for which a PoP resends a report.
const acknowledgementMemory = 30 * clock.Second

type acknowledgement struct{ reportAt, effectiveAt clock.Millis }

// acknowledge returns the answer to report. A resent report gets the same one: if the first answer was lost, the PoP does
// not know yet that the agent has granted from its offer.
func (a *adverts) acknowledge(report telemetry.PopReport) telemetry.AdvertAck {
	for _, earlier := range a.acknowledgements {
		if earlier.reportAt == report.At {
			return telemetry.AdvertAck{EffectiveAt: earlier.effectiveAt}
		}
	}
	isNewestOffer := report.At == a.lastReportAt && a.lastValidFor != 0
	if !isNewestOffer || !a.isSoleGrantorFrom(a.effectiveAt) || a.effectiveAt >= report.At+report.ValidFor {
		return telemetry.AdvertAck{}
	}
	a.acknowledgements = slices.DeleteFunc(a.acknowledgements, func(earlier acknowledgement) bool {
		return report.At-earlier.reportAt > acknowledgementMemory
	})
	a.acknowledgements = append(a.acknowledgements, acknowledgement{report.At, a.effectiveAt})
	return telemetry.AdvertAck{EffectiveAt: a.effectiveAt}
}
