package ledger

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// The summaries of earlier releases keep a part of the spend and of the audience in fields that this one does not write. The first leader
// after an upgrade converts them. TestEveryStoredFieldIsReadOrHasAReasonNotToBe lists the fields that it does not need.

// decodeFormerSpend adds the estimates of a summary of an earlier release, which lacks FirstOpenLogWindow.
func (m *meter) decodeFormerSpend(committed *message.MeterState) {
	if committed.FirstOpenLogWindow != nil {
		return
	}
	start := m.getWindowStart()
	window := m.model.Topology.Windows.WindowAt(start)
	if final := m.sumFinalEstimates(window); final > 0 {
		m.openWindow(window).UnattributedMicros = final
	}
	// Release 5a9f0395 was the first with an audience, and with the present estimates.
	var former message.FormerLedgerRecord_MeterState
	if committed.Audience != nil || proto.Unmarshal(message.Encode(committed), &former) != nil {
		return
	}
	// A sum without a start has the charges that stood in for the readings after meteredAt.
	newSum := func(meteredAt, until clock.Millis, micros int64) estimate {
		return estimate{from: min(max(start, meteredAt), until) - m.getLookback(), until: until, cost: money.Fractional(micros)}
	}
	var unattributed estimates
	for id, encoded := range former.Pops {
		pop, stall := &m.pops[id], encoded.Stall
		pop.stalledSince, pop.stuckFrom = clock.Millis(stall.GetSinceMs()), clock.Millis(stall.GetStuckFromMs())
		pop.charges = pop.charges.add(newSum(pop.getMeteredAt(), m.checkpoint, encoded.EstimateMicros))
		// The last sales stand in for the time of the upgrade, as for any outage.
		pop.usage.soldRate = pop.charges.computeMeanRate(m.checkpoint-m.getLookback(), m.checkpoint)
		if readAt := pop.getReadAt(); readAt != 0 && readAt < m.checkpoint-ratePeriod {
			// No shard has sold the ceilings that the players then still hold, and late readings remove the margin of the older charges.
			pop.charges = pop.charges.add(estimate{from: m.checkpoint - clock.Second, until: m.checkpoint, cost: pop.usage.soldRate.FractionalCostOver(m.model.CeilingLength)})
		}
		for _, displaced := range encoded.Displaced {
			unattributed = append(unattributed, estimate{
				from: clock.Millis(displaced.UntilMs - displaced.LengthMs), until: clock.Millis(displaced.UntilMs), cost: money.Fractional(displaced.Micros),
			})
		}
		if length := pop.getMeteredAt() - max(start, pop.stalledSince); stall.GetIsUnexplained() && length > 0 {
			m.addBound(window, topology.PopID(id), money.Rate(stall.SilentRate).CostOver(length))
		}
	}
	for _, edge := range former.Edges {
		sum := newSum(m.findReadAt(), clock.Millis(edge.UntilMs), edge.Micros)
		sum.from = cmp.Or(clock.Millis(edge.FromMs), sum.from)
		unattributed = append(unattributed, sum)
	}
	slices.SortStableFunc(unattributed, func(a, b estimate) int { return cmp.Compare(a.until, b.until) })
	m.unattributed = slices.DeleteFunc(unattributed, func(e estimate) bool { return e.until <= e.from })
	for _, spend := range former.Windows {
		if topology.BudgetWindow(spend.Window) >= window && spend.DisputedMicros > 0 {
			m.addUnattributed(topology.BudgetWindow(spend.Window), money.Micros(spend.DisputedMicros))
		}
	}
}

// decodeAudience returns a copy of the audience of committed. Release 5a9f0395 listed a silent floor twice: by its end in the audience,
// and until a meter had measured it, by its start at its PoP.
func decodeAudience(committed *message.MeterState) *message.AudienceEstimate {
	audience := &message.AudienceEstimate{}
	proto.Merge(audience, committed.Audience)
	for _, joiners := range audience.Joiners {
		joiners.IsJoiner = true
	}
	byEnd := slices.Concat(audience.Silent, audience.Joiners)
	var unmeasured []*message.SilentFloors
	for id, pop := range committed.Pops {
		convert := func(entry *message.SilentFloors) *message.SilentFloors {
			return &message.SilentFloors{Rate: entry.Rate, SilentAtMs: entry.UntilMs, PopNumber: getPopNumber(id)}
		}
		for _, entry := range pop.Floors.GetEntries() {
			unmeasured = append(unmeasured, convert(entry))
		}
		for _, entry := range pop.Manifests.GetEntries() {
			audience.SilentManifests = append(audience.SilentManifests, convert(entry))
		}
	}
	slices.SortStableFunc(unmeasured, func(a, b *message.SilentFloors) int { return cmp.Compare(a.SilentAtMs, b.SilentAtMs) })
	var paired []*message.SilentFloors
	for _, started := range slices.Backward(unmeasured) {
		for _, ending := range slices.Backward(byEnd) {
			if rate := min(started.Rate, ending.Rate); rate > 0 {
				paired = append(paired, &message.SilentFloors{
					Rate: rate, UntilMs: ending.UntilMs, IsJoiner: ending.IsJoiner, SilentAtMs: started.SilentAtMs, PopNumber: started.PopNumber,
				})
				started.Rate, ending.Rate = started.Rate-rate, ending.Rate-rate
			}
		}
	}
	slices.Reverse(paired)
	audience.Silent = slices.DeleteFunc(slices.Concat(byEnd, unmeasured, paired), func(e *message.SilentFloors) bool { return e.Rate == 0 })
	audience.ActiveRate, audience.Duplicate, audience.Joiners = 0, nil, nil
	return audience
}

// findFormerPeakRate returns the peak of the floors of a PoP whose entries release 5a9f0395 has stored. That had only the peak of all PoPs.
func findFormerPeakRate(committed *message.MeterState, floors *message.Silence) int64 {
	if len(floors.GetEntries()) == 0 {
		return 0
	}
	peak := committed.Audience.GetFloorPeak()
	return max(peak.GetCurrent(), peak.GetPrevious())
}

// hasFormerAccounts reports whether the last summary is from a release with an account for each edge. No liability of s covers their grants.
func (s *State) hasFormerAccounts() bool { return s.meter.CheckpointMs != 0 && s.meter.Audience == nil }
