package status

import (
	"fmt"
	"math"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// criticalValue is the 97.5% quantile of Student's t with experience.GroupCount - 1 degrees of freedom.
	criticalValue = 1.998
	// minSessionCount is the sample size below which an arm has no interval.
	minSessionCount = 30
	// minCoverage is the share of an arm's viewer time on which a figure must rest to stand for the arm. The kind of player
	// decides who reports one, so those who do are no random sample.
	minCoverage = 0.5
)

// FigureName names what a Figure measures.
type FigureName string

// The figures of a comparison.
const (
	FigureStallRatio FigureName = "stall_ratio"
	FigureBitrate    FigureName = "mean_bitrate_kbps"
	FigureCost       FigureName = "dollars_per_viewer_hour"
)

// Conclusion says how the steered arm differs from the unsteered one.
type Conclusion string

// The conclusions.
const (
	ConclusionLower  Conclusion = "lower"
	ConclusionHigher Conclusion = "higher"
	ConclusionNone   Conclusion = "none"
)

// Figure compares the arms in one respect.
type Figure struct {
	Name       FigureName `json:"name" enum:"stall_ratio,mean_bitrate_kbps,dollars_per_viewer_hour"`
	Steered    Estimate   `json:"steered"`
	Unsteered  Estimate   `json:"unsteered"`
	Difference *Interval  `json:"difference,omitempty" doc:"Steered minus unsteered. Absent unless both have an interval."`
	Conclusion Conclusion `json:"conclusion" enum:"lower,higher,none" doc:"How the steered arm differs."`
	Reason     string     `json:"reason,omitempty" doc:"Why there is no conclusion."`
}

// Estimate is one arm's value of a figure.
type Estimate struct {
	SessionCount int64     `json:"session_count" doc:"The distinct sessions that reported the figure, with a standard deviation of 3%."`
	Coverage     float64   `json:"coverage" doc:"The share of the viewer time that edges saw for which the figure was reported."`
	Interval     *Interval `json:"interval,omitempty" doc:"Absent with under 30 sessions."`
}

// Interval is a value with its 95% confidence interval.
type Interval struct {
	Value float64 `json:"value"`
	Low   float64 `json:"low"`
	High  float64 `json:"high"`
}

// figureDefinition describes a figure as the ratio of two of experience.Totals.
type figureDefinition struct {
	name                   FigureName
	numerator, denominator int
	unit                   float64
}

var (
	stallFigure   = figureDefinition{FigureStallRatio, experience.StalledSeconds, experience.StateSeconds, 1}
	bitrateFigure = figureDefinition{FigureBitrate, experience.Kilobits, experience.BitrateSeconds, 1}
	costFigure    = figureDefinition{FigureCost, experience.Cost, experience.BitrateSeconds, float64(money.Rate(1).FractionalCostOver(clock.Hour)) / 1e6}
)

func (d figureDefinition) computeValue(totals *experience.Totals) float64 {
	return d.unit * numeric.DivideOrZero(totals[d.numerator], totals[d.denominator])
}

// ratioSample is what one arm shows of a figure.
type ratioSample struct {
	Estimate
	// sum and exposure are the numerator and the denominator. variance is that of sum at that exposure.
	sum, exposure, variance float64
}

func (d figureDefinition) measureArm(arm *experience.Arm) ratioSample {
	totals := arm.SumGroups()
	sample := ratioSample{sum: d.unit * totals[d.numerator], exposure: totals[d.denominator]}
	if d.denominator == experience.StateSeconds {
		sample.SessionCount = arm.StateSessions.EstimateCount()
		sample.Coverage = numeric.DivideOrZero(sample.exposure, totals[experience.ViewerSeconds])
	} else {
		sample.SessionCount = arm.BitrateSessions.EstimateCount()
		sample.Coverage = numeric.DivideOrZero(sample.exposure, totals[experience.ViewerSeconds]-totals[experience.StalledSeconds])
	}
	value := d.computeValue(&totals)
	for index := range arm.Groups {
		residual := d.unit*arm.Groups[index][d.numerator] - value*arm.Groups[index][d.denominator]
		sample.variance += residual * residual * experience.GroupCount / (experience.GroupCount - 1)
	}
	return sample
}

// buildEstimate fits a gamma distribution to the sum. That is skewed while a few sessions make up the sum, as with stalls, and
// normal otherwise. As in Jeffreys' interval for a count, the arm gets half of one more session, which has contribution. So an
// arm that happens to have no stalled session does not pass for one that cannot stall.
func (s ratioSample) buildEstimate(contribution float64) Estimate {
	if s.SessionCount < minSessionCount || s.exposure == 0 {
		return s.Estimate
	}
	value := s.sum / s.exposure
	mean := s.sum + contribution/2
	spread := numeric.DivideOrZero(math.Sqrt(s.variance+contribution*contribution/2), 3*mean)
	// This is the Wilson-Hilferty approximation.
	findQuantile := func(deviation float64) float64 {
		return mean * math.Pow(max(0, 1-spread*spread+deviation*spread), 3) / s.exposure
	}
	s.Interval = &Interval{value, min(value, findQuantile(-criticalValue)), max(value, findQuantile(criticalValue))}
	return s.Estimate
}

// subtractInterval combines the distances to the limits of two independent intervals (the MOVER method), which keeps their skew.
func subtractInterval(a, b *Interval) *Interval {
	value := a.Value - b.Value
	return &Interval{value, value - math.Hypot(a.Value-a.Low, b.High-b.Value), value + math.Hypot(a.High-a.Value, b.Value-b.Low)}
}

func (d figureDefinition) compareArms(steered, unsteered *experience.Arm) Figure {
	a, b := d.measureArm(steered), d.measureArm(unsteered)
	// If few sessions add to a sum, this is the mean of their contributions, weighted by size.
	contribution := numeric.DivideOrZero(a.variance+b.variance, a.sum+b.sum)
	f := Figure{Name: d.name, Steered: a.buildEstimate(contribution), Unsteered: b.buildEstimate(contribution), Conclusion: ConclusionNone}
	if a.sum+b.sum == 0 && d.name == FigureStallRatio && min(a.SessionCount, b.SessionCount) >= minSessionCount {
		// Nothing shows how long a stall would last, so no upper limit is known.
		f.Steered.Interval, f.Unsteered.Interval, f.Reason = nil, nil, "no session has stalled"
		return f
	}
	if f.Steered.Interval == nil || f.Unsteered.Interval == nil {
		f.Reason = fmt.Sprintf("an arm has under %d sessions that report it", minSessionCount)
		return f
	}
	f.Difference = subtractInterval(f.Steered.Interval, f.Unsteered.Interval)
	// Rounding errors must not separate two arms that have no variance.
	tolerance := 1e-9 * f.Unsteered.Interval.Value
	switch {
	case min(a.Coverage, b.Coverage) < minCoverage:
		f.Reason = "under half of an arm's viewer time reports it"
	case f.Difference.High < -tolerance:
		f.Conclusion = ConclusionLower
	case f.Difference.Low > tolerance:
		f.Conclusion = ConclusionHigher
	default:
		f.Reason = "the interval includes 0"
	}
	return f
}

// CompareArms returns the stall ratio, the bitrate and the cost of two arms.
func CompareArms(steered, unsteered *experience.Arm) []Figure {
	return []Figure{stallFigure.compareArms(steered, unsteered), bitrateFigure.compareArms(steered, unsteered), costFigure.compareArms(steered, unsteered)}
}
