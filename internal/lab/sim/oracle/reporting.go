package oracle

import (
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// measurementWatcher finds each cohort's first usable measurement after the last fault.
type measurementWatcher struct {
	*Oracle
	// healedAt is the end of the last fault, and from the earliest time of a measurement that counts.
	healedAt, from clock.Millis
	// sentAt has the last message of each session since healedAt.
	sentAt map[uint64]clock.Millis
	// estimatesKbps has each session's last throughput estimate.
	estimatesKbps map[uint64]uint32
	isMeasured    map[topology.CohortID]bool
	onFirst       func(cohort topology.CohortID, sentAt clock.Millis)
}

func (w *measurementWatcher) observeRequest(exchange *engine.Exchange) {
	if exchange.SentAt < w.healedAt {
		return
	}
	origin := w.topology.Windows.Origin
	for index := range exchange.Reports {
		report := &exchange.Reports[index]
		if w.canDate(report.Session, exchange.SentAt) && report.Flags&player.HasBuffer != 0 {
			w.recordMeasurement(report.Cohort, exchange.SentAt)
		}
	}
	for index := range exchange.Polls {
		poll := &exchange.Polls[index]
		// A repeated estimate is no new measurement: its player may have paused long ago.
		// Nor is a first one, unless the time of the player's arrival on its path bounds its age.
		canDateEstimate := poll.EchoedEstimate != 0 || w.estimatesKbps[poll.State.Session] != 0 || poll.State.MovedAt != 0
		isNewEstimate := canDateEstimate && poll.EstimateKbps != w.estimatesKbps[poll.State.Session]
		if poll.EstimateKbps > 0 {
			w.estimatesKbps[poll.State.Session] = poll.EstimateKbps
		}
		isMeasured := poll.Measurement.Flags&player.HasBuffer != 0 || isNewEstimate && hasEstimateOfOnePath(origin+exchange.SentAt, poll)
		if poll.Source != polling.FromGate && w.canDate(poll.State.Session, exchange.SentAt) && isMeasured {
			w.recordMeasurement(poll.State.Cohort, exchange.SentAt)
		}
	}
	for index := range exchange.Records {
		record := &exchange.Records[index]
		loggedAt := record.Measurement.At - origin
		if loggedAt >= w.from && exchange.SentAt-loggedAt <= w.from-w.healedAt {
			w.recordMeasurement(record.State.Cohort, exchange.SentAt)
		}
	}
}

// canDate records a message of session, and reports whether it can echo a recent reply of a correct clock. Any other
// cannot be told from one that has queued for long. An edge that a fault made exit answers nothing until its restart.
func (w *measurementWatcher) canDate(session uint64, sentAt clock.Millis) bool {
	answeredFrom := w.healedAt
	for _, process := range w.simulation.Cluster.ListProcesses(config.RoleEdge) {
		// A message at healedAt itself precedes the starts of that instant.
		if process.GetStartTime() == w.healedAt {
			answeredFrom = w.healedAt + 1
		}
	}
	for _, exit := range w.simulation.Cluster.ListExits() {
		if exit.Process.Role == config.RoleEdge {
			answeredFrom = max(answeredFrom, min(exit.At+cluster.RestartDelay+cluster.Quantum, w.from))
		}
	}
	previousAt, hasSent := w.sentAt[session]
	w.sentAt[session] = sentAt
	return hasSent && previousAt >= answeredFrom
}

func (w *measurementWatcher) recordMeasurement(id topology.CohortID, sentAt clock.Millis) {
	if sentAt >= w.from && !w.isMeasured[id] {
		w.isMeasured[id] = true
		w.onFirst(id, sentAt)
	}
}

// hasEstimateOfOnePath is false just after a move or a failover, while the player's average still includes its old path.
func hasEstimateOfOnePath(now clock.Millis, poll *polling.Poll) bool {
	hasMoved := poll.State.PreviousPath != topology.NoPop && now-poll.State.MovedAt < polling.MoveGrace
	return poll.EstimateKbps > 0 && poll.Pathway == poll.State.Path && !hasMoved
}
