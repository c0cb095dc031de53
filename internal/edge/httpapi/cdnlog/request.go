package cdnlog

import (
	"bytes"
	"fmt"
	"math"

	"github.com/valyala/fastjson/fastfloat"

	"kiwara.example/steer/internal/runtime/clock"
)

// maxByteCount is above any response, and low enough that the sum of a body's lines does not overflow.
const maxByteCount = 1 << 38

// Request is what one log line says. An absent value is empty or 0.
type Request struct {
	At                   clock.Millis
	ID, Token, Pop, Host []byte
	// Path is that of the URL. It may lack the leading slash.
	Path []byte
	// CMCD is still percent-encoded.
	CMCD []byte
	// Status is also 0 if the player left before the response, or if a gate refused the request.
	Status    uint32
	ByteCount int64
	// LacksBytes means that the format has a field for the bytes, and the line does not.
	LacksBytes bool
	// HasCoarseTime means that the time is in whole seconds, so other requests may have the line's text, apart from the ID.
	HasCoarseTime bool
	// ServedKbps is the nominal bitrate of the rendition that a gate served.
	ServedKbps uint32
}

func (v *values) convertTo(r *Request) error {
	host, path, query := splitTarget(v[urlField])
	if len(v[hostField]) > 0 {
		host = v[hostField]
	}
	*r = Request{
		ID: v[requestIDField], Token: v[tokenField], Pop: v[popField], Host: host, Path: path, CMCD: v[cmcdField], ServedKbps: parseCount(v[kbpsField]),
	}
	byteCounts := v[bytesField : overheadBytesField+1]
	if bytes.Contains(v[protocolField], []byte("/2")) {
		// On HTTP/2, DataStream's bytes include the overhead.
		byteCounts = byteCounts[:1]
	}
	for _, text := range byteCounts {
		if len(text) == 0 {
			continue
		}
		byteCount, err := fastfloat.Parse(string(text))
		if isInRange := byteCount >= 0 && byteCount <= maxByteCount; err != nil || !isInRange {
			return fmt.Errorf("bytes %q is not a number from 0 to %d", text, int64(maxByteCount))
		}
		r.ByteCount += int64(byteCount)
	}
	if len(v[refusalField]) == 0 {
		r.Status = parseCount(v[statusField])
	}
	if len(r.Token) == 0 {
		r.Token = findToken(v[urlField], path)
	}
	if len(query) == 0 {
		query = v[queryField]
	}
	if len(r.CMCD) == 0 {
		r.CMCD = findCMCD(query)
	}
	return nil
}

// cutAt is bytes.Cut for one byte, at half its cost.
func cutAt(text []byte, separator byte) (before, after []byte) {
	if index := bytes.IndexByte(text, separator); index >= 0 {
		return text[:index], text[index+1:]
	}
	return text, nil
}

func findCMCD(query []byte) []byte {
	const name = "CMCD="
	for query = bytes.TrimPrefix(query, []byte("?")); len(query) >= len(name); {
		parameter, rest := cutAt(query, '&')
		if bytes.EqualFold(query[:len(name)], []byte(name)) {
			return parameter[len(name):]
		}
		query = rest
	}
	return nil
}

// parseCount returns 0 for anything but a positive number.
func parseCount(text []byte) uint32 {
	if len(text) == 0 {
		return 0
	}
	if number := fastfloat.ParseBestEffort(string(text)); number > 0 {
		return uint32(min(number, math.MaxInt32))
	}
	return 0
}
