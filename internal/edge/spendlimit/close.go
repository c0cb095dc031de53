package spendlimit

import (
	"iter"

	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// pendingReservationLength is how long after Close the issuer of a pending adoption may stop, and still have that floor released.
const pendingReservationLength = 5 * clock.Second

// Close follows ReleaseReserves. It gives up the allowance, and sends a final request, which commits only charges. Those are
// the charges of all sessions. No later call authorizes anything.
func (l *SpendLimiter) Close(now clock.Millis, charges iter.Seq[*SessionCharge]) {
	if l.isClosed {
		return
	}
	now = max(now, l.requestedAt+1)
	l.isClosed = true
	l.allowance = spending.NewConstant(0)
	request := l.buildRequest(now)
	request.IsFinal = true
	l.transfers = nil
	isGrantPop := make([]bool, len(l.totals.pops))
	for c := range charges {
		if c.kbps != 0 {
			isGrantPop[c.grantPop] = true
		}
		if c.issuer == 0 && c.flags&awaitsFunding == 0 {
			continue
		}
		report := c.profile.buildReport()
		_, floorRate := l.findPaidFloor(&report, c.grantPop, c.flags&coversManifest != 0)
		if until := now + pendingReservationLength; c.issuer != 0 && c.adoptedIdleUntil.Expand(now) >= until {
			t := l.openTransfer(transferKey{issuer: c.issuer, echoedAfter: now, reservedUntil: until})
			_, adoptedRate := l.transferFloor(t, c, &report)
			floorRate = max(floorRate, adoptedRate)
		}
		request.BorrowedGrantRate += int64(floorRate)
	}
	for pop, charge := range l.totals.pops {
		if isGrantPop[pop] || charge.rate != 0 {
			request.FinalPops = append(request.FinalPops, uint32(pop))
		}
	}
	request.PendingAdoptions = l.encodeTransfers(now)
	l.sendRequest(request)
}
