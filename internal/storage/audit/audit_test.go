package audit

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

// In group 0, segments start at the records 1, 33, 545, 1057 and so on.

// counter's state is the index of the last entry. It records the entries since its last Restore.
type counter struct {
	index   uint64
	applied []Entry
}

func (c *counter) Apply(entry Entry) {
	c.index = entry.Index
	c.applied = append(c.applied, entry)
}
func (c *counter) Snapshot() []byte { return strconv.AppendUint(nil, c.index, 10) }
func (*counter) GetKind() string    { return "counter" }

func (c *counter) Restore(snapshot []byte) (err error) {
	c.applied = nil
	c.index, err = strconv.ParseUint(string(snapshot), 10, 64)
	return err
}

func newCounter() StateMachine { return &counter{} }

func buildEntry(index uint64) Entry {
	return Entry{Index: index, Term: 1 + index/100, At: clock.Millis(index) * clock.Second, Data: fmt.Append(nil, "entry ", index)}
}

func loadWriter(t testing.TB, log Log, base Position) *Writer {
	t.Helper()
	w := NewWriter(log, &counter{}, slog.New(slog.DiscardHandler))
	if ok, err := w.Load(base, []byte("0")); !ok {
		t.Fatalf("the log does not hold record %d (error: %v)", base.Index, err)
	}
	return w
}

func appendThrough(t testing.TB, w *Writer, lastIndex uint64) Position {
	for w.GetPosition().Index < lastIndex {
		require.NoError(t, w.Append(buildEntry(w.GetPosition().Index+1)))
	}
	return w.GetPosition()
}

func createLog(t testing.TB, lastIndex uint64) Log {
	log := NewLog(disk.New(), "/data", 0)
	appendThrough(t, loadWriter(t, log, Position{}), lastIndex)
	return log
}

func editFile(t *testing.T, log Log, path string, edit func([]byte) []byte) {
	data, err := durable.ReadFile(log.fileSystem, path)
	require.NoError(t, err)
	require.NoError(t, durable.WriteFile(log.fileSystem, path, edit(data)))
}

// editBlock changes the block that holds index, uncompressed, and gives it a valid checksum.
func editBlock(t *testing.T, log Log, index uint64, edit func(*message.AuditBlock)) {
	_, blocks, err := log.readValidPrefix(index)
	require.NoError(t, err)
	var data []byte
	for _, current := range blocks {
		if current.FirstIndex <= index && index <= current.getEnd().Index {
			current.Records, _ = current.decompress(current.Records)
			current.Snapshot, _ = current.decompress(current.Snapshot)
			current.Compressed = false
			edit(current.AuditBlock)
		}
		data = durable.AppendFrame(data, current.AuditBlock)
	}
	require.NoError(t, durable.WriteFile(log.fileSystem, log.FindSegmentPath(index), data))
}

func requireSameEntries(t *testing.T, entries []Entry, firstIndex, lastIndex uint64) {
	t.Helper()
	if uint64(len(entries)) != lastIndex+1-firstIndex {
		t.Fatalf("%d entries, expected %d to %d", len(entries), firstIndex, lastIndex)
	}
	for offset, entry := range entries {
		if expected := buildEntry(firstIndex + uint64(offset)); fmt.Sprint(entry) != fmt.Sprint(expected) {
			t.Fatalf("entry %v, expected %v", entry, expected)
		}
	}
}

func TestReplayReturnsEveryEntryAtEachLength(t *testing.T) {
	log := NewLog(disk.New(), "/data", 0)
	w := loadWriter(t, log, Position{})
	for lastIndex := range uint64(70) {
		appendThrough(t, w, lastIndex)
		var replayed counter
		require.NoError(t, log.Replay(Beginning, End, &replayed))
		requireSameEntries(t, replayed.applied, 1, lastIndex)
		if summary, err := log.Verify(newCounter); err != nil || summary.Last != w.GetPosition() {
			t.Fatalf("Verify ends at record %d with error %v, expected %d", summary.Last.Index, err, lastIndex)
		}
	}
}

func TestLookUpByTimeReadsOneSegment(t *testing.T) {
	log := createLog(t, 3000)
	for _, index := range []uint64{1, 32, 33, 544, 545, 546, 2000, 2999, 3000} {
		var replayed counter
		at := buildEntry(index).At
		require.NoError(t, log.Replay(at, at, &replayed))
		first, _ := log.findSegment(index)
		requireSameEntries(t, replayed.applied, first, index)
	}
}

