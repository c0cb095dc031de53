package dispatch

import (
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/topology"
)

const (
	// minSampleAgeMs is the age from which the bytes of a request show its rate and not its round trips.
	minSampleAgeMs = 400
	// moveDelayMs is the time from a move to the first byte on the new path.
	moveDelayMs = 250
	// minRateKbps stands for a request that receives nothing.
	minRateKbps = 1
)

// playerModel predicts a player's downloads. Times are in ms, and sizes in bits, so that size / time is kbit/s.
type playerModel struct {
	segmentMs, timeoutMs, retryMs, intervalMs float32
	// requestBufferMs is the buffer at which a player that keeps up sends a request.
	requestBufferMs float32
	lowestKbps      float32
}

func newPlayerModel(configured *config.Player, ladder topology.Ladder) playerModel {
	return playerModel{
		segmentMs:       float32(configured.SegmentDuration.Milliseconds()),
		timeoutMs:       float32(configured.RequestTimeout.Milliseconds()),
		retryMs:         float32(configured.RetryInterval.Milliseconds()),
		intervalMs:      float32(configured.ReportInterval.Milliseconds()),
		requestBufferMs: float32(max(configured.MaxBuffer-configured.SegmentDuration, configured.SegmentDuration/2).Milliseconds()),
		lowestKbps:      float32(ladder[0]),
	}
}

// isRequestSampled reports whether the request in flight shows the current download rate.
func isRequestSampled(report *player.Report) bool {
	return report.Flags&player.HasRequest != 0 && report.RequestAgeMs >= minSampleAgeMs
}

// estimateRate returns the session's current download rate in kbit/s, or 0 if report shows none.
func estimateRate(report *player.Report) float32 {
	switch {
	case isRequestSampled(report):
		return max(8*float32(report.RequestBytes)/float32(report.RequestAgeMs), minRateKbps)
	case report.Flags&player.HasThroughput != 0:
		return float32(report.ThroughputKbps)
	default:
		return 0
	}
}

// forecast is the predicted outcome of staying on the current path.
type forecast struct {
	// rateKbps is 0 if unknown.
	rateKbps float32
	// readyMs is the time until the next segment is buffered, if a request that times out is retried at the lowest rung.
	readyMs float32
	// nextBufferMs is the buffer at the first request that a new ceiling applies to.
	nextBufferMs float32
}

func (m *playerModel) predictDownload(report *player.Report) forecast {
	f := forecast{rateKbps: estimateRate(report), nextBufferMs: m.requestBufferMs}
	if report.ErrorCount > 0 && !isRequestSampled(report) {
		// The throughput may be that of a segment from before the failure.
		f.rateKbps = 0
	}
	if report.Flags&player.HasBuffer == 0 {
		return f
	}
	bufferMs := float32(report.BufferMs)
	switch {
	case report.Flags&player.HasRequest == 0 || report.Flags&player.HasBitrate == 0:
		f.nextBufferMs = min(f.nextBufferMs, bufferMs)
		if f.rateKbps > 0 {
			f.readyMs = m.lowestKbps * m.segmentMs / f.rateKbps
		}
	case f.rateKbps == 0:
		f.nextBufferMs = min(f.nextBufferMs, bufferMs+m.segmentMs/2)
	default:
		remainingMs := max(float32(report.BitrateKbps)*m.segmentMs-8*float32(report.RequestBytes), 0) / f.rateKbps
		untilTimeoutMs := max(m.timeoutMs-float32(report.RequestAgeMs), 0)
		if remainingMs <= untilTimeoutMs {
			f.readyMs, f.nextBufferMs = remainingMs, min(f.nextBufferMs, max(bufferMs-remainingMs, 0)+m.segmentMs)
		} else {
			f.readyMs = untilTimeoutMs + m.retryMs + m.lowestKbps*m.segmentMs/f.rateKbps
			f.nextBufferMs = max(bufferMs-untilTimeoutMs-m.retryMs, 0)
		}
	}
	return f
}

// predictReadyAfterMove returns the time until the next segment is buffered if the session moves at the lowest rung,
// and the new path is no faster than the current one or than a rate that just sustains that rung.
func (m *playerModel) predictReadyAfterMove(rateKbps float32) float32 {
	return moveDelayMs + m.lowestKbps*m.segmentMs/max(rateKbps, 1.5*m.lowestKbps)
}
