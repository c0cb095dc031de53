package polling

import (
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// StartupTimeout is the session age after which a player that waits for data counts as stalled, not as starting.
	StartupTimeout = 4 * clock.Second
	// maxPendingAge keeps an old part from making a merged report older than the telemetry window.
	maxPendingAge = telemetry.MaxWindow - clock.Second
	// pathFlags are the measurements that describe a path and not the player.
	pathFlags  = player.HasThroughput | player.HasRequest | player.HasSegment
	stateFlags = player.Stalled | player.Starting
)

// Measurement is the measured part of a player.Report, at one time and on one path.
type Measurement struct {
	// At is a lower bound of the time on the edge's clock.
	At                              clock.Millis
	BitrateKbps, ThroughputKbps     uint32
	BufferMs                        uint32
	RequestAgeMs, RequestBytes      uint32
	SegmentDownloadMs, SegmentBytes uint32
	ErrorCount                      uint32
	// spanMs is the time from At to the newest part that was merged in.
	spanMs uint16
	// unchangedMs is the time before At since which a repeated estimate has had its value.
	unchangedMs uint16
	// Path is topology.NoPop if the source does not name one.
	Path  topology.PopID
	Flags player.ReportFlags
	// HasState means that the flags Stalled and Starting are known, even if neither is set.
	HasState bool
	// IsPaused is part of that state. The values of a paused player may be of any age.
	IsPaused bool
}

func (m *Measurement) isEmpty() bool { return m.Flags == 0 && m.ErrorCount == 0 && !m.HasState }

// DropPathValues removes the values that describe a path.
func (m *Measurement) DropPathValues() {
	m.Flags &^= pathFlags
	m.ErrorCount = 0
}

// restrictToPath removes the values that describe a path other than path.
func (m *Measurement) restrictToPath(path topology.PopID) {
	if m.Path != topology.NoPop && m.Path != path {
		m.DropPathValues()
	}
	m.Path = path
}

// merge adds newer, which is on a known path, to m. Errors add up, and any other value replaces the older one. The
// result has the time of its oldest remaining part.
func (m *Measurement) merge(newer *Measurement) {
	if newer.isEmpty() {
		return
	}
	isSuperseded := m.Flags&^stateFlags&^newer.Flags == 0 && m.ErrorCount == 0 && (newer.HasState || !m.HasState)
	if isSuperseded {
		*m = *newer
		return
	}
	m.restrictToPath(newer.Path)
	if newer.Flags&player.HasBitrate != 0 {
		m.BitrateKbps = newer.BitrateKbps
	}
	if newer.Flags&player.HasThroughput != 0 {
		m.ThroughputKbps = newer.ThroughputKbps
	}
	if newer.Flags&player.HasBuffer != 0 {
		m.BufferMs = newer.BufferMs
	}
	if newer.Flags&player.HasRequest != 0 {
		m.RequestAgeMs = newer.RequestAgeMs
		m.RequestBytes = newer.RequestBytes
	}
	if newer.Flags&player.HasSegment != 0 {
		m.SegmentDownloadMs = newer.SegmentDownloadMs
		m.SegmentBytes = newer.SegmentBytes
	}
	if newer.HasState {
		m.Flags &^= stateFlags
		m.HasState = true
		m.IsPaused = newer.IsPaused
	}
	m.Flags |= newer.Flags
	m.ErrorCount = min(m.ErrorCount+newer.ErrorCount, math.MaxUint8)
	newestAt := max(m.findNewestAt(), newer.findNewestAt())
	m.At = min(m.At, newer.At)
	m.spanMs = uint16(min(max(newestAt-m.At, 0), math.MaxUint16))
	m.unchangedMs = 0
}

// findNewestAt returns the time of the newest value in m that is not a repeat.
func (m *Measurement) findNewestAt() clock.Millis {
	return m.At + clock.Millis(m.spanMs) - clock.Millis(m.unchangedMs)
}

// addMeasurement keeps m for the session's next report.
func (s *Session) addMeasurement(now clock.Millis, m *Measurement) {
	if now-s.pending.At > maxPendingAge {
		s.pending = Measurement{}
	}
	if m.Flags&player.HasAudio != 0 {
		// The audio track stands in only for a report that has nothing else.
		m.Flags &^= player.HasAudio
		s.audioMeasuredAt = max(s.audioMeasuredAt, m.At)
	}
	// dash.js reports rebuffering while it fills its buffer for the first time.
	if m.Flags&player.Stalled != 0 && !s.hasPlayed && now-s.firstUsedAt < StartupTimeout {
		m.Flags = m.Flags&^player.Stalled | player.Starting
	}
	s.hasPlayed = s.hasPlayed || m.HasState && m.Flags&stateFlags == 0
	if !s.pending.isEmpty() && m.At < s.pending.At && !m.isEmpty() {
		// Players resend out of order, and a CDN's servers ship their logs independently.
		s.pending, *m = *m, s.pending
	}
	s.pending.merge(m)
}

// takePending moves the session's pending measurements into report, whose Path and HeldIssuedAt are set.
func (s *Session) takePending(report *player.Report) {
	m := &s.pending
	m.restrictToPath(report.Path)
	if m.Flags == 0 && m.ErrorCount == 0 && s.audioMeasuredAt != 0 {
		m.Flags = player.HasAudio
		m.At = s.audioMeasuredAt
		m.spanMs = 0
	}
	s.audioMeasuredAt = 0
	m.fillReport(report)
	*m = Measurement{}
}

// fillReport copies m into report, whose HeldIssuedAt is set.
func (m *Measurement) fillReport(report *player.Report) {
	// A measurement that is older than ElapsedMs can express is stale either way.
	report.ElapsedMs = int32(min(max(m.At-report.HeldIssuedAt, math.MinInt32), math.MaxInt32))
	report.SpanMs = m.spanMs
	report.IsPaused = m.IsPaused
	if m.IsPaused {
		report.UnchangedMs = math.MaxUint16
	}
	report.Flags = m.Flags
	report.ErrorCount = uint8(min(m.ErrorCount, math.MaxUint8))
	report.BitrateKbps = m.BitrateKbps
	report.BufferMs = m.BufferMs
	report.ThroughputKbps = m.ThroughputKbps
	report.RequestAgeMs = uint16(min(m.RequestAgeMs, math.MaxUint16))
	report.RequestBytes = m.RequestBytes
	report.SegmentDownloadMs = uint16(min(m.SegmentDownloadMs, math.MaxUint16))
	report.SegmentBytes = m.SegmentBytes
}

// ExpectsReply reports whether m shows a path that fails. A module that gets no directive for such a report leaves its edge.
func (m *Measurement) ExpectsReply() bool {
	return m.ErrorCount > 0 || m.Flags&player.HasRequest != 0 && m.RequestAgeMs >= 1000 && m.RequestBytes == 0
}
