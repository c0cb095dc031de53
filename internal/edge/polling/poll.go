package polling

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// MoveGrace is the time after a move in which a player may still name its previous path, and in which its own
	// throughput estimate still describes that path.
	MoveGrace = 6 * clock.Second
	// RenewedLifetime is the least lifetime that a valid state has left after a poll, so that no playing viewer expires.
	RenewedLifetime = 30 * clock.Minute
)

// Source says where the state of a poll comes from.
type Source uint8

// The sources.
const (
	// FromReload is the state of the last reply that the player took.
	FromReload Source = iota
	// FromToken is the playback token, which has the session's first state.
	FromToken
	// FromAnonymous is a new state, for a player without a token.
	FromAnonymous
	// FromGate is the newest state that a gate has. The reply reaches the gate and not the player.
	FromGate
)

// Outcome says how a poll was answered.
type Outcome uint8

// The outcomes. All but Expired have a valid reply.
const (
	// Decided means that the core has handled a report.
	Decided Outcome = iota
	// RateLimited means that the session polls too often.
	RateLimited
	// Shed means that the edge has no room for the session, or does not serve its cohort.
	Shed
	// Expired means that the state's lifetime has ended.
	Expired
	// OutcomeCount is the number of outcomes.
	OutcomeCount
)

// Poll is one steering request, and then its reply.
type Poll struct {
	// State is the echoed state, and then the state of the reply.
	State  playback.State
	Source Source
	// Pathway is the path that the request names, or topology.NoPop.
	Pathway topology.PopID
	// EstimateKbps is the player's own throughput estimate for Pathway, or 0.
	EstimateKbps uint32
	// EstimateDigest is 0, or tells apart two estimates that EstimateKbps does not.
	EstimateDigest uint32
	// EchoedEstimate is 0, or identifies the player's last estimate before the reply that State is from. The reply replaces it.
	EchoedEstimate uint32
	// Measurement holds the request's CMCD. Its Path is topology.NoPop unless that names a URL. If its At is 0, the
	// state's PollDueAt dates it.
	Measurement Measurement
	// ElapsedMs is the time since a module player took State. It dates the Measurement in place of PollDueAt, because a
	// module also reports ahead of the TTL.
	ElapsedMs uint32
	// Deferred is a sample that a module took DeferredAgeMs before Measurement, unless that is 0.
	Deferred      Measurement
	DeferredAgeMs uint32
	// Flags may have player.Resuming and player.AcceptsPush.
	Flags player.ReportFlags
	// MayBeDASH means that the request has no _HLS_pathway. A first request names no protocol.
	MayBeDASH bool
	// Route becomes that of the report.
	Route uint32
	// IsOpening marks a WebSocket's report that echoes no directive of that socket, so that State is from its URL.
	IsOpening bool
	// HeldLimitKbps is 0, or the nominal ceiling of a directive that the player may have taken since State.
	HeldLimitKbps uint32
	// GateGrant has the steps that the gate of a renewal holds, with times that count from its request. Its Kbps is 0 if unknown.
	GateGrant player.Grant
	// ManifestPops limits the paths to which the player can be directed.
	ManifestPops player.PopSet
	// OverheadKbps is the rate at which a module downloads manifests.
	OverheadKbps uint32
	Reply
	// issuer is the clock of State before its times were converted.
	issuer player.ClockID
	// isMoveRepeated means that the reply may name the target of a pending move again.
	isMoveRepeated bool
	// isSeatTaken means that State is that of a new tab, and that the token's first player plays on.
	isSeatTaken bool
}

// Reply is the part of a Poll that HandlePolls fills in.
type Reply struct {
	// RepliedAt is the time from which the reply's durations count.
	RepliedAt clock.Millis
	TTL       clock.Millis
	// ArrivalTimeout is the time for which a reused admission token still covers the arrival, or 0 if none was reused.
	ArrivalTimeout clock.Millis
	Pathways       player.Pathways
	Outcome        Outcome
	// HasDirective means that the state has a new path or a new grant.
	HasDirective bool
	// IsAdmitted is false while a joiner or a resuming player must wait.
	IsAdmitted bool
	UsePeer    bool
	// MayDefer is that of player.Directive.
	MayDefer bool
	// IsUndirected means that the edge will not move the session, which is frozen or unsteered.
	IsUndirected bool
	// A module may add PaidOverheadKbps to the rate of its bucket until PaidOverheadUntil. HasNewOverhead marks a renewal.
	HasNewOverhead    bool
	PaidOverheadKbps  uint16
	PaidOverheadUntil clock.Millis
}

