package ledger

import (
	"errors"
	"fmt"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// recountLength covers the delivery of new settings to the edges, the next report of each session, and its way to a round.
const recountLength = 5 * clock.Second

// ErrUncountedAudience means that no round has the audience under the current settings.
var ErrUncountedAudience = errors.New("the ledger has not counted the audience yet; try again")

// CheckAudienceRise returns an error if next raises what the present audience costs without any credit, and the cap of this window or
// a later one does not pay for that. A change of prices alone is never refused, because the operator does not choose it.
func (l *Ledger) CheckAudienceRise(now clock.Millis, next *settings.Settings) error {
	before, after := l.state.model, spending.NewCostModel(next.Topology)
	if l.state.GetSettings().Version+1 != next.Version {
		// Another change has taken the version of next, so that cannot be committed.
		return nil
	}
	rise, isExposed := before.ComputeRise(after), before.ListExposedPops(after)
	if max(rise.Floor, rise.Manifest, rise.AddedFallback) == 1 && !slices.Contains(isExposed, true) {
		return nil
	}
	countedFrom := l.state.terms[len(l.state.terms)-1].from + recountLength
	if l.leadership == nil || l.leadership.settlement.reported == nil || l.state.roundAt < countedFrom && len(l.state.terms) > 1 {
		return ErrUncountedAudience
	}
	s, a := &l.leadership.settlement, &l.leadership.audience
	var exposedRate money.Rate
	for _, use := range s.reported.Pops {
		if int(use.Pop) < len(isExposed) && isExposed[use.Pop] {
			exposedRate += money.Rate(use.ExposedRate)
		}
	}
	if slices.Contains(isExposed, true) {
		// Nothing shows the PoPs or the manifests of the sessions that no edge reports.
		channel := next.Topology.GetMainChannel()
		topFactor := numeric.DivideOrZero(int64(channel.Renditions[len(channel.Renditions)-1].BilledKbps), int64(channel.Renditions[0].BucketBilledKbps))
		exposedRate = max(exposedRate, a.sumSilentGatedRate(now, s.reported).Scale(topFactor-1))
	}
	priceFactor, floorFactor := weighRise(&rise, s.reported)
	// A player that only its manifest limits moves to an added standard PoP without a seat.
	manifestRise := (a.manifestRate - a.overheadRate).Scale(rise.Manifest*rise.AddedFallback - 1)
	isRise := exposedRate+a.floorRate.Scale(rise.Floor*rise.AddedFallback-1)+manifestRise > 0
	addedRate := a.floorRate.Scale(floorFactor-priceFactor) + (manifestRise + exposedRate).Scale(priceFactor)
	windows := next.Topology.Windows
	for window := windows.WindowAt(now); isRise && window <= windows.WindowAt(now)+1; window++ {
		limit, _ := next.GetCap(window)
		if window > windows.WindowAt(now) {
			limit = next.GetSustainableCap(window)
		}
		status, isKnown := l.GetWindowStatus(window)
		if !isKnown {
			return ErrUncountedAudience
		}
		length := windows.StartOf(window+1) - max(now, windows.StartOf(window)) + after.BucketDepth
		repricing := (money.Fractional(status.LowestCap-status.Spent) * money.Fractional(priceFactor-1)).RoundUp()
		if cost := status.LowestCap + repricing + addedRate.CostOver(length); cost > limit {
			return fmt.Errorf("its present players would then commit up to $%.2f of a cap of $%.2f; raise the cap, or wait for a smaller audience",
				cost.Dollars(), limit.Dollars())
		}
	}
	return nil
}

// weighRise returns the factors by which rise raises the prices that reported pays, and its floors. If no session reports, the
// audience may be on any PoP.
func weighRise(rise *spending.CostRise, reported *message.Audience) (priceFactor, floorFactor float64) {
	var rate, risenRate float64
	for _, use := range reported.Pops {
		if int(use.Pop) < len(rise.Prices) {
			rate += float64(use.FloorRate + use.ManifestRate)
			risenRate += float64(use.FloorRate+use.ManifestRate) * rise.Prices[use.Pop]
		}
	}
	priceFactor = slices.Max(rise.Prices)
	if rate > 0 {
		priceFactor = risenRate / rate
	}
	return priceFactor, rise.Floor * max(priceFactor, rise.Fallback)
}

// applyRises converts the audience to the costs of the current settings. The rise of the floors that report is an arrival, so it counts
// as silent until their edges have the settings and report it.
func (l *leadership) applyRises(state *State, reported *message.Audience) {
	a := &l.audience
	activeRate := float64(a.ActiveRate)
	for _, rise := range state.terms.listRises(a.SettingsVersion) {
		priceFactor, floorFactor := weighRise(rise, reported)
		activeRate *= floorFactor
		for _, silent := range slices.Concat(a.Silent, a.Joiners) {
			silent.Rate = int64(float64(silent.Rate) * floorFactor)
		}
		manifestFactor := priceFactor * rise.Manifest
		a.ManifestRate *= manifestFactor
		a.ManifestPeak.Current = int64(float64(a.ManifestPeak.Current) * manifestFactor)
		a.ManifestPeak.Previous = int64(float64(a.ManifestPeak.Previous) * manifestFactor)
		for id, factor := range rise.Prices {
			u := &l.meter.pops[id].usage
			u.modeledRate, u.offsetRate, u.fastOffsetRate = factor*rise.Manifest*u.modeledRate, factor*u.offsetRate, factor*u.fastOffsetRate
			for index := range u.floors.entries {
				u.floors.entries[index].rate = int64(float64(u.floors.entries[index].rate) * factor * rise.Floor)
			}
			for index := range u.manifests.entries {
				u.manifests.entries[index].rate = int64(float64(u.manifests.entries[index].rate) * factor * rise.Manifest)
			}
		}
	}
	l.arrivals.FloorRate += int64(activeRate) - a.ActiveRate
	a.SettingsVersion = state.GetSettings().Version
}
