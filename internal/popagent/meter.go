package popagent

import (
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// meterInterval is the shortest time between two MeterReadings messages, unless the first is full.
	meterInterval clock.Millis = 200
	// maxPendingReadingCount bounds the new readings of one message.
	maxPendingReadingCount = spending.MaxReadingCount
	// repeatLength outlasts the time in which a leader has not committed a reading, and the election of the next.
	repeatLength = clock.Minute
)

// repeatedReadings are those of a declared PoP that each message repeats. Such a PoP may post rarely, and only the ledger's
// leader keeps a reading. They are the newest one, and those on both sides of the last and the recently posted window boundaries.
type repeatedReadings []repeatedReading

type repeatedReading struct {
	reading  *message.MeterReading
	queuedAt clock.Millis
}

// addReading ignores a reading that precedes the newest.
func (r repeatedReadings) addReading(now clock.Millis, windows topology.BudgetWindows, reading *message.MeterReading) repeatedReadings {
	getWindow := func(reading *message.MeterReading) topology.BudgetWindow {
		return windows.WindowAt(clock.Millis(reading.MeteredAtMs) - 1)
	}
	last := len(r) - 1
	if last >= 0 && reading.MeteredAtMs <= r[last].reading.MeteredAtMs {
		return r
	}
	// The first and the last reading of each window remain.
	if last >= 1 && getWindow(r[last-1].reading) == getWindow(reading) {
		r = r[:last]
	}
	return append(r[max(0, len(r)+1-spending.MaxReadingCount):], repeatedReading{reading, now})
}

// dropExpired keeps the last three readings, which are those of the last boundary and the newest.
func (r repeatedReadings) dropExpired(now clock.Millis) repeatedReadings {
	for len(r) > 3 && now-r[1].queuedAt > repeatLength {
		r = r[1:]
	}
	return r
}

// queueReading queues the meter reading of report for the ledger, unless a later report has been taken. Reports
// with one time may have different readings, which the ledger sorts.
func (a *Agent) queueReading(now clock.Millis, p *popState, report telemetry.PopReport) {
	isNew := report.At > p.meterReportedAt || report.At == p.meterReportedAt && report.MeteredAt != p.meteredAt
	if report.MeteredAt == 0 || !isNew {
		return
	}
	if len(a.pendingReadings) >= maxPendingReadingCount {
		a.sendReadings(now)
	}
	p.meterReportedAt, p.meteredAt, p.cumulativeBytes = report.At, report.MeteredAt, report.CumulativeBytes
	declaredKbps := int64(a.env.Settings.Topology.Deployment.Pops[report.Pop].CapacityKbps)
	p.peakCapacityKbps = max(p.peakCapacityKbps, declaredKbps, report.CapacityKbps, report.LoadKbps, p.lastReport.CapacityKbps)
	t := a.env.Settings.Topology
	reading := &message.MeterReading{
		Pop: uint32(report.Pop), MeteredAtMs: int64(report.MeteredAt),
		CumulativeBytes: report.CumulativeBytes, CumulativeRequests: report.CumulativeRequests, MeterEpoch: report.MeterEpoch, CapacityKbps: p.peakCapacityKbps,
	}
	if t.Pops[report.Pop].IsDeclared {
		p.repeated = p.repeated.addReading(now, t.Windows, reading)
		a.pendingReadings = append(a.pendingReadings, reading)
	} else {
		a.pendingReadings = p.boundary.AppendReading(a.pendingReadings, t.Windows, reading)
	}
}

// listRepeatedReadings returns the repeatedReadings of all PoPs that pending lacks.
func (a *Agent) listRepeatedReadings(now clock.Millis, pending []*message.MeterReading) (readings []*message.MeterReading) {
	isPending := make(map[*message.MeterReading]bool, len(pending))
	for _, reading := range pending {
		isPending[reading] = true
	}
	for _, p := range a.pops {
		if p == nil {
			continue
		}
		p.repeated = p.repeated.dropExpired(now)
		for _, repeated := range p.repeated {
			if !isPending[repeated.reading] {
				readings = append(readings, repeated.reading)
			}
		}
	}
	return readings
}

// forwardReadings sends the queued readings to every ledger. A message without readings still tells the ledger that no
// PoP contradicts its clock.
func (a *Agent) forwardReadings(now clock.Millis) {
	elapsed := now - a.meterSentAt
	if elapsed >= clock.Second || elapsed >= meterInterval && len(a.pendingReadings) > 0 {
		a.sendReadings(now)
	}
}

func (a *Agent) sendReadings(now clock.Millis) {
	readings := &message.MeterReadings{Readings: a.pendingReadings}
	repeated := a.listRepeatedReadings(now, a.pendingReadings)
	a.pendingReadings = nil
	// A wrong clock makes every reading look late. Only those of declared PoPs may be late by any time.
	if readings.IsClockUnconfirmed = !a.isClockConfirmed(now); readings.IsClockUnconfirmed {
		readings.Readings = slices.DeleteFunc(readings.Readings, func(reading *message.MeterReading) bool {
			return !a.env.Settings.Topology.Pops[reading.Pop].IsDeclared
		})
		if len(readings.Readings)+len(repeated) == 0 {
			return
		}
	}
	a.meterSentAt = now
	a.baselines.attach(a.env, a.files, readings)
	readings.Readings = append(repeated, readings.Readings...)
	for _, ledger := range a.env.Settings.Topology.ListNodes(config.RoleLedger) {
		a.env.Send(ledger, readings)
	}
}
