package replica

import (
	"errors"
	"flag"
	"log/slog"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/audit"
	"kiwara.example/steer/internal/storage/durable"
)

const testStorePath = testDirectory + "/" + storeFileName

var hourCount = flag.Int("hours", 1, "virtual hours for TestDiskAndMemoryStayBounded")

func flipByte(t *testing.T, image *disk.Disk, path string, offset int) {
	t.Helper()
	data, err := durable.ReadFile(image, path)
	require.NoError(t, err)
	data[offset] ^= 0x55
	require.NoError(t, durable.WriteFile(image, path, data))
}

func TestDamagedStoreOpensAsAPastState(t *testing.T) {
	c := newRunningCluster(t, "A")
	c.commitEntries(8)
	complete := c.getReplica("A").log
	c.kill("A")
	previousIndex := uint64(0)
	for offset := range c.getNode("A").disk.GetSize(testStorePath) {
		image := c.getNode("A").disk.Copy()
		flipByte(t, image, testStorePath, offset)
		s, err := openStore(image, testDirectory, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		log := s.ensureLog(0)
		if log.getLastIndex() < previousIndex || log.getLastIndex() >= complete.getLastIndex() ||
			!slices.EqualFunc(log.encodeEntries(1), complete.encodeEntries(1)[:len(log.entries)], slices.Equal) {
			t.Fatalf("damage at offset %d gave a log of %d entries that is not the prefix before it", offset, log.getLastIndex())
		}
		previousIndex = log.getLastIndex()
	}
	if previousIndex != complete.getLastIndex()-1 {
		t.Errorf("damage in the last frame left %d of %d entries", previousIndex, complete.getLastIndex())
	}
}

func TestOpeningAStoreOfVersion1LocksOutItsRelease(t *testing.T) {
	image := disk.New()
	require.NoError(t, durable.CreateDirectory(image, testDirectory))
	log := newStore(image, testDirectory).ensureLog(0)
	log.initialize(parseNames("ABC"))
	stored := &message.StoreFrame{FormatVersion: 1, Updates: []*message.LogUpdate{log.takeUpdate()}}
	require.NoError(t, durable.WriteFile(image, testStorePath, durable.AppendFrame(nil, stored)))
	_, err := openStore(image, testDirectory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	data, err := durable.ReadFile(image, testStorePath)
	require.NoError(t, err)
	first := &message.StoreFrame{}
	if _, err := durable.ParseFrame(data, first); err != nil || first.FormatVersion <= 1 {
		t.Errorf("the first frame has version %d (error: %v), expected one above 1", first.FormatVersion, err)
	}
}

func TestStoreOfAnotherVersionIsRefusedAndKept(t *testing.T) {
	image := disk.New()
	frame := durable.AppendFrame(nil, &message.StoreFrame{FormatVersion: storeFormatVersion + 1})
	require.NoError(t, durable.CreateDirectory(image, testDirectory))
	require.NoError(t, durable.WriteFile(image, testStorePath, frame))
	if _, err := openStore(image, testDirectory, slog.New(slog.DiscardHandler)); !errors.Is(err, durable.ErrFormatVersion) {
		t.Errorf("openStore returned %v, expected ErrFormatVersion", err)
	}
	if size := image.GetSize(testStorePath); size != len(frame) {
		t.Errorf("the store has %d bytes, expected %d", size, len(frame))
	}
}

func TestFullDiskStopsTheHostBeforeItAcknowledges(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.allowsFailure = true
	c.isolate("C")
	c.getNode("B").disk.SetFull(true)
	index := c.propose("A")
	c.run(200)
	if !errors.Is(c.getNode("B").failure, syscall.ENOSPC) || c.lastApplied[0] >= index {
		t.Errorf("B failed with %v and entry %d is applied; expected ENOSPC and no commit of %d", c.getNode("B").failure, c.lastApplied[0], index)
	}
	c.getNode("B").disk.SetFull(false)
	c.start("B")
	c.healAndVerify()
}

func TestPowerLossOnAllReplicasLosesNothing(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	for seed := range uint64(10) {
		c.commitEntries(50 + c.random.IntN(50))
		c.run(clock.Millis(c.random.IntN(6000)))
		c.commitEntries(1)
		c.kill("ABC")
		for _, n := range c.nodes {
			n.disk = n.disk.CopyAfterPowerLoss(seed)
		}
		c.start("ABC")
		c.healAndVerify()
	}
	if c.eventCounts["removing a torn audit tail"] == 0 {
		t.Error("no power loss tore an audit segment")
	}
}

func TestDamagedAuditSegmentsAreRepairedFromPeers(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.proposalSize = 3000 // A segment then takes several chunks.
	c.commitEntries(1200)
	c.run(6 * clock.Second)
	damage := func(name topology.NodeID, index uint64) {
		flipByte(t, c.getNode(name).disk, c.getAuditLog(name, 0).FindSegmentPath(index), 5000)
		if c.verifyAuditLog(name, 0) == nil {
			t.Fatalf("the damage of record %d on %s is not detected", index, name)
		}
	}
	// The first peer that B asks has the same damage.
	damage("A", 100)
	damage("B", 100)
	damage("C", 1200)
	require.NoError(t, c.getNode("C").disk.Remove(c.getAuditLog("C", 0).FindSegmentPath(1)))
	c.run(15 * clock.Second)
	require.NoError(t, c.verifyAuditLogs())

	c.kill("B")
	require.NoError(t, c.getNode("B").disk.RemoveAll(testDirectory+"/audit"))
	c.start("B")
	c.healAndVerify()
}

func TestWipedReplicaFollowsItsPeersPruning(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.commitEntries(2200)
	c.run(6 * clock.Second)
	var firstRetained uint64
	for _, name := range parseNames("AB") {
		var err error
		firstRetained, err = c.pruneAuditLog(name)
		require.NoError(t, err)
	}
	c.restartWithDisk("C", disk.New())
	c.waitForConvergence(5 * clock.Second)
	summary, err := c.getAuditLog("C", 0).Verify(nil)
	if err != nil || firstRetained == 1 || summary.FirstIndex != firstRetained {
		t.Errorf("C starts at record %d (error: %v), expected %d", summary.FirstIndex, err, firstRetained)
	}
}

func measureHeap() int {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int(statistics.HeapAlloc)
}

// The test is not parallel, because it measures the process's heap, which includes the in-memory disks.
func TestDiskAndMemoryStayBounded(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.proposalInterval = clock.Second
	c.proposalSize = 1000
	c.kill("C")          // A dead follower must not hold back compaction.
	c.commitEntries(100) // The shared compressors allocate their buffers on first use.
	c.run(clock.Minute)
	baseline := measureHeap()
	maxEntryCount := 0
	maxStoreSize := 0
	maxHeapGrowth := 0
	for minute := 1; minute <= *hourCount*60; minute++ {
		c.run(clock.Minute)
		clear(c.checksums)
		for _, name := range parseNames("AB") {
			maxEntryCount = max(maxEntryCount, len(c.getReplica(name).log.entries))
			maxStoreSize = max(maxStoreSize, c.getNode(name).disk.GetSize(testStorePath))
			_, err := c.pruneAuditLog(name)
			require.NoError(t, err)
		}
		if minute%30 == 0 {
			maxHeapGrowth = max(maxHeapGrowth, measureHeap()-baseline)
		}
	}
	t.Logf("%d entries: at most %d in a log, %d bytes in a store, %d bytes of heap growth", c.lastApplied[0], maxEntryCount, maxStoreSize, maxHeapGrowth)
	if maxEntryCount > 3*audit.BlockLength || maxStoreSize > 2<<20 || maxHeapGrowth > 10<<20 {
		t.Error("expected at most 48 entries, 2 MiB and 10 MiB")
	}
	c.start("C")
	c.waitForConvergence(5 * clock.Second)
}

func TestCatchUpOfManyGroupsLimitsTheBytesInFlight(t *testing.T) {
	c := newRunningCluster(t, slices.Repeat([]string{"ABC"}, 30)...)
	c.proposalInterval = 100
	c.proposalSize = 2000
	c.run(20 * clock.Second)
	c.proposalInterval = 0
	c.delay = 40
	c.restartWithDisk("C", disk.New())
	maxByteCount := 0
	c.waitUntil("C catches up", 10*clock.Second, func() bool {
		byteCount := 0
		for _, p := range c.packets {
			for _, m := range p.batch.Messages {
				byteCount += len(m.GetSegmentChunk().GetData())
			}
		}
		maxByteCount = max(maxByteCount, byteCount)
		return c.hasConverged()
	})
	if maxByteCount == 0 || maxByteCount > 1<<20 {
		t.Errorf("%d bytes of segments were in flight, expected 1 to %d", maxByteCount, 1<<20)
	}
	require.NoError(t, c.verifyAuditLogs())
}

func TestUnreadableFilesAreFetchedAgain(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.commitEntries(1200)
	c.run(6 * clock.Second)
	// The first peer that B asks cannot read that segment either.
	for _, name := range parseNames("AB") {
		c.getNode(name).disk.MakeUnreadable(c.getAuditLog(name, 0).FindSegmentPath(100))
	}
	c.run(15 * clock.Second)
	require.NoError(t, c.verifyAuditLogs())
	for _, path := range []string{testStorePath, c.getAuditLog("C", 0).FindSegmentPath(1200)} {
		c.getNode("C").disk.MakeUnreadable(path)
		c.restart("C")
		c.healAndVerify()
	}
}

func TestEntryCommitsOnlyOnceAQuorumHasSyncedIt(t *testing.T) {
	for _, slowName := range parseNames("AB") {
		c := newRunningCluster(t, "ABC")
		c.isolate("C")
		c.getNode(slowName).syncLatency = 2 * clock.Second
		index := c.propose("A")
		duration := c.waitUntil("the entry commits", 3*clock.Second, func() bool { return c.lastApplied[0] >= index })
		if duration < 2*clock.Second || c.eventCounts["lost leadership"] > 0 {
			t.Errorf("with a slow disk on %s, the commit took %d ms, and the events are %v", slowName, duration, c.eventCounts)
		}
	}
}
