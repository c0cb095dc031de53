package fuzz

import (
	"errors"
	"path"
	"slices"

	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/replica"
)

// injectForeignDirectory starts the targets on their directories of a trial with the same node names. The trial had other
// secrets, or the same ones, or its directories name no owner.
func injectForeignDirectory(r *run, g generator, targets []*cluster.Process) (string, func()) {
	owner := selectOne(g, "another deployment", "this deployment", "nobody")
	trial := r.runTrial(g)
	return "naming " + owner, r.replaceDirectories(targets, func(p *cluster.Process) *disk.Disk {
		image := trial.FindProcess(p.ID).GetDisk()
		// The simulated disk fails only if it is full.
		switch owner {
		case "this deployment":
			_ = datadir.WriteIdentity(image, cluster.DataDirectory, &message.Identity{
				DeploymentId: r.cluster.GetDeploymentID(), Node: string(p.ID), Role: string(p.Role)})
		case "nobody":
			_ = image.Remove(path.Join(cluster.DataDirectory, datadir.IdentityFile))
		}
		return image
	})
}

// runTrial returns a stopped cluster with an override. It was restarted once, so its terms are high.
func (r *run) runTrial(g generator) *cluster.Cluster {
	trial := &run{coverage: map[string]int{}, cluster: cluster.New(cluster.Options{
		Topology: r.cluster.GetTopology(), Deployment: r.cluster.GetDeploymentFile(), Seed: g.Uint64(), StartAt: -clock.Hour, Sink: &history.Buffer{},
	})}
	c := trial.cluster
	_ = c.Bootstrap() // The run itself has started from the same topology.
	c.RunUntil(c.Now() + 2*clock.Second)
	trial.submitOverride(drawLastingOverride(g), 2*clock.Hour)
	c.RunUntil(c.Now() + clock.Second)
	cluster.InjectEach(c.ListProcesses(), (*cluster.Process).Kill)()
	c.RunUntil(c.Now() + g.drawLogTime(2, 90)*clock.Second)
	_ = c.Close()
	return c
}

// injectSwappedDirectory starts each target on the directory of another node, of any role.
func injectSwappedDirectory(r *run, g generator, targets []*cluster.Process) (string, func()) {
	others := slices.DeleteFunc(r.cluster.ListProcesses(), func(p *cluster.Process) bool {
		identity, _ := datadir.ReadIdentity(p.GetDisk(), cluster.DataDirectory)
		return identity == nil || r.hasForeignDisk[p] || slices.Contains(targets, p)
	})
	if len(others) == 0 {
		return "with no directory to take", func() {}
	}
	other := selectOne(g, others...)
	return "with that of " + other.String(), r.replaceDirectories(targets, func(*cluster.Process) *disk.Disk { return other.GetDisk().Copy() })
}

// replaceDirectories restarts the targets, or a minority of them if they are replicas, on wrong disks. With undo, the
// operator gives an empty directory to each that has refused its own.
func (r *run) replaceDirectories(targets []*cluster.Process, getDisk func(*cluster.Process) *disk.Disk) (undo func()) {
	return cluster.InjectEach(targets, func(p *cluster.Process) func() {
		isReplica := slices.Contains(storageRoles, p.Role)
		if isReplica && !r.mayLoseDisk(p) {
			return func() {}
		}
		r.hasLostDisk[p] = isReplica
		r.hasForeignDisk[p] = true
		r.mayRefuseDisk[p] = true
		p.KillWithDisk(getDisk(p))()
		return func() {
			if r.hasForeignDisk[p] && (r.hasLostDisk[p] || !isReplica && p.GetNode() == nil) {
				p.KillWithDisk(disk.New())()
			}
			r.hasForeignDisk[p] = false
		}
	})
}

func (r *run) isRefusalOfDisk(exit cluster.Exit) bool {
	return r.mayRefuseDisk[exit.Process] && (errors.Is(exit.Err, datadir.ErrForeign) || errors.Is(exit.Err, replica.ErrConflict))
}