// HandlePolls answers polls in place. The caller must deliver each reply.
func (h *Handler) HandlePolls(now clock.Millis, polls []Poll) {
	for index := range polls {
		p := &polls[index]
		p.Reply = Reply{RepliedAt: now, TTL: h.getInterval(p.State.Channel)}
		// The reply to a gate moves no player.
		p.isMoveRepeated = p.Source == FromGate
		if now >= p.State.ExpiresAt && p.Source != FromAnonymous {
			p.Outcome = Expired
			continue
		}
		p.State.ExpiresAt = max(p.State.ExpiresAt, now+RenewedLifetime)
		isExtended := p.State.ExpiresAt == now+RenewedLifetime
		p.Outcome = h.handlePoll(now, p)
		if isExtended {
			h.announceSession(now, &p.State)
		}
		p.trimRepeatedGrant(h.core.GetTopology().Channels[p.State.Channel].Ladder)
		p.State.PollDueAt = now + p.TTL
		if p.Source == FromGate {
			// The player has not seen this TTL, so its next poll may come at once.
			p.State.PollDueAt = now
		}
		p.Pathways = h.core.ListPathways(now, &p.State, p.findFirstPathway(), p.MayBeDASH)
	}
}

func (h *Handler) handlePoll(now clock.Millis, p *Poll) Outcome {
	interval := p.TTL
	clocks := h.core.GetClocks()
	isOwnReply := p.Source == FromReload && p.State.Ceiling.Clock == clocks.Own
	p.issuer = p.State.Ceiling.Clock
	isDatedByAge := p.convertTimes(clocks)
	if p.Flags == player.Resuming {
		h.reuseAdmission(now, p)
	}
	p.IsAdmitted = p.State.Path != topology.NoPop && p.Flags&player.Resuming == 0
	s := h.openSession(now, &p.State)
	ladder := h.core.GetTopology().Channels[p.State.Channel].Ladder
	isNewcomer := s != nil && p.Source != FromGate && s.isFromNewcomer(p)
	if s != nil && isOwnReply && s.isFromAnotherTab(now, interval, p) {
		p.limitHeld(ladder, p.State.Ceiling)
		s.tabs.newcomer = newcomer{}
		if s = h.moveToFreeTab(now, interval, &p.State); s != nil {
			s.tabs.isLaterTab, isNewcomer = isNewcomer, false
		}
	}
	if s != nil && p.State.IsNewTab() {
		s = h.compareWithFirstTab(now, interval, p, s)
	}
	if s == nil {
		p.TTL = 2 * interval
		p.UsePeer = true
		return Shed
	}
	if p.issuer != clocks.Own {
		h.core.RecordPeerState(now, &p.State)
	}
	if p.Source == FromGate {
		return h.renewForGate(now, p, s)
	}
	// A cut that only this edge knows of is no arrival, so reconcileState must not lower the socket's arrival limit.
	if p.IsOpening {
		h.limitOpeningSocket(now, p)
	}
	// A module that has gone to a peer since its last request here holds nothing newer of this edge.
	if !isDatedByAge && (!p.IsOpening || p.issuer == clocks.Own || p.State.IssuedAt <= s.polledAt) {
		p.reconcileState(s, ladder)
	}
	if !p.takeReportSlot(s, interval) {
		return RateLimited
	}
	if isNewcomer {
		s.tabs.newcomer = newcomer{repliedAt: now, route: p.Route}
	}
	s.echoed = p.State
	s.polledAt = now
	s.ManifestPops = p.ManifestPops
	if p.Flags&player.AcceptsPush != 0 {
		s.tabs.route = p.Route
	}
	// A player that had banned the target may follow this reply, when the first admission token has expired.
	p.isMoveRepeated = p.isMovePending() && h.core.RepeatMove(now, &p.State)
	if p.DeferredAgeMs != 0 {
		h.reportDeferred(now, p)
	}
	h.decide(now, p, s)
	h.renewOverhead(now, p, &s.overhead)
	return Decided
}

