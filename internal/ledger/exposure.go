package ledger

import (
	"errors"
	"fmt"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config/settings"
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
	floorFactor, isExposed := before.ComputeFloorRise(after), before.ListExposedPops(after)
	if floorFactor == 1 && !slices.Contains(isExposed, true) {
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
	addedRate := (s.audienceRate.Scale(floorFactor-1) + exposedRate).Scale(before.ComputePriceRise(after))
	windows := next.Topology.Windows
	for window := windows.WindowAt(now); addedRate > 0 && window <= windows.WindowAt(now)+1; window++ {
		limit, _ := next.GetCap(window)
		if window > windows.WindowAt(now) {
			limit = next.GetSustainableCap(window)
		}
		status, isKnown := l.GetWindowStatus(window)
		if !isKnown {
			return ErrUncountedAudience
		}
		length := windows.StartOf(window+1) - max(now, windows.StartOf(window)) + after.BucketDepth
		if cost := status.LowestCap + (addedRate + s.audienceRate.Scale(before.ComputePriceRise(after)-1)).CostOver(length); cost > limit {
			return fmt.Errorf("its present players would then commit up to $%.2f of a cap of $%.2f; raise the cap, or wait for a smaller audience",
				cost.Dollars(), limit.Dollars())
		}
	}
	return nil
}
