package fuzz

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// The changes of the settings only make money scarcer than the scenario does, and end with the fault. The checks that use
// the scenario's prices, ladder and cap therefore still apply.

// passiveFailover is the fault type that makes most players passive, on PoPs without a gate.
const passiveFailover = "failover of passive players"

// changeDeployment commits edit, and returns the function that commits revert. Each is repeated until a leader has its result,
// so both must be idempotent.
func (r *run) changeDeployment(edit, revert func(*config.Deployment)) (undo func()) {
	current := edit
	var submit func()
	submit = func() {
		r.cluster.Schedule(r.cluster.Now()+clock.Second, submit)
		if leader := r.cluster.FindLeader(config.RoleLedger, 0); leader != nil {
			leader.Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
				if proposeEdit(now, n.Core().(*ledger.Ledger), current) {
					r.coverage["operator: deployment change proposed"]++
				}
			}))
		}
	}
	submit()
	return func() { current = revert }
}

// proposeEdit reports whether edit has changed the deployment, and leader has taken the proposal.
func proposeEdit(now clock.Millis, leader *ledger.Ledger, edit func(*config.Deployment)) bool {
	base := leader.GetHistory().GetCurrent()
	if base == nil {
		return false
	}
	draft, err := settings.NewDraft(base, now, "fuzz", "fault simulation")
	if err != nil {
		return false
	}
	before, _ := draft.Deployment.Marshal() // NewDraft has encoded it.
	edit(draft.Deployment)
	if after, err := draft.Deployment.Marshal(); err != nil || slices.Equal(before, after) {
		return false
	}
	encoded, _, err := draft.Build()
	return err == nil && leader.ProposeSettings(now, encoded) == nil
}

// injectPriceChange raises the prices of some providers, and cuts them again. The readings may be withheld until all faults
// end, and the edges may miss the rise.
func injectPriceChange(r *run, g generator, _ []*cluster.Process) (string, func()) {
	initial := r.cluster.GetTopology().Deployment.Providers
	factors := make([]float64, len(initial))
	for index := range factors {
		factors[index] = selectOne(g, 1, 1.5, 2, 3)
	}
	c := r.cluster
	detail := fmt.Sprint("by the factors ", factors)
	s := &faultSequence{cluster: c}
	var riseDelay clock.Millis
	if g.drawChance(0.7) {
		_, undo := selectOne(g, injectLateMeter, injectLateMeter, injectLateMeter, injectMeterOutage)(r, g, c.ListProcesses(agentRole...))
		c.Schedule(r.plan.HealedAt, undo)
		riseDelay = g.drawTime(0, 10*clock.Second)
		detail += fmt.Sprintf(" after %d ms, with late readings", riseDelay)
	}
	if g.drawChance(0.3) {
		s.addStep(riseDelay, g.drawTime(8*clock.Second, 25*clock.Second), func() func() {
			return c.Partition(c.ListProcesses(config.RoleEdge), c.ListProcesses(storageRoles...))
		})
		detail += ", with the edges cut off"
	}
	setPrices := func(isRaised bool) func(*config.Deployment) {
		return func(d *config.Deployment) {
			for index, factor := range factors[:min(len(factors), len(d.Providers))] {
				d.Providers[index].PricePerGB = initial[index].PricePerGB
				if isRaised {
					d.Providers[index].PricePerGB *= factor
				}
			}
		}
	}
	s.addStep(riseDelay, 0, func() func() { return r.changeDeployment(setPrices(true), setPrices(false)) })
	return detail, s.end
}

// injectCapChange lowers the cap, at once or from one of the next windows on.
func injectCapChange(r *run, g generator, _ []*cluster.Process) (string, func()) {
	t := r.cluster.GetTopology()
	initial := t.Deployment.Budget
	factor := g.drawUniform(0.4, 0.95)
	windowOffset := topology.BudgetWindow(g.IntN(3))
	from := t.Windows.StartOf(t.Windows.WindowAt(t.Windows.Origin+r.cluster.Now()) + windowOffset).Time()
	return fmt.Sprintf("by the factor %g, %d windows ahead", factor, windowOffset), r.changeDeployment(func(d *config.Deployment) {
		if windowOffset == 0 {
			d.Budget.CapDollars = factor * initial.CapDollars
			d.Budget.TargetDollars = factor * initial.TargetDollars
		} else {
			d.Budget.Schedule = []config.ScheduledCap{{From: from, CapDollars: factor * initial.CapDollars}}
		}
	}, func(d *config.Deployment) { d.Budget = initial })
}

