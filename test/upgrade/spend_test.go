package upgrade

import (
	"os"
	"path/filepath"
	"strings"

	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

// requireStoredSpend checks that steer spend prints the fixture's spend.csv for the windows up to its last row.
func (c upgradedCluster) requireStoredSpend() {
	c.Helper()
	expected, err := os.ReadFile(filepath.Join(c.Directory, "spend.csv"))
	require.NoError(c, err)
	rows := strings.Fields(string(expected))
	windowEnd := strings.Split(rows[len(rows)-1], ",")[1]
	var actual string
	launchertest.WaitUntil(c, "steer spend succeeds", func() bool {
		actual, err = launchertest.RunCommand(c.Cluster, "spend --until "+windowEnd)
		return err == nil
	})
	if actual != string(expected) {
		c.Errorf("steer spend prints\n%s\nexpected\n%s", actual, expected)
	}
}

func (c upgradedCluster) requireStoredChanges() {
	c.Helper()
	for _, reason := range []string{"a higher price", "a lower cap", "a limit", "a drain", "a forbid", "after the snapshot"} {
		c.waitForOutput("settings history", reason)
	}
}

// checkPastWindows starts the nodes from a snapshot and later records, and compares the spend again after a new record.
func checkPastWindows(c upgradedCluster) {
	c.startNodes()
	c.requireStoredSpend()
	c.requireStoredChanges()
	c.waitForOutput("status", "at the stop") // the reason of the freeze
	c.waitForOutput("cap 31 --reason upgraded", "30 -> 31")
	c.requireStoredSpend()
}

func checkPastWindowsOfABackup(c upgradedCluster) {
	c.restoreBackups()
	c.startNodes()
	c.requireStoredChanges()
	c.waitForOutput("resume --reason restored --timeout 3m", "Resumed")
	c.requireStoredSpend()
}
