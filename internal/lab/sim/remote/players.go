package remote

import (
	"context"
	"errors"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/cdncache"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/runtime/clock"
)

// Deadlines from the start of a step. A directive that misses its deadline is taken in a later step, and a share
// that misses it is replaced by the previous one, so no peer can delay a step.
const (
	directiveDeadline clock.Millis = 40
	shareDeadline     clock.Millis = 70
)

// overrunLimit is how long after the scenario's end a lagging player process gives up its remaining steps.
const overrunLimit = 2 * clock.Second

// playerProcess simulates one part of the audience.
type playerProcess struct {
	*Options
	audience *plant.Audience
	edges    edgeLink
	gates    *gateClient
	links    []*popLink
	shares   []int32
	result   result
	// decisions is nil without shared playlists.
	decisions *cdncache.Decisions
}

// RunPlayers simulates part options.Index of the audience until the scenario ends or ctx is done, and writes its
// result. It fails if it loses a PoP process, because the bill would then be incomplete.
func RunPlayers(ctx context.Context, options Options) error {
	world := options.buildWorld()
	p := &playerProcess{Options: &options, shares: make([]int32, len(world.Pops))}
	p.audience = options.newAudience(world, &p.result.Tally)
	linkContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var err error
	p.gates, err = newGateClient(&options, world.Topology)
	if err != nil {
		return err
	}
	defer p.gates.close()
	p.edges, err = p.openEdgeLink(linkContext, world)
	if err != nil {
		return err
	}
	if err := p.followDecisions(linkContext, world.Topology); err != nil {
		return err
	}
	popsByProcess := make([][]topology.PopID, len(options.PopAddresses))
	for pop := range topology.PopID(len(world.Pops)) {
		p.shares[pop] = plant.UnlimitedShare
		if process := options.findPopProcess(pop); p.audience.CanUse(pop) {
			popsByProcess[process] = append(popsByProcess[process], pop)
		}
	}
	for process, pops := range popsByProcess {
		if len(pops) > 0 {
			p.links = append(p.links, openPopLink(linkContext, &options, options.PopAddresses[process], pops, cancel))
		}
	}
	p.run(linkContext)
	p.audience.Finish()
	p.sendUsage()
	for _, link := range p.links {
		link.close()
	}
	p.result.Connections = p.edges.close()
	if ctx.Err() == nil {
		err = context.Cause(linkContext)
	}
	return errors.Join(err, options.writeResult("players", &p.result))
}

func (p *playerProcess) run(ctx context.Context) {
	// The PoPs report the initial audience as their load before time 0.
	p.sendUsage()
	end := clock.FromDuration(p.Scenario.Duration)
	var secondLag clock.Millis
	for stepTime := clock.Millis(0); stepTime < end; stepTime += plant.StepMs {
		p.waitUntil(ctx, stepTime, nil)
		now := p.readClock()
		if ctx.Err() != nil {
			return
		}
		secondLag = max(secondLag, now-stepTime)
		p.result.MaxLagMs = max(p.result.MaxLagMs, int64(secondLag))
		if now > end+overrunLimit {
			return
		}
		p.runStep(ctx, stepTime)
		if (stepTime+plant.StepMs)%clock.Second == 0 {
			p.exchangePlaylists()
			p.reportSecond(int(stepTime/clock.Second), secondLag)
			secondLag = 0
		}
	}
}

// reportSecond also logs the state at the end of second, from which a run's phases can be timed for each process.
func (p *playerProcess) reportSecond(second int, stepLag clock.Millis) {
	progress := p.edges.takeProgress()
	status := Status{Second: second, Playback: p.result.Tally.SumPlayback(second), LagMs: max(int64(stepLag), progress.SendLagMs, progress.HandshakeLagMs)}
	p.result.MaxLagMs = max(p.result.MaxLagMs, status.LagMs)
	p.OnStatus(status)
	viewersByPop := map[string]int64{}
	for _, link := range p.links {
		for _, pop := range link.pops {
			viewersByPop[p.Deployment.Pops[pop].Name] = p.audience.SumUsage(pop).ViewerCount
		}
	}
	p.Logger.Info("second ended", "status", status, "connections", progress, "viewers", viewersByPop, "refused_joins", p.audience.CountRefusedJoins())
}

func (p *playerProcess) runStep(ctx context.Context, stepTime clock.Millis) {
	answered := p.edges.sendBatches(ctx, p.audience.CollectReports(p.readClock()))
	checked := p.gates.sendBatches(ctx, p.audience.ListAdmissionBatches(), p.edges.getOutcomes())
	p.waitUntil(ctx, stepTime+directiveDeadline, answered)
	p.waitUntil(ctx, stepTime+directiveDeadline, checked)
	pushes := p.edges.getOutcomes().publishOutcomes()
	p.audience.SendPushes(pushes.ToPlayers, pushes.ToGates)
	// Arrivals are dated by the true clock, which is ahead of stepTime in a lagging process.
	p.audience.MeasureDemand(p.readClock())
	for _, link := range p.links {
		message := &playerMessage{Time: stepTime, Demands: make([]popDemand, len(link.pops))}
		for index, pop := range link.pops {
			message.Demands[index].Pop = pop
			if p.audience.SumDemandBytes(pop) > 0 {
				message.Demands[index].Demand = &plant.Demand{}
				p.audience.SumDemand(pop, message.Demands[index].Demand)
			}
		}
		link.send(message)
	}
	for _, link := range p.links {
		for link.copyShares(p.shares) < stepTime && p.readClock() < stepTime+shareDeadline && ctx.Err() == nil {
			p.waitUntil(ctx, stepTime+shareDeadline, link.updated)
		}
	}
	p.audience.Deliver(p.shares)
	p.sendUsage()
}

func (p *playerProcess) sendUsage() {
	for _, link := range p.links {
		message := &playerMessage{Usages: make([]popUsage, len(link.pops))}
		for index, pop := range link.pops {
			message.Usages[index] = popUsage{pop, p.audience.SumUsage(pop)}
		}
		link.send(message)
	}
}
