package popagent

import (
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// meterInterval is the shortest time between two MeterReadings messages.
	meterInterval clock.Millis = 200
	// maxPendingReadingCount bounds the readings of one message.
	maxPendingReadingCount = 4096
)

// queueReading queues the meter reading of report for the ledger, unless a later report has been taken. Reports
// with one time may have different readings, which the ledger sorts.
func (a *Agent) queueReading(p *popState, report telemetry.PopReport) {
	isNew := report.At > p.meterReportedAt || report.At == p.meterReportedAt && report.MeteredAt != p.meteredAt
	if report.MeteredAt == 0 || !isNew || len(a.pendingReadings) >= maxPendingReadingCount {
		return
	}
	p.meterReportedAt, p.meteredAt = report.At, report.MeteredAt
	declaredKbps := int64(a.env.Settings.Topology.Deployment.Pops[report.Pop].CapacityKbps)
	p.peakCapacityKbps = max(p.peakCapacityKbps, declaredKbps, report.CapacityKbps, report.LoadKbps, p.lastReport.CapacityKbps)
	a.pendingReadings = p.boundary.AppendReading(a.pendingReadings, a.env.Settings.Topology.Windows, &message.MeterReading{
		Pop: uint32(report.Pop), MeteredAtMs: int64(report.MeteredAt),
		CumulativeBytes: report.CumulativeBytes, MeterEpoch: report.MeterEpoch, CapacityKbps: p.peakCapacityKbps,
	})
}

// forwardReadings sends the queued readings to every ledger. A message without readings still tells the ledger that no
// PoP contradicts its clock.
func (a *Agent) forwardReadings(now clock.Millis) {
	elapsed := now - a.meterSentAt
	if elapsed < meterInterval || len(a.pendingReadings) == 0 && elapsed < clock.Second {
		return
	}
	readings := &message.MeterReadings{Readings: a.pendingReadings}
	a.pendingReadings = nil
	// A wrong clock makes every reading look late. Only those of declared PoPs may be late by any time, and are repeated rarely.
	if readings.IsClockUnconfirmed = !a.isClockConfirmed(now); readings.IsClockUnconfirmed {
		readings.Readings = slices.DeleteFunc(readings.Readings, func(reading *message.MeterReading) bool {
			return !a.env.Settings.Topology.Pops[reading.Pop].IsDeclared
		})
		if len(readings.Readings) == 0 {
			return
		}
	}
	a.meterSentAt = now
	a.baselines.attach(a.env, readings)
	for _, ledger := range a.env.Settings.Topology.ListNodes(config.RoleLedger) {
		a.env.Send(ledger, readings)
	}
}
