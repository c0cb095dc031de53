package report

import (
	"encoding/json"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/money"
)

// addRegion adds 200 s of 100 viewers at 2000 kbit/s, of whom half are on the first ISP. stalledBySecond gives the
// stalled viewers, all on that ISP.
func addRegion(tally *Tally, region int, stalledBySecond map[int]int64) {
	for second := range 200 {
		stalledSteps := 10 * stalledBySecond[second]
		playback := Playback{
			Exposure: Exposure{1000, stalledSteps}, KbpsSteps: 2000 * (1000 - stalledSteps), UtilitySteps: 2 * float64(1000-stalledSteps),
			MoveCount: 4, ReversalCount: 1,
		}
		tally.AddPlayback(region, second, playback, []Exposure{{500, stalledSteps}})
	}
}

func TestBuildFollowsTheDefinitions(t *testing.T) {
	s := scenario.Default()
	s.Duration = 200 * time.Second
	s.Budget.Window = 100 * time.Second
	s.Audience.PeakViewers = 200
	var tally, other Tally
	// Stalls in the warm-up and in the incomplete last minute count for no minute; exactly 1% ends a run.
	addRegion(&tally, 0, map[int]int64{10: 50, 58: 2, 59: 2, 60: 2, 61: 2, 62: 1, 63: 2, 190: 40})
	addRegion(&other, 1, map[int]int64{130: 5, 131: 5, 132: 5})
	for second := range 200 {
		other.AddDelivery(second, Delivery{Bytes: 1000, PremiumBytes: 250, Micros: 180 - 90*money.Micros(second/100)})
	}
	tally.Merge(&other)
	const (
		viewerSeconds  = 2 * 100 * 140.0
		stalledSeconds = 47 + 15.0
	)
	r := Build(s, &tally)
	for name, pair := range map[string][2]float64{
		"stall_ratio":              {r.StallRatio, stalledSeconds / viewerSeconds},
		"worst_minute_stall_ratio": {r.WorstMinuteStallRatio, 15.0 / (50 * 60)},
		"recovery_seconds":         {float64(r.RecoverySeconds), 3},
		"mean_bitrate_kbps":        {r.MeanBitrateKbps, 2000},
		"qoe":                      {r.QoE, (2*(viewerSeconds-stalledSeconds) - 30*stalledSeconds) / viewerSeconds},
		"moves_per_viewer_hour":    {r.MovesPerViewerHour, 4.0 / 100 * 3600},
		"reversal_ratio":           {r.ReversalRatio, 0.25},
		// The cap is 200 x 4500 kbit/s x 100 s x $0.002 per GB = 22,500 micro-dollars.
		"spend_ratio":          {r.SpendRatio, 0.8},
		"cost_per_viewer_hour": {r.CostPerViewerHour, 0.027 / (200 * 200.0 / 3600)},
		"premium_byte_ratio":   {r.PremiumByteRatio, 0.25},
		"last spend_ratio":     {r.Series[199].SpendRatio, 0.4},
		"worst region":         {r.Series[190].WorstRegionStallRatio, 0.4},
	} {
		if isEqual := math.Abs(pair[0]/pair[1]-1) < 1e-9; !isEqual {
			t.Errorf("%s is %v; expected %v", name, pair[0], pair[1])
		}
	}
}

func TestTallySurvivesJSON(t *testing.T) {
	var tally, decoded, merged Tally
	addRegion(&tally, 3, map[int]int64{70: 7})
	tally.AddDelivery(5, Delivery{1, 2, 3})
	data, err := json.Marshal(tally)
	if err == nil {
		err = json.Unmarshal(data, &decoded)
	}
	merged.Merge(&decoded)
	if err != nil || !reflect.DeepEqual(merged, tally) {
		t.Errorf("the tally changed, or error %v", err)
	}
}

func TestReportOfAnInterruptedRunIsWritable(t *testing.T) {
	directory := t.TempDir()
	if err := Build(scenario.Default(), &Tally{}).Write(directory); err != nil {
		t.Fatal(err)
	}
	if data, err := os.ReadFile(filepath.Join(directory, "report.json")); err != nil || !strings.Contains(string(data), `"stall_ratio": 0,`) {
		t.Errorf("report.json is %s, error %v", data, err)
	}
}

func TestMajorISPsHoldHalfAPercent(t *testing.T) {
	if count := CountMajorISPs(0.1, []float64{0.5, 0.06, 0.04}); count != 2 {
		t.Errorf("%d major ISPs; expected 2", count)
	}
}
