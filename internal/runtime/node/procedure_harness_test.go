package node_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/storage/archive"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/replica"
)

const (
	procedureWorld = `
duration: 20m
warmup: 20s
topology: {regions: 2, isps_per_region: 2}
audience: {peak_viewers: 60, mean_session: 10m}
cluster: {replicas: %d, shards: 3}
`
	// stepTimeout covers the wait of a restored ledger for restarted edges.
	stepTimeout = 4 * clock.Minute
)

// operatorTrial follows a procedure of the manual, and remembers what the cluster has confirmed meanwhile.
type operatorTrial struct {
	*trial
	random *rand.Rand
	// faultsEndAt is when the last injected fault ends.
	faultsEndAt clock.Millis
	// stopped are the nodes that the operator has stopped, and that get no fault.
	stopped         map[topology.NodeID]bool
	confirmed       *settings.Settings
	confirmedRecord []committedRecord
	changeCount     int
}

type committedRecord struct {
	role     config.Role
	group    uint32
	position audit.Position
}

// startOperatorTrial seeds the faults with the name of the test.
func startOperatorTrial(t *testing.T, replicaCount int) *operatorTrial {
	o := &operatorTrial{trial: startTrial(t, fmt.Sprintf(procedureWorld, replicaCount), engine.Options{}),
		random: rand.New(rand.NewChaCha8(sha256.Sum256([]byte(t.Name())))), stopped: map[topology.NodeID]bool{}}
	o.confirmed = o.findLedgerLeader().Settings()
	return o
}

// findLedgerLeader returns nil if there is none.
func (o *operatorTrial) findLedgerLeader() *node.Node {
	if leader := o.Cluster.FindLeader(config.RoleLedger, 0); leader != nil {
		return leader.GetNode()
	}
	return nil
}

// waitUntil repeats check every 200 ms until it returns nil.
func (o *operatorTrial) waitUntil(description string, check func() error) {
	o.Helper()
	deadline := o.Cluster.Now() + stepTimeout
	for err := check(); err != nil; err = check() {
		if o.Cluster.Now() > deadline {
			o.Fatalf("timeout until %s: %v", description, err)
		}
		o.runFor(200)
	}
}

// apply is steer settings apply, repeated until the ledger confirms it.
func (o *operatorTrial) apply(edit func(*config.Deployment)) {
	o.Helper()
	o.changeCount++
	reason := fmt.Sprint("change ", o.changeCount)
	err := errors.New("the ledger has no leader")
	propose := func(now clock.Millis, n *node.Node) error {
		core := node.GetCore[*ledger.Ledger](n)
		base := core.GetHistory().GetCurrent()
		if slices.ContainsFunc(core.GetHistory().Snapshot().Versions, func(version *message.Settings) bool { return version.Reason == reason }) {
			o.confirmed = base
			return nil
		}
		draft, err := settings.NewDraft(base, now, "ana", reason)
		if err != nil {
			return err
		}
		edit(draft.Deployment)
		encoded, next, err := draft.Build()
		if err == nil {
			err = base.RequireQuorums(next, n.ListCommittedGroups())
		}
		if err == nil {
			err = core.ProposeSettings(now, encoded)
		}
		return errors.Join(err, errors.New("not committed"))
	}
	o.waitUntil(reason+" is committed", func() error {
		if leader := o.Cluster.FindLeader(config.RoleLedger, 0); leader != nil && err != nil {
			leader.Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
				if err != nil {
					err = propose(now, n)
				}
			}))
		}
		return err
	})
}

// startNode starts a new machine with the current deployment file.
func (o *operatorTrial) startNode(name topology.NodeID) {
	o.Cluster.AddProcess(o.confirmed.Topology.FindNode(name).Node, o.confirmed.Topology.Deployment)
}

// stopNode returns the function that starts p again.
func (o *operatorTrial) stopNode(p *cluster.Process) (start func()) {
	o.stopped[p.ID] = true
	undo := p.Kill()
	return func() {
		undo()
		delete(o.stopped, p.ID)
	}
}

func (o *operatorTrial) drawProcess(roles ...config.Role) *cluster.Process {
	running := slices.DeleteFunc(o.Cluster.ListProcesses(roles...), func(p *cluster.Process) bool { return o.stopped[p.ID] })
	if len(running) == 0 {
		return o.drawProcess()
	}
	return running[o.random.IntN(len(running))]
}

