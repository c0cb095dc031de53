package node_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/restoredrill"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/storage/durable"
)

func (tr *trial) getLedger() *ledger.Ledger {
	return tr.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Core().(*ledger.Ledger)
}

// copyDisks returns a function that restarts processes on their disks of now.
func copyDisks(processes []*cluster.Process) (rollBack func()) {
	oldDisks := map[*cluster.Process]*disk.Disk{}
	for _, p := range processes {
		oldDisks[p] = p.GetDisk().Copy()
	}
	return func() {
		cluster.InjectEach(processes, func(p *cluster.Process) func() { return p.KillWithDisk(oldDisks[p]) })()
	}
}

func (tr *trial) backUp(processes []*cluster.Process) (restore func()) {
	backups := restoredrill.BackUp(processes)
	return func() {
		start, err := backups.Restore(tr.Cluster, processes)
		require.NoError(tr, err)
		start()
	}
}

func (tr *trial) repeatResume(duration clock.Millis, check func()) {
	for until := tr.Cluster.Now() + duration; tr.Cluster.Now() < until; {
		restoredrill.Resume(tr.Cluster)
		tr.runFor(100)
		check()
	}
}

func TestConfirmedSettingsSurviveTheLossOfTheLedgersLog(t *testing.T) {
	for name, prepareLoss := range map[string]func(*trial, []*cluster.Process) func(){
		"restore":  (*trial).backUp,
		"rollback": func(_ *trial, ledgers []*cluster.Process) func() { return copyDisks(ledgers) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tr, _ := startStorageTrial(t, "3m")
			loseLog := prepareLoss(tr, tr.Cluster.ListProcesses(config.RoleLedger))
			tr.addOverride(newLimit(730), clock.Hour)
			tr.editDeployment(func(d *config.Deployment) {
				d.Budget.CapDollars *= 0.9
				d.Budget.Realignments = []config.Realignment{{At: tr.topology.Windows.Origin.Time().Add(100 * time.Second)}}
				d.DeviceClasses = append(d.DeviceClasses, config.DeviceClass{Name: "tablet-2", MaxKbps: 4500})
			})
			confirmed := tr.getLedger().GetHistory().GetCurrent()
			tr.RunUntil(110 * clock.Second)
			loseLog()
			requireConfirmed := func(holder string, actual *settings.Settings) {
				differences, err := actual.Topology.Deployment.ListDifferences(confirmed.Topology.Deployment)
				require.NoError(t, err)
				if len(differences) > 0 || len(actual.Overrides) != 1 {
					t.Fatalf("at %d ms, %s has the overrides %v, and differs from the confirmed version in %v", tr.Cluster.Now(), holder, actual.Overrides, differences)
				}
			}
			edge := tr.Cluster.ListProcesses(config.RoleEdge)[0]
			tr.repeatResume(8*clock.Second, func() { requireConfirmed("an edge", edge.GetNode().Settings()) })
			for _, p := range tr.Cluster.ListProcesses() {
				requireConfirmed(p.String(), p.GetNode().Settings())
			}
			requireConfirmed("the ledger's log", tr.getLedger().GetHistory().GetCurrent())
			require.NoError(t, tr.getLedger().RequireRunning(tr.topology.Windows.Origin+tr.Cluster.Now()))
		})
	}
}

func TestLedgerDoesNotCountAsRunningBeforeItFindsARollback(t *testing.T) {
	t.Parallel()
	tr, _ := startStorageTrial(t, "1m")
	rollBack := copyDisks(tr.Cluster.ListProcesses(config.RoleLedger))
	tr.runFor(6 * clock.Second)
	rollBack()
	for range 500 {
		tr.runFor(10)
		if tr.Cluster.FindLeader(config.RoleLedger, 0) != nil && tr.getLedger().RequireRunning(tr.topology.Windows.Origin+tr.Cluster.Now()) == nil {
			t.Fatalf("at %d ms, the rolled-back ledger counts as running", tr.Cluster.Now())
		}
	}
	if tr.getLedger().GetHalt() == nil {
		t.Error("the ledger has not halted")
	}
}

func TestRestartedEdgesStillShowARollbackOfTheControllers(t *testing.T) {
	t.Parallel()
	tr, watch := startStorageTrial(t, "2m")
	rollBack := copyDisks(tr.Cluster.ListProcesses(config.RoleController))
	tr.runFor(30 * clock.Second)
	cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleEdge), (*cluster.Process).Kill)()
	rollBack()
	if count := watch.countIssuingShards(tr); count > 0 {
		t.Fatalf("%d rolled-back shards issue, expected all to be halted", count)
	}
	tr.repeatResume(3*clock.Second, func() {})
	if count := watch.countIssuingShards(tr); count != len(tr.topology.Shards) {
		t.Errorf("after the resume, %d of %d shards issue", count, len(tr.topology.Shards))
	}
	result, err := tr.Finish()
	require.NoError(t, err)
	if result.Violations[checker.Sequence]+result.Violations[checker.Fencing] > 0 {
		t.Error(result.ViolationExamples)
	}
}

