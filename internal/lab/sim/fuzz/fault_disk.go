package fuzz

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/replica"
)

// diskCopyInterval is the period at which a run copies the disks, for rollBackDisk.
const diskCopyInterval = 2 * clock.Second

func injectPowerLossAtSync(_ *run, g generator, targets []*cluster.Process) (string, func()) {
	skippedCount := g.IntN(4)
	return fmt.Sprintf("after %d syncs", skippedCount), cluster.InjectEach(targets, func(p *cluster.Process) func() { return p.CutPowerAtSync(skippedCount) })
}

func injectSlowDisk(_ *run, g generator, targets []*cluster.Process) (string, func()) {
	latency := g.drawLogTime(20, 2*clock.Second)
	return fmt.Sprintf("by %d ms", latency), cluster.InjectEach(targets, func(p *cluster.Process) func() { return p.SlowDisk(latency) })
}

// injectDiskDamage kills each target and damages its disk. The durability promise covers the loss of a minority, so a
// target beyond that keeps its disk.
func injectDiskDamage(damage func(*run, generator, *cluster.Process) (*disk.Disk, string)) injectFunc {
	return func(r *run, g generator, targets []*cluster.Process) (string, func()) {
		var details []string
		undo := cluster.InjectEach(targets, func(p *cluster.Process) func() {
			if !r.mayLoseDisk(p) {
				details = append(details, "kept")
				return p.Kill()
			}
			damaged, detail := damage(r, g, p)
			r.hasLostDisk[p] = true
			details = append(details, detail)
			return p.KillWithDisk(damaged)
		})
		return fmt.Sprint(details), undo
	}
}

func (r *run) mayLoseDisk(target *cluster.Process) bool {
	replicas := r.cluster.ListProcesses(target.Role)
	lostCount := 0
	for _, p := range replicas {
		if r.hasLostDisk[p] || p == target {
			lostCount++
		}
	}
	return lostCount <= (len(replicas)-1)/2
}

// observeDisks copies the disks, and notes which replicas have replaced what they lost.
func (r *run) observeDisks() {
	for _, p := range r.cluster.ListProcesses(storageRoles...) {
		if r.cluster.Now()%diskCopyInterval == 0 && !r.hasForeignDisk[p] {
			copies := r.diskCopies[p]
			r.diskCopies[p] = append(copies[max(0, len(copies)+1-diskCopyCount):], p.GetDisk().Copy())
		}
		if r.hasLostDisk[p] && p.GetHost() != nil {
			r.hasLostDisk[p] = slices.ContainsFunc(p.GetHost().ListStatus(), func(status replica.Status) bool { return status.Recovering })
		}
	}
	if r.cluster.Now() < r.plan.HealedAt {
		r.cluster.Schedule(r.cluster.Now()+100, r.observeDisks)
	}
}

// diskCopyCount is the number of copies that a run keeps of each disk.
const diskCopyCount = 32

func corruptDisk(_ *run, g generator, p *cluster.Process) (*disk.Disk, string) {
	damaged := p.GetDisk().Copy()
	return damaged, damaged.Corrupt(cluster.DataDirectory, g.Uint64())
}

func eraseDisk(*run, generator, *cluster.Process) (*disk.Disk, string) { return disk.New(), "erased" }

func rollBackDisk(r *run, g generator, p *cluster.Process) (*disk.Disk, string) {
	copies := r.diskCopies[p]
	ageIndex := min(int(g.drawLogTime(1, diskCopyCount))-1, len(copies)-1)
	return copies[len(copies)-1-ageIndex].Copy(), fmt.Sprintf("up to %d ms old", clock.Millis(ageIndex+1)*diskCopyInterval)
}

// injectQuorumLoss is the schedule that loses data with plain Raft. A minority is cut off, so that a bare quorum
// commits. Then the minority returns, one member of the quorum loses its disk, and the other members are down.
func injectQuorumLoss(r *run, g generator, targets []*cluster.Process) (string, func()) {
	c := r.cluster
	replicas := r.cluster.ListProcesses(targets[0].Role)
	g.Shuffle(len(replicas), func(a, b int) { replicas[a], replicas[b] = replicas[b], replicas[a] })
	lagging := replicas[:len(replicas)/2]
	quorum := replicas[len(replicas)/2:]
	undo := c.Partition(lagging, quorum)
	hasEnded := false
	lossAt := c.Now() + g.drawTime(clock.Second, 6*clock.Second)
	c.Schedule(lossAt, func() {
		if !hasEnded {
			undo()
			undo = cluster.InjectEach(quorum[1:], (*cluster.Process).Kill)
			_, restart := injectDiskDamage(selectOne(g, eraseDisk, rollBackDisk))(r, g, quorum[:1])
			restart()
		}
	})
	return fmt.Sprintf("and its peers: %v lag, and %s loses its disk at %d ms", lagging, quorum[0], lossAt), func() {
		hasEnded = true
		undo()
	}
}
