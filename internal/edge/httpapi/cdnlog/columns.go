package cdnlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"github.com/valyala/fastjson/fastfloat"
)

// A viewer controls the text of some columns, and can put separators, quotation marks and brackets there. A row is
// therefore read only in a way that such text cannot alter, and is invalid if there is none.

const commonLogTimeLayout = "02/Jan/2006:15:04:05 -0700"

// requestLineEndPattern matches the last word of a quoted request line.
var requestLineEndPattern = regexp.MustCompile(`^HTTP/[0-9.]+"$`)

// escapeStyle is how a quoted column holds a quotation mark.
type escapeStyle int

const (
	doubledQuotes escapeStyle = iota
	backslashEscapes
	// literalQuotes means that the log does not quote, so no quotation mark encloses a separator.
	literalQuotes
)

// splitColumns sets p.values from a row.
func (p *Parser) splitColumns(line []byte) error {
	switch count := bytes.Count(line, []byte{p.separator}) + 1; {
	case count < len(p.columns):
		return p.newColumnCountError(count)
	case count == len(p.columns):
		p.splitAtEverySeparator(line)
		return nil
	case bytes.IndexByte(line, '\r') >= 0:
		return errors.New("the row has a carriage return; lines must end with a line feed")
	}
	if err := p.splitWithSurplusSeparators(line); err != nil {
		return err
	}
	if !p.escapesQuotes && p.separator != '\t' && bytes.IndexByte(line, '"') >= 0 && p.hasUnescapedReading(line) {
		return errors.New("the row has other columns if a viewer wrote its quotation marks; if the server escapes those, set escapes_quotes in the format")
	}
	return nil
}

// readingSet says which kinds of reading reach a position in a row.
type readingSet uint8

const (
	// equalReading has had the values of Parser.values in all columns that no viewer controls.
	equalReading readingSet = 1 << iota
	differentReading
)

// hasUnescapedReading reports whether a server that escapes nothing can have written line with other values than p.values
// in the columns that no viewer controls.
func (p *Parser) hasUnescapedReading(line []byte) bool {
	pieces := bytes.Split(line, []byte{p.separator})
	// Each has, by the index of a piece, the readings in which a column starts there.
	current, next := make([]readingSet, len(pieces)+1), make([]readingSet, len(pieces)+1)
	current[0] = equalReading
	for _, f := range p.columns {
		if f == urlField || p.mayContainSeparator(f) {
			p.skipViewerColumn(f, pieces, current, next)
		} else {
			offset := 0
			for index, piece := range pieces {
				// The limit keeps the search for a closing bracket short.
				text := line[offset:min(len(line), offset+len(piece)+len(commonLogTimeLayout))]
				if current[index] != 0 {
					value, length := p.cutColumn(text, f, literalQuotes)
					next[index+1+bytes.Count(text[:length], []byte{p.separator})] |= p.extendReadings(current[index], f, value)
				}
				offset += len(piece) + 1
			}
		}
		current, next = next, current
		clear(next)
	}
	return slices.Max(current) >= differentReading
}

// skipViewerColumn sets next to the readings after a column for f that starts where current has some. A URL starts with no
// space, and with a quotation mark only if the server encloses it.
func (p *Parser) skipViewerColumn(f field, pieces [][]byte, current, next []readingSet) {
	var unquoted, quoted readingSet
	for index, piece := range pieces {
		if !p.mayContainSeparator(f) {
			unquoted = 0
		}
		if f == urlField && bytes.HasPrefix(piece, []byte(`"`)) {
			quoted |= current[index]
		} else if f != urlField || current[index] != 0 && !bytes.HasPrefix(piece, []byte(" ")) && isPlausibleValue(f, piece) {
			unquoted |= current[index]
		}
		next[index+1] = unquoted
		if bytes.HasSuffix(piece, []byte(`"`)) {
			next[index+1] |= quoted
		}
	}
}

// extendReadings returns what remains of readings if the server has written value for f.
func (p *Parser) extendReadings(readings readingSet, f field, value []byte) readingSet {
	if string(value) == "-" {
		value = nil
	}
	switch {
	case bytes.Equal(value, p.values[f]):
		return readings
	case len(value) == 0 && (f == timeField || f == statusField), bytes.IndexByte(value, '"') >= 0, !isPlausibleValue(f, value):
		return 0
	default:
		return differentReading
	}
}

