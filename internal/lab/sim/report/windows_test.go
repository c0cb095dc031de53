package report

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/money"
)

func TestWindowsAndWorstBitrateSurviveTheSeriesFile(t *testing.T) {
	s := scenario.Default()
	s.Duration = 250 * time.Second
	s.Budget.Window = 100 * time.Second
	s.Audience.PeakViewers = 200
	var tally Tally
	for second := range 250 {
		kbps := int64(2000)
		// The lower bitrate of the warm-up does not count.
		if second < 20 || second >= 120 && second < 125 {
			kbps = 1000
		}
		tally.AddPlayback(0, second, Playback{Exposure: Exposure{ViewerSteps: 1000}, KbpsSteps: 2000 * 1000}, nil)
		tally.AddPlayback(1, second, Playback{Exposure: Exposure{ViewerSteps: 1000}, KbpsSteps: kbps * 1000}, nil)
		// The cap is 22,500 micro-dollars.
		tally.AddDelivery(second, Delivery{Micros: 90 * money.Micros(1+second/100)})
	}
	r := Build(s, &tally)
	for _, expected := range []string{"40.0%, 80.0%, 60.0% (partial window)\n", "1750 kbit/s in the 10 s from second 115\n"} {
		if !strings.Contains(r.FormatSummary(), expected) {
			t.Errorf("the summary lacks %q:\n%s", expected, r.FormatSummary())
		}
	}
	if expected := []BitrateInterval{{60, 2000}, {115, 1500}}; !slices.Equal(r.RegionWorstBitrates, expected) {
		t.Errorf("the regions' worst bitrates are %v, expected %v", r.RegionWorstBitrates, expected)
	}
	directory := t.TempDir()
	require.NoError(t, r.Write(directory))
	series, err := ReadSeries(directory)
	require.NoError(t, err)
	if spends, worst := ListWindowSpends(s, series), FindWorstBitrate(s, series); !slices.Equal(spends, r.Windows) || worst != r.WorstBitrate {
		t.Errorf("series.csv gives %v and %v, expected %v and %v", spends, worst, r.Windows, r.WorstBitrate)
	}
}
