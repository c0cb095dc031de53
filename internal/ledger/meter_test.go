package ledger

import (
	"testing"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/money"
)

func TestPreviousIncarnationStaysEstimatedUntilItIsInherited(t *testing.T) {
	const rate money.Rate = 1e12
	m := &meter{}
	a := &account{edge: "edge-1", incarnation: 1, liability: escrow.NewConstant(rate), inherited: noSpend}
	// Incarnation 2 charges nothing, and no round acknowledges it.
	const end = 10 * clock.Second
	for checkpoint := clock.Second; checkpoint <= end; checkpoint += clock.Second {
		m.recordCharges(a.edge, &message.AllowanceRequest{Incarnation: 2, SentAtMs: int64(checkpoint + checkpointDelay)})
		m.openEdge(a.edge).addLiability(a, checkpoint-clock.Second, checkpoint)
	}
	if actual, expected := m.openEdge(a.edge).unattributed.sumOverlapping(0, end), rate.FractionalCostOver(end); actual < expected {
		t.Errorf("the unattributed estimates sum to %v, expected at least the whole liability of %v", actual, expected)
	}
}
