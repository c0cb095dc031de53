package ledger_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
)

var sourceSeedCount = flag.Uint64("source-seeds", 40, "the number of seeds of TestSpendCoversTheBillAndCountsEachByteOnce")

// The audience plays for two windows. The last changes precede eventsEndSecond.
const (
	sourcesWindowSeconds = 300
	eventsEndSecond      = 500
	audienceEndSecond    = 590
)

// roundingError is a few bytes of a PoP's bill.
const roundingError = 1e-8

// counterTimeoutSeconds is the time without a reading after which a PoP's log becomes its meter.
const counterTimeoutSeconds = 1200

// overlapSeconds is how long a PoP has both sources when one replaces the other, so that each byte is in one of them.
const overlapSeconds = 3

// drawnEvent is a change at a second after origin, or as soon as the previous one has ended.
type drawnEvent struct {
	second int
	name   string
	apply  func()
}

// drawnRun is one seed's sources of usage and its events.
type drawnRun struct {
	*sourcesWorld
	events []drawnEvent
	// hasCompleteSource means that the sources of a PoP together show all its bytes.
	hasCompleteSource [3]bool
	// settlingSeconds is the time after the audience's end by which all readings and logs count.
	settlingSeconds float64
}

func (r *drawnRun) addEvent(second int, name string, apply func()) {
	r.events = append(r.events, drawnEvent{second, name, apply})
	slices.SortStableFunc(r.events, func(a, b drawnEvent) int { return a.second - b.second })
}

func (r *drawnRun) drawSecond() int { return 40 + r.random.IntN(eventsEndSecond-40) }

func (r *drawnRun) drawSources(id int) {
	pop, sources, second := &r.pops[id], &r.sources[id], r.drawSecond()
	addEvent := func(second int, name string, apply func()) {
		r.addEvent(second, fmt.Sprintf("PoP %d: %s", id, name), apply)
	}
	pop.extraDelay = []clock.Millis{0, 0, 30 * clock.Second}[r.random.IntN(3)]
	sources.postsLogs, sources.logLag = r.random.IntN(2) == 0, []clock.Millis{2 * clock.Second, 25 * clock.Second}[r.random.IntN(2)]
	r.hasCompleteSource[id] = sources.postsLogs
	setLogDelay := func() { r.setLogDelay(id, 40*time.Second) }
	kinds := []string{"counter", "none", "first reading", "reset", "backlog", "omission", "last reading", "log_delay", "logs, then counter", "counter, then log_delay",
		"log_delay beside a counter"}
	kind := kinds[r.random.IntN(len(kinds))]
	pop.isSilent = slices.Contains([]string{"none", "first reading", "log_delay", "logs, then counter"}, kind)
	switch kind {
	case "counter":
		r.hasCompleteSource[id] = true
	case "first reading":
		addEvent(second, kind, func() { pop.isSilent = false })
	case "reset":
		addEvent(second, "readings stop", func() { pop.isSilent = true })
		addEvent(second+r.random.IntN(60), kind, func() { r.skipBytes(id, 0); pop.isSilent = false; pop.epoch++ })
	case "backlog", "omission":
		addEvent(second, "counter sticks", func() {
			r.freezeCounter(topology.PopID(id))
			// A stall of a few seconds without a backlog looks like a failure of the PoP.
			from := int(r.getSecond())
			addEvent(from+60, kind, func() {
				if r.skipBytes(id, pop.distortCounter(0)); kind == "backlog" {
					pop.distortCounter, r.hasCompleteSource[id] = nil, true
				}
			})
		})
	case "last reading":
		addEvent(second, kind, func() { pop.isSilent = true })
	case "log_delay":
		sources.postsLogs, r.hasCompleteSource[id] = true, true
		addEvent([]int{0, second}[r.random.IntN(2)], kind, setLogDelay)
	case "log_delay beside a counter":
		sources.postsLogs, r.hasCompleteSource[id] = true, true
		addEvent(second, kind, setLogDelay)
		addEvent(second+r.random.IntN(200), "end of log_delay", func() { r.setLogDelay(id, 0) })
	case "logs, then counter":
		sources.postsLogs, pop.extraDelay, r.hasCompleteSource[id] = true, 0, true
		addEvent(second, kind, func() { pop.isSilent = false; r.runUntil(r.getSecond() + overlapSeconds); sources.postsLogs = false })
	case "counter, then log_delay":
		r.settlingSeconds = counterTimeoutSeconds
		sources.postsLogs, pop.extraDelay, r.hasCompleteSource[id] = false, 0, true
		addEvent(second, kind, func() {
			sources.postsLogs = true
			r.runUntil(r.getSecond() + overlapSeconds)
			pop.isSilent = true
			setLogDelay()
			// A restore would lose a change that no other node holds yet.
			r.runUntil(r.getSecond() + 2)
		})
	}
	r.t.Logf("PoP %d: %s; readings %d ms late; logs: %t, %d ms late", id, kind, pop.extraDelay, sources.postsLogs, sources.logLag)
}

