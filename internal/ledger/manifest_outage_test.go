package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/player"
)

func TestUngatedJoinersAreAdmittedWithoutTheLedger(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Standard, 200, 3000)
	options.window = time.Hour
	options.edit = func(d *config.Deployment) { d.Regions[0].ExpectedViewers = 200 }
	w := newWorld(t, options)
	w.viewers = w.viewers[:20]
	w.runUntil(60)
	w.stopLedger(w.ledgers[0])
	for seconds := 61.0; seconds <= 90; seconds++ {
		w.addViewers(2)
		w.runUntil(seconds)
	}
	w.runUntil(105)
	requireWithin(t, "playing viewers", float64(w.countPlaying()), 80, 80)
}
