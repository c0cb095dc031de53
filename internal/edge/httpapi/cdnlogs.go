package httpapi

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge/httpapi/cdnlog"
	"kiwara.example/steer/internal/edge/httpapi/cmcd"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/latelog"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// maxLogBodyBytes applies after decompression.
	maxLogBodyBytes = 64 << 20
	// logReadTimeout replaces the server's timeout, which is for small requests. It allows maxLogBodyBytes at 1 Mbit/s.
	logReadTimeout = 10 * time.Minute
	// logChunkLength is the number of records per entry into the core.
	logChunkLength = 256
)

var errNewerSettings = errors.New("a line names a PoP that may be of newer settings")

// logResult is the response to a batch of log lines.
type logResult struct {
	Accepted int `json:"accepted"`
	Stale    int `json:"stale"`
	Ignored  int `json:"ignored"`
	Invalid  int `json:"invalid"`
	// Uncounted is the number of lines, of any outcome, whose budget window takes no spend.
	Uncounted int `json:"uncounted,omitempty"`
	// FirstError describes the first invalid line, or else an uncounted one.
	FirstError string `json:"first_error,omitempty"`
}

// logBuffers is reused, because most requests are far shorter than it.
type logBuffers struct {
	records [logChunkLength]polling.Record
	// lacksBytes is parallel to records.
	lacksBytes [logChunkLength]bool
	line       [64 << 10]byte
}

var spareLogBuffers = sync.Pool{New: func() any { return &logBuffers{} }}

// logBatch is one request's progress.
type logBatch struct {
	server  *Server
	catalog *catalog
	scope   pki.Scope
	source  polling.RecordSource
	// popName applies to the lines that name no PoP.
	popName    []byte
	parser     *cdnlog.Parser
	records    []polling.Record
	lacksBytes []bool
	// linesByKey counts as spend only once the whole body is read, because the sender repeats a refused one.
	linesByKey map[linesample.Key]*spendLines
	// isDefaultFormat means that earlier releases did not read the lines' request identifiers.
	isDefaultFormat bool
	// samples is nil, or indexed by provider.
	samples []latelog.Sample
	// version is that of the edge's samples after linesByKey was added, or 0 if none of it counts.
	version uint64
	// prefixHash covers the body's lines so far.
	prefixHash  uint64
	result      logResult
	badKeyCount int
	// isFalseRefusal is the result of servedTokens.judgeRequest for the current line.
	isFalseRefusal bool
	// flushedAt is the time of the last entry into the core, or 0.
	flushedAt clock.Millis
}

// handleCDNLogs takes a CDN's access log. The CDN is authenticated, so its timestamps date the records.
func (s *Server) handleCDNLogs(writer http.ResponseWriter, request *http.Request, scope pki.Scope) {
	batch, err := s.newLogBatch(request.URL.Query(), scope)
	if err != nil {
		refuse(writer, http.StatusBadRequest, err.Error())
		return
	}
	// Only a test's recorder has no deadlines.
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(logReadTimeout))
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(2 * logReadTimeout))
	if err = batch.readBody(writer, request); err == nil {
		err = batch.storeSpend(request.Context())
	}
	addCount(s.metrics.records[polling.RecordAccepted], batch.result.Accepted)
	addCount(s.metrics.records[polling.RecordStale], batch.result.Stale)
	addCount(s.metrics.records[polling.RecordIgnored], batch.result.Ignored)
	addCount(s.metrics.invalidRecords, batch.result.Invalid)
	addCount(s.metrics.badKeys, batch.badKeyCount)
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge || errors.Is(err, bufio.ErrTooLong):
		refuse(writer, http.StatusRequestEntityTooLarge,
			fmt.Sprintf("a body may have at most %d bytes, and a line %d", maxLogBodyBytes, cdnlog.MaxLineBytes))
	case errors.Is(err, errNewerSettings):
		deferRequest(writer)
	case errors.Is(err, errSpendNotStored):
		writer.Header().Set("Retry-After", "1")
		refuse(writer, http.StatusServiceUnavailable, err.Error())
	case err != nil:
		refuse(writer, http.StatusBadRequest, "read the body: "+err.Error())
	case batch.isUnusable():
		refuse(writer, http.StatusBadRequest, "no line can be used; "+batch.result.FirstError)
	default:
		batch.acknowledge(writer, request)
	}
}

func (b *logBatch) acknowledge(writer http.ResponseWriter, request *http.Request) {
	b.publishSamples()
	if requestID := request.Header.Get(firehoseRequestHeader); requestID != "" {
		writeJSON(writer, http.StatusOK, firehoseResult{requestID, time.Now().UnixMilli(), b.result})
	} else {
		writeJSON(writer, http.StatusOK, b.result)
	}
}

func (s *Server) newLogBatch(parameters url.Values, scope pki.Scope) (*logBatch, error) {
	batch := &logBatch{server: s, catalog: s.getCatalog(), scope: scope, source: polling.FromLog, popName: []byte(parameters.Get("pop"))}
	isReplicated, err := strconv.ParseBool(cmp.Or(parameters.Get("replicated"), "false"))
	if err != nil {
		return nil, errors.New("replicated must be true or false")
	}
	if isReplicated {
		batch.source = polling.FromReplicatedLog
	}
	formatName := cmp.Or(parameters.Get("format"), config.DefaultLogFormatName)
	format, found := batch.catalog.topology.Deployment.FindLogFormat(formatName)
	if !found {
		return nil, fmt.Errorf("format %.100q is neither built in nor in the deployment's log_formats", formatName)
	}
	batch.linesByKey = map[linesample.Key]*spendLines{}
	batch.isDefaultFormat = format.Name == config.DefaultLogFormatName
	batch.parser = cdnlog.NewParser(format)
	return batch, nil
}

