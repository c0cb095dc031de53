package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/protocol/player"
)

// replaceViewers replaces the oldest viewer by a joiner every periodSeconds, up to untilSeconds after origin.
func (w *world) replaceViewers(periodSeconds, untilSeconds float64) {
	for seconds := (w.now - origin).Seconds() + periodSeconds; seconds <= untilSeconds; seconds += periodSeconds {
		w.runUntil(seconds)
		w.viewers = w.viewers[1:]
		w.addViewers(1)
	}
}

// 100 modules have sessions of 5 minutes, and their floors take a seventh of the cap.
func TestJoinersReplaceDeparturesDuringALongOutageOfTheLedger(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Module, 100, 3000)
	options.window = time.Hour
	w := newWorld(t, options)
	w.replaceViewers(3, 600)
	w.stopLedger(w.ledgers[0])
	w.refusalCount = 0
	w.replaceViewers(3, 1200)
	requireWithin(t, "refused joins", float64(w.refusalCount), 0, 0)
}

// Nobody leaves, and both sides of the partition get more joiners than the cap pays for.
func TestJoinersOnBothSidesOfAPartitionStayWithinTheCap(t *testing.T) {
	for _, window := range []time.Duration{2 * time.Minute, 5 * time.Minute} {
		// The share of SliceLifetime after which joiners arrive at the edge that is cut off.
		for _, delayShare := range []float64{0.1, 0.95, 1.02} {
			t.Run(fmt.Sprint(window, "/", delayShare), func(t *testing.T) {
				t.Parallel()
				w := newTwoShardWorld(t, window)
				w.isolateFirstEdge(true)
				w.addViewersAtEdge(300, 1)
				joinSeconds := 60 + delayShare*w.model.SliceLifetime.Seconds()
				w.runUntil(joinSeconds)
				w.addViewersAtEdge(200, 0)
				w.runUntil(joinSeconds + w.model.SliceLifetime.Seconds() + 2*window.Seconds())
				w.requireWithinCap()
			})
		}
	}
}
