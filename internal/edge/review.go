package edge

import (
	"math"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// A push expires soon after its decision, so a tick decides only as many as the edge can send before the next. That is
// minTickPushCount for one event loop. A larger edge has more loops, and reaches all its sessions in maxPushTickCount ticks.
const (
	minTickPushCount = 1024
	maxPushTickCount = 16
)

// maxPushedRedirectAge is the time without most pop-agents up to which an edge pushes redirections. If every edge lacks them,
// that limits the handshakes.
const maxPushedRedirectAge = 10 * clock.Second

// review says when to decide again for a session without a new report: at a time, or after an alert for its PoP.
type review struct {
	// dueTick counts role.TickInterval from the edge's start.
	dueTick uint32
	pop     topology.PopID
}

var noReview = review{dueTick: math.MaxUint32, pop: topology.NoPop}

// scheduleReview replaces the review of s, which has an extension. A dueAt of 0 means only after an alert.
func (e *Edge) scheduleReview(s *session, pop topology.PopID, dueAt clock.Millis) {
	scheduled := review{dueTick: noReview.dueTick, pop: pop}
	if dueAt != 0 {
		scheduled.dueTick = uint32(numeric.DivideRoundingUp(max(0, dueAt-e.env.StartedAt), role.TickInterval))
	}
	e.extensions.reviews[s.extensionIndex] = scheduled
}

func (e *Edge) cancelReview(s *session) {
	if s.extensionIndex != 0 {
		e.extensions.reviews[s.extensionIndex] = noReview
	}
}

// reviewSessions decides again for each session that is due, or whose PoP has a new alert.
func (e *Edge) reviewSessions(now clock.Millis) {
	var isAlerted []bool
	for _, pop := range e.dispatcher.TakeAlertedPops() {
		if isAlerted == nil {
			isAlerted = make([]bool, len(e.env.Settings.Topology.Pops))
		}
		isAlerted[pop] = true
	}
	e.tokens.now = now
	tick := uint32((now - e.env.StartedAt) / role.TickInterval)
	pushLimit := min(len(e.pushes)+max(minTickPushCount, len(e.extensions.reviews)/maxPushTickCount), maxPushCount)
	for index, scheduled := range e.extensions.reviews {
		isDue := scheduled.dueTick <= tick || int(scheduled.pop) < len(isAlerted) && isAlerted[scheduled.pop]
		if isDue && len(e.pushes) < pushLimit {
			e.reviewSession(now, e.extensions.get(uint32(index)))
		} else if isDue {
			e.extensions.reviews[index].dueTick = tick
		}
	}
}

// reviewSession pushes a move or a cut if the dispatcher proposes one. Only a module player can be moved this way.
func (e *Edge) reviewSession(now clock.Millis, extended *extension) {
	state := &extended.push
	e.report = state.report
	report := &e.report
	_, s := e.sessions.locate(report.Session)
	current := e.leases.findCohort(s.cohort)
	if current == nil || report.Cohort != s.cohort || now-s.reportedAt > player.IdleTimeout/2 {
		// A move would be an arrival at a time that no admission token covers, if the player has paused.
		e.cancelReview(s)
		return
	}
	if now-state.returnedAt <= polling.Retention && now-s.reportedAt > e.getReportInterval() {
		// A balancer sends the player's polls to any edge, so its silence here shows no outage.
		e.cancelReview(s)
		return
	}
	if report.HeldIssuedAt != 0 && now-report.MeasuredAt() > player.IdleTimeout {
		// The report has queued for so long that the player may hold a lower ceiling, which this edge has forgotten.
		e.cancelReview(s)
		return
	}
	echoed := report.Held
	report.Held = state.grant
	request := e.prepareRequest(now, s, report, current, hasFreshMeasurement(now, report))
	request.IsReview = true
	proposal := e.dispatcher.Decide(now, &s.dispatch, request)
	report.Held = echoed
	reviewAt := proposal.ReviewAt
	e.scheduleReview(s, report.Path, reviewAt)
	proposal = e.overrule(now, s, request, proposal)
	acceptsPush := report.Flags&player.AcceptsPush != 0
	if !acceptsPush {
		proposal.MoveTo = topology.NoPop
	}
	grantedRung := state.grant.RungAt(e.getLadder(report), now)
	needsPeer := acceptsPush && proposal.MoveTo == topology.NoPop && e.needsPeersTokens(now, report) &&
		!e.tokens.lacksMostAgents(now, maxPushedRedirectAge)
	if proposal.MoveTo == topology.NoPop && proposal.StayRung >= grantedRung && !needsPeer {
		return
	}
	proposal.StayRung = min(proposal.StayRung, grantedRung)
	e.limitByPush(now, state, request, &proposal)
	push := Push{Session: s.id, Route: report.Route, Path: report.Path}
	e.resetDirective(now, &push.Directive)
	e.issueDirective(now, s, request, proposal, &push.Directive)
	if push.Directive.Ceiling.Kbps == 0 {
		return
	}
	e.recordDirective(now, s, report, &push.Directive, reviewAt)
	if push.Directive.RedirectToPeer = needsPeer; needsPeer {
		e.cancelReview(s)
	}
	extended.polling.ApplyPush(report.Path, &push.Directive)
	path := report.Path
	if push.Directive.MoveTo != topology.NoPop {
		path = push.Directive.MoveTo
	}
	if acceptsPush {
		push.Pathways = e.dispatcher.ListFallbacks(now, s.id, s.cohort, current.lease, path, true)
		e.pushes = append(e.pushes, push)
	}
}
