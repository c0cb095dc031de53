package ledger_test

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestFirstReadingsMakeNoUnusedCreditFinal(t *testing.T) {
	// offset sets the phase of the checkpoints relative to the readings, and seeds the message delays.
	for offset := clock.Millis(0); offset < clock.Second; offset += clock.Second / 10 {
		options := defaultOptions
		options.seed = uint64(offset)
		options.arePopsSilent = true
		options.edit = func(d *config.Deployment) { d.Budget.Origin = (origin - 2*preRoll - offset).Time() }
		w := newWorld(t, options)
		w.viewers = nil
		w.maxDelay = 700
		for index := range w.pops {
			w.pops[index].isSilent = false
		}
		w.runUntil(10)
		status := w.getStatus(0)
		requireWithin(t, "spend / cap without viewers", float64(status.Spent)/float64(status.Cap), 0, 0.001)
	}
}

// A true counter that is updated in batches rises in the same way.
func TestFalseCounterJumpAddsOnlyItsOwnBytesToTheSpend(t *testing.T) {
	w := newWorld(t, meterOptions)
	for id := range w.pops {
		w.pops[id].capacityKbps = 500_000
	}
	w.runUntil(60)
	jumpBytes := w.pops[0].byteCount
	w.pops[0].distortCounter = func(byteCount int64) int64 { return byteCount + jumpBytes }
	w.runUntil(190)
	w.requireWithinCap()
	jumpMicros := float64(w.model.Topology.Pops[0].Price.CostOf(jumpBytes))
	requireWithin(t, "reported spend without the jump / bill", (w.sumReportedSpend(0)-jumpMicros)/w.bills[0], 0.99, 1.001)
}

func TestRetiredPopDelaysNoRefund(t *testing.T) {
	t.Parallel()
	w := newWorld(t, meterOptions)
	w.propose = func(*viewer) (topology.PopID, int) {
		return roletest.BravoPop, len(w.model.Topology.Channels[0].Ladder) - 1
	}
	w.runUntil(5)
	w.changeSettings(func(d *config.Deployment) { d.Pops[roletest.AlphaPop].Retired = true })
	w.pops[roletest.AlphaPop].isSilent = true
	w.runUntil(360)
	requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.9, 1)
}
