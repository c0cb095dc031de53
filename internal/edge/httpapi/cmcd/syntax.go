package cmcd

import "bytes"

// implicitTrue is the value of a member that has only a key.
var implicitTrue = []byte("?1")

// Parse adds the comma-separated members of text to r. A repeated key replaces the earlier value.
func (r *Record) Parse(text []byte) {
	for {
		text = trimLeadingSeparators(r.parseSimpleMembers(text, 0))
		if len(text) == 0 {
			return
		}
		var key, value []byte
		var wellFormed bool
		key, value, text, wellFormed = cutMember(text)
		r.addMember(key, value, wellFormed)
	}
}

// parseSimpleMembers adds the leading members of the form key, key=word or key="string" that have no space around them
// and nothing to decode in the string, and returns the rest of text. Words consist of key characters, which include numbers.
// text has been percent-encoded encodingCount times, which in such members affects only the delimiters.
func (r *Record) parseSimpleMembers(text []byte, encodingCount int) []byte {
	for {
		keyEnd := skipKeyCharacters(text, 0)
		if keyEnd == 0 {
			return text
		}
		value := implicitTrue
		isString := false
		delimiter, next := readDelimiter(text, keyEnd, encodingCount)
		if delimiter == '=' {
			end := skipKeyCharacters(text, next)
			value = text[next:end]
			delimiter, next = readDelimiter(text, end, encodingCount)
		}
		if len(value) == 0 {
			start := next
			end := skipStringCharacters(text, start)
			closing, afterString := readDelimiter(text, end, encodingCount)
			if delimiter != '"' || closing != '"' {
				return text
			}
			isString = true
			value = text[start-1 : end+1]
			delimiter, next = readDelimiter(text, afterString, encodingCount)
		}
		if delimiter != ',' {
			return text
		}
		if isString && encodingCount > 0 {
			value[0] = '"'
			value[len(value)-1] = '"'
		}
		r.addMember(text[:keyEnd], value, true)
		text = text[next:]
	}
}

// readDelimiter returns the decoded character at index, and the index after it. The end of text reads as a comma.
func readDelimiter(text []byte, index, encodingCount int) (character byte, next int) {
	if uint(index) >= uint(len(text)) {
		return ',', index
	}
	// Each further encoding replaces the percent sign by %25.
	next = index + 1 + 2*encodingCount
	if text[index] == '%' && encodingCount > 0 && next <= len(text) && (encodingCount == 1 || string(text[index+1:index+3]) == "25") {
		high := hexValues[text[next-2]]
		low := hexValues[text[next-1]]
		if high|low < 16 {
			return high<<4 | low, next
		}
	}
	return text[index], index + 1
}

// isStringDelimiter marks the characters that end a string, or need decoding.
var isStringDelimiter = [256]bool{'"': true, '\\': true, '%': true, '+': true}

func skipStringCharacters(text []byte, index int) int {
	for uint(index) < uint(len(text)) && !isStringDelimiter[text[index]] {
		index++
	}
	return index
}

func skipKeyCharacters(text []byte, index int) int {
	for uint(index) < uint(len(text)) && isKeyCharacter[text[index]] {
		index++
	}
	return index
}

func (r *Record) addMember(key, value []byte, wellFormed bool) {
	if wellFormed && r.setMember(key, value) {
		r.KeyCount++
	} else {
		r.BadKeyCount++
	}
}

func isSpace(character byte) bool { return character == ' ' || character == '\t' || character == '\r' }

func trimLeadingSeparators(text []byte) []byte {
	for len(text) > 0 && (text[0] == ',' || isSpace(text[0])) {
		text = text[1:]
	}
	return text
}

// isKeyCharacter includes upper case, which custom keys use although structured fields forbid it.
var isKeyCharacter = func() (table [256]bool) {
	for _, character := range "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-.*" {
		table[character] = true
	}
	return table
}()

