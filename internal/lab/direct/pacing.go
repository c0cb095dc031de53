package direct

import (
	"math/rand/v2"
	"time"
)

// pacingInterval is the least time for which runEvenly sleeps.
const pacingInterval = 5 * time.Millisecond

// runEvenly calls actions in random order, at a constant rate over duration.
func runEvenly(actions []func(), duration time.Duration) {
	start := time.Now()
	for position, index := range rand.Perm(len(actions)) {
		dueAt := start.Add(duration * time.Duration(position) / time.Duration(len(actions)))
		if delay := time.Until(dueAt); delay >= pacingInterval {
			time.Sleep(delay)
		}
		actions[index]()
	}
}
