package systemtest

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// runRepeatedRestarts stops both edges offset apart, once in each of four periods. It returns the highest share of the cap that was
// committed, and the factor by which the floors have grown.
func runRepeatedRestarts(t *testing.T, stop func(*cluster.Process) func(), offset, period clock.Millis) (highestRatio, floorFactor float64) {
	world := newScenario(210 * time.Second)
	world.Audience.PeakViewers = 300
	world.Audience.MeanSession = 100 * time.Hour
	world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 0.15}
	s := startSystem(t, world, engine.Options{})
	var floorShare float64
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		if reply, isReply := m.Payload.(*message.SliceReply); isReply {
			floorShare = reply.Terms.ReservedShare
		}
	})
	runUntil := func(until clock.Millis) float64 {
		for s.Cluster.Now() < until {
			s.RunUntil(s.Cluster.Now() + second)
			status, _ := s.getLedger().GetWindowStatus(0)
			highestRatio = max(highestRatio, float64(status.Committed)/float64(status.Cap))
		}
		return floorShare
	}
	s.RunUntil(30 * second)
	before := runUntil(40 * second)
	for at := 40 * second; at < 40*second+4*period; at += period {
		for index, p := range s.Cluster.ListProcesses(config.RoleEdge) {
			runUntil(at + clock.Millis(index)*offset)
			stop(p)()
		}
	}
	after := runUntil(200 * second)
	s.requirePromises()
	return highestRatio, after / before
}

// Edges that stop or start within seconds of each other pass their sessions on before those have echoed a grant.
func TestRepeatedRestartsOfAllEdgesLeaveOneFloorForEachSession(t *testing.T) {
	for _, offset := range []clock.Millis{0, second, 2 * second, 3 * second, 5 * second, 20 * second} {
		t.Run(fmt.Sprintf("offset=%dms", offset), func(t *testing.T) {
			t.Parallel()
			if ratio, factor := runRepeatedRestarts(t, (*cluster.Process).Terminate, offset, 40*second); ratio > 1.001 || factor > 1.1 || factor < 0.98 {
				t.Errorf("up to %.2f of the cap was committed, and the floors changed by a factor of %.2f; expected 1, and 0.98 to 1.1", ratio, factor)
			}
		})
	}
}

// Each process gets SIGTERM within seconds of its start.
func TestBackToBackRestartsOfAllEdgesLeaveOneFloorForEachSession(t *testing.T) {
	t.Parallel()
	if ratio, factor := runRepeatedRestarts(t, (*cluster.Process).Terminate, second, 7*second); factor > 1.1 {
		t.Errorf("the floors grew by a factor of %.2f, and up to %.2f of the cap was committed", factor, ratio)
	}
}

func TestRestartsOfAllEdgesEveryTenSecondsCommitAtMostTheCap(t *testing.T) {
	t.Parallel()
	if ratio, _ := runRepeatedRestarts(t, (*cluster.Process).Terminate, second, 10*second); ratio > 1.001 {
		t.Errorf("up to %.2f of the cap was committed, expected at most 1", ratio)
	}
}

func TestRepeatedKillsOfAllEdgesCommitAtMostTheCap(t *testing.T) {
	t.Parallel()
	for _, offset := range []clock.Millis{0, 2 * second, 3 * second, 4 * second} {
		if ratio, _ := runRepeatedRestarts(t, (*cluster.Process).Kill, offset, 40*second); ratio > 1.001 {
			t.Errorf("with kills %d ms apart, up to %.2f of the cap was committed", offset, ratio)
		}
	}
}
