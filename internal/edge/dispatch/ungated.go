package dispatch

import (
	"cmp"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/runtime/clock"
)

// viewerRatio is the top of a manifest relative to the mean bitrate that the cap pays for. A player that takes no ceiling
// stalls more at a high rung than the others, so the money gains more with them.
const viewerRatio = 0.8

// NeedsUngatedFallback reports whether cohort has a standard PoP without a gate, and fewer than two providers with a
// working standard PoP that has one.
func (d *Dispatcher) NeedsUngatedFallback(now clock.Millis, cohort topology.CohortID) bool {
	links := d.getISP(cohort).links
	gatedProvider := -1
	hasUngatedPop := false
	for _, pop := range d.settings.Topology.Regions[cohort.Region()].Pops {
		view := &d.pops[pop]
		switch {
		case view.Premium || view.Provider == gatedProvider:
		case view.Gate == "":
			hasUngatedPop = true
		case view.isFailing || links[view.Provider].isImpaired(now) || !d.settings.IsPopAllowed(now, cohort, pop):
		case gatedProvider >= 0:
			return false
		default:
			gatedProvider = view.Provider
		}
	}
	return hasUngatedPop
}

// isLeavingUrgently reports whether the session stalls or breaks an override if it stays with its provider.
func (d *Dispatcher) isLeavingUrgently(c *decision) bool {
	report := c.Report
	view := &d.pops[report.Path]
	return view.isFailing || c.isp.links[view.Provider].isImpaired(c.now) || !d.settings.IsPopAllowed(c.now, report.Cohort, report.Path)
}

// SelectManifestKbps returns the top rung for the manifest of a session that starts on pop, and may get to a PoP where
// nothing else limits it. viewerKbps is the mean bitrate that the cap pays for, which matters while the plan is for a
// smaller audience than the session will see.
func (d *Dispatcher) SelectManifestKbps(r *Request, pop topology.PopID, viewerKbps float64) uint32 {
	channel := &d.channels[r.Report.Channel]
	kbps := viewerRatio * (viewerKbps - float64(channel.audioKbps))
	if d.pops[pop].Gate == "" {
		plan := &d.plans[d.getISP(r.Report.Cohort).shard].pops[pop]
		steadyKbps := cmp.Or(plan.figures.GetSteadyKbps(), unlimitedKbps)
		kbps = min(kbps, float64(lease.FindMaxCeiling(r.Lease)), d.parameters.ManifestRatio*float64(steadyKbps))
	}
	return channel.ladder[SelectRung(channel.ladder, uint32(min(max(kbps, 0), float64(d.findTopKbps(r.Report)))), r.Dither)]
}
