package replica

import (
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestReplicaThatMissedItsRemovalRetires(t *testing.T) {
	for name, change := range map[string]struct{ isolated, started, after string }{
		"follower":         {"C", "D", "ABD"},
		"leader":           {"A", "D", "DBC"},
		"all members move": {"C", "DEF", "DEF"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRunningCluster(t, "ABC")
			c.isolate(change.isolated)
			c.setGroups(change.after)
			c.start(change.started)
			c.waitForConvergence(30 * clock.Second)
			c.intercept = nil
			c.run(2 * clock.Second)
			if statuses := c.getNode(parseNames(change.isolated)[0]).host.ListStatus(); len(statuses) > 0 {
				t.Fatalf("%s is still active\n%s", change.isolated, c.describe())
			}
			c.setGroups("ABC")
			c.waitForConvergence(30 * clock.Second)
			c.healAndVerify()
		})
	}
}

func TestGroupReturnsToAHostThatHasDeletedItsAuditLog(t *testing.T) {
	for _, entryCount := range []int{3, 20, 100, 600} {
		c := newRunningCluster(t, "ABC")
		c.commitEntries(entryCount)
		c.run(groupCompactionInterval + clock.Second)
		c.setGroups("ABD")
		c.start("D")
		c.waitForConvergence(20 * clock.Second)
		c.run(clock.Second)
		require.NoError(t, c.getNode("C").disk.RemoveAll(testDirectory+"/audit/group-0"))
		c.setGroups("ABC")
		c.waitForConvergence(20 * clock.Second)
		c.commitEntries(40)
		c.healAndVerify()
	}
}

func TestFormerHostRepairsItsAuditLogUnlessItIsDeleted(t *testing.T) {
	for _, damagedIndex := range []uint64{1, 100, 590} {
		for _, isRestarted := range []bool{false, true} {
			c := newRunningCluster(t, "ABC")
			c.commitEntries(600)
			c.setGroups("ABD")
			c.start("D")
			c.waitForConvergence(20 * clock.Second)
			c.commitEntries(100)
			if isRestarted {
				c.restart("C")
			}
			c.run(2 * clock.Second)
			image, log := c.getNode("C").disk, c.getAuditLog("C", 0)
			image.Corrupt(log.FindSegmentPath(damagedIndex), 1)
			image.Corrupt(testDirectory+"/audit/group-0/tail", 1)
			c.run(10 * clock.Second)
			if _, err := log.Verify(nil); err != nil {
				t.Fatalf("after damage at record %d (restarted: %t): %v", damagedIndex, isRestarted, err)
			}
			require.NoError(t, VerifyStore(image, testDirectory, []GroupID{0}))
			if damagedIndex == 1 {
				require.NoError(t, image.RemoveAll(testDirectory+"/audit/group-0"))
				c.run(10 * clock.Second)
				if size := image.GetSize(testDirectory + "/audit"); size > 0 {
					t.Errorf("C has copied %d bytes of the deleted log", size)
				}
			} else if isRestarted {
				c.restart("C")
			}
			c.setGroups("ABC")
			c.waitForConvergence(20 * clock.Second)
			c.commitEntries(40)
			c.healAndVerify()
		}
	}
}

func TestLearnerThatMissedItsRemovalRetires(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.setGroups("ABD")
	c.start("D")
	c.waitUntil("D is a learner", 5*clock.Second, func() bool { return len(c.getReplica("D").membership.GetLearners()) > 0 })
	c.isolate("D")
	c.setGroups("ABC")
	c.waitForConvergence(10 * clock.Second)
	c.run(clock.Second)
	c.intercept = nil
	c.waitUntil("D retires", 5*clock.Second, func() bool { return len(c.getNode("D").host.ListStatus()) == 0 })
}

func TestLeaderOutsideThePlacementHandsOverBeforeItsSuccessorRuns(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.setGroups("DBC")
	c.waitUntil("B leads", clock.Second, func() bool { return c.findLeader(0) == "B" })
}

func TestGroupThatNeverStartedStartsOnceItsDeadVoterIsReplaced(t *testing.T) {
	for _, members := range []string{"ABC", "ABCDE"} {
		c := newRunningCluster(t, members)
		c.kill("C")
		c.setGroups(members, members)
		c.requireNoLeader(1, 5*clock.Second)
		replaced := members[:2] + "F" + members[3:]
		c.setGroups(replaced, replaced)
		c.start("F")
		c.waitForConvergence(20 * clock.Second)
		c.healAndVerify()
	}
}

func TestGroupWithAnEntryWaitsForItsReplacedVoter(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.isolate("B")
	c.commitEntries(1)
	c.kill("C")
	c.setGroups("ABD")
	c.restartWithDisk("A", disk.New())
	c.intercept = nil
	c.start("D")
	c.requireNoLeader(0, 10*clock.Second)
	c.start("C")
	c.waitForConvergence(20 * clock.Second)
	c.healAndVerify()
}

func (c *cluster) requireNoLeader(id GroupID, duration clock.Millis) {
	c.t.Helper()
	c.run(duration)
	if leader := c.findLeader(id); leader != "" {
		c.t.Fatalf("%s leads group %d\n%s", leader, id, c.describe())
	}
}

// The running replicas cannot tell these schedules from that of TestGroupWithAnEntryWaitsForItsReplacedVoter, so a leader would lose an entry there.
func TestRestartedReplicasWaitForADeadOneThoughTheirDisksAreIntact(t *testing.T) {
	for _, test := range []struct{ members, restarted string }{{"ABC", "A"}, {"ABCDE", "AB"}} {
		c := newRunningCluster(t, test.members)
		c.kill("C")
		c.restart(test.restarted)
		c.requireNoLeader(0, 10*clock.Second)
		c.restartWithDisk("C", disk.New())
		c.healAndVerify()
	}
}
