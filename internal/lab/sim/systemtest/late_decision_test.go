package systemtest

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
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
