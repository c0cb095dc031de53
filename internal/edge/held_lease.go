package edge

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

// banLifetime is the age of a lease's telemetry from which it keeps no session off a path. A planner's own suspension of a
// path ends after about that time.
const banLifetime = 2 * telemetry.MaxAge

// getHeldLease returns the lease of current without the overrides under which it was planned, since no planner may replace it
// when those end. The edge applies the present ones itself. Each PoP of region that the lease omits gets no weight, and the
// lease's highest ceiling. After banLifetime, the same goes for the failures under which it was planned.
func (l *leaseTable) getHeldLease(now clock.Millis, current *cohortLease, region topology.RegionID) *message.Lease {
	areBansExpired := now-current.measuredAt > banLifetime
	if current.held != nil && current.areBansExpired == areBansExpired {
		return current.held
	}
	current.held, current.areBansExpired = current.lease, areBansExpired
	defaultLease := l.regions[region].defaultLease
	pops := l.topology.Regions[region].Pops
	isOmitted := func(pop topology.PopID) bool { return !slices.Contains(current.lease.Pops, uint32(pop)) }
	isLimited := current.lease.GetExplanation().GetLimit() == message.Limit_LIMIT_OVERRIDE
	if current.lease == defaultLease || !isLimited && !areBansExpired && !slices.ContainsFunc(pops, isOmitted) {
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
	if areBansExpired {
		removeBans(held, defaultLease)
	}
	current.held = held
	return held
}

// removeBans deletes the path costs of held, and gives each of its paths without a weight the one in defaultLease.
func removeBans(held, defaultLease *message.Lease) {
	if held.Hints != nil {
		held.Hints.PathCosts = nil
	}
	for index, pop := range held.Pops {
		if defaultIndex := slices.Index(defaultLease.Pops, pop); held.Weights[index] == 0 && defaultIndex >= 0 {
			held.Weights[index] = defaultLease.Weights[defaultIndex]
		}
	}
}
