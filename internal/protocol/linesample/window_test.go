package linesample

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

func drawLines(random *rand.Rand, count int) (lines []Line, byteCount int64) {
	for range count {
		line := Line{Hash: random.Uint64(), ByteCount: 1 + random.Int64N(2_000_000)}
		lines, byteCount = append(lines, line), byteCount+line.ByteCount
	}
	return lines, byteCount
}

func mergeSet(destination, source *Set) {
	for version := uint64(0); version < source.GetVersion(); {
		changes := source.EncodeChanges(version)
		destination.MergeChanges(changes)
		version = changes.Version
	}
}

// deliverLines returns the set of an edge that has got lines in deliveries of deliveryLength.
func deliverLines(pop topology.PopID, arrivalRank uint32, lines []Line, deliveryLength int) *Set {
	lines = slices.Clone(lines)
	for index := range lines {
		lines[index].ArrivalRank = arrivalRank
	}
	edge := &Set{}
	for delivery := range slices.Chunk(lines, deliveryLength) {
		edge.AddDelivery(Key{Pop: pop}, delivery)
	}
	return edge
}

func TestRepeatUnderAnotherPopCountsForTheFirstInAnyOrderOfMerges(t *testing.T) {
	for name, test := range map[string]struct {
		lineCount, repeatedCount, ownCount, repeatLength int
		maxError                                         float64
	}{
		"whole deliveries":                 {3000, 2000, 500, 1000, 0},
		"other batches":                    {3000, 2000, 500, 700, 0},
		"one of many deliveries":           {100_000, 1000, 500, 1000, 0},
		"many whole deliveries":            {100_000, 60_000, 20_000, 1000, 0},
		"many deliveries in other batches": {100_000, 60_000, 20_000, 700, 0.033},
	} {
		random := rand.New(rand.NewPCG(1, 0))
		lines, firstBytes := drawLines(random, test.lineCount)
		ownLines, secondBytes := drawLines(random, test.ownCount)
		const first, second, third = 2, 1, 0
		edges := []*Set{
			deliverLines(first, 1, lines, 1000),
			deliverLines(second, 2, lines[:test.repeatedCount], test.repeatLength),
			deliverLines(second, 2, ownLines, 1000),
			deliverLines(third, 2, lines[:1000], 1000),
			deliverLines(first, 3, lines, 1000),
		}
		for range 2 {
			var peer, ledger Set
			for _, edge := range edges {
				mergeSet(&peer, edge)
				peer.SumBytes()
			}
			mergeSet(&ledger, &peer)
			for pop, expected := range map[topology.PopID]int64{first: firstBytes, second: secondBytes, third: 0} {
				actual := ledger.SumBytes()[Key{Pop: pop}]
				if math.Abs(float64(actual-expected)) > test.maxError*float64(firstBytes) || actual != peer.SumBytes()[Key{Pop: pop}] {
					t.Errorf("%s: PoP %d has %d bytes, and %d at the peer, expected %d", name, pop, actual, peer.SumBytes()[Key{Pop: pop}], expected)
				}
			}
			if actual := ledger.CountLines(Key{Pop: second}); math.Abs(float64(actual)-float64(test.ownCount)) > max(test.maxError*float64(test.lineCount), 0.01*float64(test.ownCount)) {
				t.Errorf("%s: %d lines, expected %d", name, actual, test.ownCount)
			}
			slices.Reverse(edges)
		}
	}
}

func TestWindowOfAnEarlierReleaseStaysTextHashedAndOwnsItsLines(t *testing.T) {
	var stored, rewritten Set
	stored.MergeChanges(&message.LogChanges{Samples: []*message.LogSample{
		{Window: -3, Pop: 1, Lines: &message.LogLines{Hashes: []uint64{5}, ByteCounts: []int64{7}, Deliveries: []uint32{5}}},
	}})
	mergeSet(&rewritten, &stored)
	rewritten.AddDelivery(Key{Window: -3}, []Line{{Hash: 5, ByteCount: 7, ArrivalRank: 1}})
	rewritten.AddDelivery(Key{Window: -2}, []Line{{Hash: 6, ByteCount: 7, ArrivalRank: 1}})
	var peer Set
	mergeSet(&peer, &rewritten)
	if sums := peer.SumBytes(); sums[Key{Window: -3}] != 0 || sums[Key{Window: -3, Pop: 1}] != 7 || !peer.IsTextHashed(-3) || peer.IsTextHashed(-2) {
		t.Errorf("the sums are %v, and the last text-hashed window is %v", sums, peer.NewReceipt(0, 0))
	}
}

func TestRepeatsOfAnotherPopDateNoBytes(t *testing.T) {
	repeated, own := []Line{{Hash: 1, ByteCount: 900, OffsetMs: 1000}, {Hash: 2, ByteCount: 900, OffsetMs: 9000}}, []Line{{Hash: 3, ByteCount: 100, OffsetMs: 5000}}
	ledger := deliverLines(0, 1, repeated, 2)
	mergeSet(ledger, deliverLines(1, 2, append(own, repeated...), 3))
	share, newestAt := ledger.EstimateShareBefore(Key{Pop: 1}, 2000), ledger.FindNewestTime(1, topology.BudgetWindows{Length: 60_000})
	if share != 0 || newestAt != 5000 {
		t.Errorf("the share before 2000 ms is %v and the newest time %d, expected 0 and 5000", share, newestAt)
	}
}
