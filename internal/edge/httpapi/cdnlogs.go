package httpapi

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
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
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// maxLogBodyBytes applies after decompression.
	maxLogBodyBytes = 64 << 20
	// maxLogLineBytes is far above the escaped text of the largest request that a server accepts.
	maxLogLineBytes = 1 << 20
	// logReadTimeout replaces the server's timeout, which is for small requests. It allows maxLogBodyBytes at 1 Mbit/s.
	logReadTimeout = 10 * time.Minute
	// logStoreTimeout is how long a request waits for the ledgers.
	logStoreTimeout = 4 * time.Second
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
	// FirstError describes the first invalid line.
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
	linesByKey map[linesample.Key][]linesample.Line
	// version is that of the edge's samples after linesByKey was added, or 0 if none of it counts.
	version uint64
	// countByHash has the number of times that each anonymous line has occurred.
	countByHash map[uint64]uint64
	result      logResult
	parsedCount int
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
	// Only a test's recorder has no deadlines.
	_ = http.NewResponseController(writer).SetReadDeadline(time.Now().Add(logReadTimeout))
	_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(2 * logReadTimeout))
	err = batch.readBody(writer, request)
	addCount(s.metrics.records[polling.RecordAccepted], batch.result.Accepted)
	addCount(s.metrics.records[polling.RecordStale], batch.result.Stale)
	addCount(s.metrics.records[polling.RecordIgnored], batch.result.Ignored)
	addCount(s.metrics.invalidRecords, batch.result.Invalid)
	addCount(s.metrics.badKeys, batch.badKeyCount)
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge || errors.Is(err, bufio.ErrTooLong) {
		refuse(writer, http.StatusRequestEntityTooLarge,
			fmt.Sprintf("a body may have at most %d bytes, and a line %d", maxLogBodyBytes, maxLogLineBytes))
	} else if errors.Is(err, errNewerSettings) {
		deferRequest(writer)
	} else if err != nil {
		refuse(writer, http.StatusBadRequest, "read the body: "+err.Error())
	} else if !batch.waitUntilStored(request.Context()) {
		writer.Header().Set("Retry-After", "1")
		refuse(writer, http.StatusServiceUnavailable, "no majority of the ledgers has stored the spend yet; send the same body again")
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
	batch.countByHash = map[uint64]uint64{}
	batch.parser = cdnlog.NewParser(format)
	return batch, nil
}

func (b *logBatch) readLines(body io.Reader) error {
	buffers := spareLogBuffers.Get().(*logBuffers)
	defer spareLogBuffers.Put(buffers)
	b.records = buffers.records[:0]
	b.lacksBytes = buffers.lacksBytes[:]
	scanner := bufio.NewScanner(body)
	scanner.Buffer(buffers.line[:], maxLogLineBytes)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		line := b.parser.TrimLine(bytes.TrimPrefix(scanner.Bytes(), []byte(cmcd.ByteOrderMark)))
		if len(line) == 0 || b.parser.ReadDirective(line) {
			continue
		}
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
	}
	b.server.options.Do(b.flushRecords)
	if err := scanner.Err(); err != nil {
		return err
	}
	if b.parsedCount == 0 && b.result.Invalid > 0 {
		return errors.New("no line is of the format; " + b.result.FirstError)
	}
	for key, lines := range b.linesByKey {
		b.server.options.Do(func(now clock.Millis, edge Edge) { b.version = max(b.version, edge.CountLogLines(now, key, lines)) })
	}
	return nil
}

// waitUntilStored reports whether the batch's spend survives the loss of this edge and of a minority of the ledgers.
func (b *logBatch) waitUntilStored(ctx context.Context) (isStored bool) {
	if b.version == 0 {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, logStoreTimeout)
	defer cancel()
	for {
		var changed <-chan struct{}
		b.server.options.Do(func(now clock.Millis, edge Edge) { isStored, changed = edge.AreLogLinesStored(now, b.version) })
		if isStored {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// addLine counts the bytes of a line before it checks the session, because the provider bills them in any case.
func (b *logBatch) addLine(line []byte) error {
	var request cdnlog.Request
	if err := b.parser.ParseLine(line, &request); err != nil {
		return err
	}
	b.parsedCount++
	if len(request.Token) == 0 {
		return errors.New("the line has no playback token")
	}
	state, isValid := b.server.tokens.Verify(request.Token)
	isKnown := isValid && b.catalog.hasIdentifiers(&state)
	path, isNamed, err := b.findPop(&state, isValid, &request)
	if isValid && !isKnown && !isNamed {
		return errNewerSettings
	}
	if err != nil {
		return err
	}
	t := b.catalog.topology
	if request.ByteCount > 0 {
		key := linesample.Key{Window: t.Windows.WindowAt(request.At), Pop: path}
		b.linesByKey[key] = append(b.linesByKey[key], linesample.Line{
			Hash: b.hashLine(line, &request), ByteCount: request.ByteCount, OffsetMs: uint32(request.At - t.Windows.StartOf(key.Window)),
		})
	}
	lacksBytes := request.LacksBytes && t.Pops[path].IsDeclared
	switch {
	case !isValid:
		return errors.New("token is not a valid playback token")
	case !isKnown || !isNamed || !slices.Contains(t.Regions[state.Cohort.Region()].Pops, path):
		b.result.Ignored += countUnless(lacksBytes)
	case request.At < b.staleBefore:
		b.result.Stale += countUnless(lacksBytes)
	default:
		converted := polling.Record{State: state, Source: b.source, Measurement: b.readMeasurement(&state, &request)}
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

// hashLine returns the identity of a line's request. Equal anonymous lines in one body are of different requests.
func (b *logBatch) hashLine(line []byte, request *cdnlog.Request) uint64 {
	hash := xxhash.Sum64(line)
	if !request.IsAnonymous {
		return hash
	}
	earlierCount := b.countByHash[hash]
	b.countByHash[hash]++
	if earlierCount == 0 {
		return hash
	}
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, hash), earlierCount))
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

// flushRecords runs inside Options.Do.
func (b *logBatch) flushRecords(now clock.Millis, edge Edge) {
	b.staleBefore = now - telemetry.MaxWindow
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
