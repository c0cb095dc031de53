package bound

import (
	"slices"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/report"
)

// Cause is one reason for which a run's QoE is below the paced bound.
type Cause int

// The causes. A viewer's loss is the surplus of its best path and ceiling less its actual surplus, at the prices of the
// paced program.
const (
	CauseStalls Cause = iota
	// CauseOnRemote and CauseOnPremium are viewers on such a path while another is better.
	CauseOnRemote
	CauseOnPremium
	// CauseNotOnRemote, CauseNotOnPremium and CauseProvider are viewers on a local standard path while a remote, a
	// premium or another local standard one is better.
	CauseNotOnRemote
	CauseNotOnPremium
	CauseProvider
	CauseLowCeiling
	CauseHighCeiling
	// CauseEstimate is bitrate below what the path and the ceiling allow: joiners, congestion and errors.
	// It is negative just after a change.
	CauseEstimate
	// CauseExtraBytes is bytes beyond the viewers' bitrates: abandoned requests and the buffers of joiners.
	CauseExtraBytes
	CauseUnusedCapacity
	CauseUnspentMoney
	CauseCount
)

// CauseNames is indexed by Cause.
var CauseNames = [CauseCount]string{
	"stalls", "on remote", "on premium", "not on remote", "not on premium", "provider", "low ceiling", "high ceiling",
	"estimate", "extra bytes", "unused capacity", "unspent money",
}

// Losses holds the QoE that each Cause loses.
type Losses [CauseCount]float64

// GapMeter divides the difference between the paced bound and one run by cause. By Lagrangian duality, that difference
// is the sum of the viewers' lost surplus and of the price of each limit's slack. The prices know the future, so a
// lack of foresight appears as unused capacity, premium use and wrong ceilings.
type GapMeter struct {
	*model
	prices []float64
	// scoredSeconds is the viewer time after the warm-up.
	scoredSeconds float64
	// BySecond is indexed by the scenario's second. The money that a window leaves unspent is not in it.
	BySecond []Losses
	// capUses is indexed by row.
	capUses []float64
}

// NewGapMeter returns a meter for one run of the scenario of r.
func (r *Result) NewGapMeter() *GapMeter {
	m := &GapMeter{model: r.paced.model, prices: r.paced.bestPrices, capUses: make([]float64, r.paced.rowCount)}
	for _, b := range m.blocks {
		if !b.isWarmup {
			m.scoredSeconds += b.sumViewerSeconds()
		}
	}
	return m
}

// RecordSecond adds the second of p that has just ended. Call it after every second from time 0.
func (m *GapMeter) RecordSecond(p *plant.Plant) {
	start := time.Duration(len(m.BySecond)) * time.Second
	regionCount := len(m.world.Regions)
	first := slices.IndexFunc(m.blocks, func(b *block) bool { return start < b.end })
	blocks := m.blocks[first : first+regionCount]
	losses := Losses{}
	poolKilobits := make([]float64, len(m.poolByPop))
	for pop, pool := range m.poolByPop {
		poolKilobits[pool] += p.GetLastSecondKilobits(topology.PopID(pop))
	}
	isCounted := make([]bool, len(m.poolByPop))
	for _, b := range blocks {
		for index := range b.routes {
			if r := &b.routes[index]; !isCounted[r.pool] {
				isCounted[r.pool] = true
				m.capUses[b.windowRow] += poolKilobits[r.pool] * r.capUse
				losses[CauseUnusedCapacity] += m.prices[r.capacityRow] * (1/(b.end-b.start).Seconds() - poolKilobits[r.pool]*r.capacityUse)
				losses[CauseExtraBytes] += poolKilobits[r.pool] * b.computePrice(r, m.prices)
			}
		}
	}
	if blocks[0].isWarmup {
		losses = Losses{}
	} else {
		p.VisitViewers(func(v plant.ViewerState) { m.addViewer(&losses, blocks[v.Region], v) })
	}
	for cause := range losses {
		losses[cause] /= m.scoredSeconds
	}
	m.BySecond = append(m.BySecond, losses)
}

func (m *GapMeter) addViewer(losses *Losses, b *block, v plant.ViewerState) {
	position := m.players.locateRate(v.AccessKbps)
	device := v.Cohort % len(m.world.Scenario.Topology.DeviceClasses)
	getOutcomes := func(r *route) []outcome {
		return r.curves[device][min(max(int(position+r.factorPositions[v.Cohort]), 0), len(r.curves[device])-1)]
	}
	best := stallOption
	bestOnPath := stallOption
	var bestRoute, actualRoute *route
	for index := range b.routes {
		r := &b.routes[index]
		candidate := selectOption(getOutcomes(r), b.computePrice(r, m.prices))
		if candidate.surplus > best.surplus {
			best = candidate
			bestRoute = r
		}
		if v.Pop != topology.NoPop && r.pool == m.poolByPop[v.Pop] {
			bestOnPath = candidate
			actualRoute = r
		}
	}
	played := outcome{float64(v.BitrateKbps), m.players.computeUtility(float64(v.BitrateKbps))}
	if v.IsStalled {
		losses[CauseStalls] += best.surplus + report.StallPenalty
		return
	}
	if actualRoute == nil || bestRoute == nil {
		// The viewer plays from its buffer.
		losses[CauseEstimate] += best.surplus - played.utility
		return
	}
	price := b.computePrice(actualRoute, m.prices)
	outcomes := getOutcomes(actualRoute)
	allowed := outcomes[min(m.players.ladder.FindRung(v.CeilingKbps), len(outcomes)-1)]
	ceilingCause := CauseLowCeiling
	if allowed.kbps > bestOnPath.kbps {
		ceilingCause = CauseHighCeiling
	}
	losses[m.classifyPath(v.Region, actualRoute.pool, bestRoute.pool)] += best.surplus - bestOnPath.surplus
	losses[ceilingCause] += bestOnPath.surplus - allowed.computeSurplus(price)
	losses[CauseEstimate] += allowed.computeSurplus(price) - played.computeSurplus(price)
	losses[CauseExtraBytes] -= played.kbps * price
}

func (m *GapMeter) classifyPath(region topology.RegionID, actual, best topology.PopID) Cause {
	switch pops := m.world.Topology.Pops; {
	case pops[actual].Premium:
		return CauseOnPremium
	case pops[actual].Region != region:
		return CauseOnRemote
	case pops[best].Premium:
		return CauseNotOnPremium
	case pops[best].Region != region:
		return CauseNotOnRemote
	default:
		return CauseProvider
	}
}

// SumLosses returns the losses of the whole run.
func (m *GapMeter) SumLosses() Losses {
	var total Losses
	for _, losses := range m.BySecond {
		for cause, loss := range losses {
			total[cause] += loss
		}
	}
	for _, row := range m.windowRows {
		total[CauseUnspentMoney] += m.prices[row] * (1 - m.capUses[row]) / m.scoredSeconds
	}
	return total
}