func TestVerifyNamesTheFirstBadRecord(t *testing.T) {
	for name, test := range map[string]struct {
		damage  func(t *testing.T, log Log)
		index   uint64
		problem Problem
	}{
		"flipped bit": {func(t *testing.T, log Log) {
			_, blocks, _ := log.readValidPrefix(33)
			editFile(t, log, log.FindSegmentPath(33), func(data []byte) []byte { data[blocks[1].endOffset+40] ^= 1; return data })
		}, 65, Damaged},
		"truncated old segment": {func(t *testing.T, log Log) {
			editFile(t, log, log.FindSegmentPath(33), func(data []byte) []byte { return data[:len(data)-1] })
		}, 529, Damaged},
		"torn tail": {func(t *testing.T, log Log) {
			editFile(t, log, log.getTailPath(), func(data []byte) []byte { return data[:len(data)-1] })
		}, 1100, Torn},
		"missing first segment":  {func(_ *testing.T, log Log) { _ = log.fileSystem.Remove(log.FindSegmentPath(1)) }, 1, Missing},
		"missing middle segment": {func(_ *testing.T, log Log) { _ = log.fileSystem.Remove(log.FindSegmentPath(545)) }, 545, Missing},
		"missing last segment":   {func(_ *testing.T, log Log) { _ = log.fileSystem.Remove(log.FindSegmentPath(1057)) }, 1057, Missing},
		"altered record": {func(t *testing.T, log Log) {
			editBlock(t, log, 600, func(content *message.AuditBlock) {
				recordSize := len(content.Records) / BlockLength
				content.Records[(600-593)*recordSize+recordHeaderSize] ^= 1
			})
		}, 600, Altered},
		"altered segment with recomputed hashes": {func(t *testing.T, log Log) {
			other := NewLog(disk.New(), "/data", 0)
			w := loadWriter(t, other, Position{})
			require.NoError(t, w.Append(Entry{Index: 1, Data: []byte("other")}))
			appendThrough(t, w, 32)
			editFile(t, log, log.FindSegmentPath(1), func([]byte) []byte { data, _, _ := other.ReadChunk(1, 0, 1<<20); return data })
		}, 33, Altered},
		"altered snapshot": {func(t *testing.T, log Log) {
			editBlock(t, log, 545, func(content *message.AuditBlock) { content.Snapshot = []byte("7") })
		}, 545, Altered},
	} {
		t.Run(name, func(t *testing.T) {
			log := createLog(t, 1100)
			test.damage(t, log)
			summary, err := log.Verify(newCounter)
			if defect, ok := errors.AsType[*RecordError](err); !ok || defect.Index != test.index || defect.Problem != test.problem {
				t.Errorf("Verify returned %v, expected that record %d is %s", err, test.index, test.problem)
			}
			if summary.Last.Index >= test.index {
				t.Errorf("the summary covers %d records", summary.Last.Index)
			}
		})
	}
}

func TestEveryFlippedByteIsDetected(t *testing.T) {
	log := createLog(t, 51)
	for _, path := range []string{log.FindSegmentPath(1), log.FindSegmentPath(33), log.getTailPath()} {
		for offset := range log.fileSystem.(*disk.Disk).GetSize(path) {
			flip := func(data []byte) []byte { data[offset] ^= 0x10; return data }
			editFile(t, log, path, flip)
			if _, err := log.Verify(nil); err == nil {
				t.Fatalf("Verify accepts a flipped byte at offset %d of %s", offset, path)
			}
			editFile(t, log, path, flip)
		}
	}
}

func TestRestartedWriterProducesIdenticalFiles(t *testing.T) {
	expected := createLog(t, 700)
	log := NewLog(disk.New(), "/data", 0)
	w := loadWriter(t, log, Position{})
	base := appendThrough(t, w, 528)
	require.NoError(t, w.Sync(0, base.Index))
	appendThrough(t, w, 600)
	for seed := range uint64(20) {
		restarted := NewLog(log.fileSystem.(*disk.Disk).CopyAfterPowerLoss(seed), "/data", 0)
		appendThrough(t, loadWriter(t, restarted, base), 700)
		for _, index := range []uint64{1, 33, 545} {
			actualData, _, _ := restarted.ReadChunk(index, 0, 1<<20)
			if expectedData, _, _ := expected.ReadChunk(index, 0, 1<<20); !slices.Equal(actualData, expectedData) {
				t.Fatalf("seed %d: the segment at %d differs", seed, index)
			}
		}
	}
}

