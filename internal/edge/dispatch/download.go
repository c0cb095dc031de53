package dispatch

import (
	"cmp"
	"math"

	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// minSampleAgeMs is the age from which the bytes of a request show its rate and not its round trips.
	minSampleAgeMs = 750
	// A request without a byte is failing from warmFailureAgeMs, or from coldFailureAgeMs within settlingTime of a move.
	warmFailureAgeMs = 400
	coldFailureAgeMs = 950
	// settlingTime is the time after a move in which downloads include the setup of a connection.
	settlingTime = 3 * clock.Second
	// A player that completes no segment for longer than this range has more likely paused than lost its PoP.
	minOverdueSegments = 0.95
	maxOverdueSegments = 2.5
	// A usual rate starts as the mean of seedSampleCount downloads, times seedRatio because it later rises faster than it falls.
	seedSampleCount = 5
	seedRatio       = 1.22
	// rateLifetimeMs is how long a session's rates last while its reports have no new download.
	rateLifetimeMs = 12_000
	// rateGain is the weight of one download in a session's recent rate.
	rateGain = 0.5
	// maxRateExcess bounds the recent rate relative to the last download, so that it follows a collapse at once.
	maxRateExcess = 1.3
)

// download is what one report shows of the session's downloads.
type download struct {
	// bits and rateKbps describe the request in flight if it is old enough, and otherwise a newly completed segment.
	// rateKbps is 0 if there is neither.
	bits, rateKbps float32
	// isComplete is true if a segment was completed since the previous report.
	isComplete bool
	// mayBeError is true if only a fall of the player's own estimate shows that, which an error causes too.
	mayBeError bool
	// isReceiving and isFailing are true if the request in flight has received bytes, and if it is overdue without any.
	isReceiving, isFailing bool
	// isOverdue is true if a player that shows no requests has just missed a segment.
	isOverdue bool
	// isSteady is true if a player whose throughput has never changed shows a buffer or a logged segment.
	isSteady bool
	// isLinkAtFault is true if the peering, and not queueing, explains the rate.
	isLinkAtFault bool
}

// isThroughputAverage reports whether the throughput of report is a player's own estimate, and not that of its segment.
func (s *Session) isThroughputAverage(report *player.Report) bool {
	if report.Kind != player.Standard || report.Flags&player.HasThroughput == 0 {
		return false
	}
	if s.isKeyAverage && s.segmentAt != 0 {
		// An estimate can equal the rate of a logged segment by chance.
		return true
	}
	segmentMs := 8 * float64(report.SegmentBytes) / float64(report.ThroughputKbps+1)
	return report.Flags&player.HasSegment == 0 || math.Abs(segmentMs-float64(report.SegmentDownloadMs)) > 2+segmentMs/100
}

// readDownload interprets a measured report, and remembers the session's last segment.
func (d *Dispatcher) readDownload(now clock.Millis, s *Session, report *player.Report) download {
	m := &d.channels[report.Channel]
	result := download{bits: m.predictBits(float32(s.presence.kbps))}
	key := s.segmentKey
	isAverage := s.isThroughputAverage(report)
	switch {
	case report.Flags&player.HasSegment != 0 && report.SegmentDownloadMs > 0 && !isAverage:
		key = report.SegmentBytes ^ uint32(report.SegmentDownloadMs)<<16
		result.bits = min(8*float32(report.SegmentBytes), maxSizeFactor*m.segmentMs*float32(m.ladder[len(m.ladder)-1]))
		result.rateKbps = result.bits / float32(report.SegmentDownloadMs)
	case report.Flags&player.HasThroughput != 0:
		key = report.ThroughputKbps
		result.rateKbps = float32(key)
		if isAverage && s.isKeyAverage && s.segmentAt != 0 {
			// The player reports a moving average, whose change gives the last download.
			previousKbps, gain := float32(s.segmentKey), float32(d.parameters.ThroughputGain)
			if s.wasGapLong {
				// It gives the mean of two downloads.
				gain *= 2 - gain
			}
			result.rateKbps = max(previousKbps+(result.rateKbps-previousKbps)/gain, result.rateKbps/4)
		}
	}
	result.isComplete = key != s.segmentKey
	result.mayBeError = isAverage && key < s.segmentKey
	if result.isComplete {
		// A long wait followed by a fast download shows a player that idles on purpose. Its waits are no evidence of a failure.
		if waitedMs := float32(s.segmentAt.GetAge(now)); s.segmentAt != 0 && waitedMs > maxOverdueSegments*m.segmentMs && s.flags&wasUnreachable == 0 {
			s.idlesByChoice = s.idlesByChoice || report.Kind == player.Standard && result.rateKbps*m.segmentMs > 2*result.bits && result.rateKbps > slowRatio*s.usualKbps
		}
		// A constant value shows no progress, so only a change starts the wait for the next segment.
		if s.segmentKey != 0 {
			s.segmentAt = clock.NewStamp(now)
		}
		s.segmentKey = key
		s.isKeyAverage = isAverage
	} else {
		result.rateKbps = 0
		if isAverage && report.Flags&player.HasSegment != 0 && s.segmentAt != 0 && now-report.MeasuredAt() < s.segmentAt.GetAge(now) {
			// A log line shows a segment that the player's estimate has ignored.
			s.segmentAt = clock.NewStamp(min(report.MeasuredAt(), now))
		}
	}
	if report.Flags&player.HasRequest == 0 {
		waitedSegments := float32(s.segmentAt.GetAge(now)) / m.segmentMs
		hasFullBuffer := report.Flags&player.HasBuffer != 0 && float32(report.BufferMs) > m.requestBufferMs-m.segmentMs/2
		result.isOverdue = waitedSegments > minOverdueSegments && waitedSegments < maxOverdueSegments && !hasFullBuffer && !s.idlesByChoice
		// BufferMs proves that this path delivers only after the media from the previous path has been played.
		hasBufferedSegment := report.Flags&player.HasBuffer != 0 && float32(report.BufferMs) > m.segmentMs && float32(s.movedAt.GetAge(now)) > m.requestBufferMs
		result.isSteady = s.segmentAt == 0 && (hasBufferedSegment || report.Flags&player.HasSegment != 0)
		return result
	}
	result.isReceiving = report.RequestBytes > 0
	if !result.isReceiving {
		result.isFailing = report.RequestAgeMs >= coldFailureAgeMs || report.RequestAgeMs >= warmFailureAgeMs && s.movedAt.GetAge(now) > settlingTime
	} else if report.RequestAgeMs >= minSampleAgeMs {
		result.bits = m.predictBits(float32(s.presence.kbps))
		result.rateKbps = 8 * float32(report.RequestBytes) / float32(report.RequestAgeMs)
	}
	return result
}

