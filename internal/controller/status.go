package controller

import (
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/replica"
)

// FillStatus adds the controller's part to the node's status.
func (c *Controller) FillStatus(_ clock.Millis, result *message.NodeStatus) {
	replicas := c.host.ListStatus()
	result.UnreadyReason = replica.FindUnreadyReason(replicas)
	for _, hosted := range replicas {
		machine := c.machines[hosted.Group]
		shard := &message.ShardStatus{
			Shard: uint32(hosted.Group), Epoch: hosted.Term, Leading: c.findLeader(uint32(hosted.Group)) != nil,
			BatchNumber: machine.state.BatchNumber(), HaltReason: machine.state.HaltReason(),
		}
		if shard.Leading {
			shard.UnverifiedEdges = c.leaders[hosted.Group].listUnverifiedEdges()
		}
		if record := machine.lastRecord; shard.Leading && record != nil {
			shard.TelemetryNewestMs = record.TelemetryNewestMs
			shard.BudgetConfirmed = record.BudgetConfirmed
			shard.Subscription = machine.subscription
			shard.EventsPerSecond = c.leaders[hosted.Group].eventsPerSecond
			shard.ForecastErrors = record.Figures.GetForecastErrors()
			// Only a record that was planned from new telemetry has figures.
			if planner := c.leaders[hosted.Group].planner; planner != nil && record.Figures != nil {
				shard.Links = planner.ListLinks()
			}
		}
		result.Shards = append(result.Shards, shard)
	}
}
