//go:build extended

package fuzz

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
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

// The meters of this plan are 15 minutes late, and its sessions are short.
func TestJoinersReplaceDepartedSessionsBehindLateMeters(t *testing.T) {
	t.Parallel()
	plans := []*Plan{NewWholeWindowPlan(8).KeepFaults(nil)}
	require.NoError(t, collectViolations(t, "stall or wait to join", plans))
}

func TestBoundCoversStuckCountersWhileNoShardReports(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "the ledger's bound", listReducedPlan(247, 8, 115, 127), listReducedPlan(17573, 0, 127), []*Plan{NewPlan(1886)})
	require.NoError(t, violations)
}

// The meters of this plan hide a lag of 7 s, in a window of a minute. The ledger refunds those bytes, and sells their money again.
func TestHiddenMeterLagCommitsAtMostItsBytesTwice(t *testing.T) {
	t.Parallel()
	for _, example := range runPlan(t, listReducedPlan(2390, 128)[0]).Examples {
		_, figures, _ := strings.Cut(example, " commit ")
		var committed, limit float64
		if _, err := fmt.Sscanf(figures, "%f micro-dollars of window 0, and the cap is %f", &committed, &limit); err != nil || committed > (1+7.0/60)*limit {
			t.Error(example)
		}
	}
}

// In these plans, a node also once learned late that its clock was wrong.
func TestCreditReturnsAfterTheRestartOfAnEdge(t *testing.T) {
	t.Parallel()
	require.NoError(t, collectViolations(t, "the edges hold a rate of", addRetiredPopPlans(listIdealPlans(95904))))
}

// Both edges restart in a window of 30 s, whose meters are a minute late.
func TestCreditReturnsAfterRestartsBehindLateMeters(t *testing.T) {
	t.Parallel()
	require.NoError(t, collectViolations(t, "the edges hold a rate of", []*Plan{NewPlan(1597)}))
}

func TestGrantsFitTheCreditAfterAPriceCut(t *testing.T) {
	t.Parallel()
	require.NoError(t, collectViolations(t, "has granted a rate", []*Plan{NewPlan(949)}))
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
	require.NoError(t, violations)
}

func TestPoolsAdmitJoinersAfterARestore(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "joiners for lack of money", useEdgePools(listReducedPlan(248, 113)))
	require.NoError(t, violations)
}

func TestCapCutHoldsWhileADuplicatedPoolMemberTakesOver(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "micro-dollars of window 1, and the cap is", useEdgePools(listReducedPlan(493, 123, 125, 133)))
	require.NoError(t, violations)
}
