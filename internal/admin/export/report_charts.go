package export

import (
	"cmp"
	"html/template"
	"math"
	"slices"

	"kiwara.example/steer/internal/admin/minutes"
	"kiwara.example/steer/internal/base/chart"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	chartHeight  = 190
	maxTickCount = 10
)

// newChart returns a chart of lines over the report's time, in Unix seconds, with the incidents shaded.
func (r *report) newChart(title, prefix, suffix string, lines [][]chart.Point) chart.Chart {
	step := clock.Minute
	for _, minuteCount := range []clock.Millis{1, 2, 5, 10, 15, 30, 60, 180, 360, 1440} {
		if step = minuteCount * clock.Minute; (r.until-r.from)/step <= maxTickCount {
			break
		}
	}
	layout := "15:04"
	if step > 6*clock.Hour {
		layout = "Jan 2"
	}
	formatTick := func(seconds float64) string { return (clock.Millis(seconds) * clock.Second).Time().Format(layout) }
	_, highest := chart.FindExtent(lines)
	c := chart.Chart{
		Title: title, Height: chartHeight, Lines: lines, YAxis: chart.FitAxis(0, highest.Y, prefix, suffix),
		XAxis: chart.Axis{Lowest: r.from.Seconds(), Highest: r.until.Seconds(), Step: step.Seconds(), Format: formatTick},
	}
	for _, i := range r.Incidents {
		start, end := max(clock.FromTime(i.StartedAt), r.from), min(clock.FromTime(cmp.Or(i.EndedAt, r.Until)), r.until)
		c.Spans = append(c.Spans, chart.Span{Start: start.Seconds(), End: end.Seconds(), Description: i.Summary})
	}
	return c
}

// drawAudience has a line for each arm if some viewer was unsteered. A minute without a record, or without a sample, is a gap.
func (r *report) drawAudience() template.HTML {
	var labels []string
	if slices.ContainsFunc(r.summaries, func(summary *message.MinuteSummary) bool {
		_, unsteered, _ := getTotals(summary)
		return unsteered[experience.ViewerSeconds] > 0
	}) {
		labels = []string{"Steered", "Unsteered"}
	}
	draw := func(title, suffix string, computeValue func(*message.MinuteSummary, *experience.Totals) float64) chart.Chart {
		lines := make([][]chart.Point, max(1, len(labels)))
		for index, summary := range r.summaries {
			steered, unsteered, _ := getTotals(summary)
			for arm, totals := range []*experience.Totals{&steered, &unsteered}[:len(lines)] {
				if index > 0 && clock.Millis(summary.StartMs-r.summaries[index-1].StartMs) > clock.Minute {
					lines[arm] = append(lines[arm], chart.Point{Y: math.NaN()})
				}
				lines[arm] = append(lines[arm], chart.Point{X: (clock.Millis(summary.StartMs) + clock.Minute/2).Seconds(), Y: computeValue(summary, totals)})
			}
		}
		return r.newChart(title, "", suffix, lines)
	}
	// 0 / 0 is NaN.
	drawRatio := func(title, suffix string, unit float64, sumIndex, countIndex int) chart.Chart {
		return draw(title, suffix, func(_ *message.MinuteSummary, t *experience.Totals) float64 {
			return unit * t[sumIndex] / t[countIndex]
		})
	}
	return chart.RenderFigure(labels, draw("Viewers", "", countViewers),
		drawRatio("Stalled time", "%", 100, experience.StalledSeconds, experience.StateSeconds),
		drawRatio("Mean bitrate, kbit/s", "", 1, experience.Kilobits, experience.BitrateSeconds),
		drawRatio("Mean start-up time", " s", 0.001, experience.StartupMs, experience.StartCount))
}

// drawSpend shows the running spend of each of windows, and the cap.
func (r *report) drawSpend(windows [][]Spend) template.HTML {
	var spent, limit []chart.Point
	for _, window := range windows {
		byMinute := r.event.apportionSpend(window)
		var sum Amount
		addPoint := func(at clock.Millis) {
			if r.from <= at && at <= r.until {
				spent = append(spent, chart.Point{X: at.Seconds(), Y: sum.Cost.Dollars()})
			}
		}
		addPoint(window[0].From)
		for start := minutes.Truncate(window[0].From); start < window[0].Until; start += clock.Minute {
			for _, spend := range byMinute[start] {
				sum.add(spend.sum())
			}
			addPoint(min(start+clock.Minute, window[0].Until))
		}
		spent = append(spent, chart.Point{Y: math.NaN()})
	}
	for _, summary := range r.summaries {
		start := clock.Millis(summary.StartMs)
		limit = append(limit, chart.Point{X: start.Seconds(), Y: summary.CapDollars}, chart.Point{X: (start + clock.Minute).Seconds(), Y: summary.CapDollars})
	}
	return chart.RenderFigure([]string{"Spend", "Cap"}, r.newChart("Spend in the budget window", "$", "", [][]chart.Point{spent, limit}))
}
