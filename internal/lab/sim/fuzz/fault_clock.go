package fuzz

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// addRandomPeers returns targets and some of the other processes.
func (r *run) addRandomPeers(g generator, targets []*cluster.Process) []*cluster.Process {
	share := selectOne(g, 0.15, 0.5, 0.8)
	return slices.DeleteFunc(r.cluster.ListProcesses(), func(p *cluster.Process) bool { return !g.drawChance(share) && !slices.Contains(targets, p) })
}

func injectSharedClockError(r *run, g generator, targets []*cluster.Process) (string, func()) {
	sharing := r.addRandomPeers(g, targets)
	offset := selectOne[clock.Millis](g, 1, -1) * g.drawLogTime(100, 30*clock.Second)
	return fmt.Sprintf("among %v, by %d ms", sharing, offset), cluster.InjectEach(sharing, cluster.BuildRestartWithOffset(offset))
}

// withholdMeasurements makes the players report nothing but their state.
func (r *run) withholdMeasurements() (undo func()) {
	return r.changeRequests(func(exchange *engine.Exchange) {
		for index := range exchange.Reports {
			exchange.Reports[index].Flags &= player.Starting | player.Leaving | player.NoBucket
			exchange.Reports[index].ErrorCount = 0
		}
	})
}

// injectSlowClockAfterOutage lets the ceilings of cohorts without telemetry expire. The edges and some peers then start
// with a clock on which they have not.
func injectSlowClockAfterOutage(r *run, g generator, _ []*cluster.Process) (string, func()) {
	s := &faultSequence{cluster: r.cluster}
	edges := r.cluster.ListProcesses(config.RoleEdge)
	outageStart := g.drawTime(6*clock.Second, 12*clock.Second)
	outageDuration := g.drawTime(9*clock.Second, 13*clock.Second)
	sharing := r.addRandomPeers(g, edges)
	offset := -g.drawTime(2*clock.Second, outageDuration)
	s.addStep(0, 0, r.withholdMeasurements)
	s.addStepForEach(outageStart, outageDuration, edges, (*cluster.Process).Kill)
	s.addStepForEach(outageStart+outageDuration, 0, sharing, cluster.BuildRestartWithOffset(offset))
	return fmt.Sprintf("among %v, by %d ms after %d ms", sharing, offset, outageStart+outageDuration), s.end
}

// injectLateReportsAfterFastClock makes players echo a fast clock to another edge. Their last reports with measurements
// are delayed by about that clock's error, so that they look fresh.
func injectLateReportsAfterFastClock(r *run, g generator, targets []*cluster.Process) (string, func()) {
	const interval = 2500
	s := &faultSequence{cluster: r.cluster}
	offset := g.drawTime(3*clock.Second, 18*clock.Second)
	delay := offset + g.drawTime(0, 3*clock.Second)
	fast := targets[:1]
	others := slices.DeleteFunc(r.cluster.ListProcesses(config.RoleEdge), func(p *cluster.Process) bool { return p == fast[0] })
	s.addStepForEach(0, interval, fast, cluster.BuildRestartWithOffset(offset))
	s.addStep(0, interval, func() func() { return r.refuseRequests(g, others, 1) })
	s.addStepForEach(interval, 0, fast, (*cluster.Process).Kill)
	s.addStep(interval, interval, func() func() {
		return r.changeRequests(func(exchange *engine.Exchange) {
			if exchange.Process != fast[0] {
				exchange.RequestDelay += min(delay, r.plan.HealedAt-exchange.SentAt)
			}
		})
	})
	s.addStep(2*interval, delay-interval, func() func() { return r.refuseRequests(g, others, 1) })
	s.addStep(2*interval, 0, r.withholdMeasurements)
	return fmt.Sprintf("of which %s is ahead by %d ms, with a delay of %d ms", fast[0], offset, delay), s.end
}
