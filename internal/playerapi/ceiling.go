package playerapi

import (
	"cmp"
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/pki"
	"kiwara.example/steer/internal/playback"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/topology"
)

const (
	// checkLifetime is the longest time for which a CDN may reuse a passed check while an edge answers.
	checkLifetime = 4 * clock.Second
	// notVideo is the rung of a request for a manifest, audio or text.
	notVideo = -1
)

// handleCeilingCheck is the first half of the gate: it tells a CDN whether the session's directive covers a request at
// its PoP and bitrate. The ETag is the session's state. The CDN sends it back when it revalidates, so an edge that has
// not yet heard from the player can answer too.
func (s *Server) handleCeilingCheck(writer http.ResponseWriter, request *http.Request, scope pki.Scope) {
	c, parameters := s.getCatalog(), request.URL.Query()
	kbps, err := strconv.ParseUint(parameters.Get("kbps"), 10, 32)
	if err != nil {
		refuse(writer, http.StatusBadRequest, "kbps must be the bitrate of the video rendition, or 0 for any other request")
		return
	}
	rung := notVideo
	if kbps > 0 {
		rung = c.findNearestRung(uint32(kbps))
	}
	state, valid := s.tokens.Verify([]byte(parameters.Get("token")))
	if !valid || !c.hasIdentifiers(&state) {
		s.refuseCheck(writer, http.StatusForbidden, unauthorizedProblem)
		return
	}
	ticket, valid := s.tickets.Verify([]byte(strings.Trim(request.Header.Get("If-None-Match"), `"`)))
	hasTicket := valid && ticket.Session == state.Session && c.hasIdentifiers(&ticket)
	pop := c.findPathway(state.Cohort, []byte(parameters.Get("pop")))
	if pop != topology.NoPop {
		if err := scope.Check(&c.topology.Deployment.Pops[pop]); err != nil {
			s.refuseCheck(writer, http.StatusForbidden, err.Error())
			return
		}
	}
	var remaining clock.Millis
	var isCurrent bool
	if !s.enterCore(writer, request, func(now clock.Millis, edge Edge) {
		state.ConvertTimes(edge.GetClocks())
		if ticket.ConvertTimes(edge.GetClocks()); hasTicket && ticket.IssuedAt >= state.IssuedAt {
			state = ticket
		}
		current := cmp.Or(s.sessions.findOrCreate(now, state.Session), &session{})
		remaining = s.checkCeiling(now, c, current, &state, pop, rung) - now
		isCurrent = now-current.polledAt <= c.interval+player.ReplyTimeout || now >= state.ExpiresAt
	}) {
		return
	}
	if remaining <= 0 && isCurrent {
		s.refuseCheck(writer, http.StatusForbidden, "the session's directive does not cover this PoP and bitrate")
		return
	} else if remaining <= 0 {
		// The session may just have come from a failed edge, and a player that gets 403 gives up the rendition or pathway.
		s.refuseCheck(writer, http.StatusUnauthorized, "the session has not polled this edge for a directive; retry")
		return
	}
	s.metrics.passedChecks.Inc()
	maxAge := min(remaining, checkLifetime)
	writer.Header().Set("Cache-Control", fmt.Sprintf("max-age=%d, stale-if-error=%d", maxAge/clock.Second, (remaining-maxAge)/clock.Second))
	writer.Header().Set("ETag", `"`+string(s.tickets.AppendSigned(nil, &state))+`"`)
	// nginx keeps the ETag of a 200 response only.
	writer.WriteHeader(http.StatusOK)
}

func (s *Server) refuseCheck(writer http.ResponseWriter, status int, problem string) {
	s.metrics.refusedChecks.Inc()
	writer.Header()["Cache-Control"] = noStore
	refuse(writer, status, problem)
}

// checkCeiling returns the time until which the session may request rung from pop, and updates state to the newest
// known one. Players take a few seconds to obey a lower ceiling, so an earlier directive counts too, until it expires
// or the wallet has freed its cost.
func (s *Server) checkCeiling(now clock.Millis, c *catalog, current *session, state *playback.State, pop topology.PopID, rung int) clock.Millis {
	if state.IssuedAt > current.issued.IssuedAt || current.issued.ExpiresAt == 0 {
		current.issued, current.echoed = *state, playback.State{}
	}
	*state = current.issued
	for _, basis := range [...]playback.State{current.issued, current.echoed, current.permit.getDirective(now)} {
		if until := min(s.findPermitEnd(c, &basis, pop, rung), state.ExpiresAt); until > now {
			if rung != notVideo {
				current.permit.recordCheck(now, c, &basis, c.topology.Pops[pop].Price.RateAt(int64(c.topology.Ladder[rung])))
			}
			return until
		}
	}
	return 0
}

// findPermitEnd returns the time until which the budget behind state pays for rung on pop, or 0.
func (s *Server) findPermitEnd(c *catalog, state *playback.State, pop topology.PopID, rung int) clock.Millis {
	t := c.topology
	topRung := t.Ladder.FindRung(state.Ceiling.Kbps)
	switch {
	case pop == topology.NoPop || state.Ceiling.Kbps == 0 || t.Pops[pop].Price > t.Pops[state.PricedPath].Price || rung > topRung:
		return 0
	case rung == notVideo:
		return state.ExpiresAt
	case rung > 0:
		return state.Ceiling.HoldUntil + clock.Millis(topRung-rung)*player.StepInterval
	default:
		// The lowest rung needs a seat, which a session loses when it stops polling. The silence of a session before this
		// edge started says nothing about the session.
		return max(state.IssuedAt, s.startedAt) + clock.FromDuration(t.Deployment.Player.DirectiveHold) +
			clock.Millis(len(t.Ladder))*player.StepInterval
	}
}
