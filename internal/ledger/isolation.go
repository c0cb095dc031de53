package ledger

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/topology"
)

// limitTable is soft state: each edge's newest message.PopLimits, and what its pop-agents have heard of it since.
type limitTable map[topology.NodeID]*edgeLimits

type edgeLimits struct {
	request *message.AllowanceRequest
	// topology is that of the request's settings, or nil if the ledger had another version.
	topology *topology.Topology
	// silentUntil has, for each pop-agent, the time up to which it answered no request after the contact deadline.
	silentUntil map[topology.NodeID]clock.Millis
}

func (t limitTable) recordRequest(edge topology.NodeID, request *message.AllowanceRequest, current *settings.Settings) {
	if previous := t[edge]; previous != nil && request.SentAtMs <= previous.request.SentAtMs {
		return
	}
	t[edge] = &edgeLimits{request: request}
	if limits := request.Limits; limits != nil && len(limits.Pops) == len(limits.Rates) && request.SettingsVersion == current.Version {
		t[edge].topology = current.Topology
	}
}

func (t limitTable) recordSilences(agent topology.NodeID, silences []*message.EdgeSilence) {
	for _, silence := range silences {
		e := t[topology.NodeID(silence.Edge)]
		if e == nil || e.topology == nil || silence.LastRequestMs > e.request.Limits.ContactDeadlineMs {
			continue
		}
		if e.silentUntil == nil {
			e.silentUntil = map[topology.NodeID]clock.Millis{}
		}
		e.silentUntil[agent] = max(e.silentUntil[agent], clock.Millis(silence.UntilMs))
	}
}

// findIsolatedUntil returns the time up to which too few pop-agents can have answered the edge to lift its limits, or 0.
func (e *edgeLimits) findIsolatedUntil(edge topology.NodeID, current *topology.Topology) clock.Millis {
	witnesses, quorum := escrow.ListWitnesses(e.topology, edge)
	// The edge may have got newer settings.
	if currentWitnesses, _ := escrow.ListWitnesses(current, edge); len(witnesses) == 0 || !slices.Equal(witnesses, currentWitnesses) {
		e.topology, e.silentUntil = nil, nil
		return 0
	}
	times := make([]clock.Millis, len(witnesses))
	for index, agent := range witnesses {
		times[index] = e.silentUntil[agent]
	}
	slices.Sort(times)
	return times[quorum-1]
}

// isolation is a period in which an edge was dead, or kept to limits.
type isolation struct {
	from, until clock.Millis
	limits      *message.PopLimits
	// A later incarnation may use prepaidRate on any PoP.
	prepaidRate money.Rate
}

// recordIsolations extends the isolations of the silent edges.
func (m *meter) recordIsolations(table limitTable, accounts []*account) {
	for _, a := range accounts {
		// The edge keeps only the limits of the request that the log records, and of later ones.
		e := table[a.edge]
		if e == nil || e.silentUntil == nil || e.request.Incarnation != a.incarnation || clock.Millis(e.request.SentAtMs) < a.acknowledgedAt {
			continue
		}
		edge, limits := m.openEdge(a.edge), e.request.Limits
		next := isolation{
			from:  clock.Millis(e.request.SentAtMs) + escrow.IsolationDelay + m.terms.Lifetime + escrow.Guard,
			until: e.findIsolatedUntil(a.edge, m.terms.Topology) - escrow.Guard, limits: limits, prepaidRate: m.terms.ComputePrepaidRate(a.edge),
		}
		if next.until > next.from {
			edge.isolations = append(slices.DeleteFunc(edge.isolations, func(i isolation) bool { return i.limits == limits }), next)
		}
	}
}

// sumRates returns the most that the edge spends on the selected PoPs.
func (i *isolation) sumRates(isSelected func(topology.PopID) bool) money.Rate {
	total := i.prepaidRate
	for index, pop := range i.limits.Pops {
		if isSelected(topology.PopID(pop)) {
			total += money.Rate(i.limits.Rates[index])
		}
	}
	return total
}

// getLastIsolation returns the zero value if there is none.
func (e *edgeMeter) getLastIsolation() isolation {
	if len(e.isolations) == 0 {
		return isolation{}
	}
	return e.isolations[len(e.isolations)-1]
}

// boundCost returns the most of the cost of next that the edge can have spent on the selected PoPs.
func (e *edgeMeter) boundCost(next estimate, isSelected func(topology.PopID) bool) money.Fractional {
	for _, i := range e.isolations {
		if i.from <= next.from && next.until <= i.until {
			return min(next.cost, next.inheritedCost+i.sumRates(isSelected).FractionalCostOver(next.until-next.from))
		}
	}
	return next.cost
}

// sumOnPops bounds each unattributed estimate that overlaps [from, until) by the PoPs that are selected for it.
func (e *edgeMeter) sumOnPops(from, until clock.Millis, isSelected func(topology.PopID, estimate) bool) (total money.Fractional) {
	for _, next := range e.unattributed {
		if next.until > from && next.from < until {
			total += e.boundCost(next, func(pop topology.PopID) bool { return isSelected(pop, next) })
		}
	}
	return total
}

// dropFinalEstimates drops the estimates of [from, until) that sumOnPops counts in full for pop.
func (e *edgeMeter) dropFinalEstimates(from, until clock.Millis, pop topology.PopID) {
	e.unattributed = slices.DeleteFunc(e.unattributed, func(next estimate) bool {
		return next.until > from && next.from < until && e.boundCost(next, func(other topology.PopID) bool { return other == pop }) == next.cost
	})
}

// sumUnattributed bounds what edge has spent since from, and no meter shows, on the PoPs whose readings end before
// meteredBefore.
func (m *meter) sumUnattributed(edge *edgeMeter, from, meteredBefore clock.Millis) money.Fractional {
	return edge.sumOnPops(from, escrow.Forever, func(pop topology.PopID, next estimate) bool {
		return m.isUnmetered(pop, min(meteredBefore, next.until+m.getLookback()))
	})
}

func (m *meter) isUnmetered(pop topology.PopID, instant clock.Millis) bool {
	return int(pop) < len(m.pops) && m.pops[pop].getMeteredAt() < instant && !m.terms.Topology.Deployment.Pops[pop].Retired
}

// findUnmeteredLimit returns the highest rate at which edge can now spend on the PoPs whose meters are behind.
func (m *meter) findUnmeteredLimit(edge topology.NodeID) money.Rate {
	if last := m.openEdge(edge).getLastIsolation(); last.until >= m.checkpoint-maxRequestAge {
		return last.sumRates(func(pop topology.PopID) bool { return m.isUnmetered(pop, m.checkpoint) })
	}
	return math.MaxInt64
}
