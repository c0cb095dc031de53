package popagent

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/storage/datadir"
	"kiwara.example/steer/internal/storage/durable"
)

// meterBaseline keeps the readings of one PoP from which a ledger that has lost its log rebuilds the spend of the current
// budget window. It takes only a reading that lies between its neighbors, so a single dip or spike is never kept.
type meterBaseline struct {
	// previous and candidate are the last two readings.
	previous, candidate *message.MeterReading
	// newest is the last reading taken. windowStart is the last one up to the start of the budget window of newest,
	// or else the first.
	newest, windowStart *message.MeterReading
	// first is the first reading taken. The spend of earlier windows starts there if the log has no reading of the PoP.
	first *message.MeterReading
}

func (b *meterBaseline) recordReading(windows topology.BudgetWindows, reading *message.MeterReading) {
	if reading.MeteredAtMs <= b.candidate.GetMeteredAtMs() {
		return
	}
	if continuesCounter(b.previous, b.candidate) && continuesCounter(b.candidate, reading) {
		start := windows.StartOf(windows.WindowAt(clock.Millis(b.candidate.MeteredAtMs)))
		if b.newest != nil && clock.Millis(b.newest.MeteredAtMs) <= start {
			b.windowStart = b.newest
		}
		last := cmp.Or(b.newest, b.windowStart)
		b.newest = b.candidate
		b.windowStart = cmp.Or(b.windowStart, b.candidate)
		restartedAtMs := last.GetRestartedAtMs()
		if last != nil && last.MeteredAtMs < b.candidate.MeteredAtMs && !continuesCounter(last, b.candidate) {
			// The new counter may pass the value of windowStart, which would hide the bytes before the restart.
			restartedAtMs = last.MeteredAtMs
		}
		if continuesCounter(last, b.candidate) && last.CumulativeBytes == b.candidate.CumulativeBytes {
			b.newest = proto.CloneOf(b.candidate)
			b.newest.StalledSinceMs = cmp.Or(last.StalledSinceMs, last.MeteredAtMs)
		}
		b.newest = markRestart(b.newest, restartedAtMs)
		b.windowStart = markRestart(b.windowStart, restartedAtMs)
		b.first = cmp.Or(b.first, b.windowStart)
	}
	b.previous = b.candidate
	b.candidate = reading
}

func markRestart(reading *message.MeterReading, restartedAtMs int64) *message.MeterReading {
	if reading.RestartedAtMs == restartedAtMs {
		return reading
	}
	marked := proto.CloneOf(reading)
	marked.RestartedAtMs = restartedAtMs
	return marked
}

func continuesCounter(earlier, later *message.MeterReading) bool {
	return earlier != nil && earlier.MeterEpoch == later.MeterEpoch && earlier.CumulativeBytes <= later.CumulativeBytes
}

// meterBaselines keeps the baselines of all PoPs. It stores first and windowStart, in that order, so that they survive a restart. A
// missing or outdated file only raises the bound of the spend.
type meterBaselines struct {
	// pops is indexed by PopID.
	pops []meterBaseline
	// stored is the content of the file, or nil before it was read.
	stored *message.MeterReadings
}

// attach records the readings of outgoing, and adds the baselines of all PoPs to it.
func (b *meterBaselines) attach(env role.Environment, files *durable.FileSet, outgoing *message.MeterReadings) {
	b.pops = sliceutil.Extend(b.pops, len(env.Settings.Topology.Pops))
	if b.stored == nil {
		b.load(env, files)
	}
	for _, reading := range outgoing.Readings {
		b.pops[reading.Pop].recordReading(env.Settings.Topology.Windows, reading)
	}
	var windowStarts []*message.MeterReading
	for _, baseline := range b.pops {
		if baseline.first.GetMeteredAtMs() < baseline.windowStart.GetMeteredAtMs() {
			windowStarts = append(windowStarts, baseline.first)
		}
		if baseline.windowStart != nil {
			windowStarts = append(windowStarts, baseline.windowStart)
		}
		if baseline.newest != nil {
			outgoing.WindowBaselines = append(outgoing.WindowBaselines, baseline.newest)
		}
	}
	outgoing.WindowBaselines = append(outgoing.WindowBaselines, windowStarts...)
	if files.GetLastWrite().IsDone() && !slices.Equal(windowStarts, b.stored.WindowBaselines) {
		b.stored = &message.MeterReadings{WindowBaselines: windowStarts}
		files.Write(datadir.MetersFile, b.stored, "")
	}
}

func (b *meterBaselines) load(env role.Environment, files *durable.FileSet) {
	b.stored = &message.MeterReadings{}
	if _, err := files.Read(datadir.MetersFile, b.stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		env.Logger.Warn("stored meter readings are unreadable", "error", err)
	}
	for _, reading := range b.stored.WindowBaselines {
		if int(reading.Pop) < len(b.pops) {
			baseline := &b.pops[reading.Pop]
			baseline.first, baseline.windowStart = cmp.Or(baseline.first, reading), reading
		}
	}
}
