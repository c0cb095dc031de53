package systemtest

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// findLowestGroupCeiling runs an audience with shares on PoPs whose capacity is capacityRatio times the usual.
func findLowestGroupCeiling(t *testing.T, shares scenario.PlayerShares, capacityRatio float64) (lowestKbps uint32) {
	world := newGroupScenario(shares, 30)
	world.Duration, world.Budget.Window = 2*time.Minute, time.Hour
	for index := range world.Topology.Providers {
		world.Topology.Providers[index].CapacityRatio = capacityRatio
	}
	s := startSystem(t, world, engine.Options{})
	lowestKbps = uint32(world.Topology.DeviceClasses[0].MaxKbps)
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		batch, _ := m.Payload.(*message.Batch)
		for _, decision := range batch.GetGroups().GetDecisions() {
			lowestKbps = min(lowestKbps, group.GetCeiling(decision, 0))
		}
	})
	s.requirePromises()
	return lowestKbps
}

// No measurement of the passive players reaches the shard.
func TestDeclaredCapacityCutsGroups(t *testing.T) {
	t.Parallel()
	for _, shares := range []scenario.PlayerShares{{Standard: 1}, {Passive: 1}} {
		if kbps := findLowestGroupCeiling(t, shares, 0.2); kbps < 730 || kbps > 2000 {
			t.Errorf("with the players %+v, the lowest ceiling is %d kbit/s, expected 730 to 2000", shares, kbps)
		}
	}
	if kbps := findLowestGroupCeiling(t, scenario.PlayerShares{Passive: 1}, 5); kbps != 7800 {
		t.Errorf("with ample capacity, the lowest ceiling is %d kbit/s, expected 7800", kbps)
	}
}

// The weights stand for members of a channel with a short ladder, or for departed ones behind a late meter.
func TestOverstatedMembersCutNoGroupsThatHaveHadAPlan(t *testing.T) {
	t.Parallel()
	world := newGroupScenario(scenario.PlayerShares{Standard: 1}, 30)
	world.Duration, world.Budget.Window = 2*time.Minute, time.Hour
	s := startSystem(t, world, engine.Options{})
	lowestKbps := uint32(7800)
	s.Cluster.AddInterceptor(func(m *cluster.Message) {
		if reply, isReply := m.Payload.(*message.SliceReply); isReply && m.SentAt > 40*second {
			reply = proto.CloneOf(reply)
			for pop := range reply.MemberWeights {
				reply.MemberWeights[pop] *= 100
			}
			m.Payload = reply
		}
		batch, _ := m.Payload.(*message.Batch)
		for _, decision := range batch.GetGroups().GetDecisions() {
			if m.SentAt > 40*second {
				lowestKbps = min(lowestKbps, group.GetCeiling(decision, 0))
			}
		}
	})
	s.scheduleFault(70*second, 0, (*cluster.Process).Kill, config.RoleAggregator)
	for _, at := range []clock.Millis{70 * second, 110 * second} {
		if s.RunUntil(at); lowestKbps < 7800 {
			t.Fatalf("at %d ms, the lowest ceiling is %d kbit/s, expected 7800", at, lowestKbps)
		}
	}
}
