package popagent

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	mirrorInterval clock.Millis = 200
	// ackTimeout is the age of the newest acknowledged mirror from which the grantor claims its term.
	ackTimeout clock.Millis = 500
	// mirrorLifetime is how long the grantor may grant from a mirror's reservation.
	mirrorLifetime = clock.Second
	// verdictTimeout is how long a grantor claims its term before it counts that as lost.
	verdictTimeout = 3 * clock.Second
	// recoveryDelay is how long a process that has missed ackTimeout must keep to it before it counts as stable.
	recoveryDelay = 10 * clock.Second
	// releaseTimeout is how long a stopping agent waits for the acknowledgements of its releases.
	releaseTimeout = clock.Second
	// reservedPercent is the part of the headroom that a mirror reserves beyond the edges' tokens and demand.
	reservedPercent = 2
)

// mirrorSender is the grantor's side of the mirroring to one peer.
type mirrorSender struct {
	// peerIncarnation is the process to which the mirrors are addressed.
	peerIncarnation uint64
	isPeerStopping  bool
	// sentAt is the time of the newest mirror, and ackedAt that of the newest stored one.
	sentAt, ackedAt clock.Millis
	stableAt        clock.Millis
	// isDue asks for a mirror at the next tick.
	isDue   bool
	witness witnessClient
	// term is that of the reservations. Neither it nor peerIncarnation changes while there are any.
	term *message.MirrorTerm
	// reservations has an entry for each PoP of each mirror that the peer may hold, oldest first.
	reservations []reservation
	// claimedAt is when the agent first claimed term, or 0.
	claimedAt clock.Millis
	// lostAt is when the agent lost a term, until the peer is stable again; then it is 0.
	lostAt clock.Millis
	// released are repeated until the peer has stored a mirror from after releasedAt, which has them all.
	released     []*message.PopHandover
	releaseCount uint64
	releasedAt   clock.Millis
	// unsent wait for a process that can take them. No process has had them, so they outlast a change of peerIncarnation.
	unsent []unsentRelease
}

// unsentRelease is the state of a PoP that the agent has given up under settingsVersion.
type unsentRelease struct {
	state           *message.PopHandover
	settingsVersion uint64
}

// reservation bounds the cumulative totals of one PoP while the peer may inherit the mirror of sentAt.
type reservation struct {
	pop    topology.PopID
	sentAt clock.Millis
	limit  admissionTotals
}

// admissionTotals is a number of tokens, and of arrivals at the gate.
type admissionTotals struct{ tokens, arrivals amount }

func (s *mirrorSender) isStable(now clock.Millis) bool {
	return now-s.ackedAt <= ackTimeout && now >= s.stableAt
}

// hasLapsed reports whether the peer may have inherited pop, so that the agent may neither grant nor acknowledge an offer.
func (a *Agent) hasLapsed(now clock.Millis, pop topology.PopID) bool {
	return slices.ContainsFunc(a.peers, func(other *peer) bool {
		reservations := other.outgoing.reservations
		return len(reservations) > 0 && now-reservations[0].sentAt > mirrorLifetime &&
			slices.ContainsFunc(reservations, func(r reservation) bool { return r.pop == pop })
	})
}

// updateAllowances follows each change of the reservations.
func (a *Agent) updateAllowances() {
	for _, p := range a.pops {
		if p != nil {
			p.tokens.allowance.limit, p.gate.allowance.limit = unlimitedAmount, unlimitedAmount
		}
	}
	for _, other := range a.peers {
		for _, r := range other.outgoing.reservations {
			if p := a.findPop(r.pop); p != nil {
				p.tokens.allowance.limit = p.tokens.allowance.limit.min(r.limit.tokens)
				p.gate.allowance.limit = p.gate.allowance.limit.min(r.limit.arrivals)
			}
		}
	}
}

// listHeldPops returns the PoPs whose other agent is peerID, and whose state is worth inheriting.
func (a *Agent) listHeldPops(now clock.Millis, peerID topology.NodeID) (pops []topology.PopID) {
	for index, p := range a.pops {
		if id := topology.PopID(index); p != nil && a.findPeerID(id) == peerID && (p.isHeld(now) || !p.isDeclared && len(p.tokens.adverts.spans) > 0) {
			pops = append(pops, id)
		}
	}
	return pops
}

// isHeld reports whether the agent can admit without a takeover.
func (p *popState) isHeld(now clock.Millis) bool {
	if p.isDeclared {
		return !p.isAwaitingPeer && slices.ContainsFunc(p.leases, func(lease edgeLease) bool { return lease.needsNoTakeover(now) })
	}
	return len(p.tokens.adverts.spans) > 0 && !p.tokens.adverts.isTakingOver(now)
}

