package host

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
)

func TestReportIntervalFollowsTheLoad(t *testing.T) {
	player := config.Player{ReportInterval: 2 * time.Second, DirectiveHold: 10 * time.Second}
	interval := player.ReportInterval
	for _, phase := range []struct {
		// offeredLoad is the load at the usual report interval.
		offeredLoad float64
		expected    time.Duration
	}{{0.5, 2 * time.Second}, {2, 4 * time.Second}, {10, 5 * time.Second}, {1.5, 3 * time.Second}, {0.1, 2 * time.Second}} {
		for range 10 {
			interval = stretchInterval(interval, phase.offeredLoad*float64(player.ReportInterval)/float64(interval), player)
		}
		if (interval - phase.expected).Abs() > time.Millisecond {
			t.Errorf("at load %v the interval is %v, expected %v", phase.offeredLoad, interval, phase.expected)
		}
	}
}