// cutMember splits off the first member of text, which starts with no separator. It always consumes input.
func cutMember(text []byte) (key, value, rest []byte, wellFormed bool) {
	keyLength := skipKeyCharacters(text, 0)
	length, quotesBalanced := findUnquoted(text[keyLength:], ',')
	key = text[:keyLength]
	value = text[keyLength : keyLength+length]
	rest = text[keyLength+length:]
	for len(value) > 0 && isSpace(value[len(value)-1]) {
		value = value[:len(value)-1]
	}
	if len(value) == 0 {
		return key, implicitTrue, rest, keyLength > 0
	}
	return key, value[1:], rest, keyLength > 0 && quotesBalanced && value[0] == '=' && len(value) > 1
}

// findUnquoted returns the index of the first delimiter outside strings, or len(text). A quotation mark that opens no
// well-formed string is an ordinary character, so that one broken string does not consume the members after it.
func findUnquoted(text []byte, delimiter byte) (index int, quotesBalanced bool) {
	quotesBalanced = true
	for ; index < len(text) && text[index] != delimiter; index++ {
		if text[index] == '"' && quotesBalanced {
			// An escaped quotation mark starts no scan, so every scan ends at the start of the next, and time is linear.
			length := 0
			if index == 0 || text[index-1] != '\\' {
				length = measureString(text[index:])
			}
			quotesBalanced = length > 0
			index += max(length-1, 0)
		}
	}
	return index, quotesBalanced
}

// measureString returns the length of the string that starts text, including both quotation marks, or 0 if it is
// unterminated or is followed by something that cannot follow a value.
func measureString(text []byte) int {
	for index := 1; index < len(text); index++ {
		switch text[index] {
		case '\\':
			index++
		case '"':
			if index+1 < len(text) && !isValueTerminator(text[index+1]) {
				return 0
			}
			return index + 1
		}
	}
	return 0
}

func isValueTerminator(character byte) bool {
	return character == ',' || character == ')' || character == ';' || isSpace(character)
}

func unquote(value []byte) (content []byte, isString bool) {
	if len(value) < 2 || value[0] != '"' || value[len(value)-1] != '"' {
		return nil, false
	}
	return value[1 : len(value)-1], true
}

// unwrapList returns the items of an inner list. A bare item is a list of one, as version 1 and Shaka Player write it.
func unwrapList(value []byte) (items []byte, valid bool) {
	if len(value) == 0 || value[0] != '(' {
		return value, len(value) > 0
	}
	if value[len(value)-1] != ')' {
		return nil, false
	}
	return value[1 : len(value)-1], true
}

// cutItem splits off the first of the space-separated items. The item is empty at the end of the list.
func cutItem(items []byte) (item, rest []byte) {
	for len(items) > 0 && items[0] == ' ' {
		items = items[1:]
	}
	length, _ := findUnquoted(items, ' ')
	return items[:length], items[length:]
}

// selectVideoValue returns the number that is tagged as video or muxed, or else the first untagged one.
func selectVideoValue(value []byte, limit int64) (selected int64, found, valid bool) {
	if number, isNumber := parseNumber(value, limit); isNumber {
		return number, true, true
	}
	items, valid := unwrapList(value)
	foundTagged := false
	for item, rest := cutItem(items); len(item) > 0; item, rest = cutItem(rest) {
		digits, tag, _ := bytes.Cut(item, []byte(";"))
		number, isNumber := parseNumber(digits, limit)
		isVideo := string(tag) == "v" || string(tag) == "av"
		switch {
		case !isNumber:
			return 0, false, false
		case isVideo && !foundTagged, len(tag) == 0 && !found:
			selected = number
			found = true
			foundTagged = isVideo
		}
	}
	return selected, found, valid
}

// parseNumber parses a decimal in [0, limit] and discards its fraction. NaN, Infinity and exponents are invalid.
func parseNumber(text []byte, limit int64) (number int64, valid bool) {
	inFraction := false
	for index, character := range text {
		switch {
		case character == '.' && index > 0 && !inFraction:
			inFraction = true
		case character < '0' || character > '9':
			return 0, false
		case !inFraction:
			number = number*10 + int64(character-'0')
			if number > limit {
				return 0, false
			}
		}
	}
	return number, len(text) > 0
}
