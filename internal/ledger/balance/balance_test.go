package balance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// fixture is a balancer with aggregators in three sites, and shards that carry out its moves at once.
type fixture struct {
	t             *testing.T
	now           clock.Millis
	topology      *topology.Topology
	balancer      Balancer
	shards        []*message.ShardStatus
	isUnreachable map[topology.NodeID]bool
	moveCount     int
}

func newFixture(t *testing.T, aggregatorCount, shardCount int) *fixture {
	deployment := roletest.NewDeployment()
	deployment.Regions[0].ShardCount = shardCount
	deployment.ISPs = make([]string, shardCount)
	deployment.Nodes = []config.Node{{Name: "controller-1", Role: config.RoleController}}
	for index := range aggregatorCount {
		deployment.Nodes = append(deployment.Nodes, config.Node{Name: fmt.Sprint("aggregator-", index), Role: config.RoleAggregator, Site: fmt.Sprint(index % 3)})
	}
	f := &fixture{t: t, now: roletest.Start, topology: topology.New(deployment), isUnreachable: map[topology.NodeID]bool{}}
	for id, shard := range f.topology.Shards {
		subscription := &message.Subscription{Aggregators: []string{string(shard.Aggregators[0]), string(shard.Aggregators[1])}}
		f.shards = append(f.shards, &message.ShardStatus{Shard: uint32(id), Subscription: subscription, EventsPerSecond: 10_000})
	}
	return f
}

// run returns the number of moves during duration.
func (f *fixture) run(duration clock.Millis) int {
	f.moveCount = 0
	for end := f.now + duration; f.now < end; f.now += clock.Second {
		statuses := map[topology.NodeID]*message.NodeStatus{"controller-1": {CreatedAtMs: int64(f.now), Shards: f.shards}}
		for _, name := range f.topology.ListNodes(config.RoleAggregator) {
			if !f.isUnreachable[name] {
				statuses[name] = &message.NodeStatus{CreatedAtMs: int64(f.now)}
			}
		}
		f.balancer.Tick(f.now, f.topology, statuses, f.applyMove)
	}
	return f.moveCount
}

func (f *fixture) applyMove(_ topology.NodeID, payload proto.Message) {
	move := payload.(*message.AggregatorMove)
	subscription := f.shards[move.Shard].Subscription
	subscription.Aggregators[slices.Index(subscription.Aggregators, move.Outgoing)] = move.Incoming
	getSite := func(index int) string {
		return f.topology.FindNode(topology.NodeID(subscription.Aggregators[index])).Site
	}
	if getSite(0) == getSite(1) || f.isUnreachable[topology.NodeID(move.Incoming)] || f.now-clock.Millis(subscription.MovedAtMs) < minMoveInterval {
		f.t.Errorf("move %v at %d ms results in %v", move, f.now, subscription)
	}
	subscription.MovedAtMs = int64(f.now)
	f.moveCount++
}

// measureLoads returns each aggregator's load relative to the mean of all, and the highest.
func (f *fixture) measureLoads() (ratios map[topology.NodeID]float32, highest float32) {
	ratios = map[topology.NodeID]float32{}
	totalLoad := float32(0)
	for _, shard := range f.shards {
		totalLoad += 2 * shard.EventsPerSecond
	}
	for _, shard := range f.shards {
		for _, name := range shard.Subscription.Aggregators {
			ratios[topology.NodeID(name)] += shard.EventsPerSecond * float32(len(f.topology.ListNodes(config.RoleAggregator))) / totalLoad
			highest = max(highest, ratios[topology.NodeID(name)])
		}
	}
	return ratios, highest
}

// scaleShardsOf multiplies the event rate of each shard of aggregator by factor.
func (f *fixture) scaleShardsOf(aggregator string, factor float32) {
	for _, shard := range f.shards {
		if slices.Contains(shard.Subscription.Aggregators, aggregator) {
			shard.EventsPerSecond *= factor
		}
	}
}

func TestSurgeIsSpreadAndNoiseMovesNothing(t *testing.T) {
	f := newFixture(t, 12, 120)
	f.scaleShardsOf("aggregator-0", 5)
	_, before := f.measureLoads()
	moveCount := f.run(2 * clock.Minute)
	if _, after := f.measureLoads(); before < 2.5 || after > 1.3 || moveCount > 40 {
		t.Errorf("%d moves took the highest load from %.2f to %.2f times the mean, expected at most 40 moves and 1.3", moveCount, before, after)
	}
	random := rand.New(rand.NewPCG(1, 1))
	rates := make([]float32, len(f.shards))
	noiseMoveCount := 0
	for id, shard := range f.shards {
		rates[id] = shard.EventsPerSecond
	}
	for period := range 720 {
		for id, shard := range f.shards {
			shard.EventsPerSecond = rates[id] * (0.9 + 0.2*random.Float32())
		}
		// The first minutes may complete moves that were just within the margin.
		if count := f.run(checkInterval); period >= 360 {
			noiseMoveCount += count
		}
	}
	if noiseMoveCount > 0 {
		t.Errorf("noise of 10%% caused %d moves in half an hour", noiseMoveCount)
	}
}

func TestBriefSurgeMovesNothing(t *testing.T) {
	f := newFixture(t, 6, 30)
	f.run(2 * clock.Minute)
	f.scaleShardsOf("aggregator-0", 8)
	moveCount := f.run(2 * checkInterval)
	f.scaleShardsOf("aggregator-0", 1.0/8)
	moveCount += f.run(clock.Minute)
	if moveCount > 0 {
		t.Errorf("a surge of 10 s caused %d moves", moveCount)
	}
}

func TestUnreachableAggregatorIsEmptiedAndRefilled(t *testing.T) {
	f := newFixture(t, 6, 60)
	f.isUnreachable["aggregator-0"] = true
	f.run(20 * clock.Second)
	if ratios, _ := f.measureLoads(); ratios["aggregator-0"] != 0 {
		t.Errorf("the unreachable aggregator has %.2f times the mean load", ratios["aggregator-0"])
	}
	clear(f.isUnreachable)
	f.run(2 * clock.Minute)
	if ratios, _ := f.measureLoads(); ratios["aggregator-0"] < 0.7 {
		t.Errorf("the aggregator has %.2f times the mean load 2 minutes after its return", ratios["aggregator-0"])
	}
}

func TestNothingMovesUnlessMostAggregatorsAreReachable(t *testing.T) {
	f := newFixture(t, 6, 60)
	f.isUnreachable = map[topology.NodeID]bool{"aggregator-0": true, "aggregator-1": true, "aggregator-2": true}
	if moveCount := f.run(clock.Minute); moveCount > 0 {
		t.Errorf("%d moves, expected none", moveCount)
	}
}
