package minutes

import (
	"errors"
	"io/fs"
	"math"
	"slices"
	"testing"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

const startTime = 500_000 * clock.Hour

func loadSettings(t *testing.T) *settings.Settings {
	deployment, err := config.Load("../../config/testdata/deployment.yaml")
	require.NoError(t, err)
	deployment.Budget = config.Budget{Window: clock.Hour.Duration(), CapDollars: 100}
	return settings.NewInitial(deployment)
}

func newCell(isp int) experience.Cell {
	return experience.Cell{
		Key:    experience.NewKey(topology.NewCohortID(1, isp, 1), 0, 1, true),
		Totals: experience.Totals{100, 90, 7, 80, 240_000, 250_000 * 8000, 10_000, 2, 1500},
	}
}

func newTestMinute(start clock.Millis, partCount uint32) Minute {
	return NewMinute(&message.MinuteSummary{StartMs: int64(start), PartCount: partCount}, []experience.Cell{newCell(0)})
}

func TestEachPartCountsOnceAndAMissingOneLowersTheCoverage(t *testing.T) {
	current := loadSettings(t)
	edges := current.Topology.ListNodes(config.RoleEdge)
	var recorder Recorder
	var finished []Minute
	statuses := map[topology.NodeID]*message.NodeStatus{}
	// The edges stop after a minute, the first one 20 s sooner, and their last statuses remain.
	for now := startTime + experience.PartInterval; now < startTime+3*clock.Minute; now += clock.Second {
		for index, edge := range edges {
			if start := now - now%experience.PartInterval - experience.PartInterval; start < startTime+clock.Minute-clock.Millis(max(0, 1-index))*20*clock.Second {
				part := &message.ExperiencePart{StartMs: int64(start), Cells: experience.EncodeCells([]experience.Cell{newCell(2)})}
				statuses[edge] = &message.NodeStatus{Edge: &message.EdgeStatus{Experience: part}}
			}
		}
		finished = append(finished, recorder.Record(&status.Snapshot{Now: now, Settings: current, Statuses: statuses})...)
	}
	if len(finished) != 1 {
		t.Fatalf("%d minutes, expected 1", len(finished))
	}
	partCount := float64(6*len(edges) - 2)
	part, expected := newCell(2), experience.Cell{Key: newCell(2).Key}
	expected.Totals.AddScaled(&part.Totals, partCount)
	cells, err := finished[0].DecodeCells()
	require.NoError(t, err)
	summary := finished[0].Summary
	if !slices.Equal(cells, []experience.Cell{expected}) || math.Abs(summary.Coverage-partCount/float64(6*len(edges))) > 1e-9 || summary.CapDollars != 100 {
		t.Errorf("cells %v and summary %v, expected %v", cells, summary, expected)
	}
}

func TestCellsBeyondTheLimitKeepTheirViewersWithoutAnISP(t *testing.T) {
	var table experience.Table
	const count = experience.MaxCellCount + 8192
	for index := range count {
		table.FindOrCreate(experience.NewKey(topology.NewCohortID(3, index%4096, 0), topology.ChannelID(index/4096), 0, true))[experience.ViewerSeconds]++
	}
	last := table.Cells[len(table.Cells)-1]
	if len(table.Cells) != experience.MaxCellCount+2 || !last.Key.IsCoarse() || last.Key.Cohort().Region() != 3 || last.Totals[experience.ViewerSeconds] != 4096 {
		t.Errorf("%d cells, the last %v; expected two coarse ones of 4096 s beyond the limit", len(table.Cells), last)
	}
}

func openTestStore(t *testing.T, fileSystem vfs.FS) *Store {
	store, err := OpenStore(fileSystem, "/minutes")
	require.NoError(t, err)
	return store
}

func TestBetterRecordStaysThroughARestart(t *testing.T) {
	fileSystem := disk.New()
	store := openTestStore(t, fileSystem)
	for _, partCount := range []uint32{5, 12, 7} {
		require.NoError(t, store.Write(newTestMinute(startTime, partCount)))
	}
	store = openTestStore(t, fileSystem)
	data, err := store.Read(startTime)
	require.NoError(t, err)
	minute, err := Decode(data)
	require.NoError(t, err)
	if minute.Summary.PartCount != 12 || store.Needs(minute.Summary) {
		t.Errorf("summary %v, expected the record of 12 parts", minute.Summary)
	}
}

func TestDamagedFileGivesWayToAPeersCopy(t *testing.T) {
	minute := newTestMinute(startTime, 1)
	for _, offset := range []int{20, len(minute.Encode()) - 1} {
		fileSystem := disk.New()
		store := openTestStore(t, fileSystem)
		require.NoError(t, store.Write(minute))
		data := minute.Encode()
		data[offset] ^= 1
		require.NoError(t, durable.WriteFile(fileSystem, store.getPath(startTime), data))
		store, openErr := OpenStore(fileSystem, "/minutes")
		_, readErr := store.Read(startTime)
		if openErr == nil && errors.Is(readErr, fs.ErrNotExist) || readErr == nil || !store.Needs(minute.Summary) {
			t.Errorf("damage at byte %d: errors %v and %v, expected one to name it, and the minute to be needed", offset, openErr, readErr)
		}
	}
}

// smallDisk has the size totalBytes.
type smallDisk struct {
	vfs.FS
	totalBytes uint64
}

func (d smallDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: d.totalBytes}, nil
}

func TestWholeWindowsExpireByAgeAndBySize(t *testing.T) {
	windows := loadSettings(t).Topology.Windows
	fileSize := uint64(len(newTestMinute(startTime, 1).Encode()))
	const week = 7 * 24 * clock.Hour
	for _, c := range []struct {
		totalBytes    uint64
		age           clock.Millis
		expectedCount int
	}{{1 << 40, week + 59*clock.Minute, 180}, {1 << 40, week + clock.Hour, 120}, {4 * 100 * fileSize, 3 * clock.Hour, 60}} {
		fileSystem := smallDisk{disk.New(), c.totalBytes}
		store := openTestStore(t, fileSystem)
		for index := range clock.Millis(180) {
			require.NoError(t, store.Write(newTestMinute(startTime+index*clock.Minute, 1)))
		}
		require.NoError(t, store.Prune(startTime+c.age, windows))
		summaries := openTestStore(t, fileSystem).ListSummaries()
		if len(summaries) != c.expectedCount || store.Needs(newTestMinute(startTime, 2).Summary) != (c.expectedCount == 180) {
			t.Errorf("%+v: %d minutes remain", c, len(summaries))
		}
	}
}
