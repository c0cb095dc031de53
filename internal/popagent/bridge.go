package popagent

import (
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// A standby that inherits a PoP gets reports that still name the primary, until the PoP fails over. It bridges that time
// with the primary's last acknowledged offer, or with the periodic reports of the next bridgeDuration.

// bridgeDuration is the time from the last periodic report that named its grantor to the last arrival from a bridge. The
// first takeover of a primary waits for it.
const bridgeDuration clock.Millis = 6500

// offerDoubt stands for the offers that a grantor may have acknowledged after its last mirror.
type offerDoubt struct {
	// An unbroken run of reports has been applied up to checkedAt, and must pass until. Then the horizon returns to horizon.
	checkedAt, until, horizon clock.Millis
}

// bridge takes a report that names the primary.
func (a *adverts) bridge(now clock.Millis, report telemetry.PopReport) {
	switch {
	case a.isTakingOver(a.addressedAt):
		// Only a process that the reports name can continue a takeover.
	case (report.ValidFor == 0) != (a.lastValidFor == 0):
		a.reset()
	case report.ValidFor != 0:
		a.recordUnacknowledgedOffer(report)
	case now-a.addressedAt > maxBacklogAge || !a.isNextPeriodic(report):
		a.reset()
	default:
		a.record(now, report)
		a.horizon = min(a.horizon, a.addressedAt+bridgeDuration-maxClockDifference)
	}
}

// doubtOffers follows the inheritance of a state of takenAt, whose sender may acknowledge offers up to grantingUntil.
func (a *adverts) doubtOffers(takenAt, grantingUntil clock.Millis) {
	if a.lastValidFor == 0 {
		return
	}
	// No offer of the heir takes effect before one of the sender, or before the sender's tokens have landed.
	a.minEffectiveAt = max(a.minEffectiveAt, grantingUntil+cutDelay+maxClockDifference)
	if grantingUntil > takenAt {
		a.minEffectiveAt += clock.Second
		a.doubt = offerDoubt{checkedAt: a.lastReportAt, until: grantingUntil + clock.MaxSkew, horizon: a.horizon}
		a.horizon = min(a.horizon, takenAt+cutDelay-maxClockDifference)
	}
}

// recordUnacknowledgedOffer lowers the limit to an offer that the former grantor may have acknowledged.
func (a *adverts) recordUnacknowledgedOffer(report telemetry.PopReport) {
	d := &a.doubt
	isNext := report.PreviousAt == d.checkedAt || report.PreviousAt == 0 && report.At-d.checkedAt <= maxUnlinkedInterval
	switch {
	case d.until == 0 || report.At <= d.checkedAt:
	case !isNext:
		*d = offerDoubt{}
	case report.At > d.until:
		a.horizon, *d = d.horizon, offerDoubt{}
	default:
		newest := &a.spans[len(a.spans)-1]
		newest.limit = newest.limit.min(newLimit(report.Headroom, report.HeadroomKbps))
		d.checkedAt, d.horizon = report.At, min(d.horizon, report.At+report.ValidFor-clock.MaxSkew)
	}
}
