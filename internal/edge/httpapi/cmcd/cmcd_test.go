package cmcd

import (
	"bytes"
	"fmt"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"testing"
)

func parseText(text string) (record Record) {
	record.Parse([]byte(text))
	return record
}

func TestParse(t *testing.T) {
	for text, expected := range map[string]Record{
		`bl=5900,br=1532,bs,su=?0,ot=v`: {BufferMs: 5900, BitrateKbps: 1532, ObjectType: []byte("v"), Fields: HasBuffer | HasBitrate | Starved, KeyCount: 5},
		`bl=(5400;a 3500;v),mtp=(9;a)`:  {BufferMs: 3500, Fields: HasBuffer, KeyCount: 2},
		`bl=0`:                          {Fields: HasBuffer, KeyCount: 1},
		` bl=1.9 , ,bl=2.5,` + "\r":     {BufferMs: 2, Fields: HasBuffer, KeyCount: 2},
		`sid="a,bl=1\"",ec=("a b" "c")`: {SessionID: []byte(`a,bl=1\"`), ErrorCount: 2, KeyCount: 2},
		`com.example-Note="x",future`:   {KeyCount: 2},
		`sta="r",ts=1799377343068`:      {State: []byte("r"), TimestampMs: 1799377343068, Fields: HasTimestamp, KeyCount: 2},
	} {
		if actual := parseText(text); !reflect.DeepEqual(actual, expected) {
			t.Errorf("Parse(%q) = %+v, expected %+v", text, actual, expected)
		}
	}
}

func TestBadKeyIsDroppedAndCountedAndTheRestIsKept(t *testing.T) {
	for _, member := range []string{
		"mtp=NaN", "mtp=", "mtp", "mtp=(1", "mtp=(1 x)", `mtp="1"`, "mtp=99999999999999999999999", "=5", "m tp=5", "sta=5", "bs=2",
		"sid=unquoted", `cid="unterminated`, `cid="a"b`, `sid="` + strings.Repeat("x", 200) + `"`, "rc=1000", "%zz", "\x00\xff",
	} {
		expected := Record{BufferMs: 1, BitrateKbps: 2, SessionID: []byte("s"), Fields: HasBuffer | HasBitrate, KeyCount: 3, BadKeyCount: 1}
		if actual := parseText("bl=1," + member + `,br=2,sid="s"`); !reflect.DeepEqual(actual, expected) {
			t.Errorf("the record with member %q is %+v, expected %+v", member, actual, expected)
		}
	}
}

func TestParseJSON(t *testing.T) {
	records, err := ParseJSON([]byte(ByteOrderMark + ` {"bl": [1500], "bs": true, "ot": "v", "mtp": null, "ec": ["a", "b"]}`))
	expected := []Record{{BufferMs: 1500, ObjectType: []byte("v"), ErrorCount: 2, Fields: HasBuffer | Starved, KeyCount: 4, BadKeyCount: 1}}
	if err != nil || !reflect.DeepEqual(slices.Collect(records), expected) {
		t.Errorf("ParseJSON returned error %v, expected %+v", err, expected)
	}
	if _, err := ParseJSON([]byte("[5]")); err == nil {
		t.Error("ParseJSON accepted an array of numbers")
	}
}

// FuzzParse checks that no text hides a member that follows it, and that the query mode agrees with plain text.
func FuzzParse(f *testing.F) {
	f.Add(`bl=(3500;v 5400;a),bs,cid="a\"b",ec=("27"),sta=p,ts=1799377433627`)
	f.Fuzz(func(t *testing.T, text string) {
		text += ",rc=418"
		plain := parseText(text)
		if plain.ResponseCode != 418 {
			t.Errorf("Parse(%q) lost the last member", text)
		}
		for _, encoded := range []string{url.QueryEscape(text), url.QueryEscape(url.QueryEscape(text))} {
			var decoded Record
			decoded.ParseQueryValue([]byte(encoded))
			if !reflect.DeepEqual(decoded, plain) && len(trimLogPrefix([]byte(text))) == len(text) {
				t.Errorf("ParseQueryValue(%q) = %+v, expected %+v", encoded, decoded, plain)
			}
		}
	})
}

// FuzzSimpleMembers checks that parseSimpleMembers changes no result of cutMember.
func FuzzSimpleMembers(f *testing.F) {
	for _, text := range []string{`bl=1,,sid="a,\b",ot=v`, `sid="a\",bl=1"`, `sid="\\",bl=1`, `sid=""`, `sid="`, `sid="a"b,bl=`, `bl=1 ,br=2"`, `=1`} {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		var expected Record
		for remaining := trimLeadingSeparators(text); len(remaining) > 0; {
			key, value, rest, wellFormed := cutMember(remaining)
			expected.addMember(key, value, wellFormed)
			remaining = trimLeadingSeparators(rest)
		}
		if actual := parseText(string(text)); !reflect.DeepEqual(actual, expected) {
			t.Errorf("Parse(%q) = %+v, expected %+v", text, actual, expected)
		}
	})
}

func FuzzDecodePercent(f *testing.F) {
	f.Add("bl%3d1+%2C%4")
	f.Add("a%3D1%2Cb%3D2%2Cc%3D%22a+value-of-several-words%22%2Cd%3D%25%2541")
	f.Fuzz(func(t *testing.T, text string) {
		actual := DecodePercent([]byte(text))
		if expected, err := url.QueryUnescape(text); err == nil && string(actual) != expected {
			t.Errorf("DecodePercent(%q) = %q, expected %q", text, actual, expected)
		}
	})
}

func BenchmarkParseQueryValue(b *testing.B) {
	encoded := []byte(url.QueryEscape(`bl=6000,br=1532,cid="match-1",d=2000,dl=6000,mtp=61900,nor="s2-7.m4s",ot=v,rtp=7700,sf=h,` +
		`sid="6e2fb550-c457-41e9-bb97-0800200c9a66",st=v`))
	buffer := bytes.Clone(encoded)
	for b.Loop() {
		var record Record
		copy(buffer, encoded)
		record.ParseQueryValue(buffer)
	}
}

// BenchmarkParseUnbalancedQuotes shows that the time per byte does not grow with the length of malformed input.
func BenchmarkParseUnbalancedQuotes(b *testing.B) {
	for _, length := range []int{1 << 10, 1 << 16} {
		for _, unit := range []string{`a=\",`, `a="x,`, `ec=(\" `} {
			text := []byte(strings.Repeat(unit, length/len(unit)))
			b.Run(fmt.Sprint(unit, length), func(b *testing.B) {
				b.SetBytes(int64(len(text)))
				for b.Loop() {
					new(Record).Parse(text)
				}
			})
		}
	}
}
