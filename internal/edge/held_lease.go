package edge

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
)

// getHeldLease returns the lease of current without the overrides under which it was planned, since no planner may replace it
// when those end. The edge applies the present ones itself. Each PoP of region that the lease omits gets no weight, and the
// lease's highest ceiling.
func (l *leaseTable) getHeldLease(current *cohortLease, region topology.RegionID) *message.Lease {
	if current.held != nil {
		return current.held
	}
	current.held = current.lease
	pops := l.topology.Regions[region].Pops
	isOmitted := func(pop topology.PopID) bool { return !slices.Contains(current.lease.Pops, uint32(pop)) }
	isLimited := current.lease.GetExplanation().GetLimit() == message.Limit_LIMIT_OVERRIDE
	if !isLimited && !slices.ContainsFunc(pops, isOmitted) {
		return current.held
	}
	held := proto.CloneOf(current.lease)
	for _, pop := range pops {
		if isOmitted(pop) {
			held.Pops = append(held.Pops, uint32(pop))
			held.Weights = append(held.Weights, 0)
			held.CeilingsKbps = append(held.CeilingsKbps, lease.FindMaxCeiling(current.lease))
		}
	}
	if isLimited {
		held.CeilingsKbps = slices.Repeat([]uint32{l.topology.TopKbps}, len(held.Pops))
	}
	current.held = held
	return held
}
