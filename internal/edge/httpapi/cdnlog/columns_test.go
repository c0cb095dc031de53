package cdnlog

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	trueTime      = 1_799_377_000 * clock.Second
	trueByteCount = 5
)

func newColumnFormat(separator, columns string) config.LogFormat {
	return config.LogFormat{
		Separator: separator, Columns: strings.Fields(columns),
		Fields: map[string]string{"time": "ts", "url": "uri", "status": "code", "bytes": "size"},
	}
}

// generateViewerText returns text that resembles the columns of a row.
func generateViewerText(random *rand.Rand, separator string) (text string) {
	pieces := []string{
		separator, separator, `"`, `\`, "[", "]", "#Fields:", "{", "x", "[1799377001]",
		strings.Join([]string{"", "1799377001", "/s/forged/a", "200", "2000000000", ""}, separator),
		strings.Join([]string{"", "200", "2000000000", ""}, separator),
	}
	for range random.IntN(6) {
		text += pieces[random.IntN(len(pieces))]
	}
	return text
}

func TestViewerTextNeverShiftsColumns(t *testing.T) {
	nginx, _ := (&config.Deployment{}).FindLogFormat("nginx")
	combined := "192.0.2.7 - %s [" + trueTime.Time().Format(commonLogTimeLayout) + `] "GET /s/token/%s HTTP/1.1" 200 5 "%s" "%[1]s"`
	const csv = `"%s",1799377000,"/s/token/%s",200,5,"%s"`
	hexadecimal := strings.NewReplacer(`"`, `\x22`, `\`, `\x5C`, "\t", `\x09`)
	backslashes := strings.NewReplacer(`"`, `\"`, `\`, `\\`)
	for name, test := range map[string]struct {
		format  config.LogFormat
		layout  string
		escaper *strings.Replacer
		// isAmbiguous means that two requests can have one text, so a line may be invalid.
		isAmbiguous bool
	}{
		"nginx":                      {nginx, combined, hexadecimal, false},
		"Apache":                     {nginx, combined, backslashes, false},
		"combined as custom":         {newColumnFormat(" ", "client - user ts uri code size referer agent"), combined, hexadecimal, false},
		"CSV":                        {newColumnFormat(",", "agent ts uri code size referer"), csv, strings.NewReplacer(`"`, `""`), false},
		"CSV with backslashes":       {newColumnFormat(",", "agent ts uri code size referer"), csv, backslashes, false},
		"tabs without quoting":       {newColumnFormat("\t", "agent ts uri code size referer"), "%s\t1799377000\t/s/token/%s\t200\t5\t%s", strings.NewReplacer("\t", "%09"), false},
		"commas without quoting":     {newColumnFormat(",", "agent ts uri code size referer"), "%s,1799377000,/s/token/%s,200,5,%s", hexadecimal, true},
		"commas, unnamed columns":    {newColumnFormat(",", "agent ts uri code size"), "%s,1799377000,/s/token/%s,200,5,0.042,%s", hexadecimal, true},
		"tabs, final separator":      {newColumnFormat("\t", "ts agent uri code size -"), "1799377000\t%s\t/s/token/%.0s\t200\t5\t%.0s", hexadecimal, false},
		"tabs, raw quotes":           {newColumnFormat("\t", "agent ts uri code size referer"), "%s\t1799377000\t/s/token/%.0s\t200\t5\t%s", strings.NewReplacer(), true},
		"escaped tabs, raw quotes":   {newColumnFormat("\t", "ts agent uri code size duration -"), "1799377000\t%s\t/s/token/%s\t200\t5\t0.042\t%.0s", strings.NewReplacer("\t", "%09"), false},
		"escaped commas, raw quotes": {newColumnFormat(",", "ts agent uri code size duration"), "1799377000,%s,/s/token/%s,200,5,0.042%.0s", strings.NewReplacer(",", "%2C"), false},
		"tabs with quoting":          {newColumnFormat("\t", "agent ts uri code size referer"), strings.ReplaceAll(csv, ",", "\t"), strings.NewReplacer(`"`, `""`), true},
		"CSV, unnamed columns":       {newColumnFormat(",", "agent ts uri code size"), csv, strings.NewReplacer(`"`, `""`), true},
		"spaces, unnamed columns":    {newColumnFormat(" ", "user ts uri code size"), `%s 1799377000 "GET /s/token/%s" 200 5 "%s"`, hexadecimal, true},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		parser := NewParser(test.format)
		for range 20_000 {
			generate := func() string { return test.escaper.Replace(generateViewerText(random, test.format.Separator)) }
			line := parser.TrimLine(fmt.Appendf(nil, test.layout, generate(), generate(), generate()))
			var request Request
			isDirective := parser.ReadDirective(line)
			err := parser.ParseLine(line, &request)
			isCorrect := err == nil && !isDirective && request.At == trueTime && request.ByteCount == trueByteCount && string(request.Token) == "token"
			if !isCorrect && (err == nil || !test.isAmbiguous) {
				t.Errorf("%s: line %s gives time %d, token %q, %d bytes and error %v", name, line, request.At, request.Token, request.ByteCount, err)
				break
			}
		}
	}
}

