package plant

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxAnswerOvertaking bounds the time by which a report that one pop-agent answers can be older than one that the other has answered:
// the age up to which a reporter resends it, and as much again for the last request.
const maxAnswerOvertaking = 2 * telemetry.MaxReportAge

// offer is an advert with a lifetime that an agent may use. Its times are scenario times.
type offer struct {
	effectiveAt, expiresAt clock.Millis
	headroom, headroomKbps int64
	// isAnswerLost means that the offer replaces no other, since the agent may not have received it.
	isAnswerLost bool
}

// offerSchedule turns a PoP's offers into the adverts in force.
type offerSchedule struct {
	// pending holds the offers that are not in the history yet, in the order in which they take effect.
	pending []offer
	// standing holds those of the last advert in the history. At most one is acknowledged.
	standing []offer
}

// Acknowledge takes a pop-agent's answer to a report of the PoP.
func (p *Pop) Acknowledge(report telemetry.PopReport, ack telemetry.AdvertAck) {
	if ack.EffectiveAt != 0 {
		p.addOffer(report, ack.EffectiveAt, false)
	}
}

// RecordLostAnswer takes a report whose request has failed, but may have reached the agent that it names. The agent cannot know that,
// so the offer stands from its own time, unless a retry is acknowledged.
func (p *Pop) RecordLostAnswer(report telemetry.PopReport) {
	if report.ValidFor != 0 {
		p.addOffer(report, report.At, true)
	}
}

func (p *Pop) addOffer(report telemetry.PopReport, effectiveAt clock.Millis, isAnswerLost bool) {
	origin := p.world.Topology.Windows.Origin
	added := offer{effectiveAt - origin, report.At + report.ValidFor - origin, report.Headroom, report.HeadroomKbps, isAnswerLost}
	schedule := &p.offers
	schedule.pending = slices.DeleteFunc(schedule.pending, func(o offer) bool { return o.isAnswerLost && o.expiresAt == added.expiresAt })
	schedule.pending = append(schedule.pending, added)
	slices.SortFunc(schedule.pending, func(a, b offer) int {
		return cmp.Or(cmp.Compare(a.effectiveAt, b.effectiveAt), cmp.Compare(a.expiresAt, b.expiresAt))
	})
	// One agent's answers come in order, and no offer takes effect before it was made.
	p.recordOffers(report.At - origin - maxAnswerOvertaking)
}

// recordOffers writes each change of the offers in force before the time until.
func (p *Pop) recordOffers(until clock.Millis) {
	schedule := &p.offers
	for at := schedule.findNextChange(); at < until; at = schedule.findNextChange() {
		schedule.advanceTo(at)
		if len(schedule.standing) == 0 {
			p.recordAdvert(at-advertNotice, 0, nil)
			continue
		}
		var headroom, headroomKbps int64
		for _, o := range schedule.standing {
			headroom, headroomKbps = max(headroom, o.headroom), max(headroomKbps, o.headroomKbps)
		}
		p.recordAdvert(at-advertNotice, headroom, &headroomKbps)
	}
}

// findNextChange returns the first time at which an offer takes effect or expires, or math.MaxInt64.
func (s *offerSchedule) findNextChange() clock.Millis {
	at := clock.Millis(math.MaxInt64)
	if len(s.pending) > 0 {
		at = s.pending[0].effectiveAt
	}
	for _, o := range s.standing {
		at = min(at, o.expiresAt)
	}
	return at
}

func (s *offerSchedule) advanceTo(at clock.Millis) {
	for ; len(s.pending) > 0 && s.pending[0].effectiveAt <= at; s.pending = s.pending[1:] {
		next := s.pending[0]
		if !next.isAnswerLost {
			s.standing = slices.DeleteFunc(s.standing, func(o offer) bool { return !o.isAnswerLost || o.expiresAt <= next.expiresAt })
		}
		s.standing = append(s.standing, next)
	}
	s.standing = slices.DeleteFunc(s.standing, func(o offer) bool { return o.expiresAt <= at })
}

// Finish writes the remaining adverts at the end of a run.
func (p *Pop) Finish() { p.recordOffers(math.MaxInt64) }
