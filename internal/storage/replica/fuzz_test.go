package replica

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
)

var seedCount = flag.Int("seeds", 120, "number of seeds for TestRandomFaults")

const faultPhaseDuration = 40 * clock.Second

// faultInjector applies random faults, within the one assumption of the durability promise: at any instant, only a
// minority of each group has lost its disk and not yet recovered.
type faultInjector struct {
	*cluster
	pool         string
	replicaCount int
	oldDisks     map[topology.NodeID]*disk.Disk
	lost         map[topology.NodeID]bool
	movesGroups  bool
	hasSlowDisks bool
}

func newFaultInjector(t *testing.T, seed uint64) *faultInjector {
	f := &faultInjector{pool: "ABCD", replicaCount: 3, oldDisks: map[topology.NodeID]*disk.Disk{},
		lost: map[topology.NodeID]bool{}, movesGroups: seed%3 == 0}
	if seed%2 == 0 {
		f.pool = "ABCDEF"
		f.replicaCount = 5
	}
	f.cluster = newCluster(t, seed, f.pool[:f.replicaCount], f.pool[1:])
	if f.movesGroups {
		f.pool += "GH"
		f.start("GH")
	}
	f.roleNodes = parseNames(f.pool)
	f.allowsFailure = true
	f.proposalInterval = []clock.Millis{50, 100, 500}[f.random.IntN(3)]
	return f
}

func (f *faultInjector) drawNames(count int) string {
	names := []byte(f.pool)
	f.random.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	return string(names[:count])
}

// drawNode prefers a leader.
func (f *faultInjector) drawNode() *testNode {
	if leader := f.findLeader(0); leader != "" && f.random.IntN(3) == 0 {
		return f.getNode(leader)
	}
	return f.getNode(topology.NodeID(f.drawNames(1)))
}

// reserveDiskLoss reports whether n may lose its disk now, and if so records that it does.
func (f *faultInjector) reserveDiskLoss(n *testNode) bool {
	maps.DeleteFunc(f.lost, func(name topology.NodeID, _ bool) bool { return f.hasRecovered(f.getNode(name)) })
	if !f.lost[n.name] && len(f.lost) >= f.replicaCount/2 {
		return false
	}
	f.lost[n.name] = true
	return true
}

func (f *faultInjector) hasRecovered(n *testNode) bool {
	if n.host == nil {
		return false
	}
	for _, placed := range f.groups {
		// A node that does not know that it is a member has not recovered.
		isMember := slices.ContainsFunc(f.nodes, func(other *testNode) bool {
			return other.host != nil && other.host.findGroup(placed.ID) != nil && !other.host.findGroup(placed.ID).isRetired() &&
				slices.Contains(slices.Concat(other.host.findGroup(placed.ID).listVoterSets()...), n.name)
		})
		if !isMember && !slices.Contains(placed.Members, n.name) && f.findLeader(placed.ID) != "" {
			continue
		}
		if g := n.host.findGroup(placed.ID); g == nil || g.recovery != nil || !f.hasValidAuditLog(n.name, placed.ID) {
			return false
		}
	}
	return true
}

func (f *faultInjector) hasValidAuditLog(name topology.NodeID, id GroupID) bool {
	summary, err := f.getAuditLog(name, id).Verify(nil)
	return err == nil && summary.FirstIndex <= 1
}

func (f *faultInjector) injectNodeFault(n *testNode) {
	name := string(n.name)
	switch f.random.IntN(9) {
	case 0:
		f.kill(name)
	case 1:
		f.kill(name)
		n.disk = n.disk.CopyAfterPowerLoss(f.random.Uint64())
	case 2:
		n.pausedUntil = f.now + clock.Millis(f.random.IntN(3000))
	case 3:
		n.disk.SetFull(true)
	case 4, 5:
		if f.reserveDiskLoss(n) {
			f.restartWithDisk(n.name, disk.New())
		}
	case 6, 7:
		if old := f.oldDisks[n.name]; old != nil && f.reserveDiskLoss(n) {
			f.restartWithDisk(n.name, old.Copy())
		}
	case 8:
		if f.reserveDiskLoss(n) {
			f.kill(name)
			n.disk.Corrupt(testDirectory, f.random.Uint64())
		}
	}
}

