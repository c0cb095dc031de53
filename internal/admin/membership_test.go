package admin

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

// TestProceduresOnRealCluster runs the procedures that involve addresses and certificates, in order, on one cluster.
func TestProceduresOnRealCluster(t *testing.T) {
	t.Parallel()
	o := startIdleCluster(t)
	for _, step := range []struct {
		name string
		run  func(*operator)
	}{
		{"AddressesOfAMajorityDoNotChange", checkAddressChanges},
		{"LedgersRestartDuringAReplacement", checkLedgerReplacement},
		{"RestoreUnderRemovedNamesIsRefused", checkRestoreUnderRemovedNames},
		{"ControllersAreRestoredToNewAddresses", checkControllerMove},
		{"EverySecretRotatesUnderFaults", checkRotation},
		{"AChangeAfterARestoreKeepsTheSettingsOfStoppedNodes", checkChangeAfterRestore},
	} {
		if !t.Run(step.name, func(t *testing.T) { step.run(&operator{t, o.cluster, o.deployment}) }) {
			return
		}
	}
}

func TestFileWithoutAReplicaCountKeepsTheStoredOne(t *testing.T) {
	t.Parallel()
	o := startIdleCluster(t)
	o.deployment.ReplicaCount = 2
	o.applyDeployment("replica_count")
	o.deployment.AuditRetention = 100 * time.Hour
	data, err := o.deployment.Marshal()
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "deployment.yaml")
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(string(data), "replica_count: 2\n", "", 1)), 0o600))
	o.run("settings apply --reason test --deployment "+path, "audit_retention")
	o.run("settings show", "replica_count: 2")
}

func TestCompletionOfAMoveFailsNoConcurrentChange(t *testing.T) {
	t.Parallel()
	o := startIdleCluster(t)
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	o.deployment.ReplicaCount = 2
	o.applyDeployment("replica_count")
	// The probe of this address takes peerTimeout, in which the ledger commits the completion.
	o.findNode("ledger-3").Address = silent.Addr().String()
	o.applyDeployment("nodes.ledger-3.address")
	launchertest.WaitUntil(t, "the moves are complete", func() bool {
		output, _ := o.tryCommand("settings", "history")
		return strings.Contains(output, "moves of shards completed")
	})
}

// The old ledgers keep their quorum, and the other nodes report only to the new addresses.
func TestSupersededLedgersAnswerNoQueryAsCurrent(t *testing.T) {
	t.Parallel()
	o := startIdleCluster(t)
	o.waitForCommand("cap", "777", "--reason", "test")
	directory := t.TempDir()
	oldFile := filepath.Join(directory, "old.yaml")
	data, err := o.deployment.Marshal()
	require.NoError(t, errors.Join(err, os.WriteFile(oldFile, data, 0o644)))
	o.run(fmt.Sprintf("backup %s %s/backup", o.cluster.GetDataDirectory("ledger-1"), directory))
	newNames := []string{"new-ledger-1", "new-ledger-2", "new-ledger-3"}
	for _, name := range newNames {
		o.findNode(strings.TrimPrefix(name, "new-")).Name = name
		o.assignNewAddresses(name)
	}
	o.run("init")
	for _, name := range newNames {
		o.run(fmt.Sprintf("restore --name %s --data %s %s/backup", name, o.cluster.GetDataDirectory(name), directory))
		require.NoError(t, o.cluster.Start(name))
	}
	o.run("resume --reason test --timeout 60s")
	o.waitForCommand("cap", "100", "--reason", "test")

	launchertest.WaitUntil(t, "the old ledgers' status has no current spend or settings", func() bool {
		output, _ := o.tryCommand("status", "--deployment", oldFile)
		return strings.Contains(output, "settings unknown") && strings.Contains(output, "Spend     unknown") && !strings.Contains(output, "$777")
	})
	var queries sync.WaitGroup
	for _, query := range []string{"spend", "overrides", "settings show", "settings history", "export"} {
		queries.Go(func() {
			output, err := o.tryCommand(append(strings.Fields(query), "--deployment", oldFile)...)
			if err == nil || !strings.Contains(output, "may have superseded them") {
				t.Errorf("steer %s on the old ledgers: error %v, expected a refusal:\n%s", query, err, output)
			}
		})
	}
	queries.Wait()
	o.run("settings show", "cap_dollars: 100")
	o.run("spend")
}

