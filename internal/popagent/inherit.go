package popagent

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// mirrorTimeout is the time without a mirror from which the peer claims its term. It exceeds ackTimeout, so a grantor
	// that still reaches the witness keeps its PoPs.
	mirrorTimeout clock.Millis = 700
	// maxInheritanceAge is the age up to which a PoP's state is taken. No other process can have completed a takeover since.
	maxInheritanceAge = admissionWindow
	// announcementDuration is how long an heir tells the edges to ask it.
	announcementDuration = 2 * clock.Second
)

// mirrorStore is the peer's side of the mirroring.
type mirrorStore struct {
	// mirror is the newest one stored, or nil. isDecided means that its term has a verdict.
	mirror    *message.AgentMirror
	isDecided bool
	// confirmedAt is when a mirror last showed that its sender gets the acknowledgements.
	confirmedAt clock.Millis
	// senders is keyed by incarnation. No entry is deleted, so that no delayed copy of a mirror is stored.
	senders map[uint64]mirrorProgress
}

// mirrorProgress is what an agent has taken from one process.
type mirrorProgress struct {
	sentAtMs     int64
	releaseCount uint64
	// inheritedTerm is the newest that the agent has won.
	inheritedTerm *message.MirrorTerm
}

func (s *mirrorStore) isInheritable(now clock.Millis) bool {
	return len(s.mirror.GetMirrored()) > 0 && !s.isDecided && now-clock.Millis(s.mirror.SentAtMs) <= maxInheritanceAge
}

func (a *Agent) storeMirror(now clock.Millis, from *peer, mirror *message.AgentMirror) {
	s := &from.incoming
	progress := s.senders[mirror.Incarnation]
	isStored := mirror.PeerIncarnation == a.env.Incarnation && a.stoppedAt == 0 && mirror.SentAtMs > progress.sentAtMs &&
		!isSameTerm(mirror.Term, progress.inheritedTerm) && (mirror.Incarnation == s.mirror.GetIncarnation() || !s.isInheritable(now))
	if isStored {
		newCount := min(int(mirror.ReleaseCount-progress.releaseCount), len(mirror.Released))
		for _, state := range mirror.Released[len(mirror.Released)-max(newCount, 0):] {
			a.inheritPop(now, from, mirror, state)
		}
		s.senders[mirror.Incarnation] = mirrorProgress{mirror.SentAtMs, mirror.ReleaseCount, progress.inheritedTerm}
		s.mirror, s.isDecided = mirror, false
		if mirror.Incarnation == from.outgoing.peerIncarnation {
			from.outgoing.isPeerStopping = mirror.IsStopping
		}
		s.confirmedAt = now - max(clock.Millis(mirror.SentAtMs-mirror.AckedAtMs)-mirrorInterval, 0)
	}
	a.env.Send(from.id, &message.AgentMirrorAck{
		Incarnation: a.env.Incarnation, GrantorIncarnation: mirror.Incarnation, SentAtMs: mirror.SentAtMs, IsStored: isStored, InheritedTerm: progress.inheritedTerm,
	})
}

// shouldClaim reports whether the agent would take over the PoPs that other has mirrored.
func (a *Agent) shouldClaim(now clock.Millis, other *peer) bool {
	return other.incoming.isInheritable(now) && now-other.incoming.confirmedAt > mirrorTimeout && a.mayGrant(now)
}

// recordPeerVerdict takes the verdict on the term of the stored mirror of other.
func (a *Agent) recordPeerVerdict(now clock.Millis, other *peer, winner uint64) {
	s := &other.incoming
	if winner == a.env.Incarnation && s.isInheritable(now) {
		s.senders[s.mirror.Incarnation] = mirrorProgress{s.mirror.SentAtMs, s.mirror.ReleaseCount, s.mirror.Term}
		for _, state := range s.mirror.Mirrored {
			a.inheritPop(now, other, s.mirror, state)
		}
		a.env.Logger.Warn("PoPs inherited from a silent pop-agent", "peer", other.id, "pop_count", len(s.mirror.Mirrored))
	}
	s.isDecided = true
}

// recentReport is a recent report, which an heir applies to the state that it inherits.
type recentReport struct {
	telemetry.PopReport
	// isDeclined means that the agent has answered an offer for itself with no acknowledgement.
	isDeclined bool
}

// inheritPop continues from state, as if the process that sent it had been paused.
func (a *Agent) inheritPop(now clock.Millis, from *peer, mirror *message.AgentMirror, state *message.PopHandover) {
	id := topology.PopID(state.Pop)
	p := a.findPop(id)
	if p == nil || mirror.SettingsVersion != a.env.Settings.Version || a.findPeerID(id) != from.id || !p.canInherit(now, state) {
		return
	}
	p.restore(now, state)
	p.inheritedAt, a.inheritedAt = now, now
	if p.isDeclared {
		p.declareLimit(now, id, a.env.Settings)
		return
	}
	p.tokens.adverts.isBridging = a.isStandby(id)
	for _, report := range p.recentReports {
		if report.ValidFor != 0 {
			p.tokens.adverts.recordUnacknowledgedOffer(report.PopReport)
		} else {
			a.recordAdvert(now, p, report.PopReport)
		}
	}
}

// canInherit reports whether p may continue from state. It may not if it has told the PoP that an offer has no
// acknowledgement, and the sender has granted from that offer.
func (p *popState) canInherit(now clock.Millis, state *message.PopHandover) bool {
	isContradicted := func(answer *message.AdvertAcknowledgement) bool {
		return slices.ContainsFunc(p.recentReports, func(report recentReport) bool { return report.isDeclined && int64(report.At) == answer.ReportAtMs })
	}
	return len(state.Adverts.GetSpans()) > 0 && state.IsDeclared == p.isDeclared && (p.isDeclared || !p.isHeld(now)) &&
		(p.isDeclared || p.lastReport.At-clock.Millis(state.Adverts.AddressedAtMs) <= maxBacklogAge) &&
		p.leases.hasSameWeights(decodeLeases(state.Leases)) &&
		now-clock.Millis(state.TakenAtMs) <= maxInheritanceAge && !slices.ContainsFunc(state.Adverts.Acknowledgements, isContradicted)
}

// listInheritedPops returns the PoPs for which the edges may still ask the other agent.
func (a *Agent) listInheritedPops(now clock.Millis) (pops []uint32) {
	if now-a.inheritedAt > announcementDuration {
		return nil
	}
	for index, p := range a.pops {
		if p != nil && now-p.inheritedAt <= announcementDuration {
			pops = append(pops, uint32(index))
		}
	}
	return pops
}