func (f *faultInjector) injectNetworkFault() {
	switch f.random.IntN(5) {
	case 0:
		f.isolate(f.drawNames(1 + f.random.IntN(2)))
	case 1:
		senders := parseNames(f.drawNames(2))
		receivers := parseNames(f.drawNames(3))
		f.intercept = func(p packet) bool { return slices.Contains(senders, p.from) && slices.Contains(receivers, p.to) }
	case 2:
		f.lossRatio = 0.3 * f.random.Float64()
		f.duplicateRatio = 0.2
		f.jitter = clock.Millis(f.random.IntN(300))
	case 3:
		// A few packets outlive their sender's or receiver's incarnation.
		f.intercept = func(p packet) bool {
			if f.random.IntN(10) == 0 {
				p.deliverAt = f.now + clock.Millis(f.random.IntN(3000))
				f.packets = append(f.packets, p)
			}
			return false
		}
	case 4:
		f.intercept = nil
		f.lossRatio = 0
		f.duplicateRatio = 0
		f.jitter = 0
	}
}

func (f *faultInjector) injectFault() {
	n := f.drawNode()
	if f.hasSlowDisks {
		f.drawNode().syncLatency = clock.Millis(f.random.IntN(1 << f.random.IntN(12)))
	}
	switch choice := f.random.IntN(40); {
	case choice < 14:
		f.injectNodeFault(n)
	case choice < 22:
		f.injectNetworkFault()
	case choice < 26:
		f.oldDisks[n.name] = n.disk.Copy()
	case choice == 26:
		for _, n := range f.nodes {
			f.kill(string(n.name))
			n.disk = n.disk.CopyAfterPowerLoss(f.random.Uint64())
		}
	case choice == 27 && f.movesGroups:
		f.setGroups(f.drawNames(f.replicaCount), f.drawNames(f.replicaCount))
	default:
		f.startStoppedNodes()
	}
}

func (f *faultInjector) startStoppedNodes() {
	for _, n := range f.nodes {
		n.disk.SetFull(false)
		if n.host == nil {
			f.start(string(n.name))
		}
	}
}

func (f *faultInjector) runFaults() {
	for end := f.now + faultPhaseDuration; f.now < end; {
		f.injectFault()
		f.run(clock.Millis(f.random.IntN(1 << f.random.IntN(12))))
	}
	f.intercept = nil
	f.lossRatio = 0
	f.duplicateRatio = 0
	f.jitter = 0
	f.startStoppedNodes()
	for _, n := range f.nodes {
		n.syncLatency = 0
	}
	f.run(3 * clock.Second) // Pauses end, and delayed packets arrive.
	f.startStoppedNodes()
	f.allowsFailure = false
	f.waitForConvergence(15 * clock.Second)
	f.commitEntries(1)
	f.proposalInterval = 0
	f.run(clock.Second)
	for attempt := 0; attempt < 30 && f.verifyAuditLogs() != nil; attempt++ {
		f.run(clock.Second) // The background check repairs old segments.
	}
	require.NoError(f.t, f.verifyAuditLogs())
}

func TestRandomFaults(t *testing.T) {
	var mutex sync.Mutex
	totals := map[string]int{}
	finishedCount := 0
	t.Run("seed", func(t *testing.T) {
		for seed := range uint64(*seedCount) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				f := newFaultInjector(t, seed)
				f.runFaults()
				mutex.Lock()
				defer mutex.Unlock()
				finishedCount++
				for event, count := range f.eventCounts {
					totals[event] += count
				}
			})
		}
	})
	for _, event := range listSortedKeys(totals) {
		t.Logf("%8d %s", totals[event], event)
	}
	if finishedCount < *seedCount {
		return
	}
	for _, event := range []string{
		"copied a newer log", "copied an audit segment", "installing a snapshot", "changed membership", "host failure",
		"recovered first after a stop of the whole group", "discarding votes after a peer's restart",
		"removing a torn audit tail", "found a damaged audit segment", "dropping the end of the Raft store",
	} {
		if totals[event] == 0 {
			t.Errorf("no seed reached the event %q", event)
		}
	}
}

func TestRandomFaultsWithSlowDisks(t *testing.T) {
	for seed := range uint64(*seedCount / 4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFaultInjector(t, seed)
			f.hasSlowDisks = true
			f.runFaults()
		})
	}
}

func TestSameSeedSendsSameMessages(t *testing.T) {
	for seed := range uint64(6) {
		var traces [2]uint64
		for index := range traces {
			f := newFaultInjector(t, seed)
			f.trace = 1
			f.runFaults()
			traces[index] = f.trace
		}
		if traces[0] != traces[1] {
			t.Errorf("seed %d gave the traces %x and %x", seed, traces[0], traces[1])
		}
	}
}