// Ledgers that a restore has superseded get no status either, because the other nodes use the new addresses.
func TestLedgersWithoutAStatusOfAnotherRoleChangeOnlyTheNodes(t *testing.T) {
	t.Parallel()
	o := startIdleCluster(t)
	o.waitForCommand("cap", "777", "--reason", "test")
	require.NoError(t, o.cluster.Terminate(config.Roles...))
	for _, node := range o.deployment.Nodes {
		if node.Role == config.RoleLedger || node.Role == config.RoleController {
			require.NoError(t, o.cluster.Start(node.Name))
		}
	}
	launchertest.WaitUntil(t, "a cap is refused", func() bool {
		output, err := o.tryCommand("cap", "100", "--reason", "test")
		if err == nil {
			t.Fatalf("a cap was confirmed although only ledgers and controllers run:\n%s", output)
		}
		return strings.Contains(output, "may have superseded them")
	})
	o.requireFailure("settings show", "steer settings show 2")
	shown, err := config.Parse("shown", []byte(o.run("settings show 2")))
	require.NoError(t, err)
	o.deployment = shown
	o.findNode("edge-1").Site = "moved"
	o.applyDeployment("nodes.edge-1.site")
	require.NoError(t, o.cluster.Start("aggregator-1"))
	o.waitForCommand("cap", "100", "--reason", "test")
	o.run("settings show", "cap_dollars: 100", "site: moved")
}

func (o *operator) assignNewAddresses(name string) {
	node := o.findNode(name)
	*node = config.Node{Name: name, Role: node.Role, Site: node.Site}
	require.NoError(o.t, launcher.AssignAddresses(node, o.cluster.Ports.Reserve))
	require.NoError(o.t, o.cluster.SetDeployment(o.deployment))
}

// waitForCommand repeats a command until it succeeds.
func (o *operator) waitForCommand(arguments ...string) {
	o.t.Helper()
	launchertest.WaitUntil(o.t, fmt.Sprint("steer ", arguments, " succeeds"), func() bool {
		_, err := o.tryCommand(arguments...)
		return err == nil
	})
}

// waitForReplicas waits until all nodes report, all replicas are ready and every shard has issued further batches.
func (o *operator) waitForReplicas() {
	o.t.Helper()
	isReady := func(c *status.Cluster) bool {
		return !slices.ContainsFunc(c.Shards, isLagging) && !hasFinding("removal_pending")(c) && !slices.ContainsFunc(c.Nodes, func(n status.Node) bool {
			return n.IsSilent || n.UnreadyReason != "" && (n.Role == config.RoleController || n.Role == config.RoleLedger)
		})
	}
	before := o.waitForStatus("all replicas are ready", isReady)
	o.waitForStatus("further batches", func(c *status.Cluster) bool {
		return isReady(c) && !slices.ContainsFunc(c.Shards, func(s status.Shard) bool { return s.BatchNumber < before.Shards[s.ID].BatchNumber+2 })
	})
}

func checkAddressChanges(o *operator) {
	for _, nodeRole := range []string{"controller", "ledger"} {
		original := slices.Clone(o.deployment.Nodes)
		o.assignNewAddresses(nodeRole + "-2")
		o.assignNewAddresses(nodeRole + "-3")
		o.requireFailure("settings apply --reason test", "no majority")
		copy(o.deployment.Nodes, original)
	}
	// A second change counts the node that is not yet at its new address.
	o.assignNewAddresses("controller-3")
	o.applyDeployment("nodes.controller-3.address")
	original := slices.Clone(o.deployment.Nodes)
	o.assignNewAddresses("controller-2")
	o.requireFailure("settings apply --reason test", "no majority")
	copy(o.deployment.Nodes, original)
	require.NoError(o.t, o.cluster.SetDeployment(o.deployment))
	o.cluster.GetProcess("controller-3").Kill()
	require.NoError(o.t, o.cluster.Start("controller-3"))
	o.waitForReplicas()
}