func TestFreezeSpreadsAfterAnOrderFromAFastClock(t *testing.T) {
	t.Parallel()
	tr, _ := startStorageTrial(t, "1m")
	edges := tr.Cluster.ListProcesses(config.RoleEdge)
	edges[0].GetNode().SetFreeze(newFreezeOrder(tr.topology.Windows.Origin+2*clock.Hour, true, "outranks an order from a fast clock"))
	tr.runFor(deliveryDuration)
	if slices.ContainsFunc(edges, func(edge *cluster.Process) bool { return !edge.GetNode().GetFreeze().GetFrozen() }) {
		t.Error("an edge is not frozen")
	}
}

func TestLedgerPassesOnAFreezeThatOnlyAnotherRegionHas(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, smallWorld, engine.Options{})
	edges := tr.Cluster.ListProcesses(config.RoleEdge)
	edges[0].GetNode().SetFreeze(newFreezeOrder(tr.topology.Windows.Origin+tr.Cluster.Now(), true, "reached one edge"))
	tr.runFor(deliveryDuration)
	for _, p := range tr.Cluster.ListProcesses(config.RoleEdge, config.RoleLedger) {
		if !p.GetNode().GetFreeze().GetFrozen() {
			t.Errorf("%s is not frozen", p)
		}
	}
}

func TestConfirmedEntriesKeepTheirIndicesIfTheFileOfARestoreAppendsOthers(t *testing.T) {
	appendISPs := func(names ...string) func(*config.Deployment) {
		return func(d *config.Deployment) { d.ISPs = append(d.ISPs, names...) }
	}
	appendRegions := func(names ...string) func(*config.Deployment) {
		return func(d *config.Deployment) {
			for _, name := range names {
				d.Regions = append(d.Regions, config.Region{Name: name, ShardCount: 1})
				d.Pops = append(d.Pops, config.Pop{Name: name, Provider: d.Providers[0].Name, Region: name, CapacityKbps: 100_000, Headroom: 10})
				findConfigured(d, "edge-1").Regions = append(findConfigured(d, "edge-1").Regions, name)
				findConfigured(d, "pop-agent-1").Pops = append(findConfigured(d, "pop-agent-1").Pops, name)
			}
		}
	}
	for name, c := range map[string]struct{ editSettings, editFile, editExpected func(*config.Deployment) }{
		"another ISP":   {appendISPs("x"), appendISPs("y"), appendISPs("x", "y")},
		"another order": {appendISPs("x"), appendISPs("y", "x"), appendISPs("x", "y")},
		"other regions": {appendRegions("x"), appendRegions("y", "z"), appendRegions("x", "y", "z")},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			o := startOperatorTrial(t, 3)
			buildEdited := func(edit func(*config.Deployment)) *config.Deployment {
				draft, err := settings.NewDraft(o.confirmed, 0, "ana", "test")
				require.NoError(t, err)
				edit(draft.Deployment)
				return draft.Deployment
			}
			file, expected := buildEdited(c.editFile), buildEdited(c.editExpected)
			ledgers := o.Cluster.ListProcesses(config.RoleLedger)
			backups := restoredrill.BackUp(ledgers)
			o.apply(c.editSettings)
			o.runFor(10 * clock.Second)
			start, err := backups.RestoreWithFile(o.Cluster, ledgers, topology.New(file))
			require.NoError(t, err)
			start()
			o.waitUntil("all nodes are ready, and nothing is halted", func() error {
				o.repeatResume(2*clock.Second, func() {})
				return errors.Join(o.checkReadiness(), o.checkHalts())
			})
			require.NoError(t, o.getLedger().RequireCurrentSettings(o.topology.Windows.Origin+o.Cluster.Now()))
			for _, p := range o.Cluster.ListProcesses() {
				installed := p.GetNode().Settings().Topology.Deployment
				require.NoError(t, errors.Join(installed.ValidateChange(expected), expected.ValidateChange(installed)))
			}
			for _, exit := range o.Cluster.ListExits() {
				if !slices.Contains(ledgers, exit.Process) || !errors.Is(exit.Err, node.ErrSettingsReset) {
					t.Errorf("%s exited: %v", exit.Process, exit.Err)
				}
			}
		})
	}
}

