package replica

import (
	"bytes"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
)

var haltProposal = []byte("halt")

// backUp returns an otherwise empty disk with a backup of the running node name.
func (c *cluster) backUp(name topology.NodeID) *disk.Disk {
	image := disk.New()
	_, err := c.getAuditLog(name, 0).CopyTo(audit.NewLog(image, "/backup", 0))
	require.NoError(c.t, err)
	return image
}

func (c *cluster) restore(name topology.NodeID, backup *disk.Disk) {
	image := backup.Copy()
	_, err := Restore(RestoreOptions{FileSystem: image, DataDirectory: testDirectory, Self: name, Groups: c.groups,
		BackupDirectories: []string{"/backup"}, Now: c.now, EncodeHalt: func(RestoreSource, uint64) ([]byte, error) { return haltProposal, nil }})
	require.NoError(c.t, err)
	c.restartWithDisk(name, image)
}

func (c *cluster) listHaltIndexes(name topology.NodeID) (indexes []uint64) {
	require.NoError(c.t, c.getAuditLog(name, 0).Replay(audit.Beginning, audit.End, &checksumMachine{onApply: func(entry Entry, _ uint64) {
		if bytes.Equal(entry.Data, haltProposal) {
			indexes = append(indexes, entry.Index)
		}
	}}))
	return indexes
}

func TestRestoreContinuesTheLongestBackupWithOneHalt(t *testing.T) {
	for _, entryCount := range []int{1, 10, 42, 600} {
		c := newRunningCluster(t, "ABCDE")
		c.commitEntries(5)
		shorter := c.backUp("A")
		lastIndex := c.commitEntries(entryCount)
		longer := c.backUp("A")
		c.kill("ABCDE")
		c.packets = nil
		c.restore("A", shorter)
		for _, name := range parseNames("BC") {
			c.restore(name, longer)
			c.run(50) // The two halts then differ.
		}
		c.restartWithDisk("D", disk.New())
		c.restartWithDisk("E", disk.New())
		c.healAndVerify()
		if indexes := c.listHaltIndexes("E"); len(indexes) != 1 || indexes[0] != lastIndex+1 {
			t.Errorf("halts at %v, expected one after entry %d", indexes, lastIndex)
		}
	}
}

func TestRestoreIntoARunningGroupChangesNothing(t *testing.T) {
	for laterEntryCount := range 3 {
		c := newRunningCluster(t, "ABC")
		c.commitEntries(20)
		backup := c.backUp("A")
		c.commitEntries(laterEntryCount)
		c.run(clock.Second)
		c.restore("C", backup)
		c.healAndVerify()
		if len(c.listHaltIndexes("C")) > 0 {
			t.Errorf("the restore of one replica halted a group with %d later entries", laterEntryCount)
		}
	}
}

func TestRestoredGroupDoesNotWaitForFormerMembers(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.commitEntries(20)
	backup := c.backUp("A")
	c.kill("ABC")
	c.packets = nil
	c.roleNodes = parseNames("ABCXY")
	for _, name := range parseNames("ABC") {
		c.restore(name, backup)
	}
	c.waitUntil("a leader", 5*clock.Second, func() bool { return c.findLeader(0) != "" })
}

func TestRestoredGroupCopiesNoLogOfAFormerMember(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.commitEntries(20)
	backup := c.backUp("A")
	c.commitEntries(5)
	formerLog := c.getReplica("A").describeLog()
	c.kill("ABC")
	c.packets = nil
	for _, name := range parseNames("ABC") {
		c.restore(name, backup)
	}
	// B has copied the log of a voter that finished its recovery, and has not finished its own.
	g := c.getReplica("B")
	g.startProbeRound()
	continued := g.describeLog()
	continued.State.RestoredAtMs = 0
	continued.Entries = g.log.encodeEntries(g.log.base.Index + 1)
	g.adoptLog(continued)
	if g.screenAnswer("X", formerLog) {
		t.Error("the restored replica may copy a log that lacks the halt")
	}
}
