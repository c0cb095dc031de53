package escrow

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/sliceutil"
	"kiwara.example/steer/internal/topology"
)

const (
	// contactTimeout is the time from the last request that the ledger recorded to PopLimits.ContactDeadlineMs. It
	// exceeds the time between two such requests.
	contactTimeout = 3 * clock.Second
	// IsolationDelay is the time from that request until the limits apply. Pop-agents can answer after the deadline.
	IsolationDelay = contactTimeout + clock.Second
	// limitMargin leaves room for the fluctuation of a PoP's rate.
	limitMargin = 1.05
	// rungSaving is the typical share of its rate that a session saves by giving up one rung.
	rungSaving = 0.3
	// maxHeadroomAge is the age of a PoP's headroom up to which it covers all arrivals before the limits apply.
	maxHeadroomAge = 2 * clock.Second
)

// Admission is what an edge has heard from its pop-agents. The times are those of its answered requests.
type Admission interface {
	GetAnsweredAt(agent topology.NodeID) clock.Millis
	// GetMaxHeadroom returns message.TokenGrant.MaxHeadroom.
	GetMaxHeadroom(pop topology.PopID) (headroom int64, requestedAt clock.Millis)
}

// isolation keeps an edge's message.PopLimits. The ledger cannot tell a dead edge from an isolated one, so without
// them it would have to assume that a dead edge spends its whole allowance on any PoP whose meter is missing.
type isolation struct {
	admission Admission
	witnesses []topology.NodeID
	quorum    int
	usedPops  []topology.PopID
	// pops is indexed by PopID.
	pops []popIsolation
	// acknowledgedAt is the time of the newest request that the ledger has recorded, or 0.
	acknowledgedAt clock.Millis
	// declarations are those since acknowledgedAt. The ledger may rely on any of them.
	declarations []declaration
	// isActive means that the limits apply. A failed request then lowers a ceiling to the lowest rung.
	isActive bool
}

type popIsolation struct {
	// movedRate is the cost of recent moves to the PoP, which are charged to the previous path until they are echoed.
	movedRate periodPeak[money.Rate]
	// limit and credit are valid while isActive. credit is the unused limit that pays for the PoP's part of the costs
	// that the bucket pays for.
	limit  popLimit
	credit money.Fractional
}

// popLimit is the rate of a PoP up to which ceilings may rise, and the declared one, up to which sessions may arrive and
// directives are extended.
type popLimit struct{ raises, declared money.Rate }

type declaration struct {
	sentAt clock.Millis
	// limits is indexed by PopID.
	limits []popLimit
}

// ListWitnesses returns the primary pop-agents of the PoPs of edge in ascending order, and how many of them must answer
// the edge to lift its limits.
func ListWitnesses(t *topology.Topology, edge topology.NodeID) (witnesses []topology.NodeID, quorum int) {
	for _, pop := range t.ListEdgePops(edge) {
		witnesses = append(witnesses, t.Pops[pop].Agent)
	}
	slices.Sort(witnesses)
	witnesses = slices.Compact(witnesses)
	return witnesses, (len(witnesses) + 1) / 2
}

func (i *isolation) reconfigure(t *topology.Topology, self topology.NodeID) {
	i.witnesses, i.quorum = ListWitnesses(t, self)
	i.usedPops, i.pops = t.ListEdgePops(self), sliceutil.Extend(i.pops, len(t.Pops))
}

func (i *isolation) acknowledge(acknowledgedAt clock.Millis) {
	i.acknowledgedAt = max(i.acknowledgedAt, acknowledgedAt)
	i.declarations = slices.DeleteFunc(i.declarations, func(d declaration) bool { return d.sentAt < i.acknowledgedAt })
}

// refreshIsolation decides whether the limits apply. It precedes the update of refreshedAt.
func (w *Wallet) refreshIsolation(now clock.Millis) {
	i := &w.isolation
	deadline := i.acknowledgedAt + contactTimeout
	i.isActive = len(i.declarations) > 0 && now+refreshInterval >= i.acknowledgedAt+IsolationDelay && i.countAnswersAfter(deadline) < i.quorum
	for _, id := range i.usedPops {
		pop := &i.pops[id]
		if pop.movedRate.rotate(now, 2*w.terms.ReportInterval); !i.isActive {
			pop.credit = 0
			continue
		}
		pop.limit = i.findLowestLimit(id)
		unused := max(0, pop.limit.raises-w.getPopRate(id)).FractionalCostOver(now - w.refreshedAt)
		pop.credit = min(pop.credit+unused, w.bucket.level/money.Fractional(len(i.usedPops)))
	}
}

