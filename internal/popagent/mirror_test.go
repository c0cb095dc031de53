package popagent

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

func (c *agentCluster) requireHeadroomKept(t *testing.T, name string) {
	t.Helper()
	for start := c.now - c.now%clock.Second; start > c.processes[0].env.StartedAt; start -= role.TickInterval {
		if count, limit := c.countArrivals(start, admissionWindow), c.findLimit(start); count > limit && start+admissionWindow <= c.now {
			t.Fatalf("%s: %d arrivals in the window at %d ms, with a headroom of %d", name, count, start-c.processes[0].env.StartedAt, limit)
		}
	}
}

func TestEvacuationGetsMostOfTheHeadroomAsAnAgentFails(t *testing.T) {
	for _, kind := range advertKinds {
		for name, inject := range map[string]func(c *agentCluster){
			"primary is killed":     func(c *agentCluster) { c.current[primaryIndex].isDead = true },
			"primary is stopped":    func(c *agentCluster) { c.current[primaryIndex].isStopping = true },
			"primary is paused":     func(c *agentCluster) { c.current[primaryIndex].isPaused = true },
			"primary only sends":    func(c *agentCluster) { c.isolate(primaryIndex, false, true) },
			"primary only receives": func(c *agentCluster) { c.isolate(primaryIndex, true, false) },
			"standby is killed":     func(c *agentCluster) { c.current[standbyIndex].isDead = true },
			"witness is killed":     func(c *agentCluster) { c.current[witnessIndex].isDead = true },
			"primary restarts": func(c *agentCluster) {
				c.current[primaryIndex].isDead = true
				c.startAgent(primaryIndex)
			},
		} {
			c := newAgentCluster(kind, 1)
			c.run(40 * clock.Second)
			inject(c)
			c.run(clock.Second)
			c.demand = c.headroom
			failedAt := c.now
			c.run(40 * clock.Second)
			c.requireHeadroomKept(t, fmt.Sprint(kind, ", ", name))
			if count := c.countArrivals(failedAt, 3500); count < c.headroom*85/100 {
				t.Errorf("%s, %s: %d arrivals in 3.5 s, expected at least 85%% of %d", kind, name, count, c.headroom)
			}
			// A takeover would leave a whole window without arrivals.
			if count := c.countArrivals(failedAt+admissionWindow, 6*clock.Second); count < c.headroom*4/10 {
				t.Errorf("%s, %s: %d arrivals after the first window, expected at least 40%% of %d", kind, name, count, c.headroom)
			}
		}
	}
}

func (c *agentCluster) injectRandomFault() {
	index := c.random.IntN(agentCount)
	p := c.current[index]
	switch c.random.IntN(12) {
	case 0:
		p.isDead = true
	case 1:
		p.isStopping = true
	case 2:
		p.isPaused = true
	case 3:
		c.isolate(index, c.random.IntN(3) > 0, c.random.IntN(3) > 0)
	case 4:
		c.isCut[index][c.random.IntN(agentCount)] = true
	case 5:
		c.lossPercent, c.maxDelay = c.random.IntN(30), clock.Millis(c.random.IntN(600))
	case 6:
		c.startAgent(index)
	default:
		c.isCut, c.lossPercent, c.maxDelay = [agentCount][agentCount]bool{}, 0, 0
		for _, p := range c.processes {
			p.isPaused = false
			p.isDead = p.isDead || p != c.current[p.index] && c.random.IntN(2) == 0
		}
		for index, p := range c.current {
			if p.isDead {
				c.startAgent(index)
			}
		}
	}
}

const faultSeedCount = 40

func TestGreedyEdgesStayWithinEveryWindowUnderFaultsOfTheAgents(t *testing.T) {
	requireHeadroomKeptUnderFaults(t, (*agentCluster).injectRandomFault)
}

func TestGreedyEdgesStayWithinEveryWindowUnderFaultsAndLostAnswers(t *testing.T) {
	requireHeadroomKeptUnderFaults(t, func(c *agentCluster) {
		c.injectRandomFault()
		if c.random.IntN(3) == 0 {
			c.losesAnswers = [agentCount]bool{primaryIndex: c.random.IntN(2) == 0, standbyIndex: c.random.IntN(3) == 0}
		}
	})
}

func requireHeadroomKeptUnderFaults(t *testing.T, injectFault func(*agentCluster)) {
	for _, kind := range advertKinds {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			var inheritanceCount int
			for seed := range uint64(faultSeedCount) {
				c := newAgentCluster(kind, seed)
				c.run(25 * clock.Second)
				for range 40 {
					injectFault(c)
					c.demand = []int64{0, 0, 20, 1000}[c.random.IntN(4)]
					if kind != declaredAdverts && c.random.IntN(4) == 0 {
						c.headroom = c.random.Int64N(2000)
					}
					c.run(role.TickInterval * clock.Millis(1+c.random.IntN(1+c.random.IntN(200))))
				}
				c.requireHeadroomKept(t, fmt.Sprint("seed ", seed))
				for _, p := range c.processes {
					if p.inheritedAt != 0 {
						inheritanceCount++
					}
				}
			}
			if inheritanceCount < faultSeedCount {
				t.Errorf("%d processes inherited the PoP, expected at least one for each seed", inheritanceCount)
			}
		})
	}
}

