package compare

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"kiwara.example/steer/internal/base/chart"
	"kiwara.example/steer/internal/lab/sim/report"
)

// metric is one row of the table.
type metric struct {
	label, format  string
	isHigherBetter bool
	read           func(*report.Report) float64
}

var (
	qoeMetric  = metric{"QoE", "%.3f", true, func(r *report.Report) float64 { return r.QoE }}
	costMetric = metric{"Cost per 1,000 viewer-hours", "$%.2f", false, func(r *report.Report) float64 { return 1000 * r.CostPerViewerHour }}

	stallMetric   = metric{"Stalled time", "%.4f%%", false, func(r *report.Report) float64 { return 100 * r.StallRatio }}
	bitrateMetric = metric{"Mean bitrate, kbit/s", "%.0f", true, func(r *report.Report) float64 { return r.MeanBitrateKbps }}
	spendMetric   = metric{"Spend, of the cap", "%.1f%%", false, func(r *report.Report) float64 { return 100 * r.SpendRatio }}

	projectedSpendMetric = metric{"Spend at this rate for a whole window, of the cap", "%.1f%%", false, func(r *report.Report) float64 {
		return 100 * max(r.SpendRatio, r.ProjectedSpendRatio)
	}}
	violationMetric = metric{"Violations", "%.0f", false, func(r *report.Report) float64 { return float64(r.Violations.Sum()) }}

	metrics = []metric{
		qoeMetric, stallMetric,
		{"Stalled time in the worst minute", "%.2f%%", false, func(r *report.Report) float64 { return 100 * r.WorstMinuteStallRatio }},
		{"Recovery, s", "%.0f", false, func(r *report.Report) float64 { return float64(r.RecoverySeconds) }},
		bitrateMetric, spendMetric, costMetric,
		{"Bytes on premium paths", "%.1f%%", false, func(r *report.Report) float64 { return 100 * r.PremiumByteRatio }},
		{"Moves per viewer-hour", "%.2f", false, func(r *report.Report) float64 { return r.MovesPerViewerHour }},
		{"Moves reversed within 60 s", "%.1f%%", false, func(r *report.Report) float64 { return 100 * r.ReversalRatio }},
		violationMetric,
	}

	// fieldMetrics describe what only a scenario with conditions has.
	fieldMetrics = []metric{
		{"Excess stalled time", "%.4f%%", false, func(r *report.Report) float64 { return 100 * r.ExcessStallRatio }},
		{"Startup time, p99, s", "%.1f", false, func(r *report.Report) float64 { return r.StartupSecondsP99 }},
		{"Joins refused", "%.2f%%", false, func(r *report.Report) float64 { return 100 * r.RefusedJoinRatio }},
		{"Rung switches per viewer-hour", "%.1f", false, func(r *report.Report) float64 { return r.RungSwitchesPerViewerHour }},
	}
)

func (c *Comparison) hasConditions() bool {
	return slices.ContainsFunc(c.Candidates, func(candidate *Candidate) bool { return candidate.Scenario.Conditions != nil })
}

// listMetrics returns the rows of the table. With conditions, those include each class of player that every run has.
func (c *Comparison) listMetrics() []metric {
	listed := slices.Clone(metrics)
	if slices.ContainsFunc(c.Candidates, func(candidate *Candidate) bool { return candidate.Reports[0].ProjectedSpendRatio > 0 }) {
		listed = slices.Insert(listed, 1+slices.IndexFunc(listed, func(m metric) bool { return m.label == spendMetric.label }), projectedSpendMetric)
	}
	if !c.hasConditions() {
		return listed
	}
	listed = append(listed, fieldMetrics...)
	for _, class := range slices.Sorted(maps.Keys(c.Candidates[0].Reports[0].Players)) {
		lacksClass := func(r *report.Report) bool { return r.Players[class] == report.ClassFigures{} }
		if slices.ContainsFunc(c.Candidates, func(candidate *Candidate) bool { return slices.ContainsFunc(candidate.Reports, lacksClass) }) {
			continue
		}
		listed = append(listed,
			metric{"QoE, " + class + " players", "%.3f", true, func(r *report.Report) float64 { return r.Players[class].QoE }},
			metric{"Stalled time, " + class + " players", "%.4f%%", false, func(r *report.Report) float64 { return 100 * r.Players[class].StallRatio }})
	}
	return listed
}

