package client

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
)

const validReply = `{"VERSION":1,"TTL":2,"RELOAD-URI":"https://a/v1/steer?state=s","PATHWAY-PRIORITY":["a","b"],"X-CEILING-KBPS":900,` +
	`"X-GRANT":[{"kbps":900,"until_ms":10},{"kbps":500,"until_ms":20}]}`

func TestEachBreachOfTheProtocolIsInvalid(t *testing.T) {
	require.NoError(t, new(Reply).Parse([]byte(validReply)))
	for valid, broken := range map[string]string{
		`"VERSION":1`: `"VERSION":2`, `"TTL":2`: `"TTL":1.5`, "https://a": "", "state=s": "state=", `"a","b"`: `"a","a"`,
		`["a","b"]`: "[]", `"kbps":500`: `"kbps":901`, `"until_ms":20`: `"until_ms":9`, "}]}": "}]",
	} {
		if err := new(Reply).Parse([]byte(strings.Replace(validReply, valid, broken, 1))); !errors.Is(err, ErrInvalidReply) {
			t.Errorf("a reply with %q in place of %q has the error %v", broken, valid, err)
		}
	}
}

func TestQuantilesRoundUp(t *testing.T) {
	h := Histogram{2: 99}
	h.Record(7100 * time.Microsecond)
	if actual := [2]int{h.FindQuantileMs(0.99), h.FindQuantileMs(1)}; actual != [2]int{2, 8} {
		t.Errorf("p99 and the maximum are %v, expected 2 and 8", actual)
	}
}

func FuzzScannerAcceptsExactlyJSON(f *testing.F) {
	for _, text := range []string{
		validReply, ` {"a" : [1, -2.5e3, true, false, null, {}, []]} `, `"\u00e9\n"`, `"\x"`, "\"\n\"", `"a`, `"\`, "01", "1.", "1e", "1 2",
		"12345678901234567890", "tru", "truee", "[1,]", "[1 2]", `{"a":1,}`, `{"a"}`, `{1:1}`, "{}\x00", "",
	} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		// encoding/json limits the depth, which a messageBuffer cannot reach.
		text = text[:min(len(text), len(messageBuffer{}))]
		scanner := &jsonScanner{rest: text}
		scanner.skipValue()
		scanner.requireEnd()
		if isValid := json.Valid([]byte(text)); isValid != (scanner.err == nil) {
			t.Errorf("json.Valid(%q) is %v, but the scanner's error is %v", text, isValid, scanner.err)
		}
	})
}
