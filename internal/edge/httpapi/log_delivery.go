package httpapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/segmentio/asm/base64"
)

// firehoseRequestHeader marks a request of Amazon Data Firehose, which delivers CloudFront's logs.
const firehoseRequestHeader = "X-Amz-Firehose-Request-Id"

// maxFirehoseRecordBytes holds the largest record of Firehose, 1,000 KiB, in base64.
const maxFirehoseRecordBytes = 1400 << 10

// firehoseResult is the response that Firehose requires.
type firehoseResult struct {
	RequestID   string `json:"requestId"`
	TimestampMs int64  `json:"timestamp"`
	logResult
}

// firehoseError is the form in which Firehose shows an error to its operator.
type firehoseError struct {
	RequestID    string `json:"requestId"`
	TimestampMs  int64  `json:"timestamp"`
	ErrorMessage string `json:"errorMessage"`
}

// firehoseWriter turns the response of http.Error into a firehoseError.
type firehoseWriter struct {
	http.ResponseWriter
	requestID   string
	errorStatus int
}

func (w *firehoseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *firehoseWriter) WriteHeader(status int) {
	if status >= http.StatusBadRequest {
		w.errorStatus = status
	} else {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *firehoseWriter) Write(body []byte) (int, error) {
	if w.errorStatus == 0 {
		return w.ResponseWriter.Write(body)
	}
	writeJSON(w.ResponseWriter, w.errorStatus, firehoseError{w.requestID, time.Now().UnixMilli(), string(bytes.TrimSpace(body))})
	return len(body), nil
}

// acceptDeliveryCredentials takes the bearer token from where a CDN's log delivery can put it: Firehose's access key, or
// the password of DataStream's basic authentication.
func acceptDeliveryCredentials(next http.Handler) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		_, token, isBasic := request.BasicAuth()
		if !isBasic {
			token = request.Header.Get("X-Amz-Firehose-Access-Key")
		}
		if token != "" {
			request.Header.Set("Authorization", "Bearer "+token)
		}
		if requestID := request.Header.Get(firehoseRequestHeader); requestID != "" {
			writer = &firehoseWriter{ResponseWriter: writer, requestID: requestID}
		}
		next.ServeHTTP(writer, request)
	}
}

// fastlyChallengePath is where Fastly asks which of its services may deliver logs to a host.
const fastlyChallengePath = "/.well-known/fastly/logging/challenge"

// handleFastlyChallenge permits every service, because each delivery needs a provider's token.
func handleFastlyChallenge(writer http.ResponseWriter, _ *http.Request) {
	_, _ = io.WriteString(writer, "*\n")
}

// validationBodies are the messages with which DataStream and Logpush test an endpoint before they save it.
var validationBodies = []string{`{"access_validation":true}`, `{"content":"tests"}`, `{"content":"test","filename":"test.txt"}`}

func isValidationRequest(line []byte) bool {
	var compact bytes.Buffer
	return json.Compact(&compact, line) == nil && slices.Contains(validationBodies, compact.String())
}

// readBody reads the lines of request.
func (b *logBatch) readBody(writer http.ResponseWriter, request *http.Request) error {
	if encoding := request.Header.Get("Content-Encoding"); !slices.Contains([]string{"", "identity", "gzip"}, strings.ToLower(encoding)) {
		return fmt.Errorf("Content-Encoding %q is not gzip", encoding)
	}
	body, err := decompress(request.Body)
	if err != nil {
		return err
	}
	body = http.MaxBytesReader(writer, io.NopCloser(body), maxLogBodyBytes)
	if request.Header.Get(firehoseRequestHeader) != "" {
		body = http.MaxBytesReader(writer, io.NopCloser(&firehoseReader{envelope: bufio.NewReaderSize(body, maxFirehoseRecordBytes)}), maxLogBodyBytes)
	}
	return b.readLines(body)
}

// gzipMagic starts a gzip file, and no text.
var gzipMagic = []byte{0x1f, 0x8b}

// decompress returns the content of source, which may be a gzip file. A CDN's log files are posted as they are stored.
func decompress(source io.Reader) (io.Reader, error) {
	buffered := bufio.NewReader(source)
	start, err := buffered.Peek(len(gzipMagic))
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if bytes.Equal(start, gzipMagic) {
		return gzip.NewReader(buffered)
	}
	return buffered, nil
}

// firehoseReader yields the records of {"requestId": "...", "records": [{"data": "BASE64"}, ...]} as lines. It only splits
// the envelope at its quotation marks, which none of its strings contains, because a JSON decoder costs more than all the
// rest of a line's handling.
type firehoseReader struct {
	envelope *bufio.Reader
	decoded  []byte
	// record is the rest of the current record, or nil.
	record        io.Reader
	hasRecordList bool
}

func (r *firehoseReader) Read(output []byte) (int, error) {
	for r.record == nil {
		key, err := r.readString()
		r.hasRecordList = r.hasRecordList || string(key) == "records"
		if err == nil && string(key) == "data" {
			err = r.readRecord()
		}
		if errors.Is(err, io.EOF) && !r.hasRecordList {
			err = errors.New(`the envelope has no member "records"`)
		}
		if err != nil {
			return 0, err
		}
	}
	length, err := r.record.Read(output)
	if errors.Is(err, io.EOF) {
		r.record = nil
		return length, nil
	}
	return length, err
}

func (r *firehoseReader) readRecord() error {
	encoded, err := r.readString()
	if err != nil {
		return err
	}
	r.decoded = slices.Grow(r.decoded[:0], len(encoded))[:len(encoded)]
	length, err := base64.StdEncoding.Decode(r.decoded, encoded)
	if err != nil {
		return err
	}
	if record := r.decoded[:length]; bytes.HasPrefix(record, gzipMagic) {
		content, err := gzip.NewReader(bytes.NewReader(record))
		r.record = io.MultiReader(content, strings.NewReader("\n"))
		return err
	}
	r.record = bytes.NewReader(append(bytes.TrimSuffix(r.decoded[:length], []byte("\n")), '\n'))
	return nil
}

// readString returns the content of the next string, which is valid until the next call.
func (r *firehoseReader) readString() ([]byte, error) {
	if _, err := r.envelope.ReadSlice('"'); err != nil {
		return nil, err
	}
	text, err := r.envelope.ReadSlice('"')
	if err != nil {
		return nil, fmt.Errorf("a string of the envelope does not end: %w", err)
	}
	if bytes.IndexByte(text, '\\') < 0 {
		return text[:len(text)-1], nil
	}
	var unescaped string
	err = json.Unmarshal(append([]byte{'"'}, text...), &unescaped)
	return []byte(unescaped), err
}
