package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/restoredrill"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/link"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/storage/archive"
	"kiwara.example/steer/internal/storage/replica"
)

// beginReplacement applies the replacement of oldName, and does not start newName.
func (o *operatorTrial) beginReplacement(oldName, newName topology.NodeID) {
	o.Helper()
	o.apply(func(d *config.Deployment) { findConfigured(d, oldName).Name = string(newName) })
	o.runFor(5 * clock.Second)
}

func (o *operatorTrial) replaceNode(oldName, newName topology.NodeID) {
	o.Helper()
	o.beginReplacement(oldName, newName)
	o.startNode(newName)
	o.waitUntil("the removal is complete", func() error {
		if leader := o.findLedgerLeader(); leader == nil || len(leader.Settings().ListDepartingNodes()) > 0 {
			return errors.New("it is pending")
		}
		return nil
	})
}

func TestRestartsDuringAReplacementStopNoGroup(t *testing.T) {
	for _, nodeRole := range []config.Role{config.RoleController, config.RoleLedger} {
		for _, restartedCount := range []int{1, 3} {
			t.Run(fmt.Sprint(nodeRole, "/", restartedCount), func(t *testing.T) {
				t.Parallel()
				o := startOperatorTrial(t, 3)
				processes := o.Cluster.ListProcesses(nodeRole)
				o.beginReplacement(processes[2].ID, newNodeName)
				o.recordCommits()
				cluster.InjectEach(processes[:restartedCount], (*cluster.Process).Kill)()
				o.runFor(5 * clock.Second)
				steps := []func(){func() { o.apply(func(d *config.Deployment) { d.Budget.CapDollars++ }) }, func() { o.startNode(newNodeName) }}
				if restartedCount == len(processes) {
					// Two of the disks may be old, and the new node the only one that knows of its promotion.
					if leader := o.Cluster.FindLeader(nodeRole, 0); leader != nil {
						t.Errorf("%s leads before the new node has answered", leader)
					}
					slices.Reverse(steps)
				}
				for _, step := range steps {
					step()
				}
				o.requireRecovery()
				o.finish()
			})
		}
	}
}

func TestDepartingNodeOnlyReplicatesAndIsThenRevoked(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	old := o.Cluster.FindProcess("ledger-3")
	o.beginReplacement(old.ID, newNodeName)
	listAccepting := func() (names []topology.NodeID) {
		for _, p := range o.Cluster.ListProcesses() {
			if p != old && p.GetNode().GetPeers().FindPeer(old.ID) != nil {
				names = append(names, p.ID)
			}
		}
		return names
	}
	old.GetNode().Send("ledger-1", &message.Freeze{ChangedAtMs: int64(o.topology.Windows.Origin + o.Cluster.Now()), Author: "ana", Reason: "test"})
	o.runFor(2 * clock.Second)
	if names := listAccepting(); !slices.Equal(names, []topology.NodeID{"ledger-1", "ledger-2"}) {
		t.Errorf("%v accept the departing ledger, expected the other ledgers", names)
	}
	if freeze := o.Cluster.FindProcess("ledger-1").GetNode().GetStatus().GetFreeze(); freeze != nil {
		t.Errorf("ledger-1 took the order %v from the departing ledger", freeze)
	}
	o.startNode(newNodeName)
	o.requireRecovery()
	// The node's file still lists the removed ledger.
	o.Cluster.FindProcess("controller-1").Kill()()
	o.runFor(5 * clock.Second)
	if names := listAccepting(); len(names) > 0 {
		t.Errorf("%v accept the removed ledger", names)
	}
}

func TestReaddedLedgerStartsOnItsDirectory(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 5)
	p := o.Cluster.FindProcess("ledger-5")
	configured := o.topology.FindNode(p.ID).Node
	o.apply(func(d *config.Deployment) { removeConfigured(d, p.ID) })
	o.requireRecovery()
	start := o.stopNode(p)
	o.apply(func(d *config.Deployment) { d.Nodes = append(d.Nodes, configured) })
	start()
	o.requireRecovery()
}

