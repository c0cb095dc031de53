package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

func TestSmallPassiveAudienceThatJoinsAnEmptyServiceIsAdmitted(t *testing.T) {
	t.Parallel()
	const firstJoinAt, joinInterval = 20 * time.Second, time.Second / 3
	for _, viewerCount := range []int{40, 70, 100, 140} {
		s := newUngatedScenario(scenario.IntegrationBasic, scenario.IntegrationBasic)
		s.Warmup = 0
		s.Conditions.PlayerShares = scenario.PlayerShares{Passive: 1}
		s.Audience.PeakViewers = viewerCount
		s.Audience.MeanSession = 1000 * time.Hour
		s.Audience.Curve = scenario.Curve{{At: firstJoinAt}, {At: firstJoinAt + time.Duration(viewerCount)*joinInterval, Fraction: 1}}
		for index := range s.Topology.Providers {
			s.Topology.Providers[index].CapacityRatio = 20
		}
		s.Budget.CapRatio = 0.7
		system := startSystem(t, s, engine.Options{})
		admittedCount := 0
		system.OnReply = append(system.OnReply, func(exchange *engine.Exchange) {
			for _, poll := range exchange.Joins {
				if poll.State.Path != topology.NoPop {
					admittedCount++
				}
			}
		})
		system.requirePromises()
		if admittedCount < viewerCount {
			t.Errorf("%d joiners were admitted, expected all %d", admittedCount, viewerCount)
		}
	}
}
