// Package popreport is the HTTP interface through which PoPs report to a pop-agent: its JSON format, handler and client.
package popreport

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// Path accepts a POST of PoP reports in JSON.
	Path = "/v1/pop-reports"
	// MaxReportCount is the largest number of PoP reports in one request.
	MaxReportCount = 1024

	maxPopBodyBytes = 1 << 20
)

// popReport is the JSON form of telemetry.PopReport. The required numbers are pointers, because absent is not zero.
type popReport struct {
	Pop                string       `json:"pop"`
	AtMs               clock.Millis `json:"at_ms"`
	PreviousAtMs       clock.Millis `json:"previous_at_ms,omitempty"`
	CapacityKbps       *int64       `json:"capacity_kbps,omitempty"`
	LoadKbps           *int64       `json:"load_kbps,omitempty"`
	Headroom           *int64       `json:"headroom,omitempty"`
	HeadroomKbps       *int64       `json:"headroom_kbps,omitempty"`
	ValidForMs         clock.Millis `json:"valid_for_ms,omitempty"`
	CumulativeBytes    *int64       `json:"cumulative_bytes,omitempty"`
	CumulativeRequests int64        `json:"cumulative_requests,omitempty"`
	MeterEpoch         uint64       `json:"meter_epoch,omitempty"`
	MeteredAtMs        clock.Millis `json:"metered_at_ms,omitempty"`
	UseStandby         bool         `json:"use_standby,omitempty"`
}

type popRequest struct {
	Reports []popReport `json:"reports"`
}

type popResponse struct {
	Rejected     []rejection       `json:"rejected"`
	Acknowledged []acknowledgement `json:"acknowledged,omitempty"`
}

// acknowledgement is the JSON form of telemetry.AdvertAck.
type acknowledgement struct {
	Index         int          `json:"index"`
	EffectiveAtMs clock.Millis `json:"effective_at_ms"`
}

// rejection is final: a client does not send the report again.
type rejection struct {
	Index int    `json:"index"`
	Error string `json:"error"`
}

// ReportFunc takes the report of the PoP named popName. The report's Pop field is not set.
type ReportFunc func(popName string, report telemetry.PopReport) (telemetry.AdvertAck, error)

// NewHandler returns the handler of POST Path. It does not check credentials.
func NewHandler(handleReport ReportFunc) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var decoded popRequest
		decoder := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxPopBodyBytes))
		decoder.DisallowUnknownFields()
		err := decoder.Decode(&decoded)
		if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); isTooLarge || len(decoded.Reports) > MaxReportCount {
			problem := fmt.Sprintf("a request may have at most %d reports and %d bytes", MaxReportCount, maxPopBodyBytes)
			http.Error(writer, problem, http.StatusRequestEntityTooLarge)
			return
		}
		if err != nil {
			http.Error(writer, "decode the body: "+err.Error(), http.StatusBadRequest)
			return
		}
		response, err := handlePopReports(decoded.Reports, handleReport)
		if err != nil {
			// A new connection may reach the process that has replaced this one.
			writer.Header().Set("Connection", "close")
			http.Error(writer, err.Error(), http.StatusServiceUnavailable)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(response)
	})
}

// handlePopReports passes on all of reports, even if the agent is unavailable for some.
func handlePopReports(reports []popReport, handleReport ReportFunc) (response popResponse, unavailableErr error) {
	response.Rejected = []rejection{}
	for index, received := range reports {
		var ack telemetry.AdvertAck
		report, err := received.convert()
		if err == nil {
			ack, err = handleReport(received.Pop, report)
		}
		switch {
		case errors.Is(err, telemetry.ErrAgentUnavailable):
			unavailableErr = err
		case err != nil:
			response.Rejected = append(response.Rejected, rejection{Index: index, Error: err.Error()})
		case ack.EffectiveAt != 0:
			response.Acknowledged = append(response.Acknowledged, acknowledgement{Index: index, EffectiveAtMs: ack.EffectiveAt})
		}
	}
	return response, unavailableErr
}

func encodePopReport(name string, report telemetry.PopReport) popReport {
	encoded := popReport{Pop: name, AtMs: report.At}
	if !report.IsMeterOnly {
		encoded = popReport{
			Pop: name, AtMs: report.At, PreviousAtMs: report.PreviousAt, ValidForMs: report.ValidFor, UseStandby: report.UseStandby,
			CapacityKbps: &report.CapacityKbps, LoadKbps: &report.LoadKbps, Headroom: &report.Headroom,
		}
	}
	if report.HeadroomKbps != 0 {
		encoded.HeadroomKbps = &report.HeadroomKbps
	}
	if report.MeteredAt != 0 {
		encoded.CumulativeBytes = &report.CumulativeBytes
		encoded.CumulativeRequests = report.CumulativeRequests
		encoded.MeterEpoch = report.MeterEpoch
		encoded.MeteredAtMs = report.MeteredAt
	}
	return encoded
}

func (r *popReport) convert() (telemetry.PopReport, error) {
	report := telemetry.PopReport{At: r.AtMs, PreviousAt: r.PreviousAtMs, ValidFor: r.ValidForMs, UseStandby: r.UseStandby}
	hasAdvertField := cmp.Or(r.CapacityKbps, r.LoadKbps, r.Headroom, r.HeadroomKbps) != nil || r.ValidForMs != 0
	switch {
	case r.AtMs > 0 && !hasAdvertField && r.CumulativeBytes != nil:
		report.IsMeterOnly = true
	case r.AtMs <= 0 || r.CapacityKbps == nil || r.LoadKbps == nil || r.Headroom == nil:
		return telemetry.PopReport{}, errors.New("at_ms, capacity_kbps, load_kbps and headroom are required, or else only at_ms and the meter")
	default:
		report.CapacityKbps = *r.CapacityKbps
		report.LoadKbps = *r.LoadKbps
		report.Headroom = *r.Headroom
	}
	if r.HeadroomKbps != nil {
		report.HeadroomKbps = *r.HeadroomKbps
	}
	if r.CumulativeBytes != nil {
		report.CumulativeBytes = *r.CumulativeBytes
		report.CumulativeRequests = r.CumulativeRequests
		report.MeterEpoch = r.MeterEpoch
		report.MeteredAt = cmp.Or(r.MeteredAtMs, r.AtMs)
	}
	if min(report.CapacityKbps, report.LoadKbps, report.Headroom, report.HeadroomKbps, report.CumulativeBytes, r.CumulativeRequests) < 0 ||
		min(report.MeteredAt, report.PreviousAt) < 0 {
		return telemetry.PopReport{}, errors.New("no number may be negative")
	}
	if r.HeadroomKbps != nil && *r.HeadroomKbps == 0 {
		report.Headroom = 0
	}
	if report.PreviousAt >= report.At {
		return telemetry.PopReport{}, fmt.Errorf("previous_at_ms %d is not before at_ms %d", report.PreviousAt, report.At)
	}
	if report.MeteredAt > report.At {
		return telemetry.PopReport{}, fmt.Errorf("metered_at_ms %d is after at_ms %d", report.MeteredAt, report.At)
	}
	return report, nil
}