// tickMirror runs the timers of the mirroring to other.
func (a *Agent) tickMirror(now clock.Millis, other *peer) {
	s := &other.outgoing
	if len(s.reservations) > 0 && now-s.reservations[0].sentAt > ackTimeout {
		if s.claimedAt == 0 {
			s.claimedAt = now
		}
		if now-s.claimedAt > verdictTimeout {
			a.loseTerm(now, other)
		} else {
			a.claimTerm(s.term)
		}
	}
	a.probeWitness(now, other)
	a.queueReleases(now, other)
	isStable := s.isStable(now)
	if isStable {
		s.lostAt = 0
	}
	for _, id := range a.listHeldPops(now, other.id) {
		p := a.pops[id]
		s.isDue = s.isDue || p.tokens.allowance.isShort || p.gate.allowance.isShort
		if advertised := &p.tokens.adverts; isStable && advertised.isBridging && advertised.doubt.until == 0 && a.canTakeRelease(now, other) {
			a.releasePop(now, other, id)
		}
	}
	if s.isDue || now-s.sentAt >= mirrorInterval {
		a.sendMirror(now, other)
	}
}

func (a *Agent) sendMirror(now clock.Millis, to *peer) {
	s := &to.outgoing
	if now <= s.sentAt {
		return
	}
	s.sentAt, s.isDue = now, false
	mirror := &message.AgentMirror{
		Incarnation: a.env.Incarnation, PeerIncarnation: s.peerIncarnation, SentAtMs: int64(now), SettingsVersion: a.env.Settings.Version,
		Released: slices.Clone(s.released), ReleaseCount: s.releaseCount, AckedAtMs: int64(s.ackedAt), IsStopping: a.stoppedAt != 0,
	}
	// A mirror without PoPs ends the term once it is acknowledged. Before that, it would only leave the peer nothing to inherit.
	isBound := len(s.reservations) > 0
	isMirroring := s.isStable(now) && s.witness.isReachable(now) && a.mayGrant(now) && (!isBound || s.term.WitnessIncarnation == s.witness.incarnation) ||
		isBound && now-s.ackedAt > ackTimeout
	if isMirroring && !isBound {
		a.termCount++
		s.term = &message.MirrorTerm{
			GrantorIncarnation: a.env.Incarnation, Number: a.termCount, Witness: string(s.witness.id), WitnessIncarnation: s.witness.incarnation,
		}
	}
	mirror.Term = s.term
	for _, id := range a.listHeldPops(now, to.id) {
		p := a.pops[id]
		p.tokens.allowance.isShort, p.gate.allowance.isShort = false, false
		if !p.isHeld(now) {
			continue
		}
		mirror.AdmittingPops = append(mirror.AdmittingPops, uint32(id))
		if isMirroring {
			reserved := p.computeReservation(now)
			mirror.Mirrored = append(mirror.Mirrored, p.encode(now, id, now+mirrorLifetime, reserved))
			limit := admissionTotals{p.tokens.allowance.spent.add(reserved.tokens), p.gate.allowance.spent.add(reserved.arrivals)}
			s.reservations = append(s.reservations, reservation{id, now, limit})
		}
	}
	a.updateAllowances()
	a.env.Send(to.id, mirror)
}

// computeReservation returns what the agent may need until its next mirror. An heir loses that much for one window.
func (p *popState) computeReservation(now clock.Millis) admissionTotals {
	pool := &p.tokens
	sums := pool.accounts.getSums(now)
	headroom := pool.adverts.spans[len(pool.adverts.spans)-1].limit
	extra := share{reservedPercent, 100}.scale(headroom).max(amount{1, pool.highestKbps}).add(sums.unmetDemand).add(pool.gateDemand).add(p.gate.refused)
	if !pool.adverts.hasKbpsLimit() || !extra.hasKbpsLimit() {
		extra.kbps = extra.count * pool.highestKbps
	}
	tokens := sums.outstanding.add(extra)
	// The sessions that edges have just directed have yet to pass the gate.
	index := (now - landingDelay) / bucketDuration
	return admissionTotals{tokens, tokens.add(pool.used.findHighestTotal(index, index))}
}

