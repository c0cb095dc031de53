package archive

import (
	"fmt"
	"path/filepath"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
)

func TestRestoreKeepsTheNewestFreezeOrderOfItsBackups(t *testing.T) {
	c := runScenario(t, testScenario, nil)
	image := disk.New()
	options := RestoreOptions{Topology: c.GetTopology(), Self: c.GetTopology().FindNode("ledger-1"), DeploymentID: c.GetDeploymentID(), Now: 1}
	// The last order is of an unknown deployment.
	ownerIDs, orders := []string{options.DeploymentID, options.DeploymentID, ""}, []*message.Freeze{{ChangedAtMs: 2, Frozen: true}, {ChangedAtMs: 1}, {ChangedAtMs: 3}}
	for index, source := range listDirectories(c, config.RoleLedger) {
		require.NoError(t, durable.WriteOwnedMessage(source.FileSystem, filepath.Join(source.Path, datadir.FreezeFile), orders[index], ownerIDs[index]))
		options.BackupPaths = append(options.BackupPaths, fmt.Sprint("/backup-", index))
		_, err := source.BackUp(Directory{image, options.BackupPaths[index]})
		require.NoError(t, err)
	}
	_, err := Directory{image, "/data"}.Restore(options)
	require.NoError(t, err)
	var restored message.Freeze
	ownerID, err := durable.ReadOwnedMessage(image, filepath.Join("/data", datadir.FreezeFile), &restored)
	if !restored.Frozen || ownerID != options.DeploymentID {
		t.Errorf("the restored order is %v of %q with the error %v, expected %v", &restored, ownerID, err, orders[0])
	}
}

func TestRestoreTakesTheFreezeOrderFromTheLogOfAnEarlierReleasesBackup(t *testing.T) {
	parsed, err := scenario.Parse("test.yaml", []byte(testScenario))
	require.NoError(t, err)
	simulation, err := engine.New(parsed, engine.Options{})
	require.NoError(t, err)
	c, image := simulation.Cluster, disk.New()
	simulation.RunUntil(10 * clock.Second)
	c.FindLeader(config.RoleLedger, 0).Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
		n.SetFreeze(&message.Freeze{ChangedAtMs: int64(now), Frozen: true})
	}))
	_, err = simulation.Finish()
	require.NoError(t, err)
	_, err = listDirectories(c, config.RoleLedger)[0].BackUp(Directory{image, "/backup"})
	require.NoError(t, err)
	require.NoError(t, image.Remove(filepath.Join("/backup", datadir.FreezeFile)))
	_, err = Directory{image, "/data"}.Restore(RestoreOptions{
		Topology: c.GetTopology(), Self: c.GetTopology().FindNode("ledger-1"), DeploymentID: c.GetDeploymentID(), Now: 1, BackupPaths: []string{"/backup"},
	})
	require.NoError(t, err)
	if order, err := (Directory{image, "/data"}).readFreeze(c.GetDeploymentID()); !order.GetFrozen() {
		t.Errorf("the restored order is %v with the error %v, expected a freeze", order, err)
	}
}
