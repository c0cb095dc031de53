package node

import (
	"slices"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/link"
)

// No settings list the members of a pool. A node knows those that have sent it a header recently, and the members do not
// know each other. What named edges tell their peers, pop-agents and controllers therefore relay.

const (
	// memberTimeout is the silence after which a node forgets a member. None of that member's leases is fresh by then.
	memberTimeout = telemetry.MaxAge
	// stoppedMemberTimeout replaces memberTimeout for a member that was handing over.
	stoppedMemberTimeout = 2 * nodestatus.Interval
	// healthLifetime is how long a relay considers a member's health.
	healthLifetime = clock.Second
)

// poolState is a node's part in the pools.
type poolState struct {
	// adminAddress and isAwaitingOrders are used on a member.
	adminAddress     string
	isAwaitingOrders bool
	// healths is used on a relay, and is keyed by the pool.
	healths map[topology.NodeID][]memberHealth
	// groupProgress is used on a relay. It has the furthest of the edges' recent EdgeHealth.GroupsCompleteUntilMs.
	groupProgress map[uint32]shardProgress
	// memberClocks is used on a controller, so that the members know each other's clocks without any pop-agent.
	memberClocks player.ClockRelay
	// memberDeletedAt is when the node last forgot a member.
	memberDeletedAt clock.Millis
}

type memberHealth struct {
	member     topology.NodeID
	health     *message.EdgeHealth
	receivedAt clock.Millis
}

type shardProgress struct {
	completeUntilMs int64
	receivedAt      clock.Millis
}

// HasCurrentOrders reports whether the node has the settings and the freeze of the nodes that have disks. A member starts
// with nothing but a deployment file.
func (n *Node) HasCurrentOrders() bool { return !n.isAwaitingOrders }

// MayServe reports whether the node may answer players: it has its orders, and the other edges can date its grants.
func (n *Node) MayServe() bool {
	return n.HasCurrentOrders() && (n.isClockAnnounced == nil || n.isClockAnnounced(n.now))
}

// checkOrders ends a member's wait once no reachable node has later orders. It gives the slower nodes ledgerTimeout to answer,
// because the first may be cut off or on an old disk.
func (n *Node) checkOrders() {
	if !n.isAwaitingOrders {
		return
	}
	peers := n.links.ListPeers(func(id topology.NodeID) bool { return !n.buildRoleFilter(config.RoleAggregator)(id) })
	answers := slices.DeleteFunc(slices.Clone(peers), func(peer link.PeerState) bool {
		return peer.Header.GetSettingsVersion() == 0 || n.now-peer.ReceivedAt > nodestatus.MaxAge
	})
	witnesses := slices.DeleteFunc(slices.Clone(answers), func(peer link.PeerState) bool { return n.isForeign(peer.Header) })
	hasLaterOrders := func(peer link.PeerState) bool {
		return peer.Header.SettingsVersion > n.settings.Version || peer.Header.FreezeRank > status.RankFreeze(n.freeze)
	}
	hasAllAnswers := len(answers) == len(peers) || n.now-n.startedAt >= ledgerTimeout
	n.isAwaitingOrders = 2*len(witnesses) <= len(answers) || !hasAllAnswers || slices.ContainsFunc(witnesses, hasLaterOrders)
	if !n.isAwaitingOrders {
		n.confirmOrders()
	}
}

func (n *Node) recordHealth(member topology.NodeID, health *message.EdgeHealth) {
	n.healths[member.GetEntry()] = append(slices.DeleteFunc(n.healths[member.GetEntry()], func(known memberHealth) bool {
		return known.member == member || n.now-known.receivedAt > healthLifetime
	}), memberHealth{member, health, n.now})
}

// listMemberHealths returns the recent states of the members of pool other than receiver.
func (n *Node) listMemberHealths(pool, receiver topology.NodeID) (states []*message.MemberHealth) {
	for _, known := range n.healths[pool] {
		if known.member == receiver || n.now-known.receivedAt > healthLifetime {
			continue
		}
		if index := slices.IndexFunc(states, func(state *message.MemberHealth) bool { return state.Health.HasSameState(known.health) }); index >= 0 {
			states[index].MemberCount++
		} else {
			states = append(states, &message.MemberHealth{Pool: string(pool), MemberCount: 1, Health: known.health.CopyState()})
		}
	}
	return states
}

// relayHealth answers an edge with the health of the members to which it may give way.
func (n *Node) relayHealth(edge topology.NodeID, health *message.EdgeHealth) {
	reply := &message.EdgeHealth{GroupsCompleteUntilMs: n.mergeGroupProgress(health.GroupsCompleteUntilMs)}
	for _, pool := range n.settings.Topology.ListSiblingPools(edge) {
		reply.Members = append(reply.Members, n.listMemberHealths(pool, edge)...)
	}
	if edge.IsMember() {
		n.recordHealth(edge, health)
		if n.role == config.RoleController {
			n.memberClocks.RecordProof(n.now, player.ClockID(health.Clock))
			reply.ObservedClocks = n.memberClocks.ListClocks()
		}
	}
	n.Send(edge, reply)
}

// mergeGroupProgress returns the furthest progress of each shard of own, since each edge may lack another shard's leader.
func (n *Node) mergeGroupProgress(own map[uint32]int64) map[uint32]int64 {
	if n.groupProgress == nil {
		n.groupProgress = map[uint32]shardProgress{}
	}
	merged := make(map[uint32]int64, len(own))
	for shard, completeUntilMs := range own {
		if known := n.groupProgress[shard]; completeUntilMs >= known.completeUntilMs || n.now-known.receivedAt > healthLifetime {
			n.groupProgress[shard] = shardProgress{completeUntilMs, n.now}
		}
		merged[shard] = n.groupProgress[shard].completeUntilMs
	}
	return merged
}

func (n *Node) listMembers() []link.PeerState { return n.links.ListPeers(topology.NodeID.IsMember) }

func (n *Node) deleteSilentMembers() {
	n.memberClocks.DeleteExpired(n.now)
	for _, member := range n.listMembers() {
		if silence := n.now - member.ReceivedAt; silence > memberTimeout || member.Header.GetIsStopping() && silence > stoppedMemberTimeout {
			n.links.DeletePeer(member.ID)
			delete(n.statuses, member.ID)
			n.memberDeletedAt = n.now
		}
	}
}

// announceStop lets the nodes forget a member soon after its exit, and without taking it for a failure.
func (n *Node) announceStop() {
	if !n.self.IsMember() || n.links.IsStopping {
		return
	}
	n.links.IsStopping = true
	for _, peer := range n.links.ListPeers(func(topology.NodeID) bool { return true }) {
		n.links.RequestClock(n.now, peer.ID)
	}
}

// ListFreezeReceipts returns the members that have the node's freeze order or a later one, and those that may lack it.
func (n *Node) ListFreezeReceipts() (confirmed, unconfirmed []topology.NodeID) {
	for _, member := range n.listMembers() {
		if member.Header.GetFreezeRank() >= status.RankFreeze(n.freeze) {
			confirmed = append(confirmed, member.ID)
		} else if !member.Header.GetIsStopping() {
			unconfirmed = append(unconfirmed, member.ID)
		}
	}
	return confirmed, unconfirmed
}

// ExpandPools returns t with the members that report to this ledger in place of their pools.
func (n *Node) ExpandPools(t *topology.Topology) *topology.Topology {
	return nodestatus.ExpandPools(t, n.statuses)
}
