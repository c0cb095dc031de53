package aggregator

import (
	"math"
	"math/bits"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	slotLength = telemetry.SlotLength
	// idleTimeout is the time without an event after which a shard's ring is released.
	idleTimeout = 30 * clock.Second
)

// regionWindow has a ring of slots by arrival time for each shard. An event is accepted only if it is still within
// telemetry.MaxWindow of its measurement when its slot expires.
type regionWindow struct {
	layout    *layout
	createdAt clock.Millis
	slotCount int64
	// shards is parallel to Region.Shards.
	shards []shardRing
	// merged is scratch space for summarize.
	merged shardSlot
}

// shardRing is the zero value while its shard has no events.
type shardRing struct {
	slots []shardSlot
	// current is the slot of the latest event.
	current *shardSlot
}

// shardSlot holds sums weighted by viewer time, in units of telemetry.EventTimeUnit.
type shardSlot struct {
	// number is the slot's start time divided by slotLength.
	number int64
	// cells has a row for each cohort and a column for each path.
	cells []cell
	// usedCells has a bit for each nonzero cell, so that clearing and merging skip the others.
	usedCells []uint64
	// reach has a row for each path and a column for each point of the bitrate grid.
	reach              []float32
	joinCount          float32
	oldestAt, newestAt clock.Millis
}

type cell struct {
	telemetry.Totals
	reportCount uint32
}

func newRegionWindow(now clock.Millis, l *layout) *regionWindow {
	return &regionWindow{
		// The first batch holds the reports since the edge's previous flush.
		createdAt: now - telemetry.ForwardInterval,
		layout:    l, slotCount: int64(l.windowLength/slotLength) + 1, shards: make([]shardRing, len(l.cohortCounts)),
		// ISPs are dealt to shards in turn, so the first shard is the largest.
		merged: newShardSlot(l, l.cohortCounts[0]),
	}
}

func newShardSlot(l *layout, cohortCount int) shardSlot {
	cellCount := cohortCount * len(l.pops)
	return shardSlot{
		cells: make([]cell, cellCount), usedCells: make([]uint64, (cellCount+63)/64),
		reach: make([]float32, len(l.pops)*topology.GridSize), oldestAt: math.MaxInt64,
	}
}

func (s *shardSlot) forEachUsedCell(visit func(index int)) {
	for wordIndex, word := range s.usedCells {
		for ; word != 0; word &= word - 1 {
			visit(wordIndex*64 + bits.TrailingZeros64(word))
		}
	}
}

func (s *shardSlot) reset() {
	s.forEachUsedCell(func(index int) { s.cells[index] = cell{} })
	clear(s.usedCells)
	clear(s.reach)
	s.joinCount = 0
	s.oldestAt = math.MaxInt64
	s.newestAt = 0
}

func (s *shardSlot) merge(other *shardSlot) {
	other.forEachUsedCell(func(index int) {
		s.cells[index].Add(&other.cells[index].Totals)
		s.cells[index].reportCount += other.cells[index].reportCount
	})
	for index, word := range other.usedCells {
		s.usedCells[index] |= word
	}
	for index, weight := range other.reach {
		s.reach[index] += weight
	}
	s.joinCount += other.joinCount
	s.oldestAt = min(s.oldestAt, other.oldestAt)
	s.newestAt = max(s.newestAt, other.newestAt)
}

// startSlot makes the slot with the given number the current one of the shard at shardOffset, and returns it.
func (w *regionWindow) startSlot(shardOffset uint16, number int64) *shardSlot {
	ring := &w.shards[shardOffset]
	for int64(len(ring.slots)) < w.slotCount {
		ring.slots = append(ring.slots, newShardSlot(w.layout, w.layout.cohortCounts[shardOffset]))
	}
	ring.current = &ring.slots[uint64(number)%uint64(w.slotCount)]
	ring.current.reset()
	ring.current.number = number
	return ring.current
}

func (w *regionWindow) releaseIdleShards(now clock.Millis) {
	for index, ring := range w.shards {
		if ring.current != nil && now-clock.Millis(ring.current.number)*slotLength > idleTimeout {
			w.shards[index] = shardRing{}
		}
	}
}

