package service

import (
	"context"
	"runtime"
	"runtime/debug"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/host"
)

const (
	// loadInterval is half the time after which a queued batch is refused, so that shedding starts before refusals do.
	loadInterval = 250 * time.Millisecond
	// maxCoreShare is the share of time for which an edge's core may be busy, and maxProcessorShare the share of its
	// processors that the process may use, before the edge is overloaded.
	maxCoreShare      = 0.7
	maxProcessorShare = 0.85
	// maxRelaxation limits the shortening of the interval per loadInterval, because its effect takes an interval to show.
	maxRelaxation = 0.975
	// recoveryCount is the number of consecutive measurements in which all reports must fit for an overload to end.
	recoveryCount = 8
	// overloadGCPercent spends memory to save a tenth of the processor time of a handshake.
	overloadGCPercent = 200
)

// overloadRegulator finds the interval at which an edge can handle a report of each session.
type overloadRegulator struct {
	// interval is 0 while the edge is not overloaded.
	interval time.Duration
	// fittingCount is the number of consecutive measurements in which the skipped reports would have fitted too.
	fittingCount int
}

// update takes the load, which is 1 at the limit, and the share of the reports that the edge handled.
//
// An overload starts at the usual report interval, which sheds only the reports of players that exceed it. If that is not
// enough, the interval grows to at most GetMaxReportInterval.
func (r *overloadRegulator) update(load, handledShare float64, player config.Player) {
	r.fittingCount++
	if load > handledShare {
		r.fittingCount = 0
	}
	if r.interval == 0 && load <= 1 || r.interval == player.ReportInterval && r.fittingCount >= recoveryCount {
		r.interval = 0
		return
	}
	stretched := time.Duration(float64(r.interval) * max(load, maxRelaxation))
	r.interval = max(player.ReportInterval, min(stretched, player.GetMaxReportInterval()))
}

// regulateReportRate limits the rate of the reports that an edge handles while it is overloaded.
func (s *service) regulateReportRate(ctx context.Context) {
	var regulator overloadRegulator
	// otherGCPercent and the collector's setting are swapped at the start and at the end of an overload.
	otherGCPercent := overloadGCPercent
	previous := loadSample{at: time.Now(), processorTime: clock.MeasureCPU()}
	regulate := func(now clock.Millis, core *edge.Edge) {
		current := loadSample{at: time.Now(), processorTime: clock.MeasureCPU(), counters: core.GetCounters()}
		if current.at.Sub(previous.at) < loadInterval/2 {
			// The previous tick was late, and a few milliseconds are no measurement.
			return
		}
		load := s.takeLoad(previous, current)
		profile := s.host.GetSettings().Topology.Deployment.Player
		wasOverloaded := regulator.interval != 0
		regulator.update(load, computeHandledShare(previous.counters, current.counters), profile)
		s.processors.recordLoad(current.at, load, regulator.interval != 0)
		previous = current
		if isOverloaded := regulator.interval != 0; isOverloaded != wasOverloaded {
			s.host.Logger.Warn("overload state changed", "overloaded", isOverloaded, "load", load)
			otherGCPercent = debug.SetGCPercent(otherGCPercent)
		}
		s.reportIntervalMs.Store(max(regulator.interval, profile.ReportInterval).Milliseconds())
		core.SetOverloadInterval(now, clock.FromDuration(regulator.interval))
	}
	host.RunPeriodically(ctx, loadInterval, func() { s.do(regulate) })
}

// loadSample is a reading of the totals from which the load is computed.
type loadSample struct {
	at            time.Time
	processorTime time.Duration
	counters      edge.Counters
}

// takeLoad returns the use of the edge's busiest resource between two samples, which is 1 at that resource's limit.
func (s *service) takeLoad(previous, current loadSample) float64 {
	elapsed := float64(current.at.Sub(previous.at))
	processorCount := float64(min(s.processors.maxCount, runtime.NumCPU()))
	coreShare := float64(s.host.TakeBusyTime()) / elapsed
	processorShare := float64(current.processorTime-previous.processorTime) / processorCount / elapsed
	// Only the queues and loops show the overload of a process that gets less processor time than it asks for.
	queueLoad := max(s.batches.TakeQueueLoad(), s.host.TakeLoopLoad()/maxProcessorShare)
	return max(coreShare/maxCoreShare, processorShare/maxProcessorShare, queueLoad)
}

// computeHandledShare returns the share of the reports between two readings that were not skipped. The counters start
// again from 0 if the node restarts within its process.
func computeHandledShare(previous, current edge.Counters) float64 {
	if current.SkippedReportCount <= previous.SkippedReportCount || current.ReportCount <= previous.ReportCount {
		return 1
	}
	return 1 - float64(current.SkippedReportCount-previous.SkippedReportCount)/float64(current.ReportCount-previous.ReportCount)
}
