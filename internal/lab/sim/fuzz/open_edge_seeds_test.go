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

func TestDecisionsResumeInTimeAfterTheLastFault(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "has applied no fresh decision", listReducedPlan(18966, 11, 103),
		listReducedPlan(35081, 104), listReducedPlan(35990, 0, 2, 3, 5))
	require.ExpectedFailure(t, "late-first-decision", violations)
}
