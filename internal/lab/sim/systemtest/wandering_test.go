package systemtest

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/message"
)

func TestStatusCountsAViewerOnceWhileEachPollGoesToARandomMember(t *testing.T) {
	t.Parallel()
	world := newScenario(time.Minute)
	world.Topology.Regions, world.Cluster.Edges = 1, 4
	world.Audience.PeakViewers = 600
	world.Conditions = scenario.NewFieldConditions()
	world.Conditions.PlayerShares = scenario.PlayerShares{Module: 0.3, Standard: 0.7}
	world.Conditions.PollingModuleShare = 1
	simulation, err := engine.New(world, engine.Options{EditDeployment: engine.ConvertEdgesToPools})
	require.NoError(t, err)
	simulation.Plant.BalanceRequests()
	countByEdge := map[*cluster.Process]int64{}
	simulation.Cluster.AddInterceptor(func(m *cluster.Message) {
		if status, _ := m.Payload.(*message.NodeStatus); status.GetEdge() != nil {
			countByEdge[m.From] = status.Edge.GetSteered().GetViewerCount()
		}
	})
	var countSum int64
	for at := 20 * second; at < 60*second; at += second {
		simulation.RunUntil(at)
		for _, count := range countByEdge {
			countSum += count
		}
	}
	result, err := simulation.Finish()
	require.NoError(t, err)
	expected := computeMean(result, 20, 60, func(sample report.Sample) float64 { return sample.Viewers })
	if actual := float64(countSum) / 40; actual < 0.93*expected || actual > 1.07*expected {
		t.Errorf("the edges count %.0f viewers, expected %.0f", actual, expected)
	}
}
