package spendlimit

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
)

const (
	// deferrableShare is the part of the floor limit up to which deferrable proposals get floors.
	deferrableShare = 0.85
	// premiumFloorShare is the Allowance.FloorShare at which planned moves to a premium PoP without a gate end. A player
	// there spends as much as several others.
	premiumFloorShare = 0.35
	// urgentFloorShare is the share at which urgent sessions get no more.
	urgentFloorShare = 0.98
	// releaseRange is the range of Allowance.FloorShare, below targetFloorShare, over which the sessions on gated PoPs
	// lose their fallbacks without a gate.
	releaseRange = 0.15
)

// observePathways reports whether the player of report has a pathway without a gate, and then sets that flag of c.
func (l *SpendLimiter) observePathways(c *SessionCharge, report *player.Report) (hasUngatedPathway bool) {
	hasUngatedPathway = report.Held.CoversManifest || l.model.IsUnbounded(report.Kind, report.Path)
	if hasUngatedPathway {
		c.flags |= coversManifest
	}
	return hasUngatedPathway
}

// mustCoverManifest reports whether the session of p can use a PoP without a gate whatever its next grant is. A passive
// player keeps its first pathways.
func (l *SpendLimiter) mustCoverManifest(p *Proposal) bool {
	return l.model.IsUnbounded(p.Report.Kind, p.Pop) || p.Report.Kind == player.Passive && p.Report.Held.CoversManifest
}

// canOfferUngatedFallback reports whether to try a grant that covers the manifest on a gated PoP.
func (l *SpendLimiter) canOfferUngatedFallback(p *Proposal) bool {
	if !p.RequestsUngatedFallback || l.mustCoverManifest(p) {
		return false
	}
	// A passive player can get its pathways only at its start. A standard one gets them with a poll, so that a burst of
	// joins leaves the floors to the passive ones.
	if isFirstGrant := p.Report.Held.Kbps == 0; isFirstGrant || p.Report.Kind == player.Passive {
		return isFirstGrant && p.Report.Kind == player.Passive
	}
	// As the floors run out, one session after another gives its own up. Dither keeps them from all doing so at once.
	return p.IsUrgent || l.accepted.FloorShare < targetFloorShare-releaseRange*float64(p.Dither)
}

// canKeepPathways reports whether p is for a standard player that is paid for if it stays as it is.
func (l *SpendLimiter) canKeepPathways(p *Proposal) bool {
	report := p.Report
	return report.Kind == player.Standard && report.Path != topology.NoPop && (report.Path != p.Pop || !l.mustCoverManifest(p))
}

// isDeferrable reports whether p gets only spare floors, so that its refusal lowers no other session's ceiling. Even an
// urgent session leaves the last floors to joiners.
func (l *SpendLimiter) isDeferrable(p *Proposal) bool {
	return p.addsUngatedPathway && (!p.IsUrgent || l.isUngatedPremium(p.Pop) || l.accepted.FloorShare > urgentFloorShare)
}

func (l *SpendLimiter) isUngatedPremium(id topology.PopID) bool {
	pop := &l.model.Topology.Pops[id]
	return pop.Premium && pop.Gate == ""
}

// hasSpareFloors reports whether the deferrable p may raise its floor.
func (l *SpendLimiter) hasSpareFloors(p *Proposal) bool {
	maxShare := targetFloorShare - releaseRange
	if !p.IsUrgent && l.isUngatedPremium(p.Pop) {
		maxShare = premiumFloorShare
	}
	maxRate := l.periods[spending.PeriodFloor].rate.Scale(deferrableShare)
	return l.accepted.FloorShare <= maxShare && l.totals.rates[spending.PeriodFloor] <= maxRate
}
