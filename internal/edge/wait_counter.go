package edge

import "kiwara.example/steer/internal/runtime/clock"

// waitCounter estimates how many sessions wait for a token of one PoP. Each of them is added once
// in a report interval, so one that has gone is forgotten within two.
type waitCounter struct {
	// interval is the number of the report interval that current counts.
	interval          clock.Millis
	current, previous int64
}

func (c *waitCounter) advance(now, intervalLength clock.Millis) {
	switch interval := now / intervalLength; interval - c.interval {
	case 0:
	case 1:
		*c = waitCounter{interval: interval, previous: c.current}
	default:
		*c = waitCounter{interval: interval}
	}
}

func (c *waitCounter) addOne(now, intervalLength clock.Millis) {
	c.advance(now, intervalLength)
	c.current++
}

func (c *waitCounter) removeOne() {
	c.current, c.previous = max(c.current-1, 0), max(c.previous-1, 0)
}

func (c *waitCounter) count(now, intervalLength clock.Millis) int64 {
	if c.current == 0 && c.previous == 0 {
		return 0
	}
	c.advance(now, intervalLength)
	return max(c.current, c.previous)
}