// runRestoreWithStoppedHolder loses a confirmed limit on every node but an aggregator, which is stopped during the restore and
// the resume. It then calls changeSettings, starts the aggregator, and returns an error for each node that lacks the limit.
func runRestoreWithStoppedHolder(t *testing.T, changeSettings func(*trial)) error {
	tr, _ := startStorageTrial(t, "5m")
	holder := tr.Cluster.ListProcesses(config.RoleAggregator)[0]
	ledgers := tr.Cluster.ListProcesses(config.RoleLedger)
	restore := tr.backUp(ledgers)
	startOthers := cluster.InjectEach(slices.DeleteFunc(tr.Cluster.ListProcesses(), func(p *cluster.Process) bool {
		return p == holder || p.Role == config.RoleLedger
	}), (*cluster.Process).Kill)
	tr.addOverride(newLimit(1100), clock.Hour)
	if count := len(holder.GetNode().Settings().Overrides); count != 1 {
		t.Fatalf("%s has %d overrides, expected 1", holder, count)
	}
	startHolder := holder.Kill()
	restore()
	startOthers()
	tr.repeatResume(150*clock.Second, func() {})
	now := tr.topology.Windows.Origin + tr.Cluster.Now()
	require.NoError(t, errors.Join(tr.getLedger().RequireRunning(now), tr.getLedger().RequireCurrentSettings(now)))
	changeSettings(tr)
	startHolder()
	tr.runFor(10 * clock.Second)
	var errs []error
	for _, p := range tr.Cluster.ListProcesses() {
		if !slices.ContainsFunc(p.GetNode().Settings().Overrides, func(o *settings.Override) bool { return o.Kind == settings.KindLimit }) {
			errs = append(errs, fmt.Errorf("%s lacks the confirmed limit", p))
		}
	}
	return errors.Join(errs...)
}

func TestSettingsOfAStoppedAggregatorSurviveARestore(t *testing.T) {
	t.Parallel()
	require.NoError(t, runRestoreWithStoppedHolder(t, func(*trial) {}))
}

func TestSettingsOfAStoppedAggregatorSurviveAChangeAfterARestore(t *testing.T) {
	t.Parallel()
	var tr *trial
	require.NoError(t, runRestoreWithStoppedHolder(t, func(running *trial) {
		tr = running
		tr.addOverride(newDrain("alpha-*"), clock.Hour)
	}))
	tr.requireResumeWithOverrides(2)
}

func (tr *trial) requireResumeWithOverrides(expectedCount int) {
	tr.Helper()
	tr.repeatResume(10*clock.Second, func() {})
	require.NoError(tr, tr.getLedger().RequireRunning(tr.topology.Windows.Origin+tr.Cluster.Now()))
	for _, p := range tr.Cluster.ListProcesses() {
		installed := p.GetNode().Settings()
		if installed.GetDigest() != tr.getLedger().GetHistory().GetCurrent().GetDigest() || len(installed.Overrides) != expectedCount {
			tr.Errorf("%s has version %d with the overrides %v, expected the ledger's with %d", p, installed.Version, installed.Overrides, expectedCount)
		}
	}
}

func TestSettingsSurviveAChangeBeforeTheLedgerFindsItsRollback(t *testing.T) {
	t.Parallel()
	tr, _ := startStorageTrial(t, "2m")
	rollBack := copyDisks(tr.Cluster.ListProcesses(config.RoleLedger))
	// The ledger recovers because its witnesses have missed the limit, and report no slice.
	isHidden := true
	tr.Cluster.AddInterceptor(func(m *cluster.Message) {
		_, isSettings := m.Payload.(*message.Settings)
		_, isRequest := m.Payload.(*message.SliceRequest)
		m.IsLost = m.IsLost || isHidden && (isRequest || isSettings && m.To.Role == config.RoleController)
	})
	tr.addOverride(newLimit(1100), clock.Hour)
	resumeOthers := cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleEdge, config.RoleAggregator, config.RolePopAgent), (*cluster.Process).Pause)
	rollBack()
	tr.runFor(6 * clock.Second)
	tr.addOverride(newDrain("alpha-*"), clock.Hour)
	isHidden = false
	resumeOthers()
	tr.runFor(10 * clock.Second)
	tr.requireResumeWithOverrides(2)
}

func TestSettingsOfNodesWithDamagedIdentitiesSurviveARestore(t *testing.T) {
	t.Parallel()
	require.NoError(t, restoreWithDamagedIdentities(t, func(*cluster.Process) {}))
}

// The settings file of a8c4d8d does not name the deployment.
func TestEarlierSettingsFilesOfNodesWithDamagedIdentitiesSurviveARestore(t *testing.T) {
	t.Parallel()
	require.NoError(t, restoreWithDamagedIdentities(t, func(p *cluster.Process) {
		require.NoError(t, durable.WriteMessage(p.GetDisk(), cluster.DataDirectory+"/settings.pb", p.GetNode().Settings().GetMessage()))
	}))
}

