package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/logship"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

// handleSessionLookup tells a log's sender of which sessions this edge uses the lines. It verifies no token, because it changes no
// session, and each line is verified.
func (s *Server) handleSessionLookup(writer http.ResponseWriter, request *http.Request, _ pki.Scope) {
	body, isComplete := readBody(writer, request, logship.MaxLookupBytes)
	if !isComplete {
		return
	}
	counts, err := parseLineCounts(request.URL.Query())
	var result logship.LookupResult
	if err == nil {
		result, err = s.lookUpSessions(body)
	}
	if err != nil {
		refuse(writer, http.StatusBadRequest, err.Error())
		return
	}
	for outcome, count := range counts {
		addCount(s.metrics.reporterLines[outcome], int(count))
	}
	writeJSON(writer, http.StatusOK, result)
}

func parseLineCounts(parameters url.Values) (counts logship.Counts, _ error) {
	for outcome, name := range logship.OutcomeNames {
		if parameters.Has(name) {
			count, err := strconv.ParseUint(parameters.Get(name), 10, 63)
			if err != nil {
				return counts, fmt.Errorf("%s must be an integer that is not negative", name)
			}
			counts[outcome] = int64(count)
		}
	}
	return counts, nil
}

func (s *Server) lookUpSessions(body []byte) (logship.LookupResult, error) {
	result := logship.LookupResult{Owned: []int{}, Tentative: []int{}}
	c := s.getCatalog()
	buffers := spareLogBuffers.Get().(*logBuffers)
	defer spareLogBuffers.Put(buffers)
	var ownerships [logChunkLength]polling.Ownership
	// indexes is parallel to records.
	records, indexes := buffers.records[:0], make([]int, 0, logChunkLength)
	flushRecords := func(now clock.Millis, edge Edge) {
		edge.FindOwnerships(now, records, ownerships[:])
		for offset, index := range indexes {
			if ownership := ownerships[offset]; ownership == polling.OwnedTentatively {
				result.Tentative = append(result.Tentative, index)
			} else if ownership != polling.NotOwned {
				result.Owned = append(result.Owned, index)
			}
		}
		records, indexes = records[:0], indexes[:0]
	}
	index := 0
	for line := range bytes.Lines(body) {
		record, isKnown, err := c.parseLookupLine(bytes.TrimSpace(line))
		if err != nil {
			return result, fmt.Errorf("line %d: %w", index+1, err)
		}
		if isKnown {
			records, indexes = append(records, record), append(indexes, index)
		}
		if len(records) == logChunkLength {
			s.options.Do(flushRecords)
		}
		index++
	}
	if len(records) > 0 {
		s.options.Do(flushRecords)
	}
	return result, nil
}

// parseLookupLine returns a record like that of the session's log lines. isKnown is false if the settings lack a part of it.
func (c *catalog) parseLookupLine(line []byte) (record polling.Record, isKnown bool, _ error) {
	record = polling.Record{Source: polling.FromReplicatedLog, Measurement: polling.Measurement{Path: topology.NoPop}}
	token, popName, hasPop := bytes.Cut(line, []byte(" "))
	var isValid bool
	if hasPop {
		record.State, isValid = playback.DecodeUnverified(token)
		record.Measurement.Path, isKnown = c.popByName[string(popName)]
		isKnown = isKnown && c.hasIdentifiers(&record.State)
	} else {
		session, err := strconv.ParseUint(string(line), 16, 64)
		record.State, isValid, isKnown = playback.NewState(session, 0, 0), err == nil, true
	}
	if !isValid {
		return record, false, errors.New("expected a session's hexadecimal identifier, or a playback token, a space and a PoP")
	}
	return record, isKnown, nil
}
