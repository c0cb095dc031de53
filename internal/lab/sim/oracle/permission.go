package oracle

import (
	"fmt"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// edgePermission is what the oracle has seen of one edge's right to raise a cost.
type edgePermission struct {
	// rounds are those of the ledger that the edge has heard of.
	rounds []confirmation
	// freeze is the order that the edge has had since frozenAt, or nil if it is not frozen.
	freeze   *message.Freeze
	frozenAt clock.Millis
}

// raiseBan is why a directive may raise no ceiling. Its zero value is no ban.
type raiseBan struct {
	kind   checker.Kind
	reason string
}

func (o *Oracle) getPermission(edge *cluster.Process) *edgePermission {
	// Two processes under one name take the same players' requests.
	if o.permissions[edge.ID] == nil {
		o.permissions[edge.ID] = &edgePermission{}
	}
	return o.permissions[edge.ID]
}

// recordConfirmation follows a credit whose terms are those of the round that the ledger first sent at roundAt.
func (o *Oracle) recordConfirmation(m *cluster.Message, roundAt clock.Millis) {
	if permission := o.getPermission(m.To); !m.IsLost && m.DeliverAt-roundAt <= maxConfirmationAge {
		permission.rounds = append(permission.rounds, confirmation{roundAt, m.DeliverAt})
	}
}

func findFreeze(edge *cluster.Process) *message.Freeze {
	if n := edge.GetCallReceiver().GetNode(); n != nil && n.GetFreeze().GetFrozen() {
		return n.GetFreeze()
	}
	return nil
}

func (o *Oracle) sampleFreezes() {
	c := o.simulation.Cluster
	for _, edge := range c.ListProcesses(config.RoleEdge) {
		if permission, freeze := o.getPermission(edge), findFreeze(c.FindProcess(edge.ID)); freeze != permission.freeze {
			permission.freeze, permission.frozenAt = freeze, c.Now()
		}
	}
}

// findEdgeBan returns why edge could raise no ceiling at the true time at, whatever its telemetry was.
func (o *Oracle) findEdgeBan(edge *cluster.Process, at clock.Millis) raiseBan {
	permission := o.getPermission(edge)
	if permission.freeze != nil && permission.freeze == findFreeze(edge) && permission.frozenAt < at {
		return raiseBan{Override, fmt.Sprintf("it was frozen since %d ms", permission.frozenAt)}
	}
	for _, round := range slices.Backward(permission.rounds) {
		// The shards' replies repeat the rounds in any order.
		if at-round.sentAt > 2*maxConfirmationAge {
			break
		}
		if round.deliveredAt <= at && at-round.sentAt <= maxConfirmationAge {
			return raiseBan{}
		}
	}
	return raiseBan{checker.Budget, fmt.Sprintf("it had nothing from the ledger for %d ms", maxConfirmationAge)}
}

// findBan adds the freshness of cohort to edgeBan, which is a result of findEdgeBan for the same time.
func (o *Oracle) findBan(cohort *cohortState, at clock.Millis, edgeBan raiseBan) raiseBan {
	if o.isStale(cohort, at) {
		return raiseBan{checker.Freshness, fmt.Sprintf("its newest measurement was from %d ms", cohort.measuredAt)}
	}
	return edgeBan
}
