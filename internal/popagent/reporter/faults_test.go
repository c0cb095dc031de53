package reporter

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/logship"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/vfs"
)

// faultFixture runs a meter on real files in virtual time, and bills its readings as a ledger does.
type faultFixture struct {
	*meterFixture
	random      *rand.Rand
	now         clock.Millis
	isDown      bool
	servedBytes int64
	// billedBytes sums the increments of the readings. A counter that falls or has a new epoch counts from 0.
	billedBytes int64
	last        reading
	isDoubtful  bool
	// rotatedCount is the highest suffix of a rotated file.
	rotatedCount int
}

func newFaultFixture(t *testing.T, seed uint64) *faultFixture {
	f := &faultFixture{meterFixture: newMeterFixture(t), random: rand.New(rand.NewPCG(seed, 0)), now: testTime}
	f.last.epoch = f.epoch
	return f
}

func (f *faultFixture) serveRequests() {
	for range 1 + f.random.IntN(4) {
		f.now += clock.Millis(1 + f.random.IntN(300))
		byteCount := 1 + f.random.Int64N(1e6)
		f.servedBytes += byteCount
		padding := []int{0, 300, 300, 300, 5000, 70_000}[f.random.IntN(6)]
		f.write(fmt.Sprintf(`{"time":%.3f,"bytes":%d,"cmcd":"%s"}`+"\n", f.now.Seconds(), byteCount, strings.Repeat("x", padding)))
	}
}

func (f *faultFixture) readLog() {
	if f.isDown {
		f.log.close()
		f.startMeter()
		f.isDown = false
	}
	require.NoError(f, f.read(f.now, func(clock.Millis, *logship.Line) {}))
}

func (f *faultFixture) sendReport() {
	f.readLog()
	require.NoError(f, f.save())
	if f.epoch != f.last.epoch || f.cumulativeBytes < f.last.cumulativeBytes {
		f.isDoubtful = true
		f.last = reading{}
	}
	f.billedBytes += f.cumulativeBytes - f.last.cumulativeBytes
	f.last = reading{f.now, f.epoch, f.cumulativeBytes, f.cumulativeRequests}
}

func (f *faultFixture) crash() {
	f.log.close()
	f.isDown = true
}

func (f *faultFixture) pause() { f.now += clock.Millis(f.random.IntN(100)) * clock.Second }

func (f *faultFixture) getRotatedPath(index int) string { return fmt.Sprint(f.logPath, ".", index) }

func (f *faultFixture) shiftRotatedFiles() {
	for index := f.rotatedCount; index > 0; index-- {
		for _, extension := range []string{"", ".gz"} {
			if err := os.Rename(f.getRotatedPath(index)+extension, f.getRotatedPath(index+1)+extension); !errors.Is(err, fs.ErrNotExist) {
				require.NoError(f, err)
			}
		}
	}
	f.rotatedCount++
}

func (f *faultFixture) rotateByRenaming() {
	f.shiftRotatedFiles()
	require.NoError(f, os.Rename(f.logPath, f.getRotatedPath(1)))
	if f.random.IntN(2) == 0 {
		// nginx has not been signaled yet.
		f.serveRequests()
	}
	require.NoError(f, f.writer.Close())
	f.reopenLog()
}

func (f *faultFixture) rotateByCopying() {
	f.shiftRotatedFiles()
	content, err := os.ReadFile(f.logPath)
	require.NoError(f, errors.Join(err, os.WriteFile(f.getRotatedPath(1), content, 0o600), os.Truncate(f.logPath, 0)))
}

func (f *faultFixture) compressRotatedFiles() {
	for index := 1 + f.random.IntN(2); index <= f.rotatedCount; index++ {
		content, err := os.ReadFile(f.getRotatedPath(index))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		var compressed bytes.Buffer
		writer := gzip.NewWriter(&compressed)
		_, writeErr := writer.Write(content)
		require.NoError(f, errors.Join(err, writeErr, writer.Close()))
		require.NoError(f, errors.Join(os.WriteFile(f.getRotatedPath(index)+".gz", compressed.Bytes(), 0o600), os.Remove(f.getRotatedPath(index))))
	}
}