func TestNodeThatMissedTheReplacementOfAllLedgersRejoinsWithTheCurrentFile(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	stale := o.Cluster.FindProcess("controller-3")
	o.stopNode(stale)
	for _, old := range o.Cluster.ListProcesses(config.RoleLedger) {
		o.replaceNode(old.ID, old.ID+"-successor")
		o.stopNode(old)
	}
	o.startNode(stale.ID)
	o.Cluster.FindProcess(stale.ID).KillWithDisk(stale.GetDisk())()
	o.requireRecovery()
}

func TestRegionStartsOnceADeadControllerIsReplaced(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 5)
	o.stopNode(o.Cluster.FindProcess("controller-5"))
	o.apply(addRegion)
	o.runFor(5 * clock.Second)
	o.replaceNode("controller-5", newNodeName)
	o.requireRecovery()
}

func TestRegionStartsThoughTheFirstReplacementOfADeadControllerNeverDoes(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	o.stopNode(o.Cluster.FindProcess("controller-3"))
	o.apply(addRegion)
	o.runFor(5 * clock.Second)
	o.beginReplacement("controller-3", "controller-4")
	o.replaceNode("controller-4", "controller-5")
	o.requireRecovery()
}

func TestRestartedEdgesFindALeaderOutsideThePlacement(t *testing.T) {
	t.Parallel()
	tr, watch := startStorageTrial(t, "60s")
	// None of the added controllers starts, so the shards cannot leave their first replicas.
	tr.editDeployment(func(d *config.Deployment) {
		for number := range 200 {
			d.Nodes = append(d.Nodes, config.Node{Name: fmt.Sprint("new-", number), Role: config.RoleController, Site: fmt.Sprint(number)})
		}
	})
	for _, p := range tr.Cluster.ListProcesses(config.RoleController) {
		if shards := p.GetNode().Settings().Topology.FindNode(p.ID).ShardIDs; len(shards) > 0 {
			t.Fatalf("the placement still has the shards %v on %s", shards, p)
		}
	}
	cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleEdge), (*cluster.Process).Kill)()
	if count := watch.countIssuingShards(tr); count != len(tr.topology.Shards) {
		t.Errorf("%d of %d shards issue", count, len(tr.topology.Shards))
	}
}

func TestOutdatedFileDoesNotReadmitARemovedLedger(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	removed := o.Cluster.FindProcess("ledger-3")
	o.replaceNode(removed.ID, newNodeName)
	o.requireRecovery()
	o.stopNode(o.Cluster.FindProcess("ledger-1"))
	o.stopNode(o.Cluster.FindProcess("ledger-2"))
	// The edge's file still lists the removed ledger, and no majority of the others confirms its settings.
	edge := o.Cluster.FindProcess("edge-1")
	edge.Kill()()
	o.runFor(5 * clock.Second)
	version := edge.GetNode().Settings().Version
	forged := proto.CloneOf(edge.GetNode().Settings().GetMessage())
	forged.Version++
	edge.Submit(cluster.CallFunc(func(_ clock.Millis, n *node.Node) { n.Receive(removed.ID, link.Envelope{Payload: forged}) }))
	o.runFor(clock.Second)
	if edge.GetNode().GetPeers().FindPeer(removed.ID) != nil || edge.GetNode().Settings().Version != version {
		t.Errorf("the edge accepts the removed ledger, and has version %d, expected %d", edge.GetNode().Settings().Version, version)
	}
}

// addControllersUntil adds one controller after another, until isDone returns true.
func (o *operatorTrial) addControllersUntil(isDone func() bool) {
	for number := 0; !isDone(); number++ {
		name := fmt.Sprint("new-", number)
		o.apply(func(d *config.Deployment) {
			d.Nodes = append(d.Nodes, config.Node{Name: name, Role: config.RoleController, Site: d.Nodes[number%3].Site})
		})
		o.startNode(topology.NodeID(name))
		o.runFor(10 * clock.Second)
	}
}

