package playerapi

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/money"
	"kiwara.example/steer/internal/playback"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/topology"
)

const (
	// permitLifetime is the longest time for which a CDN may reuse a passed check while an edge answers.
	permitLifetime = 4 * clock.Second
	// notVideo is the rung of a request for a manifest, audio or text.
	notVideo = -1
)

// permit is a directive that a cached ceiling check relies on.
type permit struct {
	ceiling               player.Ceiling
	issuedAt, cachedUntil clock.Millis
	rate                  money.Rate
}

// deferConfirmation makes report echo the permit's directive while a CDN can still use it, if that costs more than the
// echoed one. The wallet frees the difference on an echo, but a player that ignores its ceiling echoes too.
func (p *permit) deferConfirmation(now clock.Millis, t *topology.Topology, echoed *playback.State, report *player.Report) {
	if now < p.cachedUntil && p.issuedAt < echoed.IssuedAt && echoed.Ceiling.Kbps != 0 &&
		p.rate > t.Pops[echoed.PricedPath].Price.RateAt(int64(echoed.Ceiling.Kbps)) {
		report.Held, report.HeldIssuedAt = p.ceiling, p.issuedAt
	}
}

// handleCeilingCheck is the first half of the gate: it tells a CDN whether the session's directive covers a request at
// its PoP and bitrate. The ETag is the session's state. The CDN sends it back when it revalidates, so an edge that has
// not yet heard from the player can answer too.
func (s *Server) handleCeilingCheck(writer http.ResponseWriter, request *http.Request) {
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
	if !valid || !c.knows(&state) {
		s.refuseCheck(writer, unauthorizedProblem)
		return
	}
	ticket, valid := s.tickets.Verify([]byte(strings.Trim(request.Header.Get("If-None-Match"), `"`)))
	if valid && ticket.Session == state.Session && c.knows(&ticket) && ticket.IssuedAt > state.IssuedAt {
		state = ticket
	}
	pop := c.findPathway(state.Cohort, []byte(parameters.Get("pop")))
	var remaining clock.Millis
	if !s.enterCore(writer, request, func(now clock.Millis, _ Edge) { remaining = s.checkCeiling(now, c, &state, pop, rung) - now }) {
		return
	}
	if remaining <= 0 {
		s.refuseCheck(writer, "the session's directive does not cover this PoP and bitrate")
		return
	}
	s.metrics.passedChecks.Inc()
	maxAge := min(remaining, permitLifetime)
	writer.Header().Set("Cache-Control", fmt.Sprintf("max-age=%d, stale-if-error=%d", maxAge/clock.Second, (remaining-maxAge)/clock.Second))
	writer.Header().Set("ETag", `"`+string(s.tickets.AppendSigned(nil, &state))+`"`)
	writer.WriteHeader(http.StatusNoContent)
}

func (s *Server) refuseCheck(writer http.ResponseWriter, problem string) {
	s.metrics.refusedChecks.Inc()
	writer.Header()["Cache-Control"] = noStore
	refuse(writer, http.StatusForbidden, problem)
}

// checkCeiling returns the time until which the session may request rung from pop, and updates state to the newest
// known one. A lower ceiling binds only once the player has echoed it, so a request that crosses it is not refused.
func (s *Server) checkCeiling(now clock.Millis, c *catalog, state *playback.State, pop topology.PopID, rung int) clock.Millis {
	current := s.sessions.findOrCreate(now, state.Session)
	if current == nil {
		return min(s.findPermitEnd(c, state, pop, rung), state.ExpiresAt)
	}
	if state.IssuedAt > current.issued.IssuedAt {
		current.issued, current.echoed = *state, playback.State{}
	}
	*state = current.issued
	basis := state
	if s.findPermitEnd(c, basis, pop, rung) <= now {
		basis = &current.echoed
	}
	until := min(s.findPermitEnd(c, basis, pop, rung), state.ExpiresAt)
	if until > now && rung != notVideo {
		if rate := c.topology.Pops[pop].Price.RateAt(int64(c.topology.Ladder[rung])); now >= current.permit.cachedUntil || rate >= current.permit.rate {
			current.permit = permit{ceiling: basis.Ceiling, issuedAt: basis.IssuedAt, cachedUntil: now + permitLifetime, rate: rate}
		}
	}
	return until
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
