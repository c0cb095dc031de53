package status

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
)

// SessionSample is a sample of an edge's sessions, each of which stands for Weight sessions.
type SessionSample struct {
	Now      clock.Millis
	Settings *settings.Settings
	Sessions []nodestatus.Session
	Weight   int64
}

// CountBy returns the headcount of each group, in no order. getKey returns a session's group.
func (c *SessionSample) CountBy(getKey func(nodestatus.Session) uint32) []*message.Headcount {
	groups := HeadcountByKey{}
	for _, session := range c.Sessions {
		session.AddTo(groups.findOrCreate(getKey(session)), c.Settings.Topology, c.Weight)
	}
	return slices.Collect(maps.Values(groups))
}

// Effect is what new settings would do to the viewers of one edge, at their current bitrates.
type Effect struct {
	MovedCount   int64 `json:"moved_count"`
	LimitedCount int64 `json:"limited_count"`
	// UnforcedCount is the number of viewers that the settings would move or limit, if anything could make them.
	UnforcedCount int64 `json:"unforced_count,omitempty"`
	// UnknownBitrateCount is the number of viewers that only MovedCount covers, because no viewer of the edge reports a bitrate.
	UnknownBitrateCount int64 `json:"unknown_bitrate_count,omitempty"`
	// LowRateChange and HighRateChange assume the cheapest and the most expensive allowed PoP for each moved viewer.
	LowRateChange  money.Rate `json:"low_rate_change"`
	HighRateChange money.Rate `json:"high_rate_change"`
}

// EstimateEffect returns the effect of next, a successor of the sample's settings. Viewers whom the
// current settings already move or limit are not counted again. The viewers must also save savedShare of their
// spend, under one common ceiling. It gives the sessions without a bitrate the mean of the others.
func (c *SessionSample) EstimateEffect(next *settings.Settings, savedShare float64) Effect {
	var total message.Headcount
	for _, session := range c.Sessions {
		session.AddTo(&total, c.Settings.Topology, 1)
	}
	meanKbps := uint16(NewAudience(&total).MeanBitrateKbps)
	for index, session := range c.Sessions {
		c.Sessions[index].BitrateKbps = cmp.Or(session.BitrateKbps, meanKbps)
	}
	if savedShare <= 0 {
		return c.estimateEffectUnder(next, math.MaxUint32)
	}
	var currentRate money.Rate
	for _, session := range c.Sessions {
		currentRate += c.Settings.Topology.Pops[session.Pop].Price.RateAt(c.Weight * int64(session.BitrateKbps))
	}
	ceilingKbps := sort.Search(math.MaxUint16, func(kbps int) bool {
		return c.estimateEffectUnder(next, uint32(kbps+1)).LowRateChange > -currentRate.Scale(savedShare)
	})
	return c.estimateEffectUnder(next, uint32(ceilingKbps))
}

func (c *SessionSample) estimateEffectUnder(next *settings.Settings, ceilingKbps uint32) (effect Effect) {
	for _, session := range c.Sessions {
		cohort := session.Cohort
		kbps := int64(session.BitrateKbps)
		nextKbps := int64(session.BitrateKbps)
		lowPrice := next.Topology.Pops[session.Pop].Price
		highPrice := lowPrice
		if kbps == 0 {
			effect.UnknownBitrateCount += c.Weight
		}
		if session.IsSteered {
			ladder := next.Topology.Channels[session.Channel].Ladder
			limit := min(next.GetSessionLimit(c.Now, cohort, session.Channel), ceilingKbps)
			rungKbps := int64(ladder[ladder.FindRung(limit)])
			isAboveLimit := rungKbps < kbps && limit < c.Settings.GetSessionLimit(c.Now, cohort, session.Channel)
			isOnForbiddenPop := !next.IsPopAllowed(c.Now, cohort, session.Pop) && c.Settings.IsPopAllowed(c.Now, cohort, session.Pop)
			pop := &next.Topology.Pops[session.Pop]
			isEnforced := !session.LacksModule || pop.Gate != "" || pop.HasSharedPlaylists && !session.LacksGroup
			if isAboveLimit && !isEnforced || isOnForbiddenPop && session.IsPassive {
				effect.UnforcedCount += c.Weight
			}
			if isAboveLimit && isEnforced {
				effect.LimitedCount += c.Weight
				nextKbps = rungKbps
			}
			if isOnForbiddenPop && !session.IsPassive {
				effect.MovedCount += c.Weight
				lowPrice, highPrice = findPriceRange(c.Now, next, cohort)
			}
		}
		currentRate := c.Settings.Topology.Pops[session.Pop].Price.RateAt(c.Weight * kbps)
		effect.LowRateChange += lowPrice.RateAt(c.Weight*nextKbps) - currentRate
		effect.HighRateChange += highPrice.RateAt(c.Weight*nextKbps) - currentRate
	}
	return effect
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