// isEncoderPaced reports whether report is that of a low-latency player that keeps up with the encoder, and so measures no rate.
func isEncoderPaced(now clock.Millis, s *Session, report *player.Report) bool {
	const flags = player.HasBuffer | player.HasRequest | player.HasThroughput | player.HasSegment | player.Stalled
	return report.Flags&flags == player.HasBuffer && report.ErrorCount == 0 && s.movedAt.GetAge(now) > settlingTime
}

// updateRates adds a download to the session's recent and usual rate.
func (d *Dispatcher) updateRates(s *Session, sampleKbps float32, isPopSaturated bool) {
	s.rateKbps = cmp.Or(s.rateKbps, sampleKbps)
	s.rateKbps = min(s.rateKbps+rateGain*(sampleKbps-s.rateKbps), maxRateExcess*sampleKbps)
	if s.sampleCount < seedSampleCount {
		s.sampleCount++
		s.usualKbps = max(s.usualKbps+(seedRatio*sampleKbps-s.usualKbps)/float32(s.sampleCount), slowRatio*sampleKbps)
		return
	}
	// This approximates ln(sampleKbps / usualKbps) and is bounded, so that no single sample moves the estimate far.
	change := 2 * (sampleKbps - s.usualKbps) / (sampleKbps + s.usualKbps)
	if change > 0 {
		s.usualKbps *= 1 + change*max(float32(d.parameters.UsualRateRise), change*change/2)
	} else if !isPopSaturated {
		s.usualKbps *= 1 + change*float32(d.parameters.UsualRateFall)
	}
}

// expireRates follows a report without a download sample, which stands for viewerMs. Many players and logs measure only
// slow downloads, so a low rate that never expired could never rise again.
func (s *Session) expireRates(viewerMs float32) {
	s.unsampledMs = uint16(min(float32(s.unsampledMs)+viewerMs, rateLifetimeMs))
	if s.unsampledMs == rateLifetimeMs {
		s.rateKbps = 0
		s.usualKbps = 0
		s.sampleCount = 0
		s.slowCount = 0
		s.deficitMs = 0
	}
}

// inferDeficit integrates the buffer of a player that reports none, over elapsedMs of downloads like sample.
func (s *Session) inferDeficit(m *channelModel, sample *download, elapsedMs float32) {
	downloadMs := sample.bits / sample.rateKbps
	changeMs := (downloadMs - m.segmentMs) * max(elapsedMs/downloadMs, 1)
	s.deficitMs = uint16(min(max(float32(s.deficitMs)+changeMs, 0), m.requestBufferMs, math.MaxUint16))
}

// forecast is the predicted outcome of staying on the current path.
type forecast struct {
	// rateKbps is 0 if unknown.
	rateKbps float32
	// bufferMs is the present buffer, and nextBufferMs that at the first request to which a new ceiling applies.
	bufferMs, nextBufferMs float32
	// isLate is true if the request in flight will end after the buffer or the player's timeout.
	isLate bool
}

func (d *Dispatcher) predictDownload(c *decision) forecast {
	s := c.session
	report := c.Report
	m := c.channel
	f := forecast{bufferMs: m.requestBufferMs, nextBufferMs: m.requestBufferMs}
	if min(s.measuredAt.GetAge(c.now), s.movedAt.GetAge(c.now)) > telemetry.MaxWindow {
		return f
	}
	f.rateKbps = s.rateKbps
	bits := m.predictBits(float32(s.presence.kbps))
	if report.Flags&player.HasBuffer == 0 || !c.Measured {
		f.bufferMs -= float32(s.deficitMs)
		if f.rateKbps > 0 {
			// The session's own rate is one segment old. The other sessions' queueing delay predicts that of its request in flight.
			f.rateKbps = min(f.rateKbps, 1/(1/max(s.usualKbps, f.rateKbps)+d.pops[report.Path].queueingMsPerBit))
			f.bufferMs = max(f.bufferMs-max(bits/f.rateKbps-m.segmentMs, 0), 0)
		}
		f.nextBufferMs = f.bufferMs
		return f
	}
	f.bufferMs = float32(report.BufferMs)
	switch {
	case isEncoderPaced(c.now, s, report):
		// Its short buffer is intended.
		f.rateKbps = 0
	case report.Flags&player.HasRequest == 0 || f.rateKbps == 0:
		f.nextBufferMs = min(f.nextBufferMs, f.bufferMs)
	default:
		remainingMs := max(bits-8*float32(report.RequestBytes), 0) / f.rateKbps
		f.isLate = remainingMs > min(f.bufferMs, m.timeoutMs-float32(report.RequestAgeMs))
		f.nextBufferMs = min(f.nextBufferMs, max(f.bufferMs-remainingMs, 0)+m.segmentMs)
	}
	return f
}