func TestWriterSetsAsideAConflictingHistory(t *testing.T) {
	log := NewLog(disk.New(), "/data", 0)
	w := loadWriter(t, log, Position{})
	base := appendThrough(t, w, 64)
	appendThrough(t, w, 600)
	w = loadWriter(t, log, base)
	require.NoError(t, w.Append(Entry{Index: 65, Term: 9}))
	end := appendThrough(t, w, 90)
	names, _ := log.fileSystem.List(log.directory)
	if summary, err := log.Verify(newCounter); err != nil || summary.Last != end || len(names) != 5 {
		t.Errorf("Verify ends at record %d with error %v in %v; expected 90, and two abandoned segments", summary.Last.Index, err, names)
	}
}

func TestInstallRejectsAnAlteredSegment(t *testing.T) {
	source := NewLog(disk.New(), "/data", 0)
	target := appendThrough(t, loadWriter(t, source, Position{}), 32)
	w := loadWriter(t, NewLog(disk.New(), "/data", 0), Position{})
	intact, _, _ := source.ReadChunk(1, 0, 1<<20)
	editBlock(t, source, 1, func(content *message.AuditBlock) { content.Records[recordHeaderSize] ^= 1 })
	altered, _, _ := source.ReadChunk(1, 0, 1<<20)
	for index, data := range [][]byte{altered, intact[:len(intact)-1], intact} {
		replacement := w.NewReplacement(target, data)
		if replacement != nil {
			require.NoError(t, replacement.Stage())
			require.NoError(t, w.Install(replacement))
		}
		if _, installed, err := w.CheckSegment(target); err != nil || installed != (index == 2) {
			t.Errorf("copy %d: installed is %t, error %v", index, installed, err)
		}
	}
}

func TestOtherFormatVersionIsRefused(t *testing.T) {
	log := createLog(t, 20)
	editBlock(t, log, 1, func(content *message.AuditBlock) { content.FormatVersion++ })
	_, verifyErr := log.Verify(nil)
	_, loadErr := NewWriter(log, &counter{}, slog.New(slog.DiscardHandler)).Load(Position{}, []byte("0"))
	if !errors.Is(verifyErr, durable.ErrFormatVersion) || !errors.Is(loadErr, durable.ErrFormatVersion) {
		t.Errorf("Verify returned %v and Load %v, expected ErrFormatVersion", verifyErr, loadErr)
	}
}

func TestPruneKeepsEverythingFromItsLimit(t *testing.T) {
	log := createLog(t, 3000)
	for _, test := range []struct{ limit, firstRetained uint64 }{{20, 1}, {544, 33}, {545, 545}, {100, 545}, {9000, 1569}} {
		firstRetained, err := log.Prune(buildEntry(test.limit).At, Span{})
		require.NoError(t, err)
		var replayed counter
		require.NoError(t, log.Replay(Beginning, End, &replayed))
		requireSameEntries(t, replayed.applied, test.firstRetained, 3000)
		if _, err := log.Verify(newCounter); err != nil || firstRetained != test.firstRetained {
			t.Errorf("limit %d: the log starts at %d with error %v, expected %d", test.limit, firstRetained, err, test.firstRetained)
		}
	}
	if names, _ := log.fileSystem.List(log.directory); len(names) != minRetainedSegmentCount+2 {
		t.Errorf("the files are %v, expected three segments, the tail and one marker", names)
	}
}

func TestReadersAndBackupsRunBesideAWriter(t *testing.T) {
	log := NewLog(vfs.Default, t.TempDir(), 0)
	w := loadWriter(t, log, Position{})
	defer w.Close()
	finished := make(chan error, 1)
	go func() {
		var err error
		for index := uint64(1); index <= 5000 && err == nil; index++ {
			err = w.Append(buildEntry(index))
		}
		finished <- err
	}()
	for previousIndex := uint64(0); len(finished) == 0; {
		var replayed counter
		require.NoError(t, log.Replay(Beginning, End, &replayed))
		requireSameEntries(t, replayed.applied, 1, max(replayed.index, previousIndex))
		summary, err := log.CopyTo(NewLog(vfs.Default, t.TempDir(), 0))
		require.NoError(t, err)
		previousIndex = summary.Last.Index
	}
	require.NoError(t, <-finished)
}

func TestVerifyStopsReadingAtTheFirstDamage(t *testing.T) {
	log := NewLog(vfs.Default, t.TempDir(), 0)
	writer := loadWriter(t, log, Position{})
	appendThrough(t, writer, 20)
	require.NoError(t, writer.Close())
	require.NoError(t, os.Truncate(log.FindSegmentPath(1), 1<<30))
	data, _, err := log.readBlocks(log.FindSegmentPath(1), 1)
	if err == nil || len(data) > 1<<20 {
		t.Errorf("%d bytes were read, with the error %v", len(data), err)
	}
}
