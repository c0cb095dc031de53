package replica

import (
	"strings"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
)

// moveGroupBack moves a group from ABC to ADE while B is down, and places it on ABC again while D and E are cut off. A and
// C start on what replaceDisk makes of their disks from before the move. Of the voters, only A has lost its disk.
func moveGroupBack(t *testing.T, replaceDisk func(name string, old *disk.Disk) *disk.Disk) *cluster {
	c := newRunningCluster(t, "ABC")
	c.roleNodes = parseNames("ABCDE")
	c.commitEntries(3)
	c.kill("B")
	diskA := replaceDisk("A", c.getNode("A").disk.Copy())
	diskC := replaceDisk("C", c.getNode("C").disk.Copy())
	c.setGroups("ADE")
	c.start("DE")
	c.waitForConvergence(20 * clock.Second)
	c.commitEntries(3)
	c.isolate("DE")
	c.setGroups("ABC")
	c.restartWithDisk("A", diskA)
	c.restartWithDisk("C", diskC)
	c.start("B")
	return c
}

func TestFormerMembersOnOldOrEmptyDisksWaitForTheirSuccessors(t *testing.T) {
	for _, wiped := range []string{"", "A", "C", "AC"} {
		c := moveGroupBack(t, func(name string, old *disk.Disk) *disk.Disk {
			if strings.Contains(wiped, name) {
				return disk.New()
			}
			return old
		})
		for _, name := range parseNames("ABC") {
			c.requireRecovering(name, 3*clock.Second)
		}
		c.intercept = nil
		c.waitForConvergence(30 * clock.Second)
		c.healAndVerify()
	}
}

func TestOutdatedVoterWaitsForTheOnlyNodeThatKnowsOfAMove(t *testing.T) {
	for _, placement := range []string{"BCD", "ABC"} {
		c := newRunningCluster(t, "ABC")
		c.roleNodes = parseNames("ABCD")
		c.kill("C")
		c.setGroups("BCD")
		c.start("D")
		c.waitUntil("A has left", 20*clock.Second, func() bool { return len(c.getNode("A").host.ListStatus()) == 0 })
		c.commitEntries(3)
		c.isolate("D")
		c.setGroups(placement)
		c.restartWithDisk("A", disk.New())
		c.restartWithDisk("B", disk.New())
		c.start("C")
		c.requireRecovering("C", 5*clock.Second)
		c.intercept = nil
		c.waitForConvergence(30 * clock.Second)
		c.healAndVerify()
	}
}

func TestRestartedGroupRecoversThoughItHasPrunedTheRecordsOfItsFormerMembers(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.roleNodes = parseNames("ABCDE")
	c.setGroups("ADE")
	c.start("DE")
	c.waitForConvergence(20 * clock.Second)
	c.commitSegments(5)
	c.requirePrune("ADE")
	c.restart("ABCDE")
	c.waitForConvergence(10 * clock.Second)
}

func TestRestartedGroupRecoversThoughANodeThatNeverHostedItIsDead(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.roleNodes = parseNames("ABCDE")
	c.start("D")
	c.restart("ABC")
	for _, name := range parseNames("ABC") {
		c.getNode(name).host.SetPossibleVoters([][]topology.NodeID{parseNames("ABCD")})
	}
	c.waitForConvergence(10 * clock.Second)
	c.healAndVerify()
}
