package edge

import (
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
)

// prefetch loads the parts of the leases of reports, at most prefetchCount, that the dispatcher reads. Each loop
// follows one level of pointers, so its cache misses overlap. The result only keeps the compiler from removing the loads.
func (l *leaseTable) prefetch(reports []player.Report) (sum uint64) {
	var buffer [prefetchCount]*message.Lease
	leases := buffer[:0]
	for index := range reports {
		if current := l.findCohort(reports[index].Cohort); current != nil {
			leases = append(leases, current.lease)
		}
	}
	for _, current := range leases {
		sum += uint64(len(current.Pops) + len(current.CeilingsKbps) + int(current.PremiumWeight))
	}
	for _, current := range leases {
		sum += readFirst(current.Pops) + readFirst(current.CeilingsKbps) + uint64(len(current.Hints.GetPathCosts()))
	}
	for _, current := range leases {
		sum += readFirst(current.Hints.GetPathCosts())
	}
	return sum
}

func readFirst(values []uint32) uint64 {
	if len(values) == 0 {
		return 0
	}
	return uint64(values[0])
}
