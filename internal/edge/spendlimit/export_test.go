package spendlimit

import (
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// GetUnsoldRate returns the pool's credit at instant, which is less than slotCount seconds ahead.
func (l *SpendLimiter) GetUnsoldRate(instant clock.Millis) money.Rate {
	return *l.pool.unsold.at(findSlot(instant))
}
