package fuzz

import (
	"cmp"
	"slices"
	"time"

	"kiwara.example/steer/internal/lab/sim/oracle"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	wholeWindowStream = 94
	// firstEpisodeIndex is the index of the first fault of the earlier episodes.
	firstEpisodeIndex = 1000
	episodeLength     = 40 * clock.Second
	maxOutageLength   = 10 * clock.Minute
)

// outageFaultNames are the faults that may last up to maxOutageLength in a whole window.
var outageFaultNames = []string{"kill", "pause", "cluster restart", "two-way partition", "one-way partition", "lost PoP reports"}

// NewWholeWindowPlan returns a plan of at least one hourly budget window, in the field world. The faults and events of
// the short plan of seed come last, mostly at the window's end.
func NewWholeWindowPlan(seed uint64) *Plan {
	p := NewPlan(seed)
	p.IsWholeWindow = true
	g := newGenerator(seed, wholeWindowStream)
	s := p.Scenario
	delay := clock.Hour - g.drawTime(0, p.HealedAt/clock.Second+20)*clock.Second
	if g.drawChance(0.3) {
		delay = g.drawTime(25, 55) * clock.Minute
	}
	p.delaySchedule(delay)
	s.Duration = max(clock.Hour, p.HealedAt+oracle.RecoveryTimeout+oracle.OfferTakeoverTime).Duration()
	s.Budget = scenario.Budget{Window: time.Hour, CapRatio: g.drawUniform(0.35, 1.2)}
	s.Policy.Name = "mpc"
	s.Conditions = g.drawMatchConditions(s.GetConditions())
	g.drawMatchAudience(s)
	for range g.IntN(5) {
		p.addEpisode(g, g.drawTime(0, (delay-episodeLength)/clock.Second)*clock.Second)
	}
	slices.SortStableFunc(s.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	return p
}

// drawMatchConditions draws mostly televisions, on commercial CDNs of which none, one or all have a gate.
func (g generator) drawMatchConditions(short *scenario.Conditions) *scenario.Conditions {
	c := scenario.NewFieldConditions()
	c.MisreportingShare = short.MisreportingShare
	televisions := scenario.PlayerShares{Module: 0.15, Standard: 0.35, Passive: 0.5}
	c.PlayerShares = selectOne(g, televisions, televisions, scenario.PlayerShares{Passive: 1}, c.PlayerShares, scenario.PlayerShares{Module: 1})
	if g.drawChance(0.75) {
		c.Integrations = []scenario.Integration{scenario.IntegrationCommercial}
	}
	c.MeterDelay = selectOne(g, 2*time.Second, time.Minute, time.Minute, 5*time.Minute, 15*time.Minute)
	c.DisableGates = g.drawChance(0.5)
	if !c.DisableGates {
		c.GatedProviders = g.IntN(2)
	}
	return c
}

// drawMatchAudience draws the length of the sessions, a kickoff that may be announced, and a half-time.
func (g generator) drawMatchAudience(s *scenario.Scenario) {
	s.Audience.MeanSession = selectOne(g, 3*time.Minute, 10*time.Minute, 40*time.Minute)
	s.Audience.Curve = scenario.Curve{{Fraction: 1}}
	if g.drawChance(0.6) {
		riseAt := (g.drawTime(1, 15) * clock.Minute).Duration()
		s.Audience.Curve = scenario.Curve{{At: riseAt, Fraction: g.drawUniform(0.2, 0.6)}, {At: riseAt + 5*time.Minute, Fraction: 1}}
	}
	if g.drawChance(0.5) {
		s.Audience.ExpectedCurve = s.Audience.Curve
	}
	if g.drawChance(0.5) {
		// The half-time ends before the last episode can start.
		s.Events = append(s.Events, scenario.Event{
			Type: scenario.EventPause, Cohorts: "*/*/*", Fraction: g.drawUniform(0.1, 0.5), At: (g.drawTime(2, 10) * clock.Minute).Duration(), For: 15 * time.Minute,
		})
	}
}

// addEpisode adds overlapping faults and events from the time at. Some of the faults last for minutes.
func (p *Plan) addEpisode(g generator, at clock.Millis) {
	for range g.IntN(3) {
		event := g.drawEvent(&p.Scenario.Topology, episodeLength)
		event.At += at.Duration()
		p.Scenario.Events = append(p.Scenario.Events, event)
	}
	for _, fault := range g.drawFaults(episodeLength) {
		fault.Index = firstEpisodeIndex + len(p.Faults)
		fault.At += at
		if slices.Contains(outageFaultNames, fault.name) && g.drawChance(0.4) {
			fault.For = g.drawLogTime(30*clock.Second, maxOutageLength)
		}
		p.Faults = append(p.Faults, fault)
	}
}
