package capacity

import (
	"math"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/protocol/telemetry"
)

const (
	initialVariance = 0.01
	// varianceDecayPerSecond bounds the variance of a PoP whose load is too low to reveal its capacity.
	varianceDecayPerSecond = 0.02
	// A delay below minQueueingDelay, in segments, gives only a lower bound of the capacity. One above fullQueueingDelay
	// measures it.
	minQueueingDelay  = 0.1
	fullQueueingDelay = 0.35
	// minQueueingUtilization is the load, relative to the estimate, below which a PoP is lightly loaded. Its delays are
	// then attributed to its viewers' own connections, unless it is congested.
	minQueueingUtilization = 0.45
	// untestedReversion is the share of the way to the stated capacity that the estimate goes per second without queueing.
	untestedReversion = 0.05
	// minCapacityRatio is the lowest load, relative to the stated capacity, that can saturate a PoP.
	minCapacityRatio = 0.02
	// maxRecoveringRatio is the ratio of usable to stated capacity below which a PoP is in a brownout.
	maxRecoveringRatio = 0.7
	// probeRatio is the factor by which the estimate may lead a load above the stated capacity.
	probeRatio = 1.1
	// noisySampleCount is the number of samples at which the variance of a measurement doubles.
	noisySampleCount = 10
)

// capacityFilter is a Kalman filter on ln(usable capacity / stated capacity).
type capacityFilter struct {
	logRatio, variance float64
}

// isLightlyLoaded reports whether loadRatio times the stated capacity is too little load to test the estimate.
func (f *capacityFilter) isLightlyLoaded(loadRatio float64) bool {
	return loadRatio < max(minQueueingUtilization*math.Exp(f.logRatio), minCapacityRatio)
}

// isCongested reports whether samples show a shared bottleneck that delivers less than is requested.
func isCongested(p *policy.Parameters, samples *telemetry.Samples) bool {
	return samples.IsSaturated() && p.InferUtilization(samples.Delays.FindQuantile(p.DelayQuantile)) > 1
}

// predict advances the filter by seconds. The estimate returns toward the stated capacity, which probes for a recovery.
// A low estimate keeps away the load that could correct it, so it returns faster while nothing queues.
func (f *capacityFilter) predict(p *policy.Parameters, samples *telemetry.Samples, loadRatio, seconds float64) {
	reversion := p.CapacityReversion
	if f.isLightlyLoaded(loadRatio) || f.logRatio < 0 && samples.Delays.FindQuantile(p.DelayQuantile) <= minQueueingDelay {
		reversion = untestedReversion
	}
	f.logRatio += reversion * seconds * (math.Log(p.CapacityPrior) - f.logRatio)
	f.variance += seconds * (p.CapacityDrift*p.CapacityDrift - varianceDecayPerSecond*f.variance)
}

// correct applies samples that were measured at loadRatio times the stated capacity, and that stand for seconds. With
// isLoadIncomplete, loadRatio is a lower bound, which cannot lower the estimate.
func (f *capacityFilter) correct(p *policy.Parameters, samples *telemetry.Samples, loadRatio, seconds float64, isLoadIncomplete bool) {
	sampleCount := float64(samples.Delays.SumWeights())
	if sampleCount < telemetry.MinSampleCount || loadRatio < minCapacityRatio || p.CapacityDrift == 0 {
		return
	}
	delay := samples.Delays.FindQuantile(p.DelayQuantile)
	// Queueing may start abruptly, so a capacity far above the stated one must be approached with real load.
	ratio := min(loadRatio/p.InferUtilization(delay), p.CapacityLimit*max(probeRatio*loadRatio, 1))
	innovation := min(math.Log(ratio)-f.logRatio, p.CapacityRise)
	noise := p.CapacityNoise * p.CapacityNoise * (1 + noisySampleCount/sampleCount)
	if innovation < 0 {
		if delay <= minQueueingDelay || isLoadIncomplete || f.isLightlyLoaded(loadRatio) && !isCongested(p, samples) {
			return
		}
		noise /= min((delay-minQueueingDelay)/(fullQueueingDelay-minQueueingDelay), 1)
	}
	// An innovation beyond two standard deviations is a step change, which the filter follows at once.
	f.variance = max(f.variance, innovation*innovation/4-noise)
	if innovation > 0 && delay <= minQueueingDelay && f.logRatio < math.Log(maxRecoveringRatio) {
		// Capacity returns in one step, which the low load under the old estimate shows only in part. A higher variance makes the
		// filter follow it faster.
		f.variance = max(f.variance, innovation*innovation/2)
	}
	gain := f.variance / (f.variance + noise/seconds)
	f.logRatio += gain * innovation
	f.variance *= 1 - gain
}