func TestOrdinaryRowsWithQuotedColumnsAreRead(t *testing.T) {
	const request = `"GET /s/token/a HTTP/1.1" 200 5`
	const unnamed = ` "-" "Mozilla/5.0 (X11)"`
	timestamp := "[" + trueTime.Time().Format(commonLogTimeLayout) + "] "
	for columns, line := range map[string]string{
		"addresses site ts uri code size":    `"192.0.2.1, 192.0.2.2" east ` + timestamp + request,
		"site client ts uri code size - -":   `"east" 192.0.2.1 ` + timestamp + request + unnamed,
		"site - user ts uri code size - -":   `east "-" "-" ` + timestamp + request + unnamed,
		"client - user ts uri code size - -": `192.0.2.1 "-" "-" ` + timestamp + request + unnamed,
		"ts client site uri code size - -":   timestamp + "192.0.2.1 east " + request + unnamed,
	} {
		format := newColumnFormat(" ", columns)
		format.Fields["pop"] = "site"
		var request Request
		err := NewParser(format).ParseLine([]byte(line), &request)
		if err != nil || request.ByteCount != trueByteCount || string(request.Pop) != "east" && strings.Contains(columns, "site") {
			t.Errorf("line %s gives the PoP %q, %d bytes and error %v", line, request.Pop, request.ByteCount, err)
		}
	}
}

func TestRowsAreReadOrRefusedWithTheCause(t *testing.T) {
	for _, test := range []struct{ separator, columns, line, expected string }{
		{"\t", "client ts uri size query", "\t1799377000\t/s/token/a\t5\t", "5"},
		{"\t", "ts uri size", "1799377000\t/s/token/a\t5\tunnamed", "5"},
		{"\t", "ts uri size", "1799377000\t/s/token/a\t3000000000", "3000000000"},
		{"\t", "ts uri size", "1799377000\t/s/token/a\t-", "0"},
		{"\t", "ts uri size", "1799377000\t/s/token/a\tHit", `bytes "Hit" is not a number from 0 to 274877906944`},
		{"\t", "ts uri size", "1799377000\t/s/token/a\tNaN", `bytes "NaN" is not a number from 0 to 274877906944`},
		{" ", "local ts uri size", "[08/Jan/2027:02:56:40 +0000] 1799377000 /s/token/a 5", "5"},
		{"\t", "ts uri size", "1799377000\t/s/token/a\t5\tx\r1799377000\t/s/token/b\t5\tx", "the row has a carriage return; lines must end with a line feed"},
		{",", "ts client uri code size", "1799377000,::1,/s/token/a,200,1000,42", "found 6 columns separated by ',', expected 5"},
		{",", "ts client uri code size", `1799377000,"::1","/s/token/a",200,1000,42`, "1000"},
		{"\t", "ts client uri code size -", "1799377000\t::1\t/s/token/a\t404\t153\t", "153"},
		{",", "ts uri size", "1799377000, /s/token/a, 5", "5"},
		{" ", "ts uri size", `"[08/Jan/2027:02:56:40 +0000]" "GET /s/token/a HTTP/1.1" "5"`, "5"},
		{"\t", "ts uri code size - - - -", "\"1799377000\"\t\"/s/token/a\"\t\"200\"\t\"1000\"\t\"0.012\"\t\"HIT\"\t\"443\"\t\"1500\"", "1000"},
		{"\t", "ts uri code size", "1799377000\t\"/s/token/a\"\"\t200\t2000000000\t\"\t200\t5", "found 7 columns separated by '\\t', expected 4"},
		{"\t", "ts uri code size", "1799377000\t\"/s/token/a\\\"\t200\t2000000000\t\"\t200\t5", "found 7 columns separated by '\\t', expected 4"},
		{",", "ts uri code size", "1799377000,/s/token/a,200,2000000000,200,5,0.042", "found 7 columns separated by ',', expected 4"},
		{"\t", "ts agent uri size referer", "1799377000\t\"\t/s/token/a\t5\t\"\t/s/forged/a\t2000000000\t-", "found 8 columns separated by '\\t', expected 5"},
		{" ", "ts uri code size", `1799377000 "GET 200 2000000000 x"y" 200 5`, "found 7 columns separated by ' ', expected 4"},
		{",", "ts uri size", "1799377000,/s/token/a,2000000000,5", "found 4 columns separated by ',', expected 3"},
	} {
		parser := NewParser(newColumnFormat(test.separator, test.columns))
		var request Request
		err := parser.ParseLine(parser.TrimLine([]byte(test.line)), &request)
		actual := fmt.Sprint(request.ByteCount)
		if err != nil {
			actual = strings.TrimSuffix(err.Error(), "; name every column in the format")
		}
		if actual != test.expected {
			t.Errorf("line %q gives %s, expected %s", test.line, actual, test.expected)
		}
	}
}

