package ledger

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// releaseAdopted returns the releases for the adoptions that grants acknowledge. Both are in one record, so each adoption
// counts once, whichever replica leads. An issuer that gets a grant too releases its sessions itself.
func (l *leadership) releaseAdopted(open accounts, grants []*message.Grant) (releases []*message.Release) {
	issuers := map[player.ClockID]*account{}
	for _, a := range open {
		if a.incarnation != 0 {
			issuers[player.NewClockID(a.incarnation)] = a
		}
	}
	for _, grant := range grants {
		delete(issuers, player.NewClockID(grant.Incarnation))
	}
	for _, grant := range grants {
		key := accountKey{topology.NodeID(grant.Edge), grant.Incarnation}
		adopter := open.find(key)
		for _, adoption := range l.requests[key].Adoptions {
			if adopter != nil && clock.Millis(adoption.EchoedAfterMs) < adopter.acknowledgedAt {
				continue
			}
			l.adoptedAt = clock.Millis(grant.AcknowledgedAtMs)
			if issuer := issuers[player.ClockID(adoption.Clock)]; issuer != nil && issuer.acknowledgedAt <= clock.Millis(adoption.ReservedUntilMs) {
				releases = append(releases, issuer.buildRelease(adoption))
			}
		}
	}
	return releases
}

// buildRelease releases more than the floors only if the incarnation, under either allowance that it may hold, gives the
// money of adoption's sessions to no others.
func (a *account) buildRelease(adoption *message.Adoption) *message.Release {
	release := &message.Release{Edge: string(a.edge), Incarnation: a.incarnation, Rate: adoption.FloorRate}
	latestCeilingUntil := adoption.CeilingUntilMs + int64(clock.Second+2*player.MaxProvenError)
	hasMissedRound := min(adoption.CeilingUntilMs, adoption.EchoedAfterMs) > a.version+int64(spending.MaxRoundGap)
	if hasMissedRound && latestCeilingUntil <= a.acknowledgedVersion+int64(spending.TransferWindow) {
		release.CeilingRate = adoption.CeilingRate
		release.LastingRate = adoption.LastingRate
		release.Credit = adoption.Credit
	}
	return release
}
