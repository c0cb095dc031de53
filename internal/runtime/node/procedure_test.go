package node_test

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/restoredrill"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/storage/archive"
)

var procedureSeedCount = flag.Int("procedure-seeds", 4, "number of seeds for each procedure of TestProceduresSurviveAFaultAtEachStep")

// procedure returns the steps of a task in the manual, for nodes of nodeRole.
type procedure func(o *operatorTrial, nodeRole config.Role) []func()

const newNodeName = "new"

func findConfigured(d *config.Deployment, name topology.NodeID) *config.Node {
	return &d.Nodes[slices.IndexFunc(d.Nodes, func(n config.Node) bool { return n.Name == string(name) })]
}

func removeConfigured(d *config.Deployment, name topology.NodeID) {
	d.Nodes = slices.DeleteFunc(d.Nodes, func(n config.Node) bool { return n.Name == string(name) })
}

func listAdditionSteps(o *operatorTrial, nodeRole config.Role) []func() {
	model := o.drawProcess(nodeRole).ID
	add := func(d *config.Deployment) {
		existing := findConfigured(d, model)
		added := config.Node{Name: newNodeName, Role: nodeRole, Site: existing.Site, Regions: existing.Regions}
		if nodeRole == config.RolePopAgent {
			added.Pops, existing.Pops = existing.Pops[:1], existing.Pops[1:]
		}
		d.Nodes = append(d.Nodes, added)
	}
	return []func(){func() { o.apply(add) }, func() { o.startNode(newNodeName) }}
}

// listDepartureSteps stops a controller or ledger after its removal, and any other node before it.
func listDepartureSteps(o *operatorTrial, old *cluster.Process, change ...func()) []func() {
	stop := func() { o.stopNode(old) }
	if old.Role != config.RoleController && old.Role != config.RoleLedger {
		return append([]func(){stop}, change...)
	}
	return append(change, func() { o.waitUntil("the removal is complete", o.checkReadiness) }, stop)
}

func listReplacementSteps(o *operatorTrial, nodeRole config.Role) []func() {
	old := o.drawProcess(nodeRole)
	return listDepartureSteps(o, old,
		func() { o.apply(func(d *config.Deployment) { findConfigured(d, old.ID).Name = newNodeName }) },
		func() { o.startNode(newNodeName) })
}

func listRemovalSteps(o *operatorTrial, nodeRole config.Role) []func() {
	old := o.drawProcess(nodeRole)
	remove := func(d *config.Deployment) {
		pops := findConfigured(d, old.ID).Pops
		removeConfigured(d, old.ID)
		successor := &d.Nodes[slices.IndexFunc(d.Nodes, func(n config.Node) bool { return n.Role == nodeRole })]
		successor.Pops = append(successor.Pops, pops...)
		successor.StandbyPops = slices.DeleteFunc(successor.StandbyPops, func(pop string) bool { return slices.Contains(pops, pop) })
		if nodeRole == config.RoleController {
			d.ReplicaCount = 3
		}
	}
	if nodeRole == config.RoleController && o.confirmed.Topology.Deployment.ReplicaCount == 3 {
		return slices.Concat(listAdditionSteps(o, nodeRole), listDepartureSteps(o, old, func() { o.apply(remove) }))
	}
	return listDepartureSteps(o, old, func() { o.apply(remove) })
}

func addRegion(d *config.Deployment) {
	d.Regions = append(d.Regions, config.Region{Name: "added", ShardCount: 1})
	d.Pops = append(d.Pops, config.Pop{Name: "added", Provider: d.Providers[0].Name, Region: "added", CapacityKbps: 100_000, Headroom: 10})
	findConfigured(d, "edge-1").Regions = append(findConfigured(d, "edge-1").Regions, "added")
	findConfigured(d, "pop-agent-1").Pops = append(findConfigured(d, "pop-agent-1").Pops, "added")
}

func listRegionSteps(o *operatorTrial, _ config.Role) []func() {
	return []func(){func() { o.apply(addRegion) }, func() {}}
}

// extendLedgerLog commits five segments of read barriers.
func (o *operatorTrial) extendLedgerLog() {
	for range 52 {
		o.call(o.Cluster.FindLeader(config.RoleLedger, 0), func(now clock.Millis, n *node.Node) (err error) {
			for range 50 {
				_, proposeErr := node.GetCore[*ledger.Ledger](n).ProposeReadBarrier(now)
				err = errors.Join(err, proposeErr)
			}
			return err
		})
	}
}

