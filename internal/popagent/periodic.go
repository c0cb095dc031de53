package popagent

import (
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// advertNotice is the time from a periodic report to the first window start that its headroom covers.
	advertNotice = 4 * clock.Second
	// advertPeriod is the least span of window starts that a periodic report covers.
	advertPeriod = clock.Second
	// maxUnlinkedInterval is the longest time between two reports that count as consecutive without PreviousAt.
	maxUnlinkedInterval = advertPeriod * 3 / 2
	// maxReportLag bounds how far a PoP's clock can be behind while its agent still grants.
	maxReportLag = advertNotice
	// maxBacklogAge is the delay of a report within which another process that got it first cannot have completed its
	// takeover.
	maxBacklogAge = admissionWindow + advertPeriod
)

// recordPeriodic adds a report with no lifetime.
func (a *adverts) recordPeriodic(now clock.Millis, report telemetry.PopReport) {
	if a.isNextPeriodic(report) && now-report.At <= maxBacklogAge {
		a.spans[len(a.spans)-1].lastStart += max(0, report.At-a.lastReportAt-advertPeriod)
		a.confirmTakeover(report.At, report.At+advertNotice)
	} else {
		// A lost report may have advertised 0, and another process may have had any report up to now.
		a.startTakeover(now, max(report.At, now)+advertNotice+advertPeriod)
	}
	// The PoP's clock is between MaxSkew ahead and the report's whole lag behind.
	firstStart := report.At + advertNotice - clock.MaxSkew
	lastStart := report.At + advertNotice + advertPeriod + min(max(now-report.At, 0), maxReportLag)
	a.spans = append(a.spans, advertSpan{firstStart, lastStart, newLimit(report.Headroom, report.HeadroomKbps)})
	// The next report may follow immediately with a lower headroom, so no window after firstStart has a known limit.
	a.horizon = firstStart
}

// isNextPeriodic reports whether the PoP made no report between the last periodic one and report.
func (a *adverts) isNextPeriodic(report telemetry.PopReport) bool {
	interval := report.At - a.lastReportAt
	switch {
	case len(a.spans) == 0 || a.lastValidFor != 0:
		return false
	case report.PreviousAt == 0:
		return interval <= maxUnlinkedInterval
	case interval > maxBacklogAge && a.isTakingOver(a.lastReportAt):
		// A takeover needs a run of reports that no other process had in time, and so cannot pass during an outage.
		return false
	default:
		return report.PreviousAt == a.lastReportAt
	}
}
