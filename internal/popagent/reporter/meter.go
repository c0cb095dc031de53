package reporter

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/valyala/fastjson"

	"kiwara.example/steer/internal/protocol/logship"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

const (
	stateVersion = 1
	bootIDPath   = "/proc/sys/kernel/random/boot_id"
	// minLogDiskBytes is the free space below which writes can fail. XFS refuses them before its last blocks are used.
	minLogDiskBytes = 1 << 20
	// loadPeriod spans two segments, since viewers of a live stream download in bursts. loadStep is its resolution.
	loadPeriod              = 4 * clock.Second
	loadStep   clock.Millis = 100
)

// meter counts the bytes in the access log.
//
// Invariant: cumulativeBytes and the log's positions are saved together, so after a crash each line still counts once.
// Whenever lines may have been lost, epoch changes, which makes the ledger estimate their bytes. A reading is saved before it
// is reported, so a new epoch repeats no reported line.
type meter struct {
	log                                 *logFollower
	statePath                           string
	logger                              *slog.Logger
	parser                              fastjson.Parser
	bootID                              string
	epoch                               uint64
	cumulativeBytes, cumulativeRequests int64
	// recentBytes holds the bytes of the last loadPeriod, by time / loadStep.
	recentBytes map[clock.Millis]int64
	warnedAt    clock.Millis
	// isLogDiskFull means that nginx may be discarding its lines, so cumulativeBytes is no reading.
	isLogDiskFull bool
	getDiskUsage  func(path string) (vfs.DiskUsage, error)
}

// savedState is the content of the state file.
type savedState struct {
	Version         int           `json:"version"`
	MeterEpoch      uint64        `json:"meter_epoch"`
	CumulativeBytes int64         `json:"cumulative_bytes"`
	Files           []logPosition `json:"files"`
	// NewestFirstAt is that of the logFollower. Earlier releases saved neither it nor the later fields.
	NewestFirstAt      *clock.Millis `json:"newest_first_at_ms"`
	BootID             string        `json:"boot_id"`
	CumulativeRequests int64         `json:"cumulative_requests"`
}

// openMeter continues from the state file. Without one, it starts a new counter at the log's end.
func openMeter(logPath, statePath string, logger *slog.Logger) (*meter, error) {
	m := &meter{
		log: &logFollower{path: logPath}, statePath: statePath, logger: logger, recentBytes: map[clock.Millis]int64{},
		getDiskUsage: vfs.Default.GetDiskUsage,
	}
	// Without it, a power loss is noticed only if it removes lines that were read.
	bootID, _ := os.ReadFile(bootIDPath)
	m.bootID = string(bytes.TrimSpace(bootID))
	err := m.load()
	if err == nil {
		err = m.save()
	}
	// The save finds a wrong statePath. Each report saves again, and handles a full disk.
	if err != nil && !durable.IsDiskFull(err) {
		m.log.close()
		return nil, err
	}
	return m, nil
}

func (m *meter) load() error {
	content, err := os.ReadFile(m.statePath)
	if errors.Is(err, fs.ErrNotExist) {
		m.restartCounter()
		return errors.Join(m.log.openAtEnd(), m.log.skipRotatedFiles())
	}
	if err != nil {
		return err
	}
	var saved savedState
	if json.Unmarshal(content, &saved) != nil || saved.Version != stateVersion {
		return fmt.Errorf("%s is not a state file of version %d; delete it to start a new meter", m.statePath, stateVersion)
	}
	m.epoch = saved.MeterEpoch
	m.cumulativeBytes, m.cumulativeRequests = saved.CumulativeBytes, saved.CumulativeRequests
	if saved.NewestFirstAt != nil {
		m.log.newestFirstAt = *saved.NewestFirstAt
	} else if err := m.log.skipRotatedFiles(); err != nil {
		return err
	}
	hasMissingFile, err := m.log.openAt(saved.Files)
	// nginx does not sync its log, so the end of a boot may have removed lines.
	if hasMissingFile || saved.BootID != "" && saved.BootID != m.bootID {
		m.logger.Warn("a log file is missing or the machine has restarted; starting a new meter_epoch")
		m.restartCounter()
	}
	return err
}

