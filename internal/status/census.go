package status

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/topology"
)

// Session is one viewer at its last report.
type Session struct {
	Cohort               topology.CohortID
	Pop                  topology.PopID
	BitrateKbps          uint16
	IsStalled, IsSteered bool
}

// Census is a sample of an edge's sessions, each of which stands for Weight sessions.
type Census struct {
	Now      clock.Millis
	Settings *settings.Settings
	Sessions []Session
	Weight   int64
}

// Breakdown returns the audience of each group. getKey returns a session's group, or false to leave it out.
func (c *Census) Breakdown(getKey func(Session) (uint32, bool)) map[uint32]*message.Audience {
	groups := map[uint32]*message.Audience{}
	for _, session := range c.Sessions {
		key, isSelected := getKey(session)
		if !isSelected {
			continue
		}
		if groups[key] == nil {
			groups[key] = &message.Audience{Key: key}
		}
		group, pop := groups[key], &c.Settings.Topology.Pops[session.Pop]
		group.ViewerCount += c.Weight
		if pop.Premium {
			group.PremiumCount += c.Weight
		}
		if session.IsStalled {
			group.StalledCount += c.Weight
		} else {
			group.BitrateSumKbps += c.Weight * int64(session.BitrateKbps)
			group.SpendRate += c.Weight * int64(pop.Price.RateAt(int64(session.BitrateKbps)))
		}
	}
	return groups
}

// Effect is what new settings would do to the viewers of one region or edge, at their current bitrates.
type Effect struct {
	MovedCount   int64 `json:"moved_count"`
	MovedKbps    int64 `json:"moved_kbps"`
	LimitedCount int64 `json:"limited_count"`
	// LowRateChange and HighRateChange assume the cheapest and the dearest allowed PoP for each moved viewer.
	LowRateChange  money.Rate `json:"low_rate_change"`
	HighRateChange money.Rate `json:"high_rate_change"`
}

// Add adds other to e.
func (e *Effect) Add(other Effect) {
	e.MovedCount += other.MovedCount
	e.MovedKbps += other.MovedKbps
	e.LimitedCount += other.LimitedCount
	e.LowRateChange += other.LowRateChange
	e.HighRateChange += other.HighRateChange
}

// EstimateEffects returns the effect of next, a successor of the census's settings, by RegionID. Viewers whom the
// current settings already move or limit are not counted again.
func (c *Census) EstimateEffects(next *settings.Settings) []Effect {
	effects := make([]Effect, len(next.Topology.Regions))
	for _, session := range c.Sessions {
		effect, cohort := &effects[session.Cohort.Region()], session.Cohort
		kbps, nextKbps := int64(session.BitrateKbps), int64(session.BitrateKbps)
		lowPrice := next.Topology.Pops[session.Pop].Price
		highPrice := lowPrice
		if session.IsSteered {
			ladder, limit := next.Topology.Ladder, next.GetCeilingLimit(c.Now, cohort)
			if rungKbps := int64(ladder[ladder.FindRung(limit)]); rungKbps < kbps && limit < c.Settings.GetCeilingLimit(c.Now, cohort) {
				effect.LimitedCount, nextKbps = effect.LimitedCount+c.Weight, rungKbps
			}
			if !next.IsPopAllowed(c.Now, cohort, session.Pop) && c.Settings.IsPopAllowed(c.Now, cohort, session.Pop) {
				effect.MovedCount, effect.MovedKbps = effect.MovedCount+c.Weight, effect.MovedKbps+c.Weight*nextKbps
				lowPrice, highPrice = findPriceRange(c.Now, next, cohort)
			}
		}
		currentRate := c.Settings.Topology.Pops[session.Pop].Price.RateAt(c.Weight * kbps)
		effect.LowRateChange += lowPrice.RateAt(c.Weight*nextKbps) - currentRate
		effect.HighRateChange += highPrice.RateAt(c.Weight*nextKbps) - currentRate
	}
	return effects
}

// findPriceRange returns the lowest and highest price among the allowed PoPs of cohort.
func findPriceRange(now clock.Millis, s *settings.Settings, cohort topology.CohortID) (low, high money.Price) {
	for _, pop := range s.Topology.Regions[cohort.Region()].Pops {
		if price := s.Topology.Pops[pop].Price; s.IsPopAllowed(now, cohort, pop) {
			if low == 0 || price < low {
				low = price
			}
			high = max(high, price)
		}
	}
	return low, high
}
