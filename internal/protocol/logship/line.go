package logship

import (
	"bytes"
	"errors"
	"net/http"
	"strconv"

	"github.com/valyala/fastjson"

	"kiwara.example/steer/internal/runtime/clock"
)

// Line is a line in the format of pop.conf. It is valid until its parser is used again.
type Line struct {
	// Text includes the newline.
	Text      []byte
	At        clock.Millis
	ByteCount int64
	record    *fastjson.Value
}

// ParseLine skips the start of a line that a power loss or a full disk has cut off, after which nginx appends the next one.
func ParseLine(parser *fastjson.Parser, text []byte) (Line, error) {
	record, err := parser.ParseBytes(text)
	if err != nil {
		text = text[max(0, bytes.LastIndex(text, []byte(`{"time":`))):]
		record, err = parser.ParseBytes(text)
	}
	if err != nil {
		// The parser's message would quote the line, and its playback token.
		return Line{}, errors.New("the line is not JSON")
	}
	seconds := record.GetFloat64("time")
	if sent := record.Get("bytes"); sent != nil && seconds > 0 {
		if byteCount, err := sent.Int64(); err == nil && byteCount >= 0 {
			return Line{text, clock.Millis(1000 * seconds), byteCount, record}, nil
		}
	}
	return Line{}, errors.New("the members time and bytes must be numbers that are not negative")
}

// getStatus returns the member name, which may be quoted, or 0.
func (l *Line) getStatus(name string) int {
	if text := l.record.GetStringBytes(name); len(text) > 0 {
		status, _ := strconv.Atoi(string(text))
		return status
	}
	return l.record.GetInt(name)
}

// isUnauthorized reports whether the status in member refuses the line's token.
func (l *Line) isUnauthorized(member string) bool {
	status := l.getStatus(member)
	return status == http.StatusUnauthorized || status == http.StatusForbidden
}

// isRoutine reports whether l shows only that its player is on the PoP: the request has succeeded, and the line has neither a value
// of the video nor a state other than playing.
func (l *Line) isRoutine() bool {
	status := l.getStatus("status")
	if status != http.StatusOK && status != http.StatusPartialContent && status != http.StatusNotModified || l.record.GetInt("kbps") != 0 {
		return false
	}
	hasKey, isAudioOrManifest := false, false
	for rest := l.record.GetStringBytes("cmcd"); len(rest) > 0; {
		var member []byte
		member, rest = cutAtDelimiter(rest, ',')
		key, value := cutAtDelimiter(bytes.TrimSpace(member), '=')
		hasKey = hasKey || len(key) > 0
		switch string(key) {
		case "ot":
			isAudioOrManifest = string(value) == "a" || string(value) == "m"
		case "sta":
			if string(value) != "p" {
				return false
			}
		case "bs", "su", "nr", "e", "ec":
			return false
		}
	}
	return isAudioOrManifest || !hasKey
}

// cutAtDelimiter is bytes.Cut for a delimiter that may be percent-encoded.
func cutAtDelimiter(text []byte, delimiter byte) (before, after []byte) {
	const hexDigits = "0123456789abcdef"
	for index, character := range text {
		if character == delimiter {
			return text[:index], text[index+1:]
		}
		if character == '%' && index+2 < len(text) && text[index+1] == hexDigits[delimiter>>4] && text[index+2]|0x20 == hexDigits[delimiter&15] {
			return text[:index], text[index+3:]
		}
	}
	return text, nil
}
