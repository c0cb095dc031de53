// Package lease holds the rules on leases and the replicated state machine of a shard.
package lease

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// TotalWeight is the sum of a lease's path weights.
	TotalWeight = 1000
	// NonceLifetime is how long after a nonce's creation its edge accepts a batch that echoes it.
	NonceLifetime = clock.Second
	// LeaderWait is how long a new leader waits before it issues, so that all its predecessor's nonces have expired.
	LeaderWait = NonceLifetime + 100
)

// FindMaxCeiling returns the highest ceiling of l, in kbit/s.
func FindMaxCeiling(l *message.Lease) uint32 {
	var highest uint32
	for _, kbps := range l.GetCeilingsKbps() {
		highest = max(highest, kbps)
	}
	return highest
}

// FindCeiling returns the ceiling of l on pop. For a PoP that l does not list, it returns the highest ceiling and false.
func FindCeiling(l *message.Lease, pop topology.PopID) (kbps uint32, listed bool) {
	if index := slices.Index(l.Pops, uint32(pop)); index >= 0 {
		return l.CeilingsKbps[index], true
	}
	return FindMaxCeiling(l), false
}

// IsUpgrade reports whether next raises a ceiling or the premium weight. A nil previous is the default lease, which
// has no premium weight and does not limit the ceiling.
func IsUpgrade(previous, next *message.Lease) bool {
	if previous == nil || next.PremiumWeight > previous.PremiumWeight {
		return next.PremiumWeight > 0
	}
	for index, pop := range next.Pops {
		if limit, _ := FindCeiling(previous, topology.PopID(pop)); next.CeilingsKbps[index] > limit {
			return true
		}
	}
	return false
}

// ComputeDigest identifies the decision in l: its cohort, epoch, sequence, paths, weights and ceilings.
func ComputeDigest(l *message.Lease) string {
	var storage [512]byte
	encoded := binary.AppendUvarint(storage[:0], uint64(l.Cohort))
	encoded = binary.AppendUvarint(encoded, l.Epoch)
	encoded = binary.AppendUvarint(encoded, l.Sequence)
	for _, values := range [][]uint32{l.Pops, l.Weights, l.CeilingsKbps} {
		encoded = binary.AppendUvarint(encoded, uint64(len(values)))
		for _, value := range values {
			encoded = binary.AppendUvarint(encoded, uint64(value))
		}
	}
	digest := sha256.Sum256(encoded)
	return hex.EncodeToString(digest[:8])
}

// NewDefault returns the lease that an edge uses for a cohort of region that has none. It spreads joiners over the
// region's own standard PoPs, and leaves the ceiling to the edge's credit.
func NewDefault(t *topology.Topology, region topology.RegionID) *message.Lease {
	rank := func(pop topology.PopID) int { return RankFallback(t, region, pop) }
	pops := slices.Clone(t.Regions[region].Pops)
	slices.SortStableFunc(pops, func(a, b topology.PopID) int { return rank(a) - rank(b) })
	weightedCount := 0
	for weightedCount < len(pops) && rank(pops[weightedCount]) == rank(pops[0]) {
		weightedCount++
	}
	l := &message.Lease{Hold: true, Weights: make([]uint32, len(pops))}
	for index, pop := range pops {
		l.Pops = append(l.Pops, uint32(pop))
		l.CeilingsKbps = append(l.CeilingsKbps, t.TopKbps)
		if index < weightedCount {
			l.Weights[index] = uint32((TotalWeight + index) / weightedCount)
		}
	}
	return l
}

// RankFallback orders the paths of region: the standard tier before the premium one, and within a tier local PoPs first.
func RankFallback(t *topology.Topology, region topology.RegionID, pop topology.PopID) int {
	rank := 0
	if t.Pops[pop].Premium {
		rank += 2
	}
	if t.Pops[pop].Region != region {
		rank++
	}
	return rank
}

const (
	// RemoteRate is the assumed download rate on a PoP of another region, relative to a local one.
	RemoteRate = 0.74
	// CostScale converts QoE to the unit of the costs in leases and plans.
	CostScale = 1000
)

// GetPathCost returns the QoE that the cohort loses on the path of l at index.
func GetPathCost(l *message.Lease, index int) float32 {
	if costs := l.GetHints().GetPathCosts(); index < len(costs) {
		return float32(costs[index]) / CostScale
	}
	return 0
}

// GetProviderRate returns the cohort's download rate on provider relative to its mean, or 1 if l has none.
func GetProviderRate(l *message.Lease, provider int) float32 {
	if percents := l.GetHints().GetRatePercents(); provider < len(percents) && percents[provider] > 0 {
		return float32(percents[provider]) / 100
	}
	return 1
}
