package service

import (
	"testing"
	"time"
)

func TestEdgeUsesAllProcessorsFromItsFirstBusyTickUntilASecondAfterItsLast(t *testing.T) {
	const tick, maxCount = 50 * time.Millisecond, 8
	now, processorTime := time.Unix(0, 0), time.Duration(0)
	regulator := newProcessorRegulator(now, processorTime, maxCount)
	for index, phase := range []struct {
		tickCount       int
		usedCores, load float64
		isOverloaded    bool
		expected        int
	}{
		{19, 0.3, 0.3, false, maxCount}, {1, 0.3, 0.3, false, 1}, {100, 0.7, 0.6, false, 1},
		{1, 1, 0.3, false, maxCount}, {19, 0.3, 0.3, false, maxCount}, {1, 0.3, 0.3, false, 1},
		// The machine withholds the processor, and then a stretched interval lowers the load.
		{1, 0.3, 0.8, false, maxCount}, {100, 0.3, 0.3, true, maxCount}, {20, 0.3, 0.3, false, 1},
	} {
		for range phase.tickCount {
			now, processorTime = now.Add(tick), processorTime+time.Duration(phase.usedCores*float64(tick))
			previousCount := regulator.count
			regulator.recordLoad(now, phase.load, phase.isOverloaded)
			if hasChanged := regulator.update(now, processorTime); hasChanged != (regulator.count != previousCount) {
				t.Errorf("phase %d: update returned %t for a change from %d to %d", index, hasChanged, previousCount, regulator.count)
			}
		}
		if regulator.count != phase.expected {
			t.Errorf("after phase %d the count is %d, expected %d", index, regulator.count, phase.expected)
		}
	}
}
