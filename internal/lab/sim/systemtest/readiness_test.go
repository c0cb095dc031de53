package systemtest

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

func (s *system) callEdge(p *cluster.Process, call func(now clock.Millis, core *edge.Edge)) {
	p.Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) { call(now, node.GetCore[*edge.Edge](n)) }))
	s.RunUntil(s.Cluster.Now() + 10)
}

func (s *system) expectReadiness(edges []*cluster.Process, expected ...bool) {
	s.t.Helper()
	for index, p := range edges {
		if reason := p.GetNode().GetStatus().UnreadyReason; (reason == "") != expected[index] {
			s.t.Errorf("at %d ms, edge %d has the unready reason %q, expected that it is ready: %t", s.Cluster.Now(), index, reason, expected[index])
		}
	}
}

// admitsJoiner tries one join for a second.
func (s *system) admitsJoiner(p *cluster.Process) (isAdmitted bool) {
	session := 1<<50 + uint64(s.Cluster.Now())
	for attempt := 0; attempt < 100 && !isAdmitted; attempt++ {
		s.callEdge(p, func(now clock.Millis, core *edge.Edge) {
			_, isAdmitted = core.Join(now, new(playback.NewState(session, 0, 0)))
		})
	}
	return isAdmitted
}

// cutOffFromAllowedPop drains all PoPs but the first, and cuts edges off from the primary pop-agent of that.
func (s *system) cutOffFromAllowedPop(edges []*cluster.Process) {
	pops := edges[0].GetNode().Settings().Topology.Pops
	var names []string
	for _, pop := range pops[1:] {
		names = append(names, pop.Name)
	}
	s.scheduleDrain(s.Cluster.Now()+second, 600*second, names...)
	s.Cluster.Partition(edges, slices.DeleteFunc(slices.Clone(s.Cluster.ListProcesses(config.RolePopAgent)), func(p *cluster.Process) bool {
		return p.ID != pops[0].ListAgents()[0]
	}))
}

func TestMembersThatCanAdmitNobodyAreUnreadyBesideOneThatCan(t *testing.T) {
	t.Parallel()
	s, edges := startFourEdges(t, true)
	s.cutOffFromAllowedPop(edges[:3])
	for at := 20 * second; at <= 60*second; at += 10 * second {
		s.RunUntil(at)
		s.expectReadiness(edges, false, false, false, true)
		if !s.admitsJoiner(edges[3]) {
			t.Errorf("at %d ms, the ready member admits nobody", at)
		}
	}
}

func TestMemberWithoutControllersStaysReadyWhileNoOtherCanAdmit(t *testing.T) {
	t.Parallel()
	s, edges := startFourEdges(t, true)
	s.cutOffFromAllowedPop(edges[:3])
	s.RunUntil(15 * second)
	s.Cluster.Partition(edges[3:], s.Cluster.ListProcesses(config.RoleController))
	s.RunUntil(25 * second)
	s.expectReadiness(edges, true, true, true, true)
	s.callEdge(edges[0], func(now clock.Millis, core *edge.Edge) {
		if !core.ShouldRedirectRefusedJoin(now) {
			t.Error("a member without the pop-agent keeps the backend whose join it refuses")
		}
	})
	s.callEdge(edges[3], func(now clock.Millis, core *edge.Edge) {
		if !core.ShouldRedirect(now) {
			t.Error("the member without controllers keeps its gates and players")
		}
	})
}

// startEdgeBesidePool returns a named edge, and then two members of a pool of its region.
func startEdgeBesidePool(t *testing.T) (*system, []*cluster.Process) {
	world := newGroupScenario(scenario.PlayerShares{Standard: 1}, 30)
	world.Duration, world.Topology.Regions, world.Audience.PeakViewers = 2*time.Minute, 1, 50
	world.Cluster = scenario.Cluster{Edges: 2, Shards: 1}
	s := startSystem(t, world, engine.Options{EditDeployment: func(deployment *config.Deployment) {
		deployment.Nodes[1+slices.IndexFunc(deployment.Nodes, func(n config.Node) bool { return n.Role == config.RoleEdge })].IsPool = true
	}})
	s.Cluster.ListProcesses(config.RoleEdge)[1].StartDuplicate(nil, false)
	s.RunUntil(10 * second)
	return s, s.Cluster.ListProcesses(config.RoleEdge)
}

func TestFullNamedEdgeGivesWayToAPoolWithRoom(t *testing.T) {
	t.Parallel()
	s, edges := startEdgeBesidePool(t)
	for _, c := range []struct{ isFull, expected []bool }{
		{[]bool{true, false, false}, []bool{false, true, true}},
		{[]bool{true, true, false}, []bool{false, false, true}},
		{[]bool{true, true, true}, []bool{true, true, true}},
		{[]bool{false, true, true}, []bool{true, true, true}},
	} {
		for index, p := range edges {
			s.callEdge(p, func(_ clock.Millis, core *edge.Edge) { core.SetCapacity(c.isFull[index], false) })
		}
		s.RunUntil(s.Cluster.Now() + 5*second)
		s.expectReadiness(edges, c.expected...)
		s.callEdge(edges[0], func(now clock.Millis, core *edge.Edge) {
			if peers := core.ListPeersWithRoom(now); slices.Contains(peers, edges[1].ID) == c.isFull[2] {
				t.Errorf("with the fullness %v, the peers with room are %v", c.isFull, peers)
			}
		})
	}
}

func TestEdgesBesideAPoolServeNoPlaylistOfAShardWhoseRecordsOnlyOthersGet(t *testing.T) {
	t.Parallel()
	for _, cutOff := range [][2]int{{0, 1}, {1, 3}, {0, 3}} {
		t.Run(fmt.Sprint(cutOff), func(t *testing.T) {
			t.Parallel()
			s, edges := startEdgeBesidePool(t)
			s.Cluster.Partition(edges[cutOff[0]:cutOff[1]], s.Cluster.ListProcesses(config.RoleController))
			s.RunUntil(s.Cluster.Now() + 4*second)
			for index, p := range edges {
				expected := index < cutOff[0] || index >= cutOff[1] || cutOff[1]-cutOff[0] == len(edges)
				s.callEdge(p, func(now clock.Millis, core *edge.Edge) {
					if isServing := core.RequestSchedule(now, group.ID{}, 0).CompleteUntil != 0; isServing != expected {
						t.Errorf("edge %d serves playlists: %t, expected %t", index, isServing, expected)
					}
				})
			}
		})
	}
}