// injectLadderChange declares each rung but the lowest a little higher than the players' streams have it.
func injectLadderChange(r *run, g generator, _ []*cluster.Process) (string, func()) {
	initial := r.cluster.GetTopology().Deployment.LadderKbps
	raised := slices.Clone(initial)
	for rung := 1; rung < len(raised)-1; rung++ {
		raised[rung] += g.IntN(initial[rung+1] - initial[rung])
	}
	return fmt.Sprint("to ", raised), r.changeDeployment(
		func(d *config.Deployment) { d.LadderKbps = raised }, func(d *config.Deployment) { d.LadderKbps = initial })
}

// delayCounters makes the counters of the targets' PoPs show their value of delay ago, or of the fault's start, under a
// current time. It precedes the other faults of the meters.
func (r *run) delayCounters(targets []*cluster.Process, delay clock.Millis) (undo func()) {
	earlier := map[topology.PopID][]telemetry.PopReport{}
	undo = r.filterPopReports(targets, func(report *telemetry.PopReport) bool {
		reports := earlier[report.Pop]
		reports = append(reports, *report)
		for len(reports) > 1 && reports[1].At <= report.At-delay {
			reports = reports[1:]
		}
		earlier[report.Pop] = reports
		report.CumulativeBytes = reports[0].CumulativeBytes
		return true
	})
	hooks := r.simulation.OnPopReport
	r.simulation.OnPopReport = slices.Concat(hooks[len(hooks)-1:], hooks[:len(hooks)-1])
	return undo
}

func injectStuckMeter(r *run, _ generator, targets []*cluster.Process) (string, func()) {
	return "", r.delayCounters(targets, clock.Hour)
}

func injectHiddenMeterLag(r *run, g generator, targets []*cluster.Process) (string, func()) {
	delay := g.drawTime(2*clock.Second, 25*clock.Second)
	return fmt.Sprintf("by %d ms", delay), r.delayCounters(targets, delay)
}

// injectReportGap lets no player reach an edge. A new ledger leader takes over first, which has not seen the audience arrive.
func injectReportGap(r *run, g generator, _ []*cluster.Process) (string, func()) {
	s := &faultSequence{cluster: r.cluster}
	if leader := r.cluster.FindLeader(config.RoleLedger, 0); leader != nil {
		s.addStep(0, clock.Second, leader.Terminate)
	}
	s.addStep(7*clock.Second, 0, func() func() { return r.refuseRequests(g, r.cluster.ListProcesses(config.RoleEdge), 1) })
	return "and all others, 7 s after a restart of the ledger's leader", s.end
}

// injectPassiveFailover withholds the readings of all providers but the first, which addPassiveFailover takes down.
func injectPassiveFailover(r *run, _ generator, _ []*cluster.Process) (string, func()) {
	return "to PoPs without readings", r.filterPopReports(r.cluster.ListProcesses(agentRole...), func(report *telemetry.PopReport) bool {
		if r.cluster.GetTopology().Pops[report.Pop].Provider != 0 {
			report.MeteredAt = 0
			report.MeterEpoch = 0
			report.CumulativeBytes = 0
		}
		return true
	})
}

// addPassiveFailover adds the world of fault to s, which must have conditions. The first provider's PoPs go on
// reporting while they are down.
func (p *Plan) addPassiveFailover(s *scenario.Scenario, fault Fault) {
	conditions := *s.Conditions
	conditions.PlayerShares = scenario.PlayerShares{Module: 0.3, Passive: 0.7}
	conditions.DisableGates = true
	conditions.GatedProviders = 0
	conditions.IgnoreCeilingShare = 0
	s.Conditions = &conditions
	at := fault.At / 100 * 100
	for _, eventType := range []scenario.EventType{scenario.EventFrozenReports, scenario.EventPopDown} {
		s.Events = append(slices.Clip(s.Events), scenario.Event{
			Type: eventType, At: at.Duration(), For: (min(fault.For/100*100, p.HealedAt-at)).Duration(), Pops: "alpha-*",
		})
	}
}
