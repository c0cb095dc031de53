package report

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/money"
)

// outageStallRatio is the share of a region's viewers above which a second counts toward RecoverySeconds.
const outageStallRatio = 0.01

// Report is report.json. Figures exclude the warm-up unless they are about money or promises.
type Report struct {
	Scenario string `json:"scenario"`
	Policy   string `json:"policy"`
	Seed     uint64 `json:"seed"`
	Viewers  int    `json:"viewers"`

	StallRatio            float64 `json:"stall_ratio"`
	WorstMinuteStallRatio float64 `json:"worst_minute_stall_ratio"`
	RecoverySeconds       int     `json:"recovery_seconds"`
	MeanBitrateKbps       float64 `json:"mean_bitrate_kbps"`
	QoE                   float64 `json:"qoe"`
	MovesPerViewerHour    float64 `json:"moves_per_viewer_hour"`
	ReversalRatio         float64 `json:"reversal_ratio"`
	SpendRatio            float64 `json:"spend_ratio"`
	CostPerViewerHour     float64 `json:"cost_per_viewer_hour"`
	PremiumByteRatio      float64 `json:"premium_byte_ratio"`

	Windows      []WindowSpend   `json:"windows"`
	WorstBitrate BitrateInterval `json:"worst_bitrate"`
	// RegionWorstBitrates is indexed by region.
	RegionWorstBitrates []BitrateInterval `json:"region_worst_bitrates"`

	// ProjectedSpendRatio is SpendRatio at the window's end at the run's mean rate. It is 0 unless the run is shorter than a window.
	ProjectedSpendRatio float64 `json:"projected_spend_ratio,omitempty"`

	// ExcessStallRatio is StallRatio less that of the reference run. The runner sets it.
	ExcessStallRatio          float64 `json:"excess_stall_ratio"`
	StartupSecondsP99         float64 `json:"startup_seconds_p99"`
	RefusedJoinRatio          float64 `json:"refused_join_ratio"`
	RungSwitchesPerViewerHour float64 `json:"rung_switches_per_viewer_hour"`
	UngatedExcessArrivals     int64   `json:"ungated_excess_arrivals"`
	// Players holds the figures of each class of player that has viewer time. With misreporting players, the key
	// "truthful" has those of all the others.
	Players map[string]ClassFigures `json:"players"`
	// StaticTopKbps is the top of every manifest under the static policy with conditions.
	StaticTopKbps int `json:"static_top_kbps,omitempty"`

	// The runner sets the figures of the control plane.
	EventsPerSecond      float64            `json:"events_per_second"`
	DecisionLatency      checker.Latency    `json:"decision_latency_ms"`
	ControlPlaneCores    float64            `json:"control_plane_cores,omitempty"`
	ControlPlaneRSSBytes int64              `json:"control_plane_rss_bytes,omitempty"`
	Violations           checker.Violations `json:"violations"`
	ViolationExamples    []string           `json:"violation_examples,omitempty"`
	// Elections is nil on real processes.
	Elections *Elections `json:"elections,omitempty"`
	// PlantMaxLagMs is the longest time by which a plant process fell behind real time.
	PlantMaxLagMs int64 `json:"plant_max_lag_ms,omitempty"`
	// PlantMissingProcesses is the number of plant processes whose viewers or bills the figures lack.
	PlantMissingProcesses int `json:"plant_missing_processes,omitempty"`

	// Series is written to series.csv.
	Series []Sample `json:"-"`
}

// Elections counts the new leaders since time 0, handovers included.
type Elections struct {
	Ledger int `json:"ledger"`
	Shards int `json:"shards"`
}

