package node_test

import (
	"fmt"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/storage/archive"
	"kiwara.example/steer/internal/storage/replica"
)

const storageWorld = `
duration: %s
warmup: 20s
topology: {regions: 2, isps_per_region: 3}
audience: {peak_viewers: 400, mean_session: 10m}
`

// decisionWatch fails the test if one sequence of a cohort is applied with two different contents.
type decisionWatch struct {
	testing.TB
	digests map[string]string
	// lastBatchMs is by shard, and maxGapMs is the longest time between two batches of a shard.
	lastBatchMs map[uint32]int64
	maxGapMs    int64
}

func startStorageTrial(t *testing.T, duration string) (*trial, *decisionWatch) {
	watch := &decisionWatch{TB: t, digests: map[string]string{}, lastBatchMs: map[uint32]int64{}}
	return startTrial(t, fmt.Sprintf(storageWorld, duration), engine.Options{Sink: watch}), watch
}

func (w *decisionWatch) Append(record history.Record) {
	switch record.Type {
	case history.TypeBatch:
		if previous, ok := w.lastBatchMs[record.Shard]; ok {
			w.maxGapMs = max(w.maxGapMs, record.TimeMs-previous)
		}
		w.lastBatchMs[record.Shard] = record.TimeMs
	case history.TypeApply:
		key := fmt.Sprint(record.Cohort, " sequence ", record.Sequence)
		if digest, ok := w.digests[key]; ok && digest != record.Digest {
			w.Errorf("%s was issued twice", key)
		}
		w.digests[key] = record.Digest
	default:
	}
}

// countIssuingShards runs for five seconds, and counts the shards of which an edge applied a batch in the last two.
func (w *decisionWatch) countIssuingShards(tr *trial) (count int) {
	tr.runFor(5 * clock.Second)
	for _, timeMs := range w.lastBatchMs {
		if clock.Millis(timeMs) > tr.Cluster.Now()-2*clock.Second {
			count++
		}
	}
	return count
}

func (tr *trial) listReplicated() []*cluster.Process {
	return tr.Cluster.ListProcesses(config.RoleController, config.RoleLedger)
}

func (tr *trial) addNodes(nodeRole config.Role, removed topology.NodeID, names ...string) {
	tr.editDeployment(func(deployment *config.Deployment) {
		deployment.Nodes = slices.DeleteFunc(deployment.Nodes, func(node config.Node) bool { return node.Name == string(removed) })
		for _, name := range names {
			deployment.Nodes = append(deployment.Nodes, config.Node{Name: name, Role: nodeRole, Site: name})
		}
	})
	current := tr.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Settings().Topology
	for _, name := range names {
		tr.Cluster.AddProcess(current.FindNode(topology.NodeID(name)).Node, current.Deployment)
	}
}

func (tr *trial) requireReadyReplicas() {
	tr.Helper()
	for _, process := range tr.listReplicated() {
		if process.GetNode() != nil {
			if reason := replica.FindUnreadyReason(process.GetHost().ListStatus()); reason != "" {
				tr.Errorf("%s is not ready: %s", process, reason)
			}
		}
	}
}

func TestDeadControllerAndLedgerAreReplacedUnderLoad(t *testing.T) {
	t.Parallel()
	tr, watch := startStorageTrial(t, "100s")
	for _, nodeRole := range []config.Role{config.RoleController, config.RoleLedger} {
		dead := tr.Cluster.FindLeader(nodeRole, 0)
		dead.Kill()
		tr.runFor(5 * clock.Second)
		tr.addNodes(nodeRole, dead.ID, "new-"+string(nodeRole))
		tr.runFor(15 * clock.Second)
		tr.requireReadyReplicas()
		// The group now survives the loss of another old member.
		survivors := slices.DeleteFunc(tr.Cluster.ListProcesses(nodeRole), func(p *cluster.Process) bool { return p == dead })
		survivors[0].Kill()
	}
	if count := watch.countIssuingShards(tr); count != len(tr.topology.Shards) || tr.Cluster.FindLeader(config.RoleLedger, 0) == nil {
		t.Errorf("%d shards issue, and the ledger's leader is %v", count, tr.Cluster.FindLeader(config.RoleLedger, 0))
	}
	tr.finish()
	if watch.maxGapMs > 3000 {
		t.Errorf("a shard issued nothing for %d ms", watch.maxGapMs)
	}
}

