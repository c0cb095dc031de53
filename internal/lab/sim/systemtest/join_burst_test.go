package systemtest

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

func TestQuietEdgeAdmitsABurstThatTheCapAndTheHeadroomAllow(t *testing.T) {
	t.Parallel()
	const joinCount = 1500
	world := newScenario(30 * time.Second)
	world.Audience.PeakViewers = 10_000
	world.Audience.Curve = scenario.Curve{{Fraction: 0.002}}
	s := startSystem(t, world, engine.Options{})
	isAdmitted := map[uint64]bool{}
	var admittedCounts []int
	for at := 20 * second; at < 25*second; at += second {
		s.RunUntil(at)
		s.Cluster.ListProcesses(config.RoleEdge)[0].Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
			for session := uint64(1); session <= joinCount; session++ {
				state := playback.NewState(session, 0, now+clock.Hour)
				state.Kind = player.Module
				if !isAdmitted[session] {
					if _, isJoined := n.Core().(*edge.Edge).Join(now, &state); isJoined {
						isAdmitted[session] = true
					}
				}
			}
			admittedCounts = append(admittedCounts, len(isAdmitted))
		}))
	}
	s.requirePromises()
	if len(isAdmitted) != joinCount {
		t.Errorf("the counts after each retry are %v, expected all %d joiners", admittedCounts, joinCount)
	}
	var violation error
	if admittedCounts[0] < joinCount {
		violation = fmt.Errorf("the counts after each retry are %v", admittedCounts)
	}
	require.ExpectedFailure(t, "burst-of-joins", violation)
}
