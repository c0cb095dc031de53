//go:build extended

package fuzz

import (
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestPollsAtRandomEdgesRaiseNoCeilingWithoutTheLedger(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "it had nothing from the ledger", listReducedPlan(17578, 124, 131), listReducedPlan(1866, 111, 131),
		listReducedPlan(42306, 111, 117, 130, 131), listReducedPlan(201436, 1, 2, 5, 8, 101, 106, 110, 114, 130, 131), listReducedPlan(205026, 3, 106, 131), []*Plan{NewPlan(919)})
	require.NoError(t, violations)
}

func TestSimultaneousRetriesOfJoinersAreAdmitted(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "has refused every joiner", listReducedPlan(42665, 1, 2, 4, 108, 125), listReducedPlan(206787, 109))
	require.NoError(t, violations)
}

func TestTokensReturnSoonAfterTheSettingsOfATrial(t *testing.T) {
	t.Parallel()
	require.NoError(t, collectViolations(t, "and the edges hold 0 tokens", listReducedPlan(208424, 5, 6, 7, 114)))
}

func TestEveryCohortGetsAFreshDecisionAfterManyFaults(t *testing.T) {
	t.Parallel()
	require.NoError(t, collectViolations(t, "has applied no fresh decision", listPlans(200343)))
}
