package oracle

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// move is a join, resumption or change of path for which an edge spent an admission token.
type move struct {
	edge     *cluster.Process
	cohort   topology.CohortID
	from, to topology.PopID
	// handledAt is a true time, and issuedAt is on the edge's clock.
	handledAt, issuedAt clock.Millis
}

func (o *Oracle) checkRepliedMoves(exchange *engine.Exchange) {
	for index, directive := range exchange.Directives {
		report := &exchange.Reports[index]
		from := report.Path
		if report.Flags&player.Resuming != 0 {
			from = topology.NoPop
		}
		o.checkMove(move{exchange.Process, report.Cohort, from, directive.MoveTo, exchange.HandledAt, directive.IssuedAt})
	}
	for index := range exchange.Joins {
		// A session that brings its own path has not been moved.
		if join := &exchange.Joins[index]; join.IsAdmitted && join.State.MovedAt != 0 {
			o.checkMove(move{exchange.Process, join.State.Cohort, topology.NoPop, join.State.Path, exchange.HandledAt, join.State.MovedAt})
		}
	}
	for index := range exchange.Polls {
		if poll := &exchange.Polls[index]; poll.HasDirective && poll.State.MovedAt == poll.RepliedAt {
			o.checkMove(move{exchange.Process, poll.State.Cohort, poll.State.PreviousPath, poll.State.Path, exchange.HandledAt, poll.RepliedAt})
		}
	}
}

// checkMove checks m against the overrides, and that it takes no session of a stale cohort to a premium path. A joiner
// may get one if its edge's overrides allow no other.
func (o *Oracle) checkMove(m move) {
	if m.to == topology.NoPop {
		return
	}
	o.checkOverrides(m)
	entersPremium := o.topology.Pops[m.to].Premium && (m.from == topology.NoPop && o.allowsStandardPop(m) || m.from != topology.NoPop && !o.topology.Pops[m.from].Premium)
	if cohort := o.cohorts[m.cohort]; entersPremium && o.isStale(cohort, m.handledAt) {
		o.result.AddViolation(checker.Freshness, "at %d ms, %s took a session of %s from PoP %d to the premium PoP %d; its newest measurement was from %d ms",
			m.handledAt, m.edge, cohort.name, m.from, m.to, cohort.measuredAt)
	}
}

// allowsStandardPop reports whether the overrides at the edge of m leave its cohort a standard PoP. It is true if that edge has exited.
func (o *Oracle) allowsStandardPop(m move) bool {
	n := m.edge.GetCallReceiver().GetNode()
	return n == nil || slices.ContainsFunc(o.topology.Regions[m.cohort.Region()].Pops, func(pop topology.PopID) bool {
		return !o.topology.Pops[pop].Premium && isPopAllowed(n.Settings(), m.issuedAt, m.cohort, pop)
	})
}
