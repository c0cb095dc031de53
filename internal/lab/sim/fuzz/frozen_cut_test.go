//go:build extended

package fuzz

import (
	"testing"

	"kiwara.example/steer/internal/lab/require"
)

func TestDipOfTheAllowanceCutsNoFrozenCeiling(t *testing.T) {
	t.Parallel()
	require.NoError(t, collectViolations(t, "it was frozen since", listReducedPlan(203274, 117, 133)))
}

func TestSessionsKeepTheirReducedStepAfterAGapInAFreeze(t *testing.T) {
	t.Parallel()
	require.ExpectedFailure(t, "frozen-cut-after-report-gap", collectViolations(t, "it was frozen since", listReducedPlan(202573, 1, 117, 129)))
}
