package linesample

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRepeatedDeliveriesSumExactlyAndOverlappingOnesClosely(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	lines := make([]Line, 500_000)
	var byteCount int64
	for index := range lines {
		lines[index] = Line{Hash: random.Uint64(), ByteCount: 1 + random.Int64N(2_000_000)}
		byteCount += lines[index].ByteCount
	}
	deliveries := slices.Collect(slices.Chunk(lines, 1000))
	for name, test := range map[string]struct {
		deliveries [][]Line
		maxError   float64
	}{
		"each delivery once":           {deliveries, 0},
		"whole deliveries repeated":    {slices.Concat(deliveries, deliveries[:300], deliveries), 0},
		"ten lines repeated":           {slices.Concat(deliveries, [][]Line{lines[:10]}), 1e-4},
		"all lines in other batches":   {slices.AppendSeq(slices.Clone(deliveries), slices.Chunk(lines, 700)), 0.033},
		"lines repeated in a delivery": {[][]Line{slices.Concat(lines, lines)}, 0.033},
	} {
		var edges [3]Set
		var ledger Set
		var versions [len(edges)]uint64
		transferChanges := func(index int) {
			changes := edges[index].EncodeChanges(versions[index])
			ledger.MergeChanges(changes)
			versions[index] = changes.Version
		}
		for _, delivery := range test.deliveries {
			index := random.IntN(len(edges))
			edges[index].AddDelivery(Key{}, delivery)
			if random.IntN(10) > 0 {
				transferChanges(index)
			}
		}
		for index := range edges {
			for versions[index] < edges[index].GetVersion() {
				transferChanges(index)
			}
		}
		if actual := ledger.SumBytes()[Key{}]; math.Abs(float64(actual-byteCount)) > test.maxError*float64(byteCount) {
			t.Errorf("%s: %d bytes, expected %d with a relative error of at most %v", name, actual, byteCount, test.maxError)
		}
		if actual := ledger.CountLines(Key{}); math.Abs(float64(actual)/float64(len(lines))-1) > test.maxError {
			t.Errorf("%s: %d lines, expected %d with a relative error of at most %v", name, actual, len(lines), test.maxError)
		}
	}
}
