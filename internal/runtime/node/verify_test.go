package node_test

import (
	"fmt"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/archive"
)

func TestVerifyAcceptsTheDeletedLogOfALeftShardOnly(t *testing.T) {
	t.Parallel()
	tr, _ := startStorageTrial(t, "2m")
	tr.runFor(40 * clock.Second)
	controllers := tr.Cluster.ListProcesses(config.RoleController)
	tr.addNodes(config.RoleController, "", "new")
	tr.runFor(15 * clock.Second)
	leftCount := 0
	for _, p := range controllers {
		for shard, placed := range p.GetNode().Settings().Topology.Shards {
			hasLeft := !slices.Contains(placed.Replicas, p.ID)
			if hasLeft {
				leftCount++
			}
			image := p.GetDisk().Copy()
			require.NoError(t, image.RemoveAll(fmt.Sprint(cluster.DataDirectory, "/audit/group-", shard)))
			if _, err := (archive.Directory{FileSystem: image, Path: cluster.DataDirectory}).Verify(); (err == nil) != hasLeft {
				t.Errorf("%s without the log of shard %d, which it has left: %t, gives the error %v", p, shard, hasLeft, err)
			}
		}
	}
	if leftCount == 0 {
		t.Error("no shard has moved")
	}
}
