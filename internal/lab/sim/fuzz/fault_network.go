package fuzz

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/runtime/clock"
)

// injectLinkFault applies a drawn fault between the targets and all others, one role, or a random half.
func injectLinkFault(draw func(generator) (cluster.LinkFault, string)) injectFunc {
	return func(r *run, g generator, targets []*cluster.Process) (string, func()) {
		peers := r.cluster.ListProcesses()
		switch g.IntN(4) {
		case 0:
			peers = r.cluster.ListProcesses(selectOne(g, config.Roles...))
		case 1:
			peers = r.cluster.ListProcesses(targets[0].Role, selectOne(g, config.Roles...))
		case 2:
			peers = slices.DeleteFunc(peers, func(*cluster.Process) bool { return g.drawChance(0.5) })
		}
		peers = slices.DeleteFunc(peers, func(p *cluster.Process) bool { return slices.Contains(targets, p) })
		fault, detail := draw(g)
		direction := "to"
		fault.From = targets
		fault.To = peers
		if fault.IsSymmetric {
			direction = "with"
		} else if g.drawChance(0.5) {
			fault.From = peers
			fault.To = targets
			direction = "from"
		}
		return fmt.Sprintf("%s %v%s", direction, peers, detail), r.cluster.AddLinkFault(fault)
	}
}

func drawTwoWayPartition(generator) (cluster.LinkFault, string) {
	return cluster.LinkFault{LossRate: 1, IsSymmetric: true}, ""
}

func drawOneWayPartition(generator) (cluster.LinkFault, string) {
	return cluster.LinkFault{LossRate: 1}, ""
}

func drawFlapping(g generator) (cluster.LinkFault, string) {
	period := g.drawLogTime(100, 4*clock.Second)
	return cluster.LinkFault{LossRate: 1, IsSymmetric: g.drawChance(0.7), FlapPeriod: period}, fmt.Sprintf(", every %d ms", period)
}

func drawDelay(g generator) (cluster.LinkFault, string) {
	delay := g.drawLogTime(50, 20*clock.Second)
	return cluster.LinkFault{Delay: delay, IsSymmetric: g.drawChance(0.3)}, fmt.Sprintf(", by %d ms", delay)
}

func drawLoss(g generator) (cluster.LinkFault, string) {
	rate := g.drawUniform(0.05, 0.9)
	return cluster.LinkFault{LossRate: rate, IsSymmetric: g.drawChance(0.7)}, fmt.Sprintf(", at rate %g", rate)
}

func drawDuplication(g generator) (cluster.LinkFault, string) {
	delay := g.drawLogTime(50, 20*clock.Second)
	return cluster.LinkFault{DuplicateRate: g.drawUniform(0.2, 1), DuplicateDelay: delay, IsSymmetric: true}, fmt.Sprintf(", up to %d ms later", delay)
}

func drawReordering(g generator) (cluster.LinkFault, string) {
	jitter := g.drawLogTime(100, 5*clock.Second)
	return cluster.LinkFault{Jitter: jitter, IsSymmetric: g.drawChance(0.5)}, fmt.Sprintf(", within %d ms", jitter)
}

// injectSlowFailover delays what a replicated role sends to some edges, and then deposes the next leader that sends
// one of them a decision. Its successor's decisions can thus reach other edges first.
func injectSlowFailover(r *run, g generator, targets []*cluster.Process) (string, func()) {
	c := r.cluster
	replicas := r.cluster.ListProcesses(targets[0].Role)
	edges := r.cluster.ListProcesses(config.RoleEdge)
	edges = edges[g.IntN(len(edges)):]
	delay := selectOne(g, g.drawTime(400, clock.Second), g.drawTime(clock.Second, 5*clock.Second))
	s := &faultSequence{cluster: c, undos: []func(){c.AddLinkFault(cluster.LinkFault{From: replicas, To: edges, Delay: delay})}}
	depose := selectOne(g, (*cluster.Process).Kill, (*cluster.Process).Pause, func(p *cluster.Process) func() {
		return c.Partition([]*cluster.Process{p}, replicas)
	})
	c.AddInterceptor(func(m *cluster.Message) {
		isDecision := TriggerBatch.matches(m.Payload) || TriggerCredit.matches(m.Payload)
		if !s.hasEnded && len(s.undos) == 1 && isDecision && slices.Contains(replicas, m.From) {
			s.undos = append(s.undos, depose(m.From))
		}
	})
	return fmt.Sprintf("to %v, by %d ms", edges, delay), s.end
}
