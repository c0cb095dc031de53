package compare

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// The layout of a figure, in SVG user units.
const (
	figureWidth          = 900
	legendRowHeight      = 24
	plotLeft             = 62
	plotRight            = figureWidth - 24
	plotTop              = 30
	plotBottomMargin     = 32
	legendCharacterWidth = 7.5
	legendSpace          = 52
)

// palette is the Okabe-Ito palette, which stays distinct under color blindness.
var palette = []string{"#0072b2", "#d55e00", "#009e73", "#777777", "#cc79a7", "#e69f00", "#56b4e9", "#000000"}

type point struct{ x, y float64 }

// chart is one plot. Its lines are parallel to the labels of the figure.
type chart struct {
	title      string
	height     float64
	lines      [][]point
	xAxis      axis
	yAxis      axis
	hasMarkers bool
	// spans are the shaded ranges of x.
	spans []span
}

type span struct {
	start, end  float64
	description string
}

// axis is a range with a tick at each multiple of step.
type axis struct {
	lowest, highest, step float64
	format                func(value float64) string
}

// fitAxis returns an axis with about five round ticks that covers lowest to highest.
func fitAxis(lowest, highest float64, prefix, suffix string) axis {
	if highest <= lowest {
		highest = lowest + 1
	}
	magnitude := math.Pow(10, math.Floor(math.Log10((highest-lowest)/5)))
	step := 10 * magnitude
	for _, multiple := range []float64{5, 2, 1} {
		if (highest-lowest)/(multiple*magnitude) <= 6 {
			step = multiple * magnitude
		}
	}
	decimalCount := int(max(0, -math.Floor(math.Log10(step)+1e-9)))
	return axis{step * math.Floor(lowest/step), step * math.Ceil(highest/step-1e-9), step, func(value float64) string {
		return prefix + strconv.FormatFloat(value, 'f', decimalCount, 64) + suffix
	}}
}

// useLogarithmicScale replaces each y by its logarithm, with a tick for each power of ten. Values below lowest, which
// must be a power of ten, are drawn at lowest.
func (c *chart) useLogarithmicScale(lowest float64, unit string) {
	for _, line := range c.lines {
		for index := range line {
			line[index].y = math.Log10(max(line[index].y, lowest))
		}
	}
	_, highest := findExtent(c.lines)
	bottom := math.Round(math.Log10(lowest))
	c.title += ", on a logarithmic scale"
	c.yAxis = axis{bottom, max(bottom+1, math.Ceil(highest.y)), 1, func(exponent float64) string {
		return strconv.FormatFloat(math.Pow(10, exponent), 'f', int(max(0, -exponent)), 64) + unit
	}}
}

// newTimeAxis returns an axis of seconds, labelled in minutes and seconds.
func newTimeAxis(seconds float64) axis {
	step := 1.0
	for _, step = range []float64{1, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 6 * 3600} {
		if seconds/step <= 12 {
			break
		}
	}
	return axis{0, seconds, step, formatTime}
}

func formatTime(seconds float64) string {
	return fmt.Sprintf("%d:%02d", int(seconds)/60, int(seconds)%60)
}

// project maps value to the range of positions from start to end.
func (a axis) project(value, start, end float64) float64 {
	return math.Round(10*(start+(end-start)*(value-a.lowest)/(a.highest-a.lowest))) / 10
}

func (a axis) layOutTicks(start, end float64) []tickView {
	var ticks []tickView
	for index := range int((a.highest-a.lowest)/a.step+1e-6) + 1 {
		value := a.lowest + float64(index)*a.step
		ticks = append(ticks, tickView{a.project(value, start, end), a.format(value)})
	}
	return ticks
}

// findExtent returns the corners of the smallest rectangle that holds lines.
func findExtent(lines [][]point) (lowest, highest point) {
	lowest = point{math.Inf(1), math.Inf(1)}
	highest = point{math.Inf(-1), math.Inf(-1)}
	for _, line := range lines {
		for _, p := range line {
			lowest = point{min(lowest.x, p.x), min(lowest.y, p.y)}
			highest = point{max(highest.x, p.x), max(highest.y, p.y)}
		}
	}
	return lowest, highest
}

// figureView is the input of the template "figure": a legend above a column of charts.
type figureView struct {
	Width, Height, Left, Right float64
	Legend                     []legendView
	Charts                     []chartView
}

type legendView struct {
	X, Y         float64
	Label, Color string
}

type chartView struct {
	Title          string
	Top, Bottom    float64
	XTicks, YTicks []tickView
	Spans          []spanView
	Lines          []lineView
}

type tickView struct {
	Position float64
	Label    string
}

type spanView struct {
	X, Width, Height float64
	Description      string
}

type lineView struct {
	Points, Color string
	Markers       [][2]float64
}

func layOutFigure(labels []string, charts []chart) figureView {
	figure := figureView{Width: figureWidth, Height: legendRowHeight, Left: plotLeft, Right: plotRight}
	x := float64(plotLeft)
	for index, label := range labels {
		width := legendSpace + legendCharacterWidth*float64(len([]rune(label)))
		if x+width > figureWidth && x > plotLeft {
			x = plotLeft
			figure.Height += legendRowHeight
		}
		figure.Legend = append(figure.Legend, legendView{x, figure.Height - legendRowHeight/3, label, palette[index%len(palette)]})
		x += width
	}
	for _, c := range charts {
		figure.Charts = append(figure.Charts, c.layOut(figure.Height+plotTop, figure.Height+c.height-plotBottomMargin))
		figure.Height += c.height
	}
	return figure
}

func (c chart) layOut(top, bottom float64) chartView {
	view := chartView{Title: c.title, Top: top, Bottom: bottom, XTicks: c.xAxis.layOutTicks(plotLeft, plotRight), YTicks: c.yAxis.layOutTicks(bottom, top)}
	for _, s := range c.spans {
		left := c.xAxis.project(s.start, plotLeft, plotRight)
		view.Spans = append(view.Spans, spanView{left, math.Round(c.xAxis.project(s.end, plotLeft, plotRight) - left), bottom - top, s.description})
	}
	// The first line is drawn last, on top of the others.
	for index := len(c.lines) - 1; index >= 0; index-- {
		line := lineView{Color: palette[index%len(palette)]}
		var points strings.Builder
		for _, p := range c.lines[index] {
			x := c.xAxis.project(p.x, plotLeft, plotRight)
			y := c.yAxis.project(p.y, bottom, top)
			fmt.Fprintf(&points, "%v,%v ", x, y)
			if c.hasMarkers {
				line.Markers = append(line.Markers, [2]float64{x, y})
			}
		}
		line.Points = points.String()
		view.Lines = append(view.Lines, line)
	}
	return view
}