// splitWithSurplusSeparators reads a row that has a separator inside a column, or columns after the last named one.
func (p *Parser) splitWithSurplusSeparators(line []byte) error {
	if index, offset := p.findCommonLogTime(line); index > 0 {
		// The column before the time is the user name, which has the rest.
		for column, value := range bytes.SplitN(line[:offset-1], []byte{p.separator}, index) {
			p.setValue(p.columns[column], value)
		}
		_, err := p.splitQuoted(line[offset:], index, backslashEscapes)
		return err
	}
	// Tab-separated logs have no quoting. In any other, a row that cannot be read as quoted may have a viewer's quotation mark.
	var quotedErr error
	if p.separator != '\t' {
		if quotedErr = p.splitInEitherStyle(line); quotedErr == nil && isPlausibleValue(urlField, p.values[urlField]) {
			return nil
		}
	}
	if _, err := p.splitQuoted(line, 0, literalQuotes); err != nil {
		return cmp.Or(quotedErr, err)
	}
	return nil
}

// splitInEitherStyle reads a row with quoted columns in the escape style that fits it.
func (p *Parser) splitInEitherStyle(line []byte) error {
	isStrict, err := p.splitQuoted(line, 0, doubledQuotes)
	if !bytes.Contains(line, []byte(`\"`)) {
		return err
	}
	first := p.values
	isOtherStrict, otherErr := p.splitQuoted(line, 0, backslashEscapes)
	switch {
	case err != nil || isOtherStrict && !isStrict:
		return otherErr
	case otherErr == nil && isOtherStrict == isStrict && !slices.EqualFunc(first[:], p.values[:], bytes.Equal):
		return errors.New("the columns depend on whether a backslash escapes a quotation mark")
	}
	p.values = first
	return nil
}

func (p *Parser) newColumnCountError(count int) error {
	return fmt.Errorf("found %d columns separated by %q, expected %d", count, p.separator, len(p.columns))
}

// splitAtEverySeparator reads a row in which no column contains the separator.
func (p *Parser) splitAtEverySeparator(line []byte) {
	for _, f := range p.columns[:p.usedColumnCount] {
		end := bytes.IndexByte(line, p.separator)
		if end < 0 {
			end = len(line)
		}
		value := line[:end]
		if end >= 2 && (value[0] == '"' && value[end-1] == '"' || value[0] == '[' && value[end-1] == ']') {
			value = value[1 : end-1]
		}
		p.setValue(f, value)
		line = line[min(end+1, len(line)):]
	}
}

// findCommonLogTime returns the column index and the offset of the time in a row of the Common Log Format, or else 0. Its user
// name is not quoted, and may contain spaces and brackets. But its quotation marks are escaped, so it cannot contain the `] "`
// that follows the time.
func (p *Parser) findCommonLogTime(line []byte) (index, offset int) {
	index = slices.Index(p.columns, timeField)
	if p.separator != ' ' || line[0] == '"' || index <= 0 || index+1 == len(p.columns) || p.columns[index+1] != urlField {
		return 0, 0
	}
	end := bytes.Index(line, []byte(`] "`))
	offset = bytes.LastIndex(line[:max(end, 0)], []byte(" [")) + 1
	if offset == 0 || bytes.ContainsAny(line[offset:end], `]"`) || bytes.Contains(bytes.ReplaceAll(line[:offset], []byte(` "" `), nil), []byte(` "`)) {
		return 0, 0
	}
	return index, offset
}

// splitQuoted reads the columns from firstIndex on. It ignores those after the last named one, unless a separator inside an
// unquoted column can be their cause, and the row then has another reading. isStrict means that there are none, and that no unquoted
// column has a quotation mark.
func (p *Parser) splitQuoted(text []byte, firstIndex int, style escapeStyle) (isStrict bool, err error) {
	isStrict = true
	mayBeShifted := false
	index := firstIndex
	// The tail is the columns after the last one that can shift a used column.
	tailIndex, tailStart := 0, 0
	for start := 0; start <= len(text); index++ {
		if index == len(p.columns) && (!mayBeShifted || !p.hasOtherTail(text, tailIndex-firstIndex, p.columns[tailIndex:], tailStart, style)) {
			return false, nil
		}
		f := unusedField
		if index < len(p.columns) {
			f = p.columns[index]
		}
		value, length := p.cutColumn(text[start:], f, style)
		if length < 0 {
			return false, fmt.Errorf("column %d has a quotation mark that does not enclose it", index+1)
		}
		// A literal quotation mark may in truth open a column that has the separator.
		canShift := index+1 < p.usedColumnCount && (p.mayContainSeparator(f) || style == literalQuotes && hasUnclosedQuote(text[start:start+length]))
		if length == len(value) || style == literalQuotes {
			mayBeShifted = mayBeShifted || canShift
			isStrict = isStrict && bytes.IndexByte(value, '"') < 0
		}
		p.setValue(f, value)
		start += length + 1
		if canShift {
			tailIndex, tailStart = index+1, start
		}
	}
	if index != len(p.columns) {
		return false, p.newColumnCountError(index)
	}
	return isStrict, nil
}