func TestShardsKeepIssuingWhileTheyMoveToOtherControllers(t *testing.T) {
	t.Parallel()
	tr, watch := startStorageTrial(t, "60s")
	var names []string
	for number := range 30 {
		names = append(names, fmt.Sprint("new-", number))
	}
	tr.addNodes(config.RoleController, "", names...)
	tr.runFor(30 * clock.Second)
	tr.requireReadyReplicas()
	tr.finish()
	if watch.maxGapMs > 3000 {
		t.Errorf("a shard issued nothing for %d ms", watch.maxGapMs)
	}
}

// rollBack replaces the disk of every controller and ledger by a copy from 40 s before, to which edit is applied.
func (tr *trial) rollBack(edit func(*cluster.Process, *disk.Disk)) {
	var oldDisks []*disk.Disk
	for _, process := range tr.listReplicated() {
		oldDisks = append(oldDisks, process.GetDisk().Copy())
	}
	tr.runFor(40 * clock.Second)
	for index, process := range tr.listReplicated() {
		edit(process, oldDisks[index])
		process.KillWithDisk(oldDisks[index])()
	}
}

// resumeAfterRollback checks that everything has halted, that it stays halted until the operator resumes it, and that
// only the lost records, and the sequences that were skipped for them, count as violations.
func (tr *trial) resumeAfterRollback(watch *decisionWatch) {
	tr.runFor(7 * clock.Minute) // The ledger waits for the lost slices to run out.
	getLedger := func() *ledger.Ledger {
		return tr.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Core().(*ledger.Ledger)
	}
	if count := watch.countIssuingShards(tr); count > 0 || getLedger().GetHalt() == nil {
		tr.Fatalf("%d shards issue and the ledger's halt is %v, expected all to be halted", count, getLedger().GetHalt())
	}
	for _, process := range tr.Cluster.ListProcesses(config.RoleController) {
		tr.call(process, func(now clock.Millis, n *node.Node) error {
			_, err := n.Core().(*controller.Controller).ProposeResume(now, "ana", "restored")
			return err
		})
	}
	tr.call(tr.Cluster.FindLeader(config.RoleLedger, 0), func(now clock.Millis, _ *node.Node) error {
		return getLedger().ProposeResume(now, "ana", "restored")
	})
	appliedCount := len(watch.digests)
	if count := watch.countIssuingShards(tr); count != len(tr.topology.Shards) || len(watch.digests) == appliedCount || getLedger().GetHalt() != nil {
		tr.Errorf("after the resume, %d shards issue and the ledger's halt is %v", count, getLedger().GetHalt())
	}
	result, err := tr.Finish()
	require.NoError(tr, err)
	result.Violations[checker.Durability] = 0
	result.Violations[checker.Replay] = 0
	if err := result.Violations.Err(); err != nil {
		tr.Errorf("%v: %v", err, result.ViolationExamples)
	}
}

func TestHazard25RollbackOfAllReplicasHaltsUntilResumed(t *testing.T) {
	t.Parallel()
	tr, watch := startStorageTrial(t, "10m")
	tr.rollBack(func(*cluster.Process, *disk.Disk) {})
	tr.resumeAfterRollback(watch)
}

func TestRestoreHaltsEvenIfNoEdgeRemembersTheLostHistory(t *testing.T) {
	t.Parallel()
	tr, watch := startStorageTrial(t, "10m")
	tr.rollBack(func(process *cluster.Process, image *disk.Disk) {
		data := archive.Directory{FileSystem: image, Path: cluster.DataDirectory}
		_, err := data.BackUp(archive.Directory{FileSystem: image, Path: "/backup"})
		require.NoError(t, err)
		require.NoError(t, image.RemoveAll(data.Path))
		_, err = data.Restore(archive.RestoreOptions{Topology: tr.topology, Self: tr.topology.FindNode(process.ID),
			DeploymentID: tr.Cluster.GetDeploymentID(), BackupPaths: []string{"/backup"}, Now: tr.topology.Windows.Origin + tr.Cluster.Now()})
		require.NoError(t, err)
	})
	cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleEdge), (*cluster.Process).Kill)()
	tr.resumeAfterRollback(watch)
}
