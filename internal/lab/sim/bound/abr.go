package bound

import (
	"math"
	"math/rand/v2"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// rateBinWidth is the step of the grid of ln(link rate). A rate is rounded up to the grid.
	rateBinWidth = 0.02
	// The grid reaches from the lowest rung to this multiple of the highest, at which a player is never limited.
	highestRateFactor = 16
	// A noise run has settlingLength requests that only move the estimate, and then sampleLength that count.
	settlingLength   = 8
	sampleLength     = 24
	minNoiseRunCount = 256
)

// outcome is the mean bitrate and QoE of a viewer under one ceiling.
type outcome struct{ kbps, utility float64 }

// responseCurve holds the outcome for each rate bin and then each ceiling rung.
type responseCurve [][]outcome

// playerModel gives the most that a player's bitrate rule can select on a link, by simulating that rule.
type playerModel struct {
	ladder         topology.Ladder
	segmentSeconds float64
	noiseRuns      [][]float64
	curves         map[curveKey]responseCurve
}

type curveKey struct {
	rtt     clock.Millis
	topRung int
}

func newPlayerModel(s *scenario.Scenario, ladder topology.Ladder) *playerModel {
	m := &playerModel{ladder: ladder, segmentSeconds: s.Player.SegmentDuration.Seconds(), curves: map[curveKey]responseCurve{}}
	random := rand.New(rand.NewPCG(1, 1))
	segmentSteps := int(s.Player.SegmentDuration / scenario.Step)
	for run := range max(minNoiseRunCount, len(s.Traces)) {
		noise := make([]float64, settlingLength+sampleLength)
		logNoise := plant.NoiseSigma * random.NormFloat64()
		offset := random.IntN(1 << 20)
		for request := range noise {
			if len(s.Traces) > 0 {
				trace := s.Traces[run%len(s.Traces)]
				noise[request] = float64(trace[(offset+request*segmentSteps)%len(trace)])
			} else {
				logNoise = plant.AdvanceLogNoise(logNoise, random)
				noise[request] = math.Exp(logNoise)
			}
		}
		m.noiseRuns = append(m.noiseRuns, noise)
	}
	return m
}

// locateRate returns the position of a link rate on the grid, in bins. Positions of factors add.
func (m *playerModel) locateRate(kbps float64) float64 {
	return locateFactor(kbps / float64(m.ladder[0]))
}

func locateFactor(factor float64) float64 { return math.Log(max(factor, 1e-9)) / rateBinWidth }

func (m *playerModel) getCurve(key curveKey) responseCurve {
	if m.curves[key] == nil {
		curve := make(responseCurve, 1+int(m.locateRate(highestRateFactor*float64(m.ladder[len(m.ladder)-1]))))
		for bin := range curve {
			curve[bin] = m.computeOutcomes(key, float64(m.ladder[0])*math.Exp(float64(bin+1)*rateBinWidth))
		}
		m.curves[key] = curve
	}
	return m.curves[key]
}

// computeOutcomes returns the outcome of each ceiling on an uncongested link. The estimate is that of a player with
// no ceiling: a smaller segment measures a lower throughput, so no sequence of ceilings gives a higher one.
func (m *playerModel) computeOutcomes(key curveKey, linkKbps float64) []outcome {
	countByRung := make([]float64, key.topRung+1)
	for _, noise := range m.noiseRuns {
		estimate := linkKbps * noise[0]
		for request, factor := range noise {
			rung := min(key.topRung, m.ladder.FindRung(uint32(plant.EstimateSafety*estimate)))
			if request >= settlingLength {
				countByRung[rung]++
			}
			kilobits := float64(m.ladder[rung]) * m.segmentSeconds
			estimate += plant.EstimateGain * (kilobits/(key.rtt.Seconds()+kilobits/(linkKbps*factor)) - estimate)
		}
	}
	outcomes := make([]outcome, key.topRung+1)
	for ceiling := range outcomes {
		for rung, count := range countByRung {
			share := count / float64(len(m.noiseRuns)*sampleLength)
			kbps := float64(m.ladder[min(rung, ceiling)])
			outcomes[ceiling].kbps += share * kbps
			outcomes[ceiling].utility += share * m.computeUtility(kbps)
		}
	}
	return outcomes
}

func (m *playerModel) computeUtility(kbps float64) float64 {
	return math.Log(kbps / float64(m.ladder[0]))
}

// computeViewerFactors divides the log-normal viewer factor into count equally likely classes, and returns their means.
func computeViewerFactors(count int) []float64 {
	// The part of the mean below a quantile z of the underlying normal is exp(sigma^2/2) x Phi(z - sigma).
	sumBelow := func(class int) float64 {
		z := math.Sqrt2 * math.Erfinv(2*float64(class)/float64(count)-1)
		return math.Exp(plant.ViewerSigma*plant.ViewerSigma/2) * math.Erfc((plant.ViewerSigma-z)/math.Sqrt2) / 2
	}
	factors := make([]float64, count)
	for class := range factors {
		factors[class] = (sumBelow(class+1) - sumBelow(class)) * float64(count)
	}
	return factors
}
