package planner

import (
	"slices"

	"kiwara.example/steer/internal/message"
)

const (
	// admissionSeconds is the length of an admission window.
	admissionSeconds = 10
	// headroomDelaySeconds is the time until more headroom is fully usable: the PoP's notice plus one window. A
	// planner with a shorter horizon sees no gain in making any.
	headroomDelaySeconds = 14
	// remoteHeadroomShare is the part of another region's headroom that a region counts on.
	remoteHeadroomShare = 0.25
	// reserveWindows is the number of admission windows whose joiners the standing headroom covers.
	reserveWindows = 3
	// minExposedPressure is the demand, as a share of usable capacity, from which more load takes headroom away.
	minExposedPressure = 0.7
	// minBlockedShare is the share of blocked viewers from which the advertised headroom is evidently spent.
	minBlockedShare = 0.002
)

// computeExposureFactor returns the factor on the price of p that keeps standing headroom in a region without an expensive
// standby PoP. A PoP's headroom is also limited by its ramp, so load that is spread evenly leaves the most.
func (m *predictive) computeExposureFactor(s *shardState, p *path) float64 {
	if m.standby.hasExpensivePop || s.parameters.HorizonSeconds < headroomDelaySeconds {
		return 1
	}
	return 1 + s.parameters.ExposurePrice*min(max(float64(p.share.GetPressure())-minExposedPressure, 0)/(1-minExposedPressure), 1)
}

func (s *shardState) countRegionShards() float64 {
	return float64(len(s.topology.Regions[s.topology.Shards[s.id].Region].Shards))
}

// headroomBalance compares the shard's part of the advertised headroom with the viewers that will need it.
type headroomBalance struct {
	// weights is parallel to the paths, and is the capacity that the shard counts on.
	weights               []float64
	totalWeight, headroom float64
	// strandedCount is the viewers that must leave their path or have none, and blockedCount those of them that stall.
	strandedCount, blockedCount float64
	// largestLocal is the index of the largest local path that admits viewers, or -1.
	largestLocal int
}

func (m *predictive) balanceHeadroom(s *shardState) headroomBalance {
	b := headroomBalance{weights: make([]float64, len(s.paths)), strandedCount: s.waitingCount, blockedCount: s.waitingCount, largestLocal: -1}
	for index := range s.paths {
		p, stallShare := &s.paths[index], m.prices[index].stallShare
		b.strandedCount += stallShare * float64(p.totals.Viewers)
		b.blockedCount += stallShare * float64(p.totals.StalledViewers)
		if stallShare > 0 || !p.isAdmitting() || p.isPremium && !s.BudgetConfirmed {
			continue
		}
		usableShare := 1.0
		if !p.isLocal {
			usableShare = remoteHeadroomShare
		}
		b.weights[index] = usableShare * float64(p.share.CapacityKbps)
		b.totalWeight += b.weights[index]
		b.headroom += usableShare * float64(p.share.Headroom) / s.countRegionShards()
		if p.isLocal && p.totals.Viewers > 0 && (b.largestLocal < 0 || b.weights[index] > b.weights[b.largestLocal]) {
			b.largestLocal = index
		}
	}
	return b
}

// bidForHeadroom asks for three kinds of headroom: a reserve for joiners, room for stranded viewers and surges, and
// standby PoPs for the loss of the largest provider.
func (m *predictive) bidForHeadroom(s *shardState, bids []*message.CapacityBid) {
	if s.parameters.HorizonSeconds < headroomDelaySeconds {
		return
	}
	balance, joinCount := m.balanceHeadroom(s), admissionSeconds*float64(s.Summary.JoinsPerSecond)
	if reserveCount := reserveWindows*joinCount + 2/s.countRegionShards() + s.waitingCount; balance.headroom < reserveCount && balance.largestLocal >= 0 {
		bids[balance.largestLocal].ReserveCount = float32(reserveCount)
	}
	neededCount := s.parameters.AdmissionMargin * (balance.strandedCount + joinCount)
	if neededCount < 1 || neededCount <= balance.headroom && balance.blockedCount < minBlockedShare*s.viewerCount {
		neededCount = 0
	}
	providerViewers := make([]float64, len(s.topology.Deployment.Providers))
	for index := range s.paths {
		providerViewers[s.paths[index].provider] += float64(s.paths[index].totals.Viewers)
	}
	for index, weight := range balance.weights {
		if weight > 0 {
			bids[index].AdmissionCount = float32(neededCount * weight / balance.totalWeight)
		}
		if slices.Contains(m.standby.pops, uint32(s.paths[index].pop)) {
			bids[index].StandbyCount = float32(slices.Max(providerViewers))
		}
	}
}
