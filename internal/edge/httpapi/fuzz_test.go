package httpapi

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/pki"
)

func checkReportBounds(t *testing.T, edge *scriptedEdge) {
	for _, report := range slices.Concat(edge.reports, edge.measurements) {
		if report.ThroughputKbps > maxThroughputKbps || report.Flags&player.Leaving != 0 ||
			report.Flags&player.HasBitrate != 0 && !slices.Contains([]uint32{200, 600, 1500}, report.BitrateKbps) {
			t.Errorf("report %+v is out of bounds", report)
		}
	}
}

// FuzzSteer checks that a session gets a valid manifest whatever its player adds to the request.
func FuzzSteer(f *testing.F) {
	for _, c := range loadCaptures(f) {
		if _, parameters, _ := strings.Cut(c.Target, "?"); c.Server == "steering" {
			f.Add(parameters, c.Headers["cmcd-request"])
		}
	}
	f.Fuzz(func(t *testing.T, parameters, header string) {
		if len(parameters) > maxQueryBytes/2 || strings.ContainsFunc(parameters, func(r rune) bool { return r <= ' ' || r >= 0x7f }) {
			t.Skip("net/http or the query limit refuses the request")
		}
		fixture := startFixture(t, new(startTime), true)
		fixture.startPlaying(popA).poll(parameters, "CMCD-Request", header)
		checkReportBounds(t, fixture.edge)
	})
}

func FuzzCollector(f *testing.F) {
	for _, c := range loadCaptures(f) {
		if c.Body != "" {
			f.Add(c.Body, false)
		}
	}
	f.Add(`[{"bl":[1,2],"ec":["a"],"ts":5}]`, true)
	f.Fuzz(func(t *testing.T, body string, isJSON bool) {
		v := newFixture(t).startPlaying(popA)
		v.postCMCD(body[:min(len(body), maxCMCDBodyBytes)], "Content-Type", map[bool]string{true: "application/json"}[isJSON])
		v.poll("")
		checkReportBounds(t, v.edge)
	})
}

func FuzzCDNLog(f *testing.F) {
	const billedLine = `{"time":1799377008,"pop":"cdn-a","token":"TOKEN","status":"200","bytes":1000}` + "\n"
	f.Add(billedLine)
	f.Add(billedLine + "not a log line")
	f.Add("not a log line")
	f.Add(`{"time":1799377008,"pop":"cdn-a","token":"TOKEN","status":"200","cmcd":"bl%3D1,br=(5;v),sid=\"a\""}`)
	f.Fuzz(func(t *testing.T, body string) {
		v := newFixture(t).startPlaying(popA)
		response := httptest.NewRecorder()
		v.server.handleCDNLogs(response, httptest.NewRequest(http.MethodPost, CDNLogsPath, strings.NewReader(strings.ReplaceAll(body, "TOKEN", v.token))), pki.Scope{})
		if response.Code != http.StatusOK && response.Code != http.StatusBadRequest && response.Code != http.StatusRequestEntityTooLarge {
			t.Errorf("status is %d, expected 200, 400 or 413", response.Code)
		}
		if response.Code != http.StatusOK && v.edge.logs.GetVersion() != 0 {
			t.Errorf("status is %d, but the body counted as spend: %+v", response.Code, v.edge.lastLine)
		}
		v.poll("")
		checkReportBounds(t, v.edge)
	})
}
