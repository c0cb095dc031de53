package spendlimit

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// transfer is a message.Adoption under construction.
type transfer struct {
	transferKey
	floorRate, manifestRate, ceilingRate, lastingRate money.Rate
	borrowedFloorRate, borrowedManifestRate           money.Rate
	sessions                                          []uint64
	// The credit is ceilingCredit until the ceilings end, and then reducedCredit until reducedUntil.
	ceilingCredit, reducedCredit money.Rate
	reducedUntil                 clock.Millis
}

type transferKey struct {
	issuer                                   player.ClockID
	echoedAfter, ceilingUntil, reservedUntil clock.Millis
}

// startTransfer precedes the adoption of the grant of report. It records in c what finishTransfer needs.
func (l *SpendLimiter) startTransfer(now clock.Millis, c *SessionCharge, report *player.Report) {
	grant := &report.Held
	// A session that alternates between edges is transferred, and forfeited, only once.
	isAlternating := c.flags&isShared != 0 && now < c.adoptedCeilingUntil.Expand(now)+spending.TransferWindow
	if !c.isEmpty() && !isAlternating && l.hasMissedRound(now) && l.mayBeTransferred(now, c) {
		l.totals.addForfeited(c.rates, 1)
	}
	c.issuer = 0
	c.flags &^= transfersFloor | wasAdoptedCovering | wasAdoptedBorrowed
	if !l.isForeign(report) || !c.isEmpty() && (isAlternating || c.usedKbps != 0 || c.kbps != 0 && report.HeldIssuedAt <= c.issuedAt.Expand(now)) {
		return
	}
	c.issuer = report.Issuer
	c.adoptedKbps = uint16(grant.Kbps)
	c.adoptedReducedUntil = clock.Stamp(max(grant.ReducedUntil, now-clock.Hour))
	// A packed report of version 1 does not echo IdleUntil.
	c.adoptedIdleUntil = clock.Stamp(max(grant.IdleUntil, grant.CeilingUntil, now-clock.Hour))
	if c.isEmpty() {
		c.flags |= transfersFloor
	}
	if grant.CoversManifest {
		c.flags |= wasAdoptedCovering
	}
	if grant.IsBorrowed || report.Flags&player.StepsDown != 0 && (grant.CeilingUntil+player.MaxProvenError)%2 == 1 {
		c.flags |= wasAdoptedBorrowed
	}
}

// markBorrowed sets IsBorrowed of the next grant of c. A packed client echoes no flag, so it gets that as the lowest bit of
// CeilingUntil.
func (l *SpendLimiter) markBorrowed(now clock.Millis, c *SessionCharge, report *player.Report, grant *player.Grant) {
	if c.flags&awaitsFunding != 0 && c.adoptedAt.Expand(now) < clock.Millis(l.accepted.AcknowledgedAtMs) {
		c.flags &^= awaitsFunding
	}
	grant.IsBorrowed = c.flags&awaitsFunding != 0
	if report.Flags&player.StepsDown != 0 && grant.IsBorrowed != (grant.CeilingUntil%2 == 1) {
		grant.CeilingUntil--
	}
}

// finishTransfer follows the first echo of this edge's grant, which proves that the session has given up the adopted one.
func (l *SpendLimiter) finishTransfer(now clock.Millis, c *SessionCharge, report *player.Report) {
	t := l.openTransferOf(now, c, l.requestedAt+player.IdleTimeout)
	paidPop, floorRate := l.transferFloor(t, c, report)
	// The ledger may release a session that has returned to a stopping edge, so its peer has to keep the floor.
	if l.stoppingSince == 0 || c.flags&transfersFloor != 0 {
		t.sessions = append(t.sessions, report.Session)
	}
	if c.flags&wasAdoptedBorrowed != 0 {
		return
	}
	// A release rounds a bitrate of an earlier ladder down.
	ladder := l.model.Topology.Channels[report.Channel].Ladder
	grant := player.Grant{Kbps: ladder[ladder.FindRung(uint32(c.adoptedKbps))], ReducedUntil: c.adoptedReducedUntil.Expand(now), CoversManifest: c.flags&wasAdoptedCovering != 0}
	reducedRate := l.computeRatesWithFloor(now, report, paidPop, grant, floorRate)[spending.PeriodCeiling]
	// The issuer keeps the charge that the grant had while its ceiling lasted.
	grant.CeilingUntil = max(now, t.ceilingUntil)
	if grant.ReducedUntil > t.ceilingUntil+2*l.model.PeriodLengths[spending.PeriodCeiling] {
		grant.ReducedUntil = spending.Forever
	}
	rates := l.computeRatesWithFloor(now, report, paidPop, grant, floorRate)
	t.ceilingRate += rates[spending.PeriodCeiling]
	// The issuer's PeriodCeiling ends by latestPeriodEnd. That of this edge is no bound, since a low allowance shortens it.
	latestPeriodEnd := now + l.model.PeriodLengths[spending.PeriodCeiling]
	t.lastingRate += l.computeRatesWithFloor(latestPeriodEnd+spending.Guard, report, paidPop, grant, floorRate)[spending.PeriodCeiling]
	t.ceilingCredit += rates[spending.PeriodCeiling] - rates[spending.PeriodFloor]
	t.reducedCredit += reducedRate - rates[spending.PeriodFloor]
	t.reducedUntil = max(t.reducedUntil, c.adoptedReducedUntil.Expand(now))
}

