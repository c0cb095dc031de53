package dispatch

import (
	"cmp"
	"math"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// journal/manifest-tops.md and journal/unseen-load.md have the choice of these values.
const (
	// The players that only a manifest limits take manifestSpendShare of their money, and manifestCapacityShare of their capacity. The
	// rest is for a surge or an outage, in which nothing lowers their bitrate.
	manifestSpendShare    = 0.9
	manifestCapacityShare = 0.85
	// unannouncedGrowth is the factor by which the audience of a region without expected_viewers is assumed to grow.
	unannouncedGrowth = 2
)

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
	isOverloaded := view.Gate == "" && view.signal.GetState() == message.PopState_POP_STATE_CONGESTED
	return view.isFailing || isOverloaded || c.isp.links[view.Provider].isImpaired(c.now) || !d.settings.IsPopAllowed(c.now, report.Cohort, report.Path)
}

// SelectManifestKbps returns the top rung for the manifest of a session that starts on pop, and may get to a PoP where
// nothing else limits it. viewerKbps is the mean billed bitrate that the cap pays for.
func (d *Dispatcher) SelectManifestKbps(r *Request, pop topology.PopID, viewerKbps float64) uint32 {
	channel, view := &d.channels[r.Report.Channel], &d.pops[pop]
	meanKbps, maxKbps := manifestSpendShare*viewerKbps, d.findTopKbps(r.Report)
	if view.Gate == "" {
		meanKbps = min(meanKbps, manifestCapacityShare*d.computeViewerCapacity(r.Report.Cohort.Region()))
		maxKbps = min(maxKbps, lease.FindMaxCeiling(r.Lease))
		figures := d.plans[d.getISP(r.Report.Cohort).shard].pops[pop].figures
		if view.signal.GetState() == message.PopState_POP_STATE_CONGESTED && figures.GetSteadyKbps() > 0 {
			maxKbps = min(maxKbps, uint32(d.parameters.ManifestRatio*float64(figures.SteadyKbps)))
		}
	}
	encoding := &d.settings.Topology.Channels[r.Report.Channel].Encoding
	topKbps := channel.findTopKbps(float32(meanKbps/(1+encoding.OverheadRatio)) - channel.audioKbps)
	return channel.ladder[SelectRung(channel.ladder, min(topKbps, maxKbps), r.Dither)]
}

// computeViewerCapacity returns the kbit/s that the working standard PoPs of region have for each viewer of its peak audience, or
// unlimitedKbps if that is unknown.
func (d *Dispatcher) computeViewerCapacity(region topology.RegionID) float64 {
	t := d.settings.Topology
	var capacityKbps, viewerCount float64
	for _, pop := range t.Regions[region].Pops {
		if view := &d.pops[pop]; view.Region == region {
			viewerCount += float64(view.countViewers())
			if !view.Premium && !view.isFailing {
				capacityKbps += float64(cmp.Or(view.signal.GetCapacityKbps(), math.MaxFloat32))
			}
		}
	}
	peakCount := max(1, viewerCount, cmp.Or(float64(t.Deployment.Regions[region].ExpectedViewers), unannouncedGrowth*viewerCount))
	return min(cmp.Or(capacityKbps/peakCount, unlimitedKbps), unlimitedKbps)
}
