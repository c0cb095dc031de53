package oracle

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

type gateSession struct {
	pop     topology.PopID
	session uint64
}

// gateGrant is a grant for a gate. Its times are true times.
type gateGrant struct {
	player.Grant
	issuedAt clock.Millis
}

// gateWatcher derives each gate's ceilings from the grants that the edges issue, as if all of them arrived.
type gateWatcher struct {
	*Oracle
	grants map[gateSession]gateGrant
	// sessionCohorts has the sessions without the module. checkRaises covers the others.
	sessionCohorts map[uint64]*cohortState
}

// ExpectNoBannedGateRaises checks that no reply or push raises a session's ceiling at a gate while its cohort is stale, or
// its edge is frozen or without the ledger.
func (o *Oracle) ExpectNoBannedGateRaises() {
	w := &gateWatcher{o, map[gateSession]gateGrant{}, map[uint64]*cohortState{}}
	o.simulation.OnReply = append(o.simulation.OnReply, w.checkReplies)
	o.simulation.OnPushes = append(o.simulation.OnPushes, w.checkGatePushes)
}

func (w *gateWatcher) checkReplies(exchange *engine.Exchange) {
	for index := range exchange.Polls {
		poll := &exchange.Polls[index]
		if state := &poll.State; state.Kind != player.Module && poll.HasDirective {
			w.sessionCohorts[state.Session] = w.cohorts[state.Cohort]
			// The edge may have restarted with another clock while the reply was in flight.
			w.checkGateGrant(exchange.Process, gateSession{state.Path, state.Session}, gateGrant{state.Ceiling, state.IssuedAt}, poll.RepliedAt-exchange.HandledAt)
		}
	}
}

func (w *gateWatcher) checkGatePushes(pushes *engine.Pushes) {
	for _, push := range pushes.ToGates {
		w.checkGateGrant(pushes.Process, gateSession{push.Pop, push.Session}, gateGrant{push.Grant, push.IssuedAt}, w.topology.Windows.Origin+pushes.Process.GetClockError())
	}
}

// checkGateGrant stores grant, whose times are still offset ahead of the true ones, unless the gate has a newer one.
func (w *gateWatcher) checkGateGrant(edge *cluster.Process, key gateSession, grant gateGrant, offset clock.Millis) {
	cohort := w.sessionCohorts[key.session]
	if cohort == nil || grant.Kbps == 0 || key.pop == topology.NoPop || w.topology.Pops[key.pop].Gate == "" {
		return
	}
	grant.issuedAt -= offset
	grant.CeilingUntil -= offset
	grant.ReducedUntil -= offset
	previous, isKnown := w.grants[key]
	if isKnown && previous.issuedAt > grant.issuedAt {
		return
	}
	// The floor of a grant that has run out is no ceiling: the session can return from another PoP with the one that it had there.
	if isKnown && grant.issuedAt < previous.ReducedUntil {
		ladder := w.topology.Channels[0].Ladder
		previousRung := previous.RungAt(ladder, grant.issuedAt)
		if grant.ForbidsRaise {
			grant.Kbps = min(grant.Kbps, ladder[previousRung])
		}
		if rung := grant.RungAt(ladder, grant.issuedAt); rung > previousRung {
			if ban := w.findBan(cohort, grant.issuedAt, w.findEdgeBan(edge, grant.issuedAt)); ban.kind != "" {
				w.result.AddViolation(ban.kind, "at %d ms, %s raised a session of %s at the gate of PoP %d from %d to %d kbit/s; %s",
					grant.issuedAt, edge, cohort.name, key.pop, ladder[previousRung], ladder[rung], ban.reason)
			}
		}
	}
	w.grants[key] = grant
}
