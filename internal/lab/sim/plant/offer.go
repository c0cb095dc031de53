package plant

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxAnswerOvertaking bounds the time by which a report that one pop-agent answers can be older than one that the other has answered.
// A reporter resends a report for 15 s.
const maxAnswerOvertaking = 30 * clock.Second

// offer is an acknowledged advert with a lifetime. Its times are scenario times.
type offer struct {
	effectiveAt, expiresAt clock.Millis
	headroom, headroomKbps int64
}

// offerSchedule turns a PoP's acknowledged offers into the adverts in force.
type offerSchedule struct {
	// pending holds the offers that are not in the history yet, in the order in which they take effect.
	pending []offer
	// recorded is the last offer in the history, or nil if none is in force.
	recorded *offer
}

// Acknowledge takes a pop-agent's answer to a report of the PoP.
func (p *Pop) Acknowledge(report telemetry.PopReport, ack telemetry.AdvertAck) {
	if ack.EffectiveAt == 0 {
		return
	}
	origin := p.world.Topology.Windows.Origin
	schedule := &p.offers
	schedule.pending = append(schedule.pending, offer{ack.EffectiveAt - origin, report.At + report.ValidFor - origin, report.Headroom, report.HeadroomKbps})
	slices.SortFunc(schedule.pending, func(a, b offer) int {
		return cmp.Or(cmp.Compare(a.effectiveAt, b.effectiveAt), cmp.Compare(a.expiresAt, b.expiresAt))
	})
	// One agent's answers come in order, and no offer takes effect before it was made.
	p.recordOffers(report.At - origin - maxAnswerOvertaking)
}

// recordOffers writes each change of the headroom in force up to the time until.
func (p *Pop) recordOffers(until clock.Millis) {
	schedule := &p.offers
	for len(schedule.pending) > 0 && schedule.pending[0].effectiveAt <= until {
		next := schedule.pending[0]
		schedule.pending = schedule.pending[1:]
		isReplaced := len(schedule.pending) > 0 && schedule.pending[0].effectiveAt == next.effectiveAt
		if !isReplaced && next.effectiveAt < next.expiresAt {
			p.recordExpiry(next.effectiveAt - 1)
			p.recordAdvert(next.effectiveAt-advertNotice, next.headroom, &next.headroomKbps)
			schedule.recorded = &next
		}
	}
	p.recordExpiry(until)
}

func (p *Pop) recordExpiry(until clock.Millis) {
	if recorded := p.offers.recorded; recorded != nil && recorded.expiresAt <= until {
		p.recordAdvert(recorded.expiresAt-advertNotice, 0, nil)
		p.offers.recorded = nil
	}
}

// Finish writes the remaining adverts at the end of a run.
func (p *Pop) Finish() { p.recordOffers(math.MaxInt64) }
