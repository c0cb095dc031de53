package replica

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
)

// pruneAuditLog is steer audit prune on group 0, with the present time as its limit.
func (c *cluster) pruneAuditLog(name topology.NodeID) (firstRetained uint64, err error) {
	return c.getAuditLog(name, 0).Prune(c.now, ReadSpans(c.getNode(name).disk, testDirectory)[0])
}

func (c *cluster) requirePrune(names string) {
	c.t.Helper()
	for _, name := range parseNames(names) {
		if firstRetained, err := c.pruneAuditLog(name); err != nil || firstRetained == 1 {
			c.t.Fatalf("%s was not pruned (error: %v)", name, err)
		}
	}
}

// commitSegments commits about count segments, and waits until the logs are compacted.
func (c *cluster) commitSegments(count int) {
	c.commitEntries(512 * count)
	c.run(groupCompactionInterval + clock.Second)
	c.commitEntries(1)
	c.run(clock.Second)
}

func TestRepairUsesThePeerThatHasNotPruned(t *testing.T) {
	for _, pruned := range []string{"A", "B"} {
		c := newRunningCluster(t, "ABC")
		c.commitSegments(5)
		c.requirePrune(pruned)
		flipByte(t, c.getNode("C").disk, c.getAuditLog("C", 0).FindSegmentPath(1), 100)
		c.run(15 * clock.Second)
		require.NoError(t, c.verifyAuditLog("C", 0))
	}
}

func TestRepairHidesNothingWhenAllPeersHavePruned(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.commitSegments(5)
	c.requirePrune("AB")
	log := c.getAuditLog("C", 0)
	flipByte(t, c.getNode("C").disk, log.FindSegmentPath(1), 100)
	c.run(30 * clock.Second)
	if firstRetained, err := log.ReadFirstRetained(); err != nil || firstRetained != 1 || c.eventCounts["found a damaged audit segment"] < 2 {
		t.Errorf("C starts at record %d (error: %v), expected 1 and repeated reports of the damage", firstRetained, err)
	}
}

func TestCatchUpUsesThePeerThatHasNotPruned(t *testing.T) {
	for _, pruned := range []string{"A", "B"} {
		c := newRunningCluster(t, "ABC")
		c.commitSegments(1)
		c.kill("C")
		c.commitSegments(5)
		c.requirePrune(pruned)
		c.start("C")
		c.waitForConvergence(10 * clock.Second)
		require.NoError(t, c.verifyAuditLog("C", 0))
	}
}

func TestCatchUpSkipsPrunedRecordsThoughAPeerIsDead(t *testing.T) {
	c := newRunningCluster(t, "ABCDE")
	c.commitSegments(5)
	c.requirePrune("ABC")
	c.kill("D")
	c.proposalInterval = 20
	c.restartWithDisk("E", disk.New())
	c.waitUntil("E recovers", 15*clock.Second, func() bool { return !c.getNode("E").host.IsRecovering() })
}

func TestRecordsBeforeAGapStayUntilTheirOwnLimit(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	startedAt := c.now
	c.commitSegments(1)
	c.kill("C")
	c.commitSegments(5)
	c.requirePrune("AB")
	c.start("C")
	c.waitForConvergence(10 * clock.Second)
	log := c.getAuditLog("C", 0)
	for _, limit := range []clock.Millis{startedAt, c.now} {
		_, err := log.Prune(limit, c.getReplica("C").log.getSpan())
		require.NoError(t, err)
		if _, isKept := log.ReadPosition(10); isKept != (limit == startedAt) {
			t.Errorf("after a prune at %d ms, record 10 is kept: %t", limit-startedAt, isKept)
		}
	}
}

func TestReplicaWhoseStoreEndsAmongPrunedRecordsCopiesANewerLog(t *testing.T) {
	for _, pruned := range []string{"C", "AC", "ABC"} {
		c := newRunningCluster(t, "ABC")
		c.commitSegments(1)
		oldStore, err := durable.ReadFile(c.getNode("C").disk, testStorePath)
		require.NoError(t, err)
		c.commitSegments(5)
		c.requirePrune(pruned)
		c.kill("C")
		require.NoError(t, durable.WriteFile(c.getNode("C").disk, testStorePath, oldStore))
		c.start("C")
		c.waitForConvergence(10 * clock.Second)
		require.NoError(t, VerifyStore(c.getNode("C").disk, testDirectory, nil))
	}
}

func TestPruneKeepsTheBaseOfAnUncompactedLog(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.commitEntries(100)
	for range 2500 {
		c.propose(c.findLeader(0))
	}
	c.commitEntries(1)
	c.run(100)
	c.kill("ABC")
	for _, name := range parseNames("ABC") {
		_, err := c.pruneAuditLog(name)
		require.NoError(t, err)
	}
	c.start("ABC")
	c.waitForConvergence(5 * clock.Second)
}

func TestEmptyReplicaReplacesItsCopyOfALogThatAnotherVoterHasPruned(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.commitSegments(1)
	c.kill("C")
	c.commitSegments(5)
	c.requirePrune("A")
	c.isolate("A")
	c.restartWithDisk("B", disk.New())
	c.start("C")
	c.run(3 * clock.Second)
	c.intercept = nil
	c.waitForConvergence(20 * clock.Second)
	c.commitEntries(1)
}
