package report

import (
	"slices"
	"time"

	"kiwara.example/steer/internal/lab/sim/scenario"
)

// bitrateIntervalSeconds is the length of the intervals among which the worst bitrate is found.
const bitrateIntervalSeconds = 10

// WindowSpend is the bill of one budget window.
type WindowSpend struct {
	// SpendRatio is the bill divided by the cap.
	SpendRatio float64 `json:"spend_ratio"`
	// IsPartial means that the run ended before the window did.
	IsPartial bool `json:"partial,omitempty"`
}

// ListWindowSpends returns the bill of each budget window in the series of a run of s.
func ListWindowSpends(s *scenario.Scenario, series []Sample) (spends []WindowSpend) {
	windowSeconds := int(s.Budget.Window / time.Second)
	for samples := range slices.Chunk(series, windowSeconds) {
		spend := WindowSpend{IsPartial: len(samples) < windowSeconds}
		for _, sample := range samples {
			spend.SpendRatio = max(spend.SpendRatio, sample.SpendRatio)
		}
		spends = append(spends, spend)
	}
	return spends
}

// BitrateInterval is the mean bitrate of bitrateIntervalSeconds.
type BitrateInterval struct {
	FromSecond int     `json:"from_second"`
	Kbps       float64 `json:"kbps"`
}

// ListBitrateIntervals returns the interval that starts at each second after the warm-up of s. A second in which all
// viewers stall counts with a bitrate of 0, and one without viewers is left out.
func ListBitrateIntervals(s *scenario.Scenario, series []Sample) (intervals []BitrateInterval) {
	for from := int(s.Warmup / time.Second); from+bitrateIntervalSeconds <= len(series); from++ {
		var kbpsSum, viewerSum float64
		for _, sample := range series[from : from+bitrateIntervalSeconds] {
			kbpsSum += sample.MeanBitrateKbps * sample.Viewers
			viewerSum += sample.Viewers
		}
		if viewerSum > 0 {
			intervals = append(intervals, BitrateInterval{from, kbpsSum / viewerSum})
		}
	}
	return intervals
}

// FindWorstBitrate returns the first interval with the lowest bitrate, or the zero value if there is none.
func FindWorstBitrate(s *scenario.Scenario, series []Sample) (worst BitrateInterval) {
	for index, interval := range ListBitrateIntervals(s, series) {
		if index == 0 || interval.Kbps < worst.Kbps {
			worst = interval
		}
	}
	return worst
}

func listRegionWorstBitrates(s *scenario.Scenario, tally *Tally) (intervals []BitrateInterval) {
	for _, region := range tally.Regions {
		intervals = append(intervals, FindWorstBitrate(s, buildPlaybackSeries(region.Seconds)))
	}
	return intervals
}