// restartTwoReplicas stops deadNames, restarts a majority of shard 0, and reports whether that has a leader 10 s later.
func (o *operatorTrial) restartTwoReplicas(deadNames []topology.NodeID) bool {
	for _, name := range deadNames {
		o.stopNode(o.Cluster.FindProcess(name))
	}
	for _, name := range o.confirmed.Topology.Shards[0].Replicas[:2] {
		o.Cluster.FindProcess(name).Kill()()
	}
	o.runFor(10 * clock.Second)
	return o.Cluster.FindLeader(config.RoleController, 0) != nil
}

func TestShardRecoversThoughControllersThatNeverHostedItAreDead(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	var hosts, others []topology.NodeID
	o.addControllersUntil(func() bool {
		hosts = append(hosts, o.confirmed.Topology.Shards[0].Replicas...)
		others = slices.DeleteFunc(slices.Clone(o.confirmed.Topology.ListNodes(config.RoleController)), func(id topology.NodeID) bool { return slices.Contains(hosts, id) })
		return len(others) == 2
	})
	if !o.restartTwoReplicas(others) {
		t.Errorf("shard 0 has no leader while %v are dead", others)
	}
}

func TestShardWaitsForDeadFormerHostsUntilTheyStartOnEmptyDisks(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	// The ledgers do not learn that the moves are complete while shard 0 has a leader.
	dropsStatuses := true
	o.Cluster.AddInterceptor(func(m *cluster.Message) {
		_, isStatus := m.Payload.(*message.NodeStatus)
		m.IsLost = m.IsLost || dropsStatuses && isStatus && m.From.Role == config.RoleController
	})
	former := o.addControllersUntilTwoHostsLeave()
	file := o.confirmed.Topology.Deployment
	starts := []func(){o.stopNode(o.Cluster.FindProcess(former[0])), o.stopNode(o.Cluster.FindProcess(former[1]))}
	if o.restartTwoReplicas(nil) {
		t.Fatalf("shard 0 has recovered without %v, which may be its voters", former[:2])
	}
	dropsStatuses = false
	for _, name := range former[:2] {
		o.apply(func(d *config.Deployment) { removeConfigured(d, name) })
		o.runFor(10 * clock.Second)
	}
	for index, start := range starts {
		if o.Cluster.FindLeader(config.RoleController, 0) != nil {
			t.Fatalf("shard 0 has recovered after the removal of %v, which may be its voters", former[index:2])
		}
		replacement := o.Cluster.FindProcess(former[index])
		replacement.SetDeployment(file)
		start()
		replacement.KillWithDisk(disk.New())()
		o.runFor(10 * clock.Second)
	}
	if o.Cluster.FindLeader(config.RoleController, 0) == nil {
		t.Errorf("shard 0 has no leader after the start of %v", former[:2])
	}
}

// addControllersUntilTwoHostsLeave returns the controllers that shard 0 has left.
func (o *operatorTrial) addControllersUntilTwoHostsLeave() (former []topology.NodeID) {
	var hosts []topology.NodeID
	o.addControllersUntil(func() bool {
		replicas := o.confirmed.Topology.Shards[0].Replicas
		hosts = slices.Compact(slices.Sorted(slices.Values(slices.Concat(hosts, replicas))))
		former = slices.DeleteFunc(slices.Clone(hosts), func(id topology.NodeID) bool { return slices.Contains(replicas, id) })
		return len(former) >= 2
	})
	return former
}

func TestShardRecoversThoughTheHostsOfItsCompletedMovesAreDead(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	if former := o.addControllersUntilTwoHostsLeave(); !o.restartTwoReplicas(former) {
		t.Errorf("shard 0 has no leader while %v are dead", former)
	}
}

