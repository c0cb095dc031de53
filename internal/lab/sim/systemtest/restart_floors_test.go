package systemtest

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

// Edges that stop or start within seconds of each other pass their sessions on before those have echoed a grant.
func TestRepeatedRestartsOfAllEdgesLeaveOneFloorForEachSession(t *testing.T) {
	for _, offset := range []clock.Millis{0, second, 2 * second, 3 * second, 5 * second, 20 * second} {
		t.Run(fmt.Sprintf("offset=%dms", offset), func(t *testing.T) {
			t.Parallel()
			world := newScenario(210 * time.Second)
			world.Audience.PeakViewers = 300
			world.Audience.MeanSession = 100 * time.Hour
			world.Budget = scenario.Budget{Window: time.Hour, CapRatio: 0.15}
			s := startSystem(t, world, engine.Options{})
			var highestRatio float64
			runUntil := func(until clock.Millis) (floorShare float64) {
				for s.Cluster.Now() < until {
					s.RunUntil(s.Cluster.Now() + second)
					status, _ := s.getLedger().GetWindowStatus(0)
					highestRatio = max(highestRatio, float64(status.Committed)/float64(status.Cap))
				}
				status, _ := s.getLedger().GetWindowStatus(2)
				return float64(status.LowestCap) / float64(status.Cap)
			}
			s.RunUntil(30 * second)
			before := runUntil(40 * second)
			var after float64
			for at := 40 * second; at < 200*second; at += 40 * second {
				for index, p := range s.Cluster.ListProcesses(config.RoleEdge) {
					runUntil(at + clock.Millis(index)*offset)
					p.Terminate()()
				}
				after = runUntil(at + 40*second)
			}
			s.requirePromises()
			if highestRatio > 1.001 || after > 1.1*before || after < 0.98*before {
				t.Errorf("up to %.2f of the cap was committed, and the floors went from %.2f to %.2f of it", highestRatio, before, after)
			}
		})
	}
}
