package replica

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/vfs"
)

// overwriteStore damages the file that the running host has open.
func overwriteStore(t *testing.T, image *disk.Disk) {
	file, err := image.OpenReadWrite(testStorePath)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), int64(image.GetSize(testStorePath)/2))
	require.NoError(t, err)
}

func TestRunningHostRewritesItsDamagedStore(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *disk.Disk){
		"overwritten": overwriteStore,
		"unreadable":  func(_ *testing.T, image *disk.Disk) { image.MakeUnreadable(testStorePath) },
		"deleted":     func(t *testing.T, image *disk.Disk) { require.NoError(t, image.Remove(testStorePath)) },
	} {
		t.Run(name, func(t *testing.T) {
			c := newRunningCluster(t, "ABC")
			c.commitEntries(20)
			for _, n := range c.nodes {
				damage(t, n.disk)
				c.run(2 * storeCheckInterval)
				require.NoError(t, VerifyStore(n.disk, testDirectory, nil))
			}
			c.commitEntries(1)
			c.restart("ABC")
			c.healAndVerify()
			if count := c.eventCounts["rewriting a damaged Raft store"]; count != 3 {
				t.Errorf("%d stores were rewritten, expected 3", count)
			}
		})
	}
}

func TestClosingHostRewritesItsDamagedStore(t *testing.T) {
	c := newRunningCluster(t, "A")
	c.commitEntries(20)
	image := c.getNode("A").disk
	overwriteStore(t, image)
	c.kill("A")
	require.NoError(t, VerifyStore(image, testDirectory, nil))
}

func TestIntactStoreIsNotReportedDuringItsRewrites(t *testing.T) {
	c := newRunningCluster(t, "ABC")
	c.proposalSize = 50_000
	c.proposalInterval = 100
	c.getNode("C").syncLatency = 1500
	c.run(clock.Minute)
	if count := c.eventCounts["rewriting a damaged Raft store"]; count > 0 || c.getNode("C").host.store.rewriteCount < 4 {
		t.Errorf("%d reports of damage in %d rewrites", count, c.getNode("C").host.store.rewriteCount)
	}
}

// writeBackFailures reports each failure as Linux does: to the next sync of every descriptor that was open.
type writeBackFailures struct {
	vfs.FS
	failureCount int
}

type descriptor struct {
	vfs.File
	fileSystem    *writeBackFailures
	reportedCount int
}

func (w *writeBackFailures) Create(name string) (vfs.File, error) {
	file, err := w.FS.Create(name)
	return &descriptor{file, w, w.failureCount}, err
}

func (w *writeBackFailures) Open(name string) (vfs.File, error) {
	file, err := w.FS.Open(name)
	return &descriptor{file, w, w.failureCount}, err
}

func (d *descriptor) Sync() error {
	if d.reportedCount < d.fileSystem.failureCount {
		d.reportedCount = d.fileSystem.failureCount
		return syscall.EIO
	}
	return d.File.Sync()
}

func TestEachOverlappingSyncReportsAWriteBackError(t *testing.T) {
	fileSystem := &writeBackFailures{FS: disk.New()}
	s, err := openStore(fileSystem, testDirectory, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	var jobs []func()
	for range maxPendingSyncCount {
		require.NoError(t, s.save(nil, func(job func()) { jobs = append(jobs, job) }, 0))
	}
	fileSystem.failureCount++
	jobs[len(jobs)-1]()
	for index := range jobs {
		if err := s.finishSync(); !errors.Is(err, syscall.EIO) {
			t.Errorf("sync %d returned %v after its data failed to reach the disk", index, err)
		}
	}
}
