package compare

import (
	"bytes"
	"cmp"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	"html/template"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"kiwara.example/steer/internal/base/chart"
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

//go:embed page.tmpl
var templateFiles embed.FS

var templates = template.Must(template.ParseFS(templateFiles, "*.tmpl"))

const (
	maxPointCount = 600
	// summaryChartCount is the number of leading timelines that timeline.svg has.
	summaryChartCount = 3
	// minStalledPercent is the bottom of the stall charts.
	minStalledPercent = 0.001
)

// timelines are the plots over time.
var timelines = []struct {
	title, unit string
	// isLogarithmic is set where policies differ by orders of magnitude.
	isLogarithmic bool
	read          func(report.Sample) float64
}{
	{"Stalled viewers", "%", true, func(s report.Sample) float64 { return 100 * s.StallRatio }},
	{"Mean bitrate, kbit/s", "", false, func(s report.Sample) float64 { return s.MeanBitrateKbps }},
	{"Spend in the budget window, of the cap", "%", false, func(s report.Sample) float64 { return 100 * s.SpendRatio }},
	{"Stalled viewers in the worst region", "%", true, func(s report.Sample) float64 { return 100 * s.WorstRegionStallRatio }},
	{"Bytes on premium paths", "%", false, func(s report.Sample) float64 { return 100 * s.PremiumByteRatio }},
	{"Moves per second", "", false, func(s report.Sample) float64 { return float64(s.MoveCount) }},
	{"Viewers", "", false, func(s report.Sample) float64 { return s.Viewers }},
}

// pageView is the input of the template "page".
type pageView struct {
	Scenario              *scenario.Scenario
	Variants              []variantView
	HasConditions         bool
	Verdict               *verdict
	Table, SweepTable     [][]string
	Savings               []string
	Timeline, SweepFigure template.HTML
}

// variantView describes one scenario file.
type variantView struct {
	Name       string
	Scenario   *scenario.Scenario
	CapDollars float64
	Incidents  []string
}

func (c *Comparison) listVariants() (variants []variantView) {
	for _, candidate := range slices.CompactFunc(slices.Clone(c.Candidates), func(a, b *Candidate) bool { return a.Variant == b.Variant }) {
		variant := variantView{Name: candidate.Variant, Scenario: candidate.Scenario, CapDollars: candidate.Scenario.ComputeCap().Dollars()}
		for _, incident := range listIncidents(candidate.Scenario) {
			variant.Incidents = append(variant.Incidents, incident.Description)
		}
		variants = append(variants, variant)
	}
	return variants
}

// listSharedIncidents returns the incidents that every candidate has.
func (c *Comparison) listSharedIncidents() []chart.Span {
	return slices.DeleteFunc(listIncidents(c.Candidates[0].Scenario), func(incident chart.Span) bool {
		return slices.ContainsFunc(c.Candidates, func(other *Candidate) bool { return !slices.Contains(listIncidents(other.Scenario), incident) })
	})
}

// WriteFiles writes compare.html, compare.json and timeline.svg to directory, and caps.svg after a sweep. It
// removes the caps.svg of an earlier comparison otherwise.
func (c *Comparison) WriteFiles(directory string) error {
	s := c.Candidates[0].Scenario
	charts := c.buildTimelines()
	var labels []string
	for _, candidate := range c.Candidates {
		labels = append(labels, candidate.Label)
	}
	page := pageView{
		Scenario: s, Variants: c.listVariants(), HasConditions: c.hasConditions(),
		Verdict: c.buildVerdict(), Table: c.buildTable(), Timeline: chart.RenderFigure(labels, charts...),
	}
	sweepPath := filepath.Join(directory, "caps.svg")
	err := os.RemoveAll(sweepPath)
	if len(c.CapRatios) > 0 {
		page.SweepTable = c.buildSweepTable()
		page.Savings = c.describeSavings()
		page.SweepFigure = chart.RenderFigure(labels, c.buildSweepChart())
		err = os.WriteFile(sweepPath, []byte(page.SweepFigure), 0o644)
	}
	data, marshalErr := json.MarshalIndent(c, "", "  ")
	return errors.Join(err, marshalErr,
		os.WriteFile(filepath.Join(directory, "compare.json"), append(data, '\n'), 0o644),
		os.WriteFile(filepath.Join(directory, "timeline.svg"), []byte(chart.RenderFigure(labels, charts[:summaryChartCount]...)), 0o644),
		writePage(filepath.Join(directory, "compare.html"), page))
}

func writePage(path string, view pageView) error {
	var text bytes.Buffer
	if err := templates.ExecuteTemplate(&text, "page", view); err != nil {
		return err
	}
	return os.WriteFile(path, text.Bytes(), 0o644)
}

// buildTimelines plots the first seed of each candidate, over the incidents that they share.
func (c *Comparison) buildTimelines() []chart.Chart {
	var charts []chart.Chart
	for _, timeline := range timelines {
		plot := chart.Chart{Title: timeline.title, Height: 190, Spans: c.listSharedIncidents()}
		secondCount := 0
		for _, candidate := range c.Candidates {
			series := candidate.Reports[0].Series
			plot.Lines = append(plot.Lines, downsample(series, timeline.read))
			secondCount = max(secondCount, len(series))
		}
		lowest, highest := chart.FindExtent(plot.Lines)
		if timeline.unit == "%" {
			lowest.Y = 0
		}
		plot.XAxis = newTimeAxis(float64(secondCount))
		plot.YAxis = chart.FitAxis(lowest.Y, highest.Y, "", timeline.unit)
		if timeline.isLogarithmic {
			plot.UseLogarithmicScale(minStalledPercent, timeline.unit)
		}
		charts = append(charts, plot)
	}
	return charts
}

// downsample returns the means of at most maxPointCount equal runs of seconds.
func downsample(series []report.Sample, read func(report.Sample) float64) []chart.Point {
	var points []chart.Point
	length := numeric.DivideRoundingUp(len(series), maxPointCount)
	for start := 0; start < len(series); start += length {
		samples := series[start:min(start+length, len(series))]
		sum := 0.0
		for _, sample := range samples {
			sum += read(sample)
		}
		points = append(points, chart.Point{X: float64(start) + float64(len(samples))/2, Y: sum / float64(len(samples))})
	}
	return points
}

func (c *Comparison) buildSweepChart() chart.Chart {
	plot := chart.Chart{Title: "QoE against the cost of 1,000 viewer-hours, one point per cap", Height: 380, HasMarkers: true}
	for _, candidate := range c.Candidates {
		plot.Lines = append(plot.Lines, candidate.listSweepPoints())
	}
	lowest, highest := chart.FindExtent(plot.Lines)
	plot.XAxis = chart.FitAxis(lowest.X, highest.X, "$", "")
	plot.YAxis = chart.FitAxis(lowest.Y, highest.Y, "", "")
	return plot
}

// listIncidents returns the events and faults that start before the end of s.
func listIncidents(s *scenario.Scenario) []chart.Span {
	var spans []chart.Span
	add := func(at, duration time.Duration, words ...string) {
		if end := s.Duration; at < end {
			if duration > 0 {
				end = min(end, at+duration)
			}
			description := fmt.Sprintf("%s to %s: %s", formatTime(at.Seconds()), formatTime(end.Seconds()), strings.Join(words, " "))
			spans = append(spans, chart.Span{Start: at.Seconds(), End: end.Seconds(), Description: description})
		}
	}
	for _, event := range s.Events {
		words := []string{string(event.Type), strings.TrimSpace(event.Cohorts + " " + event.Pops)}
		if event.Factor != nil {
			words = append(words, fmt.Sprintf("× %v", *event.Factor))
		}
		if event.Silent {
			words = append(words, "(silent)")
		}
		add(event.At, event.For, words...)
	}
	for _, fault := range s.Faults {
		words := []string{string(fault.Type)}
		for _, target := range fault.Targets {
			words = append(words, string(target.Role))
		}
		add(fault.At, fault.For, words...)
	}
	slices.SortStableFunc(spans, func(a, b chart.Span) int { return cmp.Compare(a.Start, b.Start) })
	return spans
}

// newTimeAxis returns an axis of seconds, labelled in minutes and seconds.
func newTimeAxis(seconds float64) chart.Axis {
	step := 1.0
	for _, step = range []float64{1, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 6 * 3600} {
		if seconds/step <= 12 {
			break
		}
	}
	return chart.Axis{Highest: seconds, Step: step, Format: formatTime}
}

func formatTime(seconds float64) string {
	return fmt.Sprintf("%d:%02d", int(seconds)/60, int(seconds)%60)
}