// extendShardLogs runs until the log of each shard has four segments, of which a prune keeps three.
func (o *operatorTrial) extendShardLogs() { o.runFor(19 * clock.Minute) }

func listBackupSteps(o *operatorTrial, nodeRole config.Role) (steps []func()) {
	for _, p := range o.Cluster.ListProcesses(nodeRole) {
		steps = append(steps, func() {
			source := archive.Directory{FileSystem: p.GetDisk(), Path: cluster.DataDirectory}
			_, err := source.BackUp(archive.Directory{FileSystem: disk.New(), Path: "/backup"})
			require.NoError(o, err)
		})
	}
	return steps
}

func listPruneSteps(o *operatorTrial, nodeRole config.Role) (steps []func()) {
	if nodeRole == config.RoleLedger {
		o.extendLedgerLog()
	} else {
		o.extendShardLogs()
	}
	for _, p := range o.Cluster.ListProcesses(nodeRole) {
		steps = append(steps, func() {
			results, err := archive.Directory{FileSystem: p.GetDisk(), Path: cluster.DataDirectory}.Prune(o.topology.Windows.Origin + o.Cluster.Now())
			if err != nil || results[0].FirstIndex == 1 {
				o.Errorf("%s was not pruned (error: %v)", p, err)
			}
		})
	}
	return steps
}

// listRepairSteps damages the files of one replica, which repairs itself.
func listRepairSteps(o *operatorTrial, nodeRole config.Role) []func() {
	o.extendLedgerLog()
	victim := o.drawProcess(nodeRole)
	damage := func() {
		directory := cluster.DataDirectory + []string{"/raft.log", "/audit"}[o.random.IntN(2)]
		o.Logf("damaged %s of %s", victim.GetDisk().Corrupt(directory, o.random.Uint64()), victim)
	}
	return []func(){damage, damage, damage}
}

// listDiskReplacementSteps starts one node on an empty directory.
func listDiskReplacementSteps(o *operatorTrial, nodeRole config.Role) []func() {
	victim := o.drawProcess(nodeRole)
	var start func()
	return []func(){func() { start = o.stopNode(victim) }, func() { victim.KillWithDisk(disk.New())(); start() }}
}

// listOldRestoreSteps restores a backup that lacks a confirmed change of the settings. Only the records before it are expected.
func listOldRestoreSteps(o *operatorTrial, nodeRole config.Role) []func() {
	processes := o.Cluster.ListProcesses(nodeRole)
	o.recordCommits()
	backups := restoredrill.BackUp(processes)
	backedUp := slices.Clone(o.confirmedRecord)
	return listStepsWithBackups(o, nodeRole, func() restoredrill.Backups {
		o.confirmedRecord = slices.Concat(backedUp, slices.DeleteFunc(o.confirmedRecord, func(record committedRecord) bool { return record.role == nodeRole }))
		return backups
	})
}

// listRestoreSteps restores backups of the stopped nodes.
func listRestoreSteps(o *operatorTrial, nodeRole config.Role) []func() {
	return listStepsWithBackups(o, nodeRole, func() restoredrill.Backups { return restoredrill.BackUp(o.Cluster.ListProcesses(nodeRole)) })
}

func listStepsWithBackups(o *operatorTrial, nodeRole config.Role, getBackups func() restoredrill.Backups) []func() {
	processes := o.Cluster.ListProcesses(nodeRole)
	var backups restoredrill.Backups
	var starts []func()
	return []func(){
		func() { o.apply(func(d *config.Deployment) { d.Budget.CapDollars++ }) },
		func() {
			for _, p := range processes {
				starts = append(starts, o.stopNode(p))
			}
		},
		func() { backups = getBackups() },
		func() {
			start, err := backups.Restore(o.Cluster, processes)
			require.NoError(o, err)
			for _, start := range append(starts, start) {
				start()
			}
		},
		o.resumeGroups,
	}
}

