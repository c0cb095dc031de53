package cdnlog

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"
)

// A viewer controls the text of some columns, and can put separators there. Each one adds a column, so a row is read only
// if it has exactly the named columns, or if no unquoted text of a viewer precedes a column that is used.

const commonLogTimeLayout = "02/Jan/2006:15:04:05 -0700"

// requestIDPattern matches nginx's $request_id, or any identifier with a label. A bare number may be a size or a duration.
var requestIDPattern = regexp.MustCompile(`^(?:[0-9a-f]{32}|request_id=\w[\w-]*)$`)

// escapeStyle is how a quoted column holds a quotation mark.
type escapeStyle int

const (
	doubledQuotes escapeStyle = iota
	backslashEscapes
	// literalQuotes means that no quotation mark encloses a separator.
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
	case !p.hasQuoting:
		return p.splitQuoted(line, 0, literalQuotes)
	}
	if index, offset := p.findCommonLogTime(line); index > 0 {
		return p.splitCommonLogRow(line, index, offset)
	}
	return p.splitInEitherStyle(line)
}

// splitAtEverySeparator reads a row in which no column contains the separator.
func (p *Parser) splitAtEverySeparator(line []byte) {
	for _, f := range p.columns[:p.usedColumnCount] {
		var column []byte
		column, line = cutAt(line, p.separator)
		p.setColumn(f, column)
	}
}

// setColumn removes the spaces, quotation marks and brackets around column.
func (p *Parser) setColumn(f field, column []byte) {
	if f == unusedField {
		return
	}
	column = bytes.TrimSpace(column)
	for _, pair := range [...]string{`""`, "[]"} {
		if last := len(column) - 1; last > 0 && column[0] == pair[0] && column[last] == pair[1] {
			column = column[1:last]
		}
	}
	p.setValue(f, column)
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

// splitCommonLogRow takes the results of findCommonLogTime. The row may end with a request identifier.
func (p *Parser) splitCommonLogRow(line []byte, timeIndex, timeOffset int) error {
	// The column before the time is the user name, which has the rest.
	for index, column := range bytes.SplitN(line[:timeOffset-1], []byte{' '}, timeIndex) {
		p.setColumn(p.columns[index], column)
	}
	if last := line[bytes.LastIndexByte(line, ' ')+1:]; !bytes.HasSuffix(last, []byte(`"`)) && requestIDPattern.Match(last) {
		p.setValue(requestIDField, last)
	}
	return p.splitQuoted(line[timeOffset:], timeIndex, backslashEscapes)
}

// splitInEitherStyle reads a row with quoted columns in the escape style that fits it.
func (p *Parser) splitInEitherStyle(line []byte) error {
	if !bytes.Contains(line, []byte(`\"`)) {
		return p.splitQuoted(line, 0, doubledQuotes)
	}
	isDoubled, isBackslashed := p.isWellFormed(line, doubledQuotes), p.isWellFormed(line, backslashEscapes)
	err := p.splitQuoted(line, 0, doubledQuotes)
	if isDoubled && !isBackslashed {
		return err
	}
	first := p.values
	switch otherErr := p.splitQuoted(line, 0, backslashEscapes); {
	case err != nil || isBackslashed && !isDoubled:
		return otherErr
	case otherErr == nil && !slices.EqualFunc(first[:], p.values[:], bytes.Equal):
		return errors.New("the columns depend on whether a backslash escapes a quotation mark")
	}
	p.values = first
	return nil
}

// isWellFormed reports whether every quotation mark of line is part of a quoted column.
func (p *Parser) isWellFormed(line []byte, style escapeStyle) bool {
	for start := 0; start < len(line); {
		column, isEnclosed := p.cutColumn(line[start:], style)
		if !isEnclosed && bytes.IndexByte(column, '"') >= 0 {
			return false
		}
		start += len(column) + 1
	}
	return true
}

// splitQuoted reads the columns from firstIndex on.
func (p *Parser) splitQuoted(text []byte, firstIndex int, style escapeStyle) error {
	mayBeShifted := false
	index := firstIndex
	for start := 0; start <= len(text) && (index < len(p.columns) || mayBeShifted); index++ {
		column, isEnclosed := p.cutColumn(text[start:], style)
		if index < p.usedColumnCount {
			f := p.columns[index]
			p.setColumn(f, column)
			canShift := !isEnclosed && (p.mayContainSeparator(f) || bytes.IndexByte(column, '"') >= 0)
			mayBeShifted = mayBeShifted || canShift && index+1 < p.usedColumnCount
		}
		start += len(column) + 1
	}
	if index != len(p.columns) {
		return p.newColumnCountError(index)
	}
	return nil
}

func (p *Parser) newColumnCountError(count int) error {
	advice := ""
	if count > len(p.columns) {
		advice = "; name every column in the format"
	}
	return fmt.Errorf("found %d columns separated by %q, expected %d%s", count, p.separator, len(p.columns), advice)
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

// cutColumn returns the first column of text, with any quotation marks or brackets. Brackets enclose only a time, because no
// log escapes them.
func (p *Parser) cutColumn(text []byte, style escapeStyle) (column []byte, isEnclosed bool) {
	end := -1
	if style != literalQuotes && bytes.HasPrefix(text, []byte(`"`)) {
		end = findClosingQuote(text, style)
	} else if last := len(commonLogTimeLayout) + 1; len(text) > last && text[0] == '[' && text[last] == ']' && isCommonLogTime(text[1:last]) {
		end = last
	}
	if end > 0 && (end+1 == len(text) || text[end+1] == p.separator) {
		return text[:end+1], true
	}
	column, _ = cutAt(text, p.separator)
	return column, false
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
