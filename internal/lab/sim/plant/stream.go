package plant

import (
	"math"
	"math/rand/v2"

	"kiwara.example/steer/internal/lab/sim/scenario"
)

const (
	segmentCorrelation = 0.8
	// publicationSpreadSteps is the time after a segment's publication within which synchronized players request it.
	publicationSpreadSteps = 4
	// notSynchronized is the client.publicationDelay of a player that requests whenever its buffer has room.
	notSynchronized = -1
)

// drawLogNormalSeries returns count factors of mean 1 whose logarithms are a stationary AR(1) process.
func drawLogNormalSeries(random *rand.Rand, count int, sigma, correlation float64) []float32 {
	factors := make([]float32, count)
	innovationSigma := math.Sqrt(1 - correlation*correlation)
	deviate := random.NormFloat64()
	for index := range factors {
		factors[index] = float32(math.Exp(sigma*deviate - sigma*sigma/2))
		deviate = correlation*deviate + innovationSigma*random.NormFloat64()
	}
	return factors
}

// drawSegmentFactors returns the size of each segment relative to its nominal size. Segment n is published at n times
// the segment duration.
func drawSegmentFactors(s *scenario.Scenario) []float32 {
	count := int((s.Duration+s.Player.MaxBuffer)/s.Player.SegmentDuration) + 1
	factors := drawLogNormalSeries(newRandom(s.Seed, streamSegments, 0), count, s.GetConditions().SegmentSizeSigma, segmentCorrelation)
	for index, factor := range factors {
		factors[index] = min(max(factor, scenario.MinSegmentFactor), scenario.MaxSegmentFactor)
	}
	return factors
}

// computeSegmentBytes returns the size, with audio, of the segment that the viewer at index has requested last.
func (p *partition) computeSegmentBytes(index int32) int32 {
	nominalBytes := p.convertToSegmentBytes(int(p.viewers[index].bitrateKbps))
	if !p.hasConditions {
		return nominalBytes
	}
	return int32(float64(nominalBytes)*p.getSizeFactor(index)) + p.audioBytes
}

// getSizeFactor returns the size of the segment that the viewer at index requests, relative to its nominal size.
func (p *partition) getSizeFactor(index int32) float64 {
	factors := p.world.segmentFactors
	return float64(factors[min(max(0, int(p.clients[index].segment)), len(factors)-1)])
}

func (p *partition) convertToSegmentBytes(kbps int) int32 {
	return int32(int64(kbps) * int64(p.segmentSteps) * int64(StepMs) / 8)
}

// skipToLiveEdge advances a player whose buffer is full to the segment that is the newest once it has room. A stall
// or a pause would otherwise end its synchronization for good.
func (p *partition) skipToLiveEdge(v *viewer, c *client) {
	bufferSpaceStep := v.emptyStep - p.requestBufferSteps
	if bufferSpaceStep <= p.step {
		return
	}
	if c.publicationDelay != notSynchronized {
		bufferSpaceStep += p.segmentSteps - 1 - c.publicationDelay
	}
	c.segment = max(c.segment, bufferSpaceStep/p.segmentSteps)
}

// getPublicationStep returns the first step at which c may request its next segment.
func (p *partition) getPublicationStep(c *client) int32 {
	if c.publicationDelay == notSynchronized {
		return 0
	}
	return c.segment*p.segmentSteps + c.publicationDelay
}
