// Package restoredrill backs up and restores a simulated cluster as an operator would, and tells which violations in a
// history a restore explains.
package restoredrill

import (
	"fmt"
	"path"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/controller"
	"kiwara.example/steer/internal/lab/recorder"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/storage/archive"
)

const backupDirectory = "/backup"

// Backups is a disk with at most one backup of each process.
type Backups struct {
	disk  *disk.Disk
	paths map[config.Role][]string
	// sources are copies of the controllers' disks at the time of their backup.
	sources []recorder.Replica
}

// BackUp runs steer backup on each of processes. It omits one whose log is absent or damaged.
func BackUp(processes []*cluster.Process) Backups {
	backups := Backups{disk: disk.New(), paths: map[config.Role][]string{}}
	for _, p := range processes {
		source := archive.Directory{FileSystem: p.GetDisk(), Path: cluster.DataDirectory}
		destination := archive.Directory{FileSystem: backups.disk, Path: path.Join(backupDirectory, string(p.ID))}
		if _, err := source.BackUp(destination); err == nil {
			backups.paths[p.Role] = append(backups.paths[p.Role], destination.Path)
			if p.Role == config.RoleController {
				backups.sources = append(backups.sources,
					recorder.Replica{Name: p.ID, Role: p.Role, FileSystem: p.GetDisk().Copy(), DataDirectory: cluster.DataDirectory})
			}
		}
	}
	return backups
}

// Restore kills processes, and gives each a new disk on which it has run steer restore. They stay down until start is
// called. After an error, nothing has changed.
func (b Backups) Restore(c *cluster.Cluster, processes []*cluster.Process) (start func(), err error) {
	return b.RestoreWithFile(c, processes, c.GetTopology())
}

// RestoreWithFile is Restore with a deployment file whose topology is t.
func (b Backups) RestoreWithFile(c *cluster.Cluster, processes []*cluster.Process, t *topology.Topology) (start func(), err error) {
	restored := map[*cluster.Process]*disk.Disk{}
	for _, p := range processes {
		restored[p] = b.disk.Copy()
		_, err := archive.Directory{FileSystem: restored[p], Path: cluster.DataDirectory}.Restore(archive.RestoreOptions{
			Topology: t, Self: t.FindNode(p.ID), DeploymentID: c.GetDeploymentID(), BackupPaths: b.paths[p.Role],
			Sign: c.Sign, Now: t.Windows.Origin + c.Now(),
		})
		if err != nil {
			return nil, fmt.Errorf("restore %s: %w", p, err)
		}
	}
	return cluster.InjectEach(processes, func(p *cluster.Process) func() { return p.KillWithDisk(restored[p]) }), nil
}

// Resume is one attempt of steer resume, which repeats it until nothing is halted.
func Resume(c *cluster.Cluster) {
	for _, p := range c.ListProcesses(config.RoleController, config.RoleLedger) {
		p.Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
			switch core := n.Core().(type) {
			case *controller.Controller:
				_, _ = core.ProposeResume(now, "operator", "restored")
			case *ledger.Ledger:
				_ = core.ProposeResume(now, "operator", "restored")
			}
		}))
	}
}
