package popreport

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/protocol/telemetry"
)

func postPopReports(reports string, handleReport ReportFunc) *httptest.ResponseRecorder {
	response := httptest.NewRecorder()
	request := httptest.NewRequest(http.MethodPost, Path, strings.NewReader(`{"reports": [`+reports+`]}`))
	NewHandler(handleReport).ServeHTTP(response, request)
	return response
}

func TestOffersAndMeterOnlyReportsAreDecodedAndAcknowledged(t *testing.T) {
	var received []telemetry.PopReport
	response := postPopReports(`
		{"pop": "a", "at_ms": 5, "cumulative_bytes": 7, "cumulative_requests": 3, "metered_at_ms": 2},
		{"pop": "a", "at_ms": 6, "capacity_kbps": 9, "load_kbps": 1, "headroom": 3, "headroom_kbps": 4, "valid_for_ms": 10000},
		{"pop": "a", "at_ms": 7, "capacity_kbps": 9, "load_kbps": 1, "headroom": 3, "headroom_kbps": 0},
		{"pop": "a", "at_ms": 8, "cumulative_bytes": 7, "valid_for_ms": 10000}`,
		func(_ string, report telemetry.PopReport) (telemetry.AdvertAck, error) {
			received = append(received, report)
			return telemetry.AdvertAck{EffectiveAt: report.ValidFor}, nil
		})
	expected := []telemetry.PopReport{
		{At: 5, IsMeterOnly: true, CumulativeBytes: 7, CumulativeRequests: 3, MeteredAt: 2},
		{At: 6, CapacityKbps: 9, LoadKbps: 1, Headroom: 3, HeadroomKbps: 4, ValidFor: 10000},
		{At: 7, CapacityKbps: 9, LoadKbps: 1},
	}
	if !slices.Equal(received, expected) {
		t.Errorf("the agent received %+v, expected %+v", received, expected)
	}
	for _, member := range []string{`"rejected":[{"index":3,`, `"acknowledged":[{"index":1,"effective_at_ms":10000}]`} {
		if !strings.Contains(response.Body.String(), member) {
			t.Errorf("the response %s lacks %s", response.Body, member)
		}
	}
}

func TestUnavailableAgentStillGetsEveryReport(t *testing.T) {
	const report = `{"pop": "a", "at_ms": 5, "cumulative_bytes": 7}`
	var receivedCount int
	response := postPopReports(report+","+report, func(string, telemetry.PopReport) (telemetry.AdvertAck, error) {
		receivedCount++
		return telemetry.AdvertAck{}, telemetry.ErrAgentUnavailable
	})
	if response.Code != http.StatusServiceUnavailable || receivedCount != 2 {
		t.Errorf("status %d after %d reports, expected 503 after 2", response.Code, receivedCount)
	}
}

func TestPopReportsAreValidatedOneByOne(t *testing.T) {
	var accepted []telemetry.PopReport
	handler := NewHandler(func(name string, report telemetry.PopReport) (telemetry.AdvertAck, error) {
		if name != "a" {
			return telemetry.AdvertAck{}, errors.New("unknown PoP")
		}
		accepted = append(accepted, report)
		return telemetry.AdvertAck{}, nil
	})
	response := httptest.NewRecorder()
	handler.ServeHTTP(response, httptest.NewRequest(http.MethodPost, Path, strings.NewReader(`{"reports": [
		{"pop": "a", "at_ms": 5, "capacity_kbps": 9, "load_kbps": 0, "headroom": 0},
		{"pop": "a", "at_ms": 6, "capacity_kbps": 9, "load_kbps": 1},
		{"pop": "a", "at_ms": 7, "capacity_kbps": 9, "load_kbps": 1, "headroom": -1},
		{"pop": "b", "at_ms": 8, "capacity_kbps": 9, "load_kbps": 1, "headroom": 2},
		{"pop": "a", "at_ms": 8, "capacity_kbps": 9, "load_kbps": 1, "headroom": 2, "cumulative_bytes": 0, "metered_at_ms": 9},
		{"pop": "a", "at_ms": 8, "previous_at_ms": 8, "capacity_kbps": 9, "load_kbps": 1, "headroom": 2},
		{"pop": "a", "at_ms": 9, "previous_at_ms": 5, "capacity_kbps": 9, "load_kbps": 1, "headroom": 2, "cumulative_bytes": 0, "meter_epoch": 3}]}`)))
	var decoded popResponse
	if err := json.Unmarshal(response.Body.Bytes(), &decoded); err != nil {
		t.Fatal(err)
	}
	var rejectedIndexes []int
	for _, rejected := range decoded.Rejected {
		rejectedIndexes = append(rejectedIndexes, rejected.Index)
	}
	expected := []telemetry.PopReport{{At: 5, CapacityKbps: 9}, {At: 9, PreviousAt: 5, CapacityKbps: 9, LoadKbps: 1, Headroom: 2, MeterEpoch: 3, MeteredAt: 9}}
	if !slices.Equal(accepted, expected) || !slices.Equal(rejectedIndexes, []int{1, 2, 3, 4, 5}) {
		t.Errorf("accepted %+v and rejected %+v", accepted, decoded.Rejected)
	}
}

func TestMalformedPopRequestsAreRefused(t *testing.T) {
	handler := NewHandler(func(string, telemetry.PopReport) (telemetry.AdvertAck, error) {
		t.Error("the pop-agent received a report of a malformed request")
		return telemetry.AdvertAck{}, nil
	})
	const report = `{"pop":"a","at_ms":5,"capacity_kbps":9,"load_kbps":0,"headroom":0}`
	for body, expected := range map[string]int{
		`{"reports":[` + report + `,{"head_room":1}]}`:                              http.StatusBadRequest,
		`{"reports":[` + report:                                                     http.StatusBadRequest,
		`{"reports":[` + strings.Repeat(report+",", MaxReportCount) + report + `]}`: http.StatusRequestEntityTooLarge,
		`{"reports":[` + strings.Repeat(" ", maxPopBodyBytes) + report + `]}`:       http.StatusRequestEntityTooLarge,
	} {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodPost, Path, strings.NewReader(body)))
		if response.Code != expected {
			t.Errorf("body %.100s: status %d, expected %d", body, response.Code, expected)
		}
	}
}
