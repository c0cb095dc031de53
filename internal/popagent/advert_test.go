package popagent

import (
	"math/rand/v2"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// reportSchedule describes when a PoP makes its reports, and when they arrive, in order.
type reportSchedule struct {
	period, validFor clock.Millis
	// One report in ten is made jitter late.
	jitter             clock.Millis
	minDelay, maxDelay clock.Millis
	lossRate           float64
}

// measureAdmittingShare returns the share of the time after the takeover at which an edge gets tokens.
func measureAdmittingShare(t *testing.T, schedule reportSchedule) float64 {
	const step = 100
	const duration = 10 * clock.Minute
	f := newFixture(t)
	random := rand.New(rand.NewPCG(1, 2))
	var inTransit []receivedReport
	var previousAt clock.Millis
	for index := range duration / schedule.period {
		report := telemetry.PopReport{At: f.now + index*schedule.period, PreviousAt: previousAt, Headroom: 100}
		report.ValidFor = schedule.validFor
		if index%10 == 5 {
			report.At += schedule.jitter
		}
		previousAt = report.At
		delay := schedule.minDelay + clock.Millis(random.Int64N(int64(schedule.maxDelay-schedule.minDelay)+1))
		if random.Float64() >= schedule.lossRate {
			inTransit = append(inTransit, receivedReport{report.At + delay, report})
		}
	}
	var admittingCount, sampleCount float64
	for ; f.now < roletest.Start+duration; f.now += step {
		for ; len(inTransit) > 0 && inTransit[0].receivedAt <= f.now; inTransit = inTransit[1:] {
			_, err := f.agent.HandlePopReport(f.now, inTransit[0].report)
			require.NoError(t, err)
		}
		f.agent.Tick(f.now)
		if f.now > roletest.Start+20*clock.Second+3*schedule.validFor {
			sampleCount++
			admittingCount += float64(min(f.requestAll(1), 1))
		}
	}
	var result message.NodeStatus
	f.agent.FillStatus(f.now, &result)
	if result.UnreadyReason != "" {
		t.Errorf("with %+v, the agent is not ready: %s", schedule, result.UnreadyReason)
	}
	return admittingCount / sampleCount
}

func TestAdmissionSurvivesRealReporting(t *testing.T) {
	for name, schedule := range map[string]reportSchedule{
		"periodic, one in ten made 0.6 s late": {period: 1000, jitter: 600},
		"periodic, every 2 s":                  {period: 2000},
		"periodic, 1.2 s late":                 {period: 1000, minDelay: 1200, maxDelay: 1200},
		"offers, lost and up to 5 s late":      {period: 1000, validFor: 10_000, maxDelay: 5000, lossRate: 0.1},
		"offers, always 5 s late":              {period: 1000, validFor: 10_000, minDelay: 5000, maxDelay: 5000},
		"offers, every 20 s":                   {period: 20_000, validFor: 60_000, maxDelay: 5000},
	} {
		if share := measureAdmittingShare(t, schedule); share < 0.999 {
			t.Errorf("%s: tokens were granted for %.4f of the time, expected all of it", name, share)
		}
	}
}

// PreviousAt shows the loss, although the interval is that of consecutive reports.
func TestLostReportBetweenTwoTimelyOnesStopsAdmission(t *testing.T) {
	f := newFixture(t)
	f.reportFor(20, 100)
	f.now += clock.Second
	_, err := f.agent.HandlePopReport(f.now, telemetry.PopReport{At: f.now, PreviousAt: f.now - 500, Headroom: 100})
	require.NoError(t, err)
	f.requireAdmissionBlock()
}

type receivedReport struct {
	receivedAt clock.Millis
	report     telemetry.PopReport
}