// limitOpeningSocket allows for the polls that a module has sent to any edge since the state in its socket's URL. Their
// replies may have lowered its ceiling, or admitted it again.
func (h *Handler) limitOpeningSocket(now clock.Millis, p *Poll) {
	mayBeReplaced := now-p.State.IssuedAt > player.ReplyTimeout || now >= p.State.Ceiling.CeilingUntil
	if p.HeldLimitKbps == 0 && mayBeReplaced && p.Measurement.Flags&player.HasBitrate != 0 {
		// Only its bitrate shows the ceiling of a module that reports none.
		p.HeldLimitKbps = p.Measurement.BitrateKbps
	}
	if p.Flags&player.Resuming == 0 {
		arrival := p.State
		arrival.Path, arrival.PreviousPath, arrival.MovedAt = p.findCurrentPath(), topology.NoPop, now
		arrival.Ceiling.Kbps = min(arrival.Ceiling.Kbps, cmp.Or(p.HeldLimitKbps, arrival.Ceiling.Kbps))
		h.core.RecordPeerState(now, &arrival)
	}
}

// reuseAdmission clears player.Resuming if the arrival of p needs no new admission token: the last one still covers it, or
// it is the session's first and a gate admits it. p is not from a WebSocket, whose deadlines ignore ArrivalTimeout.
func (h *Handler) reuseAdmission(now clock.Millis, p *Poll) {
	state := &p.State
	if state.MovedAt == 0 || p.findCurrentPath() != state.Path || !h.core.IsPathAllowed(now, state) {
		return
	}
	isGated := h.core.GetTopology().Pops[state.Path].Gate == config.GateSelfRun
	age := now - state.MovedAt
	switch {
	case isGated && p.Source == FromToken && now < state.Ceiling.IdleUntil:
		p.Flags &^= player.Resuming
	case age < player.ReplyTimeout:
		p.Flags &^= player.Resuming
		p.ArrivalTimeout = player.ReplyTimeout - age
	}
}

// takeReportSlot gives a module four times the rate of other players, because it also reports trouble at once.
func (p *Poll) takeReportSlot(s *Session, interval clock.Millis) bool {
	if p.State.Kind == player.Module {
		return s.takeReportSlot(p.RepliedAt, interval/4, 4*BurstLength)
	}
	return s.takeReportSlot(p.RepliedAt, interval, BurstLength)
}

// renewForGate gives p the session's newest state, and renews that unless the player does so itself.
func (h *Handler) renewForGate(now clock.Millis, p *Poll, s *Session) Outcome {
	if s.issued.IssuedAt > p.State.IssuedAt {
		s.issued.ExpiresAt = max(s.issued.ExpiresAt, p.State.ExpiresAt)
		p.State = s.issued
	}
	s.renewedAt = now
	isPolling := s.isPolling(now, p.TTL)
	if p.dateByGate(isPolling) {
		s.issued.Ceiling = p.State.Ceiling
	}
	if isPolling {
		return Decided
	}
	if !s.takeReportSlot(now, p.TTL, BurstLength) {
		return RateLimited
	}
	h.decide(now, p, s)
	return Decided
}

