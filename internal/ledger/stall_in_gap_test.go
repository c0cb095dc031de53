package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/roletest"
)

func TestCounterThatSticksDuringAGapInItsReadingsRefundsNothing(t *testing.T) {
	t.Parallel()
	options := defaultOptions
	options.window = 5 * time.Minute
	w := newWorld(t, options)
	w.runUntil(60)
	w.pops[roletest.AlphaPop].isSilent = true
	w.runUntil(80)
	w.freezeCounter(roletest.AlphaPop)
	w.runUntil(200)
	w.pops[roletest.AlphaPop].isSilent = false
	requireWithin(t, "counted spend / bill", w.findLowestCountedShare(200), 1, 1.5)
	w.pops[roletest.AlphaPop].distortCounter = nil
	w.runUntil(250)
	requireWithin(t, "counted spend / bill after the counter's rise", float64(w.getStatus(0).Spent)/w.sumBills(0, 247), 1, 1.05)
}