func checkLedgerReplacement(o *operator) {
	old := *o.findNode("ledger-3")
	o.findNode(old.Name).Name = "ledger-4"
	o.assignNewAddresses("ledger-4")
	o.applyDeployment("the removal of ledger-3 is pending")
	o.run("init")
	o.waitForStatus("the pending removal", hasFinding("removal_pending"))
	o.waitForCommand("cap", "777", "--reason", "test")

	o.findNode("ledger-2").Name = "ledger-5"
	require.NoError(o.t, o.cluster.SetDeployment(o.deployment))
	launchertest.WaitUntil(o.t, "a second replacement is refused", func() bool {
		output, _ := o.tryCommand("settings", "apply", "--dry-run", "--reason", "test")
		return strings.Contains(output, "no majority")
	})
	o.findNode("ledger-5").Name = "ledger-2"
	require.NoError(o.t, o.cluster.SetDeployment(o.deployment))

	version := findFileOrigin(o.run("settings show"))
	for _, name := range []string{"ledger-1", "ledger-2", old.Name} {
		o.cluster.GetProcess(name).Kill()
	}
	require.NoError(o.t, o.cluster.Start("ledger-1"))
	require.NoError(o.t, o.cluster.Start("ledger-2"))
	// The deployment file no longer lists the departing ledger.
	departing := exec.CommandContext(o.t.Context(), o.cluster.Binary, "ledger", "--name", old.Name, "--deployment", o.cluster.GetDeploymentPath(),
		"--secrets", o.cluster.SecretsDirectory, "--data", o.cluster.GetDataDirectory(old.Name))
	require.NoError(o.t, departing.Start())
	o.t.Cleanup(func() { _ = departing.Wait() })
	// The restarted ledgers wait for the new one, which may have become a voter.
	require.NoError(o.t, o.cluster.Start("ledger-4"))
	o.waitForReplicas()
	o.run("settings history", "removal of ledger-3 completed")
	o.waitForCommand("cap", "778", "--reason", "test", "--if-version", fmt.Sprint(version))
}

// checkRestoreUnderRemovedNames follows the removal of ledger-3.
func checkRestoreUnderRemovedNames(o *operator) {
	version := findFileOrigin(o.run("settings show"))
	o.waitForStatus("the removal on every node", func(c *status.Cluster) bool {
		return !slices.ContainsFunc(c.Nodes, func(n status.Node) bool { return n.SettingsVersion < version })
	})
	directory := o.t.TempDir()
	o.run(fmt.Sprintf("backup %s %s/backup", o.cluster.GetDataDirectory("ledger-1"), directory))
	buildCommand := func(omittedNames ...string) string {
		file := *o.deployment
		file.Nodes = slices.DeleteFunc(slices.Clone(file.Nodes), func(node config.Node) bool { return slices.Contains(omittedNames, node.Name) })
		file.Nodes[slices.IndexFunc(file.Nodes, func(node config.Node) bool { return node.Name == "ledger-4" })].Name = "ledger-3"
		data, err := file.Marshal()
		require.NoError(o.t, errors.Join(err, os.WriteFile(filepath.Join(directory, "file.yaml"), data, 0o644)))
		return fmt.Sprintf("restore --name ledger-3 --deployment %s/file.yaml --data %[1]s/data %[1]s/backup", directory)
	}
	authorityPath := filepath.Join(o.cluster.SecretsDirectory, "authority.pem")
	require.NoError(o.t, os.Rename(authorityPath, authorityPath+".moved"))
	o.requireFailure(buildCommand("ledger-1", "ledger-2"), "one of the names ledger-1, ledger-2, ledger-4")
	if _, err := os.Stat(filepath.Join(directory, "data")); err == nil {
		o.t.Error("the refused restore has created the data directory")
	}
	o.run(buildCommand(), "The groups start halted")
	require.NoError(o.t, errors.Join(os.Rename(authorityPath+".moved", authorityPath), os.RemoveAll(filepath.Join(directory, "data"))))
	o.run(buildCommand("ledger-1", "ledger-2"), "The groups start halted")
}

