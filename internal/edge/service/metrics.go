package service

import (
	"kiwara.example/steer/internal/admin/metrics"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

func (s *service) writeMetrics(w metrics.Writer) {
	var current *message.NodeStatus
	var counters edge.Counters
	s.host.Do(func(_ clock.Millis, n *node.Node) {
		current = n.GetStatus()
		counters = node.GetCore[*edge.Edge](n).GetCounters()
	})
	w.WriteGauge("edge_report_interval_seconds", "The report interval, which an overloaded edge stretches.", float64(s.reportIntervalMs.Load())/1000)
	w.WriteFlag("edge_full", "Whether the edge is at its limit of connections.", s.isFull.Load())
	if current.GetEdge() == nil {
		return
	}
	w.WriteFlag("edge_frozen", "Whether the emergency freeze is in force on this edge.", current.Freeze.GetFrozen())
	w.WriteFlag("edge_budget_confirmed", "Whether the edge knows of a recent round of the ledger.", current.Edge.BudgetConfirmed)
	w.WriteGauge("edge_stale_shards", "Shards that have sent this edge no batch for 15 s.", float64(current.Edge.StaleShardCount))
	w.WriteCounter("edge_reports", "Player reports handled.", counters.ReportCount)
	w.WriteCounter("edge_skipped_reports", "Early reports that an overloaded edge answered with an empty directive.", counters.SkippedReportCount)
	w.WriteCounter("edge_rejected_reports", "Reports of a cohort that the edge does not serve, or beyond its session limit.", counters.RejectedReportCount)
	w.WriteCounter("edge_joins", "Joiners given a path.", counters.JoinCount)
	w.WriteCounter("edge_waiting_joins", "Replies that left a joiner without a path.", counters.WaitingJoinCount)
	w.WriteCounter("edge_moves", "Viewers sent to another path.", counters.MoveCount)
	w.WriteCounter("edge_batches", "Batches of leases applied.", counters.BatchCount)
	w.WriteCounter("edge_rejected_batches", "Batches refused as late, deposed or out of order.", counters.RejectedBatchCount)
}
