package fuzz

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/ledger"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/role"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/sim/cluster"
	"kiwara.example/steer/internal/sim/disk"
)

// injectOverride commits a version of the settings with an override, which every node installs amid the other faults.
func injectOverride(r *run, g generator, _ []*cluster.Process) (string, func()) {
	override := selectOne(g,
		&message.Override{Kind: settings.KindDrain, Cohorts: settings.AllCohorts, Pops: []string{selectOne(g, "alpha-*", "bravo-r01-*")}},
		&message.Override{Kind: settings.KindPin, Pops: []string{"cobalt-*"}, Cohorts: "*/*/tv"},
		&message.Override{Kind: settings.KindLimit, CeilingKbps: 1100, Cohorts: "r01/*/*"})
	return r.submitOverride(override, g.drawTime(clock.Second, r.plan.HealedAt-r.cluster.Now())), func() {}
}

// injectMissedDrain drains a provider while the targets hear no ledger and no controller. They may lose their disks too.
func injectMissedDrain(r *run, g generator, targets []*cluster.Process) (string, func()) {
	c, s := r.cluster, &faultSequence{cluster: r.cluster}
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
	leader.Submit(cluster.CallFunc(func(now clock.Millis, n *role.Node) {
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
