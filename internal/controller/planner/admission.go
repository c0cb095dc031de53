package planner

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/telemetry"
)

const (
	// reserveWindows is the number of admission windows whose joiners the region's headroom should cover.
	reserveWindows = 2
	// admissionReleaseRate is the growth per second of ln(limit) once the headroom suffices. The lowest advert of a window
	// bounds its arrivals, so a quick rise would block the last of them.
	admissionReleaseRate = 0.15
	// admissionCutRate is the fall per second of ln(limit) for each unit of ln(need / headroom).
	admissionCutRate = 0.5
	// maxTargetExcess is the ratio of a PoP's target to the shard's mean from which many viewers would gain by moving there.
	maxTargetExcess = 1.3
	// admittingUtilization is a load at which a PoP still advertises headroom.
	admittingUtilization = 0.76
)

// countDisplacedViewers returns the region's viewers that need an admission token now: joiners without a path, and the
// module players of paths that cannot carry them.
func (s *shardState) countDisplacedViewers() float64 {
	count := s.waitingCount * s.countRegionShards()
	if !slices.ContainsFunc(s.paths, func(p path) bool { return p.isLocal && !p.isPremium && !p.isFailing() }) {
		// A fault that all paths share is not relieved by headroom.
		return count
	}
	for index := range s.paths {
		if p := &s.paths[index]; p.isLocal && p.isFailing() {
			count += float64(p.share.GetAudience().GetModuleCount())
		}
	}
	return count
}

func (s *shardState) countRegionShards() float64 {
	return float64(len(s.topology.Regions[s.topology.Shards[s.id].Region].Shards))
}

// makeHeadroom lowers the targets of the local PoPs that report, while the region needs more headroom than it has. Such
// a PoP advertises less as its load nears its capacity.
func (s *shardState) makeHeadroom() {
	shardNeed := reserveWindows * telemetry.AdmissionWindow.Seconds() * float64(s.Summary.JoinsPerSecond)
	var headroom float64
	hasUnknownPop := false
	hasKnownPop := false
	for index := range s.paths {
		p := &s.paths[index]
		headroom += p.getLocalHeadroom()
		hasUnknownPop = hasUnknownPop || p.isLocal && p.share == nil
		hasKnownPop = hasKnownPop || p.isLocal && p.share != nil
		if p.isLocal && s.topology.Pops[p.pop].Gate == config.GateSelfRun {
			// Such a gate takes a token for an unasked failover too.
			shardNeed += float64(p.share.GetAudience().GetFailoverCount()) / s.countRegionShards()
		}
		if !p.isFailing() {
			shardNeed += float64(p.totals.ImpairedViewers)
		}
	}
	displacedCount := s.countDisplacedViewers()
	need := displacedCount + shardNeed*s.countRegionShards()
	rate := min(max(admissionCutRate*math.Log((headroom+1)/(need+1)), -1), admissionReleaseRate)
	if !hasKnownPop || hasUnknownPop && displacedCount == 0 {
		// An unknown headroom is no shortage. A new leader's first plan has no capacity share at all.
		rate = admissionReleaseRate
	}
	// The cut may cost the audience as much QoE as the waiting viewers lose.
	lostQoE := stallCost*displacedCount + s.parameters.AdmissionGain*(need-displacedCount)
	minScale := max(math.Exp(-lostQoE/max(s.plausibleViewers, s.viewerCount, 1)), s.lowestKbps/s.topKbps)
	minScale = min(minScale, s.admissionScale*math.Exp(admissionReleaseRate*s.elapsedSeconds))
	s.admissionScale = min(max(s.admissionScale*math.Exp(rate*s.elapsedSeconds), minScale), 1)
	for index := range s.paths {
		if p := &s.paths[index]; s.admissionScale < 1 && p.isLocal && p.isAdmitting() && !p.share.IsDeclared {
			limitKbps := p.demand.findTarget(s.admissionScale * p.demand.predictMeanKbps(p.steadyKbps))
			p.plan.targetKbps = min(p.plan.targetKbps, max(limitKbps, s.lowestKbps))
		}
	}
}

// keepHeadroomForMoves limits the load of a PoP whose target is far above the others'. Its present viewers would
// otherwise fill it, and it would advertise no headroom for the moves that equalize the bitrates.
func (s *shardState) keepHeadroomForMoves() {
	var viewers, logKbpsSum float64
	for index := range s.paths {
		if p := &s.paths[index]; !p.isFailing() && p.totals.Viewers > 0 {
			viewers += float64(p.totals.Viewers)
			logKbpsSum += float64(p.totals.Viewers) * math.Log(max(p.plan.targetKbps, s.lowestKbps))
		}
	}
	if viewers == 0 {
		return
	}
	limitKbps := maxTargetExcess * math.Exp(logKbpsSum/viewers)
	for index := range s.paths {
		if p := &s.paths[index]; p.isLocal && p.isAdmitting() && !p.share.IsDeclared {
			meanKbps := admittingUtilization * p.getCapacityKbps() / s.sizeFactor / max(telemetry.CountViewers(p.share.Audience), 1)
			p.plan.targetKbps = min(p.plan.targetKbps, max(p.demand.findTarget(meanKbps), limitKbps))
		}
	}
}
