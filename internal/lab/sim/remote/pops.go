package remote

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/cdncache"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/protocol/popreport"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// firstReportTime is when PoPs start to report, if their process is running by then.
	firstReportTime = -28 * clock.Second
	// unreachableTimeout is the time after which an unreachable player process no longer loads the PoPs.
	unreachableTimeout = 3 * clock.Second
)

// popProcess simulates the PoPs that findPopProcess assigns to it.
type popProcess struct {
	*Options
	world    *plant.World
	history  *history.Writer
	reporter *popreport.Fanout
	// caches is nil without shared playlists.
	caches *cdncache.Caches

	mutex sync.Mutex
	// pops is indexed by topology.PopID, and nil for the PoPs of other processes.
	pops    []*sharedPop
	sources map[*source]bool
	result  result
}

// sharedPop is a PoP with the sums of the latest messages of all player processes.
type sharedPop struct {
	*plant.Pop
	demand               plant.Demand
	viewerCount, kbpsSum int64
}

// RunPops simulates the PoPs of process options.Index until the scenario ends or ctx is done, and writes their
// history and result.
func RunPops(ctx context.Context, options Options) error {
	defer options.Listener.Close()
	client, err := pki.NewHTTPClient(options.SecretsDirectory, pki.Pop)
	if err != nil {
		return err
	}
	defer client.CloseIdleConnections()
	p := &popProcess{Options: &options, world: options.buildWorld(), sources: map[*source]bool{}}
	p.history, err = history.Create(filepath.Join(options.OutputDirectory, "history"), fmt.Sprintf("pops-%d", options.Index))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	var background sync.WaitGroup
	p.pops = make([]*sharedPop, len(p.world.Pops))
	for id := range topology.PopID(len(p.pops)) {
		if options.findPopProcess(id) != options.Index {
			continue
		}
		p.pops[id] = &sharedPop{Pop: plant.NewPop(p.world, id, p.history)}
	}
	if err := p.startCaches(ctx); err != nil {
		cancel()
		return errors.Join(err, p.history.Close())
	}
	p.reporter = popreport.NewFanout(client, p.world.Topology, options.Logger)
	p.reporter.OnAck, p.reporter.OnLostAnswer = p.acknowledge, p.recordLostAnswer
	background.Go(func() { p.reporter.Run(ctx) })
	drained := make(chan struct{})
	go p.acceptPlayers(ctx, drained)
	openSecond := p.run(ctx)
	if p.caches != nil {
		p.result.Playlists = p.caches.GetStatistics()
	}
	options.Listener.Close()
	options.waitUntil(ctx, options.readClock()+closeTimeout, drained)
	cancel()
	<-drained
	background.Wait()
	if openSecond >= 0 {
		p.closeSecond(openSecond)
	}
	for _, pop := range p.pops {
		if pop != nil {
			pop.Finish()
		}
	}
	return errors.Join(p.history.Close(), options.writeResult("pops", &p.result))
}

// run sends the reports of each step, and returns the scenario second that is still to be billed.
func (p *popProcess) run(ctx context.Context) (openSecond int) {
	end := clock.FromDuration(p.Scenario.Duration)
	now := p.readClock()
	openSecond = -1
	for at := min(0, max(firstReportTime, now-now%clock.Second)); ; at += plant.StepMs {
		p.waitUntil(ctx, at, nil)
		if ctx.Err() != nil || at == end {
			return openSecond
		}
		p.mutex.Lock()
		if at%clock.Second == 0 {
			p.startSecond(at)
			openSecond = int(at / clock.Second)
		}
		p.sendReports(at)
		p.mutex.Unlock()
		if at%clock.Second == 0 && p.history.Flush() != nil {
			// Close returns the same error.
			return openSecond
		}
	}
}

// startSecond bills the second that ends at the scenario time at, and withdraws the unreachable player processes.
func (p *popProcess) startSecond(at clock.Millis) {
	if endedSecond := int(at/clock.Second) - 1; endedSecond >= 0 {
		lag := p.readClock() - at
		p.closeSecond(endedSecond)
		p.result.MaxLagMs = max(p.result.MaxLagMs, int64(lag))
		p.OnStatus(p.buildStatus(endedSecond, lag))
	}
	for s := range p.sources {
		if at-max(s.receivedAt, 0) > unreachableTimeout {
			p.withdraw(s)
		}
	}
}

func (p *popProcess) acknowledge(answered telemetry.PopReport, ack telemetry.AdvertAck) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pops[answered.Pop].Acknowledge(answered, ack)
}

func (p *popProcess) recordLostAnswer(unanswered telemetry.PopReport) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.pops[unanswered.Pop].RecordLostAnswer(unanswered)
}

func (p *popProcess) closeSecond(second int) {
	p.result.Tally.AddDelivery(second, report.Delivery{})
	for _, pop := range p.pops {
		if pop != nil {
			pop.CloseSecond(second, &p.result.Tally)
		}
	}
}

func (p *popProcess) buildStatus(second int, lag clock.Millis) Status {
	status := Status{Second: second, LagMs: int64(lag)}
	windowSeconds := int(p.Scenario.Budget.Window.Seconds())
	for _, delivery := range p.result.Tally.Seconds[second-second%windowSeconds:] {
		status.WindowBill += delivery.Micros
	}
	return status
}

func (p *popProcess) sendReports(at clock.Millis) {
	var reports []telemetry.PopReport
	for _, pop := range p.pops {
		if pop != nil {
			reports = pop.AppendReports(reports, at)
		}
	}
	p.reporter.Enqueue(reports...)
}
