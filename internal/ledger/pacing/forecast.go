package pacing

import (
	"math"

	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// ForecastErrorHorizon is how far ahead the forecast is whose error is exported.
	ForecastErrorHorizon = 30 * clock.Second
	// trendLength is the time constant with which the current growth is assumed to fade.
	trendLength = 30 * clock.Second
	// maxGrowthPerSecond limits the trend in both directions. A faster change is a burst, such as the reconnections
	// after an interruption.
	maxGrowthPerSecond = 0.015
	// curveTolerance is the logarithm of the ratio of actual to expected audience at which the operator's curve has
	// 1/e of its weight.
	curveTolerance = 0.7
	// minMeanFactor and maxMeanFactor bound the harm of a wrong forecast. Money that is spent early cannot be
	// recovered, so the lower bound is the tighter one.
	minMeanFactor        = 0.6
	maxMeanFactor        = 5
	integrationStepCount = 64
)

// forecast predicts the audience as a multiple of the current one. It blends the operator's curve, as far as the
// current audience agrees with it, with a fading trend.
type forecast struct {
	now         clock.Millis
	viewerCount float64
	// growthPerSecond is relative to viewerCount.
	growthPerSecond float64
	// curveTimes and curveViewers are the operator's curve. curveWeight is 0 if there is none.
	curveTimes, curveViewers []float64
	curveWeight              float64
}

func newForecast(input Input) forecast {
	f := forecast{now: input.Now, viewerCount: input.ViewerCount}
	if input.ViewerCount < 1 {
		return f
	}
	f.growthPerSecond = min(max(input.ViewersPerSecond/input.ViewerCount, -maxGrowthPerSecond), maxGrowthPerSecond)
	for _, point := range input.Topology.Deployment.Budget.ExpectedAudience {
		f.curveTimes = append(f.curveTimes, float64(clock.FromTime(point.At)))
		f.curveViewers = append(f.curveViewers, max(1, float64(point.Viewers)))
	}
	if count := len(f.curveTimes); count > 0 && float64(input.Now) < f.curveTimes[count-1] {
		mismatch := math.Log(input.ViewerCount/f.evaluateCurve(input.Now)) / curveTolerance
		f.curveWeight = math.Exp(-mismatch * mismatch)
	}
	return f
}

// subtractNoise returns the part of viewersPerSecond that the random joins and departures of viewerCount viewers do
// not explain. With sessions of 40 min, that is the part beyond about two standard deviations.
func subtractNoise(viewersPerSecond, viewerCount float64) float64 {
	noise := max(0.5, 0.025*math.Sqrt(viewerCount))
	return math.Copysign(max(0, math.Abs(viewersPerSecond)-noise), viewersPerSecond)
}

func (f *forecast) evaluateCurve(instant clock.Millis) float64 {
	return interpolate(f.curveTimes, f.curveViewers, float64(instant))
}

// computeFactor returns the audience at instant divided by the current one.
func (f *forecast) computeFactor(instant clock.Millis) float64 {
	factor := 1 + f.growthPerSecond*trendLength.Seconds()*(1-math.Exp(-float64(instant-f.now)/float64(trendLength)))
	if f.curveWeight > 0 {
		factor += f.curveWeight * (f.evaluateCurve(instant)/f.evaluateCurve(f.now) - factor)
	}
	return factor
}

// computeMeanFactor returns the mean of computeFactor from now until until.
func (f *forecast) computeMeanFactor(until clock.Millis) float64 {
	var sum float64
	for step := range clock.Millis(integrationStepCount) {
		sum += f.computeFactor(f.now + max(0, until-f.now)*(2*step+1)/(2*integrationStepCount))
	}
	return min(max(sum/integrationStepCount, minMeanFactor), maxMeanFactor)
}

// errorMeter compares past forecasts with the audience that followed. The target does not depend on it.
type errorMeter struct {
	pending       []prediction
	relativeError float64
}

type prediction struct {
	at          clock.Millis
	viewerCount float64
}

func (e *errorMeter) update(now clock.Millis, current forecast) (relativeError float64) {
	for ; len(e.pending) > 0 && e.pending[0].at <= now; e.pending = e.pending[1:] {
		e.relativeError = max(1, e.pending[0].viewerCount)/max(1, current.viewerCount) - 1
	}
	at := now + ForecastErrorHorizon
	e.pending = append(e.pending, prediction{at, current.viewerCount * current.computeFactor(at)})
	return e.relativeError
}
