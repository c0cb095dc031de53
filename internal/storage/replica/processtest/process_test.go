// Package processtest runs replicas as real processes.
package processtest

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
)

// observationTime is several times what two replicas need for an election, if they wrongly may hold one.
const observationTime = 3 * time.Second

type processCluster struct {
	*testing.T
	*launcher.Cluster
}

func (c processCluster) replayAuditLog(name string) []byte {
	// The command fails while the node has no log.
	output, _ := exec.Command(c.Binary, "audit", "replay", c.GetDataDirectory(name)).Output()
	return output
}

// waitForEntries returns the audit log of name once it has two more records than previous.
func (c processCluster) waitForEntries(name string, previous []byte) (history []byte) {
	launchertest.WaitUntil(c, name+" applies entries", func() bool {
		history = c.replayAuditLog(name)
		return bytes.Count(history, []byte("\n")) >= bytes.Count(previous, []byte("\n"))+2
	})
	return history
}

// A and B acknowledge entries while C is down. A stops, and B returns without them. With a plain Raft library, B and C
// then elect a leader, and the entries are lost.
func TestEntriesSurviveOnRealProcessesWhenAHolderLosesItsDisk(t *testing.T) {
	const (
		nameA = "ledger-1"
		nameB = "ledger-2"
		nameC = "ledger-3"
	)
	deployment := roletest.NewDeployment()
	deployment.Nodes = slices.Concat(deployment.Nodes, []config.Node{{Name: nameB, Role: config.RoleLedger}, {Name: nameC, Role: config.RoleLedger}})
	c := processCluster{t, launchertest.StartCluster(t, launcher.Options{}, deployment)}
	for _, hasOldDisk := range []bool{false, true} {
		replacement := filepath.Join(t.TempDir(), "data")
		if hasOldDisk {
			c.GetProcess(nameB).Kill()
			require.NoError(c, os.CopyFS(replacement, os.DirFS(c.GetDataDirectory(nameB))))
			require.NoError(c, c.Start(nameB))
		} else {
			require.NoError(c, os.Mkdir(replacement, 0o750))
		}
		// B needs C to finish its recovery, and only then keeps up with A.
		c.waitForEntries(nameB, c.replayAuditLog(nameA))
		c.GetProcess(nameC).Kill()
		history := c.waitForEntries(nameA, c.replayAuditLog(nameA))
		c.GetProcess(nameA).Kill()
		c.GetProcess(nameB).Kill()
		require.NoError(c, os.RemoveAll(c.GetDataDirectory(nameB)))
		require.NoError(c, os.Rename(replacement, c.GetDataDirectory(nameB)))
		require.NoError(c, c.Start(nameB))
		require.NoError(c, c.Start(nameC))
		time.Sleep(observationTime)
		if leaders := c.ListLeaders(config.RoleLedger); len(leaders) > 0 {
			t.Fatalf("%s leads without the entries (old disk: %t)", leaders[0], hasOldDisk)
		}
		require.NoError(c, c.Start(nameA))
		for _, name := range []string{nameA, nameB, nameC} {
			if !bytes.HasPrefix(c.waitForEntries(name, history), history) {
				t.Fatalf("the history on %s does not continue the one that was committed (old disk: %t)", name, hasOldDisk)
			}
		}
	}
}
