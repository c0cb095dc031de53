package aggregator

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

// rateClampFactor bounds a reported rate to this factor beyond either end of the ladder. The bound limits how far a
// false report can move a mean.
const rateClampFactor = 8

// layout maps the fields of one region's events to array indices.
type layout struct {
	ladder topology.Ladder
	// pops is the region's PoPs followed by topology.NoPop. A path is an index into it.
	pops []topology.PopID
	// pathByPop is indexed by PopID + 1, which wraps to 0 for topology.NoPop. It holds -1 for a foreign PoP.
	pathByPop []int32
	// cohorts is indexed by Event.CohortIndex.
	cohorts []cohortAddress
	// cohortCounts is parallel to the region's shards.
	cohortCounts []int
	// rates is indexed by RateCode.
	rates        [math.MaxUint8 + 1]rateEntry
	windowLength clock.Millis
}

type cohortAddress struct {
	// firstCell is the index of the cohort's first cell in its shard's slot.
	firstCell uint32
	// shardOffset indexes Region.Shards.
	shardOffset uint16
	topRung     uint8
}

type rateEntry struct {
	logKbps float32
	// rung is the highest one that a player chooses at this rate.
	rung uint8
}

func newLayout(t *topology.Topology, region topology.RegionID) *layout {
	l := &layout{
		ladder:       t.Ladder,
		pops:         append(slices.Clone(t.Regions[region].Pops), topology.NoPop),
		pathByPop:    slices.Repeat([]int32{-1}, len(t.Pops)+1),
		cohorts:      make([]cohortAddress, t.CohortsPerRegion()),
		windowLength: telemetry.GetWindowLength(&t.Deployment.Player),
	}
	for path, pop := range l.pops {
		l.pathByPop[pop+1] = int32(path)
	}
	for offset, shard := range t.Regions[region].Shards {
		l.cohortCounts = append(l.cohortCounts, len(t.Shards[shard].Cohorts))
		for index, cohort := range t.Shards[shard].Cohorts {
			topRung := t.Ladder.FindRung(uint32(t.Deployment.DeviceClasses[cohort.Device()].MaxKbps))
			l.cohorts[t.IndexInRegion(cohort)] = cohortAddress{uint32(index * len(l.pops)), uint16(offset), uint8(topRung)}
		}
	}
	minKbps, maxKbps := float64(t.Ladder[0])/rateClampFactor, float64(t.Ladder[len(t.Ladder)-1])*rateClampFactor
	l.rates[0].rung = uint8(len(t.Ladder) - 1)
	for code := 1; code < len(l.rates); code++ {
		kbps := float64(telemetry.RateCode(code).Kbps())
		l.rates[code] = rateEntry{float32(math.Log(min(max(kbps, minKbps), maxKbps))), uint8(t.Ladder.FindRung(uint32(player.SafetyFactor * kbps)))}
	}
	return l
}

// isEqual reports whether data stored under l has the same meaning under other.
func (l *layout) isEqual(other *layout) bool {
	return slices.Equal(l.ladder, other.ladder) && slices.Equal(l.pops, other.pops) && slices.Equal(l.cohorts, other.cohorts)
}
