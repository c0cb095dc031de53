package oracle

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// ExpectHeldCeilings checks that, while a session's cohort is stale or its edge is frozen, its ceilings stay within one rung of
// the first that it got in that state. The scenario must give no other reason for a cut: no limit, no incident at a PoP, no
// outage of the edges, and a cap that does not bind.
func (o *Oracle) ExpectHeldCeilings() {
	firstRungs := map[uint64]int{}
	checkGrant := func(exchange *engine.Exchange, session uint64, cohort topology.CohortID, grant player.Grant, issuedAt clock.Millis) {
		if grant.Kbps == 0 {
			return
		}
		ban := o.findBan(o.cohorts[cohort], exchange.HandledAt, o.findEdgeBan(exchange.Process, exchange.HandledAt))
		rung := grant.RungAt(o.topology.Channels[0].Ladder, issuedAt)
		switch firstRung, isHeld := firstRungs[session]; {
		case ban.kind != checker.Freshness && ban.kind != Override:
			delete(firstRungs, session)
		case isHeld && rung < firstRung-1:
			o.result.AddViolation(checker.Freshness, "at %d ms, %s took a session of %s from rung %d to rung %d; %s",
				exchange.HandledAt, exchange.Process, o.cohorts[cohort].name, firstRung, rung, ban.reason)
			delete(firstRungs, session)
		case !isHeld:
			firstRungs[session] = rung
		}
	}
	o.simulation.OnReply = append(o.simulation.OnReply, func(exchange *engine.Exchange) {
		for index := range exchange.Reports {
			report, directive := &exchange.Reports[index], &exchange.Directives[index]
			if report.Path == topology.NoPop || report.Flags&player.Resuming != 0 {
				delete(firstRungs, report.Session)
			}
			checkGrant(exchange, report.Session, report.Cohort, directive.Ceiling, directive.IssuedAt)
		}
		for index := range exchange.Polls {
			poll := &exchange.Polls[index]
			if poll.Flags&player.Resuming != 0 {
				delete(firstRungs, poll.State.Session)
			}
			checkGrant(exchange, poll.State.Session, poll.State.Cohort, poll.State.Ceiling, poll.RepliedAt)
		}
	})
}
