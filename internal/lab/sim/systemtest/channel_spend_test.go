package systemtest

import (
	"math"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/engine"
)

func TestSecondChannelGetsNoSpendOfEarlierWindows(t *testing.T) {
	t.Parallel()
	world := newScenario(135 * time.Second)
	world.Audience.PeakViewers = 200
	world.Budget.Window = time.Minute
	s := startSystem(t, world, engine.Options{})
	s.RunUntil(90 * second)
	s.commitDeploymentEdit(func(d *config.Deployment) { d.Channels = []config.Channel{{Name: "film", LadderKbps: d.LadderKbps}} })
	s.RunUntil(134 * second)
	start := s.Cluster.GetTopology().Windows.StartOf(1)
	period := s.getLedger().ListSpendPeriods(start, start+1)[0]
	var metered, byChannel int64
	for _, micros := range period.ProviderMicros {
		metered += micros
	}
	for _, micros := range period.ChannelMicros {
		byChannel += micros
	}
	if math.Abs(float64(byChannel)/float64(metered)-1) > 0.1 {
		t.Errorf("the channels have %d micro-dollars, and the meters %d", byChannel, metered)
	}
	s.requirePromises()
}
