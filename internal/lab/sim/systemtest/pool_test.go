package systemtest

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/restoredrill"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// The limits are those of TestDeclaredHeadroomHoldsAndStaysInUseThroughFaults.
func TestPoolsUseADeclaredHeadroomThroughFaults(t *testing.T) {
	for name, inject := range map[string]func(c *cluster.Cluster, members, agents []*cluster.Process){
		"dead agent":      func(_ *cluster.Cluster, _, agents []*cluster.Process) { agents[0].Kill() },
		"dead aggregator": func(c *cluster.Cluster, _, _ []*cluster.Process) { c.ListProcesses(config.RoleAggregator)[0].Kill() },
		"replaced members": func(_ *cluster.Cluster, members, _ []*cluster.Process) {
			cluster.InjectEach(members, (*cluster.Process).Kill)()
		},
		"agent that only the aggregators reach": func(c *cluster.Cluster, members, agents []*cluster.Process) { c.Partition(agents[:1], members) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			world := newChurnScenario(70 * time.Second)
			world.Topology.RampLimit = 0.05
			setIntegration(world, scenario.IntegrationCommercial)
			simulation, err := engine.New(world, engine.Options{EditDeployment: engine.ConvertEdgesToPools})
			require.NoError(t, err)
			s := &system{Simulation: simulation, t: t}
			agents := s.Cluster.ListProcesses(config.RolePopAgent)
			s.Cluster.Schedule(15*second, func() { inject(s.Cluster, s.Cluster.ListProcesses(config.RoleEdge), agents) })
			countBefore := s.countArrivals(agents[0], 3*second, 15*second)
			countAfter := s.countArrivals(agents[0], 40*second, 64*second)
			result, err := s.Finish()
			require.NoError(t, err)
			require.NoError(t, result.Violations.Err())
			if *countBefore == 0 || float64(*countAfter)/24 < 0.4*float64(*countBefore)/12 {
				t.Errorf("%d arrivals in 12 s before the fault and %d in 24 s after it, expected at least 0.4 of the rate", *countBefore, *countAfter)
			}
		})
	}
}

// Each of two processes with one agent's name reaches one member of each pool and one aggregator, and the PoP has no standby.
func TestDuplicatedAgentGrantsAPoolOneDeclaredHeadroom(t *testing.T) {
	t.Parallel()
	world := newChurnScenario(time.Minute)
	world.Topology.RampLimit = 0.05
	setIntegration(world, scenario.IntegrationCommercial)
	world.Audience.Curve = scenario.Curve{{Fraction: 0.001}}
	simulation, err := engine.New(world, engine.Options{EditDeployment: func(d *config.Deployment) {
		engine.ConvertEdgesToPools(d)
		for index := range d.Nodes {
			d.Nodes[index].StandbyPops = nil
		}
	}})
	require.NoError(t, err)
	c := simulation.Cluster
	agent := c.ListProcesses(config.RolePopAgent)[0]
	pop := c.GetTopology().FindNode(agent.ID).PopIDs[0]
	var added []*cluster.Process
	for _, pool := range c.ListProcesses(config.RoleEdge) {
		pool.StartDuplicate(nil, false)
		added = append(added, c.ListProcesses()[len(c.ListProcesses())-1])
	}
	agent.StartDuplicate(slices.Concat(added, c.ListProcesses(config.RoleAggregator)[:1]), false)
	spareCounts := map[*cluster.Process]int64{}
	c.AddInterceptor(func(m *cluster.Message) {
		grants, _ := m.Payload.(*message.TokenGrants)
		for _, grant := range grants.GetGrants() {
			if grant.Pop == uint32(pop) && m.SentAt > 30*second {
				spareCounts[m.From] = max(spareCounts[m.From], grant.SpareCount)
			}
		}
	})
	simulation.RunUntil(40 * second)
	var totalCount int64
	for _, count := range spareCounts {
		totalCount += count
	}
	if headroom := int64(c.GetTopology().Deployment.Pops[pop].Headroom); len(spareCounts) != 2 || totalCount > headroom || totalCount < headroom/2 {
		t.Errorf("the processes offer %v, expected two that offer half to all of the headroom of %d together", spareCounts, headroom)
	}
	require.NoError(t, c.Close())
}

func TestRestoreResumesWithPoolsAndSpendsNoMoneyTwice(t *testing.T) {
	t.Parallel()
	world := newScenario(10 * time.Minute)
	world.Audience.PeakViewers = 400
	world.Budget.CapRatio = 0.5
	loss := restoredrill.NewLoss()
	simulation, err := engine.New(world, engine.Options{Sink: loss, EditDeployment: engine.ConvertEdgesToPools})
	require.NoError(t, err)
	s := &system{Simulation: simulation, t: t}
	s.RunUntil(-5 * second)
	backups := restoredrill.BackUp(s.Cluster.ListProcesses(config.RoleLedger, config.RoleController))
	s.RunUntil(200 * second)
	s.Cluster.ListProcesses(config.RoleEdge)[0].Kill()()
	haltDuration := s.restoreAndResume(backups, config.RoleLedger, config.RoleController)
	result, err := s.Finish()
	require.NoError(t, err)
	loss.SubtractFrom(result.Violations, -5*second)
	require.NoError(t, result.Violations.Err())
	spendRatio := result.Series[len(result.Series)-1].SpendRatio
	t.Logf("halted for %d ms, bill %.3f of the cap", haltDuration, spendRatio)
	// The ratio is that of TestHazard32RestoreSpendsNoMoneyTwice after a restart of every node.
	if haltDuration > 3*clock.Minute || spendRatio < 0.7 {
		t.Error("expected a halt of at most 3 minutes, and at least 0.7 of the cap")
	}
}