// A voter with the earlier placement could move the shard back, to a host that no recovery waits for.
func TestVoterWithAnOldPlacementAddsNoHostThatTheSettingsOmit(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 5)
	reduced := *o.topology.Deployment
	reduced.ReplicaCount = 3
	placement := topology.New(&reduced).Shards[0].Replicas
	outdated := o.Cluster.FindProcess(placement[2])
	rollBack := copyDisks([]*cluster.Process{outdated})
	isCutOff := true
	o.Cluster.AddInterceptor(func(m *cluster.Message) {
		_, isSettings := m.Payload.(*message.Settings)
		m.IsLost = m.IsLost || isCutOff && isSettings && m.To == outdated
	})
	requireMemberCounts := func(expectedPossibleCount int) {
		t.Helper()
		o.runFor(15 * clock.Second)
		status := outdated.GetHost().ListStatus()[0]
		members, possible := slices.Concat(status.Voters, status.Learners), o.findLedgerLeader().Settings().ListPossibleVoters()[0]
		if len(members) != len(placement) || len(possible) != expectedPossibleCount {
			t.Fatalf("shard 0 has the members %v of %v, expected %d of %d", members, possible, len(placement), expectedPossibleCount)
		}
	}
	outdated.GetHost().Resign(0)
	o.apply(func(d *config.Deployment) { d.ReplicaCount = reduced.ReplicaCount })
	requireMemberCounts(5)
	isCutOff = false
	requireMemberCounts(3)
	isCutOff = true
	rollBack()
	for _, name := range placement[:2] {
		o.Cluster.FindProcess(name).GetHost().Resign(0)
	}
	requireMemberCounts(3)
	if leader := o.Cluster.FindLeader(config.RoleController, 0); leader != outdated {
		t.Errorf("%v leads shard 0, expected %s", leader, outdated)
	}
	isCutOff = false
	o.apply(func(d *config.Deployment) { d.ReplicaCount = 5 })
	o.requireRecovery()
}

func TestFormerHostsWithOldSettingsWaitForTheControllersOfTheirFile(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	oldDisks := map[topology.NodeID]*disk.Disk{}
	for _, p := range o.Cluster.ListProcesses(config.RoleController) {
		oldDisks[p.ID] = p.GetDisk().Copy()
	}
	o.addControllersUntil(func() bool {
		return len(slices.DeleteFunc(slices.Clone(o.confirmed.Topology.Shards[0].Replicas), func(id topology.NodeID) bool { return oldDisks[id] != nil })) >= 2
	})
	for _, p := range o.Cluster.ListProcesses(config.RoleController, config.RoleLedger) {
		if oldDisks[p.ID] == nil {
			o.stopNode(p)
		} else {
			p.SetDeployment(o.confirmed.Topology.Deployment)
			p.KillWithDisk(oldDisks[p.ID])()
		}
	}
	o.runFor(10 * clock.Second)
	if leader := o.Cluster.FindLeader(config.RoleController, 0); leader != nil {
		t.Errorf("%s leads shard 0 from a log that precedes its move to %v", leader, o.confirmed.Topology.Shards[0].Replicas)
	}
}

// moveShardMajority adds controllers until two of them host each shard. It returns all added ones, and a function that restarts the
// others on their disks and deployment files from before the move.
func (o *operatorTrial) moveShardMajority() (added []*cluster.Process, rollBack func()) {
	original := o.Cluster.ListProcesses(config.RoleController)
	rollBack = copyDisks(original)
	o.addControllersUntil(func() bool {
		added = slices.DeleteFunc(o.Cluster.ListProcesses(config.RoleController), func(p *cluster.Process) bool { return slices.Contains(original, p) })
		return !slices.ContainsFunc(o.confirmed.Topology.Shards, func(shard topology.Shard) bool {
			return sliceutil.CountMatches(added, func(p *cluster.Process) bool { return slices.Contains(shard.Replicas, p.ID) }) < 2
		})
	})
	o.recordCommits()
	return added, rollBack
}

