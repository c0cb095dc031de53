package compare

import (
	"encoding/xml"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

func TestComparisonRunsEachSeedAndCapAndWritesItsFiles(t *testing.T) {
	comparison := Comparison{SeedCount: 2, CapRatios: []float64{0.5, 1}}
	for _, policy := range []string{"mpc", "static"} {
		s, err := scenario.Parse("test.yaml", []byte(`
name: <script>alert(1)</script>
duration: 30s
warmup: 10s
budget: {window: 30s}
topology: {regions: 2, isps_per_region: 2}
audience: {peak_viewers: 500}
events: [{at: 15s, type: pop_capacity, pops: alpha-r01-1, factor: 0.15}]
policy: {name: `+policy+"}"))
		require.NoError(t, err)
		comparison.Candidates = append(comparison.Candidates, &Candidate{Label: "<" + policy + ">", Scenario: s})
	}
	var runCount atomic.Int64
	directory := t.TempDir()
	if err := errors.Join(comparison.Run(t.Context(), 2, func(string, int) { runCount.Add(1) }), comparison.WriteFiles(directory)); err != nil {
		t.Fatal(err)
	}
	for _, c := range comparison.Candidates {
		if runCount.Load() != 8 || c.Reports[1].Seed != 2 || c.Sweep[0][0].MeanBitrateKbps >= c.Sweep[1][0].MeanBitrateKbps {
			t.Errorf("%d runs; %s has reports %+v and %+v", runCount.Load(), c.Label, c.Sweep[0][0], c.Sweep[1][0])
		}
	}
	for name, lineCount := range map[string]int{"timeline.svg": 2 * summaryChartCount, "caps.svg": 2} {
		var figure struct {
			Lines []struct{} `xml:"polyline"`
		}
		data, err := os.ReadFile(filepath.Join(directory, name))
		if err := errors.Join(err, xml.Unmarshal(data, &figure)); err != nil || len(figure.Lines) != lineCount {
			t.Errorf("%s has %d lines, error %v; expected %d", name, len(figure.Lines), err, lineCount)
		}
	}
	page, err := os.ReadFile(filepath.Join(directory, "compare.html"))
	if err != nil || !strings.Contains(string(page), "0:15 to 0:30: pop_capacity alpha-r01-1 × 0.15") {
		t.Errorf("the page lacks the incident, or error %v", err)
	}
	for _, forbidden := range []string{"<script", "<mpc>", "src=", "href=", "NaN", "Inf", "ZgotmplZ"} {
		if strings.Contains(string(page), forbidden) {
			t.Errorf("the page contains %q", forbidden)
		}
	}
}

func TestSavingsInterpolateBetweenCaps(t *testing.T) {
	makeReports := func(cost, qoe float64) []*report.Report { return []*report.Report{{CostPerViewerHour: cost, QoE: qoe}} }
	comparison := Comparison{Candidates: []*Candidate{
		{Label: "a", Sweep: [][]*report.Report{makeReports(1, 1), makeReports(3, 2)}},
		{Label: "b", Reports: makeReports(4, 1.5)}, {Label: "c", Reports: makeReports(4, 0.5)}, {Label: "d", Reports: makeReports(4, 3)},
	}}
	expected := []string{
		"a reaches the QoE of b (1.500) for 50% of its cost.", "a reaches the QoE of c (0.500) for at most 25% of its cost.",
		"a reaches the QoE of d (3.000) at none of these caps.",
	}
	if actual := comparison.describeSavings(); !slices.Equal(actual, expected) {
		t.Errorf("got %q", actual)
	}
}

func TestCellsShowTheMeanAndTheWorstSeed(t *testing.T) {
	reports := []*report.Report{{QoE: 1, SpendRatio: 0.5}, {QoE: 2, SpendRatio: 1}}
	qoe := qoeMetric.formatCell(reports)
	spend := spendMetric.formatCell(reports)
	if qoe != "1.500 (1.000)" || spend != "75.0% (100.0%)" {
		t.Errorf("cells are %q and %q", qoe, spend)
	}
}

func TestOnlyGuardedPoliciesFailOnAViolation(t *testing.T) {
	for policy, isError := range map[string]bool{"static": false, "mpc": true} {
		broken := []*report.Report{{Policy: policy, Violations: checker.Violations{checker.Headroom: 1}}}
		comparison := Comparison{Candidates: []*Candidate{{Sweep: [][]*report.Report{broken}}}}
		if err := comparison.CheckPromises(); (err != nil) != isError {
			t.Errorf("%s: error %v", policy, err)
		}
	}
}