func checkControllerMove(o *operator) {
	names := []string{"controller-1", "controller-2", "controller-3"}
	backup := filepath.Join(o.t.TempDir(), "backup")
	for _, name := range names {
		o.cluster.GetProcess(name).Kill()
		o.assignNewAddresses(name)
	}
	o.run("backup " + o.cluster.GetDataDirectory(names[0]) + " " + backup)
	for _, name := range names {
		require.NoError(o.t, os.RemoveAll(o.cluster.GetDataDirectory(name)))
		o.run(fmt.Sprintf("restore --name %s --data %s %s", name, o.cluster.GetDataDirectory(name), backup))
		require.NoError(o.t, o.cluster.Start(name))
	}
	o.run("resume --reason test --timeout 60s")
	o.waitForReplicas()
}

func checkChangeAfterRestore(o *operator) {
	backup := filepath.Join(o.t.TempDir(), "backup")
	o.run("backup " + o.cluster.GetDataDirectory("ledger-1") + " " + backup)
	o.waitForCommand("drain", "alpha-north", "--reason", "test")
	version := findFileOrigin(o.run("settings show"))
	o.waitForStatus("the drain on every node", func(c *status.Cluster) bool {
		return !slices.ContainsFunc(c.Nodes, func(n status.Node) bool { return n.SettingsVersion < version })
	})
	require.NoError(o.t, o.cluster.Terminate(config.Roles...))
	for _, node := range o.deployment.Nodes {
		if node.Role == config.RoleLedger {
			require.NoError(o.t, os.RemoveAll(o.cluster.GetDataDirectory(node.Name)))
			o.run(fmt.Sprintf("restore --name %s --data %s %s", node.Name, o.cluster.GetDataDirectory(node.Name), backup))
			require.NoError(o.t, o.cluster.Start(node.Name))
		}
	}
	launchertest.WaitUntil(o.t, "a limit is refused", func() bool {
		output, err := o.tryCommand("limit", "*/*/mobile", "1100", "--reason", "test")
		if err == nil {
			o.t.Fatalf("a limit was committed before any edge had reported:\n%s", output)
		}
		return strings.Contains(output, "edge-1, edge-2")
	})
	shown, err := config.Parse("shown", []byte(o.run("settings show")))
	require.NoError(o.t, err)
	o.deployment = shown
	o.findNode("edge-1").Site = "moved"
	o.applyDeployment("nodes.edge-1.site")
	for _, node := range o.deployment.Nodes {
		if node.Role != config.RoleLedger {
			require.NoError(o.t, o.cluster.Start(node.Name))
		}
	}
	o.waitForReplicas()
	o.waitForCommand("limit", "*/*/mobile", "1100", "--reason", "test")
	o.run("overrides", "drain alpha-north", "limit */*/mobile")
	o.run("settings show", "site: moved")
}

// checkRotation kills, restarts or pauses a seeded choice of nodes at each step, so that they miss it.
func checkRotation(o *operator) {
	random := rand.New(rand.NewPCG(1, 1))
	secrets, err := pki.ListSecrets(o.cluster.SecretsDirectory)
	require.NoError(o.t, err)
	for _, step := range pki.RotationSteps {
		var undos []func()
		for kind, index := range random.Perm(len(o.deployment.Nodes))[:3] {
			name := o.deployment.Nodes[index].Name
			process := o.cluster.GetProcess(name)
			undo := func() { require.NoError(o.t, o.cluster.Start(name)) }
			switch kind {
			case 0:
				process.Kill()
			case 1:
				require.NoError(o.t, process.Terminate())
			default:
				process.Signal(syscall.SIGSTOP)
				undo = func() { process.Signal(syscall.SIGCONT) }
			}
			undos = append(undos, undo)
		}
		for _, secret := range secrets {
			o.run(fmt.Sprint("rotate ", secret, " ", step))
		}
		time.Sleep(2 * pki.ReloadInterval)
		for _, undo := range undos {
			undo()
		}
		o.waitForReplicas()
	}
	o.waitForCommand("cap", "779", "--reason", "test")
	o.run("settings history", "778 -> 779")
}
