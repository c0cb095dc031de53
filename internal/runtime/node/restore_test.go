package node_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
)

func newLimit(kbps uint32) *message.Override {
	return &message.Override{Kind: settings.KindLimit, Cohorts: settings.AllCohorts, CeilingKbps: kbps}
}

// requireOnlyDrain drains a provider, and checks that viewers obey that and no limit.
func (tr *trial) requireOnlyDrain() {
	tr.Helper()
	tr.addOverride(newDrain("alpha-*"), clock.Hour)
	tr.requireShare("joins and moves to a drained PoP", 20*clock.Second, 0, 0, func(_ player.Report, received player.Directive) bool {
		return tr.isOn("alpha-")(player.Report{Path: received.MoveTo}, received)
	})
	listed := tr.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Core().(*ledger.Ledger).GetHistory().GetCurrent()
	for _, p := range tr.Cluster.ListProcesses() {
		if installed := p.GetNode().Settings(); installed.Version != listed.Version || len(installed.Overrides) != 1 || installed.Overrides[0].Kind != settings.KindDrain {
			tr.Errorf("%s has version %d with %v, and the ledger lists version %d with %v", p, installed.Version, installed.Overrides, listed.Version, listed.Overrides)
		}
	}
}

func TestSettingsOfAnotherBootstrapAreSupersededOnEveryNode(t *testing.T) {
	t.Parallel()
	tr, _ := startStorageTrial(t, "2m")
	tr.storeTrialSettings(tr.Cluster.ListProcesses(config.RoleEdge, config.RolePopAgent))
	tr.runFor(5 * clock.Second)
	tr.requireOnlyDrain()
}

func TestNoFlippedBitInStoredSettingsIsBelieved(t *testing.T) {
	t.Parallel()
	tr, _ := startStorageTrial(t, "2m")
	const path = cluster.DataDirectory + "/settings.pb"
	agent := tr.Cluster.ListProcesses(config.RolePopAgent)[0]
	intact, err := durable.ReadFile(agent.GetDisk(), path)
	require.NoError(t, err)
	for offset := range 24 {
		damaged := slices.Clone(intact)
		damaged[offset] ^= 64
		require.NoError(t, durable.WriteFile(agent.GetDisk(), path, damaged))
		agent.Kill()()
		tr.runFor(1500)
		if repaired, _ := durable.ReadFile(agent.GetDisk(), path); !bytes.Equal(repaired, intact) {
			t.Fatalf("after damage at offset %d, %s has version %d, and has not fetched the file again", offset, agent, agent.GetNode().Settings().Version)
		}
	}
	tr.requireOnlyDrain()
}

func TestHazard31DirectoryOfAnotherDeploymentIsRefused(t *testing.T) {
	t.Parallel()
	foreign := startTrial(t, fmt.Sprintf(storageWorld, "1m")+"seed: 77", engine.Options{})
	foreign.addOverride(newLimit(730), clock.Hour)
	cluster.InjectEach(foreign.Cluster.ListProcesses(), (*cluster.Process).Kill)()
	foreign.runFor(5 * clock.Second)
	tr, _ := startStorageTrial(t, "80s")
	for _, nodeRole := range config.Roles {
		p := tr.Cluster.ListProcesses(nodeRole)[0]
		p.KillWithDisk(foreign.Cluster.FindProcess(p.ID).GetDisk().Copy())()
		tr.runFor(3 * clock.Second)
		if exits := tr.Cluster.ListExits(); p.GetNode() != nil || !strings.Contains(exits[len(exits)-1].Err.Error(), "of deployment seed-77") {
			t.Fatalf("%s has not refused the directory", p)
		}
		p.KillWithDisk(disk.New())()
		tr.runFor(3 * clock.Second)
	}
	tr.requireOnlyDrain()
	tr.finish()
}

func TestSlowSyncsCauseNoElectionAndAreNamed(t *testing.T) {
	t.Parallel()
	for _, latency := range []clock.Millis{350, 500} {
		tr, watch := startStorageTrial(t, "62s")
		countElections := func() (count int) {
			for text, lineCount := range tr.Cluster.CountLogMessages() {
				if strings.Contains(text, "elected leader") {
					count += lineCount
				} else if strings.Contains(text, "transferring leadership") {
					count -= lineCount
				}
			}
			return count
		}
		earlierCount := countElections()
		watch.maxGapMs = 0
		cluster.InjectEach(tr.Cluster.ListProcesses(), func(p *cluster.Process) func() { return p.SlowDisk(latency) })
		tr.runFor(35 * clock.Second)
		issuingCount := watch.countIssuingShards(tr)
		t.Logf("syncs of %d ms: %d elections, %d issuing shards, at most %d ms between two batches", latency, countElections()-earlierCount, issuingCount, watch.maxGapMs)
		if countElections() > earlierCount || issuingCount != len(tr.topology.Shards) || watch.maxGapMs > 5000 {
			t.Error("expected no unplanned election, and no shard without batches")
		}
		if !slices.ContainsFunc(tr.getStatus().Findings, func(finding status.Finding) bool { return finding.Kind == "disk_slow" }) {
			t.Error("no finding names the slow disks")
		}
		tr.finish()
	}
}

func TestLedgerCommitsAfterAnOutageThoughNoPopReports(t *testing.T) {
	t.Parallel()
	deployment := roletest.NewDeployment()
	deployment.Budget.Origin = roletest.Start.Time()
	c := cluster.New(cluster.Options{Topology: topology.New(deployment), Sink: &history.Buffer{}})
	require.NoError(t, c.Bootstrap())
	defer c.Close()
	c.RunUntil(5 * clock.Second)
	restart := cluster.InjectEach(c.ListProcesses(config.RoleLedger), (*cluster.Process).Kill)
	c.RunUntil(20 * clock.Second)
	restart()
	getCommitIndex := func() uint64 { return c.FindLeader(config.RoleLedger, 0).GetHost().ListStatus()[0].CommitIndex }
	c.RunUntil(25 * clock.Second)
	earlierIndex := getCommitIndex()
	c.RunUntil(30 * clock.Second)
	if getCommitIndex() == earlierIndex {
		t.Error("the ledger has committed nothing in 5 s")
	}
}