func TestGrantorStopsWhenItsMirrorExpires(t *testing.T) {
	c := newAgentCluster(declaredAdverts, 1)
	c.run(40 * clock.Second)
	c.isolate(primaryIndex, true, true)
	c.run(mirrorLifetime + mirrorInterval)
	if p := c.current[primaryIndex]; p.AdmitArrival(c.now+p.skew, roletest.AlphaPop, 1, 365, false) {
		t.Error("the primary admitted an arrival after the end of its reservation")
	}
}

// A resent report starts the takeover of a new primary, while the standby bridges from its predecessor's state.
func TestNewPrimaryWaitsForTheStandbysBridge(t *testing.T) {
	c := newAgentCluster(periodicAdverts, 1)
	c.run(40*clock.Second + mirrorInterval + role.TickInterval)
	c.current[primaryIndex].isDead = true
	c.isolate(primaryIndex, true, true)
	c.startAgent(primaryIndex)
	c.queues[primaryIndex] = []telemetry.PopReport{{At: c.reportedAt, Headroom: c.headroom}}
	c.run(8 * clock.Second)
	bridge, takeover := &c.current[standbyIndex].pops[roletest.AlphaPop].tokens.adverts, &c.current[primaryIndex].pops[roletest.AlphaPop].tokens.adverts
	if !bridge.isBridging || bridge.horizon+maxClockDifference > takeover.blockedUntil {
		t.Errorf("isBridging = %t until %d, and the primary uses the windows from %d", bridge.isBridging, bridge.horizon, takeover.blockedUntil)
	}
}

func TestPrimaryTakesItsPopBackOnlyFromADeadHeir(t *testing.T) {
	for _, kind := range []advertKind{periodicAdverts, offeredAdverts} {
		for _, isHeirDead := range []bool{true, false} {
			c := newAgentCluster(kind, 1)
			c.keepsStandby, c.demand = true, c.headroom
			c.run(40 * clock.Second)
			c.current[primaryIndex].isPaused = true
			c.run(12 * clock.Second)
			c.current[primaryIndex].isPaused = false
			c.run(3 * clock.Second)
			if c.current[standbyIndex].isDead = isHeirDead; !isHeirDead {
				c.isolate(primaryIndex, true, true)
			}
			// The last window follows the verdict on the heir, the PoP's return and a takeover.
			c.run(45 * clock.Second)
			name := fmt.Sprintf("%s, isHeirDead = %t", kind, isHeirDead)
			c.requireHeadroomKept(t, name)
			if count := c.countArrivals(c.now-admissionWindow, admissionWindow); count < c.headroom/2 || c.usesStandby == isHeirDead {
				t.Errorf("%s: %d arrivals in the last window of a headroom of %d, with UseStandby = %t", name, count, c.headroom, c.usesStandby)
			}
		}
	}
}

func TestRestartedPrimaryInheritsAlthoughItsPopReturnsFirst(t *testing.T) {
	for _, kind := range []advertKind{periodicAdverts, offeredAdverts} {
		c := newAgentCluster(kind, 1)
		c.run(40 * clock.Second)
		c.current[primaryIndex].isDead = true
		c.run(12 * clock.Second)
		// The PoP reaches the new process before the standby does.
		c.isolate(primaryIndex, true, true)
		c.startAgent(primaryIndex)
		c.run(1500)
		c.isolate(primaryIndex, false, false)
		c.run(2 * clock.Second)
		c.demand = c.headroom
		returnedAt := c.now
		c.run(20 * clock.Second)
		c.requireHeadroomKept(t, string(kind))
		if count := c.countArrivals(returnedAt, 6*clock.Second); count < c.headroom/2 {
			t.Errorf("%s: %d arrivals in 6 s, expected at least half of %d", kind, count, c.headroom)
		}
	}
}

func TestHeirKeepsToACutThatWasAcknowledgedAfterTheLastMirror(t *testing.T) {
	for _, isCutLost := range []bool{false, true} {
		c := newAgentCluster(offeredAdverts, 1)
		c.run(40*clock.Second - 100)
		c.isolate(primaryIndex, true, true)
		c.headroom = 10
		c.run(100)
		if isCutLost {
			c.headroom = 1000
			p := c.current[standbyIndex].pops[roletest.AlphaPop]
			p.recentReports = p.recentReports[:len(p.recentReports)-1]
		}
		c.run(3 * clock.Second)
		c.demand = 1000
		c.run(30 * clock.Second)
		c.requireHeadroomKept(t, fmt.Sprint("isCutLost = ", isCutLost))
	}
}

// Without the witness, the standby gets the PoP only by a release, which follows the resent reports in the same request.
func TestResentOfferIsAcknowledgedAfterARelease(t *testing.T) {
	for pause := clock.Millis(0); pause <= 9*clock.Second; pause += clock.Second {
		for _, lossDuration := range []clock.Millis{clock.Second, 5 * clock.Second} {
			c := newAgentCluster(offeredAdverts, 1)
			c.run(40 * clock.Second)
			c.demand = 5
			c.current[witnessIndex].isDead, c.current[primaryIndex].isPaused = true, true
			c.run(pause)
			c.current[primaryIndex].isPaused, c.losesAnswers[primaryIndex] = false, true
			c.run(lossDuration)
			c.losesAnswers[primaryIndex] = false
			c.run(40 * clock.Second)
			c.lostLimits = nil
			c.requireHeadroomKept(t, fmt.Sprintf("pause of %d ms, answers lost for %d ms", pause, lossDuration))
		}
	}
}