func (b *logBatch) readLines(body io.Reader) error {
	buffers := spareLogBuffers.Get().(*logBuffers)
	defer spareLogBuffers.Put(buffers)
	b.records = buffers.records[:0]
	b.lacksBytes = buffers.lacksBytes[:]
	err := b.parser.ReadLines(body, buffers.line[:], func(lineNumber int, line []byte) error {
		if err := b.addLine(line); errors.Is(err, errNewerSettings) {
			return err
		} else if err != nil && !isValidationRequest(line) {
			b.result.Invalid++
			if b.result.Invalid == 1 {
				b.result.FirstError = fmt.Sprintf("line %d: %.200v", lineNumber, err)
			}
		}
		if len(b.records) == logChunkLength {
			b.server.options.Do(b.flushRecords)
		}
		return nil
	})
	if errors.Is(err, errNewerSettings) {
		return err
	}
	b.server.options.Do(b.flushRecords)
	return err
}

// isUnusable reports whether the body has lines, and each is invalid or uncounted. A valid line that this edge does not need,
// such as another edge's, is no error of the sender.
func (b *logBatch) isUnusable() bool {
	r := &b.result
	return r.FirstError != "" && b.version == 0 && r.Accepted+r.Stale+r.Ignored <= r.Uncounted
}

// addLine counts the bytes of a line before it checks the session, because the provider bills them in any case.
func (b *logBatch) addLine(line []byte) error {
	hash := xxhash.Sum64(line)
	b.prefixHash = combineHashes(b.prefixHash, hash)
	var request cdnlog.Request
	if err := b.parser.ParseLine(line, &request); err != nil {
		return err
	}
	state, isValid := b.server.tokens.Verify(request.Token)
	if !isValid && b.catalog.probePaths.contains(request.Path) {
		b.result.Ignored++
		return nil
	}
	if len(request.Token) == 0 {
		return errors.New("the line has no playback token")
	}
	isKnown := isValid && b.catalog.hasIdentifiers(&state)
	path, isNamed, err := b.findPop(&state, isValid, &request)
	if isValid && !isKnown && !isNamed {
		return errNewerSettings
	}
	if err != nil {
		return err
	}
	t := b.catalog.topology
	b.addSpend(&request, path, hash)
	if isKnown {
		b.isFalseRefusal = t.Pops[path].Gate == "" && b.catalog.served.judgeRequest(path, &state, &request)
		b.sampleLine(&state, &t.Pops[path], &request)
	}
	lacksBytes := request.LacksBytes && t.Pops[path].IsDeclared
	switch {
	case !isValid:
		return errors.New("token is not a valid playback token")
	case !isKnown || !isNamed || !slices.Contains(t.Regions[state.Cohort.Region()].Pops, path):
		b.result.Ignored += countUnless(lacksBytes)
	case request.At < b.flushedAt-telemetry.MaxWindow:
		b.result.Stale += countUnless(lacksBytes)
	default:
		measurement, badKeyCount := b.convertLine(&state, &request)
		b.badKeyCount += badKeyCount
		converted := polling.Record{State: state, Source: b.source, Measurement: measurement}
		converted.Measurement.At = request.At
		converted.Measurement.Path = path
		b.lacksBytes[len(b.records)] = lacksBytes
		b.records = append(b.records, converted)
	}
	if lacksBytes {
		return errors.New("the line of a declared PoP has no field for its bytes")
	}
	return nil
}

func countUnless(isInvalid bool) int {
	if isInvalid {
		return 0
	}
	return 1
}

func (b *logBatch) convertLine(state *playback.State, request *cdnlog.Request) (m polling.Measurement, badKeyCount int) {
	var record cmcd.Record
	record.ParseQueryValue(request.CMCD)
	badKeyCount = record.BadKeyCount
	if !record.IsVersionKnown() {
		record = cmcd.Record{}
	}
	record.URL = nil
	record.SetResponseCode(request.Status, request.Status != 0)
	if b.isFalseRefusal {
		record.SetResponseCode(0, true)
	}
	// A gate may have served another rendition than the player's CMCD names.
	record.BitrateKbps = cmp.Or(request.ServedKbps, record.BitrateKbps)
	return b.catalog.convertRecord(state, &record), badKeyCount
}

// flushRecords runs inside Options.Do.
func (b *logBatch) flushRecords(now clock.Millis, edge Edge) {
	b.flushedAt = now
	edge.HandleRecords(now, b.records)
	for index := range b.records {
		switch outcome := b.records[index].Outcome; {
		case b.lacksBytes[index]:
			// The line has been counted as invalid.
		case outcome == polling.RecordAccepted:
			b.result.Accepted++
		case outcome == polling.RecordIgnored:
			b.result.Ignored++
		default:
			b.result.Stale++
		}
	}
	b.records = b.records[:0]
}
