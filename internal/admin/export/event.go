// Package export writes what the ledgers have recorded of an event: as rows in CSV or Parquet, and as an HTML report.
package export

import (
	"fmt"
	"maps"
	"slices"

	"kiwara.example/steer/internal/admin/incident"
	"kiwara.example/steer/internal/admin/minutes"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// Event is the record of a range of time.
type Event struct {
	Topology *topology.Topology
	// From and Until select the minutes that start in [From, Until).
	From, Until clock.Millis
	// Now is the time of Spend. StartedAt is that of the deployment's first settings, or 0.
	Now, StartedAt clock.Millis
	// Spend has the budget windows that overlap the selected minutes, and Summaries at least the minutes of those. Both are ordered by time.
	Spend     []Spend
	Summaries []*message.MinuteSummary
	// ReadMinute returns the minute of one of Summaries.
	ReadMinute func(*message.MinuteSummary) (minutes.Minute, error)
	// Incidents and Comparisons are for the report, which selects those of its range. Both have the newest first.
	Incidents   []incident.Incident
	Comparisons []status.Comparison
}

// visitRows calls write with the rows of each selected minute, in order, so that only one minute is in memory. write must not retain them.
func (e *Event) visitRows(write func([]Row) error) error {
	spend := e.apportionSpend(e.Spend)
	starts := slices.Collect(maps.Keys(spend))
	for _, summary := range e.Summaries {
		starts = append(starts, clock.Millis(summary.StartMs))
	}
	slices.Sort(starts)
	var rows []Row
	for _, start := range slices.Compact(starts) {
		if start < e.From || start >= e.Until {
			continue
		}
		summary, cells, err := e.readCells(start)
		if err != nil {
			return fmt.Errorf("read the minute %s: %w", formatTime(start.Time()), err)
		}
		rows = e.appendRows(rows[:0], start, summary.GetCoverage(), cells, spend[start])
		if err := write(rows); err != nil {
			return err
		}
	}
	return nil
}

// readCells returns nil for a minute without a record.
func (e *Event) readCells(start clock.Millis) (*message.MinuteSummary, []experience.Cell, error) {
	index, found := e.findSummary(start)
	if !found {
		return nil, nil, nil
	}
	if e.Summaries[index].CellCount == 0 {
		return e.Summaries[index], nil, nil
	}
	minute, err := e.ReadMinute(e.Summaries[index])
	if err != nil {
		return nil, nil, err
	}
	cells, err := minute.DecodeCells()
	return minute.Summary, cells, err
}

// appendRows appends a row for each of cells, and then one for each provider with spend that belongs to none of them.
func (e *Event) appendRows(rows []Row, start clock.Millis, coverage float64, cells []experience.Cell, spend map[int]*minuteSpend) []Row {
	for index := range cells {
		rows = append(rows, newCellRow(e.Topology, start, coverage, &cells[index]))
	}
	for _, provider := range slices.Sorted(maps.Keys(spend)) {
		var indices []int
		var weights []weight
		for index := range cells {
			if cell := &cells[index]; cell.Key.Provider() == provider && cell.Totals.SumKilobits() > 0 {
				indices = append(indices, index)
				weights = append(weights, weight{cell.Totals.SumKilobits(), cell.Totals[experience.Cost]})
			}
		}
		unattributed := spend[provider].unattributed
		if len(weights) == 0 {
			// The record is not the one of the summary, whose ledger has failed since.
			unattributed.add(spend[provider].attributed)
		}
		for position, part := range divideAmount(spend[provider].attributed, weights) {
			rows[indices[position]].setAmount(part)
		}
		if unattributed != (Amount{}) {
			row := Row{MinuteMs: int64(start), Provider: e.Topology.Deployment.Providers[provider].Name, SpendBasis: basisUnattributed, EdgeCoverage: coverage}
			row.setAmount(unattributed)
			rows = append(rows, row)
		}
	}
	return rows
}