// losePower cuts the log at any byte, and may leave zeros in place of the rest.
func (f *faultFixture) losePower() {
	f.crash()
	info, err := f.writer.Stat()
	require.NoError(f, err)
	require.NoError(f, f.writer.Truncate(f.random.Int64N(info.Size()+1)))
	if f.random.IntN(2) == 0 {
		require.NoError(f, f.writer.Truncate(info.Size()))
	}
	state, err := os.ReadFile(f.statePath)
	require.NoError(f, errors.Join(err, os.WriteFile(f.statePath, bytes.Replace(state, []byte(`"boot_id":"`), []byte(`"boot_id":"earlier`), 1), 0o600)))
}

func TestBilledBytesEqualTheServedOnesOrAreDoubtful(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			f := newFaultFixture(t, seed)
			steps := []func(){f.serveRequests, f.serveRequests, f.readLog, f.sendReport, f.crash, f.pause, f.rotateByRenaming}
			isLossless := seed%3 == 0
			if !isLossless {
				steps = append(steps, f.compressRotatedFiles, f.rotateByCopying, f.losePower)
			}
			for period := range 8 {
				// Each period is judged by itself, so that one doubtful reading excuses no later loss.
				f.servedBytes, f.billedBytes, f.isDoubtful = 0, 0, false
				for range 8 {
					steps[f.random.IntN(len(steps))]()
				}
				f.sendReport()
				if f.billedBytes > f.servedBytes || f.billedBytes < f.servedBytes && !f.isDoubtful || isLossless && f.isDoubtful {
					t.Fatalf("period %d has %d billed and %d served bytes; doubtful: %t", period, f.billedBytes, f.servedBytes, f.isDoubtful)
				}
			}
		})
	}
}

func TestFaultsThatLoseNoUnreadLineBillExactly(t *testing.T) {
	for name, injectFault := range map[string]func(*faultFixture){
		"two rotations while down": func(f *faultFixture) {
			f.crash()
			for range 2 {
				f.rotateByRenaming()
				f.serveRequests()
			}
		},
		"crash after a deletion": func(f *faultFixture) {
			f.rotateByRenaming()
			f.serveRequests()
			f.sendReport()
			require.NoError(f, os.Remove(f.getRotatedPath(1)))
			f.serveRequests()
			f.sendReport()
			f.crash()
		},
		"loss of lines that were read": func(f *faultFixture) {
			f.crash()
			info, err := f.writer.Stat()
			require.NoError(f, errors.Join(err, f.writer.Truncate(info.Size()-10)))
		},
	} {
		f := newFaultFixture(t, 1)
		f.serveRequests()
		f.serveRequests()
		f.sendReport()
		injectFault(f)
		f.serveRequests()
		f.sendReport()
		if f.billedBytes != f.servedBytes {
			t.Errorf("%s: %d bytes are billed, expected %d", name, f.billedBytes, f.servedBytes)
		}
	}
}

func TestStateOfAnEarlierReleaseContinues(t *testing.T) {
	f := newFaultFixture(t, 1)
	f.serveRequests()
	f.rotateByRenaming()
	f.serveRequests()
	f.sendReport()
	current := f.log.current
	state := fmt.Sprintf(`{"version":1,"meter_epoch":%d,"cumulative_bytes":%d,"files":[{"inode":%d,"offset":%d}]}`, f.epoch, f.cumulativeBytes, current.Inode, current.Offset)
	require.NoError(t, os.WriteFile(f.statePath, []byte(state), 0o600))
	f.crash()
	f.serveRequests()
	f.sendReport()
	if f.billedBytes != f.servedBytes || f.isDoubtful {
		t.Errorf("%d bytes are billed, expected %d; doubtful: %t", f.billedBytes, f.servedBytes, f.isDoubtful)
	}
}

func (f *faultFixture) newReporter() *reporter {
	logger := slog.New(slog.DiscardHandler)
	router := logship.NewRouter(f.Context(), logship.Options{ListEdges: func() []*logship.Edge { return nil }, Logger: logger})
	return &reporter{Options: Options{Logger: logger}, meter: f.meter, router: router}
}

