package status

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/config/topology"
)

// congestedTargetRatio is the ratio to its moving average under which the median PoP's target bitrate shows congestion.
const congestedTargetRatio = 0.85

// congestionDetector recognizes congestion of the whole service. A run of large segments raises the demand on all
// providers at once, so the target bitrate falls at most PoPs. Requests then become overdue and downloads slow without a fault.
type congestionDetector struct {
	averageTargetKbps float64
	isCongested       bool
}

// recordTargets takes the target bitrates of one second.
func (c *congestionDetector) recordTargets(t *topology.Topology, pops []Pop) {
	var topKbps float64
	for _, channel := range t.Channels {
		topKbps = max(topKbps, float64(slices.Max(channel.Ladder)))
	}
	targets := make([]float64, len(pops))
	for index := range pops {
		// TargetKbps is 0 if all demand fits.
		targets[index] = cmp.Or(pops[index].TargetKbps, topKbps)
	}
	slices.Sort(targets)
	medianKbps := targets[len(targets)/2]
	c.averageTargetKbps = cmp.Or(c.averageTargetKbps, medianKbps)
	c.averageTargetKbps += audienceGain * (medianKbps - c.averageTargetKbps)
	c.isCongested = medianKbps < congestedTargetRatio*c.averageTargetKbps
}
