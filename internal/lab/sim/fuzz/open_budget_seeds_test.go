//go:build extended

package fuzz

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

// collectViolations returns the violations of plans that contain expectedText. Any other violation fails t.
func collectViolations(t *testing.T, expectedText string, plans ...[]*Plan) (violations error) {
	for _, plan := range slices.Concat(plans...) {
		outcome := runPlan(t, plan)
		for _, example := range outcome.Examples {
			if !strings.Contains(example, expectedText) {
				t.Fatal(outcome.Describe())
			}
			violations = errors.Join(violations, fmt.Errorf("seed %d: %s", plan.Seed, example))
		}
	}
	return violations
}

func TestEdgesWithEmptiedDisksGetMoneyAfterARestore(t *testing.T) {
	t.Parallel()
	violations := collectViolations(t, "and could use", listReducedPlan(5920, 111, 113), listReducedPlan(12366, 109, 113, 115), listReducedPlan(37317, 113, 115),
		listReducedPlan(206464, 4, 111, 113))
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
