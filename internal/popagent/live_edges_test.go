package popagent

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestMembersOfAPoolLearnWhichEdgesStillRequestTokens(t *testing.T) {
	deployment := roletest.NewDeployment()
	deployment.Nodes[1].IsPool = true
	f := newFixture(t)
	f.agent.Reconfigure(f.now, settings.NewInitial(deployment))
	f.agent.Receive(f.now, "edge-2@a", buildRequests(7, f.now, 0, 0, 0))
	roletest.Take[*message.TokenGrants](f.outbox)
	expected := []uint32{uint32(player.NewClockID(1)), uint32(player.NewClockID(7))}
	for elapsed := clock.Second; elapsed <= 2*topology.AgentTimeout; elapsed += clock.Second {
		f.requestAll(1)
		f.reportFor(1, 100)
		if elapsed > topology.AgentTimeout {
			expected = expected[:1]
		}
		if live := f.deliver(buildRequests(1, f.now-1, 0, 0, 0)).LiveEdges; len(live) != 1 || !slices.Equal(live[0].Clocks, expected) {
			t.Fatalf("after %d ms, the live edges are %v, expected %v", elapsed, live, expected)
		}
	}
}
