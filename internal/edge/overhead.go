package edge

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

// AuthorizeOverhead is spendlimit.SpendLimiter.AuthorizeOverhead.
func (e *Edge) AuthorizeOverhead(now clock.Millis, channel topology.ChannelID, pop topology.PopID, kbps uint16) (until clock.Millis) {
	return e.limiter.AuthorizeOverhead(now, channel, pop, kbps)
}

// IsBudgetConfirmed is spendlimit.SpendLimiter.IsConfirmed.
func (e *Edge) IsBudgetConfirmed(now clock.Millis) bool { return e.limiter.IsConfirmed(now) }
