// Package chart draws line charts as SVG, for pages that need no script.
package chart

import (
	_ "embed"
	"fmt"
	"html/template"
	"math"
	"slices"
	"strconv"
	"strings"
)

//go:embed figure.tmpl
var figureText string

var figureTemplate = template.Must(template.New("figure").Parse(figureText))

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

// Point is a point of a line. A Y of NaN interrupts the line.
type Point struct{ X, Y float64 }

// Chart is one plot. Its lines are parallel to the labels of the figure.
type Chart struct {
	Title        string
	Height       float64
	Lines        [][]Point
	XAxis, YAxis Axis
	HasMarkers   bool
	Spans        []Span
}

// Span is a shaded range of X.
type Span struct {
	Start, End  float64
	Description string
}

// Axis is a range with a tick at each multiple of Step.
type Axis struct {
	Lowest, Highest, Step float64
	Format                func(value float64) string
}

// FitAxis returns an axis with about five round ticks that covers lowest to highest.
func FitAxis(lowest, highest float64, prefix, suffix string) Axis {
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
	return Axis{step * math.Floor(lowest/step), step * math.Ceil(highest/step-1e-9), step, func(value float64) string {
		return prefix + strconv.FormatFloat(value, 'f', decimalCount, 64) + suffix
	}}
}

// UseLogarithmicScale replaces each y by its logarithm, with a tick for each power of ten. Values below lowest, which
// must be a power of ten, are drawn at lowest.
func (c *Chart) UseLogarithmicScale(lowest float64, unit string) {
	for _, line := range c.Lines {
		for index := range line {
			line[index].Y = math.Log10(max(line[index].Y, lowest))
		}
	}
	_, highest := FindExtent(c.Lines)
	bottom := math.Round(math.Log10(lowest))
	c.Title += ", on a logarithmic scale"
	c.YAxis = Axis{bottom, max(bottom+1, math.Ceil(highest.Y)), 1, func(exponent float64) string {
		return strconv.FormatFloat(math.Pow(10, exponent), 'f', int(max(0, -exponent)), 64) + unit
	}}
}

// Project maps value to the range of positions from start to end.
func (a Axis) Project(value, start, end float64) float64 {
	return math.Round(10*(start+(end-start)*(value-a.Lowest)/(a.Highest-a.Lowest))) / 10
}

func (a Axis) layOutTicks(start, end float64) []tickView {
	var ticks []tickView
	for index := math.Ceil(a.Lowest/a.Step - 1e-6); index <= a.Highest/a.Step+1e-6; index++ {
		// Adding 0 turns -0 into 0.
		value := index*a.Step + 0
		ticks = append(ticks, tickView{a.Project(value, start, end), a.Format(value)})
	}
	return ticks
}

// FindExtent returns the corners of the smallest rectangle that holds lines.
func FindExtent(lines [][]Point) (lowest, highest Point) {
	lowest = Point{math.Inf(1), math.Inf(1)}
	highest = Point{math.Inf(-1), math.Inf(-1)}
	for _, line := range lines {
		for _, p := range line {
			if math.IsNaN(p.Y) {
				continue
			}
			lowest = Point{min(lowest.X, p.X), min(lowest.Y, p.Y)}
			highest = Point{max(highest.X, p.X), max(highest.Y, p.Y)}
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

// RenderFigure returns an SVG element with a legend of labels above a column of charts.
func RenderFigure(labels []string, charts ...Chart) template.HTML {
	var text strings.Builder
	if err := figureTemplate.Execute(&text, layOutFigure(labels, charts)); err != nil {
		// The template is fixed, and a strings.Builder does not fail.
		panic(err)
	}
	return template.HTML(text.String())
}

func layOutFigure(labels []string, charts []Chart) figureView {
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
		figure.Charts = append(figure.Charts, c.layOut(figure.Height+plotTop, figure.Height+c.Height-plotBottomMargin))
		figure.Height += c.Height
	}
	return figure
}

func (c Chart) layOut(top, bottom float64) chartView {
	view := chartView{Title: c.Title, Top: top, Bottom: bottom, XTicks: c.XAxis.layOutTicks(plotLeft, plotRight), YTicks: c.YAxis.layOutTicks(bottom, top)}
	for _, s := range c.Spans {
		left := c.XAxis.Project(s.Start, plotLeft, plotRight)
		view.Spans = append(view.Spans, spanView{left, math.Round(c.XAxis.Project(s.End, plotLeft, plotRight) - left), bottom - top, s.Description})
	}
	// The first line is drawn last, on top of the others.
	for index := len(c.Lines) - 1; index >= 0; index-- {
		for points := c.Lines[index]; len(points) > 0; {
			end := slices.IndexFunc(points, func(p Point) bool { return math.IsNaN(p.Y) })
			if end < 0 {
				end = len(points)
			}
			if end > 0 {
				view.Lines = append(view.Lines, c.layOutLine(points[:end], palette[index%len(palette)], top, bottom))
			}
			points = points[min(end+1, len(points)):]
		}
	}
	return view
}

func (c Chart) layOutLine(points []Point, color string, top, bottom float64) lineView {
	line := lineView{Color: color}
	var text strings.Builder
	for _, p := range points {
		x := c.XAxis.Project(p.X, plotLeft, plotRight)
		y := c.YAxis.Project(p.Y, bottom, top)
		fmt.Fprintf(&text, "%v,%v ", x, y)
		if c.HasMarkers || len(points) == 1 {
			line.Markers = append(line.Markers, [2]float64{x, y})
		}
	}
	line.Points = text.String()
	return line
}
