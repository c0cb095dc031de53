package upgrade

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

// upgradedCluster runs this build on a copy of a fixture.
type upgradedCluster struct {
	*testing.T
	*launcher.Cluster
	deployment *config.Deployment
}

func copyFixture(t *testing.T, binary, fixture string) upgradedCluster {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(fixture)))
	c := upgradedCluster{t, launcher.NewCluster(launcher.Options{Binary: binary, Directory: directory}), loadDeployment(t, fixture)}
	t.Cleanup(func() {
		c.Close()
		for _, process := range c.ListProcesses() {
			if t.Failed() {
				t.Log(process.DescribeLog())
			}
		}
	})
	storedFile, err := os.ReadFile(c.GetDeploymentPath())
	require.NoError(t, errors.Join(err, c.SetDeployment(c.deployment), os.WriteFile(c.GetDeploymentPath(), storedFile, 0o644)))
	if time.Until(openEdgeSecrets(t, fixture, c.SecretsDirectory).GetCertificateExpiry()) < time.Hour {
		c.waitForOutput("init --renew", "Issued")
	}
	return c
}

func (c upgradedCluster) startNodes() {
	for _, node := range c.deployment.Nodes {
		require.NoError(c, c.Start(node.Name))
	}
}

// waitForOutput repeats a steer command until it succeeds and prints expected.
func (c upgradedCluster) waitForOutput(arguments, expected string) {
	c.Helper()
	launchertest.WaitUntil(c, fmt.Sprintf("steer %s prints %q", arguments, expected), func() bool {
		output, err := launchertest.RunCommand(c.Cluster, arguments)
		return err == nil && strings.Contains(output, expected)
	})
}

func (c upgradedCluster) waitForMigration(name string) {
	c.Helper()
	launchertest.WaitUntil(c, name+" names its directory", func() bool {
		_, err := os.Stat(filepath.Join(c.GetDataDirectory(name), datadir.IdentityFile))
		return err == nil
	})
}

func (c upgradedCluster) waitForStoredSettings(isExpected func(*message.Settings) bool) {
	c.Helper()
	for _, node := range c.deployment.Nodes {
		c.waitForMigration(node.Name)
		launchertest.WaitUntil(c, node.Name+" stores the ledger's settings", func() bool {
			stored := &message.Settings{}
			err := durable.ReadMessage(vfs.Default, filepath.Join(c.GetDataDirectory(node.Name), datadir.SettingsFile), stored)
			return err == nil && isExpected(stored)
		})
	}
}

func isLastStoredVersion(stored *message.Settings) bool {
	return stored.Version == 3 && stored.Reason == "after the backup"
}

func TestClusterRunsOnStoredData(t *testing.T) {
	binary := launchertest.BuildBinary(t)
	// The stored settings fix the ports, so concurrent runs of this test take turns.
	launchertest.WaitUntil(t, "no other run uses the fixture's ports", func() bool {
		lock, err := net.Listen("tcp", "127.0.0.1:27100")
		if err == nil {
			t.Cleanup(func() { _ = lock.Close() })
		}
		return err == nil
	})
	t.Run("unidentified directories", func(t *testing.T) { checkUnidentifiedDirectories(copyFixture(t, binary, version1)) })
	for _, fixture := range []string{version2, version3, version4} {
		t.Run("data directories/"+filepath.Base(fixture), func(t *testing.T) { checkDataDirectories(copyFixture(t, binary, fixture)) })
	}
	for _, fixture := range []string{version1, version2, version3, version4} {
		t.Run("backups/"+filepath.Base(fixture), func(t *testing.T) { checkBackups(copyFixture(t, binary, fixture)) })
	}
	t.Run("past windows", func(t *testing.T) { checkPastWindows(copyFixture(t, binary, version3Windows)) })
	t.Run("past windows of a backup", func(t *testing.T) { checkPastWindowsOfABackup(copyFixture(t, binary, version3Windows)) })
	t.Run("damaged identities", func(t *testing.T) { checkDamagedIdentities(copyFixture(t, binary, version2)) })
	t.Run("damaged identities at the first start", func(t *testing.T) { checkRestoreWithDamagedIdentities(copyFixture(t, binary, version2)) })
	t.Run("later settings of a trial", func(t *testing.T) { checkLaterSettingsOfATrial(copyFixture(t, binary, version2)) })
}

// checkDamagedIdentities upgrades the cluster, whose settings have no history identifier, and damages every identity file before a restore.
func checkDamagedIdentities(c upgradedCluster) {
	c.startNodes()
	require.NoError(c, c.WaitForLeaders(c.Context()))
	require.NoError(c, c.Terminate(config.Roles...))
	checkRestoreWithDamagedIdentities(c)
}

func checkRestoreWithDamagedIdentities(c upgradedCluster) {
	for _, node := range c.deployment.Nodes {
		require.NoError(c, os.WriteFile(filepath.Join(c.GetDataDirectory(node.Name), datadir.IdentityFile), []byte("damaged"), 0o644))
	}
	checkBackups(c)
}