// chargeFixedCost charges pop a cost that is not proportional to time.
func (w *Wallet) chargeFixedCost(pop topology.PopID, cost money.Fractional) {
	w.totals.pops[pop].charged += cost
	w.isolation.pops[pop].credit -= cost
}

// limitRungOnPop returns the highest rung up to maxRung that the limit of pop permits. Near the limit, some sessions give
// up one rung, so that others can arrive and all directives can be extended.
func (w *Wallet) limitRungOnPop(now clock.Millis, h *Holding, pop topology.PopID, maxRung int, dither float32) int {
	state, price, popRate := &w.isolation.pops[pop], w.terms.Topology.Pops[pop].Price, w.getPopRate(pop)
	heldRung, heldRate := 0, money.Rate(0)
	if h.flags&hasPath != 0 && pop == h.pop {
		heldRung, heldRate = int(h.heldRung), h.rate
		if excess := popRate - (state.limit.raises+state.limit.declared)/2; float32(popRate)*dither*rungSaving < float32(excess) {
			return min(maxRung, max(0, heldRung-1))
		}
	}
	rung := maxRung
	for ; rung > heldRung; rung-- {
		rate := w.computeRate(price, w.terms.Topology.Ladder[rung])
		if popRate+rate-heldRate <= state.limit.raises && w.computeFillCost(now, h, rate) <= state.credit {
			break
		}
	}
	return rung
}

func (i *isolation) countAnswersAfter(instant clock.Millis) (count int) {
	for _, agent := range i.witnesses {
		if i.admission.GetAnsweredAt(agent) > instant {
			count++
		}
	}
	return count
}

// findLowestLimit returns 0 for a PoP that was added after a declaration.
func (i *isolation) findLowestLimit(pop topology.PopID) popLimit {
	lowest := popLimit{math.MaxInt64, math.MaxInt64}
	for _, d := range i.declarations {
		if int(pop) >= len(d.limits) {
			return popLimit{}
		}
		lowest = popLimit{min(lowest.raises, d.limits[pop].raises), min(lowest.declared, d.limits[pop].declared)}
	}
	return lowest
}

// getPopRate returns the rate of the sessions that are on pop, or are moving to it.
func (w *Wallet) getPopRate(pop topology.PopID) money.Rate {
	moved := &w.isolation.pops[pop].movedRate
	return w.totals.pops[pop].rate + moved.current + moved.previous
}

func (w *Wallet) fitsCeilingsOnPop(pop topology.PopID) bool {
	return !w.isolation.isActive || w.getPopRate(pop) <= w.isolation.pops[pop].limit.declared
}

func (w *Wallet) fitsSeatOnPop(pop topology.PopID) bool {
	return !w.isolation.isActive || w.getPopRate(pop)+w.computeRate(w.terms.Topology.Pops[pop].Price, 0) <= w.isolation.pops[pop].limit.declared
}

// declareLimits returns the limits for a request at now, or nil after the contact deadline. Each is the PoP's current
// rate, plus seats for all that can arrive before the limits apply.
func (w *Wallet) declareLimits(now clock.Millis) *message.PopLimits {
	i := &w.isolation
	declared := &message.PopLimits{ContactDeadlineMs: int64(i.acknowledgedAt + contactTimeout)}
	if int64(now) > declared.ContactDeadlineMs {
		return nil
	}
	limits := make([]popLimit, len(i.pops))
	for _, pop := range i.usedPops {
		// The rate is unlimited without a recent headroom, and the sum over all PoPs must not overflow.
		arrivalRate := money.Rate(math.MaxInt64 / (2 * len(i.pops)))
		if headroom, requestedAt := i.admission.GetMaxHeadroom(pop); now-requestedAt <= maxHeadroomAge {
			arrivalRate = w.computeRate(w.terms.Topology.Pops[pop].Price, 0).Scale(float64(headroom))
		}
		raises := w.getPopRate(pop).Scale(limitMargin)
		limits[pop] = popLimit{raises, raises + arrivalRate}
		declared.Pops, declared.Rates = append(declared.Pops, uint32(pop)), append(declared.Rates, int64(limits[pop].declared))
	}
	i.declarations = append(i.declarations, declaration{now, limits})
	return declared
}
