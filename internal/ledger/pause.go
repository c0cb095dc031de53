package ledger

import (
	"math"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// Players that only a manifest limits can return from a pause without a seat, and nothing tells a pause from a departure. So the usual
// departures free their money, and a larger fall stays reserved beside the later joiners. ManifestPeak is the level to which it returns.

const (
	// pauseLength is the period of the peak of the manifests. It is held for one to two periods, which outlasts a half-time break.
	pauseLength = 15 * clock.Minute
	// meanLength averages out the sizes of the segments.
	meanLength = 3 * clock.Minute
)

// pauseSample describes the manifests of one round.
type pauseSample struct {
	// playingRate is without arrivedRate, which is that of the round's joiners. meanRate is without noise.
	playingRate, arrivedRate, meanRate money.Rate
	// modeledRate is that of all joiners, less the usual departures.
	modeledRate money.Rate
}

// holdPause follows elapsed, and returns the level to which a pause returns.
func (a *audience) holdPause(now, elapsed clock.Millis, s pauseSample) money.Rate {
	isPaused := func(level int64) bool { return float64(s.playingRate) < intactShare*float64(level) }
	if peak := max(a.ManifestPeak.Current, a.ManifestPeak.Previous); isPaused(peak) {
		// The joiners play as far below the tops of their manifests as the earlier players did.
		arrivedRate := s.arrivedRate.Scale(min(1, numeric.DivideOrZero(money.Rate(peak), s.modeledRate-s.arrivedRate)))
		addedRate := max(-a.pauseGrowthRate, arrivedRate-s.playingRate.Scale(a.computeDepartedShare(elapsed)))
		a.pauseGrowthRate += addedRate
		for _, level := range []*int64{&a.ManifestPeak.Current, &a.ManifestPeak.Previous} {
			if isPaused(*level) {
				*level += int64(addedRate)
			}
		}
	} else {
		a.pauseGrowthRate = 0
	}
	heldRate := min(s.modeledRate, money.Rate(updatePeak(a.ManifestPeak, now, pauseLength, int64(min(s.meanRate, s.modeledRate)))))
	a.pausedShare = numeric.DivideOrZero(max(0, heldRate-s.playingRate-s.arrivedRate), s.modeledRate)
	return heldRate
}

// holdPausedManifests is holdPause for players that keep the manifest of their join. recentRate is the result of sumRecentManifests.
func (a *audience) holdPausedManifests(now, elapsed clock.Millis, recentRate, arrivedRate money.Rate) money.Rate {
	// A run of large segments must not count as the level to which a pause returns.
	growthRate := money.Rate(max(0, a.ManifestRate-a.lastArrivalsRate))
	a.lastArrivalsRate = a.ManifestRate
	a.meanRate = min(a.meanRate+growthRate, max(a.meanRate, a.getPlayingRate(), recentRate))
	a.meanRate += (a.getPlayingRate() - a.meanRate).Scale(1 - math.Exp(-float64(elapsed)/float64(meanLength)))
	return a.holdPause(now, elapsed, pauseSample{
		playingRate: max(a.getPlayingRate(), recentRate-arrivedRate), arrivedRate: arrivedRate, meanRate: a.meanRate, modeledRate: money.Rate(a.ManifestRate),
	})
}

// holdPausedMembers is holdPause for the memberCount members of groups. A cut makes room for those that return, so it holds only their
// lowest rung.
func (a *audience) holdPausedMembers(now, elapsed clock.Millis, model *spending.CostModel, memberCount float64, arrivedCount int64) money.Rate {
	lowestRate := computeLowestRungRate(model)
	playingRate, modeledRate := lowestRate.Scale(memberCount), lowestRate.Scale(a.ManifestCount)
	heldRate := a.holdPause(now, elapsed, pauseSample{
		playingRate: playingRate, arrivedRate: lowestRate * money.Rate(arrivedCount), meanRate: playingRate, modeledRate: modeledRate,
	})
	// ManifestRate is lower than modeledRate once the groups of cheaper PoPs and channels are at their lowest rung.
	return heldRate.Scale(min(1, numeric.DivideOrZero(money.Rate(a.ManifestRate), modeledRate)))
}

// computeLowestRungRate returns the most that a manifest with only the lowest rung costs on a standard PoP, or on the cheapest one.
func computeLowestRungRate(model *spending.CostModel) (rate money.Rate) {
	t := model.Topology
	for id := range topology.PopID(len(t.Pops)) {
		if t.IsFallback(id) || id == model.CheapestPop {
			for channel := range topology.ChannelID(len(t.Channels)) {
				rate = max(rate, model.ComputeManifestRate(channel, id, 0))
			}
		}
	}
	return rate
}
