// Package balance moves shards between aggregators by their measured event rates.
//
// It keeps no durable state. The shards commit their own subscriptions and report them in their leaders' statuses, so
// a lost, late or repeated order is harmless, and a new leader of the ledger continues from the statuses.
package balance

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

const (
	// checkInterval is the period of the comparison of loads.
	checkInterval = 5 * clock.Second
	// confirmationCount is the number of checks in a row that must find something to move.
	confirmationCount = 3
	// minMoveInterval is the shortest time between two moves of one shard.
	minMoveInterval = 30 * clock.Second
	// unreachableTimeout is the age of its status beyond which an aggregator is unreachable.
	unreachableTimeout = 3 * clock.Second
	// marginShare, of the mean load, and minMargin, in events per second, are the least by which the target of a move
	// must stay below the load that the source had. Loads must shift by twice that before the move is undone.
	marginShare = 0.2
	minMargin   = 20
)

// Balancer runs on the ledger's leader. The zero value is ready for use.
type Balancer struct {
	checkedAt clock.Millis
	// imbalanceCount is the number of checks in a row that found something to move.
	imbalanceCount int
}

// Tick sends moves to the shards' leaders once an imbalance has lasted. statuses has the newest status of each node.
func (b *Balancer) Tick(now clock.Millis, t *topology.Topology, statuses map[topology.NodeID]*message.NodeStatus, send role.SendFunc) {
	if now-b.checkedAt < checkInterval {
		return
	}
	if now-b.checkedAt > 2*checkInterval {
		b.imbalanceCount = 0
	}
	b.checkedAt = now
	moves := newAggregatorLoads(now, t, statuses).planMoves()
	if len(moves) == 0 {
		b.imbalanceCount = 0
	} else {
		b.imbalanceCount++
	}
	if b.imbalanceCount >= confirmationCount {
		b.imbalanceCount = 0
		for _, m := range moves {
			send(m.shard.leader, &message.AggregatorMove{
				Shard: m.shard.Shard, Outgoing: string(m.source.name), Incoming: string(m.target.name), BaseMs: m.shard.Subscription.MovedAtMs,
			})
		}
	}
}

type aggregator struct {
	name          topology.NodeID
	site          string
	isUnreachable bool
	// load is in events per second.
	load   float64
	shards []*shard
}

type shard struct {
	*message.ShardStatus
	leader      topology.NodeID
	aggregators []*aggregator
	isMovable   bool
}

type move struct {
	shard          *shard
	source, target *aggregator
}

// aggregatorLoads is the aggregators with their shards, as they will be once the moves in progress are complete.
type aggregatorLoads []*aggregator

func newAggregatorLoads(now clock.Millis, t *topology.Topology, statuses map[topology.NodeID]*message.NodeStatus) (c aggregatorLoads) {
	isUnreachable := func(name topology.NodeID) bool {
		return now-clock.Millis(statuses[name].GetCreatedAtMs()) > unreachableTimeout
	}
	byName := map[string]*aggregator{}
	for _, name := range t.ListNodes(config.RoleAggregator) {
		byName[string(name)] = &aggregator{name: name, site: t.FindNode(name).Site, isUnreachable: isUnreachable(name)}
		c = append(c, byName[string(name)])
	}
	for _, s := range listShards(t, statuses) {
		subscription := s.Subscription
		// A move in the future comes from a leader whose clock was wrong.
		age := now - clock.Millis(subscription.MovedAtMs)
		s.isMovable = subscription.Incoming == "" && !isUnreachable(s.leader) && (age >= minMoveInterval || age < -clock.MaxSkew)
		for _, name := range append(slices.Clip(subscription.Aggregators), subscription.Incoming) {
			if a := byName[name]; a != nil && name != subscription.Outgoing {
				s.aggregators = append(s.aggregators, a)
				a.shards = append(a.shards, s)
				a.load += float64(s.EventsPerSecond)
			}
		}
	}
	return c
}

// listShards returns the status of each shard's latest known leader.
func listShards(t *topology.Topology, statuses map[topology.NodeID]*message.NodeStatus) []*shard {
	shards := make([]*shard, len(t.Shards))
	for _, controller := range t.ListNodes(config.RoleController) {
		for _, reported := range statuses[controller].GetShards() {
			if id := int(reported.Shard); id < len(shards) && reported.Subscription != nil && (shards[id] == nil || reported.Epoch > shards[id].Epoch) {
				shards[id] = &shard{ShardStatus: reported, leader: controller}
			}
		}
	}
	return slices.DeleteFunc(shards, func(s *shard) bool { return s == nil })
}

// planMoves empties the unreachable aggregators, and then relieves the busiest ones. It moves nothing unless most
// aggregators are reachable, since the ledger itself may be cut off, and the few that it reaches could not take all events.
func (c aggregatorLoads) planMoves() (moves []move) {
	reachableCount := 0
	totalLoad := 0.0
	for _, a := range c {
		totalLoad += a.load
		if !a.isUnreachable {
			reachableCount++
		}
	}
	if 2*reachableCount <= len(c) {
		return nil
	}
	margin := max(minMargin, marginShare*totalLoad/float64(reachableCount))
	for {
		m, found := c.findMove(margin)
		if !found {
			return moves
		}
		load := float64(m.shard.EventsPerSecond)
		m.source.load -= load
		m.target.load += load
		m.shard.isMovable = false
		moves = append(moves, m)
	}
}

// findMove returns the move that best relieves the first aggregator that has one: an unreachable one, or else the busiest.
func (c aggregatorLoads) findMove(margin float64) (best move, found bool) {
	slices.SortStableFunc(c, func(a, b *aggregator) int { return cmp.Compare(b.getPriority(), a.getPriority()) })
	for _, source := range c {
		lowestPeak := math.Inf(1)
		for _, s := range source.shards {
			target := c.findTarget(s, source)
			load := float64(s.EventsPerSecond)
			if target == nil || !source.isUnreachable && (load == 0 || target.load+load+margin > source.load) {
				continue
			}
			if peak := max(source.load-load, target.load+load); peak < lowestPeak {
				best = move{s, source, target}
				found = true
				lowestPeak = peak
			}
		}
		if found {
			break
		}
	}
	return best, found
}

func (a *aggregator) getPriority() float64 {
	if a.isUnreachable {
		return math.Inf(1)
	}
	return a.load
}

// findTarget returns the least loaded aggregator that can replace source for s, or nil. c is in descending order of
// load. No move puts the two aggregators of a shard in one site unless they already are.
func (c aggregatorLoads) findTarget(s *shard, source *aggregator) *aggregator {
	if !s.isMovable {
		return nil
	}
	for _, target := range slices.Backward(c) {
		conflicts := func(other *aggregator) bool {
			return other == target || other.site == target.site && target.site != source.site
		}
		if !target.isUnreachable && !slices.ContainsFunc(s.aggregators, conflicts) {
			return target
		}
	}
	return nil
}
