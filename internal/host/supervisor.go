package host

import (
	"context"
	"time"

	"kiwara.example/steer/internal/aggregator"
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/history"
	"kiwara.example/steer/internal/recorder"
	"kiwara.example/steer/internal/role"
	"kiwara.example/steer/internal/supervision"
	"kiwara.example/steer/internal/topology"
)

const statusInterval = 500 * time.Millisecond

func (h *Host) setFaults(faults supervision.Faults) { h.faults.Store(&faults) }

// openHistory makes an edge record each batch at the clock reading with which its core judged the batch.
func (h *Host) openHistory() (err error) {
	if h.Supervisor == nil || h.Supervisor.Initial.HistoryDirectory == "" || h.Self.Role != config.RoleEdge {
		return nil
	}
	if h.history, err = history.Create(h.Supervisor.Initial.HistoryDirectory, h.Self.Name); err != nil {
		return err
	}
	origin := h.Supervisor.Initial.Origin.Time()
	h.observer = recorder.NewEdge(topology.NodeID(h.Self.Name), topology.New(h.Deployment), h.history,
		func() int64 { return h.callTime.Sub(origin).Milliseconds() })
	return nil
}

func (h *Host) closeHistory() error {
	if h.history == nil {
		return nil
	}
	return h.history.Close()
}

// reportStatus sends the node's status to the launcher until ctx is done.
func (h *Host) reportStatus(ctx context.Context) {
	ticker := time.NewTicker(statusInterval)
	defer ticker.Stop()
	for {
		h.Supervisor.Send(h.getStatus())
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

func (h *Host) getStatus() supervision.NodeStatus {
	counters := &h.transport.Counters
	status := supervision.NodeStatus{SentBytes: counters.SentBytes.Load(), DroppedMessages: counters.DroppedEnvelopes.Load()}
	h.Do(func(_ clock.Millis, n *role.Node) {
		status.SettingsVersion, status.LedGroups = n.Settings().Version, n.ListLedGroups()
		switch core := n.Core().(type) {
		case *aggregator.Aggregator:
			status.EventCount = int64(core.EventCount())
		case *edge.Edge:
			status.ReportCount = int64(core.GetCounters().ReportCount)
		}
	})
	return status
}
