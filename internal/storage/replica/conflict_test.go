package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
)

// createForeignDisk returns the disk of C in another bootstrap of members, whose restart has given it a high term.
func createForeignDisk(t *testing.T, members string, entryCount int) *disk.Disk {
	trial := newCluster(t, 2, members)
	trial.waitForConvergence(2 * clock.Second)
	trial.restart(members)
	trial.waitForConvergence(3 * clock.Second)
	trial.commitEntries(entryCount)
	trial.run(6 * clock.Second)
	trial.commitEntries(2)
	_, err := trial.pruneAuditLog("C")
	require.NoError(t, err)
	return trial.getNode("C").disk.Copy()
}

func (c *cluster) requireRefusal(name topology.NodeID) {
	c.t.Helper()
	c.run(5 * clock.Second)
	if failure := c.getNode(name).failure; !strings.Contains(fmt.Sprint(failure), "another history") {
		c.t.Fatalf("%s failed with %v, expected it to refuse its directory\n%s", name, failure, c.describe())
	}
}

func TestHazard31ForeignLogIsNeitherCopiedNorCounted(t *testing.T) {
	for name, test := range map[string]struct {
		ownCount, foreignCount int
		restarted              string
	}{
		"shorter":                        {600, 5, ""},
		"longer":                         {5, 600, ""},
		"equally long":                   {20, 18, ""},
		"pruned past the end of the own": {5, 2200, ""},
		"shorter, in a restart of all":   {600, 5, "AB"},
		"longer, in a restart of all":    {5, 600, "AB"},
		"pruned, in a restart of all":    {5, 2200, "AB"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newRunningCluster(t, "ABC")
			c.commitEntries(test.ownCount)
			c.run(6 * clock.Second)
			c.commitEntries(2)
			c.allowsFailure = true
			checksums := c.checksums
			lastApplied := c.lastApplied
			c.checksums = map[groupNumber]uint64{}
			c.lastApplied = map[GroupID]uint64{}
			c.kill(test.restarted)
			c.restartWithDisk("C", createForeignDisk(t, "ABC", test.foreignCount))
			require.NoError(t, c.getNode("C").host.Flush(c.now)) // C first replays its own log.
			c.checksums = checksums
			c.lastApplied = lastApplied
			c.start(test.restarted)
			if name == "pruned, in a restart of all" {
				// No replica can compare the histories, so all wait for the operator.
				c.requireRecovering("C", 5*clock.Second)
			} else {
				c.requireRefusal("C")
			}
			c.allowsFailure = false
			c.restartWithDisk("C", disk.New())
			c.healAndVerify()
		})
	}
}

func TestReplicaThatWasDownForLongerThanTheRetentionCatchesUp(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.commitEntries(5)
	c.kill("C")
	c.proposalInterval = 100
	const retention = 3 * clock.Minute
	for range 400 {
		c.run(clock.Second)
		for _, name := range parseNames("AB") {
			c.getNode(name).host.PruneAuditLogs(retention)
		}
	}
	c.proposalInterval = 0
	summary, err := c.getAuditLog("A", 0).Verify(nil)
	if age := c.now - summary.FirstAt; err != nil || age < retention || age > retention+2*clock.Minute {
		t.Errorf("the oldest record is %v old, expected the retention plus at most two segments (error: %v)", age.Duration(), err)
	}
	c.restart("ABC")
	c.waitForConvergence(5 * clock.Second)
}

func TestRestoredMajorityDoesNotContinueASurvivorWithoutAHalt(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.commitEntries(20)
	backup := c.backUp("B")
	lastIndex := c.commitEntries(20)
	c.restore("B", backup)
	c.restore("C", backup)
	c.requireRecovering("B", 5*clock.Second)
	backup = c.backUp("A")
	c.packets = nil
	for _, name := range parseNames("ABC") {
		c.restore(name, backup)
	}
	c.healAndVerify()
	if indexes := c.listHaltIndexes("B"); !slices.Equal(indexes, []uint64{lastIndex + 1}) {
		t.Errorf("halts at %v, expected one after the survivor's entry %d", indexes, lastIndex)
	}
}

// The group moves from ABC to ADE. A, B and C then start on disks from before the move, and D on an empty one, while E is cut
// off. A majority has lost its disks, and no host knows of E, so the earlier log continues, and its leader adds E again.
func TestRunningVoterOfAnAbandonedHistoryRejoins(t *testing.T) {
	for _, test := range []struct{ abandonedCount, continuedCount int }{{20, 1}, {600, 1}, {600, 100}, {1, 20}, {5, 600}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := newRunningCluster(t, "ABC")
			c.roleNodes = parseNames("ABCD")
			c.commitEntries(3)
			oldDisks := []*disk.Disk{c.getNode("A").disk.Copy(), c.getNode("B").disk.Copy(), c.getNode("C").disk.Copy(), disk.New()}
			c.setGroups("ADE")
			c.start("DE")
			c.waitForConvergence(20 * clock.Second)
			c.commitEntries(test.abandonedCount)
			c.run(6 * clock.Second)

			c.isolate("E")
			c.kill("ABCD")
			c.setGroups("ABD")
			clear(c.checksums)
			clear(c.lastApplied)
			for index, name := range parseNames("ABCD") {
				c.restartWithDisk(name, oldDisks[index])
			}
			c.waitForConvergence(20 * clock.Second)
			c.commitEntries(test.continuedCount)
			c.run(6 * clock.Second)

			c.intercept = nil
			c.setGroups("ADE")
			c.waitForConvergence(20 * clock.Second)
			c.healAndVerify()
		})
	}
}

func TestReplicaOfAnEarlierHistoryIsRefutedByTheSuccessorsOfItsPeers(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.commitEntries(20)
	backup := c.backUp("B")
	c.commitEntries(20)
	c.kill("ABC")
	earlierDisk := c.getNode("A").disk.Copy()
	c.packets, c.checksums, c.lastApplied = nil, map[groupNumber]uint64{}, map[GroupID]uint64{}
	for _, name := range parseNames("ABC") {
		c.restore(name, backup)
	}
	c.waitForConvergence(5 * clock.Second)
	for _, step := range [][3]string{{"A", "D", "BCD"}, {"B", "E", "CDE"}, {"C", "F", "DEF"}} {
		c.setGroups(step[2])
		c.start(step[1])
		c.waitForConvergence(20 * clock.Second)
		c.kill(step[0])
	}
	c.setGroups("AEF")
	checksums, lastApplied := c.checksums, c.lastApplied
	c.checksums, c.lastApplied = map[groupNumber]uint64{}, map[GroupID]uint64{}
	c.restartWithDisk("A", earlierDisk)
	require.NoError(t, c.getNode("A").host.Flush(c.now)) // A first replays its own log.
	c.checksums, c.lastApplied = checksums, lastApplied
	c.waitForConvergence(20 * clock.Second)
}