// Build returns the figures of the plant for a run of s.
func Build(s *scenario.Scenario, tally *Tally) *Report {
	warmupSeconds := int(s.Warmup / time.Second)
	var playback Playback
	var delivery Delivery
	var allViewerSteps int64
	playbacks := tally.listPlaybacks()
	for second, sum := range playbacks {
		allViewerSteps += sum.ViewerSteps
		if second >= warmupSeconds {
			playback.Add(sum)
		}
	}
	var totalBill money.Micros
	for second, sum := range tally.Seconds {
		totalBill += sum.Micros
		if second >= warmupSeconds {
			delivery.Add(sum)
		}
	}
	series := buildSeries(s, tally, playbacks)
	spendRatio := 0.0
	for _, sample := range series {
		spendRatio = max(spendRatio, sample.SpendRatio)
	}
	var projectedSpendRatio float64
	if s.Duration < s.Budget.Window {
		projectedSpendRatio = spendRatio * s.Budget.Window.Seconds() / s.Duration.Seconds()
	}
	return &Report{
		Scenario: s.Name, Policy: s.Policy.Name, Seed: s.Seed, Viewers: s.Audience.PeakViewers,
		StallRatio:            playback.ComputeStallRatio(),
		WorstMinuteStallRatio: findWorstMinute(tally, (warmupSeconds+59)/60, len(playbacks)/60),
		RecoverySeconds:       findLongestOutage(tally, warmupSeconds),
		MeanBitrateKbps:       playback.ComputeMeanKbps(),
		QoE:                   playback.ComputeQoE(),
		MovesPerViewerHour:    numeric.DivideOrZero(float64(playback.MoveCount), convertToHours(playback.ViewerSteps)),
		ReversalRatio:         numeric.DivideOrZero(playback.ReversalCount, playback.MoveCount),
		SpendRatio:            spendRatio,
		ProjectedSpendRatio:   projectedSpendRatio,
		CostPerViewerHour:     numeric.DivideOrZero(totalBill.Dollars(), convertToHours(allViewerSteps)),
		PremiumByteRatio:      numeric.DivideOrZero(delivery.PremiumBytes, delivery.Bytes),
		Series:                series,

		Windows:             ListWindowSpends(s, series),
		WorstBitrate:        FindWorstBitrate(s, series),
		RegionWorstBitrates: listRegionWorstBitrates(s, tally),

		StartupSecondsP99:         tally.Joins.computeStartupQuantile(0.99).Seconds(),
		RefusedJoinRatio:          numeric.DivideOrZero(tally.Joins.RefusedCount, tally.Joins.Count),
		RungSwitchesPerViewerHour: numeric.DivideOrZero(float64(playback.RungSwitchCount), convertToHours(playback.ViewerSteps)),
		Players:                   tally.buildClassFigures(),
		StaticTopKbps:             int(s.Policy.Parameters[scenario.StaticTopParameter]),
	}
}

// IsWithinCap reports whether the run has met its cap and, if it is shorter than a window, spends at a rate that will.
func (r *Report) IsWithinCap() bool { return max(r.SpendRatio, r.ProjectedSpendRatio) <= 1 }

func convertToHours(steps int64) float64 { return float64(steps) * scenario.Step.Hours() }

// listPlaybacks returns SumPlayback of each recorded second.
func (t *Tally) listPlaybacks() []Playback {
	secondCount := 0
	for _, region := range t.Regions {
		secondCount = max(secondCount, len(region.Seconds))
	}
	playbacks := make([]Playback, secondCount)
	for second := range playbacks {
		playbacks[second] = t.SumPlayback(second)
	}
	return playbacks
}

// findWorstMinute returns the highest stall ratio of a major ISP in the minutes [firstMinute, endMinute).
func findWorstMinute(tally *Tally, firstMinute, endMinute int) float64 {
	worst := 0.0
	for _, region := range tally.Regions {
		for _, minutes := range region.ISPMinutes {
			for minute := firstMinute; minute < min(endMinute, len(minutes)); minute++ {
				worst = max(worst, minutes[minute].ComputeStallRatio())
			}
		}
	}
	return worst
}

func findLongestOutage(tally *Tally, firstSecond int) int {
	longest := 0
	for _, region := range tally.Regions {
		length := 0
		for second := firstSecond; second < len(region.Seconds); second++ {
			length++
			if region.Seconds[second].ComputeStallRatio() <= outageStallRatio {
				length = 0
			}
			longest = max(longest, length)
		}
	}
	return longest
}

// SetVerdict copies the checker's figures.
func (r *Report) SetVerdict(result *checker.Result) {
	r.Violations = result.Violations
	r.ViolationExamples = result.Examples
	r.DecisionLatency = result.DecisionLatency
	r.UngatedExcessArrivals = result.UngatedExcessArrivals
}

// Write creates directory if needed, and writes report.json and series.csv to it.
func (r *Report) Write(directory string) error {
	data, err := json.MarshalIndent(r, "", "  ")
	if err != nil {
		return err
	}
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(directory, "report.json"), append(data, '\n'), 0o644),
		os.WriteFile(filepath.Join(directory, "series.csv"), formatSeries(r.Series), 0o644),
	)
}
