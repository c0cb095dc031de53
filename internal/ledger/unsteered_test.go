package ledger_test

import (
	"testing"

	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
)

func TestUnsteeredSessionsAreChargedWithoutTheLedger(t *testing.T) {
	w := newWorld(t, defaultOptions)
	w.propose = w.demandTopRung
	for _, v := range w.viewers[:len(w.viewers)/2] {
		v.path = roletest.AlphaPop
		v.unsteeredKbps = 4500
	}
	w.runUntil(20)
	w.isCut[w.ledgers[0].name] = true
	w.runUntil(600)
	w.requireWithinCap()
	requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.9, 1)
}

func TestUnsteeredSessionsAreChargedWhileTheirMeterIsSilent(t *testing.T) {
	w := newWorld(t, defaultOptions)
	for _, v := range w.viewers[:len(w.viewers)/2] {
		v.path = roletest.AlphaPop
		v.unsteeredKbps = 3000
	}
	w.runUntil(20)
	var status message.NodeStatus
	w.findLeader().core.FillStatus(w.now, &status)
	requireWithin(t, "uncontrolled / cap", float64(status.Ledger.UncontrolledMicros)/float64(w.getStatus(0).Cap), 0.42, 0.45)
	w.pops[roletest.AlphaPop].isSilent = true
	w.runUntil(600)
	w.requireWithinCap()
	requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.9, 1)
}

// Only its manifest limits a television that plays a module's token without a gate. These cost 1.5 times the cap.
func TestCastsWithoutAGateLeaveTheOthersTheirFloors(t *testing.T) {
	w := newWorld(t, newUngatedOptions(player.Module, 100, 1500))
	w.runUntil(50)
	for _, v := range w.viewers[:50] {
		v.kind = player.Standard
	}
	w.runUntil(185)
	const lowestRatio = (topKbps + 365) / 2 / 1500.0
	requireWithin(t, "highest spend ratio", max(w.computeSpendRatio(1), w.computeSpendRatio(2)), 0, 1.01*lowestRatio)
	requireWithin(t, "reported excess / cap", float64(w.getLedgerStatus().ExcessMicros)/float64(w.getStatus(3).Cap), w.computeSpendRatio(2)-1.001, w.computeSpendRatio(2)-0.999)
}
