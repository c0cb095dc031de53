package gate

import (
	"math"
	"strconv"
	"strings"
)

// byteRange is the part of a file that a request asks for. first is negative for a suffix of -first bytes.
type byteRange struct{ first, last int64 }

var wholeFile = byteRange{last: math.MaxInt64 - 1}

// parseRange accepts only the forms of a Range header that all servers read alike: none, or one range in plain digits.
func parseRange(header string) (span byteRange, isValid bool) {
	if header == "" {
		return wholeFile, true
	}
	text, isBytes := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasDash := strings.Cut(text, "-")
	first, firstErr := strconv.ParseUint(firstText, 10, 56)
	last, lastErr := strconv.ParseUint(lastText, 10, 56)
	switch {
	case !isBytes || !hasDash:
		return span, false
	case firstText == "":
		return byteRange{first: -int64(last), last: wholeFile.last}, lastErr == nil && last > 0
	case lastText == "":
		return byteRange{first: int64(first), last: wholeFile.last}, firstErr == nil
	default:
		return byteRange{first: int64(first), last: int64(last)}, firstErr == nil && lastErr == nil && last >= first
	}
}

// countBytes returns the length of r in a file of fileSize bytes. It is 0 for a range beyond the file's end.
func (r byteRange) countBytes(fileSize int64) int64 {
	if r.first < 0 {
		return min(-r.first, fileSize)
	}
	return max(0, min(r.last+1, fileSize)-r.first)
}
