package ledger_test

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestBacklogOfReadingsInOneMessageDatesTheSpend(t *testing.T) {
	t.Parallel()
	w := newWorld(t, newUngatedOptions(player.Passive, 20, 20_000))
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.runUntil(10)
	pop := &w.pops[roletest.AlphaPop]
	pop.isSilent = true
	backlog := &message.MeterReadings{}
	for second := 11; second <= 250; second++ {
		w.runUntil(float64(second))
		backlog.Readings = append(backlog.Readings, &message.MeterReading{MeteredAtMs: int64(w.now), CumulativeBytes: pop.byteCount})
		w.setPausedShare(0.7 * float64((w.now-origin)/clock.Minute%2))
	}
	w.sendToLedgers(w.settings.Topology.Pops[roletest.AlphaPop].Agent, backlog)
	w.runUntil(260)
	for window := range topology.BudgetWindow(4) {
		requireWithin(t, "reported spend / bill", w.sumReportedSpend(window)/w.bills[window], 0.99, 1.01)
	}
}
