package dispatch

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

// maxSampleAge keeps a sample within telemetry.MaxWindow until its slot expires.
const maxSampleAge = telemetry.MaxWindow - slotCount*slotLength

// Observe adds report to the window of its PoP, and returns its annotation for the aggregators. It precedes Decide.
func (d *Dispatcher) Observe(now clock.Millis, s *Session, report *player.Report, measured bool) telemetry.Annotation {
	viewerMs := d.takeViewerTime(now, &s.reportedAt)
	if report.Path == topology.NoPop {
		return telemetry.Annotation{IntervalMs: uint16(viewerMs), Flags: telemetry.EventStalled}
	}
	view := &d.pops[report.Path]
	view.current.viewerMs += viewerMs
	if !measured {
		return telemetry.Annotation{}
	}
	weight, rateKbps := d.takeViewerTime(now, &s.measuredAt), estimateRate(report)
	annotation := telemetry.Annotation{IntervalMs: uint16(weight), Flags: takeEventFlags(s, report)}
	if rateKbps > 0 {
		annotation.Rate = telemetry.EncodeRate(uint32(rateKbps))
	}
	if measuredAt := report.MeasuredAt(); now-measuredAt <= maxSampleAge && !s.isSuspect() {
		if view.current.oldestAt == 0 || measuredAt < view.current.oldestAt {
			view.current.oldestAt = measuredAt
		}
		d.recordSample(view, report, rateKbps, weight)
	}
	return annotation
}

// takeViewerTime returns the time in ms since last, and advances last. The sum over a session's reports is at most its
// duration plus one report interval, however often it reports. The first report after a long gap counts one interval,
// or else the end of a telemetry outage would look like a surge.
func (d *Dispatcher) takeViewerTime(now clock.Millis, last *stamp) float32 {
	viewerMs := d.model.intervalMs
	if elapsedMs := float32(last.getAge(now)); elapsedMs <= d.maxViewerMs {
		viewerMs = elapsedMs
	}
	*last = newStamp(now)
	return viewerMs
}

func takeEventFlags(s *Session, report *player.Report) telemetry.EventFlags {
	var flags telemetry.EventFlags
	if report.Flags&player.Stalled != 0 {
		flags |= telemetry.EventStalled
	}
	if report.ErrorCount > 0 && !s.isSuspect() {
		flags |= telemetry.EventError
	}
	if s.flags&hasJustJoined != 0 {
		flags |= telemetry.EventJoined
		s.flags &^= hasJustJoined
	}
	if s.flags&(isProbe|isUpgraded) != 0 || s.isSuspect() {
		flags |= telemetry.EventSelected
	}
	return flags
}

func (d *Dispatcher) recordSample(view *popView, report *player.Report, rateKbps, weight float32) {
	slot := &view.current
	if report.Flags&player.HasBitrate != 0 {
		slot.bitrateMs += weight
		slot.bitrateSum += weight * float32(min(report.BitrateKbps, d.ladder[len(d.ladder)-1]))
	}
	isFailing := rateKbps == minRateKbps || report.ErrorCount >= 2 || report.ErrorCount == 1 && rateKbps == 0
	if rateKbps == 0 && !isFailing {
		return
	}
	slot.sampleMs += weight
	if isFailing {
		slot.failingMs += weight
	} else if rateKbps >= view.fastKbps {
		slot.fastMs += weight
	}
}
