package dispatch

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// toleratedRequestCount is the number of join requests in one second that shows an edge no surge.
const toleratedRequestCount = 4

// surge predicts the joins of a region, and divides its headroom among them. An arrival counts at its ceiling for a
// whole admission window, so the first joiners would otherwise use up the kbit/s that could admit all at a low rung.
type surge struct {
	// requestCount is a decaying count of the edge's requests to join or resume, which sums about one second.
	requestCount int64
	// spareKbps sums the headroom of the standard PoPs that limit bitrates, and spareCount that of the others.
	spareKbps, spareCount float32
	// edgeViewerCount of the region's viewerCount sessions use this edge.
	edgeViewerCount, viewerCount float32
}

// startSlot precedes the calls of addHeadroom in each slot.
func (s *surge) startSlot() {
	*s = surge{requestCount: s.requestCount * int64(clock.Second-slotLength) / int64(clock.Second)}
}

// addHeadroom adds pop to the sums of its region.
func (d *Dispatcher) addHeadroom(pop topology.PopID) {
	view := &d.pops[pop]
	s := &d.regions[view.Region].surge
	s.edgeViewerCount += float32(telemetry.CountViewers(view.observation.GetAudience()))
	s.viewerCount += view.countViewers()
	switch spareKbps := d.tokens.GetSpareKbps(pop); {
	case view.Premium || view.isFailing:
	case spareKbps >= 0:
		s.spareKbps += float32(spareKbps)
	default:
		s.spareCount += float32(d.tokens.GetSpareCount(pop))
	}
}

// computeJoinKbps returns the ceiling at which the headroom admits all joiners if their rate lasts for a window.
func (s *surge) computeJoinKbps() uint32 {
	joinsPerSecond := float32(s.requestCount-toleratedRequestCount) * (s.viewerCount + 1) / (s.edgeViewerCount + 1)
	competitorCount := joinsPerSecond*float32(telemetry.AdmissionWindow.Seconds()) - s.spareCount
	if competitorCount <= 0 {
		return unlimitedKbps
	}
	return convertToKbps(s.spareKbps / competitorCount)
}