// reconcileState corrects a state that is older than what the edge knows of the session.
func (p *Poll) reconcileState(s *Session, ladder topology.Ladder) {
	if s.issued.IssuedAt == 0 {
		return
	}
	if p.State.Ceiling.IsUndated() && s.issued.Ceiling.IsUnpaid && !s.issued.Ceiling.IsUndated() && s.renewedAt != 0 {
		// The session's gate has dated this grant.
		p.State.Ceiling = s.issued.Ceiling
	}
	if p.Source == FromAnonymous {
		// A repeated first request is not a new viewer. The player may have missed the last reply, so it is admitted only
		// if it is already on its path.
		p.State.Cohort = s.issued.Cohort
		if p.Pathway == s.issued.Path {
			p.State.Path = p.Pathway
		}
	}
	if p.Source == FromAnonymous || p.State.IssuedAt < s.echoed.IssuedAt {
		// The player may hold a lower ceiling than that in its state. But a state of an unknown clock may also be newer.
		// A playback token starts a new player, which holds none.
		held := p.State.Ceiling
		isNewPlayer := p.Source == FromToken && s.issued.Ceiling.Kbps != 0 && s.issued.Cohort == p.State.Cohort
		if held.Kbps == 0 || isNewPlayer || s.issued.Ceiling.RungAfterReply(ladder, p.RepliedAt) < held.RungAfterReply(ladder, p.RepliedAt) {
			p.State.Ceiling = s.issued.Ceiling
			p.State.PricedPath = s.issued.PricedPath
		}
	}
	if p.State.IssuedAt < s.issued.IssuedAt && s.issued.Ceiling.RungAfterReply(ladder, p.RepliedAt) < p.State.Ceiling.RungAfterReply(ladder, p.RepliedAt) {
		p.limitHeld(ladder, s.issued.Ceiling)
	}
}

// limitHeld lowers p.HeldLimitKbps to what grant permits when the player takes the reply.
func (p *Poll) limitHeld(ladder topology.Ladder, grant player.Grant) {
	if kbps := ladder[grant.RungAfterReply(ladder, p.RepliedAt)]; grant.Kbps != 0 {
		p.HeldLimitKbps = min(cmp.Or(p.HeldLimitKbps, kbps), kbps)
	}
}

// reportDeferred gives the core p.Deferred.
func (h *Handler) reportDeferred(now clock.Millis, p *Poll) {
	p.Deferred.At = min(p.State.IssuedAt+clock.Millis(p.ElapsedMs), now) - clock.Millis(p.DeferredAgeMs)
	report := h.startReport(&p.State, p.Deferred.Path)
	p.Deferred.fillReport(report)
	report.IsDeferred = true
	h.core.HandleReports(now, h.report[:], h.directive[:])
}

// decide gives the core the session's report, and applies the directive to p.
func (h *Handler) decide(now clock.Millis, p *Poll, s *Session) {
	path := p.findCurrentPath()
	unchangedMs := p.collectMeasurements(s, path)
	report := h.startReport(&p.State, path)
	s.takePending(report)
	if report.Flags == player.HasThroughput && report.ErrorCount == 0 {
		report.UnchangedMs = max(report.UnchangedMs, unchangedMs)
	}
	report.HeldLimitKbps = uint16(p.HeldLimitKbps)
	if report.IsNewTab = p.State.IsNewTab(); report.IsNewTab {
		// A new tab that got no grant has the lowest rung.
		report.HeldLimitKbps = max(report.HeldLimitKbps, 1)
	}
	report.Flags |= p.Flags
	if p.State.PreviousPath != topology.NoPop && p.Pathway != path {
		report.Flags |= player.PathUnconfirmed
	}
	if path != topology.NoPop && now-p.State.MovedAt < MoveGrace {
		report.Flags |= player.RecentlyDirected
	}
	if p.hasGatedPlaylist(h.core.GetTopology()) {
		report.Flags |= player.HasGatedPlaylist
	}
	if t := h.core.GetTopology(); int(path) < len(t.Pops) {
		report.AwaitsPayment = t.Pops[path].Gate != "" && p.State.IsUnpaidAt(t, path)
	}
	report.Route = p.Route
	report.OverheadKbps = uint16(min(p.OverheadKbps, math.MaxUint16))
	if p.State.Ceiling != s.issued.Ceiling {
		report.Issuer = p.issuer
	}
	if p.Source == FromGate {
		report.Kind = player.Passive
	}
	h.core.HandleReports(now, h.report[:], h.directive[:])

	directive := &h.directive[0]
	if p.Flags&player.Resuming != 0 && directive.MoveTo != topology.NoPop {
		path = topology.NoPop
	}
	p.State.ApplyDirective(path, directive)
	s.issued = p.State
	if p.State.Path != topology.NoPop {
		p.Pathway = p.State.Path
	}
	p.HasDirective = directive.MoveTo != topology.NoPop || directive.Ceiling.Kbps != 0
	p.IsAdmitted = directive.MoveTo != topology.NoPop || path != topology.NoPop && p.Flags&player.Resuming == 0
	p.TTL = max(p.TTL, numeric.RoundUp(clock.Millis(directive.ReportAfterMs), clock.Second))
	p.UsePeer, p.MayDefer = directive.RedirectToPeer, directive.MayDefer
}