// hasOtherTail reports whether the columns of tail can start at another offset of text than tailStart, after at least
// precedingCount separators. If a viewer has shifted them, the true ones do.
func (p *Parser) hasOtherTail(text []byte, precedingCount int, tail []field, tailStart int, style escapeStyle) bool {
	styles := []escapeStyle{style}
	if style == literalQuotes {
		// The log may quote after all.
		styles = []escapeStyle{literalQuotes, doubledQuotes, backslashEscapes}
	}
	for offset, character := range text {
		if character != p.separator {
			continue
		}
		precedingCount--
		if precedingCount > 0 || offset+1 == tailStart {
			continue
		}
		for _, otherStyle := range styles {
			// A column that is malformed in the only style that is tried may be valid in another.
			if canStart, isMalformed := p.canStartWith(text[offset+1:], tail, otherStyle); canStart || isMalformed && len(styles) == 1 {
				return true
			}
		}
	}
	return false
}

// canStartWith reports whether a server can have written the start of text as columns.
func (p *Parser) canStartWith(text []byte, columns []field, style escapeStyle) (canStart, isMalformed bool) {
	for index, f := range columns {
		value, length := p.cutColumn(text, f, style)
		if length < 0 || !isPlausibleValue(f, value) || length == len(text) && index+1 < len(columns) {
			return false, length < 0
		}
		text = text[min(length+1, len(text)):]
	}
	return true, false
}

// isPlausibleValue reports whether a server can log value for f.
func isPlausibleValue(f field, value []byte) bool {
	if len(value) == 0 || string(value) == "-" {
		return true
	}
	number, err := fastfloat.Parse(string(value))
	isInteger := err == nil && number == math.Trunc(number)
	switch f {
	case statusField:
		return isInteger && number < 1000
	case bytesField, overheadBytesField:
		return isInteger
	case timeField:
		_, err := parseTime(nil, value)
		_, timeOfDayErr := time.Parse(time.TimeOnly, string(value))
		return err == nil || timeOfDayErr == nil
	case urlField:
		return err != nil && !requestLineEndPattern.Match(value)
	default:
		return true
	}
}

// mayContainSeparator reports whether a viewer can put the separator into the value of f.
func (p *Parser) mayContainSeparator(f field) bool {
	switch f {
	case unusedField, cmcdField:
		return true
	case urlField, queryField, hostField, tokenField:
		return p.separator != ' ' && p.separator != '\t'
	default:
		return false
	}
}

// cutColumn returns the first column of text, and its length with any quotation marks or brackets, or -1 if it is malformed.
// Only a time may contain the separator inside brackets, because no log escapes those.
func (p *Parser) cutColumn(text []byte, f field, style escapeStyle) (value []byte, length int) {
	endsAt := func(length int) bool { return length == len(text) || text[length] == p.separator }
	if style != literalQuotes && bytes.HasPrefix(text, []byte(`"`)) {
		if end := findClosingQuote(text, style); end > 0 && endsAt(end+1) {
			return text[1:end], end + 1
		}
		return nil, -1
	}
	if bytes.HasPrefix(text, []byte("[")) {
		if end := bytes.IndexByte(text, ']'); end > 0 && endsAt(end+1) &&
			(!p.mayContainSeparator(f) && bytes.IndexByte(text[:end], p.separator) < 0 || isCommonLogTime(text[1:end])) {
			return text[1:end], end + 1
		}
	}
	value, _ = cutAt(text, p.separator)
	length = len(value)
	if length >= 2 && value[0] == '"' && value[length-1] == '"' {
		value = value[1 : length-1]
	}
	return value, length
}

// hasUnclosedQuote reports whether column starts with a quotation mark that its last character does not close in both escape styles.
func hasUnclosedQuote(column []byte) bool {
	last := len(column) - 1
	return bytes.HasPrefix(column, []byte(`"`)) && (findClosingQuote(column, doubledQuotes) != last || findClosingQuote(column, backslashEscapes) != last)
}

// findClosingQuote returns the offset of the quotation mark that closes the one at the start of text, or -1.
func findClosingQuote(text []byte, style escapeStyle) int {
	for offset := 1; ; offset++ {
		length := bytes.IndexByte(text[offset:], '"')
		if length < 0 {
			return -1
		}
		offset += length
		switch {
		case style == backslashEscapes && (offset-len(bytes.TrimRight(text[:offset], `\`)))%2 == 1:
		case style == doubledQuotes && bytes.HasPrefix(text[offset+1:], []byte(`"`)):
			offset++
		default:
			return offset
		}
	}
}

func isCommonLogTime(text []byte) bool {
	_, err := time.Parse(commonLogTimeLayout, string(text))
	return err == nil
}
