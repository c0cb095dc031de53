package dispatch

import (
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// reportingMemory averages the reports into a count of sessions, and departureMemory averages out the noise of that count.
	reportingMemory = 5 * clock.Second
	departureMemory = 20 * clock.Second
	// unseenFailoverTime is the mean time in which a passive player leaves a failing PoP.
	unseenFailoverTime = 5 * clock.Second
	// minUnseenCount is the remainder that counts as no player.
	minUnseenCount = 0.01
)

// unseenLoad is a model of the passive players that the edge has sent to a PoP with no gate and no prompt logs. Such a PoP would
// otherwise look idle, and attract joiners until it is overloaded. journal/unseen-load.md has the measurements.
type unseenLoad struct{ count, kbps float32 }

func (u *unseenLoad) addScaled(other unseenLoad, factor float32) {
	u.count += factor * other.count
	u.kbps += factor * other.kbps
}

// turnover measures the departures and pauses of a region's module and standard players, which the unseen ones are assumed to share.
type turnover struct {
	// reportingCount is the sessions that report. expectedCount rises with each join, and otherwise follows reportingCount.
	reportingCount, expectedCount float64
	// growth is the relative change of the audience in the last tick, without its joins.
	growth float32
}

func (t *turnover) recordReport(viewerMs float32) {
	t.reportingCount += float64(viewerMs) / float64(reportingMemory)
}

func (t *turnover) advance(elapsed clock.Millis) {
	t.reportingCount *= math.Exp(-float64(elapsed) / float64(reportingMemory))
	share := -math.Expm1(-float64(elapsed) / float64(departureMemory))
	// An edge that has just started adopts many sessions whose joins it has not counted.
	change, baseCount := share*(t.reportingCount-t.expectedCount), max(t.expectedCount, t.reportingCount/2)
	t.expectedCount += change
	t.growth = float32(-share)
	// Without reports, nothing shows whether the unseen players are still there.
	if baseCount >= 1 {
		t.growth = float32(change / baseCount)
	}
}

// countJoin counts the new session of report, which starts on pop, and returns whether it is an unseen one.
func (d *Dispatcher) countJoin(report *player.Report, pop topology.PopID) (isUnseen bool) {
	switch view := &d.pops[pop]; {
	case report.Kind != player.Passive:
		d.regions[report.Cohort.Region()].turnover.expectedCount++
	case view.hasUnseenLoad():
		view.unseen.addScaled(unseenLoad{1, d.channels[report.Channel].predictMeanKbps(d.findTopKbps(report))}, 1)
		return true
	}
	return false
}

// hasUnseenLoad is false with shared playlists, whose ceilings leave a margin for the passive players.
func (v *popView) hasUnseenLoad() bool { return v.Gate == "" && !v.HasSharedPlaylists }

// advanceUnseen applies the departures of elapsed to the unseen players of view. If it is failing, they go to the first fallbacks
// of ListFallbacks.
func (d *Dispatcher) advanceUnseen(view *popView, elapsed clock.Millis) {
	view.unseen.addScaled(view.unseen, d.regions[view.Region].turnover.growth)
	if view.unseen.count < minUnseenCount {
		view.unseen = unseenLoad{}
	}
	if !view.isFailing || view.unseen.count == 0 {
		return
	}
	candidates := d.settings.Topology.Regions[view.Region].Pops
	getWeight := func(other *popView) float64 {
		if other.isFailing || other.Premium || other.Provider == view.Provider || other.Region != view.Region {
			return 0
		}
		return other.roundedCapacity
	}
	var totalWeight float64
	for _, pop := range candidates {
		totalWeight += getWeight(&d.pops[pop])
	}
	if totalWeight == 0 {
		return
	}
	share := -math.Expm1(-float64(elapsed) / float64(unseenFailoverTime))
	for _, pop := range candidates {
		if other := &d.pops[pop]; other != view && other.hasUnseenLoad() {
			other.unseen.addScaled(view.unseen, float32(share*getWeight(other)/totalWeight))
		}
	}
	view.unseen.addScaled(view.unseen, float32(-share))
}
