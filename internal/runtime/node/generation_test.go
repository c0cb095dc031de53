package node_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/restoredrill"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/link"
	"kiwara.example/steer/internal/runtime/node"
	"kiwara.example/steer/internal/storage/durable"
)

const generationWorld = `
duration: 10m
warmup: 20s
topology: {regions: 2, isps_per_region: 2}
audience: {peak_viewers: 60, mean_session: 10m}
cluster: {replicas: 3, shards: 2}
`

// restoreBesideOldLedgers restores the ledgers under new names, and leaves the old ones running. The new ones cannot reach unreachable.
func (tr *trial) restoreBesideOldLedgers(unreachable []*cluster.Process) (restored []*cluster.Process, heal func()) {
	backups := restoredrill.BackUp(tr.Cluster.ListProcesses(config.RoleLedger))
	file := *tr.topology.Deployment
	file.Nodes = slices.Clone(file.Nodes)
	for index := range file.Nodes {
		if configured := &file.Nodes[index]; configured.Role == config.RoleLedger {
			configured.Name = "new-" + configured.Name
			restored = append(restored, tr.Cluster.AddProcess(*configured, &file))
		}
	}
	start, err := backups.RestoreWithFile(tr.Cluster, restored, topology.New(&file))
	require.NoError(tr, err)
	start()
	return restored, tr.Cluster.Partition(restored, unreachable)
}

// requireCredit runs for 3 s, and checks whether each edge gets the receipt of a further round.
func (tr *trial) requireCredit(description string, expected bool) {
	tr.Helper()
	receipts := map[*cluster.Process][]byte{}
	for _, p := range tr.Cluster.ListProcesses(config.RoleEdge) {
		receipts[p] = p.GetNode().GetStatus().GetEdge().GetReceipt()
	}
	tr.runFor(3 * clock.Second)
	for p, earlier := range receipts {
		if actual := !bytes.Equal(p.GetNode().GetStatus().GetEdge().GetReceipt(), earlier); actual != expected {
			tr.Errorf("%s: %s takes credit: %t, expected %t", description, p, actual, expected)
		}
	}
}

func (tr *trial) proposeResume(ledgers []*cluster.Process) (err error) {
	for _, p := range ledgers {
		if p.GetNode().GetStatus().GetLedger().GetLeading() {
			p.Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
				err = node.GetCore[*ledger.Ledger](n).ProposeResume(now, "ana", "test")
			}))
		}
	}
	tr.runFor(clock.Second)
	return err
}

func TestEdgesTakeNoCreditOfASupersededLog(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, generationWorld, engine.Options{})
	tr.requireCredit("before the restore", true)
	controllers := tr.Cluster.ListProcesses(config.RoleController)
	restored, heal := tr.restoreBesideOldLedgers(controllers)
	tr.runFor(5 * clock.Second)
	tr.requireCredit("while only the old ledgers reach the controllers", false)
	heal()
	// One controller is enough, because the others take a later generation from it.
	heal = tr.Cluster.Partition(restored, controllers[1:])
	tr.runFor(5 * clock.Second)
	for _, p := range controllers {
		if p.GetNode().Settings().GetGeneration() == 0 {
			t.Errorf("%s is in the old generation", p)
		}
	}
	heal()
	tr.runFor(3 * clock.Second)
	require.NoError(t, tr.proposeResume(restored))
	tr.runFor(5 * clock.Second)
	tr.requireCredit("after the resume", true)
}

func TestMembersTakeNoCreditOfASupersededLog(t *testing.T) {
	t.Parallel()
	tr := startPoolTrial(t, generationWorld)
	members, witnesses := tr.Cluster.ListProcesses(config.RoleEdge), tr.Cluster.ListProcesses(ledger.MemberWitnessRoles...)
	lagging := tr.Cluster.ListProcesses(config.RoleAggregator)[:1]
	tr.Cluster.Partition(members, slices.DeleteFunc(witnesses, func(p *cluster.Process) bool { return p == lagging[0] }))
	restored, _ := tr.restoreBesideOldLedgers(tr.Cluster.ListProcesses(config.RoleController, config.RoleEdge))
	heal := tr.Cluster.Partition(restored, lagging)
	tr.runFor(3 * clock.Minute)
	tr.requireCredit("while an aggregator confirms the old generation", true)
	// Each pool gets a further member, which reaches the restored ledgers.
	for _, pool := range members {
		pool.StartDuplicate(nil, false)
	}
	tr.runFor(5 * clock.Second)
	if err := tr.proposeResume(restored); err == nil || !strings.Contains(err.Error(), string(lagging[0].ID)) {
		t.Fatalf("the resume gives the error %v, expected it to name %s", err, lagging[0])
	}
	tr.Cluster.Partition(members, lagging)
	heal()
	tr.runFor(ledger.MemberWitnessTimeout + 2*clock.Second)
	tr.requireCredit("without a witness", false)
	if err := tr.proposeResume(restored); err == nil || !strings.Contains(err.Error(), "last for another 2m") {
		t.Errorf("the resume gives the error %v, expected it to wait for the members' last credit", err)
	}
	tr.replaceMembers()
	tr.runFor(100)
	tr.requireCredit("after a start with the old file", false)
}