func TestFormerHostsOnOldDisksWaitForRemovedVoters(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	added, rollBack := o.moveShardMajority()
	file := o.confirmed.Topology.Deployment
	startAdded := cluster.InjectEach(added, o.stopNode)
	o.runFor(10 * clock.Second)
	for _, p := range added {
		o.apply(func(d *config.Deployment) { removeConfigured(d, p.ID) })
	}
	for _, p := range o.Cluster.ListProcesses(config.RoleController) {
		p.SetDeployment(file)
	}
	rollBack()
	o.runFor(10 * clock.Second)
	if leader := o.Cluster.FindLeader(config.RoleController, 0); leader != nil {
		t.Fatalf("%s leads shard 0 from a log that precedes its move to %v", leader, added)
	}
	startAdded()
	o.requireRecovery()
}

func TestFormerHostsWithOldSettingsAndOldFilesKeepTheLogOfRunningVoters(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	added, rollBack := o.moveShardMajority()
	startLedgers := cluster.InjectEach(o.Cluster.ListProcesses(config.RoleLedger), o.stopNode)
	rollBack()
	o.runFor(10 * clock.Second)
	if leader := o.Cluster.FindLeader(config.RoleController, 0); !slices.Contains(added, leader) {
		t.Fatalf("the leader of shard 0 is %v, expected one of %v", leader, added)
	}
	startLedgers()
	o.requireRecovery()
}

func (o *operatorTrial) requireNoLeaderOnBootstrapDisks(processes []*cluster.Process) {
	o.Helper()
	for _, p := range processes {
		initial := disk.New()
		require.NoError(o, node.Bootstrap(o.topology.Deployment, p.ID, initial, cluster.DataDirectory))
		p.KillWithDisk(initial)()
	}
	o.runFor(10 * clock.Second)
	if leader := o.Cluster.FindLeader(config.RoleController, 0); leader != nil {
		o.Fatalf("%s leads shard 0 from an empty log", leader)
	}
}

func TestFormerHostsOnBootstrapDisksWaitForTheirSuccessors(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	original := o.Cluster.ListProcesses(config.RoleController)
	added, _ := o.moveShardMajority()
	start := cluster.InjectEach(slices.Concat(added, o.Cluster.ListProcesses(config.RoleLedger)), o.stopNode)
	o.requireNoLeaderOnBootstrapDisks(original)
	start()
	o.requireRecovery()
}

func TestFormerHostsOnBootstrapDisksWaitForRemovedVoters(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	original := o.Cluster.ListProcesses(config.RoleController)
	added, _ := o.moveShardMajority()
	start := cluster.InjectEach(added, o.stopNode)
	o.runFor(10 * clock.Second)
	for _, p := range added {
		o.apply(func(d *config.Deployment) { removeConfigured(d, p.ID) })
	}
	o.requireNoLeaderOnBootstrapDisks(original)
	start()
	o.requireRecovery()
}

// restartOutdatedLedgers adds two ledgers while ledger-3 is down, and stops them. It then starts ledger-3, and the other two on
// empty disks, while deadProcesses are stopped too. It returns an error if those three elect a leader.
func (o *operatorTrial) restartOutdatedLedgers(hasCurrentFile bool, deadProcesses ...*cluster.Process) (startAdded func(), err error) {
	original := o.Cluster.ListProcesses(config.RoleLedger)
	startOutdated := o.stopNode(original[2])
	var added []*cluster.Process
	for _, name := range []topology.NodeID{"ledger-4", "ledger-5"} {
		o.apply(func(d *config.Deployment) {
			d.Nodes = append(d.Nodes, config.Node{Name: string(name), Role: config.RoleLedger})
		})
		o.startNode(name)
		o.runFor(10 * clock.Second)
		added = append(added, o.Cluster.FindProcess(name))
	}
	o.recordCommits()
	startAdded = cluster.InjectEach(slices.Concat(added, deadProcesses), o.stopNode)
	for _, p := range original {
		if hasCurrentFile {
			p.SetDeployment(o.confirmed.Topology.Deployment)
		}
	}
	cluster.InjectEach(original[:2], func(p *cluster.Process) func() { return p.KillWithDisk(disk.New()) })()
	startOutdated()
	o.runFor(10 * clock.Second)
	if leader := o.Cluster.FindLeader(config.RoleLedger, 0); leader != nil {
		err = fmt.Errorf("%s leads from a log that precedes the addition of %v", leader, added)
	}
	return startAdded, err
}

