package systemtest

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// startOneRegion returns a system of three edges, of which the first poolCount are pools of one member.
func startOneRegion(t *testing.T, poolCount int) *system {
	world := newScenario(5 * time.Minute)
	world.Topology.Regions = 1
	world.Audience.PeakViewers = 50
	world.Cluster = scenario.Cluster{Edges: 3, Shards: 1}
	return startSystem(t, world, engine.Options{EditDeployment: func(d *config.Deployment) {
		for index := range d.Nodes {
			if d.Nodes[index].Role == config.RoleEdge && poolCount > 0 {
				d.Nodes[index].IsPool = true
				poolCount--
			}
		}
	}})
}

func getEdgeClocks(p *cluster.Process) *player.Clocks {
	return node.GetCore[*edge.Edge](p.GetNode()).GetClocks()
}

func (s *system) runUntilServing(p *cluster.Process) {
	s.t.Helper()
	for deadline := s.Cluster.Now() + 5*second; p.GetNode() == nil || !p.GetNode().MayServe(); s.RunUntil(s.Cluster.Now() + 50) {
		if s.Cluster.Now() > deadline {
			s.t.Fatalf("%s does not serve 5 s after its start", p)
		}
	}
}

func TestNewEdgeServesOnlyOnceAllEdgesKnowEachOthersClocks(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		poolCount, restartedIndex int
		killedRoles               []config.Role
	}{
		"members":                     {3, 0, nil},
		"members without pop-agents":  {3, 0, []config.Role{config.RolePopAgent}},
		"members without controllers": {3, 0, []config.Role{config.RoleController}},
		"member beside named edges":   {1, 0, nil},
		"named edge beside members":   {2, 2, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startOneRegion(t, c.poolCount)
			for _, role := range c.killedRoles {
				s.scheduleFault(0, 0, (*cluster.Process).Kill, role)
			}
			edges := s.Cluster.ListProcesses(config.RoleEdge)
			restarted := edges[c.restartedIndex]
			for count := range clock.Millis(10) {
				s.RunUntil(5*second + count*6100)
				predecessor := getEdgeClocks(restarted).Own
				restarted.Kill()()
				s.runUntilServing(restarted)
				own := getEdgeClocks(restarted)
				for _, peer := range edges {
					if other := getEdgeClocks(peer); other.Convert(clock.Hour, own.Own) == 0 || own.Convert(clock.Hour, other.Own) == 0 || own.Convert(clock.Hour, predecessor) == 0 {
						t.Fatalf("after restart %d, %s serves with the clocks %v; %s has %v, and the predecessor had %d", count, restarted, own, peer, other, predecessor)
					}
				}
			}
		})
	}
}

func TestMembersKnowTheirPredecessorsAfterARestartWithAllPopAgents(t *testing.T) {
	t.Parallel()
	s := startOneRegion(t, 3)
	s.RunUntil(5 * second)
	member := s.Cluster.ListProcesses(config.RoleEdge)[0]
	predecessor := getEdgeClocks(member).Own
	cluster.InjectEach(s.Cluster.ListProcesses(config.RoleEdge, config.RolePopAgent), (*cluster.Process).Kill)()
	s.runUntilServing(member)
	if proven := getEdgeClocks(member).Proven; !slices.Contains(proven, uint32(predecessor)) {
		t.Errorf("the member serves with the clocks %v, expected its predecessor's %d among them", proven, predecessor)
	}
}

// In each case, the edges get the freeze 6 s after their start. The groups are low, and the PoPs have recovered.
func TestEdgesThatStartWithoutTheFreezeRaiseNoGroup(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		editDeployment func(*config.Deployment)
		// unfrozenRoles get no freeze order until the edges do.
		unfrozenRoles []config.Role
	}{
		"members":                               {engine.ConvertEdgesToPools, []config.Role{config.RoleEdge}},
		"members, with the controllers unaware": {engine.ConvertEdgesToPools, []config.Role{config.RoleEdge, config.RoleController}},
		"named edges that were down":            {nil, []config.Role{config.RoleEdge}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSystem(t, newSharedScenario(), engine.Options{EditDeployment: c.editDeployment})
			times := s.watchGroupRaises()
			const killedAt, startedAt = 50 * second, 56 * second
			s.scheduleFault(killedAt, startedAt-killedAt, (*cluster.Process).Kill, config.RoleEdge)
			unfrozen := s.Cluster.ListProcesses(c.unfrozenRoles...)
			s.Cluster.AddInterceptor(func(m *cluster.Message) {
				if _, isFreeze := m.Payload.(*message.Freeze); isFreeze && m.SentAt < startedAt+6*second && slices.Contains(unfrozen, m.To) {
					m.IsLost = true
				}
			})
			s.RunUntil(killedAt + 3*second)
			order := &message.Freeze{ChangedAtMs: int64(s.Cluster.GetTopology().Windows.Origin + s.Cluster.Now()), Frozen: true}
			for _, p := range s.Cluster.ListProcesses(config.RoleLedger) {
				p.Submit(cluster.CallFunc(func(_ clock.Millis, n *node.Node) { n.SetFreeze(order) }))
			}
			s.RunUntil(startedAt + 15*second)
			if slices.ContainsFunc(*times, func(at clock.Millis) bool { return at >= startedAt }) {
				t.Errorf("groups rose at %v ms, expected no raise after the edges' start at %d ms", *times, startedAt)
			}
		})
	}
}
