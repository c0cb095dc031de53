package oracle

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// These checks compare the grants that players got with the ledger's side alone. They trust no figure that an edge reports.

const (
	// renewalMemory is the period whose renewed ceilings are summed. A session's charge lasts longer than that.
	renewalMemory = 2 * clock.Second
	// maxReplacedCount exceeds the rounds of twice that period.
	maxReplacedCount = 8
	// unreachableAge is the time without an acknowledgement after which only releases change an account.
	unreachableAge = 3 * clock.Second
)

// heldAllowance is a schedule that an edge has held until replacedAt.
type heldAllowance struct {
	schedule   spending.Schedule
	replacedAt clock.Millis
}

// isOnlyIssuer reports whether every grant of the session is from the incarnation with clockID.
func (g *sessionGrant) isOnlyIssuer(clockID player.ClockID) bool {
	return g.Clock == clockID && len(g.issuers) == 1
}

// checkRenewals checks that the ceilings which edge has just raised or extended fit an allowance that it has held, plus
// what it has cut from the grants that it has adopted. Their issuers pay for those until they end.
func (w *budgetWatcher) checkRenewals(edge *cluster.Process, request *message.AllowanceRequest) {
	account := w.edges[edge]
	now := w.simulation.Cluster.Now()
	limit := w.model.ComputePrepaidRate(edge.ID)
	// This also updates account.replaced.
	current := account.getSchedule(now)
	for _, held := range append(slices.Clip(account.replaced), heldAllowance{current, now}) {
		if now-held.replacedAt <= 2*renewalMemory {
			_, highest := held.schedule.FindRange(clock.Millis(request.SentAtMs)-2*renewalMemory, clock.Millis(request.SentAtMs))
			limit = max(limit, highest)
		}
	}
	var rate money.Rate
	for _, g := range w.grants {
		if g.isOnlyIssuer(player.NewClockID(request.Incarnation)) && g.isRenewal && g.IdleUntil != 0 && now-g.issuedAt <= renewalMemory {
			rate += g.rates[0]
		}
		adoption, sentAt := g.adoptions[player.NewClockID(request.Incarnation)], clock.Millis(request.SentAtMs)
		if adoption != nil && sentAt < max(adoption.replaced.CeilingUntil, adoption.replaced.ReducedUntil) {
			limit += max(0, adoption.replaced.getRate(0, sentAt)-adoption.issued.getRate(0, sentAt))
		}
	}
	if rate > limit {
		w.result.AddViolation(checker.Budget, "at %d ms, the renewed ceilings of %s cost %d, and its allowance is %d", now, edge, rate, limit)
	}
}

// checkReleases checks that each unreachable account of receipt still covers the sessions that no other edge has served.
func (w *budgetWatcher) checkReleases(encoded []byte) {
	var receipt message.Receipt
	if proto.Unmarshal(encoded, &receipt) != nil {
		return
	}
	now := clock.Millis(receipt.RoundAtMs)
	for _, account := range receipt.Accounts {
		// Until its second allowance, an incarnation may also use its edge's prepaid one.
		if account.AcknowledgedVersion == 0 || now-clock.Millis(account.AcknowledgedAtMs) <= unreachableAge {
			continue
		}
		// An adopted grant stays in its issuer's liability, whichever edge has the session.
		own := spending.DecodeSchedule(account.Liability).Subtract(spending.DecodeSchedule(account.Credited))
		for _, delay := range probeDelays {
			var rate money.Rate
			for _, g := range w.grants {
				if g.isOnlyIssuer(player.NewClockID(account.Incarnation)) {
					rate += g.getRate(now, now+delay)
				}
			}
			if limit := own.RateAt(now + delay); rate > limit {
				w.result.AddViolation(checker.Budget, "at %d ms, the sessions that only an unreachable process of %s has served cost %d after %d ms, and its liability is %d",
					w.simulation.Cluster.Now(), account.Edge, rate, delay, limit)
			}
		}
	}
}
