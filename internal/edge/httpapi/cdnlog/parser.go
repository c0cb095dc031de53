// Package cdnlog reads the lines of a CDN's access log, in any config.LogFormat.
package cdnlog

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"strings"

	"github.com/valyala/fastjson"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
)

// field is a position in config.LogFieldNames, counted from 1.
type field uint8

const (
	unusedField field = iota
	timeField
	dateField
	tokenField
	urlField
	queryField
	cmcdField
	popField
	hostField
	statusField
	bytesField
	overheadBytesField
	kbpsField
	refusalField
)

// values holds the text of each field of one line, whether the log quotes it or not.
type values [len(config.LogFieldNames) + 1][]byte

// member is the start of a JSON member, up to its colon.
type member struct {
	prefix []byte
	field  field
}

// Parser reads one stream of lines.
type Parser struct {
	fieldByName map[string]field
	columns     []field
	// usedColumnCount is the number of columns up to the last one that has a field.
	usedColumnCount int
	members         []member
	separator       byte
	json            fastjson.Parser
	values          values
	times           timeCache
}

// NewParser returns a parser of format, which must be valid.
func NewParser(format config.LogFormat) *Parser {
	p := &Parser{fieldByName: map[string]field{}, separator: cmp.Or(format.Separator, "\t")[0]}
	for index, name := range config.LogFieldNames {
		if source := format.Fields[name]; source != "" {
			p.fieldByName[source] = field(index + 1)
		}
	}
	p.setColumns(format.Columns)
	return p
}

func (p *Parser) setColumns(names []string) {
	p.columns = nil
	p.usedColumnCount = 0
	for _, name := range names {
		p.columns = append(p.columns, p.fieldByName[name])
		if p.fieldByName[name] != unusedField {
			p.usedColumnCount = len(p.columns)
		}
	}
}

// ReadDirective reports whether line is a comment, and applies it if it names the columns.
func (p *Parser) ReadDirective(line []byte) bool {
	if names, found := bytes.CutPrefix(line, []byte("#Fields:")); found {
		p.setColumns(strings.Fields(string(names)))
	}
	return line[0] == '#'
}

// ParseLine reads a nonempty line into request, which is valid until line changes or the next one is read.
func (p *Parser) ParseLine(line []byte, request *Request) (err error) {
	p.values = values{}
	if line[0] != '{' {
		err = p.splitColumns(line)
	} else if !p.scanFlatObject(line) {
		err = p.parseObject(line)
	}
	if err != nil {
		return err
	}
	p.values.convertTo(request)
	request.At, err = p.times.parseTime(p.values[dateField], p.values[timeField])
	return err
}

// setValue treats a hyphen as absent, as all formats do.
func (p *Parser) setValue(f field, value []byte) {
	if f != unusedField && string(value) != "-" {
		p.values[f] = value
	}
}

// splitColumns only counts the columns after the last used one, and ignores those after the last named one.
func (p *Parser) splitColumns(line []byte) error {
	if len(p.columns) == 0 {
		return errors.New("expected a JSON object, because neither the format nor a #Fields line names any columns")
	}
	foundCount := 0
	start := 0
	for ; foundCount < p.usedColumnCount && start <= len(line); foundCount++ {
		value, length := cutColumn(line[start:], p.separator)
		p.setValue(p.columns[foundCount], value)
		start += length + 1
	}
	if start <= len(line) {
		foundCount += 1 + bytes.Count(line[start:], []byte{p.separator})
	}
	if foundCount < len(p.columns) {
		return fmt.Errorf("found %d columns separated by %q, expected %d", foundCount, p.separator, len(p.columns))
	}
	return nil
}

// closingByOpening maps the characters that can enclose a column.
var closingByOpening = [256]byte{'"': '"', '[': ']'}

// cutColumn returns the first column of line, and its length with any quotation marks or brackets. Inside those, it may
// contain the separator.
func cutColumn(line []byte, separator byte) (value []byte, length int) {
	if len(line) >= 2 && closingByOpening[line[0]] != 0 {
		closing := closingByOpening[line[0]]
		if index := bytes.Index(line[1:], []byte{closing, separator}); index >= 0 {
			return line[1 : index+1], index + 2
		}
		if last := len(line) - 1; line[last] == closing {
			return line[1:last], len(line)
		}
	}
	if index := bytes.IndexByte(line, separator); index >= 0 {
		return line[:index], index
	}
	return line, len(line)
}

// parseObject reads any JSON object.
func (p *Parser) parseObject(line []byte) error {
	value, err := p.json.ParseBytes(line)
	if err != nil {
		return err
	}
	object, err := value.Object()
	object.Visit(func(key []byte, member *fastjson.Value) {
		f := p.fieldByName[string(key)]
		if f != unusedField && member.Type() == fastjson.TypeNumber {
			p.setValue(f, member.MarshalTo(nil))
		} else if f != unusedField {
			p.setValue(f, member.GetStringBytes())
		}
	})
	return err
}

// scanFlatObject reads the usual line in place: an object of unsigned decimals and strings without escape sequences,
// with at most one space after a colon or comma. It returns false for anything else, which parseObject must then read.
func (p *Parser) scanFlatObject(line []byte) bool {
	last := len(line) - 1
	if last < 1 || line[0] != '{' || line[last] != '}' || bytes.IndexByte(line, '\\') >= 0 {
		return false
	}
	memberCount := 0
	// Each loop below stops at the closing brace.
	for index := 1; line[index] == '"'; {
		found := p.findMember(memberCount, line[index:])
		if found == nil {
			return false
		}
		f := found.field
		memberCount++
		start := skipSpace(line, index+len(found.prefix))
		end := start
		if line[start] == '"' {
			length := bytes.IndexByte(line[start+1:], '"')
			if length < 0 {
				return false
			}
			end += length + 2
			p.setValue(f, line[start+1:end-1])
		} else {
			for line[end]-'0' <= 9 || line[end] == '.' {
				end++
			}
			p.setValue(f, line[start:end])
		}
		if end == start || line[end] != ',' {
			return end > start && end == last
		}
		index = skipSpace(line, end+1)
	}
	return false
}

// findMember returns the member that starts text, or nil. It is usually the one at the same position of the previous line.
func (p *Parser) findMember(position int, text []byte) *member {
	if position < len(p.members) && bytes.HasPrefix(text, p.members[position].prefix) {
		return &p.members[position]
	}
	key, rest, _ := bytes.Cut(text[1:], []byte(`"`))
	if !bytes.HasPrefix(rest, []byte(":")) {
		return nil
	}
	p.members = sliceutil.Extend(p.members, position+1)
	found := &p.members[position]
	found.prefix = append(found.prefix[:0], text[:len(text)-len(rest)+1]...)
	found.field = p.fieldByName[string(key)]
	return found
}

func skipSpace(line []byte, index int) int {
	if line[index] == ' ' {
		return index + 1
	}
	return index
}