// checkLaterSettingsOfATrial starts an edge on a trial's directory that has no identity, and a later change than the ledger.
func checkLaterSettingsOfATrial(c upgradedCluster) {
	trial := &message.Settings{}
	require.NoError(c, durable.ReadMessage(vfs.Default, filepath.Join(c.Directory, "trial/edge-1", datadir.SettingsFile), trial))
	trial.ChangedAtMs = time.Now().UnixMilli()
	require.NoError(c, durable.WriteMessage(vfs.Default, filepath.Join(c.GetDataDirectory("edge-1"), datadir.SettingsFile), trial))
	require.NoError(c, os.Remove(filepath.Join(c.GetDataDirectory("edge-1"), datadir.IdentityFile)))
	histories := c.readHistories()
	c.startNodes()
	c.requireContinuation(histories)
}

// checkDataDirectories starts every node on its own directory, after one start on a trial's.
func checkDataDirectories(c upgradedCluster) {
	histories := c.readHistories()
	output, err := launchertest.RunCommand(c.Cluster, "ledger --name ledger-1 --data trial/ledger-1")
	if !strings.Contains(fmt.Sprint(output, err), "foreign directory") {
		c.Fatalf("ledger-1 did not refuse the trial's directory: %v\n%s", err, output)
	}
	c.startNodes()
	c.requireContinuation(histories)
}

// readHistories returns the replay of each replicated role's group 0.
func (c upgradedCluster) readHistories() map[string]string {
	histories := map[string]string{}
	for _, role := range []string{"ledger", "controller"} {
		history, err := launchertest.RunCommand(c.Cluster, "audit replay --group 0 data/"+role+"-2")
		require.NoError(c, err)
		histories[role] = history
	}
	return histories
}

// checkUnidentifiedDirectories starts one ledger, controller and edge on a trial's directories, and a pop-agent on settings with a
// flipped bit. None of those names its deployment or has a checksum.
func checkUnidentifiedDirectories(c upgradedCluster) {
	for _, name := range []string{"ledger-1", "controller-1", "edge-1"} {
		require.NoError(c, os.RemoveAll(c.GetDataDirectory(name)))
		require.NoError(c, os.Rename(filepath.Join(c.Directory, "trial", name), c.GetDataDirectory(name)))
	}
	path := filepath.Join(c.GetDataDirectory("pop-agent-1"), datadir.SettingsFile)
	data, err := os.ReadFile(path)
	require.NoError(c, err)
	data[1] ^= 64 // the version
	require.NoError(c, os.WriteFile(path, data, 0o644))
	histories := c.readHistories()

	c.startNodes()
	for _, name := range []string{"ledger-1", "controller-1"} {
		launchertest.WaitUntil(c, name+" refuses the trial's directory", c.GetProcess(name).HasFailed)
		if err := c.GetProcess(name).Wait(); !strings.Contains(err.Error(), "another history") {
			c.Fatal(err)
		}
		require.NoError(c, os.RemoveAll(c.GetDataDirectory(name)))
		require.NoError(c, c.Start(name))
	}
	c.requireContinuation(histories)
}

// requireContinuation checks that the running cluster has the stored settings, commits a change, and extends histories.
func (c upgradedCluster) requireContinuation(histories map[string]string) {
	c.waitForStoredSettings(isLastStoredVersion)
	c.requireStoredSpend()
	c.waitForOutput("cap 310 --reason upgraded", "300 -> 310")
	for _, node := range c.deployment.Nodes {
		if history, isReplica := histories[string(node.Role)]; isReplica {
			c.waitForOutput("audit replay --group 0 data/"+node.Name, history)
			c.waitForOutput("audit verify data/"+node.Name, "ok")
		}
	}
}

// restoreBackups replaces the directory of each ledger and controller by its role's backup.
func (c upgradedCluster) restoreBackups() {
	for _, node := range c.deployment.Nodes {
		if node.Role == config.RoleLedger || node.Role == config.RoleController {
			require.NoError(c, os.RemoveAll(c.GetDataDirectory(node.Name)))
			_, err := launchertest.RunCommand(c.Cluster, fmt.Sprintf("restore --name %s backup/%s-1", node.Name, node.Role))
			require.NoError(c, err)
		}
	}
}

func checkBackups(c upgradedCluster) {
	c.restoreBackups()
	c.startNodes()
	// The backup has a cap of $250. The other nodes have a later one.
	const expectedCap = "cap_dollars: 300"
	c.waitForStoredSettings(func(stored *message.Settings) bool {
		return stored.PreviousVersion != 0 && bytes.Contains(stored.DeploymentYaml, []byte(expectedCap))
	})
	c.waitForOutput("settings history", "restored from a backup of version 2")
	c.waitForOutput("settings show", expectedCap)
	// The edges have restarted, so the ledger has to wait, and the command must not report success.
	launchertest.WaitUntil(c, "steer resume fails only for the ledger", func() bool {
		_, err := launchertest.RunCommand(c.Cluster, "resume --reason restored --timeout 0s")
		if err == nil {
			c.Fatal("steer resume succeeded before the edges' earlier directives had ended")
		}
		return strings.Contains(err.Error(), "edges have restarted") && !strings.Contains(err.Error(), "still halted")
	})
}
