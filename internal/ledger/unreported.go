package ledger

import (
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/numeric"
	"kiwara.example/steer/internal/sliceutil"
	"kiwara.example/steer/internal/topology"
)

// unreportedRoundCount is the number of rounds whose measurements count. They outlast the lag of the meters behind a
// change of ceilings.
const unreportedRoundCount = 5

// unreportedSpend is the spend of players that report to no edge that the ledger hears. To an edge, such a player looks
// like one that has left, so only the meters can release its seat.
type unreportedSpend struct {
	// seatRates and unchargedRates have one measurement per round. The first is the cost of seats for all metered bytes
	// that reporting sessions do not explain, and of those that wait for a late meter. The second is the metered rate that
	// no edge has charged or may have spent.
	seatRates, unchargedRates []money.Rate
	// lateMeters is indexed by PoP.
	lateMeters []lateMeter
	// sweptRequests has each edge's request of the last measurement.
	sweptRequests map[topology.NodeID]*message.AllowanceRequest
	// The remaining fields are sums over the edges' newest requests.
	orphanRate, unsteeredRate money.Rate
	edgeCount                 int
}

// measureUnreported follows the meter's advance.
func (l *leadership) measureUnreported(state *State, now clock.Millis) {
	if l.meter.checkpoint-ratePeriod < l.startedAt+escrow.RequestInterval {
		// The charges do not cover the period yet.
		return
	}
	u, rates := &l.unreported, l.meter.measureRates()
	u.orphanRate, u.unsteeredRate, u.edgeCount = 0, 0, 0
	var reportingRate, sweptRate, silentRate money.Rate
	for _, a := range state.accounts {
		if request := l.findFreshRequest(a.edge, now); request != nil {
			u.orphanRate, u.unsteeredRate = u.orphanRate+money.Rate(request.OrphanRate), u.unsteeredRate+money.Rate(request.UnsteeredRate)
			u.edgeCount++
			reportingRate, sweptRate = reportingRate+money.Rate(request.ReportingRate), sweptRate+u.takeSweptRate(a.edge, request)
		} else {
			silentRate += a.getTotal().RateAt(l.meter.checkpoint)
		}
	}
	unexplained := rates.metered - reportingRate.Scale(numeric.DivideOrZero(rates.charged, rates.charged+rates.estimated))
	var waitingSeatRate money.Rate
	u.lateMeters = sliceutil.Extend(u.lateMeters, len(l.meter.pops))
	for id := range u.lateMeters {
		pop, late := &l.meter.pops[id], &u.lateMeters[id]
		if l.meter.isOnTime(pop) {
			*late = lateMeter{}
			continue
		}
		share := numeric.DivideOrZero(l.meter.measureChargedRate(pop), rates.charged+rates.estimated)
		late.update(pop, state.terms.Topology.Pops[id].Price, lateSample{l.meter.checkpoint, reportingRate.Scale(share), sweptRate.Scale(share)})
		unexplained, waitingSeatRate = unexplained+max(0, late.unexplainedRate), waitingSeatRate+late.sumWaitingSeats()
	}
	seatFactor := float64(state.terms.SeatKbps) / float64(state.terms.Topology.Ladder[0])
	u.seatRates = appendRecent(u.seatRates, max(0, unexplained).Scale(seatFactor)+waitingSeatRate)
	u.unchargedRates = appendRecent(u.unchargedRates, max(0, rates.metered-rates.charged-silentRate))
}

// takeSweptRate returns the seats that edge has swept since the last call, or at the first call all that it still holds.
func (u *unreportedSpend) takeSweptRate(edge topology.NodeID, request *message.AllowanceRequest) money.Rate {
	previous := u.sweptRequests[edge]
	if u.sweptRequests[edge] = request; previous.GetIncarnation() != request.Incarnation {
		return money.Rate(request.OrphanRate)
	}
	return money.Rate(request.SweptSeatRate - previous.SweptSeatRate)
}

func appendRecent(rates []money.Rate, rate money.Rate) []money.Rate {
	return append(rates[max(0, len(rates)+1-unreportedRoundCount):], rate)
}

// getUnchargedRate returns the uncharged rate that has lasted for all recent rounds.
func (u *unreportedSpend) getUnchargedRate() money.Rate {
	if len(u.unchargedRates) < unreportedRoundCount {
		return 0
	}
	return slices.Min(u.unchargedRates)
}

// getUncontrolledRate returns the spend rate that no directive can lower.
func (u *unreportedSpend) getUncontrolledRate() money.Rate {
	return u.unsteeredRate + u.getUnchargedRate()
}

// computeOrphanRate returns the seats that the edge of request keeps for unreported players. Silent sessions keep theirs
// as far as any recent measurement could be their spend. Lasting spend beyond that is divided among all edges.
func (u *unreportedSpend) computeOrphanRate(request *message.AllowanceRequest) money.Rate {
	held := money.Rate(request.OrphanRate)
	if len(u.seatRates) < unreportedRoundCount || u.edgeCount == 0 {
		return held
	}
	if uncharged := u.getUnchargedRate(); uncharged > u.orphanRate {
		return held + (uncharged-u.orphanRate)/money.Rate(u.edgeCount)
	}
	return held.Scale(min(1, numeric.DivideOrZero(max(slices.Max(u.seatRates), u.getUnchargedRate()), u.orphanRate)))
}
