// Package nodestatus is what the roles that send a message.NodeStatus share with the ledgers that read it: its timing, and
// how viewers are counted and cohorts ranked.
package nodestatus

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// Interval is the time between two status messages of a node.
	Interval = clock.Second
	// MaxAge is the age at which a node's status or a PoP's report counts as missing.
	MaxAge = 4 * clock.Second
	// priorViewerCount viewers at full quality are added to a cohort, so that a few slow ones do not make it the worst.
	priorViewerCount = 20
)

// Session is one viewer at its last report.
type Session struct {
	ID                                            uint64
	Cohort                                        topology.CohortID
	Pop                                           topology.PopID
	Channel                                       topology.ChannelID
	BitrateKbps                                   uint16
	IsStalled, IsSteered, IsUnmeasured, IsPassive bool
	// LacksModule means that the player does not enforce its ceiling.
	LacksModule bool
	// LacksGroup means that shared playlists do not limit the player.
	LacksGroup bool
	// HasState means that a stall would be known. IsWaiting means that playback is overdue to start.
	HasState, IsWaiting bool
}

// AddTo counts the session, which must have a path, as weight viewers of group.
func (s *Session) AddTo(group *message.Headcount, t *topology.Topology, weight int64) {
	pop := &t.Pops[s.Pop]
	group.ViewerCount += weight
	if pop.Premium {
		group.PremiumCount += weight
	}
	if s.IsPassive {
		group.PassiveCount += weight
	}
	if s.IsUnmeasured {
		group.UnmeasuredCount += weight
	}
	switch {
	case s.IsStalled:
		group.StalledCount += weight
	case s.BitrateKbps == 0:
		group.UnknownBitrateCount += weight
	default:
		group.BitrateSumKbps += weight * int64(s.BitrateKbps)
		group.SpendRate += int64(pop.Price.RateAt(weight * int64(s.BitrateKbps)))
	}
}

// InsertWorstCohort adds cohort to worst, which holds at most maxCount: first those with the most stalled viewers,
// then those whose bitrate is the smallest share of what their device class can play.
func InsertWorstCohort(worst []*message.Headcount, cohort *message.Headcount, t *topology.Topology, maxCount int) []*message.Headcount {
	computeQuality := func(c *message.Headcount) float64 {
		topKbps := min(int64(t.Deployment.DeviceClasses[topology.CohortID(c.Key).Device()].MaxKbps), int64(t.TopKbps))
		return numeric.DivideOrZero(c.BitrateSumKbps+priorViewerCount*topKbps, (c.ViewerCount-c.UnknownBitrateCount+priorViewerCount)*topKbps)
	}
	compare := func(a, b *message.Headcount) int {
		return cmp.Or(cmp.Compare(b.StalledCount, a.StalledCount), cmp.Compare(computeQuality(a), computeQuality(b)), cmp.Compare(a.Key, b.Key))
	}
	if len(worst) == maxCount && compare(cohort, worst[maxCount-1]) > 0 {
		return worst
	}
	index, _ := slices.BinarySearchFunc(worst, cohort, compare)
	worst = slices.Insert(worst, index, cohort)
	return worst[:min(len(worst), maxCount)]
}