func TestOutdatedLedgerWaitsForTheLedgersOfItsFile(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	startAdded, err := o.restartOutdatedLedgers(true)
	require.NoError(t, err)
	startAdded()
	o.requireRecovery()
}

// No disk or file of the three ledgers names the added ones.
func TestOutdatedLedgerWithAnOutdatedFileWaitsForAddedLedgers(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	startAdded, err := o.restartOutdatedLedgers(false)
	require.NoError(t, err)
	startAdded()
	o.requireRecovery()
}

func (o *operatorTrial) listNonLedgers() []*cluster.Process {
	return slices.DeleteFunc(o.Cluster.ListProcesses(), func(p *cluster.Process) bool { return p.Role == config.RoleLedger })
}

func TestOutdatedLedgerLearnsOfAddedLedgersFromAnyOneNode(t *testing.T) {
	for _, name := range []topology.NodeID{"edge-1", "aggregator-1", "controller-1", "pop-agent-1"} {
		t.Run(string(name), func(t *testing.T) {
			t.Parallel()
			o := startOperatorTrial(t, 3)
			start, err := o.restartOutdatedLedgers(false, slices.DeleteFunc(o.listNonLedgers(), func(p *cluster.Process) bool { return p.ID == name })...)
			require.NoError(t, err)
			start()
			o.requireRecovery()
		})
	}
}

func TestOutdatedLedgerWaitsForAddedLedgersThoughNoOtherNodeRuns(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	start, err := o.restartOutdatedLedgers(false, o.listNonLedgers()...)
	require.NoError(t, err)
	start()
	o.requireRecovery()
}

// A majority of the controllers misses the addition, so it would let the original ledgers recover alone.
func TestLedgerAddsNoVoterBeforeAMajorityOfTheControllersHasIt(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	start := cluster.InjectEach(o.Cluster.ListProcesses(config.RoleController)[:2], o.stopNode)
	o.beginReplacement("ledger-3", newNodeName)
	o.startNode(newNodeName)
	o.runFor(15 * clock.Second)
	if status := o.Cluster.FindLeader(config.RoleLedger, 0).GetHost().ListStatus()[0]; slices.Contains(status.Voters, newNodeName) {
		t.Fatalf("the ledger has the voters %v", status.Voters)
	}
	start()
	o.requireRecovery()
}

// No other role answers the removed ledgers, and they probe ledger-1 before it knows of their removal.
func TestRemovedLedgersDoNotContinueTheLogOfAnOutdatedOne(t *testing.T) {
	for _, delay := range []clock.Millis{0, 6 * clock.Second} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			t.Parallel()
			o := startOperatorTrial(t, 3)
			original := o.Cluster.ListProcesses(config.RoleLedger)
			rollBack := copyDisks(original[1:])
			startOutdated := o.stopNode(original[0])
			startSuccessors := cluster.InjectEach(o.replaceLedgers(original[1:]), o.stopNode)
			rollBack()
			o.runFor(delay)
			startOutdated()
			o.runFor(10 * clock.Second)
			require.NoError(t, checkRecovering(original))
			cluster.InjectEach(original[1:], o.stopNode)
			startSuccessors()
			o.requireRecovery()
		})
	}
}

