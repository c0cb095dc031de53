package engine

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// consumeCPU returns once the thread has used duration of CPU time.
func consumeCPU(t *testing.T, duration time.Duration) {
	var start, now unix.Timespec
	require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &start))
	for now = start; time.Duration(now.Nano()-start.Nano()) < duration; {
		require.NoError(t, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	}
}

func TestChargedCPUTimeDeposesABusyLeader(t *testing.T) {
	for role, isDeposed := range map[config.Role]bool{config.RoleLedger: true, config.RoleAggregator: false} {
		simulation := startSmallSimulation(t, "cluster: {cpu_time_factors: {"+string(role)+": 50}}")
		simulation.RunUntil(5 * clock.Second)
		leader := simulation.Cluster.FindLeader(config.RoleLedger, 0)
		leader.Submit(cluster.CallFunc(func(clock.Millis, *node.Node) { consumeCPU(t, 100*time.Millisecond) }))
		result, err := simulation.Finish()
		require.NoError(t, err)
		if (result.Elections.Ledger > 0) != isDeposed {
			t.Errorf("with a factor for role %s, the ledger has %d elections", role, result.Elections.Ledger)
		}
	}
}
