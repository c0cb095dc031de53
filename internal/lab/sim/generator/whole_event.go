package generator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kiwara.example/steer/internal/lab/sim/scenario"
)

// drawWholeEvent draws a match from before its kickoff until its audience has left.
func (g generator) drawWholeEvent() {
	g.Name = fmt.Sprintf("event-%d", g.Seed)
	g.options.Field = true
	// The topology is small, so that a few thousand viewers fill its cohorts and PoPs.
	g.options.Regions = cmp.Or(g.options.Regions, g.drawInteger(2, 3))
	g.options.ISPsPerRegion = cmp.Or(g.options.ISPsPerRegion, g.drawInteger(3, 8))
	g.Duration = g.drawMinutes(122, 130)
	g.Budget = scenario.Budget{Window: time.Hour, CapRatio: choose(g, g.drawNumber(0.45, 0.75), g.drawNumber(0.9, 1.4))}
	g.Player.LoadBalancer = true
	g.drawLadder(g.drawNumber(3, 12))
	g.drawTopology()
	g.drawConditions()
	g.drawTelevisionShares()
	g.drawDelivery()
	g.drawMatchAudience()
	g.drawIncidents(g.drawInteger(1, 3))
}

func (g generator) drawMinutes(lowest, highest int) time.Duration {
	return g.drawSeconds(60*lowest, 60*highest)
}

// drawTelevisionShares gives few players the module.
func (g generator) drawTelevisionShares() {
	module := g.drawNumber(0, 0.3)
	passive := g.drawNumber(0.3, 0.7)
	g.Conditions.PlayerShares = scenario.PlayerShares{Module: module, Standard: roundTo(max(0, 1-module-passive), 100), Passive: passive}
}

// drawDelivery draws mostly commercial CDNs. By the seed modulo 3, none, one or all of them run a gate.
func (g generator) drawDelivery() {
	c := g.Conditions
	c.MeterDelay = choose(g, 2*time.Second, 15*time.Second, time.Minute, time.Minute, 5*time.Minute, 15*time.Minute)
	c.DisableGates = g.Seed%3 == 0
	if g.Seed%3 == 1 {
		c.GatedProviders = 1
	}
	for index := range c.Integrations {
		c.Integrations[index] = scenario.IntegrationCommercial
		if g.IntN(5) == 0 {
			c.Integrations[index] = scenario.IntegrationManaged
		}
	}
}

// drawMatchAudience draws the rise to the kickoff, the half-time, the departure, and whether the operator announces them.
func (g generator) drawMatchAudience() {
	audience := &g.Audience
	audience.MeanSession = choose(g, g.drawMinutes(3, 10), g.drawMinutes(30, 90))
	early := g.drawNumber(0.1, 0.4)
	riseAt := g.drawMinutes(2, 6)
	kickoffAt := riseAt + g.drawMinutes(3, 10)
	halfTimeAt := kickoffAt + g.drawMinutes(45, 48)
	endAt := g.Duration - g.drawMinutes(4, 8)
	audience.Curve = scenario.Curve{
		{Fraction: early}, {At: riseAt, Fraction: early}, {At: kickoffAt, Fraction: g.drawNumber(0.85, 1)}, {At: halfTimeAt, Fraction: 1},
		{At: halfTimeAt + 3*time.Minute, Fraction: g.drawNumber(0.7, 1)}, {At: halfTimeAt + 17*time.Minute, Fraction: g.drawNumber(0.9, 1)},
		{At: endAt, Fraction: 1}, {At: endAt + 3*time.Minute, Fraction: g.drawNumber(0.1, 0.3)},
	}
	if g.IntN(3) > 0 {
		audience.ExpectedCurve = slices.Clone(audience.Curve)
	}
	g.Events = append(g.Events, scenario.Event{
		At: halfTimeAt, For: 15 * time.Minute, Ramp: g.drawRamp(), Type: scenario.EventPause, Cohorts: "*/*/*", Fraction: g.drawNumber(0.1, 0.4),
	})
}
