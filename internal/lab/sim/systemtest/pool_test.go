package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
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

// No counter bounds the spend of these CDNs, so only the members' receipts keep the halt from costing their whole capacity.
func TestRestoreWithAllMembersOfAPoolNeedsNoWait(t *testing.T) {
	t.Parallel()
	world := newScenario(4 * time.Minute)
	world.Audience.PeakViewers = 400
	world.Budget = scenario.Budget{Window: 10 * time.Minute, CapRatio: 0.5}
	setIntegration(world, scenario.IntegrationCommercial)
	loss := restoredrill.NewLoss()
	s := startSystem(t, world, engine.Options{Sink: loss, EditDeployment: engine.ConvertEdgesToPools})
	s.RunUntil(-5 * second)
	roles := []config.Role{config.RoleLedger, config.RoleController}
	backups := restoredrill.BackUp(s.Cluster.ListProcesses(roles...))
	s.scheduleFault(100*second, 20*second, (*cluster.Process).Kill, roles...)
	s.RunUntil(120 * second)
	haltDuration := s.restoreAndResume(backups, roles...)
	result, err := s.oracle.Finish()
	require.NoError(t, err)
	loss.SubtractFrom(result.Violations, -5*second)
	require.NoError(t, result.Violations.Err())
	bitrateRatio := computeMean(result, 220, 240, getBitrate) / computeMean(result, 40, 100, getBitrate)
	t.Logf("halted for %d ms, and then at %.3f of the earlier bitrate", haltDuration, bitrateRatio)
	if haltDuration > 10*second || bitrateRatio < 0.9 {
		t.Error("expected a halt of at most 10 s, and 0.9 of the bitrate")
	}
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

func TestCeilingsOfJoinersDoNotDependOnTheNumberOfEdges(t *testing.T) {
	t.Parallel()
	measureMeanKbps := func(edgeCount int) float64 {
		world := newScenario(40 * time.Second)
		setIntegration(world, scenario.IntegrationManaged)
		world.Topology.Regions = 1
		world.Audience.PeakViewers = 500
		world.Audience.MeanSession = 4 * time.Minute
		world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 3}
		world.Cluster = scenario.Cluster{Edges: edgeCount, Shards: 1}
		s := startSystem(t, world, engine.Options{})
		s.RunUntil(10 * second)
		var sumKbps, joinCount float64
		s.OnReply = append(s.OnReply, func(exchange *engine.Exchange) {
			for index, directive := range exchange.Directives {
				if exchange.Reports[index].Path == topology.NoPop && directive.Ceiling.Kbps != 0 {
					sumKbps += float64(directive.Ceiling.Kbps)
					joinCount++
				}
			}
		})
		s.requirePromises()
		if joinCount < 30 {
			t.Fatalf("%.0f joins with %d edges, expected at least 30", joinCount, edgeCount)
		}
		return sumKbps / joinCount
	}
	var violation error
	if few, many := measureMeanKbps(3), measureMeanKbps(30); many < 0.9*few {
		violation = fmt.Errorf("joiners get %.0f kbit/s from 30 edges, expected at least 0.9 of the %.0f from 3", many, few)
	}
	require.ExpectedFailure(t, "many-edges-lower-arrivals", `joiners get \d+ kbit/s`, violation)
}