func TestUnidentifiedSettingsOfAMinorityAreSetAside(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, generationWorld, engine.Options{})
	p := tr.Cluster.FindProcess("edge-1")
	later := proto.CloneOf(p.GetNode().Settings().GetMessage())
	later.Revision.Rank++
	require.NoError(t, errors.Join(durable.WriteMessage(p.GetDisk(), cluster.DataDirectory+"/settings.pb", later), p.GetDisk().Remove(cluster.DataDirectory+"/identity.pb")))
	p.Kill()()
	tr.runFor(5 * clock.Second)
	setAside := &message.Settings{}
	require.NoError(t, durable.ReadMessage(p.GetDisk(), cluster.DataDirectory+"/unconfirmed-settings.pb", setAside))
	if current := tr.getLedger().GetHistory().GetCurrent(); current.Version != 1 || p.GetNode().Settings().GetDigest() != current.GetDigest() || !proto.Equal(setAside, later) {
		t.Errorf("the ledger has version %d, and %s has set aside %v; expected version 1 on both", current.Version, p, setAside.Revision)
	}
}

// restoreWithDamagedIdentities returns an error if a restore loses a limit that every node has stored. editDisk precedes each node's restart.
func restoreWithDamagedIdentities(t *testing.T, editDisk func(*cluster.Process)) error {
	tr, _ := startStorageTrial(t, "2m")
	restore := tr.backUp(tr.Cluster.ListProcesses(config.RoleLedger))
	tr.addOverride(newLimit(1100), clock.Hour)
	for _, p := range tr.Cluster.ListProcesses() {
		require.NoError(t, durable.WriteFile(p.GetDisk(), cluster.DataDirectory+"/identity.pb", []byte("damaged")))
		editDisk(p)
		p.Kill()()
	}
	restore()
	tr.runFor(10 * clock.Second)
	if overrides := tr.getLedger().GetHistory().GetCurrent().Overrides; len(overrides) != 1 {
		return fmt.Errorf("the ledger has the overrides %v, expected the confirmed limit", overrides)
	}
	return nil
}

// restoreUnderRemovedNames replaces the first removedCount ledgers, and restores the original three from an earlier backup. As after
// a change of addresses, a node reaches them only once it has their settings. It returns an error unless the ledger resumes.
func restoreUnderRemovedNames(t *testing.T, removedCount int) error {
	o := startOperatorTrial(t, 3)
	ledgers := o.Cluster.ListProcesses(config.RoleLedger)
	backups := restoredrill.BackUp(ledgers)
	for _, p := range ledgers[:removedCount] {
		o.beginReplacement(p.ID, "new-"+p.ID)
		o.startNode("new-" + p.ID)
		o.waitUntil("the removal is complete", o.checkReadiness)
	}
	o.requireRecovery()
	for _, p := range ledgers[:removedCount] {
		o.stopNode(o.Cluster.FindProcess("new-" + p.ID))
	}
	lastVersion := o.confirmed.Version
	o.Cluster.AddInterceptor(func(m *cluster.Message) {
		m.IsLost = m.IsLost || m.To.Role == config.RoleLedger && m.Header.GetSettingsVersion() <= lastVersion
	})
	start, err := backups.Restore(o.Cluster, ledgers)
	require.NoError(t, err)
	start()
	o.repeatResume(20*clock.Second, func() {})
	return o.getLedger().RequireRunning(o.topology.Windows.Origin + o.Cluster.Now())
}

func TestRestoreResumesThoughItsLeaderHasARemovedName(t *testing.T) {
	t.Parallel()
	require.NoError(t, restoreUnderRemovedNames(t, 2))
}

// Only the authority's signature tells these ledgers from the one of TestOutdatedFileDoesNotReadmitARemovedLedger.
func TestRestoreResumesThoughAllItsLedgersHaveRemovedNames(t *testing.T) {
	t.Parallel()
	require.NoError(t, restoreUnderRemovedNames(t, 3))
}

func TestLeaderThatReachesOnlyItsFollowersAcceptsChanges(t *testing.T) {
	tr, _ := startStorageTrial(t, "5m")
	others := slices.DeleteFunc(tr.Cluster.ListProcesses(), func(p *cluster.Process) bool { return p.Role == config.RoleLedger })
	checkAfterPartition := func(ledgers ...*cluster.Process) error {
		tr.Cluster.Partition(ledgers, others)
		tr.runFor(15 * clock.Second)
		return tr.getLedger().RequireOtherRoles(tr.topology.Windows.Origin + tr.Cluster.Now())
	}
	require.NoError(t, checkAfterPartition(tr.Cluster.FindLeader(config.RoleLedger, 0)))
	if checkAfterPartition(tr.Cluster.ListProcesses(config.RoleLedger)...) == nil {
		t.Error("the leader accepts changes although no ledger reaches another role")
	}
}
