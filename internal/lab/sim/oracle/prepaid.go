package oracle

import (
	"cmp"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/checker"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// adoptionTime is the time from an edge's start until its peers have adopted its predecessor's sessions.
	adoptionTime = 4 * clock.Second
	// floorTolerance covers the change of an edge's floor reservations between two of its requests.
	floorTolerance = 1.1
)

// recordFloorCoverage follows each request of edge.
func (w *budgetWatcher) recordFloorCoverage(edge *cluster.Process, now clock.Millis) {
	account := w.edges[edge]
	floor, _ := account.getSchedule(now).FindRange(clock.Millis(account.request.SentAtMs), spending.Forever)
	floor = max(floor, w.model.ComputePrepaidRate(edge.ID))
	if spending.DecodeSchedule(account.request.Commitment).FinalRate() <= floor.Scale(floorTolerance) {
		account.floorsCoveredAt = now
	}
}

// recordPrepaidJoin reports whether another incarnation of edge has used the prepaid reservations before.
func (w *budgetWatcher) recordPrepaidJoin(edge topology.NodeID, incarnation uint64) (isReuse bool) {
	w.firstPrepaidUsers[edge] = cmp.Or(w.firstPrepaidUsers[edge], incarnation)
	return w.firstPrepaidUsers[edge] != incarnation
}

// checkPrepaidJoins checks that an edge admits nobody on its prepaid reservations while a peer may hold the sessions that an
// earlier incarnation admitted on them.
func (w *budgetWatcher) checkPrepaidJoins(exchange *engine.Exchange) {
	c := w.simulation.Cluster
	account := w.edges[exchange.Process]
	account.getSchedule(c.Now())
	if account.held.GetIncarnation() == account.incarnation || exchange.HandledAt < account.startedAt {
		return
	}
	for index, report := range exchange.Reports {
		// Another process under the edge's name may have answered.
		directive := &exchange.Directives[index]
		if report.Path != topology.NoPop || directive.MoveTo == topology.NoPop || directive.Clock != player.NewClockID(account.incarnation) {
			continue
		}
		if !w.recordPrepaidJoin(exchange.Process.ID, account.incarnation) {
			return
		}
		for _, id := range w.topology.Regions[report.Cohort.Region()].Edges {
			peer := c.FindProcess(id)
			// An allowance can cover the peer's sessions before its next request.
			if other := w.edges[peer]; peer.GetNode() != nil && other.request != nil && other.request.Incarnation == other.incarnation {
				w.recordFloorCoverage(peer, c.Now())
			}
			if peer != exchange.Process && w.edges[peer].floorsCoveredAt < account.startedAt+adoptionTime-clock.Second {
				w.result.AddViolation(checker.Budget, "at %d ms, %s uses its prepaid reservations, and %s has lacked floor reservations since %d ms",
					exchange.HandledAt, exchange.Process, peer, w.edges[peer].floorsCoveredAt)
				return
			}
		}
	}
}