// openTransferOf returns the transfer for the adopted grant of c, whose issuer keeps the floor until at least reservedUntil.
func (l *SpendLimiter) openTransferOf(now clock.Millis, c *SessionCharge, reservedUntil clock.Millis) *transfer {
	return l.openTransfer(transferKey{
		issuer: c.issuer, echoedAfter: l.requestedAt, ceilingUntil: c.adoptedCeilingUntil.Expand(now) / clock.Second * clock.Second,
		reservedUntil: min(c.adoptedIdleUntil.Expand(now), reservedUntil) / clock.Second * clock.Second,
	})
}

// transferFloor ends the pending transfer of c, and adds the issuer's floor to t. Its results are those of findPaidFloor.
func (l *SpendLimiter) transferFloor(t *transfer, c *SessionCharge, report *player.Report) (paidPop topology.PopID, floorRate money.Rate) {
	c.issuer = 0
	l.totals.setBorrowed(c, false)
	isCovering := c.flags&wasAdoptedCovering != 0
	// The prices may have changed since the adoption.
	paidPop, floorRate = l.findPaidFloor(report, c.adoptedPop, isCovering)
	floorSum, manifestSum := &t.floorRate, &t.manifestRate
	if c.flags&wasAdoptedBorrowed != 0 {
		floorSum, manifestSum = &t.borrowedFloorRate, &t.borrowedManifestRate
	}
	if c.flags&transfersFloor != 0 {
		*floorSum += floorRate
		if isCovering {
			*manifestSum += floorRate
		}
	}
	return paidPop, floorRate
}

func (l *SpendLimiter) openTransfer(key transferKey) *transfer {
	for index := len(l.transfers) - 1; index >= 0 && l.transfers[index].echoedAfter == key.echoedAfter; index-- {
		if l.transfers[index].transferKey == key {
			return &l.transfers[index]
		}
	}
	l.transfers = append(l.transfers, transfer{transferKey: key})
	return &l.transfers[len(l.transfers)-1]
}

// scaleTransfers multiplies the pending transfers by factor, which is at most 1. The ledger subtracts them from liabilities at the new prices.
func (l *SpendLimiter) scaleTransfers(factor float64) {
	for index := range l.transfers {
		t := &l.transfers[index]
		for _, rate := range []*money.Rate{
			&t.floorRate, &t.manifestRate, &t.borrowedFloorRate, &t.borrowedManifestRate, &t.ceilingRate, &t.lastingRate, &t.ceilingCredit, &t.reducedCredit,
		} {
			*rate = rate.Scale(factor)
		}
	}
}

// encodeTransfers drops the transfers that the ledger has recorded or would ignore, and returns the others.
func (l *SpendLimiter) encodeTransfers(now clock.Millis) (encoded []*message.Adoption) {
	oldest := max(clock.Millis(l.accepted.AcknowledgedAtMs), now-player.ProofLifetime)
	for _, t := range l.transfers {
		if t.echoedAfter < clock.Millis(l.accepted.AcknowledgedAtMs) {
			l.fundedSessions = append(l.fundedSessions, &message.FundedSessions{
				Clock: uint32(t.issuer), AllowanceVersion: l.accepted.Version, EchoedAfterMs: int64(t.echoedAfter), Sessions: t.sessions,
			})
		}
	}
	l.transfers = slices.DeleteFunc(l.transfers, func(t transfer) bool { return t.echoedAfter < oldest })
	for _, t := range l.transfers {
		peer := l.prepaidPeers[t.issuer]
		credit := spending.NewConstant(t.reducedCredit).SwitchAt(t.reducedUntil, spending.NewConstant(0))
		credit = spending.NewConstant(t.ceilingCredit).SwitchAt(t.ceilingUntil+clock.Second, credit)
		encoded = append(encoded, &message.Adoption{
			Clock: uint32(t.issuer), EchoedAfterMs: int64(t.echoedAfter), CeilingUntilMs: int64(t.ceilingUntil), ReservedUntilMs: int64(t.reservedUntil),
			FloorRate: int64(t.floorRate), CeilingRate: int64(t.ceilingRate), LastingRate: int64(t.lastingRate), Credit: credit.Encode(),
			ManifestRate: int64(t.manifestRate), PrepaidEdge: string(peer.edge), PrepaidVersion: peer.version,
			BorrowedFloorRate: int64(t.borrowedFloorRate), BorrowedManifestRate: int64(t.borrowedManifestRate),
		})
	}
	return encoded
}

func (l *SpendLimiter) hasMissedRound(now clock.Millis) bool {
	return now-clock.Millis(l.accepted.Version) > spending.MaxRoundGap
}

// getTransferDeadline returns the end of the allowance's TransferWindow.
func (l *SpendLimiter) getTransferDeadline() clock.Millis {
	return clock.Millis(l.accepted.Version) + spending.TransferWindow
}

// mayBeTransferred reports whether the ledger would take c out of the allowance if a peer adopted its session.
func (l *SpendLimiter) mayBeTransferred(now clock.Millis, c *SessionCharge) bool {
	isEarly := c.flags&holdsEarlyGrant != 0 || c.issuedAt.Expand(now) <= l.getTransferDeadline()
	return isEarly && !l.IsPrepaid() && c.findCeilingEnd(now) >= clock.Millis(l.accepted.Version)
}

// addKeptRate raises a limit of period by the kept and forfeited charges, as far as the ledger leaves that money to the other
// sessions after a release: up to the rest of the lasting limit.
func (l *SpendLimiter) addKeptRate(period int, limit money.Rate) money.Rate {
	keptRate := l.totals.keptRates[period] + l.totals.forfeitedRates[period]
	lastingRate := l.lastingLimit - l.totals.keptRates[spending.PeriodGateCeiling] - l.totals.forfeitedRates[spending.PeriodGateCeiling]
	return max(limit, min(limit, lastingRate)+keptRate)
}
