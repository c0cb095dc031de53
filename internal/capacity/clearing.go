package capacity

import (
	"math"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/telemetry"
)

const (
	// failureMemory keeps viewers away from a failing PoP for a while after the last of them has left it.
	failureMemory = 8 * clock.Second
	// drainDuration is how long the ceiling stays low after congestion, while buffers refill.
	drainDuration = clock.Second
	// minCongestedUtilization is the load below which slow downloads show slow viewers, not a congested PoP.
	minCongestedUtilization = 0.02
	// fillSeconds is the time in which planned moves may fill a PoP's spare capacity.
	fillSeconds = 10
	// A level rises by at most arrivalRisePerSecond while the shards ask to add minSmoothedArrivalShare of the PoP's
	// viewers per second.
	arrivalRisePerSecond    = 0.008
	minSmoothedArrivalShare = 0.002
	// While the bids cover less than minCoveredShare of the observed sessions, up to uncoveredMargin more are planned for.
	minCoveredShare = 0.95
	uncoveredMargin = 0.02
	// loadTolerance is the ratio of load to the players' bitrates that refills and abandoned requests explain.
	loadTolerance = 1.15
)

// outcome is the result of one clearing.
type outcome struct {
	state message.PopState
	// levelKbps is the ceiling at which the forecast demand fits, or 0 for any.
	levelKbps, pressure, arrivalLimit float64
}

// update clears the market unless the last clearing is recent.
func (m *Market) update(now clock.Millis) {
	if now-m.updatedAt < updateInterval {
		return
	}
	elapsed := min(now-m.updatedAt, clock.Second)
	m.updatedAt = now
	oldestMs := m.expire(now)
	observed := m.mergeObservations()
	m.demand.merge(m.ladder, m.bids)
	m.outcome.state = m.diagnose(now, elapsed, observed)
	var ceilingKbps float64
	if len(m.reports) > 0 && m.parameters.MaxUtilization > 0 {
		m.adjustReserve(elapsed)
		ceilingKbps = m.clearCapacity(now, elapsed, observed)
	} else {
		m.outcome = outcome{state: m.outcome.state}
	}
	m.signal = &message.PopSignal{OldestMs: oldestMs, State: m.outcome.state, CeilingKbps: uint32(math.Ceil(ceilingKbps)), HasViewers: observed.ViewerCount > 0}
}

// diagnose returns the PoP's state, and adapts the capacity limit to it.
func (m *Market) diagnose(now, elapsed clock.Millis, observed *message.PopObservation) message.PopState {
	state, _ := telemetry.DiagnosePop(observed)
	if state == message.PopState_POP_STATE_FAILING {
		m.failingAt = now
	}
	if now-m.failingAt <= failureMemory {
		return message.PopState_POP_STATE_FAILING
	}
	if len(m.reports) == 0 {
		return message.PopState_POP_STATE_UNREPORTED
	}
	latest := m.reports[len(m.reports)-1]
	loadKbps, reportedKbps := float64(latest.LoadKbps), float64(latest.CapacityKbps)
	if state == message.PopState_POP_STATE_HEALTHY || loadKbps < minCongestedUtilization*reportedKbps {
		m.limit.grow(elapsed.Seconds(), m.parameters.ProbeSeconds, loadKbps, reportedKbps)
		return message.PopState_POP_STATE_HEALTHY
	}
	m.congestedAt = now
	if m.parameters.CongestedGoodput > 0 {
		m.limit.cut(now, loadKbps/m.parameters.CongestedGoodput, reportedKbps)
	}
	return state
}

// clearCapacity sets the level, the pressure and the arrival limit, and returns the signal's ceiling or 0.
func (m *Market) clearCapacity(now, elapsed clock.Millis, observed *message.PopObservation) float64 {
	p, d, result := m.parameters, &m.demand, &m.outcome
	latest := m.reports[len(m.reports)-1]
	capacityKbps, backgroundKbps := m.limit.apply(float64(latest.CapacityKbps)), m.estimateBackground(observed)
	utilization := max(p.MaxUtilization-p.BurstMargin*math.Sqrt(1e6/max(capacityKbps, 1)), p.DrainUtilization)
	usableKbps := max((utilization-m.headroom.reserveShare)*capacityKbps-backgroundKbps, 1)
	viewerCount := max(d.viewerCount, float64(observed.ViewerCount), 1)
	// Sessions that no bid covers mean that telemetry is fading. Their ceilings will freeze, and must leave room for joiners.
	viewerCount += min(max(minCoveredShare*viewerCount-d.viewerCount, 0), uncoveredMargin*viewerCount)
	if d.hasBids() {
		meanKbps := m.ladder.Interpolate(d.meanKbps, d.budgetCeilingKbps)
		levelKbps := d.findLevel(usableKbps / viewerCount)
		if result.levelKbps > 0 && d.arrivalsPerSecond > minSmoothedArrivalShare*viewerCount {
			// The lowest advert of a window bounds its arrivals, so a short rise of the load would block them.
			levelKbps = min(levelKbps, result.levelKbps*(1+arrivalRisePerSecond*elapsed.Seconds()))
		}
		result.levelKbps, result.pressure = levelKbps, viewerCount*meanKbps/usableKbps
		result.arrivalLimit = p.ArrivalGain*min(viewerCount, usableKbps/float64(m.ladder[0])) + max(usableKbps/meanKbps-viewerCount, 0)/fillSeconds
	}
	ceilingKbps := result.levelKbps
	if now-m.congestedAt <= drainDuration {
		ceilingKbps = lowerLevel(ceilingKbps, d.findLevel((p.DrainUtilization*capacityKbps-backgroundKbps)/viewerCount))
	}
	return lowerLevel(ceilingKbps, m.selectHeadroomCeiling(now, observed, capacityKbps, usableKbps))
}

// lowerLevel returns the lower of two levels, of which 0 means unlimited.
func lowerLevel(a, b float64) float64 {
	if a == 0 || b == 0 {
		return a + b
	}
	return min(a, b)
}

// estimateBackground returns the load in kbit/s that the observed sessions do not explain, such as other tenants'.
func (m *Market) estimateBackground(observed *message.PopObservation) float64 {
	viewerCount := max(float64(observed.ViewerCount), m.demand.viewerCount)
	if viewerCount > 0 && observed.MeanKbps == 0 {
		return 0
	}
	lowestLoadKbps := m.reports[0].LoadKbps
	for _, report := range m.reports {
		lowestLoadKbps = min(lowestLoadKbps, report.LoadKbps)
	}
	explainedKbps := viewerCount * float64(observed.MeanKbps)
	// The tolerance fades out as the excess grows, so that a large background counts in full.
	return max(min(float64(lowestLoadKbps)-explainedKbps, 2*(float64(lowestLoadKbps)-loadTolerance*explainedKbps)), 0)
}
