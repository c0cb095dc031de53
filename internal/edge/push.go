package edge

import (
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/dispatch"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxPushCount bounds each queue of pushes. A session whose push does not fit gets its directive at its next report.
const maxPushCount = 1 << 18

// Push is a directive for a module player that has not asked for it. It is valid for player.ReplyTimeout after its
// IssuedAt, like a reply, so its admission token counts in the same windows.
type Push struct {
	// Session and Route repeat those of the session's last report.
	Session uint64
	Route   uint32
	// Path is the PoP that the player is on before the directive.
	Path      topology.PopID
	Directive player.Directive
	Pathways  player.Pathways
}

// GatePush is a session's grant for the self-run gate of Pop.
type GatePush struct {
	Session  uint64
	IssuedAt clock.Millis
	// MovedAt is the time at which the edge spent an admission token to send the session to Pop, or 0.
	MovedAt clock.Millis
	Grant   player.Grant
	Pop     topology.PopID
	Channel topology.ChannelID
	// IsRenewedByPlayer means that the gate need not renew the grant.
	IsRenewedByPlayer bool
	// IsEnforcedByPlayer means that the player has the module.
	IsEnforcedByPlayer bool
	// IsCutWithoutReport means that the grant is from a review, and moves nobody.
	IsCutWithoutReport bool
}

// pushState is what the edge needs to decide for a session between its reports.
type pushState struct {
	// report is the session's last one, with its times on this edge's clock.
	report player.Report
	// grant is the last one that this edge issued.
	grant player.Grant
	// grantedAt and movedAt are the times of grant, and of the last directive that named a path.
	grantedAt, movedAt clock.Millis
	// reportedAt is the time of the session's last report before grant.
	reportedAt clock.Millis
	// returnedAt is when a player that polls last came back from another edge, or 0.
	returnedAt clock.Millis
}

func (p *pushState) recordGrant(now clock.Millis, s *session, grant player.Grant) {
	p.grant, p.grantedAt, p.reportedAt = grant, now, s.reportedAt
}

// gateState is the last grant that was queued for a gate.
type gateState struct {
	ceilingUntil clock.Millis
	movedAt      clock.Millis
	kbps         uint32
	pop          topology.PopID
}

// TakePushes returns the queued directives for players. The caller must deliver each one at once.
func (e *Edge) TakePushes() []Push {
	pushes := e.pushes
	e.pushes = nil
	return pushes
}

// TakeGatePushes returns the queued grants for self-run gates, oldest first.
func (e *Edge) TakeGatePushes() []GatePush {
	pushes := e.gatePushes
	e.gatePushes = nil
	return pushes
}

// isRenewalDue reports whether a ceiling that ends at ceilingUntil could expire if the session's next report is lost.
// A player reports once per TTL, which is whole seconds.
func isRenewalDue(now, ceilingUntil, interval clock.Millis) bool {
	return ceilingUntil-now <= 2*numeric.RoundUp(interval, clock.Second)+player.ReplyTimeout
}

// mayHaveCrossedMove reports whether the player may have taken a pushed move since it sent report. A directive for the
// report's path would then send it back there, with no admission token.
func (p *pushState) mayHaveCrossedMove(now clock.Millis, s *session, report *player.Report) bool {
	return report.Flags&player.AcceptsPush != 0 && now-p.movedAt <= 2*player.ReplyTimeout && report.Path != s.playback.directedPath
}

// isDirectiveRedundant reports whether a player that accepts pushes can go without a reply.
func (e *Edge) isDirectiveRedundant(now clock.Millis, s *session, state *pushState, request *dispatch.Request, proposal dispatch.Proposal) bool {
	report := request.Report
	if report.Flags&player.AcceptsPush == 0 || report.Path == topology.NoPop {
		return false
	}
	// The player would discard the reply to a report that has queued for so long, but its gate would take the cut of limitByPush.
	hasQueued := report.HeldIssuedAt != 0 && now-max(report.HeldIssuedAt, report.MeasuredAt()) > player.IdleTimeout
	if state.mayHaveCrossedMove(now, s, report) || hasQueued && now-state.grantedAt <= player.IdleTimeout {
		return true
	}
	isUnchanged := proposal.MoveTo == topology.NoPop && e.getLadder(report)[proposal.StayRung] == state.grant.Kbps
	isHeld := report.Held.Kbps == state.grant.Kbps && report.Held.CeilingUntil == state.grant.CeilingUntil
	// A joiner's first grant has no reduced step, and should get one at once.
	hasReducedStep := state.grant.ReducedUntil > state.grant.CeilingUntil
	ceilingUntil := state.grant.CeilingUntil
	if !request.MayRaise() {
		// A renewal must also precede the time from which Grant.RungAfterReply counts the ceiling as expired.
		ceilingUntil -= 2 * player.ReplyTimeout
	}
	return isUnchanged && isHeld && hasReducedStep && !isRenewalDue(now, ceilingUntil, e.getHeldInterval(s))
}

// limitByPush keeps a session that may not rise at or below the last ceiling, which its report may not echo yet. A later
// grant of a peer replaces that ceiling. So does one that a module got after it left the socket to which that was pushed.
func (e *Edge) limitByPush(now clock.Millis, state *pushState, request *dispatch.Request, proposal *dispatch.Proposal) {
	report := request.Report
	isReplaced := report.HeldIssuedAt > state.grantedAt && report.Held.CeilingUntil > state.grant.CeilingUntil ||
		report.Flags&player.AcceptsPush != 0 && request.HasPeerGrant && report.HeldIssuedAt > state.reportedAt
	if !request.MayRaise() && !isReplaced && (request.IsReview || now-state.grantedAt <= player.IdleTimeout) {
		rung := state.grant.RungAfterReply(e.getLadder(request.Report), now)
		proposal.StayRung = min(proposal.StayRung, rung)
		proposal.MoveRung = min(proposal.MoveRung, rung)
	}
}

// recordDirective queues the grant of directive for a self-run gate, and keeps what a review needs if anyone could
// receive its result.
func (e *Edge) recordDirective(now clock.Millis, s *session, report *player.Report, directive *player.Directive, reviewAt clock.Millis) {
	path := report.Path
	// A passive player cannot be moved, so MoveTo applies to it only while it has no path.
	if directive.MoveTo != topology.NoPop && (report.Kind != player.Passive || path == topology.NoPop) {
		path = directive.MoveTo
	}
	push := GatePush{Session: s.id, IssuedAt: now, Grant: directive.Ceiling, Pop: path, Channel: report.Channel}
	push.IsRenewedByPlayer = report.Kind != player.Passive && report.Path != topology.NoPop
	push.IsEnforcedByPlayer = report.Kind == player.Module
	push.IsCutWithoutReport = e.request.IsReview && directive.MoveTo == topology.NoPop
	if path == directive.MoveTo {
		push.MovedAt = now
	}
	if extended := e.extensions.find(s); extended != nil && directive.Ceiling.Kbps != 0 {
		e.queueGateRelease(&extended.gate, push)
		// A module that polls between two sockets replaces the grant that the first had.
		if extended.push.grantedAt != 0 {
			extended.push.recordGrant(now, s, directive.Ceiling)
		}
	}
	isGated := path != topology.NoPop && e.env.Settings.Topology.Pops[path].Gate == config.GateSelfRun
	if path == topology.NoPop || !isGated && report.Flags&player.AcceptsPush == 0 {
		e.cancelReview(s)
		return
	}
	extended := e.extensions.findOrCreate(s)
	extended.push.report = *report
	if report.Flags&player.AcceptsPush == 0 && report.Held.Kbps != 0 && report.Issuer != e.clocks.Own && extended.push.grantedAt != 0 {
		extended.push.returnedAt = now
	}
	if directive.MoveTo != topology.NoPop {
		extended.push.movedAt = now
	}
	if directive.Ceiling.Kbps != 0 {
		extended.push.recordGrant(now, s, directive.Ceiling)
	}
	if isGated && directive.Ceiling.Kbps != 0 {
		e.queueGatePush(&extended.gate, push, max(e.getHeldInterval(s), clock.Millis(directive.ReportAfterMs)))
	}
	// The report of a session that is moving describes the path that it leaves.
	if path == report.Path && extended.push.grant.Kbps != 0 && !extended.push.mayHaveCrossedMove(now, s, report) {
		e.scheduleReview(s, path, reviewAt)
	} else {
		e.cancelReview(s)
	}
}

// queueGateRelease ends the ceiling at the gate that a session leaves for next.Pop, since each gate has a token bucket of
// its own. The ceiling lasts while the player takes the move.
func (e *Edge) queueGateRelease(last *gateState, next GatePush) {
	if last.kbps == 0 || last.pop == next.Pop {
		return
	}
	if len(e.gatePushes) < maxPushCount {
		until := min(last.ceilingUntil, next.IssuedAt+polling.MoveGrace)
		e.gatePushes = append(e.gatePushes, GatePush{
			Session: next.Session, IssuedAt: next.IssuedAt, Pop: last.pop, Channel: next.Channel, IsEnforcedByPlayer: next.IsEnforcedByPlayer,
			Grant: player.Grant{
				Kbps: last.kbps, CeilingUntil: until, ReducedUntil: until, IdleUntil: next.Grant.IdleUntil, Clock: next.Grant.Clock, ForbidsRaise: true,
			},
		})
	}
	*last = gateState{}
}

// queueGatePush skips a grant that only extends a ceiling which the gate still has for long enough.
func (e *Edge) queueGatePush(last *gateState, push GatePush, interval clock.Millis) {
	isKnown := push.MovedAt == 0 && push.Pop == last.pop && push.Grant.Kbps == last.kbps && !isRenewalDue(push.IssuedAt, last.ceilingUntil, interval)
	if !isKnown && len(e.gatePushes) < maxPushCount {
		push.MovedAt = max(push.MovedAt, last.movedAt)
		e.gatePushes = append(e.gatePushes, push)
		*last = gateState{ceilingUntil: push.Grant.CeilingUntil, movedAt: push.MovedAt, kbps: push.Grant.Kbps, pop: push.Pop}
	}
}

func (e *Edge) getLadder(report *player.Report) topology.Ladder {
	return e.env.Settings.Topology.Channels[report.Channel].Ladder
}
