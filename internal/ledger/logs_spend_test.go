package ledger_test

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/linesample"
)

// sendLogLine reports one line of pop in the first window, which costs micros at the current price.
func (w *world) sendLogLine(pop topology.PopID, hash uint64, micros float64) {
	line := linesample.Line{Hash: hash, ByteCount: int64(micros / float64(w.model.Topology.Pops[pop].Price) * 1e9)}
	w.sendLogDelivery(w.edges[0].name, linesample.Key{Pop: pop}, []linesample.Line{line})
}

func declarePopsOfOneProvider(d *config.Deployment) {
	for id := range 2 {
		d.Pops[id].Provider = d.Pops[0].Provider
		d.Pops[id].CapacityKbps = 10_000_000
		d.Pops[id].Headroom = 1000
	}
}

func TestMeterOfOnePopHidesNoLogsOfAnother(t *testing.T) {
	options := meterOptions
	options.edit = declarePopsOfOneProvider
	w := newWorld(t, options)
	w.viewers = nil
	w.runUntil(2)
	w.pops[1].isSilent = true
	w.runUntil(10)
	w.bill(0, 1_500_000_000)
	w.runUntil(20)
	// The first PoP's logs overlap with its meter.
	w.sendLogLine(0, 1, 1000)
	w.sendLogLine(1, 2, 2000)
	w.runUntil(35)
	requireWithin(t, "counted spend", float64(w.getStatus(0).Spent), 5000, 5500)
	w.restartLeader()
	w.runUntil(45)
	requireWithin(t, "reported spend", w.sumReportedSpend(0), 5000, 5002)
	w.pops[1].isSilent = false
	w.bill(1, 1_250_000_000)
	w.runUntil(55)
	requireWithin(t, "reported spend after the second PoP's readings", w.sumReportedSpend(0), 5500, 5502)
}

func TestLogsAboveTheCapAreAnExcess(t *testing.T) {
	options := meterOptions
	options.arePopsSilent = true
	w := newWorld(t, options)
	w.runUntil(10)
	limit := float64(w.getStatus(0).Cap)
	w.sendLogLine(0, 1, 1.5*limit)
	w.runUntil(15)
	requireWithin(t, "excess / cap", float64(w.getLedgerStatus().ExcessMicros)/limit, 0.499, 0.501)
}

func TestLogsOfAClosedWindowKeepItsPrice(t *testing.T) {
	options := meterOptions
	options.arePopsSilent = true
	w := newWorld(t, options)
	w.runUntil(10)
	w.sendLogLine(0, 1, 1000)
	w.runUntil(200)
	w.changeSettings(func(d *config.Deployment) { d.Providers[0].PricePerGB *= 2 })
	w.runUntil(205)
	for _, l := range w.ledgers {
		w.stopLedger(l)
		w.startLedger(l)
	}
	w.runUntil(215)
	// The same line again, and a late one of the same size.
	w.sendLogLine(0, 1, 2000)
	w.sendLogLine(0, 2, 2000)
	w.runUntil(220)
	requireWithin(t, "reported spend", w.sumReportedSpend(0), 2000, 2002)
}

func TestLateLogsOfAnOpenWindowKeepThePriceOfTheirTime(t *testing.T) {
	options := meterOptions
	options.arePopsSilent = true
	w := newWorld(t, options)
	w.runUntil(30)
	w.changeSettings(func(d *config.Deployment) { d.Providers[0].PricePerGB /= 2 })
	w.runUntil(60)
	// The line stands for a request before the cut, which cost 1000 micro-dollars.
	w.sendLogLine(0, 1, 500)
	w.runUntil(65)
	requireWithin(t, "reported spend", w.sumReportedSpend(0), 1000, 1002)

	// Each of these costs 2 micro-dollars before the cut, and 1 after it. They are more than a sample holds.
	lines := make([]linesample.Line, 40_000)
	for index := range lines {
		lines[index] = linesample.Line{Hash: w.random.Uint64(), ByteCount: 1_000_000, OffsetMs: uint32(index)}
	}
	w.sendLogDelivery(w.edges[0].name, linesample.Key{}, lines)
	w.runUntil(70)
	w.restartLeader()
	w.runUntil(80)
	requireWithin(t, "reported spend / cost of the lines", w.sumReportedSpend(0)/71_000, 0.99, 1.01)
}
