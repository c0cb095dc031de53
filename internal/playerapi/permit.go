package playerapi

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/playback"
)

// permit is the costliest use of a directive that the gate has passed recently.
//
// The wallet frees the cost of a higher ceiling when the player echoes a lower one. But a player that ignores its
// ceiling echoes too, and a CDN caches the gate's answers. So while a permit lasts, the core is told its ceiling.
type permit struct {
	directive playback.State
	// rate is the spend rate of the request that was passed.
	rate money.Rate
	// until is the time by which a player that goes on at that rate has caused another check.
	until clock.Millis
}

func (p *permit) recordCheck(now clock.Millis, c *catalog, directive *playback.State, rate money.Rate) {
	if now >= p.until || rate >= p.rate {
		segment := clock.FromDuration(c.topology.Deployment.Player.SegmentDuration)
		*p = permit{directive: *directive, rate: rate, until: now + checkLifetime + clock.Second + segment}
	}
}

// getDirective returns a state without a ceiling once the permit has ended.
func (p *permit) getDirective(now clock.Millis) playback.State {
	if now >= p.until {
		return playback.State{}
	}
	return p.directive
}

// findUnpaidCeiling returns the permit's ceiling if the echoed directive does not pay for the permit's rate, or else 0.
func (p *permit) findUnpaidCeiling(now clock.Millis, c *catalog, echoed *playback.State) (kbps uint32) {
	switch {
	case now >= p.until || echoed.Ceiling.Kbps == 0 || echoed.IssuedAt <= p.directive.IssuedAt:
	case c.topology.Pops[echoed.PricedPath].Price.RateAt(int64(echoed.Ceiling.Kbps)) >= p.rate:
		p.directive = *echoed
	default:
		return p.directive.Ceiling.Kbps
	}
	return 0
}
