package host

import (
	"context"
	"runtime"
	"time"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/role"
	"kiwara.example/steer/internal/supervision"
)

const (
	loadInterval = time.Second
	// maxCoreShare is the share of time for which an edge's core may be busy, and maxProcessorShare the share of its
	// processors that the process may use, before players are asked to report less often.
	maxCoreShare      = 0.7
	maxProcessorShare = 0.85
	// maxRelaxation limits the shortening of the interval per loadInterval, because its effect takes an interval to show.
	maxRelaxation = 0.9
)

// stretchInterval returns the report interval that brings load, which is 1 at the limit, to 1. It is at most half the
// directive hold, so that one lost reply does not lower a player's ceiling.
func stretchInterval(current time.Duration, load float64, player config.Player) time.Duration {
	stretched := time.Duration(float64(current) * max(load, maxRelaxation))
	return max(player.ReportInterval, min(stretched, player.DirectiveHold/2))
}

// regulateReportRate stretches the report interval of an edge's players while it is overloaded.
func (h *Host) regulateReportRate(ctx context.Context) {
	ticker := time.NewTicker(loadInterval)
	defer ticker.Stop()
	player := h.Deployment.Player
	interval, measuredAt, processorTime := player.ReportInterval, time.Now(), supervision.MeasureCPU()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		h.Do(func(_ clock.Millis, n *role.Node) {
			elapsed, used := h.callTime.Sub(measuredAt), supervision.MeasureCPU()-processorTime
			load := max(float64(h.busyTime)/maxCoreShare, float64(used)/float64(runtime.GOMAXPROCS(0))/maxProcessorShare) / float64(elapsed)
			measuredAt, processorTime, h.busyTime = h.callTime, processorTime+used, 0
			wasStretched := interval > player.ReportInterval
			interval = stretchInterval(interval, load, player)
			requested := clock.Millis(0)
			if interval > player.ReportInterval {
				requested = clock.FromDuration(interval)
			}
			if isStretched := requested != 0; isStretched != wasStretched {
				h.Logger.Warn("overload state changed", "overloaded", isStretched, "load", load)
			}
			h.reportIntervalMs.Store(interval.Milliseconds())
			n.Core().(*edge.Edge).RequestReportInterval(requested)
		})
	}
}
