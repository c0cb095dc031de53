package compare

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// newFinishedComparison returns a comparison in which the second candidate has a hundredth of the first one's stalls.
func newFinishedComparison(t *testing.T, scenarioText string) *Comparison {
	s, err := scenario.Parse("test.yaml", []byte(scenarioText))
	require.NoError(t, err)
	newCandidate := func(label string, qoe, stallRatio float64) *Candidate {
		result := &report.Report{QoE: qoe, StallRatio: stallRatio, Series: []report.Sample{{}, {StallRatio: stallRatio}}}
		return &Candidate{Label: label, Scenario: s, Reports: []*report.Report{result}}
	}
	return &Comparison{SeedCount: 1, Candidates: []*Candidate{newCandidate("static", 1.5, 0.1), newCandidate("mpc", 2.125, 0.001)}}
}

func requirePageText(t *testing.T, comparison *Comparison, expected ...string) {
	t.Helper()
	directory := t.TempDir()
	require.NoError(t, comparison.WriteFiles(directory))
	page, err := os.ReadFile(filepath.Join(directory, "compare.html"))
	require.NoError(t, err)
	for _, text := range expected {
		if !strings.Contains(string(page), text) {
			t.Errorf("the page lacks %q", text)
		}
	}
}

func TestPageNamesTheWinnerAndItsMarginAndExplainsTerms(t *testing.T) {
	comparison := newFinishedComparison(t, "name: test")
	requirePageText(t, comparison, "mpc has the highest", "static: QoE 0.625 higher (ahead in 1 of 1 seeds)",
		"0.1000% against 10.0000%", "<dt>Stalled time</dt>")
	comparison.Candidates[0].Reports[0].QoE = 2.125
	requirePageText(t, comparison, "static and mpc tie")
}

func TestStallChartShowsAPolicyWithAHundredthOfTheStalls(t *testing.T) {
	plot := newFinishedComparison(t, "name: test").buildTimelines()[0]
	if percent := plot.YAxis.Project(plot.Lines[1][1].Y, 0, 100); percent < 25 {
		t.Errorf("the smaller peak reaches %v%% of the chart's height, expected at least 25%%", percent)
	}
}

func TestPageHasTheFiguresOfAScenarioWithConditions(t *testing.T) {
	comparison := newFinishedComparison(t, "conditions: {preset: field}")
	for _, candidate := range comparison.Candidates {
		candidate.Reports[0].ExcessStallRatio = 0.000123
		candidate.Reports[0].Players = map[string]report.ClassFigures{"passive": {QoE: 1.234}}
	}
	requirePageText(t, comparison, "Excess stalled time</th><td>0.0123%", "QoE, passive players</th><td>1.234", "<dt>Joins refused</dt>")
}
