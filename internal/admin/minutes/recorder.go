// Package minutes keeps what viewers experienced in each minute, by cohort, channel, provider and arm.
//
// As with the timeline, every ledger sums the edges' statuses by itself, with or without a quorum, and replaces its record of a
// minute by a peer's better one. A week of minutes is too large for memory, so only their summaries stay there.
package minutes

import (
	"maps"
	"slices"

	"github.com/klauspost/compress/zstd"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	formatVersion = 1
	// finishDelay is the time after a minute's end for which its last parts can arrive.
	finishDelay    = experience.PartRepetition + 2*nodestatus.Interval
	partsPerMinute = int(clock.Minute / experience.PartInterval)
)

// Minute is the record of one minute.
type Minute struct {
	Summary *message.MinuteSummary
	Cells   *message.MinuteCells
}

// NewMinute completes summary, which has the time, the coverage and the cap, from cells. It sorts cells.
func NewMinute(summary *message.MinuteSummary, cells []experience.Cell) Minute {
	experience.SortCells(cells)
	var steered, unsteered experience.Totals
	for index := range cells {
		cell := &cells[index]
		if cell.Key.IsSteered() {
			steered.AddScaled(&cell.Totals, 1)
		} else {
			unsteered.AddScaled(&cell.Totals, 1)
		}
		if provider := cell.Key.Provider(); provider != experience.NoProvider {
			if provider >= len(summary.ProviderKilobits) {
				summary.ProviderKilobits = sliceutil.Extend(summary.ProviderKilobits, provider+1)
				summary.ProviderCosts = sliceutil.Extend(summary.ProviderCosts, provider+1)
			}
			summary.ProviderKilobits[provider] += cell.Totals.SumKilobits()
			summary.ProviderCosts[provider] += cell.Totals[experience.Cost]
		}
	}
	summary.FormatVersion, summary.CellCount = formatVersion, uint32(len(cells))
	summary.Steered, summary.Unsteered = steered[:], unsteered[:]
	return Minute{summary, &message.MinuteCells{Compressed: zstd.EncodeTo(nil, experience.EncodeCells(cells))}}
}

// DecodeCells returns the cells of m, ordered by key.
func (m Minute) DecodeCells() ([]experience.Cell, error) {
	data, err := zstd.DecodeTo(nil, m.Cells.Compressed)
	if err != nil {
		return nil, err
	}
	return experience.DecodeCells(data)
}

// Recorder turns a series of snapshots into minutes. The zero value is ready to use. It is not safe for concurrent use.
type Recorder struct {
	// pending is keyed by the minute's start.
	pending map[clock.Millis]*pendingMinute
}

type pendingMinute struct {
	table experience.Table
	// senders has the edges whose part has been added, for each interval.
	senders [partsPerMinute]map[topology.NodeID]bool
	// edgeCounts has the number of edges that the deployment had when each interval's parts arrived.
	edgeCounts [partsPerMinute]int
	capDollars float64
}

// Record adds the new parts of snapshot, and returns the minutes that have ended. Call it once a nodestatus.Interval.
func (r *Recorder) Record(snapshot *status.Snapshot) (finished []Minute) {
	isOver := func(start clock.Millis) bool { return snapshot.Now >= start+clock.Minute+finishDelay }
	t := snapshot.Settings.Topology
	edges := t.ListNodes(config.RoleEdge)
	for _, edge := range edges {
		part := snapshot.Statuses[edge].GetEdge().GetExperience()
		start := Truncate(clock.Millis(part.GetStartMs()))
		if part == nil || isOver(start) {
			continue
		}
		if r.pending[start] == nil {
			if r.pending == nil {
				r.pending = map[clock.Millis]*pendingMinute{}
			}
			r.pending[start] = &pendingMinute{}
		}
		minute := r.pending[start]
		minute.addPart(edge, part, len(edges))
		limit, _ := snapshot.Settings.GetCap(t.Windows.WindowAt(clock.Millis(part.StartMs)))
		minute.capDollars = limit.Dollars()
	}
	for _, start := range slices.Sorted(maps.Keys(r.pending)) {
		if isOver(start) {
			finished = append(finished, r.pending[start].finish(start))
			delete(r.pending, start)
		}
	}
	return finished
}

// Truncate returns the start of the minute that contains instant.
func Truncate(instant clock.Millis) clock.Millis {
	return instant - (instant%clock.Minute+clock.Minute)%clock.Minute
}

func (m *pendingMinute) addPart(edge topology.NodeID, part *message.ExperiencePart, edgeCount int) {
	start := clock.Millis(part.StartMs)
	interval := (start - Truncate(start)) / experience.PartInterval
	if m.senders[interval][edge] {
		return
	}
	cells, err := experience.DecodeCells(part.Cells)
	if err != nil {
		// The minute's coverage shows the loss.
		return
	}
	if m.senders[interval] == nil {
		m.senders[interval] = map[topology.NodeID]bool{}
	}
	m.senders[interval][edge] = true
	m.edgeCounts[interval] = max(m.edgeCounts[interval], edgeCount, len(m.senders[interval]))
	for index := range cells {
		m.table.FindOrCreate(cells[index].Key).AddScaled(&cells[index].Totals, 1)
	}
}

func (m *pendingMinute) finish(start clock.Millis) Minute {
	summary := &message.MinuteSummary{StartMs: int64(start), CapDollars: m.capDollars}
	for interval, senders := range m.senders {
		if len(senders) > 0 {
			summary.PartCount += uint32(len(senders))
			summary.ObservedShare++
			summary.Coverage += float64(len(senders)) / float64(m.edgeCounts[interval])
		}
	}
	summary.ObservedShare /= float64(partsPerMinute)
	summary.Coverage /= float64(partsPerMinute)
	return NewMinute(summary, m.table.Cells)
}
