package edge

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

func newLogFixture() (*fixture, linesample.Key) {
	f := newFixture(1)
	current := *f.edge.env.Settings
	declared := *current.Topology
	declared.Pops = append([]topology.Pop(nil), declared.Pops...)
	declared.Pops[roletest.AlphaPop].IsDeclared = true
	current.Topology = &declared
	f.edge.env.Settings = &current
	return f, linesample.Key{Window: declared.Windows.WindowAt(f.now), Pop: roletest.AlphaPop}
}

func (f *fixture) receiveLogReceipts(receipt *message.LogReceipt) {
	receipt.Incarnation = f.edge.env.Incarnation
	for _, ledger := range f.edge.env.Settings.Topology.ListNodes(config.RoleLedger) {
		f.edge.Receive(f.now, ledger, receipt)
	}
}

func TestLinesThatALedgerOrTheEdgeHasDroppedAreNotConfirmed(t *testing.T) {
	f, key := newLogFixture()
	lines := []linesample.Line{{Hash: 1, ByteCount: 7}}
	version := f.edge.CountLogLines(f.now, key, lines, 0)
	f.receiveLogReceipts(&message.LogReceipt{Version: version})
	if f.edge.CheckLogLinesStored(f.now, version, key.Window) != nil {
		t.Error("the line is not confirmed")
	}
	f.receiveLogReceipts(&message.LogReceipt{Version: version, FirstOpenWindow: new(int64(key.Window + 1))})
	if f.edge.CheckLogLinesStored(f.now, version, key.Window) == nil || f.edge.CountLogLines(f.now, key, lines, 0) != 0 {
		t.Error("a line counts in a window that the ledgers have closed")
	}
	f.receiveLogReceipts(&message.LogReceipt{Version: version})
	if f.edge.CheckLogLinesStored(f.now+48*clock.Hour, version, key.Window) == nil {
		t.Error("a line is confirmed after its window has expired")
	}
}

func TestEdgeForgetsAnOldWindowOnlyOnceItIsStored(t *testing.T) {
	f, key := newLogFixture()
	old := linesample.Key{Window: f.edge.env.Settings.Topology.Windows.WindowAt(f.now - 4*clock.Hour), Pop: key.Pop}
	f.edge.CountLogLines(f.now, old, []linesample.Line{{Hash: 1, ByteCount: 7}}, 0)
	version := f.edge.CountLogLines(f.now, key, []linesample.Line{{Hash: 2, ByteCount: 7}}, 0)
	for _, expectedCount := range []int{2, 1} {
		f.advance(3 * logSweepInterval)
		if samples := f.edge.usage.logs.EncodeChanges(0).Samples; len(samples) != expectedCount {
			t.Errorf("the edge has the samples %v, expected %d", samples, expectedCount)
		}
		f.receiveLogReceipts(&message.LogReceipt{Version: version})
	}
	if later := f.edge.CountLogLines(f.now, old, []linesample.Line{{Hash: 3, ByteCount: 7}}, 0); later <= version {
		t.Errorf("a further line of the old window has the version %d, expected more than %d", later, version)
	}
}

func TestEdgeAsksTheLedgersWhichWindowsAreTextHashed(t *testing.T) {
	f, key := newLogFixture()
	if _, changed := f.edge.IsLogTextHashed(f.now, key.Window); changed == nil {
		t.Error("the edge has answered before the ledgers")
	}
	f.receiveLogReceipts(&message.LogReceipt{LastTextHashedWindow: new(int64(key.Window))})
	for window, expected := range map[topology.BudgetWindow]bool{key.Window: true, key.Window + 1: false} {
		if actual, changed := f.edge.IsLogTextHashed(f.now, window); actual != expected || changed != nil {
			t.Errorf("window %d gives %t and the channel %v, expected %t", window, actual, changed, expected)
		}
	}
}
