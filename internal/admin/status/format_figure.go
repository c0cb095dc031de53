package status

import (
	"fmt"
	"math"
)

// Title returns the name of the figure for a reader, with the unit of its formatted values.
func (f Figure) Title() string {
	return map[FigureName]string{FigureStallRatio: "stalled, %", FigureBitrate: "bitrate, kbit/s", FigureCost: "cost, $/viewer-hour"}[f.Name]
}

// FormatInterval returns the value and the limits of interval, which may be nil, in the unit of Title.
func (f Figure) FormatInterval(interval *Interval) string {
	if interval == nil {
		return "-"
	}
	scale, digitCount := 1.0, 0
	switch f.Name {
	case FigureStallRatio:
		scale, digitCount = 100, 4
	case FigureCost:
		digitCount = 5
	}
	return fmt.Sprintf("%.*f (%.*f to %.*f)", digitCount, scale*interval.Value, digitCount, scale*interval.Low, digitCount, scale*interval.High)
}

// FormatSample returns the sample size and the coverage of e.
func (e Estimate) FormatSample() string {
	return fmt.Sprintf("%d, %.0f%%", e.SessionCount, math.Floor(100*e.Coverage+1e-6))
}

// FormatConclusion returns the conclusion, or the reason why there is none.
func (f Figure) FormatConclusion() string {
	if f.Conclusion == ConclusionNone {
		return "no conclusion: " + f.Reason
	}
	return fmt.Sprintf("%s when steered", f.Conclusion)
}

// FigureHeadings name the cells of FormatCells.
var FigureHeadings = []string{"95% intervals", "Steered", "Sessions, coverage", "Unsteered", "Sessions, coverage", "Difference", "Conclusion"}

// FormatCells returns f as a row of a table.
func (f Figure) FormatCells() []string {
	return []string{f.Title(), f.FormatInterval(f.Steered.Interval), f.Steered.FormatSample(),
		f.FormatInterval(f.Unsteered.Interval), f.Unsteered.FormatSample(), f.FormatInterval(f.Difference), f.FormatConclusion()}
}
