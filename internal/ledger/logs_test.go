package ledger_test

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// sendLogs reports 100 lines of the first PoP that cost capShare of the cap together.
func (w *world) sendLogs(firstHash uint64, capShare float64) {
	var lines []linesample.Line
	byteCount := capShare * float64(w.getStatus(0).Cap) / float64(w.model.Topology.Pops[0].Price) * 1e9
	for index := range uint64(100) {
		lines = append(lines, linesample.Line{Hash: firstHash + index, ByteCount: int64(byteCount / 100)})
	}
	for _, e := range w.edges {
		w.sendLogDelivery(e.name, linesample.Key{}, lines)
	}
}

// sendLogDelivery sends lines to each ledger once, as a new process of edge does.
func (w *world) sendLogDelivery(edge topology.NodeID, key linesample.Key, lines []linesample.Line) {
	var set linesample.Set
	set.AddDelivery(key, lines)
	for version := uint64(0); version < set.GetVersion(); {
		changes := set.EncodeChanges(version)
		changes.Incarnation = uint64(w.now) + lines[0].Hash
		w.sendToLedgers(edge, changes)
		version = changes.Version
	}
}

func TestLogsOnlyRaiseTheSpendAndCountOnce(t *testing.T) {
	options := defaultOptions
	options.arePopsSilent = true
	options.ledgerCount = 3
	reference := newWorld(t, options)
	reference.runUntil(70)
	w := newWorld(t, options)
	getShare := func(micros money.Micros) float64 { return float64(micros) / float64(w.getStatus(0).Cap) }
	w.runUntil(60)
	w.sendLogs(0, 0.01)
	w.runUntil(70)
	requireWithin(t, "change of the spend by logs below the charges", getShare(w.getStatus(0).Spent-reference.getStatus(0).Spent), -1e-4, 1e-4)

	w.sendLogs(100, 0.39)
	w.runUntil(85)
	previous := w.findLeader()
	w.stopLedger(previous)
	w.runUntil(90)
	w.startLedger(previous)
	w.sendLogs(100, 0.39)
	w.runUntil(95)
	period := w.findLeader().core.ListSpendPeriods(origin, origin+clock.Second)[0]
	requireWithin(t, "the provider's spend", getShare(money.Micros(period.ProviderMicros[0])), 0.3999, 0.4001)
	// The other provider has been charged about 0.15.
	requireWithin(t, "spend", getShare(w.getStatus(0).Spent), 0.5, 0.6)
}