func (m metric) computeMean(reports []*report.Report) float64 {
	sum := 0.0
	for _, r := range reports {
		sum += m.read(r)
	}
	return sum / float64(len(reports))
}

// formatCell returns the mean over reports and, for several, the worst in parentheses.
func (m metric) formatCell(reports []*report.Report) string {
	text := fmt.Sprintf(m.format, m.computeMean(reports))
	if len(reports) == 1 {
		return text
	}
	var values []float64
	for _, r := range reports {
		values = append(values, m.read(r))
	}
	worst := slices.Max(values)
	if m.isHigherBetter {
		worst = slices.Min(values)
	}
	return text + " (" + fmt.Sprintf(m.format, worst) + ")"
}

// buildTable returns a header row, and a row for each metric.
func (c *Comparison) buildTable() [][]string {
	rows := [][]string{{""}}
	if c.SeedCount > 1 {
		rows[0][0] = fmt.Sprintf("Mean (worst) of %d seeds", c.SeedCount)
	}
	for _, candidate := range c.Candidates {
		rows[0] = append(rows[0], candidate.Label)
	}
	for _, m := range c.listMetrics() {
		row := []string{m.label}
		for _, candidate := range c.Candidates {
			row = append(row, m.formatCell(candidate.Reports))
		}
		rows = append(rows, row)
	}
	return rows
}

// buildSweepTable returns a header row, and a row for each candidate and cap.
func (c *Comparison) buildSweepTable() [][]string {
	columns := []metric{qoeMetric, stallMetric, bitrateMetric, spendMetric, costMetric}
	rows := [][]string{{"", "cap_ratio"}}
	for _, m := range columns {
		rows[0] = append(rows[0], m.label)
	}
	for _, candidate := range c.Candidates {
		for index, reports := range candidate.Sweep {
			row := []string{candidate.Label, fmt.Sprint(c.CapRatios[index])}
			for _, m := range columns {
				row = append(row, m.formatCell(reports))
			}
			rows = append(rows, row)
		}
	}
	return rows
}

// listSweepPoints returns the candidate's mean cost and QoE at each cap.
func (c *Candidate) listSweepPoints() []chart.Point {
	var points []chart.Point
	for _, reports := range c.Sweep {
		points = append(points, chart.Point{X: costMetric.computeMean(reports), Y: qoeMetric.computeMean(reports)})
	}
	return points
}

// describeSavings says what the first candidate pays for the QoE that each other one has at its own cap.
func (c *Comparison) describeSavings() []string {
	var sentences []string
	first := c.Candidates[0]
	points := c.Candidates[0].listSweepPoints()
	for _, other := range c.Candidates[1:] {
		qoe := qoeMetric.computeMean(other.Reports)
		otherCost := costMetric.computeMean(other.Reports)
		index := slices.IndexFunc(points, func(p chart.Point) bool { return p.Y >= qoe })
		if index < 0 || otherCost == 0 {
			sentences = append(sentences, fmt.Sprintf("%s reaches the QoE of %s (%.3f) at none of these caps.", first.Label, other.Label, qoe))
			continue
		}
		cost := points[index].X
		qualifier := "at most "
		if index > 0 {
			below := points[index-1]
			above := points[index]
			cost = below.X + (above.X-below.X)*(qoe-below.Y)/(above.Y-below.Y)
			qualifier = ""
		}
		sentences = append(sentences, fmt.Sprintf("%s reaches the QoE of %s (%.3f) for %s%.0f%% of its cost.",
			first.Label, other.Label, qoe, qualifier, 100*cost/otherCost))
	}
	return sentences
}

// FormatTables returns the results as text for a terminal.
func (c *Comparison) FormatTables() string {
	var text strings.Builder
	writeRows := func(rows [][]string) {
		writer := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
		for _, row := range rows {
			fmt.Fprintln(writer, strings.Join(row, "\t"))
		}
		writer.Flush()
	}
	writeRows(c.buildTable())
	if len(c.CapRatios) > 0 {
		text.WriteString("\n")
		writeRows(c.buildSweepTable())
		for _, sentence := range c.describeSavings() {
			text.WriteString("\n" + sentence)
		}
		text.WriteString("\n")
	}
	return text.String()
}
