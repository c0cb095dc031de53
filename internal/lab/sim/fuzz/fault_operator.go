package fuzz

import (
	"fmt"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// injectOverride commits a version of the settings with an override, which every node installs during the other faults.
func injectOverride(r *run, g generator, _ []*cluster.Process) (string, func()) {
	override := selectOne(g,
		&message.Override{Kind: settings.KindDrain, Cohorts: settings.AllCohorts, Pops: []string{selectOne(g, "alpha-*", "bravo-r01-*")}},
		&message.Override{Kind: settings.KindPin, Pops: []string{"cobalt-*"}, Cohorts: "*/*/tv"},
		&message.Override{Kind: settings.KindLimit, CeilingKbps: 1100, Cohorts: "r01/*/*"})
	return r.submitOverride(override, g.drawTime(clock.Second, r.plan.HealedAt-r.cluster.Now())), func() {}
}

// injectMissedDrain drains a provider while the targets reach no ledger and no controller. They may lose their disks too.
func injectMissedDrain(r *run, g generator, targets []*cluster.Process) (string, func()) {
	c := r.cluster
	s := &faultSequence{cluster: r.cluster}
	detail := r.submitOverride(&message.Override{Kind: settings.KindDrain, Cohorts: settings.AllCohorts, Pops: []string{"alpha-*"}}, r.plan.HealedAt-c.Now())
	s.addStep(0, 0, func() func() { return c.Partition(targets, c.ListProcesses(storageRoles...)) })
	if g.drawChance(0.5) {
		restartOnEmptyDisk := func(p *cluster.Process) func() { return p.KillWithDisk(disk.New()) }
		s.addStepForEach(g.drawTime(clock.Second, 4*clock.Second), g.drawLogTime(20, 5*clock.Second), targets, restartOnEmptyDisk)
		detail += ", and empty disks"
	}
	return detail, s.end
}

// submitOverride returns a description of the result.
func (r *run) submitOverride(override *message.Override, duration clock.Millis) string {
	leader := r.cluster.FindLeader(config.RoleLedger, 0)
	if leader == nil {
		return "with no leader to take it"
	}
	leader.Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) {
		if proposeOverride(now, n.Core().(*ledger.Ledger), override, duration) == nil {
			r.coverage["operator: override proposed"]++
		}
	}))
	return override.Kind
}

func proposeOverride(now clock.Millis, leader *ledger.Ledger, override *message.Override, duration clock.Millis) error {
	draft, err := settings.NewDraft(leader.GetHistory().GetCurrent(), now, "fuzz", "fault simulation")
	if err != nil {
		return err
	}
	if err := draft.AddOverride(override, duration); err != nil {
		return err
	}
	encoded, _, err := draft.Build()
	if err != nil {
		return err
	}
	return leader.ProposeSettings(now, encoded)
}

// drawLastingOverride returns an override that leaves enough PoPs and demand to outlast the faults.
func drawLastingOverride(g generator) *message.Override {
	return selectOne(g,
		&message.Override{Kind: settings.KindForbid, Pops: []string{"alpha-*"}, Cohorts: "*/isp001/tv"},
		&message.Override{Kind: settings.KindLimit, CeilingKbps: selectOne[uint32](g, 730, 1100, 2000), Cohorts: "r01/*/tv"})
}

// injectConcurrentChanges has several operators change the settings at almost the same time, so that their changes are
// based on one version.
func injectConcurrentChanges(r *run, g generator, _ []*cluster.Process) (string, func()) {
	changeCount := 2 + g.IntN(4)
	for range changeCount {
		override := drawLastingOverride(g)
		r.cluster.Schedule(r.cluster.Now()+g.drawLogTime(1, 200), func() { r.submitOverride(override, clock.Hour) })
	}
	return fmt.Sprintf("by %d operators", changeCount), func() {}
}

// injectFreezes sends a few freeze and unfreeze orders to every edge and ledger, each with its own delay, so that they
// overtake each other. An order is repeated until the node has taken it.
func injectFreezes(r *run, g generator, _ []*cluster.Process) (string, func()) {
	c := r.cluster
	var states []bool
	orderedAt := c.Now()
	for range 1 + g.IntN(3) {
		orderedAt += g.drawLogTime(5, 2*clock.Second)
		order := &message.Freeze{ChangedAtMs: int64(c.GetTopology().Windows.Origin + orderedAt), Frozen: g.drawChance(0.6), Author: "fuzz"}
		states = append(states, order.Frozen)
		for _, p := range c.ListProcesses(config.RoleEdge, config.RoleLedger) {
			c.Schedule(orderedAt+g.drawLogTime(5, 2*clock.Second), func() { r.sendFreeze(p, order) })
		}
	}
	return fmt.Sprint("and all others: ", states), func() {}
}

func (r *run) sendFreeze(p *cluster.Process, order *message.Freeze) {
	isTaken := false
	p.Submit(cluster.CallFunc(func(_ clock.Millis, n *node.Node) {
		n.SetFreeze(order)
		isTaken = true
	}))
	r.cluster.Schedule(r.cluster.Now()+2*clock.Second, func() {
		if !isTaken {
			r.sendFreeze(p, order)
		}
	})
}