func TestReportedReadingSurvivesACrash(t *testing.T) {
	f := newFaultFixture(t, 1)
	r := f.newReporter()
	f.serveRequests()
	for deadline := time.Now().Add(time.Minute); r.saved.at != f.now && time.Now().Before(deadline); {
		require.NoError(t, r.sendReport(f.now))
	}
	f.startMeter()
	if r.saved.cumulativeBytes != f.servedBytes || f.cumulativeBytes != f.servedBytes {
		t.Errorf("%d bytes were reported and %d saved, expected %d", r.saved.cumulativeBytes, f.cumulativeBytes, f.servedBytes)
	}
}

func TestFailedSaveLetsNoReportedLineCountAgain(t *testing.T) {
	for _, isRemovable := range []bool{true, false} {
		f := newFaultFixture(t, 1)
		r := f.newReporter()
		temporaryPath := f.statePath + ".tmp"
		require.NoError(t, os.Mkdir(temporaryPath, 0o700))
		if !isRemovable {
			f.statePath = filepath.Join(f.logPath, "unreachable")
		}
		f.serveRequests()
		require.NoError(t, r.sendReport(f.now))
		for r.saving != nil {
			require.NoError(t, r.sendReport(f.now))
		}
		require.NoError(t, os.Remove(temporaryPath))
		f.crash()
		f.readLog()
		if r.saved.cumulativeBytes+f.cumulativeBytes != f.servedBytes || isRemovable && f.cumulativeBytes != 0 {
			t.Errorf("isRemovable %t: of %d bytes, %d were reported, and %d were read after a restart", isRemovable, f.servedBytes, r.saved.cumulativeBytes, f.cumulativeBytes)
		}
	}
}

// takeReading returns the reading of r's next report, after its save has ended.
func (f *faultFixture) takeReading(r *reporter) reading {
	f.now += clock.Second
	require.NoError(f, r.sendReport(f.now))
	for r.saving != nil {
		require.NoError(f, r.sendReport(f.now))
	}
	return r.getReading()
}

func TestFullLogDiskStopsTheMeterAndStartsANewEpoch(t *testing.T) {
	f := newFaultFixture(t, 1)
	r := f.newReporter()
	var readings []reading
	for _, usage := range []vfs.DiskUsage{{}, {TotalBytes: 1 << 30}, {TotalBytes: 1 << 30, AvailableBytes: 1 << 29}} {
		f.getDiskUsage = func(string) (vfs.DiskUsage, error) { return usage, nil }
		readings = append(readings, f.takeReading(r))
	}
	if readings[0].at == 0 || readings[1].at != 0 || readings[2].at != f.now || readings[2].epoch == readings[0].epoch {
		t.Errorf("the readings are %+v, expected none while the disk is full, and then a new epoch", readings)
	}
}

func TestReadingThatCannotBeSavedKeepsItsTime(t *testing.T) {
	f := newFaultFixture(t, 1)
	r := f.newReporter()
	before, statePath := f.takeReading(r), f.statePath
	f.statePath = filepath.Join(f.logPath, "unreachable")
	f.serveRequests()
	if repeated := f.takeReading(r); repeated != before {
		t.Errorf("the reading is %+v, expected %+v", repeated, before)
	}
	f.statePath = statePath
	if after := f.takeReading(r); after.epoch != before.epoch || after.cumulativeBytes != f.servedBytes {
		t.Errorf("the reading after the repair is %+v, expected %d bytes in the same epoch", after, f.servedBytes)
	}
}

func TestRestartOnAFullStateDiskKeepsMetering(t *testing.T) {
	for _, hasState := range []bool{true, false} {
		f := newFaultFixture(t, 1)
		// A failed save removes its temporary file.
		fillDisk := func() { require.NoError(t, os.Symlink("/dev/full", f.statePath+".tmp")) }
		f.crash()
		if !hasState {
			require.NoError(t, os.Remove(f.statePath))
		}
		fillDisk()
		f.readLog()
		f.serveRequests()
		fillDisk()
		r := f.newReporter()
		if metered := f.takeReading(r); metered.at != f.now || metered.cumulativeBytes != f.servedBytes {
			t.Errorf("hasState %t: the reading is %+v, expected %d bytes at %d", hasState, metered, f.servedBytes, f.now)
		}
	}
}
