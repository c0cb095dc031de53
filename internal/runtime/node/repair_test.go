package node_test

import (
	"bytes"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/types/known/emptypb"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
)

func TestRunningNodesRepairTheirSmallFiles(t *testing.T) {
	t.Parallel()
	tr, _ := startStorageTrial(t, "3m")
	tr.runFor(40 * clock.Second)
	processes := slices.Concat(tr.Cluster.ListProcesses(config.RoleLedger), tr.Cluster.ListProcesses(config.RolePopAgent), tr.Cluster.ListProcesses(config.RoleEdge))
	// One node of each role has read its files, and the others have written them.
	for _, role := range []config.Role{config.RoleLedger, config.RolePopAgent} {
		tr.Cluster.ListProcesses(role)[0].Kill()()
	}
	tr.runFor(10 * clock.Second)
	type storedFile struct {
		process *cluster.Process
		path    string
	}
	var damaged []storedFile
	for _, p := range processes {
		for _, name := range datadir.MessageFiles {
			path := filepath.Join(cluster.DataDirectory, name)
			if content, err := durable.ReadFile(p.GetDisk(), path); err == nil {
				require.NoError(t, durable.WriteFile(p.GetDisk(), path, bytes.ToUpper(content[1:])))
				damaged = append(damaged, storedFile{p, path})
			}
		}
	}
	tr.runFor(2 * durable.FileSetCheckInterval)
	for _, file := range damaged {
		if err := durable.ReadMessage(file.process.GetDisk(), file.path, &emptypb.Empty{}); err != nil {
			t.Errorf("%s: %v", file.process, err)
		}
	}
	if len(damaged) < 2*len(processes) {
		t.Errorf("%d nodes have only %d files", len(processes), len(damaged))
	}
}

func TestFreezeIsStoredOnceAFullDiskHasSpace(t *testing.T) {
	t.Parallel()
	tr, _ := startStorageTrial(t, "3m")
	tr.runFor(20 * clock.Second)
	agent := tr.Cluster.ListProcesses(config.RolePopAgent)[0]
	agent.GetDisk().SetFull(true)
	tr.call(agent, func(now clock.Millis, n *node.Node) error {
		if storeFreeze(n, &message.Freeze{ChangedAtMs: int64(now), Frozen: true}) == nil {
			t.Error("a full disk has stored the order")
		}
		return nil
	})
	tr.runFor(5 * clock.Second)
	agent.GetDisk().SetFull(false)
	tr.runFor(2 * durable.FileSetCheckInterval)
	stored := &message.Freeze{}
	if err := durable.ReadMessage(agent.GetDisk(), filepath.Join(cluster.DataDirectory, datadir.FreezeFile), stored); err != nil || !stored.Frozen {
		t.Errorf("the stored freeze is {%v} with the error %v, expected the order", stored, err)
	}
}

func TestRemovalOfALedgerWaitsUntilTheOthersHaveItsRecords(t *testing.T) {
	t.Parallel()
	tr, _ := startStorageTrial(t, "2m")
	ledgers := tr.Cluster.ListProcesses(config.RoleLedger)
	copying := ledgers[1].GetNode()
	copying.SetCopiedRecordsVersion(copying.Settings().Version)
	tr.addNodes(config.RoleLedger, ledgers[0].ID, "successor")
	for _, expectedCount := range []int{1, 0} {
		tr.runFor(20 * clock.Second)
		if departing := copying.Settings().ListDepartingNodes(); len(departing) != expectedCount {
			t.Errorf("the departing nodes are %v, expected %d", departing, expectedCount)
		}
		copying.SetCopiedRecordsVersion(copying.Settings().Version)
	}
}
