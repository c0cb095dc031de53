//go:build extended && linux

package connections

import (
	"flag"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"
)

var (
	stormPlayersFlag = flag.Int("storm-players", 24_000, "the number of players of BenchmarkRecovery")
	jitterFlag       = flag.Bool("jitter", false, "make players reconnect with jitter, as the browser module does")
)

// storm is a disturbance of two edges that share one core.
type storm struct {
	// event is a key of stormEvents.
	event         string
	keyType       string
	playerCount   int
	ramp, timeout time.Duration
	hasBalancer   bool
}

// stormEvents return when the disturbance has ended.
var stormEvents = map[string]func(*cluster, *audience){
	"pause": func(c *cluster, _ *audience) {
		c.signalEdges(syscall.SIGSTOP)
		time.Sleep(3 * time.Second)
		c.signalEdges(syscall.SIGCONT)
	},
	"flood": func(_ *cluster, a *audience) {
		a.FloodInterval = reportInterval / 5
		a.sendOptions()
		time.Sleep(time.Minute)
		a.FloodInterval = 0
		a.sendOptions()
	},
	"restart": func(c *cluster, _ *audience) {
		c.signalEdges(syscall.SIGKILL)
		for _, edge := range c.edges {
			_ = edge.Wait()
		}
		c.startEdges()
	},
}

// run returns the time to recover, and the share of the core that the edges used before the event.
func (s storm) run(t testing.TB, recoveryTimeout time.Duration) (delay time.Duration, busyShare float64) {
	options := clusterOptions{edgeCount: 2, edgeCoreCount: 1, keyType: s.keyType}
	if s.hasBalancer && *httpBalancerFlag == "" {
		options.edgeArguments = []string{"--behind-balancer"}
	}
	c := startCluster(t, options)
	addresses := c.edgeAddresses
	if s.hasBalancer {
		addresses = c.startBalancer(s.playerCount)
	}
	a := c.startAudience(playerOptions{Addresses: addresses, PlayerCount: s.playerCount, Ramp: s.ramp, Timeout: s.timeout, HasJitter: *jitterFlag})
	time.Sleep(s.ramp)
	if _, isStable := a.measureRecovery(recoveryTimeout); !isStable {
		t.Fatalf("the edges do not answer 99%% of the polls of %d players before the %s", s.playerCount, s.event)
	}
	before := measureUsage(t, c.listEdgeProcessIDs())
	time.Sleep(reportInterval)
	busyShare = float64(measureUsage(t, c.listEdgeProcessIDs()).processorTime-before.processorTime) / float64(reportInterval)
	stormEvents[s.event](c, a)
	delay, hasRecovered := a.measureRecovery(recoveryTimeout)
	if !hasRecovered {
		last := a.waitForSamples(waitForWholeSecond(), reportInterval)
		t.Fatalf("%v after the %s, %d polls succeed and %d fail in %v", recoveryTimeout, s.event, last.SuccessCount, last.FailureCount, reportInterval)
	}
	return delay, busyShare
}

// A collapsed edge never recovers, so the timeout can be generous. BenchmarkRecovery measures the time.
func TestEdgesRecoverFromAStorm(t *testing.T) {
	for name, s := range map[string]storm{
		"PauseBehindTheBalancer": {event: "pause", keyType: "RSA", playerCount: 5000, ramp: 20 * time.Second, timeout: 4 * time.Second, hasBalancer: true},
		"Restart":                {event: "restart", keyType: "RSA", playerCount: 5000, ramp: 20 * time.Second, timeout: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			if runtime.NumCPU() >= 8 {
				t.Parallel()
			}
			delay, busyShare := s.run(t, 40*time.Second)
			t.Logf("edges that were %.0f%% busy recovered in %v", 100*busyShare, delay.Round(time.Second))
		})
	}
}

func BenchmarkRecovery(b *testing.B) {
	for _, event := range []string{"pause", "flood", "restart"} {
		for _, keyType := range []string{"ECDSA", "RSA"} {
			for _, timeout := range []time.Duration{time.Second, 4 * time.Second, 10 * time.Second} {
				b.Run(fmt.Sprint(event, "/", keyType, "/", timeout), func(b *testing.B) {
					delay, busyShare := storm{event, keyType, *stormPlayersFlag, 20 * time.Second, timeout, true}.run(b, 2*time.Minute)
					b.ReportMetric(0, "ns/op")
					b.ReportMetric(delay.Seconds(), "recovery-s")
					b.ReportMetric(busyShare, "busy-share")
				})
			}
		}
	}
}
