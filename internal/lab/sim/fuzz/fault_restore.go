package fuzz

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/restoredrill"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	restoreFromBackup = "restore from a backup"
	// resumeInterval is the period at which the operator repeats the resume.
	resumeInterval = clock.Second / 2
)

// computeResumeDelay returns how long after the last fault a restored ledger may grant nothing. It waits for the directives
// of an edge that has restarted. If a meter has a gap too, it counts the rest of that window's cap as spent.
func (p *Plan) computeResumeDelay() clock.Millis {
	if !slices.ContainsFunc(p.Faults, func(fault Fault) bool { return fault.name == restoreFromBackup }) {
		return 0
	}
	lifetime := spending.NewCostModel(topology.New(p.Scenario.BuildDeployment(time.Time{}))).ReducedLength
	delay := (lifetime/clock.Second + 6) * clock.Second
	// The check of liveness looks at the next window only if that starts within a minute.
	if window := clock.FromDuration(p.Scenario.Budget.Window); window > clock.Minute {
		delay += window
	}
	return delay
}

// injectRestore backs up the replicas of the targets' role, or of both roles. Later they lose their disks, and are restored
// from that backup, or from the disks of a surviving minority.
func injectRestore(r *run, g generator, targets []*cluster.Process) (string, func()) {
	c := r.cluster
	s := &faultSequence{cluster: c}
	roles := selectOne(g, []config.Role{targets[0].Role}, storageRoles)
	backups := r.backUp(c.ListProcesses(roles...))
	lossDelay := g.drawTime(2*clock.Second, 14*clock.Second)
	hasSurvivors := g.drawChance(0.3)
	if g.drawChance(0.6) {
		s.addStep(clock.Second, 0, func() func() {
			r.submitOverride(drawLastingOverride(g), clock.Hour)
			return func() {}
		})
	}
	s.addStep(lossDelay, g.drawLogTime(100, 10*clock.Second), func() func() {
		if hasSurvivors {
			var survivors []*cluster.Process
			for _, lostRole := range roles {
				survivors = append(survivors, selectOne(g, c.ListProcesses(lostRole)...))
			}
			backups = r.backUp(survivors)
		}
		return r.restoreRoles(backups, roles)
	})
	return fmt.Sprintf("and all of %v after %d ms, with survivors: %t", roles, lossDelay, hasSurvivors), s.end
}

func (r *run) backUp(replicas []*cluster.Process) restoredrill.Backups {
	return restoredrill.BackUp(slices.DeleteFunc(replicas, func(p *cluster.Process) bool { return r.hasForeignDisk[p] }))
}

func (r *run) restoreRoles(backups restoredrill.Backups, roles []config.Role) (start func()) {
	replicas := r.cluster.ListProcesses(roles...)
	start, err := backups.Restore(r.cluster, replicas)
	if err != nil {
		r.coverage["operator: restore refused"]++
		return func() {}
	}
	r.coverage["operator: restored"]++
	r.hasRestoredShards = slices.Contains(roles, config.RoleController)
	r.loss.SetBackups(r.cluster.GetTopology(), backups)
	for _, p := range replicas {
		r.hasLostDisk[p] = true
		r.hasForeignDisk[p] = false
		r.diskCopies[p] = []*disk.Disk{p.GetDisk().Copy()}
	}
	r.repeatResume()
	return start
}

func (r *run) repeatResume() {
	restoredrill.Resume(r.cluster)
	r.cluster.Schedule(r.cluster.Now()+resumeInterval, r.repeatResume)
}
