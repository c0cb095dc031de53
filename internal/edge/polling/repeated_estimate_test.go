package polling

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestOnlyAChangedEstimateIsNewerThanALateLogLine(t *testing.T) {
	const (
		path                   topology.PopID = 1
		firstPollAt            clock.Millis   = 100_000
		loggedAt, secondPollAt                = firstPollAt + 500, firstPollAt + 2000
	)
	for secondKbps, expectedAt := range map[uint32]clock.Millis{9000: loggedAt, 9001: secondPollAt} {
		var s Session
		collectReport := func(now clock.Millis, estimateKbps uint32) player.Report {
			p := Poll{Source: FromReload, Pathway: path, EstimateKbps: estimateKbps, Measurement: Measurement{At: now, Path: topology.NoPop}}
			p.State.Path, p.State.PreviousPath = path, topology.NoPop
			p.RepliedAt, p.TTL = now, 2*clock.Second
			p.collectMeasurements(&s, path)
			report := player.Report{Path: path, HeldIssuedAt: now}
			s.takePending(&report)
			return report
		}
		collectReport(firstPollAt, 9000)
		s.addMeasurement(secondPollAt, &Measurement{At: loggedAt, Path: path, Flags: player.HasBitrate, BitrateKbps: 2000})
		report := collectReport(secondPollAt, secondKbps)
		if newestAt := report.MeasuredAt() + clock.Millis(report.SpanMs); newestAt != expectedAt {
			t.Errorf("estimates of 9000 and %d kbit/s: the newest part is from %d ms, expected %d", secondKbps, newestAt, expectedAt)
		}
	}
}

func TestPollWithoutAnEstimateMakesNoRepeatedEstimateNew(t *testing.T) {
	var history estimateHistory
	recordPoll := func(now clock.Millis, source Source, estimateKbps uint32) uint16 {
		p := Poll{Source: source, EstimateKbps: estimateKbps, Measurement: Measurement{At: now}}
		p.RepliedAt, p.TTL = now, 2*clock.Second
		return history.recordPoll(&p)
	}
	recordPoll(100_000, FromReload, 8000)
	recordPoll(102_000, FromReload, 9000)
	recordPoll(110_000, FromReload, 0)
	recordPoll(120_000, FromGate, 0)
	if unchangedMs := recordPoll(121_000, FromReload, 9000); unchangedMs != 19_000 {
		t.Errorf("unchangedMs = %d, expected 19000", unchangedMs)
	}
}

func TestPollWithoutAnEstimateDoesNotDateTheFirstEstimate(t *testing.T) {
	var history estimateHistory
	p := Poll{Measurement: Measurement{At: 100_000}}
	p.State.MovedAt, p.RepliedAt, p.TTL = 70_000, 100_000, 2*clock.Second
	history.recordPoll(&p)
	p.EstimateKbps, p.Measurement.At, p.RepliedAt = 9000, 102_000, 102_000
	if unchangedMs := history.recordPoll(&p); unchangedMs != 30_000 {
		t.Errorf("unchangedMs = %d, expected 30000", unchangedMs)
	}
}

func TestEchoDatesAnEstimateThatHasChangedSinceAPollAtAPeer(t *testing.T) {
	for echoedEstimate, expectedMs := range map[uint32]uint16{0: 30_000, 9000: 30_000, 8000: 0} {
		var history estimateHistory
		p := Poll{EstimateKbps: 9000, EchoedEstimate: echoedEstimate, Measurement: Measurement{At: 102_000}}
		p.State.MovedAt, p.State.IssuedAt, p.RepliedAt, p.TTL = 70_000, 100_000, 102_000, 2*clock.Second
		if unchangedMs := history.recordPoll(&p); unchangedMs != expectedMs || p.EchoedEstimate != 9000 {
			t.Errorf("after an echo of %d, unchangedMs = %d and EchoedEstimate = %d, expected %d and 9000", echoedEstimate, unchangedMs, p.EchoedEstimate, expectedMs)
		}
	}
}
