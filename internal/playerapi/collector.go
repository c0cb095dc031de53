package playerapi

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"mime"
	"net/http"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/cmcd"
	"kiwara.example/steer/internal/playback"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

const (
	maxCMCDBodyBytes = 64 << 10
	// maxCMCDRecords is the number of a request's records that are used: the last ones, which are the newest.
	maxCMCDRecords = 32
)

// event is one CMCD record in the collector.
type event struct {
	measurement measurement
	// timestamp is on the player's clock, or 0 if the record has none.
	timestamp clock.Millis
}

// handleCMCD answers 204 whether or not it uses the records, because players answer an error by resending them all.
func (s *Server) handleCMCD(writer http.ResponseWriter, request *http.Request) {
	body, complete := readBody(writer, request, maxCMCDBodyBytes)
	if !complete {
		return
	}
	c, q := s.getCatalog(), parseQuery(request, []byte(request.URL.RawQuery))
	records := s.collectRecords(request, &q, body)
	if len(records) > 0 {
		q.record.SessionID = records[0].SessionID
	}
	state, kind := s.authenticate(c, request, &q)
	events := make([]event, len(records))
	authorized := kind != credentialNone
	if authorized {
		for index := range records {
			events[index] = event{c.convertRecord(state.Cohort, &records[index]), clock.Millis(records[index].TimestampMs)}
		}
		if !s.enterCore(writer, request, func(now clock.Millis, edge Edge) {
			if authorized = renewOrExpire(now, &state, kind); authorized {
				s.handleEvents(now, edge, c, &state, events)
			}
		}) {
			return
		}
	}
	if !authorized {
		refuse(writer, http.StatusForbidden, unauthorizedProblem)
		return
	}
	allowAnyOrigin(writer)
	writer.WriteHeader(http.StatusNoContent)
}

// readBody returns the request's body, or answers with an error and returns false.
func readBody(writer http.ResponseWriter, request *http.Request, maxBytes int64) (body []byte, complete bool) {
	body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxBytes))
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge {
		refuse(writer, http.StatusRequestEntityTooLarge, fmt.Sprintf("the body may have at most %d bytes", maxBytes))
	} else if err != nil {
		refuse(writer, http.StatusBadRequest, "read the body: "+err.Error())
	}
	return body, err == nil
}

// collectRecords returns the records of the body, followed by that of the query and headers.
func (s *Server) collectRecords(request *http.Request, q *query, body []byte) (records []cmcd.Record) {
	add := func(record cmcd.Record) {
		addCount(s.metrics.badKeys, record.BadKeyCount)
		if len(records) == maxCMCDRecords {
			s.metrics.staleRecords.Inc()
			records = records[1:]
		}
		records = append(records, record)
	}
	if parsed, err := parseCMCDBody(request, body); err != nil {
		s.metrics.invalidRecords.Inc()
	} else {
		for record := range parsed {
			add(record)
		}
	}
	if q.record.KeyCount+q.record.BadKeyCount > 0 {
		add(q.record)
	}
	return records
}

// parseCMCDBody reads any type but JSON as event-mode lines, whose media type has had three names.
func parseCMCDBody(request *http.Request, body []byte) (iter.Seq[cmcd.Record], error) {
	if mediaType, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type")); mediaType == "application/json" {
		return cmcd.ParseJSON(body)
	}
	return cmcd.ParseLines(body), nil
}

func (s *Server) handleEvents(now clock.Millis, edge Edge, c *catalog, state *playback.State, events []event) {
	current := s.sessions.findOrCreate(now, state.Session)
	if current == nil {
		addCount(s.metrics.unattributedRecords, len(events))
		return
	}
	for index := range events {
		m, dated := &events[index].measurement, true
		if timestamp := events[index].timestamp; timestamp != 0 {
			m.at, dated = current.playerClock.dateRecord(now, timestamp)
		} else {
			// Players resend only records with a timestamp, so this one left the player after its last steering request.
			m.at = min(current.echoed.PollDueAt, current.polledAt)
		}
		switch {
		case !dated || now-m.at > telemetry.MaxWindow:
			s.metrics.staleRecords.Inc()
		case current.addReported(now, m, c.interval):
			s.metrics.acceptedRecords.Inc()
		default:
			s.metrics.unattributedRecords.Inc()
		}
	}
	if current.takeUnpolledReport(now, c.interval, state.Session, state.Cohort, &s.report[0]) {
		edge.HandleMeasurements(now, s.report[:])
	}
}

// addReported keeps a measurement that arrived outside a steering request. It returns false if its path is unknown.
func (s *session) addReported(now clock.Millis, m *measurement, interval clock.Millis) bool {
	if s.isPolling(now, interval) {
		if m.path == topology.NoPop && s.issued.PreviousPath != topology.NoPop && m.at-s.issued.MovedAt < moveGrace {
			m.path = s.issued.PreviousPath
		}
		m.restrictToPath(s.issued.Path)
	}
	if m.path == topology.NoPop {
		return false
	}
	s.addMeasurement(now, m)
	return true
}

// takeUnpolledReport moves the pending measurements into report if no steering request will carry them to the core,
// and the session's rate limit permits it.
func (s *session) takeUnpolledReport(now, interval clock.Millis, id uint64, cohort topology.CohortID, report *player.Report) bool {
	if s.pending.isEmpty() || s.isPolling(now, interval) || !s.takeReportSlot(now, interval, 0) {
		return false
	}
	*report = player.Report{Session: id, Cohort: cohort, Path: s.pending.path, HeldIssuedAt: s.pending.at}
	s.takePending(report)
	return true
}