// injectFault kills, restarts or pauses one node, most often of nodeRole, for up to 16 s.
func (o *operatorTrial) injectFault(nodeRole config.Role) {
	target := o.drawProcess([][]config.Role{{nodeRole}, {nodeRole}, {config.RoleLedger}, nil}[o.random.IntN(4)]...)
	kind := o.random.IntN(3)
	duration := clock.Millis(1 + o.random.IntN(250<<o.random.IntN(7)))
	o.Logf("at %v: %s %s for %v", o.Cluster.Now().Duration(), []string{"kill", "restart", "pause"}[kind], target, duration.Duration())
	o.Cluster.Schedule(o.Cluster.Now()+duration, []func() func(){target.Kill, target.Terminate, target.Pause}[kind]())
	o.faultsEndAt = max(o.faultsEndAt, o.Cluster.Now()+duration+2*cluster.RestartDelay)
}

func getAuditLog(p *cluster.Process, group uint32) audit.Log {
	return audit.NewLog(p.GetDisk(), cluster.DataDirectory, group)
}

// recordCommits notes the last record that each group's leader has applied.
func (o *operatorTrial) recordCommits() {
	for _, group := range o.confirmed.ListGroups() {
		if leader := o.Cluster.FindLeader(group.Role, replica.GroupID(group.ID)); leader != nil {
			for _, status := range leader.GetHost().ListStatus() {
				if position, found := getAuditLog(leader, group.ID).ReadPosition(status.AppliedIndex); found && uint32(status.Group) == group.ID {
					o.confirmedRecord = append(o.confirmedRecord, committedRecord{group.Role, group.ID, position})
				}
			}
		}
	}
}

// checkReadiness requires every node of the settings to be ready, on the newest settings, with no removal pending.
func (o *operatorTrial) checkReadiness() error {
	for _, configured := range o.confirmed.Topology.Deployment.Nodes {
		n := o.Cluster.FindProcess(topology.NodeID(configured.Name)).GetNode()
		switch {
		case n == nil || n.GetStatus() == nil:
			return fmt.Errorf("%s does not run", configured.Name)
		case n.GetStatus().UnreadyReason != "":
			return fmt.Errorf("%s is not ready: %s", configured.Name, n.GetStatus().UnreadyReason)
		case n.GetStatus().SettingsVersion < o.confirmed.Version || len(n.Settings().ListDepartingNodes()) > 0:
			return fmt.Errorf("%s has version %d, with the departing nodes %v", configured.Name, n.Settings().Version, n.Settings().ListDepartingNodes())
		}
	}
	return nil
}

// checkRecords requires every replica to verify, and to have each confirmed record that it has not pruned.
func (o *operatorTrial) checkRecords() (err error) {
	for _, group := range o.confirmed.ListGroups() {
		for _, name := range group.Voters {
			p := o.Cluster.FindProcess(name)
			_, verifyErr := archive.Directory{FileSystem: p.GetDisk(), Path: cluster.DataDirectory}.Verify()
			log := getAuditLog(p, group.ID)
			firstRetained, readErr := log.ReadFirstRetained()
			err = errors.Join(err, verifyErr, readErr)
			for _, record := range o.confirmedRecord {
				if record.role != group.Role || record.group != group.ID || record.position.Index < firstRetained {
					continue
				}
				if position, _ := log.ReadPosition(record.position.Index); position != record.position {
					err = errors.Join(err, fmt.Errorf("%s lacks record %d of %s", name, record.position.Index, group))
				}
			}
		}
	}
	return err
}

// requireRecovery waits for the end of the faults, and checks the nodes, the settings, the records and new commits.
func (o *operatorTrial) requireRecovery() {
	o.Helper()
	o.RunUntil(o.faultsEndAt)
	o.waitUntil("all nodes are ready", o.checkReadiness)
	for _, configured := range o.confirmed.Topology.Deployment.Nodes {
		installed := o.Cluster.FindProcess(topology.NodeID(configured.Name)).GetNode().Settings().Topology.Deployment
		differences, err := installed.ListDifferences(o.confirmed.Topology.Deployment)
		if err != nil || len(differences) > 0 {
			o.Errorf("%s differs from the confirmed settings: %v (error: %v)", configured.Name, differences, err)
		}
	}
	o.apply(func(d *config.Deployment) { d.Budget.CapDollars++ })
	o.waitUntil("every replica has the confirmed records", o.checkRecords)
	for _, group := range o.confirmed.ListGroups() {
		log := getAuditLog(o.Cluster.FindProcess(group.Voters[0]), group.ID)
		before, err := log.ReadEnding()
		require.NoError(o, err)
		o.waitUntil(group.String()+" commits", func() error {
			after, err := getAuditLog(o.Cluster.FindProcess(group.Voters[0]), group.ID).ReadEnding()
			if err == nil && after.GetLastIndex() < before.GetLastIndex()+2 {
				err = fmt.Errorf("its log ends at record %d", after.GetLastIndex())
			}
			return err
		})
	}
	for _, exit := range o.Cluster.ListExits() {
		o.Errorf("%s exited: %v", exit.Process, exit.Err)
	}
}
