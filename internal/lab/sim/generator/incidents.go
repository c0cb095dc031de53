package generator

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/scenario"
)

// drawIncidents draws an episode in each of episodeCount equal periods. An episode is a delivery failure, and up to three
// further events that start while it lasts.
func (g generator) drawIncidents(episodeCount int) {
	periodSeconds := int(g.Duration.Seconds()) / episodeCount
	deliveryFailures := []func(scenario.Event){g.addCapacityLoss, g.addCapacityLoss, g.addBrownout, g.addOutage, g.addPeeringFailure, g.addFlappingPop}
	allEvents := append(slices.Clone(deliveryFailures), g.addAccessLoss, g.addSurge, g.addSurge, g.addTelemetryLoss)
	if g.options.Field {
		allEvents = append(allEvents, g.addPause)
	}
	for episode := range episodeCount {
		first := scenario.Event{At: g.drawSeconds(episode*periodSeconds+80, (episode+1)*periodSeconds-300), For: g.drawSeconds(90, 280)}
		choose(g, deliveryFailures...)(first)
		for range g.drawInteger(1, 3) {
			choose(g, allEvents...)(scenario.Event{At: first.At + g.drawSeconds(0, int(first.For.Seconds())-10), For: g.drawSeconds(40, 200)})
		}
	}
	slices.SortStableFunc(g.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
}

// drawRegion favors large regions, where an incident matters.
func (g generator) drawRegion() string {
	return scenario.FormatRegion(min(g.IntN(g.Topology.Regions), g.IntN(5)))
}

// drawRegions returns a pattern for one region or for the largest few.
func (g generator) drawRegions() string {
	return choose(g, g.drawRegion(), fmt.Sprintf("r0[1-%d]", g.drawInteger(2, 4)))
}

func (g generator) drawLargeISPs() string {
	return fmt.Sprintf("%s/isp00[1-%d]/*", g.drawRegions(), g.drawInteger(1, 5))
}

// drawFailingProvider draws a standard provider, or in the field one of any tier.
func (g generator) drawFailingProvider() string {
	if g.options.Field {
		return choose(g, g.Topology.Providers...).Name
	}
	return choose(g, slices.DeleteFunc(slices.Clone(g.Topology.Providers), func(p scenario.Provider) bool { return p.Tier != config.TierStandard })...).Name
}

func (g generator) drawLargePop() string {
	return g.drawFailingProvider() + "-" + g.drawRegion() + "-1"
}

func (g generator) drawRamp() time.Duration { return choose(g, 0, g.drawSeconds(5, 30)) }

func (g generator) addCapacityLoss(e scenario.Event) {
	e.Type = scenario.EventPopCapacity
	e.Pops = g.drawLargePop()
	e.Factor = new(g.drawNumber(0.05, 0.5))
	e.Ramp = g.drawRamp()
	g.Events = append(g.Events, e)
}

func (g generator) addBrownout(e scenario.Event) {
	e.Type = scenario.EventPopCapacity
	e.Pops = g.drawFailingProvider() + "-" + g.drawRegions() + "-*"
	e.Silent = true
	e.Factor = new(g.drawNumber(0.1, 0.5))
	e.Ramp = g.drawRamp()
	g.Events = append(g.Events, e)
}

// addOutage takes down a PoP, a provider in some regions, or a provider everywhere. Outages are all of one provider,
// so that a scenario never leaves a region without a standard path.
func (g generator) addOutage(e scenario.Event) {
	candidateCount := uint64(2)
	if g.options.Field {
		candidateCount = uint64(len(g.Topology.Providers))
	}
	provider := g.Topology.Providers[g.Seed/uint64(len(playerProfiles))%candidateCount].Name
	e.Type = scenario.EventPopDown
	e.Pops = provider + "-" + choose(g, g.drawRegion()+"-1", g.drawRegions()+"-*", "*")
	g.Events = append(g.Events, e)
}

func (g generator) addFlappingPop(e scenario.Event) {
	end := e.At + e.For
	period := g.drawSeconds(20, 60)
	e.Type = scenario.EventPopCapacity
	e.Pops = g.drawLargePop()
	e.Factor = new(g.drawNumber(0.05, 0.4))
	e.Silent = g.IntN(2) == 0
	for e.For = (period / 2).Truncate(time.Second); e.At < end; e.At += period {
		g.Events = append(g.Events, e)
	}
}

func (g generator) addPeeringFailure(e scenario.Event) {
	e.Type = scenario.EventPeering
	e.Cohorts = g.drawLargeISPs()
	e.Pops = g.drawFailingProvider() + "-*"
	e.Factor = new(g.drawNumber(0.05, 0.4))
	e.ErrorRate = choose(g, 0, g.drawNumber(0.05, 0.4))
	e.Ramp = g.drawRamp()
	g.Events = append(g.Events, e)
}

func (g generator) addAccessLoss(e scenario.Event) {
	e.Type = scenario.EventAccess
	e.Cohorts = g.drawLargeISPs()
	e.Factor = new(g.drawNumber(0.2, 0.6))
	e.Ramp = g.drawRamp()
	g.Events = append(g.Events, e)
}

func (g generator) addSurge(e scenario.Event) {
	e.Type = scenario.EventSurge
	e.Cohorts = g.drawRegion() + "/*/*"
	e.Factor = new(g.drawNumber(1.3, 2.5))
	e.Ramp = g.drawSeconds(20, 60)
	g.Events = append(g.Events, e)
}

func (g generator) addPause(e scenario.Event) {
	e.Type = scenario.EventPause
	e.Cohorts = choose(g, g.drawRegions(), "*") + "/*/*"
	e.Fraction = g.drawNumber(0.1, 0.5)
	e.Ramp = g.drawRamp()
	g.Events = append(g.Events, e)
}

func (g generator) addTelemetryLoss(e scenario.Event) {
	e.Type = scenario.EventTelemetryLoss
	e.Cohorts = g.drawRegions() + "/*/*"
	e.For = g.drawSeconds(20, 60)
	e.Fraction = choose(g, 0, g.drawNumber(0.3, 0.95), 1)
	if e.Fraction == 0 {
		e.Delay = g.drawSeconds(3, 25)
	}
	g.Events = append(g.Events, e)
}

// drawFaults adds one to three faults of a single process, each near the start of an event.
func (g generator) drawFaults() {
	for range g.drawInteger(1, 3) {
		fault := scenario.Fault{
			At: choose(g, g.Events...).At + g.drawSeconds(0, 10), For: g.drawSeconds(10, 40),
			Type: choose(g, scenario.FaultKill, scenario.FaultPause, scenario.FaultPartition, scenario.FaultClockSkew),
		}
		target := scenario.Target{Role: choose(g, config.Roles...), Count: 1}
		if target.Role == config.RoleController || target.Role == config.RoleLedger {
			target.Count = 0
			target.Leader = true
		}
		fault.Targets = []scenario.Target{target}
		if fault.Type == scenario.FaultClockSkew {
			fault.Offset = choose(g, -time.Second, time.Second, time.Hour)
		}
		g.Faults = append(g.Faults, fault)
	}
	slices.SortStableFunc(g.Faults, func(a, b scenario.Fault) int { return cmp.Compare(a.At, b.At) })
}