// A server that quotes its columns writes the same row for a request of 2,000,000,000 bytes with the referer "-".
func TestViewerQuotesShiftNoColumnOfALogThatEscapesNoComma(t *testing.T) {
	const agent, referer = `"`, `",/s/forged/a,2000000000,-`
	var request Request
	format := newColumnFormat(",", "ts agent uri size referer")
	format.EscapesQuotes = new(false)
	err := NewParser(format).ParseLine([]byte("1799377000,"+agent+",/s/token/a,5,"+referer), &request)
	if err == nil {
		t.Errorf("a response of %d bytes counts as %d, with the error %v", trueByteCount, request.ByteCount, err)
	}
}

func TestViewerQuotesShiftNoColumnOfALogThatEscapesNothing(t *testing.T) {
	timestamp := "[" + trueTime.Time().Format(commonLogTimeLayout) + "]"
	for _, test := range []struct{ separator, columns, layout string }{
		{",", "ts agent uri code size referer", "1799377000,%s,/s/token/%s,200,5,%s"},
		{",", "agent ts uri code size", "%s,1799377000,/s/token/%s,200,5,0.042,%s"},
		{",", "ts uri agent cookie code size referer", "1799377000,/s/token/a,%s,%s,200,5,%s"},
		{",", "agent ts uri code size referer", `"%s",1799377000,"/s/token/%s",200,5,"%s"`},
		{" ", "ts agent uri code size referer", "1799377000 %s /s/token/%.0s 200 5 %s"},
		{" ", "client - user ts uri code size", "192.0.2.7 - %s " + timestamp + ` "GET /s/token/%s HTTP/1.1" 200 5 "%s"`},
	} {
		random := rand.New(rand.NewPCG(1, 2))
		format := newColumnFormat(test.separator, test.columns)
		format.EscapesQuotes = new(false)
		parser := NewParser(format)
		generate := func() string { return generateViewerText(random, test.separator) }
		for range 100_000 {
			line := parser.TrimLine(fmt.Appendf(nil, test.layout, generate(), generate(), generate()))
			var request Request
			if parser.ParseLine(line, &request) == nil && (request.At != trueTime || request.ByteCount != trueByteCount) {
				t.Errorf("line %s gives time %d and %d bytes", line, request.At, request.ByteCount)
				break
			}
		}
	}
}

func TestOrdinaryQuotedRowsNeedNoDeclarationOfEscapes(t *testing.T) {
	const agent = `"Mozilla/5.0 (Linux; Android 10; K) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/120.0.0.0"`
	timestamp := "[" + trueTime.Time().Format(commonLogTimeLayout) + "]"
	for _, test := range []struct{ separator, columns, line string }{
		{",", "ts uri agent referer code size", "1799377000,/s/token/a," + agent + ",-,200,5"},
		{",", "ts agent uri code size duration", "1799377000," + agent + `,"/s/token/a?CMCD=bl=900,br=600",200,5,42`},
		{",", "ts code size uri agent", `"1799377000","200","5","/s/token/a",` + agent},
		{" ", "client - user ts uri code size", "192.0.2.7 - - " + timestamp + ` "GET /s/token/a HTTP/1.1" 200 5 "-" ` + agent + ` "-" 0.042`},
	} {
		var request Request
		if err := NewParser(newColumnFormat(test.separator, test.columns)).ParseLine([]byte(test.line), &request); err != nil || request.ByteCount != trueByteCount {
			t.Errorf("line %s gives %d bytes and error %v", test.line, request.ByteCount, err)
		}
	}
}

func TestRowIsReadIfItsUnusedColumnsResembleTheUsedOnes(t *testing.T) {
	format := newColumnFormat("\t", "ts agent authority uri code size referer - -")
	format.Fields["host"] = "authority"
	line := strings.ReplaceAll(`1799377000 "Mozilla/5.0" "b.example" "/s/token/a" 200 1000 "https://referer.example/" 200 5`, " ", "\t")
	var request Request
	if err := NewParser(format).ParseLine([]byte(line), &request); err != nil || request.ByteCount != 1000 {
		t.Errorf("the row gives %d bytes and error %v, expected 1000", request.ByteCount, err)
	}
}
