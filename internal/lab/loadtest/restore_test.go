//go:build extended

package loadtest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/restoredrill"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	drillBackupAt = 8 * time.Second
	drillLossAt   = 20 * time.Second
	drillOutageAt = 50 * time.Second
	drillDuration = 70 * time.Second
)

// The drill follows the section "Restore" of docs/storage.md.
func TestRestoreDrillOnOtherAddresses(t *testing.T) {
	t.Parallel()
	s := BuildBenchmark(drillDuration)
	s.Player.LoadBalancer = true
	s.Audience.PeakViewers = 5000
	s.Warmup = 5 * time.Second
	s.Topology.Regions = 2
	s.Topology.ISPsPerRegion = 3
	s.Events = []scenario.Event{{At: drillOutageAt, Type: scenario.EventPopDown, Pops: s.ListPops()[0].Name}}
	s.Faults = []scenario.Fault{{At: drillLossAt, Type: scenario.FaultKill, Targets: []scenario.Target{
		{Role: config.RoleLedger, Count: scenario.CountAll}, {Role: config.RoleController, Count: scenario.CountAll},
	}}}
	outputDirectory := t.TempDir()
	local, err := NewLocal(LocalOptions{
		Scenario: s, Binary: launchertest.BuildBinary(t), OutputDirectory: outputDirectory, KeepHistory: true, Display: &Display{Output: t.Output()},
	})
	require.NoError(t, err)
	defer local.Close()
	var result *Result
	var playing errgroup.Group
	playing.Go(func() (err error) {
		result, err = local.Complete(t.Context())
		return err
	})
	o := operation{t, local}
	o.performDrill()
	require.NoError(t, playing.Wait())
	result.PrintSummary(t.Output())

	loss := restoredrill.NewLoss()
	require.NoError(t, history.ReadDirectory(filepath.Join(outputDirectory, historyDirectory), loss))
	if result.Report.Violations[checker.Durability] == 0 {
		t.Error("the drill lost no decision")
	}
	loss.SubtractFrom(result.Report.Violations, clock.FromDuration(drillBackupAt))
	require.NoError(t, result.Err())
	for name, expected := range map[string][]string{"controller-1": {"later records are lost", "skipped_to"}, "ledger-1": {"later records are lost", "rebuilt"}} {
		replay := o.runCommand("audit replay --group 0 data/" + name)
		for _, text := range expected {
			if !strings.Contains(replay, text) {
				t.Errorf("the audit log of %s does not record %q", name, text)
			}
		}
	}
	before := result.Report.Series[drillLossAt/time.Second-1]
	resumed := result.Report.Series[drillOutageAt/time.Second-1]
	last := result.Report.Series[len(result.Report.Series)-1]
	t.Logf("bitrate %.0f kbit/s before the loss and %.0f after the restore; %.4f of the viewers are stalled at the end", before.MeanBitrateKbps, resumed.MeanBitrateKbps, last.StallRatio)
	if resumed.MeanBitrateKbps < 0.9*before.MeanBitrateKbps || last.StallRatio > 0.01 || last.Viewers < 0.95*before.Viewers {
		t.Errorf("expected 90%% of the bitrate, under 1%% stalled, and 95%% of the %.0f viewers; %.0f remain", before.Viewers, last.Viewers)
	}
}

func (o operation) runCommand(arguments string) string {
	o.Helper()
	output, err := launchertest.RunCommand(o.Cluster, arguments)
	require.NoError(o, err)
	return output
}

func (o operation) performDrill() {
	moved := *o.Deployment
	moved.Nodes = slices.Clone(moved.Nodes)
	var replicas []*config.Node
	for index, node := range moved.Nodes {
		if node.Role == config.RoleLedger || node.Role == config.RoleController {
			replicas = append(replicas, &moved.Nodes[index])
		}
	}
	o.waitForTime(drillBackupAt)
	backups := map[config.Role]string{}
	for _, node := range replicas {
		o.runCommand(fmt.Sprintf("backup data/%s backup/%[1]s", node.Name))
		backups[node.Role] += " backup/" + node.Name
	}
	o.runCommand("limit r01/isp001/tablet 730 --reason later")

	o.waitForTime(drillLossAt + time.Second)
	for _, node := range replicas {
		launchertest.WaitUntil(o, node.Name+" is dead", o.Cluster.GetProcess(node.Name).HasExited)
		require.NoError(o, os.RemoveAll(o.Cluster.GetDataDirectory(node.Name)))
		node.Address = ""
		node.AdminAddress = ""
		require.NoError(o, launcher.AssignAddresses(node, o.Cluster.Ports.Reserve))
	}
	require.NoError(o, o.Cluster.SetDeployment(&moved))
	o.runCommand("init --renew")
	for _, role := range []config.Role{config.RoleLedger, config.RoleController} {
		if _, err := launchertest.RunCommand(o.Cluster, "resume --reason early --timeout 1s"); err == nil {
			o.Errorf("steer resume succeeded while no %s ran", role)
		}
		for _, node := range replicas {
			if node.Role == role {
				o.runCommand("restore --name " + node.Name + backups[role])
				require.NoError(o, o.Cluster.Start(node.Name))
			}
		}
	}
	o.Log(o.runCommand("resume --reason drill"), "at", o.GetTime())

	var current status.Cluster
	launchertest.WaitUntil(o, "every node has the restored settings", func() bool {
		require.NoError(o, json.Unmarshal([]byte(o.runCommand("status --json")), &current))
		return !slices.ContainsFunc(current.Nodes, func(node status.Node) bool { return node.SettingsVersion != current.SettingsVersion })
	})
	if listed := o.runCommand("overrides"); !strings.Contains(listed, "limit r01/isp001/tablet to 730") {
		o.Errorf("the override from after the backup is lost: %s", listed)
	}
}
