package popagent

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxReportDelay is the highest lag of a report that confirms the agent's clock.
const maxReportDelay clock.Millis = 5250

// IsPlausibleLag reports whether a report can have been made lag before its arrival, by a correct clock.
func IsPlausibleLag(lag clock.Millis) bool { return lag >= -clock.MaxSkew && lag <= maxReportDelay }

// recordTimestamp compares the time of report with the agent's clock, and refuses a report from the future.
func (a *Agent) recordTimestamp(now clock.Millis, p *popState, report telemetry.PopReport) error {
	lag := now - report.At
	if lead := max(report.At, report.MeteredAt) - now; lead > clock.MaxSkew {
		a.clockContradictedAt = now
		p.lags.record(now, lag)
		return fmt.Errorf("report time is %d ms ahead of the pop-agent's clock; the limit is %d ms", lead, clock.MaxSkew)
	}
	if report.At <= max(p.lastReport.At, p.meterReportedAt) {
		// The lag of a repeated report says nothing about the clocks.
		return nil
	}
	p.lags.record(now, lag)
	if IsPlausibleLag(lag) {
		a.clockConfirmedAt = now
	} else {
		a.clockContradictedAt = now
	}
	return nil
}

// isClockConfirmed reports whether a recent timestamp agrees with the agent's clock. In a deployment where no PoP has to
// report, it is enough that none has disagreed for as long.
func (a *Agent) isClockConfirmed(now clock.Millis) bool {
	if now-a.clockConfirmedAt <= telemetry.MaxValidFor {
		return true
	}
	mustReport := func(pop config.Pop) bool { return pop.CapacityKbps == 0 && !pop.Retired }
	return now-max(a.clockContradictedAt, a.env.StartedAt) > telemetry.MaxValidFor && !slices.ContainsFunc(a.env.Settings.Topology.Deployment.Pops, mustReport)
}

// isClockContradicted reports whether PoPs are reporting, and none has had a plausible timestamp for an admission window.
func (a *Agent) isClockContradicted(now clock.Millis) bool {
	return now-a.clockContradictedAt <= 2*advertPeriod && now-max(a.clockConfirmedAt, a.env.StartedAt) > admissionWindow
}
