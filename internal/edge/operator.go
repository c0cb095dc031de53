package edge

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/dispatch"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// SetFrozen starts or ends the emergency freeze.
func (e *Edge) SetFrozen(isFrozen bool) { e.isFrozen = isFrozen }

// ConfirmOrders tells a pool's member that it has the current settings and freeze.
func (e *Edge) ConfirmOrders() { e.isAwaitingOrders = false }

// needsGuard reports whether the edge directs the session at all. An unsteered session that chose its own path and
// holds no ceiling is only charged. Any other stays within the credit and the tokens, even if it is unsteered.
func needsGuard(s *session, report *player.Report) bool {
	return s.playback.isSteered || report.Path == topology.NoPop || report.Held.Kbps != 0 || report.IsNewTab
}

// overrule applies the freeze, the steering mode, the overrides and the session's own limit to proposal.
//
// A frozen or unsteered session follows the default lease, which it also stores in request: it never moves, and a
// joiner gets the cheapest tier. A frozen session also counts as stale, so it keeps the ceiling that it holds.
func (e *Edge) overrule(now clock.Millis, s *session, request *dispatch.Request, proposal dispatch.Proposal) dispatch.Proposal {
	current := e.env.Settings
	if e.isFrozen || !s.playback.isSteered {
		topRung := e.getLadder(request.Report).FindRung(uint32(current.Topology.Deployment.DeviceClasses[s.cohort.Device()].MaxKbps))
		request.Lease = e.leases.regions[s.cohort.Region()].defaultLease
		proposal = dispatch.Proposal{StayRung: topRung, MoveTo: topology.NoPop, MoveRung: topRung, NeedsUngatedFallback: proposal.NeedsUngatedFallback}
		if request.Report.Path == topology.NoPop {
			proposal.MoveTo = e.selectDefaultPop(now, request)
		}
		// The arms of a canary share one cap. If only the steered one followed the spend price, it would pay for the other's bitrate.
		pop := proposal.MoveTo
		if pop == topology.NoPop {
			pop = request.Report.Path
		}
		if !e.isFrozen && current.Topology.Deployment.Steering.Mode == config.ModeCanary && pop != topology.NoPop {
			proposal.StayRung = min(topRung, e.dispatcher.FindBudgetRung(now, request, pop))
			proposal.MoveRung = proposal.StayRung
		}
	}
	limitKbps := cmp.Or(uint32(request.Report.MaxKbps), math.MaxUint32)
	if len(current.Overrides) > 0 && s.playback.isSteered {
		limitKbps = min(limitKbps, current.GetSessionLimit(now, s.cohort, request.Report.Channel))
	}
	if limitKbps != math.MaxUint32 {
		limitRung := e.getLadder(request.Report).FindRung(limitKbps)
		proposal.StayRung = min(proposal.StayRung, limitRung)
		proposal.MoveRung = min(proposal.MoveRung, limitRung)
	}
	if proposal.MoveTo != topology.NoPop && !current.IsPopAllowed(now, s.cohort, proposal.MoveTo) {
		proposal.MoveTo = topology.NoPop
	}
	return proposal
}

// selectDefaultPop draws a PoP of the default lease by weight, and takes the next allowed one that has a token.
// That is a premium one only if the overrides leave no other. A player that resumes after errors starts at the PoP after
// its own, which is its only way to leave that.
func (e *Edge) selectDefaultPop(now clock.Millis, request *dispatch.Request) topology.PopID {
	current := e.env.Settings
	pops := request.Lease.Pops
	first := 0
	for remaining := uint32(request.Dither * lease.TotalWeight); remaining >= request.Lease.Weights[first]; first++ {
		remaining -= request.Lease.Weights[first]
	}
	if index := slices.Index(pops, uint32(request.ResumedPop)); index >= 0 && request.Report.ErrorCount > 0 {
		first = index + 1
	}
	allowsStandardPop := e.dispatcher.AllowsStandardPop(now, request.Report.Cohort)
	for offset := range pops {
		pop := topology.PopID(pops[(first+offset)%len(pops)])
		if current.Topology.Pops[pop].Premium && allowsStandardPop || request.ManifestPops.Excludes(pop) || !current.IsPopAllowed(now, request.Report.Cohort, pop) {
			continue
		}
		if e.tokens.HasToken(pop) {
			return pop
		}
		e.tokens.RecordShortage(pop)
	}
	return topology.NoPop
}
