package linesample

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestSumIgnoresRepeatsOrderAndTheReceivingNode(t *testing.T) {
	for lineCount, maxDeviation := range map[int]float64{1: 0, ExactCount: 0, 200_000: 0.015} {
		const seedCount = 20
		var squaredError float64
		for seed := range uint64(seedCount) {
			random := rand.New(rand.NewPCG(seed, 0))
			var single, merged Sample
			var nodes [3]Sample
			var byteCount int64
			for range lineCount {
				line := Line{Hash: random.Uint64(), ByteCount: int64(1 + random.Uint32N(2_000_000)>>random.IntN(12))}
				byteCount += line.ByteCount
				single.AddLine(line)
				nodes[random.IntN(3)].AddLine(line)
				nodes[random.IntN(3)].AddLine(line)
			}
			for _, node := range []int{2, 0, 1, 0} {
				for _, line := range nodes[node].ListLines() {
					merged.AddLine(line)
				}
			}
			if merged.EstimateBytes() != single.EstimateBytes() {
				t.Fatalf("seed %d: three nodes count %d bytes, and one counts %d", seed, merged.EstimateBytes(), single.EstimateBytes())
			}
			squaredError += math.Pow(float64(single.EstimateBytes())/float64(byteCount)-1, 2)
		}
		deviation := math.Sqrt(squaredError / seedCount)
		t.Logf("%d lines: the root mean square of the relative error is %.4f, expected at most %v", lineCount, deviation, maxDeviation)
		if deviation > maxDeviation {
			t.Fail()
		}
	}
}
