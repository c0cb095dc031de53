package batchapi

import (
	"encoding/binary"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// ReportsPath accepts a POST of packed reports, and answers with one packed directive for each.
	ReportsPath = "/v1/reports"
	// MaxBatchReports is the largest number of reports in one request.
	MaxBatchReports = 8192

	packedContentType = "application/vnd.steer.packed.v1"
	reportSize        = 58
	directiveSize     = 25
	// directFlags are the flags that have the same bits in a packed record.
	directFlags = player.HasSegment - 1
	resumingBit = 128
	// timeBits lasts until the year 2109.
	timeBits = 63 - player.ClockIDBits
)

var littleEndian = binary.LittleEndian

// packTime puts the clock above the time, so that a client echoes both as one value, and can subtract the two times of
// a directive.
func packTime(instant clock.Millis, id player.ClockID) uint64 {
	return uint64(id)<<timeBits | uint64(instant)
}

func unpackTime(value uint64) (clock.Millis, player.ClockID) {
	return clock.Millis(value & (1<<timeBits - 1)), player.ClockID(value >> timeBits)
}

func packReport(record *[reportSize]byte, report *player.Report) {
	littleEndian.PutUint64(record[0:], report.Session)
	littleEndian.PutUint64(record[8:], packTime(report.HeldIssuedAt, report.HeldIssuedClock))
	littleEndian.PutUint64(record[16:], packTime(report.Held.CeilingUntil, report.Held.Clock))
	littleEndian.PutUint32(record[24:], report.Held.Kbps)
	littleEndian.PutUint32(record[28:], uint32(report.ElapsedMs))
	littleEndian.PutUint32(record[32:], uint32(report.Cohort))
	littleEndian.PutUint32(record[36:], report.BitrateKbps)
	littleEndian.PutUint32(record[40:], report.ThroughputKbps)
	littleEndian.PutUint32(record[44:], report.BufferMs)
	littleEndian.PutUint32(record[48:], report.RequestBytes)
	littleEndian.PutUint16(record[52:], report.RequestAgeMs)
	littleEndian.PutUint16(record[54:], uint16(report.Path))
	record[56] = report.ErrorCount
	record[57] = byte(report.Flags & directFlags)
	if report.Flags&player.Resuming != 0 {
		record[57] |= resumingBit
	}
}

func unpackReport(record *[reportSize]byte, report *player.Report) {
	report.Session = littleEndian.Uint64(record[0:])
	report.HeldIssuedAt, report.HeldIssuedClock = unpackTime(littleEndian.Uint64(record[8:]))
	report.Held.CeilingUntil, report.Held.Clock = unpackTime(littleEndian.Uint64(record[16:]))
	report.Held.Kbps = littleEndian.Uint32(record[24:])
	report.Issuer = 0
	report.ElapsedMs = int32(littleEndian.Uint32(record[28:]))
	report.Cohort = topology.CohortID(littleEndian.Uint32(record[32:]))
	report.BitrateKbps = littleEndian.Uint32(record[36:])
	report.ThroughputKbps = littleEndian.Uint32(record[40:])
	report.BufferMs = littleEndian.Uint32(record[44:])
	report.RequestBytes = littleEndian.Uint32(record[48:])
	report.RequestAgeMs = littleEndian.Uint16(record[52:])
	report.Path = topology.PopID(littleEndian.Uint16(record[54:]))
	report.ErrorCount = record[56]
	report.Flags = player.ReportFlags(record[57])&directFlags | player.NoBucket | player.StepsDown
	if record[57]&resumingBit != 0 {
		report.Flags |= player.Resuming
	}
}

func packDirective(record *[directiveSize]byte, directive *player.Directive) {
	littleEndian.PutUint64(record[0:], packTime(directive.IssuedAt, directive.Clock))
	littleEndian.PutUint64(record[8:], packTime(directive.Ceiling.CeilingUntil, directive.Ceiling.Clock))
	littleEndian.PutUint32(record[16:], directive.Ceiling.Kbps)
	littleEndian.PutUint16(record[20:], uint16(directive.MoveTo))
	littleEndian.PutUint16(record[22:], directive.ReportAfterMs)
	record[24] = 0
	if directive.RedirectToPeer {
		record[24] = 1
	}
}

func unpackDirective(record *[directiveSize]byte, directive *player.Directive) {
	directive.IssuedAt, directive.Clock = unpackTime(littleEndian.Uint64(record[0:]))
	directive.Ceiling.CeilingUntil, directive.Ceiling.Clock = unpackTime(littleEndian.Uint64(record[8:]))
	directive.Ceiling.Kbps = littleEndian.Uint32(record[16:])
	directive.MoveTo = topology.PopID(littleEndian.Uint16(record[20:]))
	directive.ReportAfterMs = littleEndian.Uint16(record[22:])
	directive.RedirectToPeer = record[24]&1 != 0
}
