package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/player"
)

func TestEachLogLinePaysTheFeeOnce(t *testing.T) {
	t.Parallel()
	for _, logDelay := range []time.Duration{0, 95 * time.Second} {
		options := newUngatedOptions(player.Module, 5, 2500)
		options.window, options.arePopsSilent = 10*time.Minute, true
		options.edit = func(d *config.Deployment) {
			declarePopsOfOneProvider(d)
			d.Providers[0].LogDelay, d.Providers[0].Contract.PricePer10kRequests = logDelay, 0.01
		}
		w := newWorld(t, options)
		w.runUntil(20)
		lines := []linesample.Line{{Hash: 1 << 60, ByteCount: 999_000}, {Hash: 2 << 60, ByteCount: 500}, {Hash: 3 << 60, ByteCount: 500}}
		key := linesample.Key{Window: w.model.Topology.Windows.WindowAt(w.now)}
		w.sendLogDelivery(w.edges[0].name, key, lines[:2])
		w.runUntil(40)
		w.restartLeader()
		w.sendLogDelivery(w.edges[0].name, key, lines)
		w.runUntil(60)
		// The fee is one micro-dollar for each request.
		if actual, expected := w.sumReportedSpend(0), float64(w.model.Topology.Pops[0].Price.CostOf(1e6)+3); actual != expected {
			t.Errorf("with a log_delay of %v, the spend is %v micro-dollars, expected %v", logDelay, actual, expected)
		}
	}
}
