package dispatch

import (
	"math"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/lease"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/topology"
)

const (
	// upgradeDwell is how long a slow session stays on a path that it took for its speed.
	upgradeDwell = 5 * clock.Minute
	// remoteRate is the assumed download rate on a PoP of another region, relative to a local one.
	remoteRate = 0.74
	// minFastestRate is the rate, relative to the fastest provider, from which a provider counts as equally fast.
	minFastestRate = 0.9
	// slowReportCount is the number of consecutive slow reports after which a session tries a faster path.
	slowReportCount = 3
)

// selectMoveOfSlowSession handles a session whose bitrate is limited by its download rate. It tries the local provider
// on which it gains most or, if the PoP has too few sessions for pooled evidence, any other path.
func (d *Dispatcher) selectMoveOfSlowSession(c *decision, dwell clock.Millis) moveKind {
	s, view := c.session, &d.pops[c.Report.Path]
	ceilingKbps := float32(min(c.Lease.CeilingsKbps[c.pathIndex], d.ladder[d.topRungs[c.Report.Cohort.Device()]]))
	reachKbps := player.SafetyFactor * c.forecast.rateKbps
	if reachKbps >= ceilingKbps {
		s.slowCount = 0
		return moveNone
	}
	s.slowCount = min(s.slowCount+1, slowReportCount)
	if s.slowCount < slowReportCount {
		return moveNone
	}
	if !view.isDiagnosed && c.Lease.Explanation.GetViewerCount() < diagnosisSampleCount && len(c.Lease.Tactics.GetStandbyPops()) == 0 {
		if 2*reachKbps < ceilingKbps && (s.flags&isUpgraded == 0 || dwell > reversalDwell) {
			return moveExplore
		}
		return moveNone
	}
	if s.flags&isUpgraded != 0 && dwell < upgradeDwell || !view.isHealthy() || !d.selectUpgradeProvider(c, reachKbps) {
		return moveNone
	}
	return moveUpgrade
}

// selectUpgradeProvider sets c.upgradeProvider, and reports whether a move to it gains at least UpgradeGain.
func (d *Dispatcher) selectUpgradeProvider(c *decision, reachKbps float32) bool {
	pops, currentRate := d.settings.Topology.Pops, d.getPathRate(c, c.Report.Path)
	if currentRate >= 1 {
		return false
	}
	currentSurplus := d.computeSurplus(c, c.pathIndex, reachKbps)
	bestGain, isFound := float32(d.parameters.UpgradeGain), false
	for index, id := range c.Lease.Pops {
		if int(id) >= len(pops) || !isUpgradeTarget(c, &pops[id]) || c.Lease.Weights[index] == 0 {
			continue
		}
		if rate := d.getPathRate(c, topology.PopID(id)); rate > currentRate {
			if gain := d.computeSurplus(c, index, reachKbps*rate/currentRate) - currentSurplus; gain > bestGain {
				bestGain, isFound, c.upgradeProvider = gain, true, pops[id].Provider
			}
		}
	}
	return isFound
}

func isUpgradeTarget(c *decision, pop *topology.Pop) bool {
	return pop.Region == c.Report.Cohort.Region() && !pop.Premium
}

// getPathRate returns the cohort's download rate on pop, relative to a local PoP of its fastest provider.
func (d *Dispatcher) getPathRate(c *decision, id topology.PopID) float32 {
	pop := &d.settings.Topology.Pops[id]
	rate := lease.GetProviderRate(c.Lease, pop.Provider)
	if pop.Region != c.Report.Cohort.Region() {
		return remoteRate * rate
	}
	return rate
}

// computeSurplus returns the QoE less the price of the bitrate for a session that reaches reachKbps on the lease's
// path at index. The price is the reciprocal of the path's ceiling.
func (d *Dispatcher) computeSurplus(c *decision, index int, reachKbps float32) float32 {
	levelKbps := c.Lease.CeilingsKbps[index]
	if signalKbps := d.pops[c.Lease.Pops[index]].ceilingKbps; signalKbps != 0 {
		levelKbps = min(levelKbps, signalKbps)
	}
	kbps := min(reachKbps, float32(min(levelKbps, d.ladder[d.topRungs[c.Report.Cohort.Device()]])))
	return float32(math.Log(float64(kbps))) - kbps/float32(levelKbps)
}

// isOnFastestProvider reports whether the session has been moved to a path for its speed, and still needs it. A planned
// move would free little capacity and cost it more than the cohort's mean. A standby PoP must be emptied regardless.
func (d *Dispatcher) isOnFastestProvider(c *decision) bool {
	return c.session.flags&isUpgraded != 0 && c.session.slowCount > 0 && d.getPathRate(c, c.Report.Path) >= minFastestRate &&
		!c.isStandby(c.Report.Path)
}
