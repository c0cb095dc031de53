package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// startFourEdges returns four named edges of PoPs that report, or four members of one pool, whose PoPs are declared.
func startFourEdges(t *testing.T, isPool bool) (*system, []*cluster.Process) {
	world := newScenario(2 * time.Minute)
	world.Topology.Regions = 1
	world.Audience.PeakViewers = 50
	world.Cluster = scenario.Cluster{Edges: 4, Shards: 1}
	var options engine.Options
	if isPool {
		world.Cluster.Edges, options.EditDeployment = 1, engine.ConvertEdgesToPools
		setIntegration(world, scenario.IntegrationCommercial)
	}
	s := startSystem(t, world, options)
	for len(s.Cluster.ListProcesses(config.RoleEdge)) < 4 {
		s.Cluster.ListProcesses(config.RoleEdge)[0].StartDuplicate(nil, false)
	}
	s.RunUntil(10 * second)
	return s, s.Cluster.ListProcesses(config.RoleEdge)
}

// redirectsWaitingSession reports whether p redirects a joiner that it cannot admit.
func (s *system) redirectsWaitingSession(p *cluster.Process) (isRedirected bool) {
	p.Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
		directives := make([]player.Directive, 1)
		// Joiners take the edge's tokens, until one has to wait.
		for session := range uint64(100_000) {
			node.GetCore[*edge.Edge](n).HandleReports(now, []player.Report{{Session: 1<<50 + session, Path: topology.NoPop}}, directives)
			if directives[0].MoveTo == topology.NoPop {
				isRedirected = directives[0].RedirectToPeer
				return
			}
		}
	}))
	s.RunUntil(s.Cluster.Now() + 100)
	return isRedirected
}

func TestEdgesThatLackAPopAgentGiveWayUnlessTheyAreMost(t *testing.T) {
	t.Parallel()
	for _, isPool := range []bool{true, false} {
		for cutOffCount := 1; cutOffCount <= 4; cutOffCount++ {
			t.Run(fmt.Sprintf("isPool=%t,cutOffCount=%d", isPool, cutOffCount), func(t *testing.T) {
				t.Parallel()
				s, edges := startFourEdges(t, isPool)
				isUnready := func(p *cluster.Process) bool { return p.GetNode().GetStatus().UnreadyReason != "" }
				heal := s.Cluster.Partition(edges[:cutOffCount], s.Cluster.ListProcesses(config.RolePopAgent)[:1])
				for at := 11 * second; at <= 50*second; at += second {
					s.RunUntil(at)
					for index, p := range edges {
						if expected := index < cutOffCount && cutOffCount <= 2; isUnready(p) != expected && (!expected || at >= 17*second) {
							t.Fatalf("at %d ms, edge %d is unready = %t, expected %t", at, index, !expected, expected)
						}
					}
				}
				for index, p := range edges {
					if expected := index < cutOffCount && cutOffCount < len(edges); s.redirectsWaitingSession(p) != expected {
						t.Errorf("edge %d redirects a waiting joiner = %t, expected %t", index, !expected, expected)
					}
				}
				heal()
				s.RunUntil(s.Cluster.Now() + 5*second)
				if index := slices.IndexFunc(edges, isUnready); index >= 0 {
					t.Errorf("edge %d is unready 5 s after the partition", index)
				}
			})
		}
	}
}
