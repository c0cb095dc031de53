package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const vendorFormats = `
log_formats:
  - {name: flat, fields: {time: ts, url: uri, bytes: size}}
  - {name: nested, fields: {time: ts, url: http.request.uri, bytes: http.size}}
  - {name: pipes, separator: "|", columns: [ts, size, uri, location], fields: {time: ts, url: uri, bytes: size}}`

func startDeclaredViewer(t *testing.T) *viewer {
	v := newFixture(t).startPlaying(popA)
	v.editDeployment("{name: cdn-a,", "{name: cdn-a, capacity_kbps: 1000000, headroom: 100,", "replica_count: 1", "replica_count: 1"+vendorFormats)
	return v
}

// expandBody replaces OBJECT by a line of the format flat, and URL, TOKEN and NOW by values of v.
func (v *viewer) expandBody(body string) string {
	return strings.NewReplacer("URL", "https://A.example:443/s/"+v.token+"/1.m4s", "TOKEN", v.token, "NOW", fmt.Sprint(int64(*v.now))).
		Replace(strings.ReplaceAll(body, "OBJECT", `{"ts":NOW,"uri":"URL","size":7}`))
}

func TestEachLayoutOfABodyCountsItsBytes(t *testing.T) {
	const akamai = `{"reqTimeSec":NOW,"reqHost":"a.example","reqPath":"s/TOKEN/1.m4s",`
	for _, test := range []struct{ format, body string }{
		{"flat", "OBJECT"},
		{"flat", "[OBJECT]"},
		{"flat", "\ufeff [\r\n  OBJECT\r\n]\r\n[]\n[OBJECT]"},
		{"flat", "[" + strings.Repeat("OBJECT,", 10_000) + "OBJECT]"},
		{"flat", "{\n  \"ts\": NOW,\n  \"uri\": \"URL\",\n  \"size\": 7\n}\n"},
		{"nested", `{"ts":NOW,"http":{"request":{"uri":"URL"},"size":"7","cache":{"size":1}},"size":2}`},
		{"nested", `{"ts":NOW,"http.request":{"uri":"URL"},"http.size":7}`},
		{"pipes", "NOW|7|URL|AMS"},
		{"akamai", akamai + `"bytes":"5","overheadBytes":"2","proto":"HTTPS/1.1"}`},
		{"akamai", akamai + `"bytes":"7","overheadBytes":"2","proto":"HTTP/2"}`},
	} {
		v := startDeclaredViewer(t)
		expectEqual(t, "first error", v.postLog("format="+test.format, v.expandBody(test.body)).FirstError, "")
		expectEqual(t, fmt.Sprintf("bytes of %.100q", test.body), v.sumLoggedBytes(popA), 7*int64(max(1, strings.Count(test.body, "OBJECT"))))
	}
}

func TestBodyWithoutAUsableLineIsRefusedWithTheCause(t *testing.T) {
	for body, cause := range map[string]string{
		`{"ts":NOW,"http":{"uri":"URL"},"size":7}`:              "no playback token",
		`{"ts":NOW,"uri":"/s/TOKEN/1.m4s","size":7}`:            "no pop, host or absolute URL",
		`{"ts":NOW,"uri":"http://c.example/s/TOKEN/","size":7}`: `host "c.example"`,
		`{"ts":NOW,"uri":"URL","length":7}`:                     "no field for its bytes",
		`{"ts":1000000000,"uri":"URL","size":7}`:                "2001-09-09T01:46:40Z is in a budget window that has closed",
		`{"ts":4000000000,"uri":"URL","size":7}`:                "not begun",
		"[OBJECT":                                               "unexpected",
		"[OBJECT,":                                              "read the body",
		"[OBJECT]OBJECT":                                        "another type of value",
	} {
		v := startDeclaredViewer(t)
		response := v.sendAs(pki.LogStream, http.MethodPost, CDNLogsPath+"?format=flat", v.expandBody(body))
		if response.Code != http.StatusBadRequest || !strings.Contains(response.Body.String(), cause) || v.sumLoggedBytes(popA) != 0 {
			t.Errorf("body %s gets %d %s and counts %d bytes, expected 400 with %q", body, response.Code, response.Body, v.sumLoggedBytes(popA), cause)
		}
	}
}

func TestReplyCountsTheLinesOfClosedWindows(t *testing.T) {
	v := startDeclaredViewer(t)
	at := *v.now - 48*clock.Hour
	body := v.expandBody(fmt.Sprintf("OBJECT\n"+`{"ts":%d,"uri":"URL","size":9}`, at))
	expectEqual(t, "result", v.postLog("format=flat", body), logResult{Accepted: 1, Stale: 1, Uncounted: 1,
		FirstError: "the time " + at.Time().UTC().Format(time.RFC3339) + " is in a budget window that has closed or not begun"})
}

func TestFastlyChallengeNeedsNoToken(t *testing.T) {
	expectEqual(t, "body", newFixture(t).send(http.MethodGet, "/.well-known/fastly/logging/challenge", "").Body.String(), "*\n")
}

// CloudFront can deliver a standard log this late.
func TestLineThatIsADayLateCounts(t *testing.T) {
	v := startDeclaredViewer(t)
	response := v.sendAs(pki.LogStream, http.MethodPost, CDNLogsPath+"?format=flat", v.expandBody(fmt.Sprintf(`{"ts":%d,"uri":"URL","size":7}`, *v.now-24*clock.Hour)))
	expectEqual(t, "status", response.Code, http.StatusOK)
	expectEqual(t, "logged bytes", v.sumLoggedBytes(popA), 7)
}
