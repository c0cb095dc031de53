package report

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/money"
)

// Sample holds the figures of one scenario second.
type Sample struct {
	Viewers, StallRatio float64
	// WorstRegionStallRatio is the highest stall ratio of any region.
	WorstRegionStallRatio float64
	MeanBitrateKbps, QoE  float64
	// SpendRate is the second's bill divided by the cap per second.
	SpendRate float64
	// SpendRatio is the bill since the start of the budget window divided by the cap.
	SpendRatio       float64
	PremiumByteRatio float64
	MoveCount        int64
}

func buildPlaybackSeries(playbacks []Playback) []Sample {
	series := make([]Sample, len(playbacks))
	for second, playback := range playbacks {
		series[second] = Sample{
			Viewers: float64(playback.ViewerSteps) / float64(StepsPerSecond), StallRatio: playback.ComputeStallRatio(),
			MeanBitrateKbps: playback.ComputeMeanKbps(), QoE: playback.ComputeQoE(), MoveCount: playback.MoveCount,
		}
	}
	return series
}

func buildSeries(s *scenario.Scenario, tally *Tally, playbacks []Playback) []Sample {
	series := buildPlaybackSeries(playbacks)
	for _, region := range tally.Regions {
		for second, playback := range region.Seconds {
			series[second].WorstRegionStallRatio = max(series[second].WorstRegionStallRatio, playback.ComputeStallRatio())
		}
	}
	var windowBill money.Micros
	windowCap := s.ComputeCap()
	windowSeconds := int(s.Budget.Window / time.Second)
	for second, delivery := range tally.Seconds[:min(len(series), len(tally.Seconds))] {
		if second%windowSeconds == 0 {
			windowBill = 0
		}
		windowBill += delivery.Micros
		sample := &series[second]
		sample.SpendRate = numeric.DivideOrZero(delivery.Micros, windowCap) * float64(windowSeconds)
		sample.SpendRatio = numeric.DivideOrZero(windowBill, windowCap)
		sample.PremiumByteRatio = numeric.DivideOrZero(delivery.PremiumBytes, delivery.Bytes)
	}
	return series
}

func formatSeries(series []Sample) []byte {
	text := []byte("second,viewers,stall_ratio,worst_region_stall_ratio,mean_bitrate_kbps,qoe,spend_rate,spend_ratio,premium_byte_ratio,moves\n")
	for second, s := range series {
		text = fmt.Appendf(text, "%d,%.0f,%.6f,%.6f,%.0f,%.4f,%.4f,%.4f,%.4f,%d\n", second, s.Viewers, s.StallRatio,
			s.WorstRegionStallRatio, s.MeanBitrateKbps, s.QoE, s.SpendRate, s.SpendRatio, s.PremiumByteRatio, s.MoveCount)
	}
	return text
}

// ReadSeries returns the series that Report.Write has stored in directory.
func ReadSeries(directory string) (series []Sample, err error) {
	path := filepath.Join(directory, "series.csv")
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	_, rows, _ := strings.Cut(string(data), "\n")
	for row := range strings.Lines(rows) {
		var s Sample
		if _, err := fmt.Sscanf(row, "%d,%f,%f,%f,%f,%f,%f,%f,%f,%d", new(int), &s.Viewers, &s.StallRatio,
			&s.WorstRegionStallRatio, &s.MeanBitrateKbps, &s.QoE, &s.SpendRate, &s.SpendRatio, &s.PremiumByteRatio, &s.MoveCount); err != nil {
			return nil, fmt.Errorf("%s:%d: %w", path, len(series)+2, err)
		}
		series = append(series, s)
	}
	return series, nil
}
