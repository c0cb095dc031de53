package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/report"
)

func TestViewersMoveNoMoreWhileAdmissionChecksTimeOut(t *testing.T) {
	t.Parallel()
	const faultAt = 40 * second
	runWorld := func(areChecksAnswered bool) *report.Report {
		world := loadScenario(t, "bench/direct", 10_000)
		world.Duration, world.Warmup, world.Events, world.Cluster.Edges = 100*time.Second, faultAt.Duration(), nil, 2
		s := startSystem(t, world, engine.Options{})
		s.RunUntil(faultAt)
		s.OnAdmissionBatch = append(s.OnAdmissionBatch, func(*plant.AdmissionBatch) bool { return areChecksAnswered })
		return s.requirePromises()
	}
	usual, actual := runWorld(true).MovesPerViewerHour, runWorld(false).MovesPerViewerHour
	t.Logf("%.1f moves per viewer-hour, and %.1f without the fault", actual, usual)
	if actual > 1.5*usual {
		t.Error("expected at most 1.5 times as many moves")
	}
}
