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
	// deferrableFloorShare is the share at which other deferrable proposals get no more.
	deferrableFloorShare = 0.72
)

// observePathways reports whether the player of report has a pathway without a gate, and then sets that flag of c.
func (l *SpendLimiter) observePathways(c *SessionCharge, report *player.Report) (hasUngatedPathway bool) {
	hasUngatedPathway = report.Held.CoversManifest || l.model.IsUnbounded(report.Kind, report.Path) || l.model.HasUngatedFallback(report)
	if hasUngatedPathway {
		c.flags |= coversManifest
	}
	return hasUngatedPathway
}

// mustCoverManifest reports whether the session of p can use a PoP without a gate whatever its next grant is. A passive
// player keeps its first pathways.
func (l *SpendLimiter) mustCoverManifest(p *Proposal) bool {
	return l.model.IsUnbounded(p.Report.Kind, p.Pop) || l.model.HasUngatedFallback(p.Report) ||
		p.Report.Kind == player.Passive && p.Report.Held.CoversManifest
}

// canOfferUngatedFallback reports whether to try a grant that covers the manifest on a gated PoP. A passive player can get
// its pathways only at its start.
func (l *SpendLimiter) canOfferUngatedFallback(p *Proposal) bool {
	return p.RequestsUngatedFallback && p.Report.Kind == player.Passive && p.Report.Held.Kbps == 0 && !l.mustCoverManifest(p)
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
	maxShare := deferrableFloorShare
	if !p.IsUrgent && l.isUngatedPremium(p.Pop) {
		maxShare = premiumFloorShare
	}
	maxRate := l.periods[spending.PeriodFloor].rate.Scale(deferrableShare)
	return l.accepted.FloorShare <= maxShare && l.totals.rates[spending.PeriodFloor] <= maxRate
}
