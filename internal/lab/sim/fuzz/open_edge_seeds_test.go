//go:build extended

package fuzz

import (
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestPollsAtRandomEdgesRaiseNoCeilingWithoutTheLedger(t *testing.T) {
	t.Parallel()
	require.ExpectedFailure(t, "raise-across-edges", collectViolations(t, "it had nothing from the ledger", listReducedPlan(17578, 124, 131)))
}
