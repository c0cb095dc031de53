package fuzz

import (
	"fmt"
	"slices"
	"time"

	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/oracle"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

// The random streams of a plan's players and of its planning period.
const (
	playerStream = 97
	periodStream = 96
)

// drawPlayers gives some plans real players: all kinds, with pauses, variable bitrate and audio. It follows
// drawIntegrations.
func (p *Plan) drawPlayers() {
	g := newGenerator(p.Seed, playerStream)
	if !g.drawChance(0.35) {
		return
	}
	s := p.Scenario
	if s.Conditions == nil {
		s.Conditions = scenario.NewFieldConditions()
		s.Duration += oracle.OfferTakeoverTime.Duration()
	}
	field := scenario.NewFieldConditions()
	c := s.Conditions
	c.SegmentSizeSigma = selectOne(g, 0, field.SegmentSizeSigma)
	c.AudioKbps = field.AudioKbps
	c.OverheadRatio = field.OverheadRatio
	c.PlayerShares = selectOne(g, field.PlayerShares, field.PlayerShares, scenario.PlayerShares{Module: 1}, scenario.PlayerShares{Module: 0.2, Standard: 0.8})
	c.PollingModuleShare = selectOne(g, 0, 0.5)
	c.PausesPerHour = selectOne(g, 2, 60.0)
	// Only a gate can keep the promises against players that disobey.
	if !c.DisableGates && !slices.Contains(c.Integrations, scenario.IntegrationBasic) {
		c.IgnoreCeilingShare = selectOne(g, 0, 0.3)
	}
	c.MisreportingShare = selectOne(g, 0, 0, 0.05)
	if g.drawChance(0.5) {
		at := g.drawTime(max(firstFaultAt, p.HealedAt-45*clock.Second), p.HealedAt-16*clock.Second) / 100 * 100
		s.Events = append(s.Events, scenario.Event{
			Type: scenario.EventPause, Cohorts: "*/*/*", Fraction: selectOne(g, 0.3, 0.8), At: at.Duration(), For: (p.HealedAt - at).Duration(),
		})
	}
}

// drawPeriod gives some plans a planning period above 1 s.
func (p *Plan) drawPeriod() {
	if g := newGenerator(p.Seed, periodStream); g.drawChance(0.12) {
		p.Scenario.Policy.Period = selectOne(g, 2*time.Second, 5*time.Second)
	}
}

// injectDuplicateEdge starts a second process under an edge's name. Each process gets the messages of some nodes.
func injectDuplicateEdge(r *run, g generator, targets []*cluster.Process) (string, func()) {
	share := selectOne(g, 0, 0.5, 1)
	senders := slices.DeleteFunc(r.cluster.ListProcesses(), func(*cluster.Process) bool { return !g.drawChance(share) })
	takesCalls := g.drawChance(0.5)
	return fmt.Sprintf("(only the first) for %v, and for the players: %t", senders, takesCalls), targets[0].StartDuplicate(senders, takesCalls)
}
