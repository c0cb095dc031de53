package polling

import (
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// RecordSource says who sent a record, which decides how it is dated.
type RecordSource uint8

// The sources of records.
const (
	// FromLog is a line of a CDN's log. The CDN is authenticated, so Measurement.At is its timestamp.
	FromLog RecordSource = iota
	// FromReplicatedLog is a line that other edges may receive too, or that its sender has routed. Only the session's own edge uses it.
	FromReplicatedLog
	// FromPlayer is a CMCD event. Measurement.At is on the player's clock, or is 0 if the event has no timestamp.
	FromPlayer
)

// RecordOutcome says what became of a record.
type RecordOutcome uint8

// The outcomes of records.
const (
	// RecordAccepted means that the measurement counts.
	RecordAccepted RecordOutcome = iota
	// RecordStale means that the measurement is too old for steering, or cannot be dated.
	RecordStale
	// RecordIgnored means that the record belongs to another edge, or to no known path.
	RecordIgnored
	// RecordExpired means that the session's lifetime has ended.
	RecordExpired
	// RecordOutcomeCount is the number of outcomes.
	RecordOutcomeCount
)

// Record is a measurement whose sender takes no reply.
type Record struct {
	// State is the one that authenticated the record, usually the playback token.
	State       playback.State
	Measurement Measurement
	Source      RecordSource
	// Outcome is set by HandleRecords.
	Outcome RecordOutcome
	session *Session
}

// HandleRecords adds each record to the next report of its session. If the player does not poll this edge, the record
// becomes a report by itself.
func (h *Handler) HandleRecords(now clock.Millis, records []Record) {
	h.findSessions(records)
	for index := range records {
		records[index].Outcome = h.handleRecord(now, &records[index])
	}
}

// findSessions sets the session of each record. The loads of its loops are independent, so the processor overlaps their cache misses.
func (h *Handler) findSessions(records []Record) {
	for index := range records {
		records[index].session = h.core.FindSession(records[index].State.GetKey())
	}
	for index := range records {
		if s := records[index].session; s != nil {
			h.prefetched += s.polledAt + s.lastUsedAt + s.renewedAt
		}
	}
}

func (h *Handler) handleRecord(now clock.Millis, record *Record) RecordOutcome {
	s := record.session
	m := &record.Measurement
	interval := h.getInterval(record.State.Channel)
	switch {
	// A PoP without a gate serves a token whatever its lifetime, and nothing but the log renews such a session.
	case now >= record.State.ExpiresAt && (s == nil || now >= s.issued.ExpiresAt) && !h.isShownOnlyByLog(record):
		return RecordExpired
	case record.Source != FromPlayer && (now-m.At > telemetry.MaxWindow || now-m.At < -clock.MaxSkew):
		return RecordStale
	}
	ownership := h.findOwnership(now, record)
	isPolling, isLogged := ownership == OwnedByPolls, ownership == OwnedByLog
	if ownership == NotOwned && s != nil && s.isLogged && h.isShownOnlyByLog(record) {
		s.isLogged = false
		h.core.ReleaseLoggedSession(record.State.GetKey())
	}
	if record.Source == FromReplicatedLog && ownership == NotOwned {
		return RecordIgnored
	}
	if s == nil || s.firstUsedAt == 0 {
		s = h.openSession(now, &record.State)
	}
	if s == nil {
		return RecordIgnored
	}
	s.lastUsedAt = now
	if record.Source == FromPlayer && !s.dateEvent(now, record.State.IssuedAt, m) {
		return RecordStale
	}
	if !s.addRecorded(now, m, interval) {
		return RecordIgnored
	}
	s.isLogged = isLogged
	if isLogged && s.pending.isEmpty() {
		// A line without CMCD still shows that the player is on its path.
		s.pending.At, s.pending.Path = m.At, m.Path
	}
	if (isLogged || !s.pending.isEmpty()) && !isPolling && s.takeReportSlot(now, interval, 0) {
		h.reportPending(now, s, &record.State)
	}
	return RecordAccepted
}

// isShownOnlyByLog reports whether record is a log line of a passive player on a PoP without a gate.
func (h *Handler) isShownOnlyByLog(record *Record) bool {
	path := record.Measurement.Path
	return record.Source != FromPlayer && record.State.Kind == player.Passive && path != topology.NoPop && h.core.GetTopology().Pops[path].Gate == ""
}

func (s *Session) isRenewedByGate(now clock.Millis) bool { return now-s.renewedAt <= Retention }

// dateEvent converts the time of m to the edge's clock, and reports whether it is within the telemetry window.
func (s *Session) dateEvent(now, issuedAt clock.Millis, m *Measurement) bool {
	if m.At != 0 {
		m.At = s.playerClock.dateRecord(now, m.At, issuedAt)
	} else {
		// Players resend only records with a timestamp, so this one left the player after its last steering request.
		m.At = min(s.echoed.PollDueAt, s.polledAt)
	}
	return now-m.At <= telemetry.MaxWindow
}

// addRecorded keeps a measurement that arrived outside a steering request. It returns false if its path is unknown.
func (s *Session) addRecorded(now clock.Millis, m *Measurement, interval clock.Millis) bool {
	if s.isPolling(now, interval) {
		if m.Path == topology.NoPop && s.issued.PreviousPath != topology.NoPop && m.At-s.issued.MovedAt < MoveGrace {
			m.Path = s.issued.PreviousPath
		}
		m.restrictToPath(s.issued.Path)
	}
	if m.Path == topology.NoPop {
		return false
	}
	s.addMeasurement(now, m)
	return true
}

// reportPending gives the core the pending measurements of a session that does not poll. If a self-run gate can take
// a grant for a passive player, they are a full report. Otherwise nobody could receive a directive.
func (h *Handler) reportPending(now clock.Millis, s *Session, token *playback.State) {
	path := s.pending.Path
	isPassive := token.Kind == player.Passive || s.isRenewedByGate(now)
	if !isPassive || h.core.GetTopology().Pops[path].Gate != config.GateSelfRun {
		report := h.startReport(token, path)
		report.Kind = player.Passive
		report.Held = player.Grant{}
		report.HeldIssuedAt = s.pending.At
		s.takePending(report)
		if s.isLogged {
			h.core.CountLoggedSession(now, report)
		} else {
			h.core.HandleMeasurements(now, h.report[:])
		}
		return
	}
	if s.issued.IssuedAt == 0 {
		s.issued = *token
		s.issued.ConvertTimes(h.core.GetClocks())
		// A playback token from an unknown clock gives an IssuedAt of 0, so the log line's timestamp dates the measurement.
		s.issued.IssuedAt = s.pending.At
	}
	p := Poll{State: s.issued, Source: FromGate, Pathway: path, Measurement: Measurement{Path: path}, Reply: Reply{RepliedAt: now}}
	p.State.ExpiresAt = max(p.State.ExpiresAt, now+RenewedLifetime)
	h.decide(now, &p, s)
}
