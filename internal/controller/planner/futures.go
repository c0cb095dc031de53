package planner

import (
	"math"
	"math/rand/v2"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	futureCount  = 8
	maxStepCount = 32
	// sizeMemorySeconds is the time constant of the fit of segment sizes, and sizePriorSeconds the weight of its prior.
	sizeMemorySeconds = 300
	sizePriorSeconds  = 20
	// priorSizeCorrelation is the assumed correlation of the sizes of consecutive segments.
	priorSizeCorrelation = 0.7
	// maxSizeDeviations bounds a sampled segment size, since an encoder has a peak rate.
	maxSizeDeviations = 2.3
)

// futureNoise is a Latin hypercube of unit variance. Column 0 is for the capacity, and the others for the steps. It is
// the same in every plan and shard, so two plans differ only if their inputs do.
var futureNoise = func() (noise [futureCount][1 + maxStepCount]float64) {
	const varianceCorrection = 1.08
	random := rand.New(rand.NewPCG(futureCount, maxStepCount))
	for column := range noise[0] {
		for index, stratum := range random.Perm(futureCount) {
			noise[index][column] = varianceCorrection * math.Sqrt2 * math.Erfinv((2*float64(stratum)+1)/futureCount-1)
		}
	}
	return noise
}()

// futureStep is one segment of one sampled future.
type futureStep struct {
	sizeFactor float64
	// recourse is the change of the target's grid position that later plans will make once they know the earlier sizes.
	recourse float64
}

// sizeModel fits an AR(1) process to ln(segment size / nominal size).
type sizeModel struct {
	latest, mean, variance float64
	// stepVariance is the mean square of the change from one segment to the next.
	stepVariance float64
	// anchor is the value at anchoredAt, from which the next change counts.
	anchor        float64
	anchoredAt    clock.Millis
	fittedSeconds float64
}

// newSizeModel returns a model whose prior puts peakRatio at two standard deviations.
func newSizeModel(peakRatio float64) sizeModel {
	deviation := math.Log(peakRatio)/2 + 0.01
	variance := deviation * deviation
	return sizeModel{variance: variance, stepVariance: 2 * (1 - priorSizeCorrelation) * variance, fittedSeconds: sizePriorSeconds}
}

func (m *sizeModel) update(s *shardState) {
	m.latest = math.Log(s.sizeFactor)
	seconds := (s.Now - m.anchoredAt).Seconds()
	if seconds < 0.9*s.segmentSeconds {
		return
	}
	if seconds <= telemetry.MaxAge.Seconds() {
		m.fittedSeconds = min(m.fittedSeconds+seconds, sizeMemorySeconds)
		gain := seconds / m.fittedSeconds
		deviation := m.latest - m.mean
		change := m.latest - m.anchor
		m.mean += seconds / sizeMemorySeconds * deviation
		m.variance += gain * (deviation*deviation - m.variance)
		m.stepVariance += gain * (change*change*s.segmentSeconds/seconds - m.stepVariance)
	}
	m.anchor = m.latest
	m.anchoredAt = s.Now
}

func (m *sizeModel) getCorrelation() float64 {
	return min(max(1-m.stepVariance/(2*m.variance+1e-9), 0), 0.95)
}

// predictFactor returns the median size factor after the given number of segments.
func (m *sizeModel) predictFactor(segments float64) float64 {
	return math.Exp(m.mean + (m.latest-m.mean)*math.Pow(m.getCorrelation(), segments))
}

// listQuantiles returns equally likely size factors of a segment in the distant future.
func (m *sizeModel) listQuantiles() (factors [4]float64) {
	for index, deviations := range [...]float64{-1.36, -0.38, 0.38, 1.36} {
		factors[index] = math.Exp(m.mean + deviations*math.Sqrt(m.variance))
	}
	return factors
}

// sampleFutures fills the steps of each future.
func (m *sizeModel) sampleFutures(parameters *policy.Parameters, futures *[futureCount][]futureStep) {
	correlation := m.getCorrelation()
	innovationScale := parameters.SizeSpread * math.Sqrt(m.variance*(1-correlation*correlation))
	peak := max(maxSizeDeviations*math.Sqrt(m.variance), m.latest-m.mean)
	for index, steps := range futures {
		expected := m.latest - m.mean
		var forecastError float64
		for step := range steps {
			expected *= correlation
			steps[step].recourse = -parameters.RecourseGain * correlation * forecastError / gridLogStep
			forecastError = min(correlation*forecastError+innovationScale*futureNoise[index][1+step], peak-expected)
			steps[step].sizeFactor = math.Exp(m.mean + expected + forecastError)
		}
	}
}
