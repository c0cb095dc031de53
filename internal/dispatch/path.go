package dispatch

import (
	"slices"

	"kiwara.example/steer/internal/lease"
	"kiwara.example/steer/internal/topology"
)

// moveKind is why a session changes path.
type moveKind uint8

const (
	moveNone moveKind = iota
	moveJoin
	// moveRescue prevents a stall.
	moveRescue
	// moveDrain leaves a path that the operator has excluded.
	moveDrain
	// movePlanned executes a lease's departure rate.
	movePlanned
	// moveUpgrade takes a slow session to the preferred provider.
	moveUpgrade
	// moveExplore takes a slow session to another path when no pooled evidence exists.
	moveExplore
	// moveProbe keeps a fallback PoP in standby.
	moveProbe
)

// The penalties rank the paths of a lease for one move. Each outweighs the sum of all lower ones.
const (
	penaltyFallback = 1 << iota
	penaltyStandby
	penaltySameProvider
	penaltyPoorRescue
	penaltyCongested
	penaltyReversal
	penaltyFailing
	penaltyUnusable
)

// candidate is a choice among paths: the lowest penalty wins, then a draw by weight, then the lease's order.
type candidate struct {
	index, penalty int
	totalWeight    uint32
}

// selectPath returns the lease index of the path that the session should move to and has a token for, or -1. It
// records a shortage for the best path if that lacks a token.
func (d *Dispatcher) selectPath(c *decision, kind moveKind) int {
	if kind == moveProbe {
		return d.findProbeTarget(c)
	}
	best := candidate{index: -1, penalty: d.getMaxPenalty(c, kind) + 1}
	bestAvailable, reserve := best, topology.NoPop
	for index, id := range c.Lease.Pops {
		pop := topology.PopID(id)
		penalty := d.ratePath(c, kind, index)
		if penalty > bestAvailable.penalty {
			continue
		}
		d.offerPath(&best, index, penalty, c.Lease.Weights[index])
		if d.tokens.HasToken(pop) {
			d.offerPath(&bestAvailable, index, penalty, c.Lease.Weights[index])
		} else if penalty < penaltyCongested && (reserve == topology.NoPop || d.tokens.GetSpareCount(pop) > d.tokens.GetSpareCount(reserve)) {
			reserve = pop
		}
	}
	if best.index >= 0 {
		pop := topology.PopID(c.Lease.Pops[best.index])
		if d.tokens.HasToken(pop) {
			return best.index
		}
		d.tokens.RecordShortage(pop)
	}
	// The preferred paths may have no headroom left, so an urgent move also asks where there is most.
	if (kind == moveRescue || kind == moveJoin) && reserve != topology.NoPop {
		d.tokens.RecordShortage(reserve)
	}
	return bestAvailable.index
}

func (d *Dispatcher) offerPath(choice *candidate, index, penalty int, weight uint32) {
	switch {
	case penalty < choice.penalty:
		*choice = candidate{index, penalty, weight}
	case penalty == choice.penalty && choice.index >= 0 && weight > 0:
		if choice.totalWeight += weight; d.drawUniform()*float32(choice.totalWeight) < float32(weight) {
			choice.index = index
		}
	}
}

// getMaxPenalty returns the highest penalty of a path that is still better than staying.
func (d *Dispatcher) getMaxPenalty(c *decision, kind moveKind) int {
	switch {
	case kind == moveJoin:
		return penaltyUnusable - 1
	case kind == moveRescue && d.isStranded(c):
		return penaltyFailing - 1
	case kind == moveRescue || kind == moveDrain || kind == moveExplore:
		return penaltyCongested - 1
	default:
		return 0
	}
}

// isStranded reports whether the current path delivers nothing to the session.
func (d *Dispatcher) isStranded(c *decision) bool {
	return d.isPredictive && (d.pops[c.Report.Path].isFailing() || c.forecast.rateKbps == minRateKbps) || c.session.errorCount >= 2 && c.Report.BufferMs == 0
}

func (c *decision) isStandby(pop topology.PopID) bool {
	return slices.Contains(c.Lease.Tactics.GetStandbyPops(), uint32(pop))
}

// isImpaired reports whether the lease marks the cohort's peering with the provider of pop as impaired.
func (d *Dispatcher) isImpaired(c *decision, pop topology.PopID) bool {
	return lease.GetProviderRate(c.Lease, d.settings.Topology.Pops[pop].Provider) <= lease.ImpairedRate
}

// isPoorRescueTarget reports whether the cohort's peering with target is impaired, or target is a premium PoP while
// nothing blames the current path. Any move abandons the request, and full PoPs are slow to take a session back.
func (d *Dispatcher) isPoorRescueTarget(c *decision, target topology.PopID) bool {
	return d.isImpaired(c, target) ||
		d.settings.Topology.Pops[target].Premium && d.pops[c.Report.Path].isHealthy() && c.session.errorCount == 0 && !d.isImpaired(c, c.Report.Path)
}

// ratePath returns the sum of the penalties of the lease's path at index.
func (d *Dispatcher) ratePath(c *decision, kind moveKind, index int) int {
	s, report, pops := c.session, c.Report, d.settings.Topology.Pops
	pop := topology.PopID(c.Lease.Pops[index])
	if pop == report.Path || int(pop) >= len(pops) || !d.settings.IsPopAllowed(c.now, report.Cohort, pop) {
		return penaltyUnusable
	}
	isJoiner := report.Path == topology.NoPop
	if pops[pop].Premium && !c.Fresh && (isJoiner || !pops[report.Path].Premium) ||
		kind == moveUpgrade && (!isUpgradeTarget(c, &pops[pop]) || pops[pop].Provider != c.upgradeProvider) {
		return penaltyUnusable
	}
	penalty := 0
	if c.Lease.Weights[index] == 0 {
		penalty += penaltyFallback
		if !pops[pop].Premium && c.isStandby(pop) {
			penalty += penaltyStandby
		}
	}
	if (kind == moveRescue || kind == moveExplore) && pops[pop].Provider == pops[report.Path].Provider {
		penalty += penaltySameProvider
	}
	if kind == moveRescue && d.isPredictive && d.isPoorRescueTarget(c, pop) {
		penalty += penaltyPoorRescue
	}
	// An override may leave the previous path as the only allowed one.
	if kind != moveDrain && s.flags&hasPreviousPop != 0 && pop == s.previousPop && s.movedAt.getAge(c.now) < reversalDwell {
		penalty += penaltyReversal
	}
	if view := &d.pops[pop]; d.isPredictive && view.isFailing() {
		penalty += penaltyFailing
	} else if d.isPredictive && !view.isHealthy() {
		penalty += penaltyCongested
	}
	return penalty
}
