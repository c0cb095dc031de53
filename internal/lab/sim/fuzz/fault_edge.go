package fuzz

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// changeRequests applies change to each batch of player reports that is sent.
func (r *run) changeRequests(change func(*engine.Exchange)) (undo func()) {
	isActive := true
	r.simulation.OnRequest = append(r.simulation.OnRequest, func(exchange *engine.Exchange) {
		if isActive {
			change(exchange)
		}
	})
	return func() { isActive = false }
}

func injectIsolatedRestarts(r *run, g generator, targets []*cluster.Process) (string, func()) {
	return r.restartIsolatedEdge(g, targets, g.drawTime(5*clock.Second, 9*clock.Second))
}

// injectSlowIsolatedRestarts lets each incarnation outlast its wait for its predecessor's sessions.
func injectSlowIsolatedRestarts(r *run, g generator, targets []*cluster.Process) (string, func()) {
	return r.restartIsolatedEdge(g, targets, g.drawTime(10*clock.Second, 14*clock.Second))
}

// restartIsolatedEdge restarts an edge once per period while it reaches neither the ledger nor its peers, which adopt
// the sessions that it has admitted.
func (r *run) restartIsolatedEdge(g generator, targets []*cluster.Process, period clock.Millis) (string, func()) {
	c := r.cluster
	s := &faultSequence{cluster: r.cluster}
	isolated := c.ListProcesses(config.RoleEdge)
	if g.drawChance(0.25) {
		isolated = targets[:1]
	}
	for _, edge := range isolated {
		s.addStep(0, 0, func() func() {
			return c.Partition([]*cluster.Process{edge}, c.ListProcesses(config.RoleEdge, config.RoleLedger))
		})
	}
	if g.drawChance(0.7) {
		// An isolated peer that restarts has lost its credit for the sessions that it adopts.
		s.addStepForEach(0, cluster.Quantum, isolated, (*cluster.Process).Kill)
	}
	for delay := clock.Millis(0); c.Now()+delay < r.plan.HealedAt; delay += period {
		s.addStepForEach(delay, g.drawTime(20, 2500), targets[:1], (*cluster.Process).Kill)
	}
	return fmt.Sprintf("of which %s restarts every %d ms, with %v cut off", targets[0], period, isolated), s.end
}

// refuseRequests makes the players' requests to edges fail with probability, although the edges keep running.
func (r *run) refuseRequests(g generator, edges []*cluster.Process, probability float64) (undo func()) {
	return r.changeRequests(func(exchange *engine.Exchange) {
		if slices.Contains(edges, exchange.Process) && g.drawChance(probability) {
			exchange.Refuse()
		}
	})
}

func injectUnreachableEdge(r *run, g generator, targets []*cluster.Process) (string, func()) {
	probability := selectOne(g, 1, 1, 0.7)
	return fmt.Sprintf("at rate %g", probability), r.refuseRequests(g, targets, probability)
}

// injectTokenRequestLoss delivers so few of the targets' token requests that each grant expires before its use is reported.
func injectTokenRequestLoss(r *run, g generator, targets []*cluster.Process) (string, func()) {
	period := g.drawTime(3*clock.Second, 4*clock.Second)
	isActive := true
	r.cluster.AddInterceptor(func(m *cluster.Message) {
		if _, isRequest := m.Payload.(*message.TokenRequests); isRequest && isActive && slices.Contains(targets, m.From) {
			m.IsLost = m.IsLost || m.SentAt%period >= clock.Second/2
		}
	})
	return fmt.Sprintf("but for 500 ms in every %d", period), func() { isActive = false }
}
