package playerapi

import (
	"math"
	"net/http"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/cmcd"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

const (
	// startupTimeout is the session age after which a player that waits for data counts as stalled, not as starting.
	startupTimeout = 4 * clock.Second
	// maxPendingAge keeps an old part from making a merged report older than the telemetry window.
	maxPendingAge = telemetry.MaxWindow - clock.Second
	// maxThroughputKbps caps a reported throughput. Larger values come from a cache or a timer's resolution.
	maxThroughputKbps = 1_000_000
	// pathFlags are the measurements that describe a path and not the player.
	pathFlags  = player.HasThroughput | player.HasRequest
	stateFlags = player.Stalled | player.Starting
)

// measurement is the measured part of a player.Report, at one time and on one path.
type measurement struct {
	at                                   clock.Millis
	bitrateKbps, throughputKbps          uint32
	bufferMs, requestAgeMs, requestBytes uint32
	errorCount                           uint32
	// path is topology.NoPop if the source does not name one.
	path  topology.PopID
	flags player.ReportFlags
	// hasState means that the stateFlags are known, even if none is set.
	hasState bool
}

func (m *measurement) isEmpty() bool { return m.flags == 0 && m.errorCount == 0 && !m.hasState }

// convertRecord interprets the keys of record. It leaves the time unset.
func (c *catalog) convertRecord(cohort topology.CohortID, record *cmcd.Record) measurement {
	m := measurement{path: topology.NoPop, errorCount: record.ErrorCount}
	if len(record.URL) > 0 {
		m.path = c.findPathOfURL(cohort, record.URL)
	}
	if string(record.Event) == "e" || string(record.State) == "f" || isDeliveryError(record.ResponseCode) {
		m.errorCount = max(m.errorCount, 1)
	}
	if record.DescribesVideo() {
		c.convertVideoValues(&m, record)
	}
	switch string(record.State) {
	case "":
		// Version 1 has no state. su without bs is startup or a seek, and its empty buffer is no stall.
		if record.Fields&cmcd.Starved != 0 {
			m.flags, m.hasState = m.flags|player.Stalled, true
		} else if record.Fields&cmcd.Urgent != 0 {
			m.flags, m.hasState = m.flags|player.Starting, true
		}
	case "r", "f":
		// hls.js goes on reporting the buffer that it had at its last append.
		m.flags, m.bufferMs, m.hasState = m.flags|player.Stalled|player.HasBuffer, 0, true
	case "s", "k", "d":
		m.flags, m.hasState = m.flags|player.Starting, true
	case "e", "q":
		// The session is not reported as leaving: that would free its budget while the gate still honors its directive.
		return measurement{path: m.path}
	default:
		m.hasState = true
	}
	return m
}

func (c *catalog) convertVideoValues(m *measurement, record *cmcd.Record) {
	// A bitrate or throughput of 0 is a player's way to say that it has no value yet.
	if record.BitrateKbps > 0 {
		m.bitrateKbps, m.flags = c.topology.Ladder[c.findNearestRung(record.BitrateKbps)], m.flags|player.HasBitrate
	}
	if record.ThroughputKbps > 0 {
		m.throughputKbps, m.flags = min(record.ThroughputKbps, maxThroughputKbps), m.flags|player.HasThroughput
	}
	// So is a buffer of 0, unless the record also has a state.
	if record.Fields&cmcd.HasBuffer != 0 && (record.BufferMs > 0 || len(record.State) > 0 || record.Fields&cmcd.Starved != 0) {
		m.bufferMs, m.flags = record.BufferMs, m.flags|player.HasBuffer
	}
	if record.Fields&cmcd.HasRequestAge != 0 {
		m.requestAgeMs, m.requestBytes, m.flags = record.RequestAgeMs, record.RequestBytes, m.flags|player.HasRequest
	}
}

// isDeliveryError reports whether status blames the path. 401 and 403 are refusals by the gate, which do not.
func isDeliveryError(status uint32) bool {
	return status >= http.StatusInternalServerError || status == http.StatusNotFound || status == http.StatusTooManyRequests
}

// restrictToPath removes the values that describe a path other than path.
func (m *measurement) restrictToPath(path topology.PopID) {
	if m.path != topology.NoPop && m.path != path {
		m.flags, m.errorCount = m.flags&^pathFlags, 0
	}
	m.path = path
}

// merge adds newer, which is on a known path, to m. Errors add up, and any other value replaces the older one. The
// result has the time of its oldest remaining part.
func (m *measurement) merge(newer *measurement) {
	if newer.isEmpty() {
		return
	}
	isSuperseded := m.flags&^stateFlags&^newer.flags == 0 && m.errorCount == 0 && (newer.hasState || !m.hasState)
	if isSuperseded {
		*m = *newer
		return
	}
	m.restrictToPath(newer.path)
	if newer.flags&player.HasBitrate != 0 {
		m.bitrateKbps = newer.bitrateKbps
	}
	if newer.flags&player.HasThroughput != 0 {
		m.throughputKbps = newer.throughputKbps
	}
	if newer.flags&player.HasBuffer != 0 {
		m.bufferMs = newer.bufferMs
	}
	if newer.flags&player.HasRequest != 0 {
		m.requestAgeMs, m.requestBytes = newer.requestAgeMs, newer.requestBytes
	}
	if newer.hasState {
		m.flags, m.hasState = m.flags&^stateFlags, true
	}
	m.flags |= newer.flags
	m.errorCount = min(m.errorCount+newer.errorCount, math.MaxUint8)
	m.at = min(m.at, newer.at)
}

// addMeasurement keeps m for the session's next report.
func (s *session) addMeasurement(now clock.Millis, m *measurement) {
	if now-s.pending.at > maxPendingAge {
		s.pending = measurement{}
	}
	// dash.js reports rebuffering while it fills its buffer for the first time.
	if m.flags&player.Stalled != 0 && !s.hasPlayed && now-s.createdAt < startupTimeout {
		m.flags = m.flags&^player.Stalled | player.Starting
	}
	s.hasPlayed = s.hasPlayed || m.hasState && m.flags&stateFlags == 0
	if !s.pending.isEmpty() && m.at < s.pending.at && !m.isEmpty() {
		// Players resend out of order, and a CDN's servers ship their logs independently.
		s.pending, *m = *m, s.pending
	}
	s.pending.merge(m)
}

// takePending moves the session's pending measurements into report, whose Path and HeldIssuedAt are set.
func (s *session) takePending(report *player.Report) {
	m := &s.pending
	m.restrictToPath(report.Path)
	// A measurement that is older than ElapsedMs can express is stale either way.
	report.ElapsedMs = int32(min(max(m.at-report.HeldIssuedAt, math.MinInt32), math.MaxInt32))
	report.Flags, report.ErrorCount = m.flags, uint8(min(m.errorCount, math.MaxUint8))
	report.BitrateKbps, report.BufferMs, report.ThroughputKbps = m.bitrateKbps, m.bufferMs, m.throughputKbps
	report.RequestAgeMs, report.RequestBytes = uint16(min(m.requestAgeMs, math.MaxUint16)), m.requestBytes
	*m = measurement{}
}
