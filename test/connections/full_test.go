//go:build extended && linux

package connections

import (
	"os/exec"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/launcher/launchertest"
)

func TestEdgeAtItsLimitEvictsAndThenIsUnreadyWhileAPeerHasRoom(t *testing.T) {
	t.Parallel()
	const connectionLimit = 100
	c := prepareCluster(t, clusterOptions{edgeCount: 2, edgeCoreCount: 1, keyType: "ECDSA"})
	limited := exec.Command("prlimit", append([]string{"--nofile=200"}, c.newEdgeCommand(0, c.otherCores).Args...)...)
	limited.Dir = c.directory
	c.startEdge(0, limited)
	c.startEdge(1, c.newEdgeCommand(1, c.otherCores))
	waitForPage := func(target, expected string) {
		launchertest.WaitUntil(t, target+" contains "+expected, func() bool { return strings.Contains(c.readAdminPage(target), expected) })
	}
	const readyBody = `{"node":"edge-0"}`
	waitForPage("/readyz", readyBody)
	for range connectionLimit {
		c.connectPlayer()
	}
	// Those players are silent, so the edge evicts them down to 95%.
	waitForPage("/metrics", "steer_evicted_connections_total 5\n")
	waitForPage("/metrics", "steer_edge_full 0\n")

	c.startAudience(playerOptions{Addresses: c.edgeAddresses[:1], PlayerCount: connectionLimit + 10, Ramp: 2 * time.Second, Timeout: replyTimeout})
	waitForPage("/readyz", "or full")
	waitForPage("/metrics", "steer_edge_full 1\n")
	_ = c.edges[1].Process.Kill()
	waitForPage("/readyz", readyBody)
	waitForPage("/metrics", "steer_edge_full 1\n")
}
