package ledger

import (
	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
)

// The failover reserve is what the players without the module would add to the audience on their costliest standard PoPs without a gate.
// No seat may take that money. Credit may, because it expires soon after a failover, and the pacing spends no more than the cap's rate.

// estimateFailoverRate returns the failover reserve, after the audience of a round. recentRate is that of countManifests.
func (a *audience) estimateFailoverRate(m *meter, reported *message.Audience, recentRate money.Rate) money.Rate {
	if m.isWorstCase() {
		// The floors include it.
		return 0
	}
	if reported.ViewerCount > 0 {
		a.FailoverShare = numeric.DivideOrZero(reported.FailoverRate, reported.FloorRate)
	}
	var presentRate, addedRate float64
	for id := range m.pops {
		pop := &m.manifests.pops[id]
		rate := float64(money.Rate(pop.activeRate+pop.unmeasuredRate) + max(0, m.pops[id].usage.getUnseenRate()))
		presentRate, addedRate = presentRate+rate, addedRate+rate*(m.model.ComputeFailoverFactor(topology.PopID(id))-1)
	}
	reservedRate := a.manifestRate - a.overheadRate
	playingRate := min(reservedRate, max(a.measuredRate-a.overheadRate, recentRate).Scale(manifestMargin))
	manifestRise := max(0, playingRate-money.Rate(reported.UnsteeredRate)).Scale(numeric.DivideOrZero(addedRate, presentRate))
	// The other silent floors may belong to sessions that have failed over, and count as manifests already.
	unreportedRate := m.floors.sumRates(func(e *message.SilentFloors) bool { return e.IsJoiner || e.MayHaveMoved && e.SilentAtMs != 0 })
	floorRate := money.Rate(min(reported.FloorRate+unreportedRate, max(a.FloorPeak.Current, a.FloorPeak.Previous)))
	// A return from a fallback looks like a pause, whose reserve then pays for the same sessions.
	return max(0, playingRate+manifestRise+floorRate.Scale(a.FailoverShare)-reservedRate)
}
