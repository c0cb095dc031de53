package capacity

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
)

const (
	// assumedRampShare is a low estimate of the share of its capacity that a PoP admits per admission window.
	assumedRampShare = 0.15
	// minStandbyViewers is the number of viewers that a PoP in standby may always have.
	minStandbyViewers = 6
	// The reserve is a share of the capacity. It grows quickly and shrinks slowly, because a single low advert blocks
	// admission for a whole window.
	reserveGrowthPerSecond = 0.01
	reserveDecayPerSecond  = 0.001
	maxReserveShare        = 0.3
)

// headroomControl holds the decisions that raise a PoP's advertised headroom, which is its spare capacity divided by
// the mean bitrate of its viewers.
type headroomControl struct {
	// reserveShare is the capacity that stays free so that bursts of load leave headroom for joiners.
	reserveShare float64
	// ceilingKbps applies until releaseAt.
	ceilingKbps float64
	releaseAt   clock.Millis
}

func (m *Market) findLowestHeadroom() int64 {
	lowest := m.reports[0].Headroom
	for _, report := range m.reports {
		lowest = min(lowest, report.Headroom)
	}
	return lowest
}

func (m *Market) adjustReserve(elapsed clock.Millis) {
	changePerSecond := -reserveDecayPerSecond
	if float64(m.findLowestHeadroom()) < m.demand.reserveCount {
		changePerSecond = reserveGrowthPerSecond
	}
	m.headroom.reserveShare = min(max(m.headroom.reserveShare+changePerSecond*elapsed.Seconds(), 0), maxReserveShare)
}

// selectHeadroomCeiling returns the ceiling at which the PoP advertises the headroom that the shards bid for, or 0. It
// lags a falling need, because a rise would lower the adverts before the last viewers are in.
func (m *Market) selectHeadroomCeiling(now clock.Millis, observed *message.PopObservation, capacityKbps, usableKbps float64) float64 {
	d, control, viewerCount := &m.demand, &m.headroom, float64(observed.ViewerCount)
	if now >= control.releaseAt {
		control.ceilingKbps = 0
	}
	var neededKbps float64
	if d.standbyCount > 0 && viewerCount <= max(m.parameters.StandbyShare*d.standbyCount, minStandbyViewers) {
		neededKbps = float64(m.ladder[0])
	} else if d.admissionCount > 0 {
		rampKbps := max(float64(m.findLowestHeadroom())*float64(observed.MeanKbps), assumedRampShare*capacityKbps)
		neededKbps = d.findLevel(min(rampKbps/d.admissionCount, usableKbps/(max(viewerCount, d.viewerCount)+d.admissionCount)))
	}
	// A need that is met by a much higher ceiling no longer prolongs the one in force.
	if neededKbps > 0 && (control.ceilingKbps == 0 || neededKbps < 2*control.ceilingKbps) {
		control.ceilingKbps, control.releaseAt = lowerLevel(control.ceilingKbps, neededKbps), now+m.releaseDelay
	}
	return control.ceilingKbps
}
