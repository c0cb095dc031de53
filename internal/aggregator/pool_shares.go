package aggregator

import (
	"maps"
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// renewalInterval is the period of ShareRenewals, which equals that of an edge's token requests.
const renewalInterval clock.Millis = 250

// poolShares leases this node's share of each declared headroom that a pool may use, as a named edge does. The members of a
// pool cannot: only a fixed list of names keeps the shares of two agent processes from adding up to more than the whole.
// See journal/declared-headroom.md.
type poolShares struct {
	leases map[topology.PopID]*topology.HeadroomLease
	sentAt clock.Millis
	// answeredRequestAt has the time of the newest request that each agent has answered.
	answeredRequestAt map[topology.NodeID]clock.Millis
}

func (s *poolShares) reconfigure(t *topology.Topology) {
	previous := s.leases
	s.leases, s.answeredRequestAt = map[topology.PopID]*topology.HeadroomLease{}, map[topology.NodeID]clock.Millis{}
	for _, pop := range t.ListPoolPops() {
		switch {
		case !t.Pops[pop].IsDeclared:
		case previous[pop] == nil:
			s.leases[pop] = &topology.HeadroomLease{}
		default:
			s.leases[pop] = previous[pop]
		}
	}
}

func (s *poolShares) sendRenewals(now clock.Millis, t *topology.Topology, send role.SendFunc) {
	if len(s.leases) == 0 || now-s.sentAt < renewalInterval {
		return
	}
	s.sentAt = now
	renewalsByAgent := map[topology.NodeID][]*message.ShareRenewal{}
	for _, pop := range slices.Sorted(maps.Keys(s.leases)) {
		renewal := &message.ShareRenewal{Pop: uint32(pop), LeaseHolder: s.leases[pop].Incarnation, LeaseStartMs: int64(s.leases[pop].StartedAt)}
		for _, agent := range t.Pops[pop].ListAgents() {
			renewalsByAgent[agent] = append(renewalsByAgent[agent], renewal)
		}
	}
	for _, agent := range slices.Sorted(maps.Keys(renewalsByAgent)) {
		send(agent, &message.ShareRenewals{SentAtMs: int64(now), Renewals: renewalsByAgent[agent]})
	}
}

func (s *poolShares) recordPriorities(now clock.Millis, t *topology.Topology, agent topology.NodeID, reply *message.SharePriorities) {
	if clock.Millis(reply.RequestMs) <= s.answeredRequestAt[agent] {
		return
	}
	s.answeredRequestAt[agent] = clock.Millis(reply.RequestMs)
	for _, entry := range reply.Priorities {
		pop := topology.PopID(entry.Pop)
		if lease := s.leases[pop]; lease != nil && t.Pops[pop].ReportsTo(agent) {
			lease.Accept(now, &t.Pops[pop], agent, reply.AgentIncarnation, entry.LeasePriority)
		}
	}
}
