package ledger

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// maxExactStepCount is the length from which the credit of a release is rounded to whole seconds. Each adoption adds a step.
const maxExactStepCount = 32

// releaseAdopted returns one release for each issuer of the adoptions that grants acknowledge. Both are in one record, so
// each adoption counts once, whichever replica leads. An issuer that gets a grant too releases its sessions itself.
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
	adoptionsByIssuer := map[*account][]*message.Adoption{}
	for _, grant := range grants {
		key := accountKey{topology.NodeID(grant.Edge), grant.Incarnation}
		adopter := open.find(key)
		for _, adoption := range l.requests[key].Adoptions {
			if adopter != nil && clock.Millis(adoption.EchoedAfterMs) < adopter.acknowledgedAt {
				continue
			}
			l.adoptedAt = clock.Millis(grant.AcknowledgedAtMs)
			if issuer := issuers[player.ClockID(adoption.Clock)]; issuer != nil && issuer.acknowledgedAt <= clock.Millis(adoption.ReservedUntilMs) {
				adoptionsByIssuer[issuer] = append(adoptionsByIssuer[issuer], adoption)
			}
		}
	}
	for _, a := range open {
		if adoptions := adoptionsByIssuer[a]; len(adoptions) > 0 {
			releases = append(releases, a.buildRelease(adoptions))
		}
	}
	return releases
}

// buildRelease releases more than the floors only if the incarnation, under either allowance that it may hold, gives the
// money of an adoption's sessions to no others.
func (a *account) buildRelease(adoptions []*message.Adoption) *message.Release {
	release := &message.Release{Edge: string(a.edge), Incarnation: a.incarnation}
	credit := noSpend
	for _, adoption := range adoptions {
		var ceilingRate, lastingRate int64
		latestCeilingUntil := adoption.CeilingUntilMs + int64(clock.Second+2*player.MaxProvenError)
		hasMissedRound := min(adoption.CeilingUntilMs, adoption.EchoedAfterMs) > a.version+int64(spending.MaxRoundGap)
		if hasMissedRound && latestCeilingUntil <= a.acknowledgedVersion+int64(spending.TransferWindow) {
			ceilingRate = adoption.CeilingRate
			lastingRate = adoption.LastingRate
			credit = credit.Add(spending.DecodeSchedule(adoption.Credit))
		}
		release.Rate += adoption.FloorRate
		release.CeilingRate += max(adoption.FloorRate, ceilingRate)
		release.LastingRate += max(adoption.FloorRate, lastingRate)
	}
	if len(credit) > maxExactStepCount {
		credit = roundUpToSeconds(credit)
	}
	release.Credit = credit.Encode()
	return release
}

// roundUpToSeconds returns the schedule that has, in each whole second, the highest rate of exact in that second.
func roundUpToSeconds(exact spending.Schedule) (rounded spending.Schedule) {
	var roundedUntil clock.Millis
	for _, step := range exact[:len(exact)-1] {
		second := step.End / clock.Second * clock.Second
		if second < roundedUntil {
			continue
		}
		if second > roundedUntil {
			rounded = rounded.AppendStep(second, step.Rate)
		}
		roundedUntil = second + clock.Second
		_, highest := exact.FindRange(second, roundedUntil)
		rounded = rounded.AppendStep(roundedUntil, highest)
	}
	return rounded.AppendStep(spending.Forever, exact.FinalRate())
}
