package node

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

func TestPoolIsFullOnlyIfAllOfItsHealthiestMembersAre(t *testing.T) {
	n := &Node{poolState: poolState{healths: map[topology.NodeID][]memberHealth{}}}
	for _, step := range []struct {
		member   topology.NodeID
		health   *message.EdgeHealth
		expected bool
	}{
		{"east@a", &message.EdgeHealth{HasTokens: true, IsFull: true}, true},
		{"east@b", &message.EdgeHealth{}, true},
		{"east@b", &message.EdgeHealth{HasTokens: true, IsDraining: true}, true},
		{"east@b", &message.EdgeHealth{HasTokens: true}, false},
		{"east@a", &message.EdgeHealth{HasTokens: true, IsFull: true}, false},
		{"east@b", &message.EdgeHealth{HasTokens: true, IsFull: true}, true},
	} {
		if best := n.recordHealth(step.member, step.health); best.IsFull != step.expected {
			t.Errorf("after %s reported %v, IsFull is %t, expected %t", step.member, step.health, best.IsFull, step.expected)
		}
	}
}
