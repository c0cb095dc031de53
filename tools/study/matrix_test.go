package main

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

func TestFallComparesEqualIntervals(t *testing.T) {
	reference := slices.Repeat([]report.Sample{{Viewers: 10, MeanBitrateKbps: 4000}}, 200)
	// Both runs have their lowest bitrate here, which is no fall.
	for second := 100; second < 120; second++ {
		reference[second].MeanBitrateKbps = 1000
	}
	series := slices.Clone(reference)
	for second := 150; second < 155; second++ {
		series[second].MeanBitrateKbps = 2000
	}
	if fall := computeLargestFall(scenario.Default(), reference, series); fall != 0.25 {
		t.Errorf("the fall is %g, expected 0.25", fall)
	}
}

func TestFullWindowsOmitThePartialOne(t *testing.T) {
	spends := []report.WindowSpend{{SpendRatio: 0.9}, {SpendRatio: 0.8}, {SpendRatio: 0.1, IsPartial: true}}
	if all, partial := formatFullWindows(spends), formatFullWindows(spends[2:]); all != "85.0%" || partial != "-" {
		t.Errorf("got %q and %q, expected 85.0%% and -", all, partial)
	}
}
