package oracle

import (
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// precedesSecondAllowance reports whether adoption is too early for the ledger ever to release its ceilings. The ledger
// releases none under the first allowance of incarnation, when acknowledgedVersion is 0, and later only those that follow
// the newest allowance. The second allowance needs an acknowledgement of the first, so it follows prepaidUntilMs.
func (w *budgetWatcher) precedesSecondAllowance(incarnation uint64, adoption *message.Adoption) bool {
	earliestVersion := w.prepaidUntilMs[incarnation] - int64(spending.Guard)
	return min(adoption.CeilingUntilMs, adoption.EchoedAfterMs) <= earliestVersion+int64(spending.MaxRoundGap)
}

// checkKeptCharges checks what findForfeited assumes: until its next allowance, an edge goes on charging the ceilings
// that the ledger may have released to its peers, beside those of the sessions that it still has.
func (w *budgetWatcher) checkKeptCharges(edge *cluster.Process, request *message.AllowanceRequest) {
	clockID := player.NewClockID(request.Incarnation)
	var releasedRate money.Rate
	for _, adoption := range w.transferred[clockID] {
		if w.precedesSecondAllowance(request.Incarnation, adoption) {
			continue
		}
		isAfterRound := min(adoption.CeilingUntilMs, adoption.EchoedAfterMs) > request.Version+int64(spending.MaxRoundGap)
		// CeilingUntilMs is rounded down, and on the adopter's clock.
		latestCeilingEndMs := adoption.CeilingUntilMs + int64(clock.Second+2*player.MaxProvenError)
		if isAfterRound && latestCeilingEndMs <= request.Version+int64(spending.TransferWindow) {
			releasedRate += money.Rate(adoption.CeilingRate)
		}
	}
	if releasedRate == 0 {
		return
	}
	// An adopter may have prices that the edge lacks.
	releasedRate = releasedRate.Scale(1 / w.spend.bill.computeRiseFactor(request.SettingsVersion))
	now := clock.Millis(request.SentAtMs)
	var ownRate money.Rate
	for _, g := range w.grants {
		isOwn := g.Clock == clockID && len(g.issuers) == 1 && g.issuedAt < w.simulation.Cluster.Now()-cluster.Quantum
		// The later steps of an idle session are not part of ChargedRate.
		if isOwn && now+clock.Second < g.CeilingUntil {
			ownRate += g.getRate(now, now+clock.Second)
		}
	}
	if ownRate+releasedRate > money.Rate(request.ChargedRate) {
		w.result.AddViolation(checker.Budget, "at %d ms, %s charges %d, but its sessions cost %d and its peers have adopted %d",
			w.simulation.Cluster.Now(), edge, request.ChargedRate, ownRate, releasedRate)
	}
}
