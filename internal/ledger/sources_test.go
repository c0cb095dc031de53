package ledger_test

import (
	"cmp"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// sourcesWorld has three declared standard PoPs with a provider each. A PoP starts with neither readings nor logs. Its pop-agent keeps baselines.
type sourcesWorld struct {
	*world
	sources [3]popSources
}

type popSources struct {
	// While postsLogs, each second of bytes becomes a line, which is delivered after logLag.
	postsLogs bool
	logLag    clock.Millis
	// lines has all lines so far. Those before deliveredCount have been delivered.
	lines          []keyedLine
	deliveredCount int
	loggedBytes    int64
	// first, windowStart and newest are the pop-agent's baselines.
	first, windowStart, newest *message.MeterReading
}

type keyedLine struct {
	linesample.Line
	key linesample.Key
	at  clock.Millis
}

func newSourcesWorld(t *testing.T, seed uint64, window time.Duration) *sourcesWorld {
	options := newUngatedOptions(player.Module, 30, 3000)
	options.seed, options.window, options.arePopsSilent = seed, window, true
	options.edit = func(d *config.Deployment) {
		d.Providers[2].Tier, d.Providers[2].PricePerGB = d.Providers[0].Tier, d.Providers[0].PricePerGB
		for id := range d.Pops {
			d.Pops[id].CapacityKbps, d.Pops[id].Headroom = 1_000_000, 1000
		}
		scaleMoney(d)
	}
	w := &sourcesWorld{world: newWorld(t, options)}
	for id := range w.pops {
		w.pops[id].capacityKbps = 1_000_000
	}
	w.afterStep, w.beforeSend = w.deliverLines, w.attachBaselines
	w.propose = func(v *viewer) (topology.PopID, int) {
		_, rung := w.followTarget(v)
		path := topology.PopID(v.id % 3)
		for w.settings.Topology.Deployment.Pops[path].Retired {
			path = (path + 1) % 3
		}
		return path, rung
	}
	return w
}

func (w *sourcesWorld) deliverLines() {
	if (w.now+step)%clock.Second != 0 {
		return
	}
	windows := w.model.Topology.Windows
	for id := range w.sources {
		s := &w.sources[id]
		if byteCount := w.pops[id].byteCount - s.loggedBytes; s.postsLogs && byteCount > 0 {
			line := linesample.Line{Hash: w.random.Uint64(), ByteCount: byteCount, ArrivalRank: linesample.Unranked, OffsetMs: uint32(w.now - windows.StartOf(w.getWindow()))}
			s.lines = append(s.lines, keyedLine{line, linesample.Key{Window: w.getWindow(), Pop: topology.PopID(id)}, w.now})
		}
		s.loggedBytes = w.pops[id].byteCount
		// A sender repeats a delivery until a ledger has stored it.
		for ; w.ledgers[0].core != nil && s.deliveredCount < len(s.lines) && s.lines[s.deliveredCount].at <= w.now-s.logLag; s.deliveredCount++ {
			line := s.lines[s.deliveredCount]
			w.sendLogDelivery(w.edges[0].name, line.key, []linesample.Line{line.Line})
		}
	}
}

// repeatLogs makes each sender deliver all its lines again.
func (w *sourcesWorld) repeatLogs() {
	for id := range w.sources {
		w.sources[id].deliveredCount = 0
	}
}

// repeatLogsUnderOtherKeys delivers each line once more, and then as an edge does that takes it for the next PoP's after a change of keys.
func (w *sourcesWorld) repeatLogsUnderOtherKeys() {
	w.repeatLogs()
	w.runUntil(w.getSecond() + 3)
	for id, s := range w.sources {
		for _, line := range s.lines[:s.deliveredCount] {
			if line.key.Pop = topology.PopID((id + 1) % len(w.sources)); line.at < w.now-s.logLag-2*clock.Second {
				w.sendLogDelivery(w.edges[0].name, line.key, []linesample.Line{line.Line})
			}
		}
	}
	w.runUntil(w.getSecond() + step.Seconds())
}

func (w *sourcesWorld) attachBaselines(payload proto.Message) {
	readings, isReadings := payload.(*message.MeterReadings)
	if !isReadings {
		return
	}
	if count := len(readings.Readings); count > 0 {
		w.recordBaseline(proto.CloneOf(readings.Readings[count-1]))
	}
	readings.WindowBaselines = nil
	for _, s := range w.sources {
		if s.newest != nil {
			// The pop-agent of a declared PoP also repeats its last reading.
			readings.Readings = append(readings.Readings, s.newest)
			readings.WindowBaselines = append(readings.WindowBaselines, s.newest, s.first, s.windowStart)
		}
	}
}

func (w *sourcesWorld) recordBaseline(reading *message.MeterReading) {
	s, windows := &w.sources[reading.Pop], w.model.Topology.Windows
	last := cmp.Or(s.newest, reading)
	if clock.Millis(last.MeteredAtMs) <= windows.StartOf(windows.WindowAt(clock.Millis(reading.MeteredAtMs))) || s.windowStart == nil {
		s.windowStart = last
	}
	reading.RestartedAtMs = last.RestartedAtMs
	if reading.MeterEpoch != last.MeterEpoch || reading.CumulativeBytes < last.CumulativeBytes {
		reading.RestartedAtMs = last.MeteredAtMs
	} else if reading.CumulativeBytes == last.CumulativeBytes && reading.MeteredAtMs > last.MeteredAtMs {
		reading.StalledSinceMs = cmp.Or(last.StalledSinceMs, last.MeteredAtMs)
	}
	s.windowStart = proto.CloneOf(s.windowStart)
	s.first, s.newest, s.windowStart.RestartedAtMs = cmp.Or(s.first, reading), reading, reading.RestartedAtMs
}

// skipBytes makes the counter of id continue from value.
func (w *sourcesWorld) skipBytes(id int, value int64) {
	skipped := w.pops[id].byteCount - value
	w.pops[id].distortCounter = func(byteCount int64) int64 { return byteCount - skipped }
}

func (w *sourcesWorld) setLogDelay(id int, delay time.Duration) {
	w.changeSettings(func(d *config.Deployment) { d.Providers[id].LogDelay = delay })
}

func (w *sourcesWorld) retirePop(id int) {
	w.changeSettings(func(d *config.Deployment) { d.Pops[id].Retired = true })
}

func (w *sourcesWorld) getSecond() float64 { return (w.now - origin).Seconds() }

func (w *sourcesWorld) backUp() *disk.Disk { return w.ledgers[0].disk.CopyAfterPowerLoss(0) }

// restoreAndResume rolls the ledger back to backup, and resumes it as soon as it accepts that.
func (w *sourcesWorld) restoreAndResume(backup *disk.Disk) {
	l := w.ledgers[0]
	w.stopLedger(l)
	l.disk = backup
	w.startLedger(l)
	w.runUntil(w.getSecond() + 6)
	for deadline := w.getSecond() + 200; l.core.GetHalt() != nil; {
		if err := w.proposeResume(l.core); w.getSecond() > deadline {
			w.t.Fatalf("the ledger is still halted: %v", err)
		}
		w.runUntil(w.getSecond() + 1)
	}
	w.runUntil(w.getSecond() + 5)
}

// computeCountedRatio returns the current window's spend in the status, divided by its bill up to the checkpoint.
func (w *sourcesWorld) computeCountedRatio() float64 {
	w.t.Helper()
	start := int((w.model.Topology.Windows.StartOf(w.getWindow()) - origin) / clock.Second)
	return float64(w.getStatus(w.getWindow()).Spent) / w.sumBills(start, int(w.getSecond())-3)
}

// computeReportedRatio returns what steer spend shows for the provider of id, divided by its bill.
func (w *sourcesWorld) computeReportedRatio(id int) float64 {
	var byteCount int64
	for _, period := range w.findLeader().core.ListSpendPeriods(0, w.now) {
		if id < len(period.ProviderBytes) {
			byteCount += period.ProviderBytes[id]
		}
	}
	return float64(byteCount) / float64(w.pops[id].byteCount)
}

// upgradeFrom restarts all nodes on the state that release would have stored. It has no accounts of the shards.
func (w *sourcesWorld) upgradeFrom(release string) {
	l := w.ledgers[0]
	var snapshot message.LedgerSnapshot
	require.NoError(w.t, proto.Unmarshal(l.core.GetState().Snapshot(), &snapshot))
	former := w.encodeFormerMeter(snapshot.Meter, release)
	snapshot.Accounts, snapshot.AudienceRate, snapshot.OverheadRate, snapshot.Meter = nil, 0, 0, &message.MeterState{}
	require.NoError(w.t, proto.Unmarshal(message.Encode(former), snapshot.Meter))
	w.stopLedger(l)
	w.startLedger(l)
	for w.findLeader() == nil || l.core.GetState().GetRoundAt() != clock.Millis(snapshot.RoundAtMs) {
		w.runUntil(w.getSecond() + step.Seconds())
	}
	require.NoError(w.t, l.core.GetState().Restore(message.Encode(&snapshot)))
	w.packets = nil
	for _, e := range w.edges {
		w.startEdge(e)
	}
	for _, s := range w.shards {
		s.state, s.proposed = nil, nil
		w.startShard(s)
	}
	w.runUntil(w.getSecond() + 8)
}

// encodeFormerMeter returns the summary of a8c4d8d, which has undated sums, or that of c799ea53.
func (w *sourcesWorld) encodeFormerMeter(meter *message.MeterState, release string) *message.FormerLedgerRecord_MeterState {
	former := &message.FormerLedgerRecord_MeterState{}
	require.NoError(w.t, proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(message.Encode(meter), former))
	for _, e := range meter.Unattributed {
		former.Edges = append(former.Edges, &message.FormerLedgerRecord_EdgeEstimate{FromMs: e.UntilMs - e.LengthMs, UntilMs: e.UntilMs, Micros: e.Micros})
	}
	for id, pop := range former.Pops {
		if release == "c799ea53" {
			pop.Stall = &message.FormerLedgerRecord_MeterStall{SinceMs: meter.Pops[id].StalledSinceMs, StuckFromMs: meter.Pops[id].StuckFromMs}
			continue
		}
		// That sum begins a token bucket before the window.
		windows := w.model.Topology.Windows
		fromMs := int64(windows.StartOf(windows.WindowAt(clock.Millis(meter.CheckpointMs))) - 10*clock.Second)
		for _, e := range pop.Charges {
			pop.EstimateMicros += e.Micros * min(max(0, e.UntilMs-fromMs), e.LengthMs) / e.LengthMs
		}
		pop.Charges = nil
	}
	return former
}
