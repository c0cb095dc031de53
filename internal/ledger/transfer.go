package ledger

import (
	"maps"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// maxExactStepCount is the length from which the credit of a release is rounded to whole seconds. Each adoption adds a step.
	maxExactStepCount = 32
	// floorReturnLength is the time from the end of an adopted ceiling until the issuer has given up an allowance with that floor.
	floorReturnLength = 5 * clock.Second
)

// sharedFloor is the floors of one adoption, which its issuer may have too until until.
type sharedFloor struct {
	rate  money.Rate
	until clock.Millis
}

// releaseAdopted returns one release for each issuer of the adoptions that grants acknowledge. Both are in one record, so
// each adoption counts once, whichever replica leads. An issuer that gets a grant too releases its sessions itself.
func (l *leadership) releaseAdopted(state *State, now clock.Millis, grants []*message.Grant) (releases []*message.Release) {
	open := state.accounts
	issuers := map[player.ClockID]*account{}
	for _, a := range open {
		if a.incarnation != 0 {
			issuers[player.NewClockID(a.incarnation)] = a
		}
	}
	isGranted := map[topology.NodeID]bool{}
	isRunning := map[*account]bool{}
	for _, grant := range grants {
		isGranted[topology.NodeID(grant.Edge)] = true
		isRunning[open.find(accountKey{topology.NodeID(grant.Edge), grant.Incarnation})] = true
	}
	adoptionsByIssuer := l.takeDeferredAdoptions(issuers, state.roundAt, now)
	for _, grant := range grants {
		key := accountKey{topology.NodeID(grant.Edge), grant.Incarnation}
		adopter := open.find(key)
		for _, adoption := range l.requests[key].Adoptions {
			if adopter != nil && clock.Millis(adoption.EchoedAfterMs) < adopter.acknowledgedAt {
				continue
			}
			l.adoptedAt = clock.Millis(grant.AcknowledgedAtMs)
			issuer := issuers[player.ClockID(adoption.Clock)]
			prepaid := open.find(accountKey{edge: topology.NodeID(adoption.PrepaidEdge)})
			if issuer == nil && adoption.PrepaidVersion != 0 && prepaid != nil && prepaid.version == adoption.PrepaidVersion && !isGranted[prepaid.edge] {
				issuer = prepaid
			}
			// A resume merges the receipts of different rounds, so that of the issuer may include the release of an earlier adoption.
			isReleasable := state.resumedAt == 0 || clock.Millis(adoption.EchoedAfterMs) >= state.resumedAt+maxAllowanceLength
			if isReleasable {
				l.deferAdoption(issuer, adoption, now)
			}
			switch {
			case issuer == nil || issuer.acknowledgedAt > clock.Millis(adoption.ReservedUntilMs):
			case isRunning[issuer] || l.isStopping(issuer, now):
				// The issuer returns no floor before this round, however old the adoption is.
				until := max(max(now, clock.Millis(adoption.CeilingUntilMs))+floorReturnLength, clock.Millis(adoption.ReservedUntilMs))
				l.sharedFloors = append(l.sharedFloors, sharedFloor{money.Rate(adoption.FloorRate + adoption.BorrowedFloorRate), until})
			case isReleasable:
				adoptionsByIssuer[issuer] = append(adoptionsByIssuer[issuer], adoption)
			}
		}
	}
	for _, a := range open {
		if adoptions := adoptionsByIssuer[a]; len(adoptions) > 0 {
			release := a.buildRelease(adoptions)
			releases = append(releases, release)
			l.adoptedRates[a.accountKey] += money.Rate(release.Rate)
		}
	}
	return releases
}

// computeOverlap returns the floors of adopted sessions that are part of two of the liabilities of granted. An edge
// cannot refuse such a session, so it reports the floor beyond its allowance, while the issuer still has it. That outlasts
// the adopted grant if the issuer is unreachable, or the meters keep its expired floors.
func (l *leadership) computeOverlap(granted accounts, now clock.Millis) spending.Schedule {
	l.sharedFloors = slices.DeleteFunc(l.sharedFloors, func(shared sharedFloor) bool { return now > shared.until })
	maps.DeleteFunc(l.adoptedRates, func(key accountKey, _ money.Rate) bool { return granted.find(key) == nil })
	var sharedRate, adoptedRate, keptRate, prepaidRate money.Rate
	excess := noSpend
	for _, shared := range l.sharedFloors {
		sharedRate += shared.rate
	}
	for _, deferred := range l.deferredAdoptions {
		sharedRate += money.Rate(deferred.BorrowedFloorRate)
	}
	for _, a := range granted {
		request := l.findFreshRequest(a, now)
		if l.isClosed(a) {
			var pendingRate money.Rate
			for _, pending := range l.requests[a.accountKey].PendingAdoptions {
				pendingRate += money.Rate(pending.FloorRate + pending.BorrowedFloorRate)
			}
			sharedRate += pendingRate
			excess = excess.Add(a.liability.Min(spending.NewConstant(pendingRate)))
			request = nil
		}
		if request == nil {
			if a.incarnation != 0 {
				keptRate += a.liability.FinalRate()
			}
			continue
		}
		keptRate += money.Rate(request.ExpiredRate + request.IdleRate)
		adoptedRate += money.Rate(request.UnfundedAdoptedRate)
		unfundedRate := max(0, spending.DecodeSchedule(request.Commitment).FinalRate()-a.granted.FinalRate())
		l.adoptedRates[a.accountKey] = min(l.adoptedRates[a.accountKey], unfundedRate)
		sharedRate += money.Rate(request.BorrowedRate) + l.adoptedRates[a.accountKey]
		for _, adoption := range request.Adoptions {
			if clock.Millis(adoption.EchoedAfterMs) >= a.acknowledgedAt {
				sharedRate += money.Rate(adoption.FloorRate + adoption.BorrowedFloorRate)
			}
		}
		// The first commitments of a process include its prepaid seats.
		if prepaid := granted.find(accountKey{edge: a.edge}); prepaid != nil && request.Version == 0 && !request.LackedPrepaid {
			prepaidRate += prepaid.liability.FinalRate()
		}
		excess = excess.Add(a.liability.Subtract(a.granted))
	}
	return excess.Min(spending.NewConstant(max(sharedRate, min(adoptedRate, keptRate)) + prepaidRate))
}

// computeCommitted is WindowStatus.Committed for budget.
func (s *settlement) computeCommitted(budget *windowBudget, open accounts) money.Fractional {
	return budget.computeCommitted(open.listLiabilities()) - budget.sumCosts(s.overlap) - min(budget.spent, s.spentOverlap)
}

// extendSpentOverlap returns the part of computeSpentBound(instant) that two liabilities have for the same sessions.
func (s *settlement) extendSpentOverlap(instant clock.Millis) money.Fractional {
	for _, budget := range s.budgets {
		if instant < budget.until {
			budget.until = instant
			return min(budget.spent, s.spentOverlap) + budget.sumCosts(s.overlap)
		}
	}
	return 0
}

// buildRelease releases more than the floors only if the incarnation, under either allowance that it may hold, gives the
// money of an adoption's sessions to no others.
func (a *account) buildRelease(adoptions []*message.Adoption) *message.Release {
	release := &message.Release{Edge: string(a.edge), Incarnation: a.incarnation, RiseFactor: a.riseFactor}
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
		release.ManifestRate += adoption.ManifestRate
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
