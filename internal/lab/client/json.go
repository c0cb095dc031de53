package client

import (
	"encoding/json"
	"fmt"
	"strings"
)

// jsonScanner decodes and validates JSON in one pass. After an error, its methods consume nothing.
type jsonScanner struct {
	// rest is the text that has not been read.
	rest string
	err  error
}

func (s *jsonScanner) fail(expected string) {
	if s.err == nil {
		s.err = fmt.Errorf("expected %s at %.20q", expected, s.rest)
	}
	s.rest = ""
}

// peekByte returns the next byte that is not white space, or 0 at the end.
func (s *jsonScanner) peekByte() byte {
	for ; s.rest != ""; s.rest = s.rest[1:] {
		if next := s.rest[0]; next > ' ' || next != ' ' && next != '\n' && next != '\r' && next != '\t' {
			return next
		}
	}
	return 0
}

func (s *jsonScanner) skipByte(expected byte) (isFound bool) {
	if s.peekByte() != expected {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

func (s *jsonScanner) requireByte(expected byte) {
	if !s.skipByte(expected) {
		s.fail(string(expected))
	}
}

func (s *jsonScanner) requireEnd() {
	if s.peekByte(); s.rest != "" {
		s.fail("the end")
	}
}

// readArray calls readElement at each element.
func (s *jsonScanner) readArray(readElement func()) {
	if s.requireByte('['); s.skipByte(']') {
		return
	}
	for readElement(); s.skipByte(','); {
		readElement()
	}
	s.requireByte(']')
}

// readObject calls readValue at the value of each member.
func (s *jsonScanner) readObject(readValue func(name string)) {
	if s.requireByte('{'); s.skipByte('}') {
		return
	}
	for hasMember := true; hasMember; hasMember = s.skipByte(',') {
		name := s.readString()
		s.requireByte(':')
		readValue(name)
	}
	s.requireByte('}')
}

func (s *jsonScanner) readString() string {
	s.requireByte('"')
	rest, hasEscape := s.rest, false
	for index := 0; index < len(rest) && rest[index] >= ' '; index++ {
		switch rest[index] {
		case '\\':
			hasEscape = true
			index++
		case '"':
			s.rest = rest[index+1:]
			if hasEscape {
				return s.unescapeString(rest[:index])
			}
			return rest[:index]
		}
	}
	s.fail("the end of a string")
	return ""
}

func (s *jsonScanner) unescapeString(escaped string) (text string) {
	if json.Unmarshal([]byte(`"`+escaped+`"`), &text) != nil {
		s.fail("valid escape sequences in the previous string")
	}
	return text
}

// findInteger returns the unsigned integer at the start of the next value, and its length, which is 0 if there is none.
func (s *jsonScanner) findInteger() (value int64, length int) {
	const maxDigitCount = 18
	s.peekByte()
	rest := s.rest
	for ; length < min(len(rest), maxDigitCount) && rest[length]-'0' <= 9; length++ {
		value = 10*value + int64(rest[length]-'0')
	}
	if length > 1 && rest[0] == '0' || length < len(rest) && (rest[length] == '.' || rest[length]|' ' == 'e' || rest[length]-'0' <= 9) {
		return 0, 0
	}
	return value, length
}

func (s *jsonScanner) readInteger() int64 {
	value, length := s.findInteger()
	if length == 0 {
		s.fail("an unsigned integer")
	}
	s.rest = s.rest[length:]
	return value
}

// readLiteral returns the text of a number, true, false or null.
func (s *jsonScanner) readLiteral() (text string) {
	_, length := s.findInteger()
	isValid := length > 0
	if !isValid {
		length = len(s.rest) - len(strings.TrimLeft(s.rest, "+-.0123456789Eaeflnrstu"))
	}
	text = s.rest[:length]
	if !isValid && text != "true" && !json.Valid([]byte(text)) {
		s.fail("a value")
		return ""
	}
	s.rest = s.rest[length:]
	return text
}

func (s *jsonScanner) skipValue() {
	switch s.peekByte() {
	case '{':
		s.readObject(func(string) { s.skipValue() })
	case '[':
		s.readArray(s.skipValue)
	case '"':
		s.readString()
	default:
		s.readLiteral()
	}
}
