package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

type capture struct {
	Case, Server, Method, Target, Body string
	Status                             int
	Headers                            map[string]string
	TimestampMs                        clock.Millis `json:"timestamp_ms"`
	Expected                           observation
}

var capturedOrigin = regexp.MustCompile(`http://127\.0\.0\.1:\d+`)

func loadCaptures(t testing.TB) (captures []capture) {
	data, err := os.ReadFile("testdata/captures.jsonl")
	if err != nil {
		t.Fatal(err)
	}
	for line := range bytes.Lines(data) {
		var c capture
		if err := json.Unmarshal(line, &c); err != nil {
			t.Fatal(err)
		}
		captures = append(captures, c)
	}
	return captures
}

func (c *capture) listHeaders() (pairs []string) {
	for name, value := range c.Headers {
		pairs = append(pairs, name, value)
	}
	return pairs
}

// TestCapturedRequests replays each request of real players, those to a CDN as lines of its log.
func TestCapturedRequests(t *testing.T) {
	for index, c := range loadCaptures(t) {
		t.Run(fmt.Sprintf("line %d: %s", index+1, c.Case), func(t *testing.T) {
			f := startFixture(t, new(cmp.Or(c.TimestampMs, startTime)-4*interval), false)
			if c.Method == http.MethodOptions {
				checkPreflight(t, f, c)
				return
			}
			v := f.startPlaying(map[string]topology.PopID{"cdn-a": popA, "cdn-b": popB}[c.Expected.Path])
			_, parameters, _ := strings.Cut(c.Target, "?")
			switch c.Server {
			case "steering":
				v.expectReport(parameters, c.Expected.String(), c.listHeaders()...)
			case "collector":
				// The captured CDN was on a loopback address.
				body := capturedOrigin.ReplaceAllString(c.Body, "https://"+strings.TrimPrefix(c.Expected.Path, "cdn-")+".example")
				v.postCMCD(body, c.listHeaders()...)
				v.expectReport("", c.Expected.String())
			default:
				members := []string{strings.TrimPrefix(parameters, "CMCD=")}
				for _, value := range c.Headers {
					members = append(members, value)
				}
				expectEqual(t, "result", f.postLog("", v.buildLogLine(c.Server, c.Status, strings.Join(members, ","))), logResult{Accepted: 1})
				v.expectReport("", c.Expected.String())
			}
			expectEqual(t, "bad key count", readCounter(f.server.metrics.badKeys), 0)
		})
	}
}

func checkPreflight(t *testing.T, f *fixture, c capture) {
	path := SteerPath
	if c.Server == "collector" {
		path = CMCDPath
	}
	response := f.send(http.MethodOptions, path, "", c.listHeaders()...)
	expectEqual(t, "status", response.Code, http.StatusNoContent)
	expectEqual(t, "allowed origin", response.Header().Get("Access-Control-Allow-Origin"), "*")
	allowed := strings.ToLower(response.Header().Get("Access-Control-Allow-Headers") + ", " + response.Header().Get("Access-Control-Allow-Methods"))
	for name := range strings.SplitSeq(c.Headers["access-control-request-headers"]+","+c.Headers["access-control-request-method"], ",") {
		if !strings.Contains(allowed, strings.ToLower(name)) {
			t.Errorf("the preflight response allows %q, expected also %q", allowed, name)
		}
	}
}
