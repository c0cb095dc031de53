package ledger

import (
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// deferredAdoption counts once the round at roundAt is committed.
type deferredAdoption struct {
	*message.Adoption
	roundAt clock.Millis
}

// isClosed reports whether the log has the final request of a.
func (l *leadership) isClosed(a *account) bool {
	request := l.requests[a.accountKey]
	return request.GetIsFinal() && clock.Millis(request.SentAtMs) == a.acknowledgedAt
}

// isStopping reports whether a is about to stop, and a further commitment could undo a release.
func (l *leadership) isStopping(a *account, now clock.Millis) bool {
	return l.findRecentRequest(a.accountKey, now).GetIsStopping() && !l.isClosed(a)
}

// deferAdoption keeps what only the last commitment of issuer, which may be nil, can settle: all of adoption while the issuer is
// stopping, and afterwards the borrowed floors.
func (l *leadership) deferAdoption(issuer *account, adoption *message.Adoption, now clock.Millis) {
	switch {
	case issuer == nil:
	case l.isStopping(issuer, now):
		l.deferredAdoptions = append(l.deferredAdoptions, deferredAdoption{adoption, now})
	case adoption.BorrowedFloorRate > 0:
		l.deferredAdoptions = append(l.deferredAdoptions, deferredAdoption{&message.Adoption{
			Clock: adoption.Clock, ReservedUntilMs: adoption.ReservedUntilMs,
			BorrowedFloorRate: adoption.BorrowedFloorRate, BorrowedManifestRate: adoption.BorrowedManifestRate,
		}, now})
	}
}

// takeDeferredAdoptions returns those whose issuers have stopped before they could release them, which takes the commit of the
// adoption and the end of its ceilings. roundAt is the last committed round.
func (l *leadership) takeDeferredAdoptions(issuers map[player.ClockID]*account, roundAt, now clock.Millis) map[*account][]*message.Adoption {
	adoptionsByIssuer := map[*account][]*message.Adoption{}
	queue := l.deferredAdoptions
	l.deferredAdoptions = nil
	for ; len(queue) > 0; queue = queue[1:] {
		deferred := queue[0]
		switch issuer := issuers[player.ClockID(deferred.Clock)]; {
		case issuer == nil || deferred.roundAt > roundAt || issuer.acknowledgedAt > clock.Millis(deferred.ReservedUntilMs):
		case issuer.acknowledgedAt >= max(deferred.roundAt, clock.Millis(deferred.CeilingUntilMs)):
		case l.isStopping(issuer, now):
			l.deferredAdoptions = append(l.deferredAdoptions, deferred)
		case l.isClosed(issuer):
			borrowed := &message.Adoption{FloorRate: deferred.BorrowedFloorRate, ManifestRate: deferred.BorrowedManifestRate}
			adoptionsByIssuer[issuer] = append(adoptionsByIssuer[issuer], deferred.Adoption, borrowed)
			for _, completed := range completeAdoptions(l.requests[issuer.accountKey], borrowed.FloorRate) {
				queue = append(queue, deferredAdoption{completed, roundAt})
			}
		case l.findRecentRequest(issuer.accountKey, now) == nil:
			adoptionsByIssuer[issuer] = append(adoptionsByIssuer[issuer], deferred.Adoption)
		}
	}
	return adoptionsByIssuer
}

// completeAdoptions follows the adoption of borrowed grants with floors of adoptedRate from the process of final. Those sessions
// have left their earlier issuers too. It moves to the result what the remaining sessions cannot make up of each pending adoption.
func completeAdoptions(final *message.AllowanceRequest, adoptedRate int64) (completed []*message.Adoption) {
	final.BorrowedGrantRate = max(0, final.BorrowedGrantRate-adoptedRate)
	takeExcess := func(rate *int64) int64 {
		excess := max(0, *rate-final.BorrowedGrantRate)
		*rate -= excess
		return excess
	}
	for _, pending := range final.PendingAdoptions {
		adoption := &message.Adoption{
			Clock: pending.Clock, ReservedUntilMs: pending.ReservedUntilMs,
			FloorRate: takeExcess(&pending.FloorRate), ManifestRate: takeExcess(&pending.ManifestRate),
			BorrowedFloorRate: takeExcess(&pending.BorrowedFloorRate), BorrowedManifestRate: takeExcess(&pending.BorrowedManifestRate),
		}
		if adoption.FloorRate+adoption.BorrowedFloorRate > 0 {
			completed = append(completed, adoption)
		}
	}
	return completed
}
