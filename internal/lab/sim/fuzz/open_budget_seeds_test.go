//go:build extended

package fuzz

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

// collectViolations returns the violations of plans that match expectedPattern. Any other violation fails t.
func collectViolations(t *testing.T, expectedPattern string, plans ...[]*Plan) (violations error) {
	for _, plan := range slices.Concat(plans...) {
		outcome := runPlan(t, plan)
		for _, example := range outcome.Examples {
			if !regexp.MustCompile(expectedPattern).MatchString(example) {
				t.Fatal(outcome.Describe())
			}
			violations = errors.Join(violations, fmt.Errorf("seed %d: %s", plan.Seed, example))
		}
	}
	return violations
}

func TestStatusCommitsAtMostTheCap(t *testing.T) {
	t.Parallel()
	plans := []*Plan{NewPlan(17), NewPlan(21), NewPlan(42), NewPlan(88), NewPlan(123)}
	for _, plan := range plans {
		plan.ChecksStatus = true
	}
	require.ExpectedFailure(t, "status_overstates_commitment", collectViolations(t, "the ledger's status has", plans))
}

// The meters of this plan are 15 minutes late, and its sessions are short.
func TestJoinersReplaceDepartedSessionsBehindLateMeters(t *testing.T) {
	t.Parallel()
	plans := []*Plan{NewWholeWindowPlan(8).KeepFaults(nil)}
	require.NoError(t, collectViolations(t, "stall or wait to join", plans))
}

func TestBoundCoversStuckCountersWhileNoShardReports(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "the ledger's bound", listReducedPlan(247, 8, 115, 127), listReducedPlan(17573, 0, 127), []*Plan{NewPlan(1886)})
	require.ExpectedFailure(t, "stuck_counters_without_reports", violations)
}

// The meters of this plan begin to hide a lag of 7 s.
func TestCommitmentsFitTheCapUnderAHiddenMeterLag(t *testing.T) {
	t.Parallel()
	require.ExpectedFailure(t, "committed_under_hidden_meter_lag", collectViolations(t, "micro-dollars of window 0, and the cap is", listReducedPlan(2390, 128)))
}

func TestGrantsFitTheCreditAfterAPriceCut(t *testing.T) {
	t.Parallel()
	require.ExpectedFailure(t, "unpaid_grant_after_price_cut", collectViolations(t, "has granted a rate", []*Plan{NewPlan(949)}))
}

func useEdgePools(plans []*Plan) []*Plan {
	for _, plan := range plans {
		plan.HasEdgePools = true
	}
	return plans
}

// In this plan, the last slice before the ledger's loss goes to a shard without a quorum, so no edge has the receipt of its round.
func TestRestoreCountsASliceThatNoReceiptShows(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "the shards may have sold", useEdgePools(listReducedPlan(93, 0, 113)))
	require.ExpectedFailure(t, "restore_omits_uncommitted_slice", violations)
}

func TestPoolsAdmitJoinersAfterARestore(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "joiners for lack of money", useEdgePools(listReducedPlan(248, 113)))
	require.ExpectedFailure(t, "joiners_wait_after_restore_with_pool", violations)
}

func TestCapCutHoldsWhileADuplicatedPoolMemberTakesOver(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "micro-dollars of window 1, and the cap is", useEdgePools(listReducedPlan(493, 123, 125, 133)))
	require.ExpectedFailure(t, "cap_cut_with_duplicated_pool_member", violations)
}
