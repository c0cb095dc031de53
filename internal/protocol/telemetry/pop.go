package telemetry

import (
	"errors"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/promise"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// AdmissionWindow is the length of the sliding windows that a PoP's headroom limits.
	AdmissionWindow clock.Millis = promise.AdmissionWindowMs
	// MinValidFor is the lowest PopReport.ValidFor. Tokens could hardly land within a shorter lifetime.
	MinValidFor = 3 * clock.Second
	// MaxValidFor is the highest. A pop-agent's takeover lasts up to two lifetimes.
	MaxValidFor = clock.Minute
	// MaxReportAge is the age at which a PoP drops an undelivered report: every admission window that a periodic one covers
	// has ended, and later reports repeat the meter.
	MaxReportAge = 15 * clock.Second
)

// ErrAgentUnavailable means that a pop-agent cannot pass headroom on to the edges. A client treats it as no answer: it
// sends the reports again, and in time fails over to the standby.
var ErrAgentUnavailable = errors.New("the pop-agent is unavailable")

// PopReport is a PoP's advert and meter reading.
type PopReport struct {
	Pop topology.PopID
	// At is the time of the report on the PoP's clock.
	At clock.Millis
	// PreviousAt is the At of the PoP's previous advert, or 0 if unknown. It tells a pause from lost reports.
	PreviousAt clock.Millis
	// IsMeterOnly means that the report has no advert. Only At and the meter's fields are set.
	IsMeterOnly  bool
	CapacityKbps int64
	// LoadKbps is the mean over the last second or few.
	LoadKbps int64
	// Headroom is the number of new viewers that the PoP accepts in each admission window that the advert covers.
	Headroom int64
	// HeadroomKbps also limits the summed nominal bitrate of a window's arrivals. It is 0 if the report has no such
	// limit; a PoP with no bitrate to spare has a Headroom of 0.
	HeadroomKbps int64
	// ValidFor makes the advert an offer, which stands until At + ValidFor or until a later one takes effect, even if its answer is
	// lost. If it is 0, the advert covers the windows that start from At + 4 s until the next report's At + 4 s,
	// delivered or not.
	ValidFor clock.Millis
	// CumulativeBytes is the billing meter at MeteredAt. A restarted counter has a new MeterEpoch.
	CumulativeBytes int64
	MeterEpoch      uint64
	// CumulativeRequests belongs to the same meter, and is 0 if that counts no requests.
	CumulativeRequests int64
	// MeteredAt equals At for a live meter, is earlier for a delayed one, and is 0 if the report has no reading.
	MeteredAt clock.Millis
	// UseStandby gives Headroom to the PoP's standby agent. It is the same in every copy and retry of a report, so no
	// two agents grant from one report.
	UseStandby bool
}

// AdvertAck is a pop-agent's answer to a report. The zero value acknowledges nothing: the report had no lifetime, had
// expired or was overtaken, or another agent may still grant the PoP's headroom.
type AdvertAck struct {
	// EffectiveAt is the first window start that the offer covers. It never decreases from one offer to the next, and of
	// two offers with the same EffectiveAt, only the later takes effect.
	EffectiveAt clock.Millis
}
