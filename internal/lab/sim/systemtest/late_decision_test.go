package systemtest

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// requireStableCeilings asks each edge for shard 0 until the time until. No ceiling of a time that one may have listed must change.
func (s *system) requireStableCeilings(until clock.Millis) {
	s.t.Helper()
	type popTime struct {
		pop topology.PopID
		at  clock.Millis
	}
	listed, changeCount := map[popTime]uint32{}, 0
	from := s.Cluster.GetTopology().Windows.Origin + s.Cluster.Now()
	for s.Cluster.Now() < until {
		for _, p := range s.Cluster.ListProcesses(config.RoleEdge) {
			s.callEdge(p, func(now clock.Millis, core *edge.Edge) {
				for _, pop := range core.GetTopology().Regions[0].Pops {
					schedule := core.RequestSchedule(now, group.ID{}, pop)
					isHolding := schedule.CompleteUntil != 0 && now >= schedule.CompleteUntil+group.MaxDecisionWait
					for at := from; at <= now && (isHolding || at < schedule.CompleteUntil); at += 100 {
						kbps := group.GetCeiling(schedule.Find(at), 0)
						if previous, isListed := listed[popTime{pop, at}]; isListed && previous != kbps {
							changeCount++
						}
						listed[popTime{pop, at}] = kbps
					}
				}
			})
		}
	}
	if changeCount > 0 || len(listed) == 0 {
		s.t.Errorf("%d changes among %d listed ceilings, expected none", changeCount, len(listed))
	}
}

func TestShortLossOfBatchesChangesNoListedSegment(t *testing.T) {
	t.Parallel()
	for from := 26 * second; from < 29*second; from += second {
		t.Run(fmt.Sprint(from), func(t *testing.T) {
			t.Parallel()
			s := startSystem(t, newSharedScenario(), engine.Options{})
			s.Cluster.AddInterceptor(func(m *cluster.Message) {
				if _, isBatch := m.Payload.(*message.Batch); isBatch && m.SentAt >= from && m.SentAt < from+3*second {
					m.IsLost = m.SentAt < from+2*second
					m.DeliverAt += 100
				}
			})
			s.RunUntil(25 * second)
			s.requireStableCeilings(36 * second)
		})
	}
}

func TestSlowCommitsChangeNoListedSegment(t *testing.T) {
	t.Parallel()
	for _, latency := range []clock.Millis{300, 450, 700, 1200} {
		t.Run(fmt.Sprint(latency), func(t *testing.T) {
			t.Parallel()
			s := startSystem(t, newSharedScenario(), engine.Options{})
			s.scheduleFault(25*second, 2*second, func(p *cluster.Process) func() { return p.SlowDisk(latency) }, config.RoleController)
			s.RunUntil(24 * second)
			s.requireStableCeilings(36 * second)
		})
	}
}

func TestEdgeThatIsPausedOrCutOffChangesNoListedSegment(t *testing.T) {
	t.Parallel()
	for _, isPaused := range []bool{false, true} {
		t.Run(fmt.Sprint("isPaused=", isPaused), func(t *testing.T) {
			t.Parallel()
			s := startSystem(t, newSharedScenario(), engine.Options{})
			p := s.Cluster.ListProcesses(config.RoleEdge)[0]
			s.Cluster.ScheduleFault(26*second, 6*second, func() func() {
				if isPaused {
					return p.Pause()
				}
				return s.Cluster.Partition([]*cluster.Process{p}, s.Cluster.ListProcesses(config.RoleEdge, config.RoleController, config.RolePopAgent))
			})
			s.RunUntil(24 * second)
			s.requireStableCeilings(36 * second)
		})
	}
}

func TestEdgeInAMinoritySiteChangesNoListedSegment(t *testing.T) {
	t.Parallel()
	for _, isPool := range []bool{false, true} {
		t.Run(fmt.Sprint("isPool=", isPool), func(t *testing.T) {
			t.Parallel()
			world := newSharedScenario()
			world.Topology.Regions, world.Cluster = 1, scenario.Cluster{Edges: 3, Shards: 1}
			var options engine.Options
			if isPool {
				world.Cluster.Edges, options.EditDeployment = 1, engine.ConvertEdgesToPools
			}
			s := startSystem(t, world, options)
			for len(s.Cluster.ListProcesses(config.RoleEdge)) < 3 {
				s.Cluster.ListProcesses(config.RoleEdge)[0].StartDuplicate(nil, false)
			}
			var site []*cluster.Process
			roles := []config.Role{config.RoleEdge, config.RolePopAgent, config.RoleController, config.RoleLedger, config.RoleAggregator}
			for _, role := range roles {
				site = append(site, s.Cluster.ListProcesses(role)[0])
			}
			s.RunUntil(22 * second)
			s.Cluster.Partition(site, s.Cluster.ListProcesses(roles...))
			s.requireStableCeilings(40 * second)
			for index, p := range s.Cluster.ListProcesses(config.RoleEdge) {
				s.callEdge(p, func(now clock.Millis, core *edge.Edge) {
					if isServing := core.RequestSchedule(now, group.ID{}, 0).CompleteUntil != 0; isServing == (index == 0) {
						t.Errorf("edge %d serves playlists: %t", index, isServing)
					}
					if index == 0 && (!core.LacksGroupDecisions(now) || !core.ShouldRedirectRefusedJoin(now)) {
						t.Error("the edge in the minority keeps the standby, or the backend whose join it refuses")
					}
				})
			}
		})
	}
}
