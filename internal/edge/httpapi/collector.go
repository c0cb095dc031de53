package httpapi

import (
	"fmt"
	"io"
	"iter"
	"math"
	"mime"
	"net/http"

	"kiwara.example/steer/internal/edge/httpapi/cmcd"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/connection"
)

const (
	maxCMCDBodyBytes = 64 << 10
	// maxCMCDRecords is the number of a request's records that are used: the last ones, which are the newest.
	maxCMCDRecords = 32
)

// handleCMCD answers 204 whether or not it uses the records, because players answer an error by resending them all. That
// includes the records of an expired token, whose session may play on at another edge.
func (s *Server) handleCMCD(writer http.ResponseWriter, request *http.Request) {
	c := s.getCatalog()
	q := parseQuery(request, []byte(request.URL.RawQuery))
	// Only an authorized client may occupy the memory of a body.
	state, source, authorized := s.authenticate(c, request, &q)
	if !authorized {
		refuse(writer, http.StatusForbidden, unauthorizedProblem)
		return
	}
	admitConnection(writer, connection.FindConn(writer, request))
	body, complete := readBody(writer, request, maxCMCDBodyBytes)
	if !complete {
		return
	}
	var records []cmcd.Record
	if c.hasIdentifiers(&state) {
		records = s.collectRecords(request, &q, body)
	}
	if source == polling.FromAnonymous && len(records) > 0 {
		state.Session = deriveSession(q.session, records[0].SessionID)
		state.ExpiresAt = math.MaxInt64
	}
	events := make([]polling.Record, len(records))
	for index := range records {
		events[index] = polling.Record{State: state, Source: polling.FromPlayer, Measurement: c.convertRecord(&state, &records[index])}
		events[index].Measurement.At = clock.Millis(records[index].TimestampMs)
	}
	if !s.enterCore(writer, request, Edge.ShouldRedirect, func(now clock.Millis, edge Edge) { edge.HandleRecords(now, events) }) {
		return
	}
	for index := range events {
		s.metrics.records[events[index].Outcome].Inc()
	}
	allowAnyOrigin(writer)
	writer.WriteHeader(http.StatusNoContent)
}

// readBody returns the request's body, or answers with an error and returns false. It does not use http.MaxBytesReader,
// after which net/http resets the connection of a client that is still sending. net/http discards a short remainder.
func readBody(writer http.ResponseWriter, request *http.Request, maxBytes int64) (body []byte, complete bool) {
	body, err := io.ReadAll(io.LimitReader(request.Body, maxBytes+1))
	switch {
	case err != nil:
		refuse(writer, http.StatusBadRequest, "read the body: "+err.Error())
	case int64(len(body)) > maxBytes:
		refuse(writer, http.StatusRequestEntityTooLarge, fmt.Sprintf("the body may have at most %d bytes", maxBytes))
	default:
		return body, true
	}
	return nil, false
}

// collectRecords returns the records of the body, followed by that of the query and headers.
func (s *Server) collectRecords(request *http.Request, q *query, body []byte) (records []cmcd.Record) {
	add := func(record cmcd.Record) {
		addCount(s.metrics.badKeys, record.BadKeyCount)
		if len(records) == maxCMCDRecords {
			s.metrics.records[polling.RecordStale].Inc()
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
