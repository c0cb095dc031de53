package edge

import (
	"math"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	floodSessionCount              = 2000
	floodStep         clock.Millis = 100
	floodDuration                  = 60 * clock.Second
	floodWarmup                    = 20 * clock.Second
)

// floodResult covers the time after floodWarmup.
type floodResult struct {
	// ceilingCounts is the number of ceilings that the edge issued in each step.
	ceilingCounts []int
	// longestGap is the longest time for which a session got no ceiling.
	longestGap clock.Millis
	// viewerCount is the audience that the forwarded events stand for.
	viewerCount float64
}

// playFlood lets all sessions start in the same step. selectDelay returns a player's time until its next report.
func (f *fixture) playFlood(selectInterval func(step int) clock.Millis, selectDelay func(player.Directive) clock.Millis) (result floodResult) {
	type playerState struct {
		report            player.Report
		reportAt, renewAt clock.Millis
	}
	players := make([]playerState, floodSessionCount)
	f.grantMoney()
	for index := range players {
		players[index].report = f.buildPlayingReport(uint64(index + 1))
	}
	for step, measureFrom := 0, f.now+floodWarmup; step < int(floodDuration/floodStep); step++ {
		f.edge.SetOverloadInterval(f.now, selectInterval(step))
		var reports []player.Report
		for index := range players {
			if p := &players[index]; p.reportAt <= f.now {
				p.report.ElapsedMs = int32(f.now - p.report.HeldIssuedAt)
				reports = append(reports, p.report)
			}
		}
		directives := make([]player.Directive, len(reports))
		ceilingCount := 0
		f.edge.HandleReports(f.now, reports, directives)
		for index, directive := range directives {
			p := &players[reports[index].Session-1]
			p.report.HeldIssuedAt = directive.IssuedAt
			p.reportAt = f.now + selectDelay(directive)
			if directive.Ceiling.Kbps != 0 {
				p.report.Held = directive.Ceiling
				p.renewAt = f.now
				ceilingCount++
			}
		}
		f.advance(floodStep)
		batches := roletest.Take[*message.EventBatch](f.outbox)
		if f.now <= measureFrom {
			continue
		}
		result.ceilingCounts = append(result.ceilingCounts, ceilingCount)
		for index := range players {
			result.longestGap = max(result.longestGap, f.now-players[index].renewAt)
		}
		// Each of the two aggregators gets every batch.
		result.viewerCount += sumViewerTime(batches) / 2 / float64(floodDuration-floodWarmup)
	}
	return result
}

func sumViewerTime(batches []roletest.Sent[*message.EventBatch]) (viewerMs float64) {
	for _, batch := range batches {
		for data := range slices.Chunk(batch.Payload.Events, telemetry.EventSize) {
			var event telemetry.Event
			event.Decode(data)
			viewerMs += float64(event.Weight) * float64(telemetry.EventTimeUnit)
		}
	}
	return viewerMs
}

func TestOverloadedEdgeServesEverySessionEvenly(t *testing.T) {
	ignore := func(player.Directive) clock.Millis { return 2 * floodStep }
	obey := func(directive player.Directive) clock.Millis { return clock.Millis(directive.ReportAfterMs) }
	for name, test := range map[string]struct {
		interval    clock.Millis
		selectDelay func(player.Directive) clock.Millis
	}{
		"flood at the usual interval":   {2 * clock.Second, ignore},
		"flood at a stretched interval": {5 * clock.Second, ignore},
		"players that slow down":        {5 * clock.Second, obey},
		"ten times the usual interval":  {10 * clock.Second, ignore},
	} {
		// The regulator changes the interval at each measurement.
		selectInterval := func(step int) clock.Millis { return test.interval + clock.Millis(step%7) }
		result := newFixture(1).playFlood(selectInterval, test.selectDelay)
		expectedCount := float64(floodSessionCount * clock.Second / test.interval)
		for second := range slices.Chunk(result.ceilingCounts, int(clock.Second/floodStep)) {
			count := 0
			for _, stepCount := range second {
				count += stepCount
			}
			if math.Abs(float64(count)/expectedCount-1) > 0.3 {
				t.Errorf("%s: %d ceilings in one second, expected about %.0f", name, count, expectedCount)
			}
		}
		if result.longestGap > test.interval+3*floodStep {
			t.Errorf("%s: a session got no ceiling for %d ms, with an interval of %d ms", name, result.longestGap, test.interval)
		}
		if math.Abs(result.viewerCount/floodSessionCount-1) > 0.02 {
			t.Errorf("%s: the events stand for %.0f viewers, expected %d", name, result.viewerCount, floodSessionCount)
		}
	}
}

func TestOverloadedEdgeSkipsOnlyEarlyReportsThatALaterOneRepeats(t *testing.T) {
	for name, test := range map[string]struct {
		modify    func(*player.Report)
		isSkipped bool
	}{
		"early":          {func(*player.Report) {}, true},
		"on time":        {func(r *player.Report) { r.HeldIssuedAt -= 1500 }, false},
		"first":          {func(r *player.Report) { r.HeldIssuedAt = 0 }, false},
		"from a peer":    {func(r *player.Report) { r.HeldIssuedClock++ }, false},
		"joining":        {func(r *player.Report) { r.Path = topology.NoPop }, false},
		"failed request": {func(r *player.Report) { r.ErrorCount = 1 }, false},
		"leaving":        {func(r *player.Report) { r.Flags |= player.Leaving }, false},
	} {
		f := newFixture(1)
		f.edge.SetOverloadInterval(f.now, 2*clock.Second)
		reports := make([]player.Report, 100)
		for index := range reports {
			reports[index] = f.buildPlayingReport(uint64(index + 1))
			reports[index].HeldIssuedAt = f.now
			test.modify(&reports[index])
		}
		f.edge.HandleReports(f.now, reports, make([]player.Directive, len(reports)))
		if count := int(f.edge.GetCounters().SkippedReportCount); count != 0 && count != len(reports) || (count > 0) != test.isSkipped {
			t.Errorf("%s: %d of %d reports skipped", name, count, len(reports))
		}
	}
}
