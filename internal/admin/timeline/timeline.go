// Package timeline keeps the recent figures of the whole service, and of each region, PoP, provider and ISP.
package timeline

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// Interval is the duration of a frame. Frames start at its multiples, so those of all ledgers coincide.
	Interval = 10 * clock.Second
	// Retention is how long frames are kept.
	Retention = 6 * clock.Hour
)

// Frames are sorted by time. Neither the slice nor a frame is ever modified.
type Frames []*message.TimelineFrame

// SelectRange returns the frames that start in [from, until).
func (f Frames) SelectRange(from, until clock.Millis) Frames {
	return f[f.findIndex(from):f.findIndex(max(from, until))]
}

func (f Frames) findIndex(start clock.Millis) int {
	index, _ := slices.BinarySearchFunc(f, int64(start), func(frame *message.TimelineFrame, target int64) int {
		return cmp.Compare(frame.StartMs, target)
	})
	return index
}

// Timeline turns a series of views into frames. The zero value is ready to use. It is not safe for concurrent use.
type Timeline struct {
	frames Frames
	// pending is the unfinished frame, without its lists.
	pending                      *message.TimelineFrame
	service, regions, pops, isps means
}

// GetFrames returns the finished frames.
func (t *Timeline) GetFrames() Frames { return t.frames }

// Record adds one view. Call it once a nodestatus.Interval.
func (t *Timeline) Record(cluster *status.Cluster) {
	now := clock.FromTime(cluster.Time)
	if start := int64(now - now%Interval); t.pending == nil || t.pending.StartMs != start {
		t.finishFrame()
		t.frames = t.frames.SelectRange(now-Retention-Interval, math.MaxInt64)
		t.pending = &message.TimelineFrame{StartMs: start, SpentDollars: unknown}
	}
	t.pending.ObservedSeconds += float32(cluster.ComputeReportingShare())
	t.pending.IsPartial = t.pending.IsPartial || cluster.IsPartial
	if cluster.Budget.Coverage.IsCurrent() {
		t.pending.SpentDollars = float32(cluster.Budget.SpentDollars)
	}
	t.pending.State = newState(cluster)
	t.service.add(0, cluster.Audience, cluster.MovesPerSecond)
	movesByRegion := map[string]float64{}
	for index, pop := range cluster.Pops {
		t.pops.add(index, pop.Audience, pop.DeparturesPerSecond)
		movesByRegion[pop.Region] += pop.DeparturesPerSecond
	}
	for index, region := range cluster.Regions {
		t.regions.add(index, region.Audience, movesByRegion[region.Name])
	}
	for index, isp := range cluster.ISPAudiences {
		t.isps.add(index, isp, math.NaN())
	}
}

func (t *Timeline) finishFrame() {
	if t.pending == nil {
		return
	}
	t.pending.Service = t.service.take()
	t.pending.Regions = t.regions.take()
	t.pending.Pops = t.pops.take()
	t.pending.Isps = t.isps.take()
	t.Merge(Frames{t.pending})
}

// Merge adds frames. Of two for one interval, the better observed one stays.
func (t *Timeline) Merge(frames Frames) {
	merged := slices.Concat(t.frames, frames)
	slices.SortStableFunc(merged, func(a, b *message.TimelineFrame) int {
		return cmp.Or(cmp.Compare(a.StartMs, b.StartMs), cmp.Compare(b.ObservedSeconds, a.ObservedSeconds))
	})
	t.frames = slices.CompactFunc(merged, func(a, b *message.TimelineFrame) bool { return a.StartMs == b.StartMs })
}

// means averages the figures of each group over the seconds in which they are known.
type means struct {
	sums   []Figures
	counts []int
}

func (m *means) add(index int, audience status.Audience, movesPerSecond float64) {
	if index >= len(m.sums) {
		m.sums = sliceutil.Extend(m.sums, index+1)
		m.counts = sliceutil.Extend(m.counts, index+1)
	}
	if audience.Coverage.IsCurrent() {
		m.sums[index].add(newFigures(audience, movesPerSecond))
		m.counts[index]++
	}
}

// take returns the means as a list of a frame, and resets m.
func (m *means) take() (values []float32) {
	for index, sum := range m.sums {
		for _, value := range sum.listValues() {
			// A count of 0 gives NaN.
			values = append(values, float32(value/float64(m.counts[index])))
		}
	}
	*m = means{}
	return values
}
