package systemtest

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

// newOutageScenario has an hour's budget window, as in production, and 1.7% of the audience joins every 10 s.
func newOutageScenario() *scenario.Scenario {
	s := newScenario(130 * time.Second)
	s.Budget.Window = time.Hour
	s.Audience.MeanSession = 10 * time.Minute
	return s
}

func TestViewersPlayJoinAndEscapeWithoutControllersAndLedgers(t *testing.T) {
	t.Parallel()
	world := newOutageScenario()
	world.Events = []scenario.Event{{At: 60 * time.Second, For: 30 * time.Second, Type: scenario.EventPopDown, Pops: "alpha-r01-1"}}
	s := startSystem(t, world, engine.Options{})
	s.scheduleFault(30*second, 60*second, (*cluster.Process).Kill, config.RoleController, config.RoleLedger)
	s.oracle.ExpectRecovery(90 * second)
	result := s.requirePromises()
	// Joiners that found no path would be 5% of the audience at 60 s, and the dead PoP has 19%.
	for _, period := range [][2]int{{30, 60}, {80, 90}} {
		if stallRatio := computeMean(result, period[0], period[1], getStallRatio); stallRatio > 0.005 {
			t.Errorf("%.2f%% of the viewers are stalled in the seconds %v", 100*stallRatio, period)
		}
	}
	if before, during := computeMean(result, 20, 30, getBitrate), computeMean(result, 50, 60, getBitrate); during < 0.85*before {
		t.Errorf("the bitrate fell from %.0f to %.0f kbit/s", before, during)
	}
}

func TestViewersKeepPlayingWithoutAnyNode(t *testing.T) {
	t.Parallel()
	world := newOutageScenario()
	world.Audience.MeanSession = 1000 * time.Hour
	s := startSystem(t, world, engine.Options{})
	s.scheduleFault(30*second, 60*second, (*cluster.Process).CutPower)
	s.oracle.ExpectRecovery(90 * second)
	result := s.requirePromises()
	if stallRatio := computeMean(result, 30, 130, getStallRatio); stallRatio > 0.002 {
		t.Errorf("%.2f%% of the viewers are stalled", 100*stallRatio)
	}
	// No rung of the ladder above 2,000 kbit/s is over 1.5 times the one below it.
	if before, during := computeMean(result, 20, 30, getBitrate), computeMean(result, 70, 90, getBitrate); during > 0.8*before || during < before/1.5 {
		t.Errorf("with expired ceilings the bitrate is %.0f kbit/s, expected one rung below %.0f", during, before)
	}
	if before, after := computeMean(result, 20, 30, getBitrate), computeMean(result, 120, 130, getBitrate); after < 0.9*before {
		t.Errorf("the bitrate was %.0f kbit/s before the outage, and is %.0f after it", before, after)
	}
}

func TestMoneyOfAnIsolatedEdgeComesBackIntoUse(t *testing.T) {
	t.Parallel()
	world := newScenario(5 * time.Minute)
	world.Budget.CapRatio = 0.6
	s := startSystem(t, world, engine.Options{})
	s.Cluster.ScheduleFault(30*second, 60*second, func() func() {
		return s.Cluster.Partition(s.Cluster.ListProcesses(config.RoleEdge)[:1], s.Cluster.ListProcesses())
	})
	s.oracle.ExpectRecovery(90 * second)
	if result := s.requirePromises(); result.SpendRatio < 0.93 {
		t.Errorf("the spend ratio is %.3f, expected at least 0.93", result.SpendRatio)
	}
}

func TestDeathOfALeaderInterruptsDecisionsForAtMostThreeSeconds(t *testing.T) {
	t.Parallel()
	// The kill times cover the planning period and the heartbeat interval.
	for offset := clock.Millis(0); offset < second; offset += 90 {
		world := newScenario(20 * time.Second)
		world.Audience.PeakViewers = 500
		s := startSystem(t, world, engine.Options{})
		s.Cluster.SetLatency(25, 15)
		getLongestGap := s.watchFreshBatches()
		s.Cluster.ScheduleFault(10*second+offset, 0, func() func() { return s.Cluster.FindLeader(config.RoleController, 0).Kill() })
		s.requirePromises()
		if gap := getLongestGap(); gap > 3*second {
			t.Errorf("after a kill at %d ms, a shard had no fresh batch for %d ms", 10*second+offset, gap)
		} else {
			t.Logf("kill at %d ms: %d ms without a fresh batch", 10*second+offset, gap)
		}
	}
}

func TestNodesRecoverFromAClockOffsetNearTheLimit(t *testing.T) {
	t.Parallel()
	for _, role := range config.Roles {
		world := newScenario(32 * time.Second)
		world.Audience.PeakViewers = 500
		s := startSystem(t, world, engine.Options{})
		// With this latency, the offset can be proven neither within nor beyond the limit.
		s.Cluster.SetLatency(35, 0)
		s.scheduleFault(5*second, 5*second, cluster.BuildRestartWithOffset(clock.MaxSkew-10), role)
		s.oracle.ExpectRecovery(10 * second)
		s.requirePromises()
	}
}

func TestDelayedMessagesOfAnOldGenerationDoNotStopCommits(t *testing.T) {
	t.Parallel()
	// The offsets cover the planning period, since the effect depends on what is in flight at the restart.
	for offset := clock.Millis(0); offset < second; offset += 130 {
		checkDelayedOldGeneration(t, offset)
	}
}

func checkDelayedOldGeneration(t *testing.T, offset clock.Millis) {
	world := newScenario(42 * time.Second)
	world.Audience.PeakViewers = 500
	world.Cluster.Shards = 1
	world.Topology.Regions = 1
	s := startSystem(t, world, engine.Options{})
	// A round trip is longer than the heartbeat interval, so it always spans an old message.
	s.Cluster.SetLatency(60, 0)
	s.oracle.ExpectRecovery(19 * second)
	s.RunUntil(5 * second)
	leader := s.Cluster.FindLeader(config.RoleController, 0)
	followers := slices.DeleteFunc(s.Cluster.ListProcesses(config.RoleController), func(p *cluster.Process) bool { return p == leader })
	// The restart of one follower changes the generation of the other, whose older messages arrive until 33 s.
	s.Cluster.ScheduleFault(5*second, 14*second, func() func() {
		return s.Cluster.AddLinkFault(cluster.LinkFault{From: followers[:1], To: []*cluster.Process{leader}, Delay: 14 * second})
	})
	s.Cluster.ScheduleFault(18*second-offset, second+offset, followers[1].Kill)
	s.RunUntil(21 * second)
	getLongestGap := s.watchFreshBatches()
	s.requirePromises()
	if gap := getLongestGap(); gap > 2*second {
		t.Errorf("the shard had no fresh batch for %d ms", gap)
	}
}

func TestTokensSpentOnLateReportsAreNotReportedAsUnusable(t *testing.T) {
	t.Parallel()
	world := newScenario(42 * time.Second)
	world.Audience.PeakViewers = 500
	world.Cluster.Shards = 1
	world.Topology.Regions = 1
	s := startSystem(t, world, engine.Options{})
	// Joiners repeat their first request until 20 s, and all these requests arrive between 31 s and 40 s.
	s.OnRequest = append(s.OnRequest, func(exchange *engine.Exchange) {
		if exchange.SentAt > 3*second && exchange.SentAt < 20*second {
			exchange.RequestDelay = 30*second + exchange.SentAt/2 - exchange.SentAt
		}
	})
	s.oracle.ExpectRecovery(20 * second)
	s.requirePromises()
}