func (w *regionWindow) recordBatch(now clock.Millis, batch *message.EventBatch) {
	l := w.layout
	number := int64(now / slotLength)
	minMeasuredAt := clock.Millis(number+w.slotCount)*slotLength - telemetry.MaxWindow
	baseAt := min(clock.Millis(batch.BaseMs), now)
	scale := float32(batch.SampleInterval)
	var event telemetry.Event
	for data := batch.Events; len(data) >= telemetry.EventSize; data = data[telemetry.EventSize:] {
		event.Decode(data)
		measuredAt := baseAt - clock.Millis(event.Age)*telemetry.EventTimeUnit
		if measuredAt < minMeasuredAt || int(event.CohortIndex) >= len(l.cohorts) || int(event.Pop+1) >= len(l.pathByPop) {
			continue
		}
		address := l.cohorts[event.CohortIndex]
		path := int(l.pathByPop[event.Pop+1])
		if path < 0 {
			continue
		}
		shard := w.shards[address.shardOffset].current
		weight := scale * float32(event.Weight)
		if shard == nil || shard.number != number {
			shard = w.startSlot(address.shardOffset, number)
		}
		shard.oldestAt = min(shard.oldestAt, measuredAt)
		shard.newestAt = max(shard.newestAt, measuredAt)
		reach := &l.rates[event.Reach]
		reachIndex := path*topology.GridSize + int(reach.gridIndex)
		shard.reach[reachIndex] += weight * (1 - reach.upperShare)
		shard.reach[reachIndex+1] += weight * reach.upperShare
		if event.Flags&telemetry.EventJoined != 0 {
			shard.joinCount += scale
		}
		index := uint(address.firstCell) + uint(path)
		shard.usedCells[index/64] |= 1 << (index % 64)
		shard.cells[index].addEvent(l, &event, weight, address.topKbps)
	}
}

func (c *cell) addEvent(l *layout, event *telemetry.Event, weight, topKbps float32) {
	c.reportCount++
	c.Viewers += weight
	if event.Flags&telemetry.EventStalled != 0 {
		c.StalledViewers += weight
	}
	if event.Flags&telemetry.EventError != 0 {
		c.ErrorViewers += weight
	}
	if event.Bitrate != 0 {
		c.BitrateViewers += weight
		c.BitrateKbps += weight * min(float32(event.Bitrate)*telemetry.EventBitrateUnit, topKbps)
	}
	if event.Rate != 0 && event.Flags&telemetry.EventSelected == 0 {
		c.RateViewers += weight
		c.LogRate += weight * l.rates[event.Rate].logKbps
	}
	if event.Kind == player.Module {
		c.ModuleViewers += weight
	}
	if event.Flags&telemetry.EventImpaired != 0 {
		c.ImpairedViewers += weight
	}
	if event.Flags&telemetry.EventSlow != 0 {
		c.SlowViewers += weight
	}
	const secondsPerUnit = float32(telemetry.EventTimeUnit) / float32(clock.Second)
	if event.Buffer != 0 {
		c.BufferViewers += weight
		c.BufferSeconds += weight * min(float32(event.Buffer)*secondsPerUnit, maxBufferSeconds)
	}
	if event.SegmentSize != 0 {
		c.SegmentKilobits += weight * l.rates[event.SegmentSize].kbps
		c.DownloadSeconds += weight * float32(event.DownloadTime) * secondsPerUnit
	}
}

// isFilling reports whether the window lacks events that the edges sent before the aggregator's startedAt.
func (w *regionWindow) isFilling(now, startedAt clock.Millis) bool {
	return now-min(w.createdAt, startedAt) < w.layout.windowLength/2
}

// summarize completes summary with the window of the shard at shardOffset in Region.Shards.
func (w *regionWindow) summarize(now clock.Millis, shardOffset int, summary *message.Summary) {
	firstNumber := int64(now/slotLength) - w.slotCount + 1
	merged := &w.merged
	merged.reset()
	for index := range w.shards[shardOffset].slots {
		if slot := &w.shards[shardOffset].slots[index]; slot.number >= firstNumber {
			merged.merge(slot)
		}
	}
	if merged.oldestAt > merged.newestAt {
		return
	}
	summary.OldestMs = int64(merged.oldestAt)
	summary.NewestMs = int64(merged.newestAt)
	span := now - max(clock.Millis(firstNumber)*slotLength, w.createdAt)
	scale := float32(telemetry.EventTimeUnit) / float32(span)
	pops := w.layout.pops
	summary.JoinsPerSecond = merged.joinCount / float32(span.Seconds())
	cellCount := 0
	for _, word := range merged.usedCells {
		cellCount += bits.OnesCount64(word)
	}
	telemetry.ReserveCells(summary, cellCount)
	merged.forEachUsedCell(func(index int) {
		cohortIndex := index / len(pops)
		summary.CohortReportCounts[cohortIndex] += merged.cells[index].reportCount
		summary.EventsPerSecond += float32(merged.cells[index].reportCount) / float32(span.Seconds())
		telemetry.AppendCell(summary, &telemetry.Cell{CohortIndex: cohortIndex, Pop: pops[index%len(pops)], Totals: merged.cells[index].Totals}, scale)
	})
	summary.ReachViewers = make([]float32, (len(pops)-1)*topology.GridSize)
	for index := range summary.ReachViewers {
		summary.ReachViewers[index] = scale * merged.reach[index]
	}
}
