package planner

import (
	"math"
	"slices"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// banditMemory is how long the rewards of one plan are discounted before they are dropped. With the length of a
// summary's own window, it stays within the freshness promise.
const banditMemory = 3 * clock.Second

// stallCost is the QoE that a stalled viewer loses per second.
const stallCost = 30

// arm is the discounted reward of one path.
type arm struct{ viewers, reward float64 }

type banditRound struct {
	plannedAt, oldestAt clock.Millis
	// arms has a row for each cohort and a column for each path.
	arms []arm
}

// bandit chooses paths by discounted UCB per cohort, as in Pytheas, in place of congestion prices. A small cohort borrows
// the rewards of its ISP and shard as a prior. Its target bitrates are those of the feedback rule.
type bandit struct {
	feedback *reactive
	rounds   []banditRound
	// cohortArms, ispArms and shardArms have a column for each path.
	cohortArms, ispArms, shardArms []arm
}

func newBandit(s *shardState) *bandit {
	return &bandit{
		feedback: newReactive(s), cohortArms: make([]arm, len(s.cells)),
		ispArms: make([]arm, s.ispCount*len(s.paths)), shardArms: make([]arm, len(s.paths)),
	}
}

// computeRewards returns each cell's QoE relative to the mean of its cohort's device class.
func computeRewards(s *shardState, arms []arm) {
	devices := make([]arm, s.deviceCount)
	throughputs := make([]arm, s.deviceCount)
	for index := range s.cells {
		throughputs[index/len(s.paths)%s.deviceCount].add(measureLogThroughput(&s.cells[index]), 1)
	}
	for index, cell := range s.cells {
		arms[index] = arm{}
		if cell.BitrateViewers == 0 {
			continue
		}
		reward := math.Log(float64(cell.BitrateKbps/cell.BitrateViewers)) -
			(stallCost*float64(cell.StalledViewers)+s.parameters.ErrorCost*float64(cell.ErrorViewers))/float64(cell.Viewers)
		if cell.BufferViewers > 0 {
			reward += s.parameters.BufferReward * (min(float64(cell.BufferSeconds/cell.BufferViewers)/s.topology.GetMainChannel().Player.MaxBuffer.Seconds(), 1) - 1)
		}
		if throughput := measureLogThroughput(&cell); throughput.viewers > 0 {
			reward += s.parameters.ThroughputReward * (throughput.estimate(0, 0) - throughputs[index/len(s.paths)%s.deviceCount].estimate(0, 0))
		}
		arms[index] = arm{float64(cell.Viewers), float64(cell.Viewers) * reward}
		devices[index/len(s.paths)%s.deviceCount].add(arms[index], 1)
	}
	for index := range arms {
		if device := devices[index/len(s.paths)%s.deviceCount]; arms[index].viewers > 0 {
			arms[index].reward -= arms[index].viewers * device.reward / device.viewers
		}
	}
}

// measureLogThroughput returns ln(download rate) as the reward of the cell's viewers, or no viewers if none reported one.
func measureLogThroughput(cell *telemetry.Totals) arm {
	if cell.DownloadSeconds == 0 || cell.SegmentKilobits == 0 {
		return arm{}
	}
	return arm{float64(cell.Viewers), float64(cell.Viewers) * math.Log(float64(cell.SegmentKilobits/cell.DownloadSeconds))}
}

func (a *arm) add(other arm, weight float64) {
	a.viewers += weight * other.viewers
	a.reward += weight * other.reward
}

func (a *arm) estimate(prior, priorViewers float64) float64 {
	return (a.reward + priorViewers*prior) / (a.viewers + priorViewers)
}

func (b *bandit) planPops(s *shardState) clock.Millis {
	b.feedback.planPops(s)
	for index := range s.paths {
		plan := &s.paths[index].plan
		*plan = popPlan{targetKbps: plan.targetKbps}
	}
	var arms []arm
	b.rounds = slices.DeleteFunc(b.rounds, func(round banditRound) bool {
		isExpired := s.Now-round.plannedAt > banditMemory || s.Now-round.oldestAt > telemetry.MaxWindow+banditMemory
		if isExpired {
			arms = round.arms
		}
		return isExpired
	})
	if arms == nil {
		arms = make([]arm, len(s.cells))
	}
	computeRewards(s, arms)
	if s.Summary.OldestMs != 0 {
		b.rounds = append(b.rounds, banditRound{s.Now, clock.Millis(s.Summary.OldestMs), arms})
	}
	return b.sumRounds(s)
}

// sumRounds discounts the retained rewards, and returns the time of the oldest measurement among them.
func (b *bandit) sumRounds(s *shardState) clock.Millis {
	clear(b.cohortArms)
	clear(b.ispArms)
	clear(b.shardArms)
	var oldestAt clock.Millis
	var totalWeight float64
	for _, round := range b.rounds {
		totalWeight += math.Pow(s.parameters.Discount, (s.Now - round.plannedAt).Seconds())
		if oldestAt == 0 || round.oldestAt < oldestAt {
			oldestAt = round.oldestAt
		}
	}
	for _, round := range b.rounds {
		weight := math.Pow(s.parameters.Discount, (s.Now-round.plannedAt).Seconds()) / totalWeight
		for index, sample := range round.arms {
			if sample.viewers > 0 {
				cohortIndex := index / len(s.paths)
				pathIndex := index % len(s.paths)
				b.cohortArms[index].add(sample, weight)
				getRow(s, b.ispArms, cohortIndex/s.deviceCount)[pathIndex].add(sample, weight)
				b.shardArms[pathIndex].add(sample, weight)
			}
		}
	}
	return oldestAt
}

// addPathCosts sets each path's cost to the distance of its upper confidence bound from the best one.
func (b *bandit) addPathCosts(s *shardState, cohortIndex int, d *draft) {
	parameters := s.parameters
	arms := getRow(s, b.cohortArms, cohortIndex)
	ispArms := getRow(s, b.ispArms, cohortIndex/s.deviceCount)
	logViewers := math.Log(s.viewerCount + 2)
	bestBound := math.Inf(-1)
	for index := range d.options {
		prior := ispArms[index].estimate(b.shardArms[index].estimate(0, telemetry.MinSampleCount), parameters.PriorViewers)
		bonus := parameters.Exploration * math.Sqrt(logViewers/(b.shardArms[index].viewers+1))
		bound := arms[index].estimate(prior, parameters.PriorViewers) + bonus
		d.options[index].cost = -bound
		bestBound = max(bestBound, bound)
	}
	for index := range d.options {
		d.options[index].cost += bestBound
	}
}
