// Package cdnlog reads the lines of a CDN's access log, in any config.LogFormat.
package cdnlog

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/valyala/fastjson"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/runtime/clock"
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
	requestIDField
	protocolField
)

// values holds the text of each field of one line, whether the log quotes it or not. That of a missing field is nil.
type values [len(config.LogFieldNames) + 1][]byte

// member is the start of a JSON member, up to its colon.
type member struct {
	prefix []byte
	field  field
}

// Parser reads one stream of lines.
type Parser struct {
	fieldByName map[string]field
	// isParentName has the dotted names of the JSON objects that contain a field.
	isParentName map[string]bool
	columns      []field
	// usedColumnCount is the number of columns up to the last one that has a field.
	usedColumnCount int
	// hasFixedColumns means that the format names the columns, so no line does.
	hasFixedColumns bool
	hasBytesField   bool
	hasQuoting      bool
	members         []member
	separator       byte
	json            fastjson.Parser
	values          values
	times           timeParser
}

// NewParser returns a parser of format, which must be valid.
func NewParser(format config.LogFormat) *Parser {
	p := &Parser{fieldByName: map[string]field{}, isParentName: map[string]bool{}, separator: cmp.Or(format.Separator, "\t")[0]}
	for index, name := range config.LogFieldNames {
		if source := format.Fields[name]; source != "" {
			p.fieldByName[source] = field(index + 1)
			for offset, character := range source {
				if character == '.' {
					p.isParentName[source[:offset]] = true
				}
			}
		}
	}
	p.setColumns(format.Columns)
	p.hasFixedColumns = len(format.Columns) > 0
	p.hasBytesField = format.Fields["bytes"] != ""
	p.hasQuoting = format.HasQuoting()
	if format.TimeZone != "" {
		p.times.location, _ = time.LoadLocation(format.TimeZone) // The format is valid.
	}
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

// TrimLine removes the white space around line, except for the separators of empty columns.
func (p *Parser) TrimLine(line []byte) []byte {
	if trimmed := bytes.TrimSpace(line); len(trimmed) == len(line) || len(trimmed) == 0 || len(p.columns) == 0 {
		return trimmed
	}
	return bytes.TrimFunc(line, func(character rune) bool { return unicode.IsSpace(character) && character != rune(p.separator) })
}

// ReadDirective reports whether line is a comment, and applies it if it names the columns. A row may also start with #.
func (p *Parser) ReadDirective(line []byte) bool {
	if line[0] != '#' || p.ParseLine(line, &Request{}) == nil {
		return false
	}
	if names, found := bytes.CutPrefix(line, []byte("#Fields:")); found && !p.hasFixedColumns {
		p.setColumns(strings.Fields(string(names)))
	}
	return true
}

// ParseLine reads a nonempty line into request, which is valid until line changes or the next one is read.
func (p *Parser) ParseLine(line []byte, request *Request) (err error) {
	p.values = values{}
	switch {
	case len(p.columns) > 0:
		err = p.splitColumns(line)
	case line[0] != '{':
		err = errors.New("expected a JSON object, because neither the format nor a #Fields line names any columns")
	case !p.scanFlatObject(line):
		err = p.parseObject(line)
	}
	if err != nil {
		return err
	}
	if err := p.values.convertTo(request); err != nil {
		return err
	}
	request.LacksBytes = p.hasBytesField && p.values[bytesField] == nil
	request.At, err = p.times.parseTime(p.values[dateField], p.values[timeField])
	request.HasCoarseTime = request.At%clock.Second == 0 && bytes.IndexByte(p.values[timeField], '.') < 0
	return err
}

// setValue treats a hyphen as empty, as all formats do.
func (p *Parser) setValue(f field, value []byte) {
	if string(value) == "-" {
		value = value[:0]
	}
	if f != unusedField {
		p.values[f] = value
	}
}

// parseObject reads any JSON object.
func (p *Parser) parseObject(line []byte) error {
	value, err := p.json.ParseBytes(line)
	if err != nil {
		return err
	}
	object, err := value.Object()
	p.readMembers(nil, object)
	return err
}

// readMembers reads an object whose members' names start with prefix.
func (p *Parser) readMembers(prefix []byte, object *fastjson.Object) {
	object.Visit(func(name []byte, member *fastjson.Value) {
		if len(prefix) > 0 {
			name = append(prefix, name...)
		}
		switch f := p.fieldByName[string(name)]; {
		case member.Type() == fastjson.TypeObject && p.isParentName[string(name)]:
			p.readMembers(slices.Concat(name, []byte(".")), member.GetObject())
		case f != unusedField && member.Type() == fastjson.TypeNumber:
			p.setValue(f, member.MarshalTo(nil))
		case f != unusedField:
			p.setValue(f, member.GetStringBytes())
		}
	})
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
