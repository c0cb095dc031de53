package httpapi

import (
	"bufio"
	"bytes"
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
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/cdnlog"
	"kiwara.example/steer/internal/edge/httpapi/cmcd"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// maxLogBodyBytes applies after decompression.
	maxLogBodyBytes = 64 << 20
	maxLogLineBytes = 64 << 10
	// logChunkLength is the number of records per entry into the core.
	logChunkLength = 256
)

// logResult is the response to a batch of log lines.
type logResult struct {
	Accepted int `json:"accepted"`
	Stale    int `json:"stale"`
	Ignored  int `json:"ignored"`
	Invalid  int `json:"invalid"`
	// FirstError describes the first invalid line.
	FirstError string `json:"first_error,omitempty"`
}

// logBuffers is reused, because most requests are far shorter than it.
type logBuffers struct {
	records [logChunkLength]polling.Record
	line    [maxLogLineBytes]byte
}

var spareLogBuffers = sync.Pool{New: func() any { return &logBuffers{} }}

// logBatch is one request's progress.
type logBatch struct {
	server  *Server
	catalog *catalog
	scope   pki.Scope
	source  polling.RecordSource
	// popName applies to the lines that name no PoP.
	popName []byte
	parser  *cdnlog.Parser
	records []polling.Record
	// linesByKey counts as spend only once the whole body is read, because the sender repeats a refused one.
	linesByKey  map[linesample.Key][]linesample.Line
	result      logResult
	badKeyCount int
	// staleBefore is the time before which a line counts only as spend. It is 0 until the first entry into the core.
	staleBefore clock.Millis
}

// handleCDNLogs takes a CDN's access log. The CDN is authenticated, so its timestamps date the records.
func (s *Server) handleCDNLogs(writer http.ResponseWriter, request *http.Request, scope pki.Scope) {
	batch, err := s.newLogBatch(request.URL.Query(), scope)
	if err != nil {
		refuse(writer, http.StatusBadRequest, err.Error())
		return
	}
	err = batch.readBody(writer, request)
	addCount(s.metrics.records[polling.RecordAccepted], batch.result.Accepted)
	addCount(s.metrics.records[polling.RecordStale], batch.result.Stale)
	addCount(s.metrics.records[polling.RecordIgnored], batch.result.Ignored)
	addCount(s.metrics.invalidRecords, batch.result.Invalid)
	addCount(s.metrics.badKeys, batch.badKeyCount)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge || errors.Is(err, bufio.ErrTooLong) {
		refuse(writer, http.StatusRequestEntityTooLarge,
			fmt.Sprintf("a body may have at most %d bytes, and a line %d", maxLogBodyBytes, maxLogLineBytes))
	} else if err != nil {
		refuse(writer, http.StatusBadRequest, "read the body: "+err.Error())
	} else if requestID := request.Header.Get(firehoseRequestHeader); requestID != "" {
		writeJSON(writer, http.StatusOK, firehoseResult{requestID, time.Now().UnixMilli(), batch.result})
	} else {
		writeJSON(writer, http.StatusOK, batch.result)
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
	batch.linesByKey = map[linesample.Key][]linesample.Line{}
	batch.parser = cdnlog.NewParser(format)
	return batch, nil
}

func (b *logBatch) readLines(body io.Reader) error {
	buffers := spareLogBuffers.Get().(*logBuffers)
	defer spareLogBuffers.Put(buffers)
	b.records = buffers.records[:0]
	scanner := bufio.NewScanner(body)
	scanner.Buffer(buffers.line[:], maxLogLineBytes)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		line := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte(cmcd.ByteOrderMark)))
		if len(line) == 0 || b.parser.ReadDirective(line) {
			continue
		}
		if err := b.addLine(line); err != nil {
			b.result.Invalid++
			if b.result.Invalid == 1 {
				b.result.FirstError = fmt.Sprintf("line %d: %.200v", lineNumber, err)
			}
		}
		if len(b.records) == logChunkLength {
			b.server.options.Do(b.flushRecords)
		}
	}
	b.server.options.Do(b.flushRecords)
	if err := scanner.Err(); err != nil {
		return err
	}
	for key, lines := range b.linesByKey {
		b.server.options.Do(func(now clock.Millis, edge Edge) { edge.CountLogLines(now, key, lines) })
	}
	return nil
}

func (b *logBatch) addLine(line []byte) error {
	hash := xxhash.Sum64(line)
	var request cdnlog.Request
	if err := b.parser.ParseLine(line, &request); err != nil {
		return err
	}
	state, valid := b.server.tokens.Verify(request.Token)
	if !valid || !b.catalog.hasIdentifiers(&state) {
		return errors.New("token is not a valid playback token")
	}
	path, err := b.findPop(state.Cohort, &request)
	if err != nil {
		return err
	}
	if request.ByteCount > 0 {
		key := linesample.Key{Window: b.catalog.topology.Windows.WindowAt(request.At), Pop: path}
		b.linesByKey[key] = append(b.linesByKey[key], linesample.Line{Hash: hash, ByteCount: int64(request.ByteCount)})
	}
	if request.At < b.staleBefore {
		b.result.Stale++
		return nil
	}
	converted := polling.Record{State: state, Source: b.source, Measurement: b.readMeasurement(&state, &request)}
	converted.Measurement.At = request.At
	converted.Measurement.Path = path
	b.records = append(b.records, converted)
	return nil
}

func (b *logBatch) readMeasurement(state *playback.State, request *cdnlog.Request) polling.Measurement {
	var record cmcd.Record
	record.ParseQueryValue(request.CMCD)
	b.badKeyCount += record.BadKeyCount
	if !record.IsVersionKnown() {
		record = cmcd.Record{}
	}
	record.URL = nil
	record.SetResponseCode(request.Status, request.Status != 0)
	// A gate may have served another rendition than the player's CMCD names.
	record.BitrateKbps = cmp.Or(request.ServedKbps, record.BitrateKbps)
	return b.catalog.convertRecord(state, &record)
}

// findPop returns the PoP that request or the batch names, or else the one with the request's host. If several PoPs share
// that host, it prefers the one in the region of cohort.
func (b *logBatch) findPop(cohort topology.CohortID, request *cdnlog.Request) (topology.PopID, error) {
	t := b.catalog.topology
	name := request.Pop
	if len(name) == 0 {
		name = b.popName
	}
	path := b.catalog.findPathway(cohort, name)
	if len(name) == 0 && len(request.Host) > 0 {
		name = request.Host
		pops, found := b.catalog.popsByHost[string(name)]
		if !found {
			pops = b.catalog.popsByHost[string(bytes.ToLower(name))]
		}
		for _, pop := range pops {
			if t.Pops[pop].Region == cohort.Region() || path == topology.NoPop && slices.Contains(t.Regions[cohort.Region()].Pops, pop) {
				path = pop
			}
		}
	}
	if path == topology.NoPop {
		return path, fmt.Errorf("pop %q is not a PoP of the session's region", name)
	}
	return path, b.scope.Check(&t.Deployment.Pops[path])
}

// flushRecords runs inside Options.Do.
func (b *logBatch) flushRecords(now clock.Millis, edge Edge) {
	b.staleBefore = now - telemetry.MaxWindow
	edge.HandleRecords(now, b.records)
	for index := range b.records {
		switch b.records[index].Outcome {
		case polling.RecordAccepted:
			b.result.Accepted++
		case polling.RecordIgnored:
			b.result.Ignored++
		default:
			b.result.Stale++
		}
	}
	b.records = b.records[:0]
}
