package edge

import (
	"testing"

	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

func TestDrainingEdgeRedirectsEverySession(t *testing.T) {
	const (
		sessionCount     = 200
		overloadInterval = 5 * clock.Second
	)
	for name, test := range map[string]struct{ intervalBefore, intervalDuring, maxDuration clock.Millis }{
		"no overload":        {0, 0, 2*clock.Second + drainMargin},
		"overload":           {overloadInterval, overloadInterval, overloadInterval + drainMargin},
		"overload has ended": {overloadInterval, 0, overloadInterval + drainMargin},
	} {
		f := newFixture(1)
		f.grantMoney()
		// nextReportAt has the sessions that have not been redirected.
		nextReportAt := map[uint64]clock.Millis{}
		issuedAt := map[uint64]clock.Millis{}
		for id := range uint64(sessionCount) {
			nextReportAt[id+1] = f.now + clock.Millis(id)*10
		}
		exchangeReports := func() {
			var reports []player.Report
			for id := uint64(1); id <= sessionCount; id++ {
				if at, isPresent := nextReportAt[id]; isPresent && at <= f.now {
					report := f.buildPlayingReport(id)
					report.HeldIssuedAt = issuedAt[id]
					reports = append(reports, report)
				}
			}
			directives := make([]player.Directive, len(reports))
			f.edge.HandleReports(f.now, reports, directives)
			for index, directive := range directives {
				id := reports[index].Session
				issuedAt[id] = f.now
				nextReportAt[id] = f.now + max(f.edge.getUsualInterval(), clock.Millis(directive.ReportAfterMs))
				if directive.RedirectToPeer && f.edge.peers.handover.isDraining {
					delete(nextReportAt, id)
				}
			}
			f.advance(role.TickInterval)
		}
		f.edge.SetOverloadInterval(f.now, test.intervalBefore)
		for drainAt := f.now + 4*clock.Second; f.now < drainAt; {
			exchangeReports()
		}
		f.edge.SetOverloadInterval(f.now, test.intervalDuring)
		drainAt := f.now
		for !f.edge.HandOver(f.now) {
			exchangeReports()
			if f.now-drainAt > test.maxDuration+2*role.TickInterval {
				t.Fatalf("%s: the drain has taken %d ms, expected at most %d", name, f.now-drainAt, test.maxDuration)
			}
		}
		if len(nextReportAt) > 0 {
			t.Errorf("%s: %d of %d sessions were not redirected", name, len(nextReportAt), sessionCount)
		}
	}
}

func TestDrainingEdgeRedirectsSkippedReports(t *testing.T) {
	f := newFixture(1)
	f.edge.SetOverloadInterval(f.now, 5*clock.Second)
	f.edge.HandOver(f.now)
	f.advance(role.TickInterval)
	f.edge.HandOver(f.now)
	reports := []player.Report{f.buildPlayingReport(1), f.buildPlayingReport(2)}
	directives := make([]player.Directive, 2)
	reports[0].HeldIssuedAt = f.now
	f.edge.HandleReports(f.now, reports, directives)
	if count := f.edge.GetCounters().SkippedReportCount; count == 0 || !directives[0].RedirectToPeer {
		t.Errorf("%d reports skipped and RedirectToPeer = %t, expected a skipped report with RedirectToPeer", count, directives[0].RedirectToPeer)
	}
}
