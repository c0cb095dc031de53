package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/storage/archive"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/replica"
	"kiwara.example/steer/internal/storage/vfs"
)

type restoreCommand struct {
	nodeFlags
	Backups            []string `arg:"" name:"backup" type:"existingdir" help:"Backups, or data directories of stopped nodes, of the same role. The longest log of each group is used."`
	AllowMissingShards bool     `help:"Start a shard that no backup covers, such as that of a newer region, with a former host's history or an empty one."`
}

func (c *restoreCommand) Run(ctx context.Context) error {
	_, self, err := c.loadNode()
	if err != nil {
		return err
	}
	// A deployment with an error has a time without a zone, which loadNode has accepted.
	deployment, err := config.LoadChange(c.findStoredReplicaCount(), c.Deployment)
	if deployment == nil {
		return err
	}
	secrets, err := pki.OpenStore(c.Secrets, self)
	if err != nil {
		return fmt.Errorf("load the node's secrets, which name its deployment: %w", err)
	}
	t := topology.New(deployment)
	if t.FindNode(topology.NodeID(self.Name)) == nil {
		return fmt.Errorf("%s: %w", c.Data, replica.ErrExists)
	}
	var sign func(data []byte) ([]byte, error)
	if self.Role == config.RoleLedger {
		if sign, err = pki.LoadSigner(c.Secrets); errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
			err = c.checkLedgerNames(ctx, deployment)
		}
		if err != nil {
			return err
		}
	}
	result, err := archive.Directory{FileSystem: vfs.Default, Path: c.Data}.Restore(archive.RestoreOptions{
		Topology: t, Self: t.FindNode(topology.NodeID(self.Name)), DeploymentID: secrets.GetDeploymentID(),
		BackupPaths: c.Backups, AllowsMissingShards: c.AllowMissingShards, Sign: sign, Now: clock.FromTime(time.Now()),
	})
	if errors.Is(err, replica.ErrMissingGroup) && self.Role == config.RoleController {
		return fmt.Errorf("%w; add the backup of a controller that had this shard last, or use --allow-missing-shards", err)
	}
	if err != nil {
		return err
	}
	for _, source := range result.Sources {
		fmt.Printf("group %d is restored up to record %d\n", source.Group.ID, source.Last.Index)
	}
	if restored := result.Settings; restored != nil {
		fmt.Printf("The backup's settings, version %d, become version %d.\n", restored.PreviousVersion, restored.Version)
		for _, change := range restored.Changes {
			fmt.Println(" ", change)
		}
	}
	fmt.Println("The groups start halted. Restore and start all nodes of this role, and then run steer resume.")
	return nil
}

// findStoredReplicaCount returns that of the newest settings in the backups. The release whose backups had none defaulted to 3.
func (c *restoreCommand) findStoredReplicaCount() int {
	replicaCount, newestVersion := 3, uint64(0)
	for _, path := range c.Backups {
		if stored, err := datadir.ReadSettings(vfs.Default, path); err == nil && stored.Version > newestVersion {
			replicaCount, newestVersion = stored.Topology.Deployment.ReplicaCount, stored.Version
		}
	}
	return replicaCount
}

// checkLedgerNames precedes a restore without the authority's signature. It asks the edges, because
// a backup cannot show later removals and additions. A restore needs no running edge.
func (c *restoreCommand) checkLedgerNames(ctx context.Context, deployment *config.Deployment) error {
	client, err := admin.NewClient(deployment, c.Secrets, pki.NodeAPI)
	if err == nil {
		if err = client.CheckLedgerNames(ctx); !errors.Is(err, admin.ErrNoEdgeAnswers) {
			return err
		}
	}
	fmt.Fprintln(os.Stderr, "warning: without authority.pem in --secrets, one ledger needs a current name, and that is not checked:", err)
	return nil
}
