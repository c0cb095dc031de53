package main

import (
	"strings"
	"testing"

	"kiwara.example/steer/internal/lab/sim/report"
)

func TestGoalsCompareCommonCasesAndNameTheWorst(t *testing.T) {
	var all runs
	add := func(variant, scenario string, seed uint64, qoe float64) {
		all = append(all, result{Variant: variant, World: unchangedWorld, Report: &report.Report{Scenario: scenario, Seed: seed, QoE: qoe}})
	}
	add(mainVariant, "herd", 1, 2.5)
	add(staticVariant, "herd", 1, 2)
	add(mainVariant, "kickoff", 2, 1.9)
	add(staticVariant, "kickoff", 2, 2)
	add(mainVariant, "kickoff", 1, 9)
	var actual strings.Builder
	requireAtLeast("mean", all, subtractQoE(staticVariant), 0.15).printRow(&actual)
	requireInEachScenario("each", all, subtractQoE(staticVariant), 0).printRow(&actual)
	requireAtMost("absent", all, divideBy(oldVariant, runs.computeStalls), 0.1).printRow(&actual)
	expected := `| mean | at least 0.15 | 0.2 | -0.1 | met |
| each, lowest (kickoff; 1 of 2 miss) | at least 0 | -0.1 | -0.1 | missed |
| absent | | | | not run |
`
	if actual.String() != expected {
		t.Errorf("the rows are\n%sexpected\n%s", actual.String(), expected)
	}
}
