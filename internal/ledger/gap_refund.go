package ledger

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

// gapRefund is what the first reading after a gap has taken out of the estimates of the window that begins at windowStart. The counter
// may have stuck during the gap, so that money stays counted until the next readings show otherwise. No summary has it.
type gapRefund struct {
	windowStart clock.Millis
	// charges is less the reading's cost, and may be negative. All PoPs share unattributed.
	charges, unattributed money.Fractional
}

// computeGapRefund precedes the application of next, which is higher than the last reading of id. It returns the zero value unless
// next ends a gap while sessions report use.
func (m *meter) computeGapRefund(id topology.PopID, next *message.MeterReading) gapRefund {
	pop := &m.pops[id]
	_, from, until := pop.measureRate(0)
	endsGap := clock.Millis(next.MeteredAtMs)-until > 2*max(until-from, ratePeriod)
	if !endsGap || pop.charges.sumFields(m.checkpoint-clock.Second, m.checkpoint).used == 0 {
		return gapRefund{}
	}
	start := m.getWindowStart()
	cost := m.model.Topology.Pops[id].Price.CostOf(next.CumulativeBytes - pop.getLastReading().CumulativeBytes)
	return gapRefund{start, m.sumUnmetered(pop.charges, start, pop.getMeteredAt()) - money.Fractional(cost), m.sumUnattributed(start)}
}

// expireGapRefund drops the gapRefund of a PoP that is idle, or whose meter sends no second reading within ratePeriod.
func (p *popMeter) expireGapRefund(checkpoint clock.Millis) {
	if p.stall.stuckFrom == 0 && (p.stall.since != 0 || checkpoint-p.advancedAt > ratePeriod) {
		p.gapRefund = gapRefund{}
	}
}

// sumGapRefunds returns the withheld refunds of the window that begins at start.
func (m *meter) sumGapRefunds(start clock.Millis) money.Fractional {
	var charges, unattributed money.Fractional
	for id := range m.pops {
		if refund := m.pops[id].gapRefund; refund.windowStart == start {
			charges += refund.charges
			unattributed = max(unattributed, refund.unattributed)
		}
	}
	return max(0, charges+unattributed)
}
