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