func (m *meter) save() error { return m.prepareSave()() }

// prepareSave returns a function that saves the present state, and that another goroutine may call.
func (m *meter) prepareSave() func() error {
	state := savedState{stateVersion, m.epoch, m.cumulativeBytes, m.log.listPositions(), new(m.log.newestFirstAt), m.bootID, m.cumulativeRequests}
	return func() error {
		content, err := json.Marshal(state)
		if err != nil {
			return err
		}
		return durable.WriteFile(vfs.Default, m.statePath, content)
	}
}

// removeState durably removes the state file, after which a restart counts from the log's end. Another goroutine may call it.
func (m *meter) removeState() error {
	if err := os.Remove(m.statePath); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return durable.SyncDirectory(vfs.Default, filepath.Dir(m.statePath))
}

func (m *meter) restartCounter() {
	// Any JSON parser holds 53 bits exactly.
	m.epoch = rand.Uint64N(1 << 53)
	m.cumulativeBytes, m.cumulativeRequests = 0, 0
}

// read counts the log's new lines, and passes each valid one to ship.
func (m *meter) read(now clock.Millis, ship func(now clock.Millis, line *logship.Line)) error {
	hasLostLines, err := m.log.refresh(now)
	if err != nil {
		return err
	}
	if hasLostLines {
		m.logger.Warn("the access log was truncated, compressed or deleted before it was read; starting a new meter_epoch")
		m.restartCounter()
	}
	m.checkLogDisk()
	var line logship.Line
	return m.log.readLines(now, func(text []byte) clock.Millis {
		var isValid bool
		if line, isValid = m.countLine(now, text); isValid {
			ship(now, &line)
		}
		return line.At
	})
}

// checkLogDisk starts a new epoch when the log's disk becomes full. Some file systems state no size.
func (m *meter) checkLogDisk() {
	usage, err := m.getDiskUsage(m.log.path)
	if err != nil {
		return
	}
	isFull := usage.TotalBytes > 0 && usage.AvailableBytes < minLogDiskBytes
	if isFull && !m.isLogDiskFull {
		m.logger.Error("the access log's disk is full; the meter stops, and continues in a new meter_epoch", "available_bytes", usage.AvailableBytes)
		m.restartCounter()
	}
	m.isLogDiskFull = isFull
}

// countLine returns the valid part of text, or the zero value and false.
func (m *meter) countLine(now clock.Millis, text []byte) (line logship.Line, isValid bool) {
	line, err := logship.ParseLine(&m.parser, text)
	if err != nil {
		if now-m.warnedAt >= clock.Minute {
			m.warnedAt = now
			m.logger.Error("an access log line is not metered; use the log format of pop.conf", "error", err)
		}
		return line, false
	}
	m.cumulativeBytes += line.ByteCount
	m.cumulativeRequests++
	if now-line.At <= loadPeriod {
		m.recentBytes[min(line.At, now)/loadStep] += line.ByteCount
	}
	return line, true
}

var spareParsers fastjson.ParserPool

// parseTime returns 0 for an invalid line.
func parseTime(text []byte) clock.Millis {
	parser := spareParsers.Get()
	defer spareParsers.Put(parser)
	line, _ := logship.ParseLine(parser, text)
	return line.At
}

// computeLoadKbps returns the mean over loadPeriod.
func (m *meter) computeLoadKbps(now clock.Millis) int64 {
	maps.DeleteFunc(m.recentBytes, func(step clock.Millis, _ int64) bool { return step < (now-loadPeriod)/loadStep })
	var total int64
	for _, byteCount := range m.recentBytes {
		total += byteCount
	}
	return 8 * total / int64(loadPeriod)
}
