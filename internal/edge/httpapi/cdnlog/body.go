package cdnlog

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"regexp"

	"kiwara.example/steer/internal/edge/httpapi/cmcd"
)

const (
	// MaxLineBytes is far above the escaped text of the largest request that a server accepts.
	MaxLineBytes = 1 << 20
	// peekLength is how much of a body selects its reader.
	peekLength = 64
)

// jsonDocumentPattern matches the start of an array of objects, or of an object that spans lines.
var jsonDocumentPattern = regexp.MustCompile(`^\s*(\[\s*[{\]]|\{\s*\n\s*")`)

// ReadLines calls handleLine with each line of body that is neither empty nor a directive, until that returns an error. In a
// JSON document, each object is a line. buffer is scratch space. A line above MaxLineBytes gives bufio.ErrTooLong.
func (p *Parser) ReadLines(body io.Reader, buffer []byte, handleLine func(lineNumber int, line []byte) error) error {
	reader := bufio.NewReaderSize(body, peekLength)
	start, err := reader.Peek(peekLength)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	if text := bytes.TrimPrefix(start, []byte(cmcd.ByteOrderMark)); len(p.columns) == 0 && jsonDocumentPattern.Match(text) {
		_, _ = reader.Discard(len(start) - len(text)) // Those bytes are buffered.
		return readDocuments(json.NewDecoder(reader), bytes.TrimSpace(text)[0] == '[', handleLine)
	}
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(buffer, MaxLineBytes)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		line := p.TrimLine(bytes.TrimPrefix(scanner.Bytes(), []byte(cmcd.ByteOrderMark)))
		if len(line) == 0 || p.ReadDirective(line) {
			continue
		}
		if err := handleLine(lineNumber, line); err != nil {
			return err
		}
	}
	return scanner.Err()
}

// readDocuments reads a sequence of arrays of objects if isArray, and otherwise one of objects.
func readDocuments(decoder *json.Decoder, isArray bool, handleLine func(lineNumber int, line []byte) error) error {
	var element json.RawMessage
	var line bytes.Buffer
	isInArray := false
	for lineNumber := 1; ; {
		if isArray != isInArray || !decoder.More() {
			token, err := decoder.Token()
			switch {
			case errors.Is(err, io.EOF) && isInArray:
				return io.ErrUnexpectedEOF
			case errors.Is(err, io.EOF):
				return nil
			case err != nil:
				return err
			case !isInArray && token != json.Delim('['):
				return errors.New("a JSON array is followed by another type of value")
			}
			isInArray = !isInArray
			continue
		}
		if err := decoder.Decode(&element); err != nil {
			return err
		}
		if len(element) > MaxLineBytes {
			return bufio.ErrTooLong
		}
		line.Reset()
		_ = json.Compact(&line, element) // The decoder has validated element.
		if err := handleLine(lineNumber, line.Bytes()); err != nil {
			return err
		}
		lineNumber++
	}
}
