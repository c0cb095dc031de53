package popagent

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// HandlePopReport takes a PoP's report, which may be repeated. After an error that wraps telemetry.ErrAgentUnavailable,
// the client sends the report again; any other error is final.
func (a *Agent) HandlePopReport(now clock.Millis, report telemetry.PopReport) (telemetry.AdvertAck, error) {
	if err := a.checkReport(now, report); err != nil {
		return telemetry.AdvertAck{}, err
	}
	p := a.pops[report.Pop]
	// A usage report may be delayed by any time, so a late one says nothing about the clocks.
	if isLateUsage := p.isDeclared && report.IsMeterOnly && now-report.At > maxReportDelay; !isLateUsage {
		if err := a.recordTimestamp(now, p, report); err != nil {
			return telemetry.AdvertAck{}, err
		}
	}
	a.queueReading(now, p, report)
	if report.IsMeterOnly {
		return telemetry.AdvertAck{}, nil
	}
	if p.isDeclared {
		return telemetry.AdvertAck{}, fmt.Errorf("PoP %q has capacity_kbps in the deployment file, so only the report's meter was taken",
			a.env.Settings.Topology.Pops[report.Pop].Name)
	}
	if a.hasLapsed(now, report.Pop) || a.shouldLeaveToHeir(now, report) {
		return telemetry.AdvertAck{}, errInherited
	}
	isNew, isAddressed := report.At > p.lastReport.At, a.isAddressed(report.Pop, report.UseStandby)
	if isNew {
		report.Headroom = min(report.Headroom, maxHeadroom)
		p.health.recordReport(now, p.lastReport, report)
		p.lastReport = report
		p.market.RecordReport(now, report)
		a.recordAdvert(now, p, report)
	}
	var ack telemetry.AdvertAck
	if isAddressed {
		ack = p.tokens.adverts.acknowledge(report)
	}
	if isNew {
		p.recentReports = slices.DeleteFunc(p.recentReports, func(earlier recentReport) bool { return report.At-earlier.At > maxBacklogAge })
		p.recentReports = append(p.recentReports, recentReport{report, isAddressed && report.ValidFor != 0 && ack.EffectiveAt == 0})
	}
	if a.shouldFailOver(now, report.Pop) {
		// The report stays recorded, so admission continues at once if the edges return before the PoP fails over.
		return ack, errUnreachable
	}
	return ack, nil
}

func (a *Agent) checkReport(now clock.Millis, report telemetry.PopReport) error {
	pops := a.env.Settings.Topology.Pops
	switch {
	case a.stoppedAt != 0:
		return errStopping
	case now < a.fencedUntil:
		return errFenced
	case a.findPop(report.Pop) == nil:
		return fmt.Errorf("PoP index %d does not report to pop-agent %q", report.Pop, a.env.Self)
	case min(report.CapacityKbps, report.LoadKbps, report.Headroom, report.HeadroomKbps, report.CumulativeBytes) < 0:
		return fmt.Errorf("capacity_kbps %d, load_kbps %d, headroom %d, headroom_kbps %d and cumulative_bytes %d must not be negative",
			report.CapacityKbps, report.LoadKbps, report.Headroom, report.HeadroomKbps, report.CumulativeBytes)
	case report.ValidFor != 0 && (report.ValidFor < telemetry.MinValidFor || report.ValidFor > telemetry.MaxValidFor):
		return fmt.Errorf("valid_for_ms %d is outside the range %d to %d", report.ValidFor, telemetry.MinValidFor, telemetry.MaxValidFor)
	case report.UseStandby && pops[report.Pop].StandbyAgent == "":
		return fmt.Errorf("use_standby is set, but no pop-agent lists PoP %q in its standby_pops", pops[report.Pop].Name)
	default:
		return nil
	}
}

func (a *Agent) recordAdvert(now clock.Millis, p *popState, report telemetry.PopReport) {
	peerID := a.findPeerID(report.Pop)
	switch advertised := &p.tokens.adverts; {
	case report.At <= advertised.lastReportAt:
	case a.isAddressed(report.Pop, report.UseStandby):
		isLate := now-advertised.addressedAt > maxBacklogAge
		if isLate && advertised.lastReportAt > advertised.addressedAt || advertised.isBridging && advertised.isTakingOver(advertised.addressedAt) {
			// Another process may have had the reports of the bridge.
			advertised.reset()
		}
		if report.ValidFor != 0 {
			advertised.recordUnacknowledgedOffer(report)
		}
		advertised.record(now, report)
		advertised.addressedAt, advertised.isBridging, advertised.doubt = report.At, false, offerDoubt{}
		if isLate && report.ValidFor == 0 && advertised.takeoverStartedAt != 0 && peerID != "" && !report.UseStandby {
			advertised.blockedUntil = max(advertised.blockedUntil, now+bridgeDuration)
		}
	case advertised.isBridging && !report.UseStandby:
		advertised.bridge(now, report)
	default:
		if peerID != "" && p.isHeld(now) {
			a.releasePop(now, a.openPeer(peerID), report.Pop)
		}
		// The other agent may grant this headroom, so the next report for this agent starts a takeover.
		advertised.reset()
	}
}