func (a *Agent) recordMirrorAck(now clock.Millis, from *peer, ack *message.AgentMirrorAck) {
	s := &from.outgoing
	sentAt := clock.Millis(ack.SentAtMs)
	switch {
	case ack.GrantorIncarnation != a.env.Incarnation || sentAt <= s.ackedAt:
	case isSameTerm(ack.InheritedTerm, s.term):
		a.loseTerm(now, from)
	case ack.IsStored && ack.Incarnation == s.peerIncarnation:
		if s.ackedAt == 0 {
			s.stableAt = now
		} else if now-s.ackedAt > ackTimeout {
			s.stableAt = now + recoveryDelay
		}
		s.ackedAt, s.claimedAt = sentAt, 0
		s.reservations = slices.DeleteFunc(s.reservations, func(r reservation) bool { return r.sentAt < sentAt })
		if sentAt > s.releasedAt {
			s.released = nil
		}
		a.updateAllowances()
	case ack.Incarnation != s.peerIncarnation && len(s.reservations) == 0 && (now-s.ackedAt > ackTimeout || s.isPeerStopping):
		// The former process may have taken the releases.
		s.peerIncarnation, s.isPeerStopping, s.ackedAt, s.released, s.isDue = ack.Incarnation, false, 0, nil, true
	}
}

// recordOwnVerdict takes the verdict on the term of the mirrors to other.
func (a *Agent) recordOwnVerdict(now clock.Millis, other *peer, winner uint64) {
	switch s := &other.outgoing; {
	case len(s.reservations) == 0:
	case winner == a.env.Incarnation && now-s.reservations[0].sentAt <= maxVerdictAge:
		s.term, s.reservations, s.claimedAt = nil, nil, 0
		a.updateAllowances()
	default:
		a.loseTerm(now, other)
	}
}

// loseTerm gives up each PoP that other may have inherited.
func (a *Agent) loseTerm(now clock.Millis, other *peer) {
	s := &other.outgoing
	for _, r := range s.reservations {
		if p := a.findPop(r.pop); p != nil {
			p.abandon(now)
		}
	}
	a.env.Logger.Warn("PoPs left to the other pop-agent, which did not acknowledge in time", "peer", other.id)
	s.term, s.reservations, s.released, s.claimedAt, s.lostAt = nil, nil, nil, 0, now
	a.updateAllowances()
}

// abandon makes the next admission wait for a takeover or an inheritance.
func (p *popState) abandon(now clock.Millis) {
	p.tokens.accounts, p.inheritedAt = accountTable{}, 0
	if !p.isDeclared {
		p.tokens.adverts.reset()
	}
	for index, lease := range p.leases {
		p.leases[index] = edgeLease{edge: lease.edge, weight: lease.weight, heldAt: lease.heldAt, conflictAt: now + maxClockDifference}
	}
}

// canTakeRelease reports whether a process of other acknowledges the mirrors, and would inherit from them.
func (a *Agent) canTakeRelease(now clock.Millis, other *peer) bool {
	return now-other.outgoing.ackedAt <= mirrorLifetime && !other.outgoing.isPeerStopping && other.settingsVersion == a.env.Settings.Version
}

// releasePop gives pop up, unless other may have inherited it. Its state goes to the first process of other that can take it, which
// needs no witness.
func (a *Agent) releasePop(now clock.Millis, other *peer, pop topology.PopID) {
	if a.hasLapsed(now, pop) {
		return
	}
	p := a.pops[pop]
	outstanding := p.tokens.accounts.getSums(now).outstanding
	state := p.encode(now, pop, now, admissionTotals{tokens: outstanding})
	state.Market = p.market.Encode()
	other.outgoing.unsent = append(other.outgoing.unsent, unsentRelease{state, a.env.Settings.Version})
	p.abandon(now)
	a.queueReleases(now, other)
}

// queueReleases adds the unsent releases to the next mirror, once other can take them.
func (a *Agent) queueReleases(now clock.Millis, other *peer) {
	s := &other.outgoing
	s.unsent = slices.DeleteFunc(s.unsent, func(release unsentRelease) bool {
		return release.settingsVersion != a.env.Settings.Version || now-clock.Millis(release.state.TakenAtMs) > maxInheritanceAge
	})
	if !a.canTakeRelease(now, other) {
		return
	}
	for _, release := range s.unsent {
		s.released, s.releaseCount, s.releasedAt, s.isDue = append(s.released, release.state), s.releaseCount+1, now, true
	}
	s.unsent = nil
}

// HandOver stops admission for good, and releases each PoP to its other agent.
func (a *Agent) HandOver(now clock.Millis) (isDone bool) {
	if a.stoppedAt == 0 {
		a.stoppedAt = now
	}
	isDone = true
	for _, other := range a.peers {
		for _, id := range a.listHeldPops(now, other.id) {
			if a.canTakeRelease(now, other) {
				a.releasePop(now, other, id)
			}
			isDone = false
		}
		if len(other.outgoing.released) > 0 {
			a.sendMirror(now, other)
			isDone = false
		}
	}
	return isDone || now-a.stoppedAt >= releaseTimeout
}
