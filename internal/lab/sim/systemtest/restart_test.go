package systemtest

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// restartGracefully sends p SIGTERM, and returns once its next incarnation is ready.
func (s *system) restartGracefully(p *cluster.Process) {
	previous := p.GetNode()
	deadline := s.Cluster.Now() + 30*second
	p.Terminate()()
	for n := previous; n == previous || n == nil || n.GetStatus() == nil || n.GetStatus().UnreadyReason != ""; n = p.GetNode() {
		if s.Cluster.Now() > deadline {
			s.t.Fatalf("%s is not ready 30 s after SIGTERM", p)
		}
		s.RunUntil(s.Cluster.Now() + plant.StepMs)
	}
}

// restartInTurn restarts the processes of roles, with pause between one's readiness and the next one's SIGTERM.
func (s *system) restartInTurn(pause clock.Millis, roles ...config.Role) {
	for _, restarted := range roles {
		for _, p := range s.Cluster.ListProcesses(restarted) {
			s.restartGracefully(p)
			s.RunUntil(s.Cluster.Now() + pause)
		}
	}
	if s.Cluster.Now() > clock.FromDuration(s.Scenario.Duration)-5*second {
		s.t.Errorf("the restarts lasted until %v of %v", s.Cluster.Now().Duration(), s.Scenario.Duration)
	}
}

func TestRollingRestartOfEdgesMakesNoJoinerWait(t *testing.T) {
	t.Parallel()
	world := newScenario(time.Minute)
	world.Warmup = 10 * time.Second
	world.Budget.Window = 10 * time.Minute
	world.Topology.Regions = 4
	world.Cluster.Edges = 4
	world.Cluster.Shards = 4
	world.Player.LoadBalancer = true
	world.Audience.PeakViewers = 20_000
	world.Audience.MeanSession = 10 * time.Minute
	s := startSystem(t, world, engine.Options{})
	s.RunUntil(10 * second)
	joinCount := 0
	waitCount := 0
	s.OnReply = append(s.OnReply, func(exchange *engine.Exchange) {
		for index, report := range exchange.Reports {
			switch directive := exchange.Directives[index]; {
			case report.Path != topology.NoPop:
			case directive.MoveTo != topology.NoPop:
				joinCount++
			case !directive.RedirectToPeer:
				waitCount++
			}
		}
	})
	s.restartInTurn(3*second, config.RoleEdge)
	// One joiner that waits a report interval adds about 4e-7.
	if result := s.requirePromises(); waitCount > 0 || joinCount < 1000 || result.StallRatio > 2e-6 {
		t.Errorf("%d joiners waited and %d joined, at a stall ratio of %.2g; expected 0, at least 1000 and at most 2e-6",
			waitCount, joinCount, result.StallRatio)
	}
}

// Without room in its credit, an edge that is moving viewers has no money for joiners.
func TestNewLedgerLeaderKeepsTheRoomInSlices(t *testing.T) {
	t.Parallel()
	world := newScenario(time.Minute)
	world.Budget.Window = 10 * time.Minute
	s := startSystem(t, world, engine.Options{})
	s.RunUntil(30 * second)
	var rates []money.Rate
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		if reply, _ := m.Payload.(*message.SliceReply); reply.GetSlice() != nil && reply.Shard == 0 {
			rates = append(rates, spending.DecodeSchedule(reply.Slice.Schedule).RateAt(clock.Millis(reply.Slice.Version)+10*second))
		}
	})
	for range 3 {
		s.RunUntil(s.Cluster.Now() + 3300)
		s.restartGracefully(s.Cluster.FindLeader(config.RoleLedger, 0))
	}
	s.requirePromises()
	if lowest := slices.Min(rates); lowest < rates[0].Scale(0.8) {
		t.Errorf("the slice fell from %d to %d, expected at least 80%%", rates[0], lowest)
	}
}

// restartOutcome is what viewers see of a run.
type restartOutcome struct {
	*report.Report
	// waitCount counts the replies that left a joiner without a path or a peer.
	waitCount int
	// longestBlock is the longest time for which a PoP with headroom granted no token.
	longestBlock clock.Millis
	// maxPressure is the highest demand that a pop-agent saw on a PoP, as a share of its usable capacity.
	maxPressure float32
}

// runWithRestarts restarts the processes of roles in turn, from the 20th second on.
func runWithRestarts(t *testing.T, world *scenario.Scenario, roles ...config.Role) (outcome restartOutcome) {
	s := startSystem(t, world, engine.Options{})
	s.RunUntil(20 * second)
	s.OnReply = append(s.OnReply, func(exchange *engine.Exchange) {
		for index, sent := range exchange.Reports {
			if directive := exchange.Directives[index]; sent.Path == topology.NoPop && directive.MoveTo == topology.NoPop && !directive.RedirectToPeer {
				outcome.waitCount++
			}
		}
	})
	// The premium PoPs are nearly idle, so they always have headroom.
	grantedAt := map[uint32]clock.Millis{}
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		shares, _ := m.Payload.(*message.CapacityShares)
		for _, share := range shares.GetShares() {
			outcome.maxPressure = max(outcome.maxPressure, float32(telemetry.CountViewers(share.Audience))*float32(world.Topology.ReferenceKbps)/max(share.CapacityKbps, 1))
		}
		grants, _ := m.Payload.(*message.TokenGrants)
		for _, grant := range grants.GetGrants() {
			if s.Cluster.GetTopology().Pops[grant.Pop].Premium && grant.SpareCount > 0 {
				outcome.longestBlock = max(outcome.longestBlock, m.SentAt-cmp.Or(grantedAt[grant.Pop], m.SentAt))
				grantedAt[grant.Pop] = m.SentAt
			}
		}
	})
	s.restartInTurn(second, roles...)
	outcome.Report = s.requirePromises()
	return outcome
}

// A healthy audience stalls too rarely for a ratio to be decided, so the test also bounds each cause of extra stalls.
func TestRollingRestartOfEveryNodeGoesUnnoticed(t *testing.T) {
	t.Parallel()
	world := newScenario(100 * time.Second)
	world.Warmup = 20 * time.Second
	world.Budget.Window = 5 * time.Minute
	world.Budget.CapRatio = 0.7
	world.Player.LoadBalancer = true
	world.Audience.PeakViewers = 20_000
	baseline := runWithRestarts(t, world)
	restarted := runWithRestarts(t, world, config.Roles...)
	// One joiner that waits a report interval adds about 3e-7.
	if restarted.waitCount > 0 || restarted.StallRatio > 1.1*baseline.StallRatio+2e-7 {
		t.Errorf("%d joiners waited, at a stall ratio of %.2g; expected 0 and at most 1.1 x %.2g", restarted.waitCount, restarted.StallRatio, baseline.StallRatio)
	}
	if restarted.longestBlock == 0 || restarted.longestBlock > 2*cluster.RestartDelay {
		t.Errorf("a PoP granted no token for %d ms, expected at most %d", restarted.longestBlock, 2*cluster.RestartDelay)
	}
	if restarted.maxPressure > 1.1*baseline.maxPressure {
		t.Errorf("a PoP's pressure reached %.2f, expected at most 1.1 x %.2f", restarted.maxPressure, baseline.maxPressure)
	}
	for at := 20; at < len(baseline.Series); at++ {
		if ratio := restarted.Series[at].MeanBitrateKbps / baseline.Series[at].MeanBitrateKbps; ratio < 0.98 || ratio > 1.02 {
			t.Fatalf("the bitrate in second %d is %.3f x that without restarts, expected 0.98 to 1.02", at, ratio)
		}
	}
}
