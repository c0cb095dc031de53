package group

import (
	"math"

	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// Cursor is History.Find for the segments of a playlist, most of which have the decision of their predecessor or the next one.
type Cursor struct {
	History History
	// The first count decisions are in effect at the times in [from, until).
	count       int
	from, until clock.Millis
}

// Seek moves c to the decision for publishedAt. It returns false only if that is the decision of the previous call.
func (c *Cursor) Seek(publishedAt clock.Millis) (hasMoved bool) {
	if hasMoved = publishedAt < c.from || publishedAt >= c.until; hasMoved {
		c.moveTo(publishedAt)
	}
	return hasMoved
}

func (c *Cursor) moveTo(publishedAt clock.Millis) {
	if c.setCount(min(c.count+1, len(c.History))); publishedAt < c.from || publishedAt >= c.until {
		c.setCount(c.History.countEffective(publishedAt))
	}
}

func (c *Cursor) setCount(count int) {
	c.count, c.from, c.until = count, math.MinInt64, math.MaxInt64
	if count > 0 {
		c.from = clock.Millis(c.History[count-1].EffectiveAtMs)
	}
	if count < len(c.History) {
		c.until = clock.Millis(c.History[count].EffectiveAtMs)
	}
}

// GetDecision returns the result of History.Find for the time of the last Seek.
func (c *Cursor) GetDecision() *message.GroupDecision { return c.History[:c.count].GetNewest() }
