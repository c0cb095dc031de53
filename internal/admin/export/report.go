package export

import (
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"html/template"
	"io"
	"maps"
	"slices"
	"time"

	"kiwara.example/steer/internal/admin/incident"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

//go:embed report.tmpl
var reportText string

var reportTemplate = template.Must(template.New("report").Funcs(template.FuncMap{
	"time": formatReportTime, "percent": formatPercent, "dollars": status.FormatDollars,
}).Parse(reportText))

// report is the input of reportTemplate.
type report struct {
	event *Event
	// summaries are those from the first to the last selected minute with viewers, which last from from to until.
	summaries   []*message.MinuteSummary
	from, until clock.Millis

	From, Until, CreatedAt time.Time
	Headlines              []headline
	// IncompleteCount is the number of minutes in which some edge did not report.
	IncompleteCount int
	// LateViewerCount is the highest MinuteSummary.LateViewerCount.
	LateViewerCount int64
	Audience, Spend template.HTML
	Windows         []windowRow
	Providers       []providerRow
	Incidents       []*incident.Incident
	Comparisons     []status.Comparison
	FigureHeadings  []string
}

type headline struct{ Name, Value, Note string }

type windowRow struct {
	Start, End time.Time
	// CapDollars is the last cap on record in the window, or 0.
	Dollars, CapDollars, CapShare float64
}

type providerRow struct {
	Name               string
	Gigabytes, Dollars float64
}

// WriteReport writes one HTML page that needs no other file and no script.
func (e *Event) WriteReport(output io.Writer) error {
	r := &report{event: e, CreatedAt: e.Now.Time(), FigureHeadings: status.FigureHeadings}
	hasViewers := func(summary *message.MinuteSummary) bool { return summary.CellCount > 0 }
	first, _ := e.findSummary(e.From)
	end, _ := e.findSummary(e.Until)
	for end > first && !hasViewers(e.Summaries[end-1]) {
		end--
	}
	if end == first {
		return errors.New("no minute with viewers is on record in the range; a minute is recorded a few seconds after its end, and kept for 7 days")
	}
	r.summaries = e.Summaries[first+slices.IndexFunc(e.Summaries[first:], hasViewers) : end]
	r.from, r.until = clock.Millis(r.summaries[0].StartMs), clock.Millis(e.Summaries[end-1].StartMs)+clock.Minute
	r.From, r.Until = r.from.Time(), r.until.Time()
	for index := range slices.Backward(e.Incidents) {
		if e.Incidents[index].Overlaps(r.From, r.Until) {
			r.Incidents = append(r.Incidents, &e.Incidents[index])
		}
	}
	for _, comparison := range slices.Backward(e.Comparisons) {
		if comparison.Since.Before(r.Until) && comparison.Until.After(r.From) {
			r.Comparisons = append(r.Comparisons, comparison)
		}
	}
	r.addAudience()
	r.addSpend()
	return reportTemplate.Execute(output, r)
}

// getTotals returns those of the steered arm, of the unsteered one, and of both.
func getTotals(summary *message.MinuteSummary) (steered, unsteered, all experience.Totals) {
	copy(steered[:], summary.Steered)
	copy(unsteered[:], summary.Unsteered)
	all = steered
	all.AddScaled(&unsteered, 1)
	return steered, unsteered, all
}

func countViewers(summary *message.MinuteSummary, totals *experience.Totals) float64 {
	return totals[experience.ViewerSeconds] / (summary.ObservedShare * clock.Minute.Seconds())
}

func (r *report) addAudience() {
	var sum experience.Totals
	var peakCount float64
	r.IncompleteCount = int((r.until - r.from) / clock.Minute)
	for _, summary := range r.summaries {
		_, _, all := getTotals(summary)
		sum.AddScaled(&all, 1)
		peakCount = max(peakCount, countViewers(summary, &all))
		r.LateViewerCount = max(r.LateViewerCount, summary.LateViewerCount)
		if summary.Coverage == 1 {
			r.IncompleteCount--
		}
	}
	formatMean := func(format string, unit float64, sumIndex, countIndex int) string {
		if sum[countIndex] == 0 {
			return "unknown"
		}
		return fmt.Sprintf(format, unit*sum[sumIndex]/sum[countIndex])
	}
	describeCoverage := func(index int, whole float64) string {
		return formatPercent(numeric.DivideOrZero(sum[index], whole)) + " of the time is reported"
	}
	viewerSeconds := sum[experience.ViewerSeconds]
	r.Headlines = []headline{
		{"Peak audience", fmt.Sprintf("%.0f", peakCount), fmt.Sprintf("%.0f viewer-hours", viewerSeconds/time.Hour.Seconds())},
		{"Stalled", formatMean("%.3f%%", 100, experience.StalledSeconds, experience.StateSeconds), describeCoverage(experience.StateSeconds, viewerSeconds)},
		{"Bitrate", formatMean("%.0f kbit/s", 1, experience.Kilobits, experience.BitrateSeconds),
			describeCoverage(experience.BitrateSeconds, viewerSeconds-sum[experience.StalledSeconds])},
		{"Start-up time", formatMean("%.1f s", 0.001, experience.StartupMs, experience.StartCount), fmt.Sprintf("estimated from %.0f starts", sum[experience.StartCount])},
	}
	r.Audience = r.drawAudience()
}

func (r *report) addSpend() {
	var total Amount
	byProvider := map[int]*Amount{}
	for start, providers := range r.event.apportionSpend(r.event.Spend) {
		for provider, spend := range providers {
			if r.from <= start && start < r.until {
				byProvider[provider] = cmp.Or(byProvider[provider], &Amount{})
				byProvider[provider].add(spend.sum())
				total.add(spend.sum())
			}
		}
	}
	for _, provider := range slices.Sorted(maps.Keys(byProvider)) {
		amount := byProvider[provider]
		r.Providers = append(r.Providers, providerRow{r.event.Topology.Deployment.Providers[provider].Name, float64(amount.ByteCount) / 1e9, amount.Cost.Dollars()})
	}
	r.Headlines = append(r.Headlines, headline{"Spend", status.FormatDollars(total.Cost.Dollars()), fmt.Sprintf("%.1f GB", float64(total.ByteCount)/1e9)})
	windows := r.listWindows()
	for _, window := range windows {
		row := windowRow{Start: window[0].From.Time(), End: window[0].Until.Time()}
		for _, spend := range window {
			row.Dollars += spend.Cost.Dollars()
		}
		if end, _ := r.event.findSummary(window[0].Until - clock.Minute + 1); end > 0 && clock.Millis(r.event.Summaries[end-1].StartMs) > window[0].From-clock.Minute {
			row.CapDollars = r.event.Summaries[end-1].CapDollars
		}
		row.CapShare = numeric.DivideOrZero(row.Dollars, row.CapDollars)
		r.Windows = append(r.Windows, row)
	}
	r.Spend = r.drawSpend(windows)
}

// listWindows returns the providers' spend in each budget window that overlaps the report.
func (r *report) listWindows() (windows [][]Spend) {
	for _, spend := range r.event.Spend {
		switch last := len(windows) - 1; {
		case spend.Until <= r.from || spend.From >= r.until:
		case last >= 0 && windows[last][0].From == spend.From:
			windows[last] = append(windows[last], spend)
		default:
			windows = append(windows, []Spend{spend})
		}
	}
	return windows
}

func formatReportTime(instant time.Time) string { return instant.UTC().Format(time.DateTime) }

func formatPercent(ratio float64) string { return fmt.Sprintf("%.0f%%", 100*ratio) }
