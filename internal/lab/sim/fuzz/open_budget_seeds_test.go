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

func TestEdgesWithEmptiedDisksGetMoneyAfterARestore(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "and could use", listReducedPlan(12366, 109, 113, 115), listReducedPlan(37317, 113, 115), listReducedPlan(206464, 4, 111, 113))
	// The oracle also notices this plan's waiting joiners, if some are refused in each of its samples.
	violations = errors.Join(violations, collectViolations(t, "and could use|joiners for lack of money", listReducedPlan(5920, 111, 113)))
	require.ExpectedFailure(t, "restore_without_edge_disks", violations)
}

func TestSuccessorsOfKilledEdgesGetMoneyInTheNextWindow(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "and could use", listReducedPlan(17362, 104, 109, 130), listReducedPlan(200540, 4, 7, 12, 130),
		listReducedPlan(37164, 0, 109, 113, 129, 130))
	require.ExpectedFailure(t, "killed_edge_reservation", violations)
}

func TestEdgesGetReservesAfterTwoCrashes(t *testing.T) {
	t.Parallel()
	require.ExpectedFailure(t, "crash_loop_withholds_reserves", collectViolations(t, "and could use", listReducedPlan(201747, 1, 7, 100)))
}

func TestChargesCoverTheAdoptionsUnderARevertedLadder(t *testing.T) {
	t.Parallel()
	require.ExpectedFailure(t, "adoptions_under_reverted_ladder", collectViolations(t, "its peers have adopted", listReducedPlan(39013, 111, 123, 126)))
}