// hasGatedPlaylist returns player.HasGatedPlaylist. A player reloads an MPD, which can gain PoPs. A grant that has once covered
// the manifest goes on doing so.
func (p *Poll) hasGatedPlaylist(t *topology.Topology) bool {
	grant := &p.State.Ceiling
	// Only a known manifest excludes topology.NoPop.
	if p.State.Kind != player.Standard || p.MayBeDASH || grant.Kbps == 0 || grant.CoversManifest || !p.ManifestPops.Excludes(topology.NoPop) {
		return false
	}
	return !slices.ContainsFunc(t.Regions[p.State.Cohort.Region()].Pops, func(id topology.PopID) bool {
		return t.Pops[id].Gate == "" && !t.Pops[id].Premium && !p.ManifestPops.Excludes(id)
	})
}

// isMovePending reports whether the state has a move within MoveGrace, and the request still names the previous path.
func (p *Poll) isMovePending() bool {
	return p.Pathway != topology.NoPop && p.Pathway == p.State.PreviousPath && p.RepliedAt-p.State.MovedAt < MoveGrace
}

// findCurrentPath returns the path that the player uses, or topology.NoPop for a joiner. A pending move counts as made
// if the reply repeats it; otherwise the request's pathway applies.
func (p *Poll) findCurrentPath() topology.PopID {
	isMoving := p.isMoveRepeated && p.isMovePending()
	if p.State.Path == topology.NoPop || p.Pathway == topology.NoPop || isMoving {
		return p.State.Path
	}
	return p.Pathway
}

// findFirstPathway returns the pathway that a reply lists first. Without a new directive, that is the one in use.
func (p *Poll) findFirstPathway() topology.PopID {
	if path := p.findCurrentPath(); path != topology.NoPop {
		return path
	}
	return p.Pathway
}

// collectMeasurements adds the request's own values to the session's pending ones. A player sends a request no earlier
// than the TTL allows, so PollDueAt dates them however long the request has queued. unchangedMs is the age of the
// player's estimate, if that is used.
func (p *Poll) collectMeasurements(s *Session, path topology.PopID) (unchangedMs uint16) {
	m := &p.Measurement
	hasOwnSource := m.Path != topology.NoPop
	if m.At == 0 && p.State.Kind == player.Module {
		m.At = p.State.IssuedAt + clock.Millis(p.ElapsedMs)
	} else if m.At == 0 {
		m.At = p.State.PollDueAt
	}
	m.At = min(m.At, p.RepliedAt)
	m.restrictToPath(path)
	// The estimate averages over the session, so a recent measurement of one request is better. A log line is not recent.
	describesPath := p.Source == FromReload && p.Pathway == p.State.Path &&
		(p.State.PreviousPath == topology.NoPop || p.RepliedAt-p.State.MovedAt >= MoveGrace)
	hasRecentThroughput := m.Flags&player.HasThroughput != 0 || s.pending.Flags&player.HasThroughput != 0 && p.RepliedAt-s.pending.At < p.TTL
	estimateAge := s.estimate.recordPoll(p)
	if p.EstimateKbps > 0 && describesPath && !hasOwnSource && !hasRecentThroughput {
		unchangedMs = estimateAge
		m.ThroughputKbps = p.EstimateKbps
		if m.isEmpty() {
			m.unchangedMs = estimateAge
		}
		m.Flags |= player.HasThroughput
	}
	s.addMeasurement(p.RepliedAt, m)
	return unchangedMs
}