// No node of the later settings answers any voter of the old log.
func TestRemovedLedgersDoNotContinueALogWithoutACurrentVoter(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	original := o.Cluster.ListProcesses(config.RoleLedger)
	rollBack := copyDisks(original)
	o.replaceLedgers(original)
	rollBack()
	o.runFor(10 * clock.Second)
	require.NoError(t, checkRecovering(original))
}

func (o *operatorTrial) replaceLedgers(ledgers []*cluster.Process) (successors []*cluster.Process) {
	for _, p := range ledgers {
		o.replaceNode(p.ID, "new-"+p.ID)
		successors = append(successors, o.Cluster.FindProcess("new-"+p.ID))
	}
	o.runFor(5 * clock.Second)
	o.recordCommits()
	return successors
}

func checkRecovering(outdated []*cluster.Process) error {
	for _, p := range outdated {
		if !p.GetHost().IsRecovering() {
			return fmt.Errorf("%s has recovered from a log that precedes the replacement of its voters", p)
		}
	}
	return nil
}

func TestRestartedLedgersWaitOnlyForAMajorityOfTheControllers(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	requireLeaderAfterRestart := func(timeout clock.Millis) {
		t.Helper()
		cluster.InjectEach(o.Cluster.ListProcesses(config.RoleLedger), (*cluster.Process).Kill)()
		startedAt := o.Cluster.Now()
		for o.findLedgerLeader() == nil {
			if o.runFor(10); o.Cluster.Now()-startedAt > timeout {
				t.Fatalf("the ledger has no leader %d ms after its restart", timeout)
			}
		}
		t.Logf("the ledger has a leader after %d ms", o.Cluster.Now()-startedAt)
	}
	requireLeaderAfterRestart(1500)
	witnesses := o.Cluster.ListProcesses(config.RoleController)[:2]
	start := cluster.InjectEach(slices.DeleteFunc(o.listNonLedgers(), func(p *cluster.Process) bool { return slices.Contains(witnesses, p) }), o.stopNode)
	requireLeaderAfterRestart(3500)
	// Controllers without settings count once all of them answer.
	cluster.InjectEach(o.Cluster.ListProcesses(config.RoleLedger), (*cluster.Process).Kill)()
	cluster.InjectEach(witnesses, func(p *cluster.Process) func() { return p.KillWithDisk(disk.New()) })()
	o.runFor(10 * clock.Second)
	if reason := o.Cluster.FindProcess("ledger-1").GetNode().GetStatus().UnreadyReason; !strings.Contains(reason, "waits for [controller-3]") {
		t.Fatalf("ledger-1 is unready because %q, expected it to wait for controller-3", reason)
	}
	o.Cluster.FindProcess("controller-3").KillWithDisk(disk.New())()
	start()
	requireLeaderAfterRestart(3500)
}

func TestOldDiskOfAFormerSoleVoterDoesNotContinueItsLog(t *testing.T) {
	for _, nodeRole := range []config.Role{config.RoleController, config.RoleLedger} {
		t.Run(string(nodeRole), func(t *testing.T) {
			t.Parallel()
			o := startOperatorTrial(t, 1)
			first := o.Cluster.FindLeader(nodeRole, 0)
			rollBack := copyDisks([]*cluster.Process{first})
			var added []*cluster.Process
			for _, name := range []topology.NodeID{"new-1", "new-2"} {
				o.apply(func(d *config.Deployment) {
					d.Nodes = append(d.Nodes, config.Node{Name: string(name), Role: nodeRole})
					if nodeRole == config.RoleController {
						d.ReplicaCount++
					}
				})
				o.startNode(name)
				o.runFor(10 * clock.Second)
				added = append(added, o.Cluster.FindProcess(name))
			}
			o.recordCommits()
			resumeAdded := cluster.InjectEach(added, (*cluster.Process).Pause)
			rollBack()
			o.runFor(10 * clock.Second)
			if !first.GetHost().IsRecovering() {
				t.Fatalf("%s has recovered from a log that precedes the addition of %v", first, added)
			}
			resumeAdded()
			o.requireRecovery()
		})
	}
}

