package compare

import (
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

func TestStaticPolicyKeepsThePaceOfTheCapInAShortRun(t *testing.T) {
	s, err := scenario.Parse("test.yaml", []byte(`{duration: 30s, warmup: 10s, budget: {window: 10m, cap_ratio: 0.6}, conditions: {preset: field},
topology: {regions: 2, isps_per_region: 2}, audience: {peak_viewers: 500}, policy: {name: static}}`))
	require.NoError(t, err)
	comparison := Comparison{SeedCount: 1, Candidates: []*Candidate{{Label: "static", Scenario: s}}}
	require.NoError(t, comparison.Run(t.Context(), 1, func(string, int) {}))
	if ratio := 20 * comparison.Candidates[0].Reports[0].SpendRatio; ratio > 1 || !strings.Contains(comparison.FormatTables(), "for a whole window") {
		t.Errorf("a whole window would cost %v of the cap:\n%s", ratio, comparison.FormatTables())
	}
}

func TestStaticPolicyOnCourseToExceedTheCapDoesNotWin(t *testing.T) {
	comparison := newFinishedComparison(t, "name: test")
	static := comparison.Candidates[0].Reports[0]
	static.Policy, static.QoE, static.SpendRatio, static.ProjectedSpendRatio = scenario.PolicyStatic, 3, 0.74, 1.48
	requirePageText(t, comparison, "mpc has the highest", "static does not compete within the cap: it spends at a rate of 148%")
}

func TestPageDescribesEveryScenario(t *testing.T) {
	comparison := newFinishedComparison(t, "{audience: {peak_viewers: 1111}, events: [{at: 1s, type: pop_down, pops: alpha-r01-1}]}")
	other := newFinishedComparison(t, "{audience: {peak_viewers: 2222}, events: [{at: 1s, type: pop_down, pops: bravo-r01-1}]}").Candidates[1]
	comparison.Candidates[0].Variant, other.Variant = "first", "second"
	comparison.Candidates[1] = other
	requirePageText(t, comparison, "first</strong>. Simulated in virtual time: 1111", "second</strong>. Simulated in virtual time: 2222",
		"<li>0:01 to 10:00: pop_down alpha-r01-1", "<li>0:01 to 10:00: pop_down bravo-r01-1")
	if spans := comparison.buildTimelines()[0].Spans; len(spans) > 0 {
		t.Errorf("the charts shade %v, which only one scenario has", spans)
	}
}
