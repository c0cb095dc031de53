package service

import (
	"runtime"
	"time"

	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// An edge uses all processors for singleProcessorDelay after a tick in which it used over maxSingleProcessorShare of one.
	maxSingleProcessorShare = 0.75
	singleProcessorDelay    = time.Second
	// minUsageWindow excludes the tick that follows a late one.
	minUsageWindow = 25 * time.Millisecond
	// maxSingleProcessorLoad is the load from which an edge uses all processors, whatever time it gets on them.
	maxSingleProcessorLoad = 0.7
)

// processorRegulator keeps an edge on one of Go's processors while that is enough. With an idle processor, each goroutine that becomes
// runnable wakes a thread that looks for work. See journal/edge-wakeups.md.
type processorRegulator struct {
	// maxCount is the process's GOMAXPROCS at its start, and count the present one.
	maxCount, count int
	// processorTime is the process's at measuredAt.
	processorTime time.Duration
	measuredAt    time.Time
	busyAt        time.Time
}

func newProcessorRegulator(now time.Time, processorTime time.Duration, maxCount int) processorRegulator {
	return processorRegulator{maxCount: maxCount, count: maxCount, processorTime: processorTime, measuredAt: now, busyAt: now}
}

// recordLoad takes the result of takeLoad, which also counts the time for which the machine withholds a processor.
func (r *processorRegulator) recordLoad(now time.Time, load float64, isOverloaded bool) {
	if isOverloaded || load > maxSingleProcessorLoad {
		r.busyAt = now
	}
}

// update reports whether r.count has changed.
func (r *processorRegulator) update(now time.Time, processorTime time.Duration) (hasChanged bool) {
	if elapsed := now.Sub(r.measuredAt); elapsed >= minUsageWindow {
		if float64(processorTime-r.processorTime) > maxSingleProcessorShare*float64(elapsed) {
			r.busyAt = now
		}
		r.processorTime, r.measuredAt = processorTime, now
	}
	previousCount := r.count
	if r.count = 1; now.Sub(r.busyAt) < singleProcessorDelay {
		r.count = r.maxCount
	}
	return r.count != previousCount
}

// regulateProcessors is called at each tick, with the node's lock.
func (s *service) regulateProcessors() {
	if s.processors.update(time.Now(), clock.MeasureCPU()) {
		runtime.GOMAXPROCS(s.processors.count)
	}
}