func (r *drawnRun) drawFaults() {
	if r.random.IntN(3) == 0 {
		// Earlier releases had no log_delay, and kept no gaps of a counter.
		release, second := []string{"a8c4d8d", "c799ea53"}[r.random.IntN(2)], r.drawSecond()
		for _, event := range r.events {
			if !strings.HasSuffix(event.name, "counter sticks") || release == "a8c4d8d" {
				second = min(second, event.second-1)
			}
		}
		if second > 30 {
			r.addEvent(second, "upgrade from "+release, func() { r.upgradeFrom(release) })
		}
	}
	if id := r.random.IntN(6); id < len(r.pops) {
		second := r.drawSecond()
		r.addEvent(second, fmt.Sprint("retirement of PoP ", id), func() { r.retirePop(id) })
	}
	for range r.random.IntN(3) {
		var backup *disk.Disk
		second := r.drawSecond()
		r.addEvent(r.random.IntN(second-5), "backup", func() { backup = r.backUp(); r.runUntil(r.getSecond() + 3) })
		r.addEvent(second, "restore", func() { r.restoreAndResume(backup) })
	}
	for range r.random.IntN(3) {
		length := float64(r.random.IntN(30))
		r.addEvent(r.drawSecond(), fmt.Sprint("outage of the ledger for ", length, " s"), func() {
			r.stopLedger(r.ledgers[0])
			r.runUntil(r.getSecond() + length)
			r.startLedger(r.ledgers[0])
			r.runUntil(r.getSecond() + 6)
		})
	}
	r.addEvent(r.drawSecond(), "repeated logs", r.repeatLogs)
	r.addEvent(r.drawSecond(), "change of keys", r.repeatLogsUnderOtherKeys)
}

func (r *drawnRun) checkCountedSpend() {
	elapsed := int(r.getSecond()) % sourcesWindowSeconds
	if elapsed < 10 {
		return
	}
	ratio := r.computeCountedRatio()
	if ratio < 1 {
		r.t.Fatalf("at %.0f s, the ledger counts %.3f of the bill", r.getSecond(), ratio)
	}
	if status := r.getStatus(r.getWindow()); float64(status.Committed) > 1.001*float64(status.Cap) {
		r.t.Fatalf("at %.0f s, the ledger commits %.3f of the cap, and counts %.3f of the bill", r.getSecond(), float64(status.Committed)/float64(status.Cap), ratio)
	}
	if elapsed == 280 {
		// Beside a PoP without readings, all slices of an outage count as spent.
		requireWithin(r.t, "counted spend / bill", ratio, 1, 1.5)
	}
}

func TestSpendCoversTheBillAndCountsEachByteOnce(t *testing.T) {
	for seed := range *sourceSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &drawnRun{sourcesWorld: newSourcesWorld(t, seed, sourcesWindowSeconds*time.Second), settlingSeconds: 90}
			for id := range r.pops {
				r.drawSources(id)
			}
			r.drawFaults()
			for r.getSecond() < audienceEndSecond || len(r.events) > 0 {
				if len(r.events) > 0 && float64(r.events[0].second) <= r.getSecond() {
					event := r.events[0]
					r.events = r.events[1:]
					t.Logf("%.0f s: %s", r.getSecond(), event.name)
					event.apply()
				}
				r.runUntil(r.getSecond() + 1)
				r.checkCountedSpend()
			}
			r.requireWithinCap()
			r.viewers = nil
			// The lines that only a lost log had are delivered again.
			r.repeatLogs()
			r.runUntil(r.getSecond() + r.settlingSeconds)
			for id := range r.pops {
				lowest := 0.0
				if r.hasCompleteSource[id] {
					lowest = 1 - roundingError
				}
				requireWithin(t, fmt.Sprint("reported spend / bill of PoP ", id), r.computeReportedRatio(id), lowest, 1+roundingError)
			}
		})
	}
}