func TestOnlyAFreshSignatureAdmitsAnUnlistedLedger(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, generationWorld, engine.Options{})
	edge := tr.Cluster.FindProcess("edge-1").GetNode()
	current := edge.Settings().GetMessage()
	sign := func(next *message.Settings) {
		next.Generation.Signature, _ = tr.Cluster.Sign(settings.EncodeGeneration(next))
	}
	isInstalled := func(edit func(*message.Settings)) bool {
		next := proto.CloneOf(current)
		next.Version += 10
		next.Generation = &message.Generation{Number: next.Version, Ledgers: []string{"unlisted"}}
		sign(next)
		edit(next)
		edge.Receive("unlisted", link.Envelope{Payload: next})
		return edge.Settings().Version == next.Version
	}
	for name, edit := range map[string]func(*message.Settings){
		"no signature":          func(next *message.Settings) { next.Generation.Signature = nil },
		"an altered number":     func(next *message.Settings) { next.Generation.Number++ },
		"other ledgers":         func(next *message.Settings) { next.Generation.Ledgers = []string{"other"}; sign(next) },
		"another history":       func(next *message.Settings) { next.Revision.HistoryId++; sign(next) },
		"an earlier generation": func(next *message.Settings) { next.Generation.Number = current.Version; sign(next) },
	} {
		if isInstalled(edit) {
			t.Fatalf("the edge has installed settings with %s", name)
		}
	}
	if !isInstalled(func(*message.Settings) {}) {
		t.Error("the edge has refused a signed generation")
	}
}

// storeTrialSettings restarts processes on settings of another history, which have a higher version and a limit.
func (tr *trial) storeTrialSettings(processes []*cluster.Process) {
	foreign := proto.CloneOf(processes[0].GetNode().Settings().GetMessage())
	foreign.Version++
	foreign.Revision = &message.Revision{HistoryId: 77, Rank: foreign.Revision.Rank + 1}
	foreign.Overrides = []*message.Override{newLimit(730)}
	foreign.Overrides[0].ExpiresAtMs = foreign.ChangedAtMs + int64(clock.Hour)
	for _, p := range processes {
		require.NoError(tr, durable.WriteMessage(p.GetDisk(), cluster.DataDirectory+"/settings.pb", foreign))
		p.Kill()()
	}
}

func TestNodesFollowTheHistoryOfMostNodesWithoutALedger(t *testing.T) {
	for name, start := range map[string]func(*testing.T) *trial{
		"named": func(t *testing.T) *trial { return startTrial(t, generationWorld, engine.Options{}) },
		"pool":  func(t *testing.T) *trial { return startPoolTrial(t, generationWorld) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			tr := start(t)
			expected := tr.getLedger().GetHistory().GetCurrent().GetDigest()
			cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleLedger), (*cluster.Process).Kill)
			tr.storeTrialSettings([]*cluster.Process{tr.Cluster.FindProcess("pop-agent-1"), tr.Cluster.FindProcess("edge-1")})
			tr.runFor(5 * clock.Second)
			for _, p := range tr.Cluster.ListProcesses(config.RoleEdge, config.RolePopAgent) {
				if n := p.GetNode(); n.Settings().GetDigest() != expected || !n.HasCurrentOrders() {
					t.Errorf("%s has version %d with the overrides %v, and serves: %t", p, n.Settings().Version, n.Settings().Overrides, n.HasCurrentOrders())
				}
			}
		})
	}
}

func TestRestoredLedgerResumesOnlyWithTheSlicesOfAllShards(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, generationWorld, engine.Options{})
	ledgers := tr.Cluster.ListProcesses(config.RoleLedger)
	tr.Cluster.AddInterceptor(func(m *cluster.Message) {
		request, isRequest := m.Payload.(*message.SliceRequest)
		m.IsLost = m.IsLost || isRequest && request.Shard == 1
	})
	tr.backUp(ledgers)()
	tr.runFor(5 * clock.Minute)
	if err := tr.proposeResume(ledgers); err == nil || !strings.Contains(err.Error(), "shards have not reported their slices: 1;") {
		t.Fatalf("the resume gives the error %v, expected it to name shard 1", err)
	}
	tr.runFor(clock.Minute)
	require.NoError(t, tr.proposeResume(ledgers))
}
