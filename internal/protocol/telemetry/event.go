package telemetry

import (
	"encoding/binary"
	"math"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// EventSize is the length of a packed Event in bytes.
	EventSize = 16
	// EventTimeUnit is the unit of the times in an Event.
	EventTimeUnit clock.Millis = 50
	// EventBitrateUnit is the unit of Event.Bitrate in kbit/s.
	EventBitrateUnit = 5

	// A RateCode is the exponent and the top rateCodeMantissaBits of a float32, counted from 2^4 kbit/s.
	rateCodeMantissaBits = 4
	rateCodeShift        = 23 - rateCodeMantissaBits
	rateCodeOrigin       = (127 + 4) << rateCodeMantissaBits
)

// EventFlags are the conditions that a report showed.
type EventFlags uint8

// RateSampleLength is how long the download rate of a new session counts as a sample of its path.
const RateSampleLength = 14 * clock.Second

// The event flags.
const (
	EventStalled EventFlags = 1 << iota
	EventError
	// EventJoined marks the first measured report of a session that the edge admitted.
	EventJoined
	// EventSelected marks a session that has changed path, or has kept it for over RateSampleLength. Its own throughput
	// may be the cause of either, which would bias an estimate of the path's throughput.
	EventSelected
	// EventImpaired means that the edge finds the link between the session's ISP and provider impaired.
	EventImpaired
	// EventSlow means that the last download was far slower than the session's usual one.
	EventSlow
)

// RateCode is a download rate on a logarithmic scale with 16 steps per octave. 0 means absent.
type RateCode uint8

// EncodeRate returns the code of kbps, clamped to the range of 17 kbit/s to 1 Gbit/s.
func EncodeRate(kbps uint32) RateCode {
	return RateCode(min(max(int(math.Float32bits(float32(kbps))>>rateCodeShift)-rateCodeOrigin, 1), math.MaxUint8))
}

// Kbps returns the middle of the rates that have the code c.
func (c RateCode) Kbps() float32 {
	return math.Float32frombits((uint32(c)+rateCodeOrigin)<<rateCodeShift | 1<<(rateCodeShift-1))
}

// Event is the part of a report that the aggregators need.
type Event struct {
	// CohortIndex is Topology.IndexInRegion of the cohort.
	CohortIndex uint16
	Pop         topology.PopID
	// Bitrate is 0 if absent.
	Bitrate uint16
	// Age is the time from the measurement to EventBatch.BaseMs, rounded up.
	Age uint8
	// Weight is the viewer time that the report stands for.
	Weight uint8
	// Rate is the session's usual download rate on its path.
	Rate  RateCode
	Flags EventFlags
	// Reach is the nominal bitrate that the session would play with no ceiling.
	Reach RateCode
	Kind  player.Kind
	// Buffer is rounded up, and is 0 if absent.
	Buffer uint16
	// SegmentSize is the code of the last segment's size in kbit, and DownloadTime the time that it took.
	SegmentSize  RateCode
	DownloadTime uint8
}

// AppendEvent appends the packed form of event to data.
func AppendEvent(data []byte, event *Event) []byte {
	data = binary.LittleEndian.AppendUint64(data, uint64(event.CohortIndex)|uint64(event.Pop)<<16|uint64(event.Bitrate)<<32|
		uint64(event.Age)<<48|uint64(event.Weight)<<56)
	return binary.LittleEndian.AppendUint64(data, uint64(event.Rate)|uint64(event.Flags)<<8|uint64(event.Reach)<<16|
		uint64(event.Kind)<<24|uint64(event.Buffer)<<32|uint64(event.SegmentSize)<<48|uint64(event.DownloadTime)<<56)
}

// Decode sets e from the first EventSize bytes of data.
func (e *Event) Decode(data []byte) {
	data = data[:EventSize]
	e.CohortIndex = binary.LittleEndian.Uint16(data)
	e.Pop = topology.PopID(binary.LittleEndian.Uint16(data[2:]))
	e.Bitrate = binary.LittleEndian.Uint16(data[4:])
	e.Age = data[6]
	e.Weight = data[7]
	e.Rate = RateCode(data[8])
	e.Flags = EventFlags(data[9])
	e.Reach = RateCode(data[10])
	e.Kind = player.Kind(data[11])
	e.Buffer = binary.LittleEndian.Uint16(data[12:])
	e.SegmentSize = RateCode(data[14])
	e.DownloadTime = data[15]
}

// GetWindowLength returns how long an aggregator keeps an event after its arrival. Two report intervals let every
// session appear in every window despite jitter.
func GetWindowLength(player *config.Player) clock.Millis {
	return min(max(2*clock.FromDuration(player.ReportInterval), 2*clock.Second), MaxWindow-2*clock.Second)
}