func TestBackupOfAFormerHostDoesNotCoverTheShard(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 3)
	o.addControllersUntilTwoHostsLeave()
	controllers := o.Cluster.ListProcesses(config.RoleController)
	others := slices.DeleteFunc(slices.Clone(controllers), func(p *cluster.Process) bool {
		return slices.Contains(o.confirmed.Topology.Shards[0].Replicas, p.ID)
	})
	if _, err := restoredrill.BackUp(others).RestoreWithFile(o.Cluster, controllers, o.confirmed.Topology); !errors.Is(err, replica.ErrMissingGroup) {
		t.Fatalf("a restore without a replica of shard 0 gives the error %v, expected %v", err, replica.ErrMissingGroup)
	}
	_, err := restoredrill.BackUp(controllers).RestoreWithFile(o.Cluster, controllers, o.confirmed.Topology)
	require.NoError(t, err)
}

func TestControllerWithoutShardsIsVerifiedAndBackedUp(t *testing.T) {
	t.Parallel()
	o := startOperatorTrial(t, 1)
	var idle *cluster.Process
	o.addControllersUntil(func() bool {
		idle = o.Cluster.ListProcesses(config.RoleController)[len(o.Cluster.ListProcesses(config.RoleController))-1]
		return len(o.confirmed.Topology.FindNode(idle.ID).ShardIDs) == 0 && strings.HasPrefix(string(idle.ID), "new-")
	})
	directory := archive.Directory{FileSystem: idle.GetDisk(), Path: cluster.DataDirectory}
	_, verifyErr := directory.Verify()
	_, pruneErr := directory.Prune(0)
	_, backupErr := directory.BackUp(archive.Directory{FileSystem: disk.New(), Path: "backup"})
	require.NoError(t, errors.Join(verifyErr, pruneErr, backupErr))
	controllers := o.Cluster.ListProcesses(config.RoleController)
	if _, err := restoredrill.BackUp([]*cluster.Process{idle}).RestoreWithFile(o.Cluster, controllers, o.confirmed.Topology); !errors.Is(err, replica.ErrMissingGroup) {
		t.Fatalf("a restore from only that backup gives the error %v, expected %v", err, replica.ErrMissingGroup)
	}
	_, err := restoredrill.BackUp(controllers).RestoreWithFile(o.Cluster, controllers, o.confirmed.Topology)
	require.NoError(t, err)
}

// Two departing voters start on disks from before their removal, and no other role answers them.
func TestTwoDepartingLedgersRecoverAfterARestartOfAll(t *testing.T) {
	for _, hasOldDisks := range []bool{false, true} {
		t.Run(fmt.Sprint(hasOldDisks), func(t *testing.T) {
			t.Parallel()
			o := startOperatorTrial(t, 5)
			ledgers := o.Cluster.ListProcesses(config.RoleLedger)
			rollBack := copyDisks(ledgers[3:])
			o.beginReplacement(ledgers[3].ID, "new-1")
			o.beginReplacement(ledgers[4].ID, "new-2")
			if departing := o.findLedgerLeader().Settings().ListDepartingNodes(); len(departing) != 2 {
				t.Fatalf("the departing nodes are %v, expected 2", departing)
			}
			o.recordCommits()
			start := cluster.InjectEach(ledgers[:3], o.stopNode)
			if hasOldDisks {
				rollBack()
			} else {
				cluster.InjectEach(ledgers[3:], (*cluster.Process).Kill)()
			}
			o.runFor(5 * clock.Second)
			start()
			o.startNode("new-1")
			o.startNode("new-2")
			o.requireRecovery()
		})
	}
}
