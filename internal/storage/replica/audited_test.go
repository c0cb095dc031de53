package replica

import (
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestRestartWithoutAQuorumKeepsEveryAuditRecord(t *testing.T) {
	for entryCount := 1; entryCount < 40; entryCount++ {
		c := newRunningCluster(t, "ABC")
		c.commitEntries(entryCount)
		c.kill("ABC")
		// The first start ends before any Flush, as one does whose address is in use.
		for _, duration := range []clock.Millis{0, clock.Second, clock.Second} {
			c.start("A")
			c.run(duration)
			c.kill("A")
			require.NoError(t, c.verifyAuditLog("A", 0))
		}
	}
}

func TestAuditLogsRestoreTheEntriesThatEveryStoreHasLost(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.commitEntries(700)
	c.restart("A")
	c.waitForConvergence(5 * clock.Second)
	c.commitEntries(700)
	c.run(clock.Second)
	c.kill("ABC")
	for _, n := range c.nodes {
		flipByte(t, n.disk, testStorePath, n.disk.GetSize(testStorePath)/2)
	}
	c.start("ABC")
	c.healAndVerify()
}

func TestChangeOfMembersIsNotRestoredFromTheAuditLog(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.commitEntries(5)
	storedSize := c.getNode("B").disk.GetSize(testStorePath)
	c.setGroups("ABCD")
	c.start("D")
	c.waitForConvergence(10 * clock.Second)
	c.commitEntries(5)
	c.kill("B")
	flipByte(t, c.getNode("B").disk, testStorePath, storedSize)
	c.start("B")
	c.healAndVerify()
}
