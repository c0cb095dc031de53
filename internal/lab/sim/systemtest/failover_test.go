//go:build extended

package systemtest

import (
	"math"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/parallel"
	"kiwara.example/steer/internal/runtime/clock"
)

const herdIncidentAt = 25 * second

// startShortHerd returns the largest region of the herd scenario, for the 35 s in which a leader's death can matter.
func startShortHerd(t *testing.T, seed int) *system {
	world := loadScenario(t, "herd", 200_000)
	world.Seed = uint64(seed)
	world.Topology.Regions = 1
	world.Duration = time.Minute
	world.Warmup = (herdIncidentAt - 2*second).Duration()
	world.Events[0].At = herdIncidentAt.Duration()
	return startSystem(t, world, engine.Options{})
}

// scheduleLeaderKill spreads the kills of consecutive seeds evenly from 2 s before the PoP collapses to 3 s after it.
func (s *system) scheduleLeaderKill(seed int) {
	at := herdIncidentAt - 2*second + clock.Millis(seed*1950)%(5*second)
	s.Cluster.ScheduleFault(at, 0, func() func() { return s.Cluster.FindLeader(config.RoleController, 0).Kill() })
}

func TestDeathOfALeaderAtPeakInterruptsDecisionsForAtMostThreeSeconds(t *testing.T) {
	t.Parallel()
	for seed := 1; seed <= 5; seed++ {
		s := startShortHerd(t, seed)
		s.scheduleLeaderKill(seed)
		getLongestGap := s.watchFreshBatches()
		s.requirePromises()
		if gap := getLongestGap(); gap > 3*second {
			t.Errorf("seed %d: a shard had no fresh batch for %d ms", seed, gap)
		}
	}
}

// stallPair holds the stall ratios of one seed.
type stallPair struct{ undisturbed, disturbed float64 }

// estimateRatio returns the ratio of the pairs' means, and its standard error by the delta method.
func estimateRatio(pairs []stallPair) (ratio, standardError float64) {
	var undisturbed, disturbed, squareSum float64
	for _, pair := range pairs {
		undisturbed += pair.undisturbed
		disturbed += pair.disturbed
	}
	ratio = disturbed / undisturbed
	for _, pair := range pairs {
		residual := pair.disturbed - ratio*pair.undisturbed
		squareSum += residual * residual
	}
	return ratio, math.Sqrt(squareSum) / undisturbed
}

func TestDeathOfALeaderAtPeakAddsUnderTenPercentToStallsOverManySeeds(t *testing.T) {
	requireUnderTenPercentMoreStalls(t, func(seed int) stallPair {
		undisturbed := startShortHerd(t, seed)
		disturbed := startShortHerd(t, seed)
		disturbed.scheduleLeaderKill(seed)
		return stallPair{undisturbed.measureStallRatio(), disturbed.measureStallRatio()}
	})
}

// Any difference between two runs changes their stalls by about 35%, at any audience size, so this check needs hundreds of
// seeds and is not part of CI.
func requireUnderTenPercentMoreStalls(t *testing.T, measurePair func(seed int) stallPair) {
	if !isUnderTenPercentMoreStalls(t.Logf, measurePair) {
		t.Error("the seeds do not show a factor under 1.1")
	}
}

// isUnderTenPercentMoreStalls adds seeds until the limit is outside the confidence interval, and is false if it never is.
func isUnderTenPercentMoreStalls(logf func(string, ...any), measurePair func(seed int) stallPair) bool {
	// With up to 10 looks and heavy tails, 2.6 standard errors keep the probability of each wrong verdict under 5%.
	const (
		maxRatio      = 1.1
		seedsPerLook  = 200
		maxSeedCount  = 2000
		errorMultiple = 2.6
	)
	var pairs []stallPair
	for len(pairs) < maxSeedCount {
		firstIndex := len(pairs)
		pairs = append(pairs, make([]stallPair, seedsPerLook)...)
		parallel.Run(runtime.GOMAXPROCS(0), seedsPerLook, func(offset int) { pairs[firstIndex+offset] = measurePair(firstIndex + offset + 1) })
		ratio, standardError := estimateRatio(pairs)
		logf("%d seeds: the disturbance multiplies the stall ratio by %.3f, with a standard error of %.3f", len(pairs), ratio, standardError)
		if ratio+errorMultiple*standardError < maxRatio {
			return true
		}
		if ratio-errorMultiple*standardError >= maxRatio {
			break
		}
	}
	return false
}

func TestVerdictOnStallsIsRarelyWrongOnSyntheticPairs(t *testing.T) {
	t.Parallel()
	const trialCount = 2000
	for _, c := range []struct{ factor, minPassShare, maxPassShare float64 }{{1, 0.99, 1}, {1.1, 0, 0.05}, {1.2, 0, 0.005}} {
		passCount := 0
		for trial := range uint64(trialCount) {
			if isUnderTenPercentMoreStalls(func(string, ...any) {}, func(seed int) stallPair {
				// Both runs share a heavy-tailed factor of the seed, and differ by about 35%.
				random := rand.New(rand.NewPCG(trial, uint64(seed)))
				shared := random.NormFloat64()
				return stallPair{math.Exp(shared + 0.25*random.NormFloat64()), c.factor * math.Exp(shared+0.25*random.NormFloat64())}
			}) {
				passCount++
			}
		}
		share := float64(passCount) / trialCount
		t.Logf("factor %g: pass share %.3f", c.factor, share)
		if share < c.minPassShare || share > c.maxPassShare {
			t.Errorf("factor %g: expected a pass share of %g to %g", c.factor, c.minPassShare, c.maxPassShare)
		}
	}
}

// measureStallRatio is requirePromises for a goroutine other than the test's.
func (s *system) measureStallRatio() float64 {
	result, err := s.oracle.Finish()
	if err != nil || result.Violations.Sum() > 0 {
		s.t.Errorf("seed %d: error %v, report %+v", s.Scenario.Seed, err, result)
		return math.NaN()
	}
	return result.StallRatio
}
