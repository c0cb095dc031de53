package cmcd

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"math/bits"
	"net/http"
	"slices"
)

// HeaderNames are the four request headers of the header mode, in canonical form.
var HeaderNames = [...]string{"Cmcd-Request", "Cmcd-Object", "Cmcd-Status", "Cmcd-Session"}

// ParseHeaders adds the members of the CMCD headers to r.
func (r *Record) ParseHeaders(header http.Header) {
	for _, name := range HeaderNames {
		for _, value := range header[name] {
			r.Parse([]byte(value))
		}
	}
}

// ParseQueryValue adds the members of encoded, the raw value of a CMCD query parameter, to r. It decodes in place, so
// it overwrites encoded. A value that was percent-encoded twice is decoded twice.
func (r *Record) ParseQueryValue(encoded []byte) {
	text := trimLogPrefix(encoded)
	encodingCount := countEncodings(text)
	rest := r.parseSimpleMembers(text, encodingCount)
	isAtStart := len(rest) == len(text)
	for range encodingCount {
		rest = DecodePercent(rest)
	}
	if isAtStart {
		rest = trimLogPrefix(rest)
	}
	r.Parse(rest)
}

// countEncodings returns how often text must be decoded, which its first equals sign shows.
func countEncodings(text []byte) int {
	for index, character := range text {
		switch {
		case character == '=', character == '%' && hasPrefixFold(text[index:], "%3D"):
			return 1
		case character == '%' && hasPrefixFold(text[index:], "%253D"):
			return 2
		}
	}
	// Only keys without values remain, which a second decoding leaves intact.
	return 2
}

func hasPrefixFold(text []byte, prefix string) bool {
	return len(text) >= len(prefix) && bytes.EqualFold(text[:len(prefix)], []byte(prefix))
}

// trimLogPrefix removes what logs put before the members: the parameter's name, and a version tag such as Akamai's //1.0@V/.
func trimLogPrefix(text []byte) []byte {
	if hasPrefixFold(text, "CMCD") {
		for _, name := range [...]string{"CMCD=", "CMCD%3D", "CMCD%253D"} {
			if hasPrefixFold(text, name) {
				text = text[len(name):]
			}
		}
	}
	if tagged, isTagged := bytes.CutPrefix(text, []byte("//")); isTagged {
		_, text, _ = bytes.Cut(tagged, []byte("/"))
	}
	return text
}

// hexValues maps a hexadecimal digit to its value and any other byte to 0xff.
var hexValues = func() (table [256]byte) {
	for index := range table {
		table[index] = 0xff
	}
	for value := range byte(16) {
		table["0123456789abcdef"[value]] = value
		table["0123456789ABCDEF"[value]] = value
	}
	return table
}()

// DecodePercent decodes a query value in place. Unlike url.QueryUnescape it keeps a malformed escape sequence as it
// is, so that the sequence invalidates one key and not the record.
func DecodePercent(text []byte) []byte {
	for rest := text; ; {
		index := bytes.IndexByte(rest, '+')
		if index < 0 {
			break
		}
		rest[index] = ' '
		rest = rest[index+1:]
	}
	index := bytes.IndexByte(text, '%')
	if index < 0 {
		return text
	}
	length := index
	for index < len(text) {
		// Once the output is a word behind the input, storing a whole word overwrites nothing that is unread.
		if index-length >= wordSize && index+wordSize <= len(text) {
			word := binary.LittleEndian.Uint64(text[index : index+wordSize])
			binary.LittleEndian.PutUint64(text[length:length+wordSize], word)
			literalCount := findByte(word, '%')
			index += literalCount
			length += literalCount
			if literalCount == wordSize {
				continue
			}
		}
		character := text[index]
		if character == '%' && index+2 < len(text) {
			if high, low := hexValues[text[index+1]], hexValues[text[index+2]]; high|low < 16 {
				character = high<<4 | low
				index += 2
			}
		}
		text[length] = character
		index++
		length++
	}
	return text[:length]
}

const wordSize = 8

// findByte returns the index of the first character in the little-endian word, or wordSize.
func findByte(word uint64, character byte) int {
	const (
		lowBits  = 0x0101010101010101
		highBits = 0x8080808080808080
	)
	difference := word ^ lowBits*uint64(character)
	return bits.TrailingZeros64((difference-lowBits)&^difference&highBits) >> 3
}

// ByteOrderMark is the UTF-8 prefix that a body may carry.
const ByteOrderMark = "\xef\xbb\xbf"

// ParseLines returns the records of an event-mode body, one for each line that has a member.
func ParseLines(body []byte) iter.Seq[Record] {
	return func(yield func(Record) bool) {
		for line := range bytes.SplitSeq(bytes.TrimPrefix(body, []byte(ByteOrderMark)), []byte("\n")) {
			var record Record
			record.Parse(line)
			if record.KeyCount+record.BadKeyCount > 0 && !yield(record) {
				return
			}
		}
	}
}

// ParseJSON returns the records of a JSON-mode body, which is an object or an array of objects.
func ParseJSON(body []byte) (iter.Seq[Record], error) {
	body = bytes.TrimSpace(bytes.TrimPrefix(body, []byte(ByteOrderMark)))
	if bytes.HasPrefix(body, []byte("{")) {
		body = slices.Concat([]byte("["), body, []byte("]"))
	}
	var objects []map[string]json.RawMessage
	if err := json.Unmarshal(body, &objects); err != nil {
		return nil, fmt.Errorf("CMCD body is not a JSON object or an array of objects: %w", err)
	}
	return func(yield func(Record) bool) {
		for _, object := range objects {
			var record Record
			for key, value := range object {
				record.addMember([]byte(key), convertJSONValue(value), true)
			}
			if !yield(record) {
				return
			}
		}
	}, nil
}

// convertJSONValue rewrites an array as an inner list. JSON scalars already have the syntax of items.
func convertJSONValue(value json.RawMessage) []byte {
	var items []json.RawMessage
	if value[0] != '[' || json.Unmarshal(value, &items) != nil {
		return value
	}
	list := []byte("(")
	for _, item := range items {
		list = append(append(list, item...), ' ')
	}
	return append(list, ')')
}