// listStaggeredRestoreSteps stops, and later restores and starts, one node in each step.
func listStaggeredRestoreSteps(o *operatorTrial, nodeRole config.Role) []func() {
	processes := o.Cluster.ListProcesses(nodeRole)
	var backups restoredrill.Backups
	var stops, restores []func()
	for _, p := range processes {
		var undoStop func()
		stops = append(stops, func() { undoStop = o.stopNode(p) })
		restores = append(restores, func() {
			start, err := backups.Restore(o.Cluster, []*cluster.Process{p})
			require.NoError(o, err)
			undoStop()
			start()
		})
	}
	return slices.Concat(stops, []func(){func() { backups = restoredrill.BackUp(processes) }}, restores, []func(){o.resumeGroups})
}

func listRollingRestartSteps(o *operatorTrial, nodeRole config.Role) (steps []func()) {
	for _, p := range o.Cluster.ListProcesses(nodeRole) {
		steps = append(steps, func() { p.Terminate()() }, func() { o.waitUntil("all nodes are ready", o.checkReadiness) })
	}
	return steps
}

func (o *operatorTrial) resumeGroups() {
	o.waitUntil("all nodes are ready, and nothing is halted", func() error {
		restoredrill.Resume(o.Cluster)
		o.runFor(2 * clock.Second)
		return errors.Join(o.checkReadiness(), o.checkHalts())
	})
}

func (o *operatorTrial) checkHalts() error {
	for _, p := range o.listReplicated() {
		if p.GetNode() == nil {
			continue
		}
		reasons := p.GetNode().GetStatus().GetLedger().GetHaltReason()
		for _, shard := range p.GetNode().GetStatus().GetShards() {
			reasons += shard.HaltReason
		}
		if reasons != "" {
			return fmt.Errorf("%s is halted: %s", p, reasons)
		}
	}
	return nil
}

// A fault lasts into the following steps, so faults overlap. Rotations need certificates, and are tested on real processes.
func TestProceduresSurviveAFaultAtEachStep(t *testing.T) {
	replicatedRoles := []config.Role{config.RoleController, config.RoleLedger}
	procedures := map[string]struct {
		listSteps procedure
		roles     []config.Role
	}{
		"add":                   {listAdditionSteps, config.Roles},
		"replace":               {listReplacementSteps, config.Roles},
		"remove":                {listRemovalSteps, config.Roles},
		"add region":            {listRegionSteps, []config.Role{config.RoleController}},
		"prune":                 {listPruneSteps, replicatedRoles},
		"back up":               {listBackupSteps, replicatedRoles},
		"repair":                {listRepairSteps, replicatedRoles},
		"restore":               {listRestoreSteps, replicatedRoles},
		"restore an old backup": {listOldRestoreSteps, replicatedRoles},
		"restore node by node":  {listStaggeredRestoreSteps, replicatedRoles},
		"restart":               {listRollingRestartSteps, config.Roles},
		"replace a disk":        {listDiskReplacementSteps, config.Roles},
	}
	for _, name := range slices.Sorted(maps.Keys(procedures)) {
		for _, nodeRole := range procedures[name].roles {
			for seed := range uint64(*procedureSeedCount) {
				t.Run(fmt.Sprint(name, "/", nodeRole, "/", seed), func(t *testing.T) {
					t.Parallel()
					o := startOperatorTrial(t, 3+2*int(seed%2))
					for _, step := range procedures[name].listSteps(o, nodeRole) {
						o.recordCommits()
						o.injectFault(nodeRole)
						o.runFor(clock.Millis(o.random.IntN(500)))
						step()
						o.runFor(clock.Millis(o.random.IntN(4000)))
					}
					o.injectFault(nodeRole)
					o.requireRecovery()
				})
			}
		}
	}
}

func TestRetentionDeletesOnlyOldRecordsAndALaggingLedgerCatchesUp(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	o.apply(func(d *config.Deployment) { d.AuditRetention = time.Hour })
	start := o.stopNode(o.Cluster.FindProcess("ledger-3"))
	o.runFor(15 * clock.Minute)
	log := getAuditLog(o.Cluster.FindProcess("ledger-1"), 0)
	recent, err := log.ReadEnding()
	require.NoError(t, err)
	o.runFor(clock.Hour)
	if first, err := log.ReadFirstRetained(); err != nil || first == 1 || first > recent.GetLastIndex() {
		t.Errorf("the log starts at record %d (error: %v), expected 2 to %d", first, err, recent.GetLastIndex())
	}
	o.recordCommits()
	start()
	o.requireRecovery()
}
