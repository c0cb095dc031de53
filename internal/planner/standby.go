package planner

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/clock"
)

const (
	// minStandbyRegionViewers is the audience below which no session is spent on a probe.
	minStandbyRegionViewers = 300
	// standbyPriceRatio is the relative price from which a PoP is expected to be idle.
	standbyPriceRatio = 1.5
	// standbyPriceTolerance is how much more the viewers of a standard PoP in standby may cost on another one.
	standbyPriceTolerance = 1.05
	// standbyEntryShare is the part of StandbyPressure below which a further standard PoP enters standby.
	standbyEntryShare = 0.92
	// standbyEntryDelay is how long the pressure must allow that, so that a flapping PoP causes no moves.
	standbyEntryDelay = 15 * clock.Second
	// standbyCost is the score that a standard PoP in standby loses, which makes its viewers leave.
	standbyCost = 1
)

// standbySelector chooses the local PoPs that stay idle. A PoP advertises its spare capacity divided by the mean
// bitrate of its viewers, so one probe at the lowest rung makes it advertise the number of evacuees that it can really
// take, since they arrive at that rung.
type standbySelector struct {
	// pops is shared with leases, so it is replaced and never modified.
	pops []uint32
	// hasExpensivePop is true if pops are too expensive for normal use. Otherwise they are surplus standard PoPs.
	hasExpensivePop bool
	// entryAt is when a further standard PoP may enter standby, or 0 if the pressure allows none.
	entryAt clock.Millis
}

func (b *standbySelector) update(s *shardState) {
	minViewers := float64(minStandbyRegionViewers)
	if len(b.pops) > 0 {
		minViewers /= 2
	}
	if s.parameters.StandbyShare == 0 || s.parameters.HorizonSeconds < headroomDelaySeconds || s.viewerCount*s.countRegionShards() < minViewers {
		*b = standbySelector{}
		return
	}
	b.pops = nil
	for index := range s.paths {
		if p := &s.paths[index]; p.isLocal && p.priceRatio >= standbyPriceRatio {
			b.pops = append(b.pops, uint32(p.pop))
		}
	}
	if b.hasExpensivePop = len(b.pops) > 0; !b.hasExpensivePop {
		b.selectSurplusPops(s)
	}
}

// selectSurplusPops takes the smallest PoP of each of the most expensive providers that has several, for as long as the
// region's demand fits the other PoPs. The markets say which PoPs are in standby already, so the shards of a region agree.
func (b *standbySelector) selectSurplusPops(s *shardState) {
	var demandKbps, capacityKbps, maxPriceRatio float64
	var candidates []*path
	popCounts := make([]int, len(s.topology.Deployment.Providers))
	for index := range s.paths {
		if p := &s.paths[index]; p.isLocal && p.isAdmitting() {
			demandKbps += float64(p.share.Pressure * p.share.CapacityKbps)
			maxPriceRatio = max(maxPriceRatio, p.priceRatio)
			if !p.share.IsDistrusted {
				capacityKbps += float64(p.share.CapacityKbps)
				candidates = append(candidates, p)
				popCounts[p.provider]++
			}
		}
	}
	slices.SortStableFunc(candidates, func(x, y *path) int {
		if x.share.IsStandby != y.share.IsStandby {
			if x.share.IsStandby {
				return -1
			}
			return 1
		}
		return cmp.Compare(x.share.CapacityKbps, y.share.CapacityKbps)
	})
	entryAt := cmp.Or(b.entryAt, s.Now+standbyEntryDelay)
	b.entryAt = 0
	for _, p := range candidates {
		if popCounts[p.provider] < 2 || p.priceRatio*standbyPriceTolerance < maxPriceRatio {
			continue
		}
		popCounts[p.provider] = 0
		capacityKbps -= float64(p.share.CapacityKbps)
		limitKbps, isDue := s.parameters.StandbyPressure*capacityKbps, true
		if !p.share.IsStandby {
			limitKbps, isDue = standbyEntryShare*limitKbps, s.Now >= entryAt
		}
		if demandKbps >= limitKbps {
			break
		}
		if !p.share.IsStandby {
			b.entryAt = entryAt
		}
		if isDue {
			b.pops = append(b.pops, uint32(p.pop))
		}
	}
	slices.Sort(b.pops)
}
