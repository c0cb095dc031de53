package plant

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestShareServesTheUsableCapacity(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var whole, half Demand
	demands := make([]int32, 5000)
	for index := range demands {
		demands[index] = int32(150_000 * math.Exp(1.5*random.NormFloat64()))
		if index%2 == 0 {
			whole.record(demands[index])
		} else {
			half.record(demands[index])
		}
	}
	whole.Add(&half, 1)
	for _, load := range []float64{1.001, 1.1, 2, 10, 100} {
		capacity := float64(whole.Bytes) / load
		share := whole.ComputeShare(PopState{CapacityKbps: capacity / 12.5, OverloadGoodput: 0.7})
		served := 0.0
		for _, demand := range demands {
			served += float64(min(demand, share))
		}
		if expected := capacity * (0.7 + 0.3/load); math.Abs(served/expected-1) > 0.001 {
			t.Errorf("demand of %v x capacity: %v bytes served, expected %v", load, served, expected)
		}
	}
	if share := whole.ComputeShare(PopState{CapacityKbps: float64(whole.Bytes)/12.5 + 1}); share != UnlimitedShare {
		t.Errorf("share below capacity is %d", share)
	}
	if share := whole.ComputeShare(PopState{}); share != 0 {
		t.Errorf("share without capacity is %d", share)
	}
}

func TestNoiseHasTheSpecifiedDistribution(t *testing.T) {
	const sampleCount = 400_000
	random := rand.New(rand.NewPCG(1, 2))
	var previous, squareSum, productSum float64
	for range sampleCount {
		current := AdvanceLogNoise(previous, random)
		if math.Abs(computeExponential(current)/math.Exp(current)-1) > 1e-6 {
			t.Fatalf("computeExponential(%v) = %v", current, computeExponential(current))
		}
		squareSum += current * current
		productSum += current * previous
		previous = current
	}
	sigma := math.Sqrt(squareSum / sampleCount)
	correlation := productSum / squareSum
	if math.Abs(sigma-0.3) > 0.003 || math.Abs(correlation-0.75) > 0.005 {
		t.Errorf("sigma %v and correlation %v; expected 0.3 and 0.75", sigma, correlation)
	}
}
