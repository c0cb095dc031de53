//go:build extended

package promises

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

var (
	maxMemberCount = flag.Int("members", 0, "number of edges to which TestPoolScalesUnderLoad grows its pool; 0 skips that test")
	poolCapKbps    = flag.Int64("pool-cap-kbps", 4*pacedCapKbps, "bitrate per viewer that the cap of TestPoolScalesUnderLoad pays for")
)

const (
	minMemberCount = 3
	// poolPhaseMs is the time between two changes of the pool's size.
	poolPhaseMs = 30_000
)

// edgePool is the autoscaler and the balancer of a pool.
type edgePool struct {
	balancer     *launchertest.Balancer
	members      []launcher.Member
	startedCount int
}

// replaceEdgesByPool keeps only the first edge's entry.
func replaceEdgesByPool(deployment *config.Deployment) {
	deployment.Nodes = slices.DeleteFunc(deployment.Nodes, func(node config.Node) bool { return slices.Contains(edgeNames[1:], node.Name) })
	pool := &deployment.Nodes[slices.IndexFunc(deployment.Nodes, func(node config.Node) bool { return node.Name == edgeNames[0] })]
	pool.IsPool, pool.PrepaidSeats = true, 0
}

// startPool makes each of edgeNames lead to the balancer. The PoPs get the addresses of all members in advance, in place of a DNS name.
func (r *run) startPool() {
	address := r.nodes[slices.IndexFunc(r.nodes, func(node config.Node) bool { return node.IsPool })].PublicAddress
	r.pool = &edgePool{balancer: launchertest.StartBalancer(r.t, address)}
	for _, name := range edgeNames {
		r.world.publicURLs[name] = "http://" + address
	}
	r.world.popEdgeNames = nil
	for index := range *maxMemberCount {
		memberAddress, err := r.cluster.Ports.Reserve()
		require.NoError(r.t, err)
		r.world.publicURLs[fmt.Sprint(index)] = "http://" + memberAddress
		r.world.popEdgeNames = append(r.world.popEdgeNames, fmt.Sprint(index))
	}
	r.cluster.Arguments = map[config.Role][]string{config.RoleEdge: {"--shutdown-delay", "2s"}}
	r.growPool(minMemberCount)
}

func (r *run) growPool(memberCount int) {
	for pool := r.pool; len(pool.members) < memberCount; pool.startedCount++ {
		instance := fmt.Sprint(pool.startedCount)
		member, err := r.cluster.StartMember(edgeNames[0], instance, r.world.joinAddresses([]string{instance}))
		require.NoError(r.t, err)
		pool.members = append(pool.members, member)
		pool.balancer.AddBackend(member.PublicAddress, func() bool {
			return sendJSON(r.t.Context(), http.DefaultClient, http.MethodGet, "http://"+member.AdminAddress+"/readyz", nil, &struct{}{}) == nil
		})
	}
}

// shrinkPool stops random members at once until memberCount are left.
func (r *run) shrinkPool(memberCount int, signal syscall.Signal, random *rand.Rand) {
	members := r.pool.members
	random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	var exits sync.WaitGroup
	for _, member := range members[memberCount:] {
		r.acquireNodes(member.Name)
		exits.Go(func() {
			member.Signal(signal)
			if err := member.Wait(); signal == syscall.SIGTERM {
				r.reportError(err)
			}
		})
	}
	exits.Wait()
	r.pool.members = members[:memberCount]
}

// computeMeanBitrate returns the mean rung, in kbit/s, of the video segments that were served from startMs until endMs.
func computeMeanBitrate(r *record, startMs, endMs int64) float64 {
	var sumKbps, count int
	for _, d := range r.Downloads {
		if d.Status == http.StatusOK && d.Rung != noRung && d.ServedMs >= startMs && d.ServedMs < endMs {
			sumKbps += ladderKbps[d.Rung]
			count++
		}
	}
	return float64(sumKbps) / float64(max(1, count))
}

func TestPoolScalesUnderLoad(t *testing.T) {
	if *maxMemberCount == 0 {
		t.Skip("takes 6 minutes; run it with -members 30")
	}
	var startMs int64
	profile := &fieldProfile{PlayerKinds: allPlayerKinds, GatedProviders: allProviders}
	r := recordRun(t, workload{windowMs: hourMs, paidKbps: *poolCapKbps, field: profile, usesPool: true, run: func(ctx context.Context, r *run) {
		r.startPlayers(ctx, earlyPhaseCount, phaseCount)
		r.waitForPlayback(1)
		// The edges that start later must reject the first epoch too.
		r.restartInTurn(ctx, config.RoleController)
		sleepFor(ctx, settledMs-r.world.getTimeMs())
		startMs = r.world.getTimeMs()
		random := r.newRandom()
		for _, change := range []func(){
			func() {
				r.growPool(*maxMemberCount)
				r.waitUntil("all edges are ready", func() bool { return len(r.pool.balancer.ListReady()) == *maxMemberCount })
				// The audience does not grow, so nothing else would give the new edges their share of it.
				r.pool.balancer.Rebalance()
			},
			func() { r.shrinkPool(*maxMemberCount*2/3, syscall.SIGKILL, random) },
			func() { r.shrinkPool(min(minMemberCount, len(r.pool.members)), syscall.SIGTERM, random) },
		} {
			change()
			sleepFor(ctx, poolPhaseMs)
			t.Logf("%6d ms: %d edges are ready", r.world.getTimeMs(), len(r.pool.balancer.ListReady()))
		}
	}})
	runChecks(t, r, "arrivals", "commitments", "durability", "fencing", "freshness", "gates")

	var joinCount, failedCount int
	for _, e := range r.Exchanges {
		if e.Path == noPop && !e.IsLeaving && e.SentMs >= startMs && e.SentMs < r.EndMs-2*replyTimeoutMs {
			joinCount++
			if e.TakenMs == noTime {
				failedCount++
				t.Logf("%6d ms: a join failed", e.SentMs)
			}
		}
	}
	beforeKbps := computeMeanBitrate(r, startMs-poolPhaseMs, startMs)
	var shares []float64
	for fromMs := startMs; fromMs+10_000 <= r.EndMs; fromMs += 10_000 {
		shares = append(shares, computeMeanBitrate(r, fromMs, fromMs+10_000)/beforeKbps)
	}
	summary := fmt.Sprintf("%d of %d joins failed, and the mean bitrate in each 10 s was %.3f of %.0f kbit/s", failedCount, joinCount, shares, beforeKbps)
	t.Log(summary)
	if 1000*failedCount >= joinCount || slices.Min(shares) < 0.98 || slices.Max(shares) > 1.02 {
		t.Errorf("%s; expected under 0.1%% and 0.98 to 1.02", summary)
	}
}
