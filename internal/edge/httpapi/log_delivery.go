package httpapi

import (
	"bufio"
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"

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
		next.ServeHTTP(writer, request)
	}
}

// readBody reads the lines of request.
func (b *logBatch) readBody(writer http.ResponseWriter, request *http.Request) (err error) {
	body := request.Body
	switch encoding := request.Header.Get("Content-Encoding"); encoding {
	case "", "identity":
	case "gzip":
		body, err = gzip.NewReader(body)
	default:
		err = fmt.Errorf("Content-Encoding %q is not gzip", encoding)
	}
	if err != nil {
		return err
	}
	body = http.MaxBytesReader(writer, body, maxLogBodyBytes)
	if request.Header.Get(firehoseRequestHeader) != "" {
		return b.readLines(&firehoseReader{envelope: bufio.NewReaderSize(body, maxFirehoseRecordBytes)})
	}
	return b.readLines(body)
}

// firehoseReader yields the records of {"requestId": "...", "records": [{"data": "BASE64"}, ...]} as lines. It only splits
// the envelope at its quotation marks, which none of its strings contains, because a JSON decoder costs more than all the
// rest of a line's handling.
type firehoseReader struct {
	envelope *bufio.Reader
	record   bytes.Buffer
}

func (r *firehoseReader) Read(output []byte) (int, error) {
	for r.record.Len() == 0 {
		key, err := r.readString()
		if err == nil && string(key) == "data" {
			err = r.readRecord()
		}
		if err != nil {
			return 0, err
		}
	}
	return r.record.Read(output)
}

func (r *firehoseReader) readRecord() error {
	encoded, err := r.readString()
	if err != nil {
		return err
	}
	r.record.Reset()
	r.record.Grow(len(encoded))
	decoded := r.record.AvailableBuffer()[:len(encoded)]
	length, err := base64.StdEncoding.Decode(decoded, encoded)
	if err != nil {
		return err
	}
	r.record.Write(bytes.TrimSuffix(decoded[:length], []byte("\n")))
	return r.record.WriteByte('\n')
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
