package popagent

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// A second process named edge-1 reaches only a second process named agent-1. Each side receives exactly what it would if the other
// were dead.
func TestIsolatedDuplicatesOfAnEdgeAndItsAgentExceedAHeadroomOnlyByThatEdgesShare(t *testing.T) {
	const headroom = 100
	deployment := roletest.NewDeployment()
	deployment.Pops[roletest.AlphaPop].CapacityKbps = 1e7
	deployment.Pops[roletest.AlphaPop].Headroom = headroom
	var grantedCounts [2]int64
	for side, edges := range [][]topology.NodeID{{"edge-1", "edge-2"}, {"edge-1"}} {
		f := newFixture(t)
		f.agent.Reconfigure(f.now, settings.NewInitial(deployment))
		for second := range 30 {
			f.now += clock.Second
			for index, edge := range edges {
				requests := buildRequests(uint64(index+1), f.now, f.now-clock.Second, 0, 1e6)
				requests.Requests[0].LeaseHolder, requests.Requests[0].LeaseStartMs = 1, int64(roletest.Start)
				f.agent.Receive(f.now, edge, requests)
				if reply := roletest.Take[*message.TokenGrants](f.outbox)[0].Payload; second == 29 {
					grantedCounts[side] += reply.Grants[0].UsedLimit
				}
			}
		}
	}
	if expected := [2]int64{headroom, headroom / 2}; grantedCounts != expected {
		t.Errorf("the two sides grant %v tokens of a headroom of %d, expected %v", grantedCounts, headroom, expected)
	}
	require.ExpectedFailure(t, "duplicate-edge-and-agent", `150 tokens`, checkHeadroom(grantedCounts[0]+grantedCounts[1], headroom))
}

// checkHeadroom returns an error if tokenCount exceeds headroom.
func checkHeadroom(tokenCount, headroom int64) error {
	if tokenCount > headroom {
		return fmt.Errorf("%d tokens for a headroom of %d", tokenCount, headroom)
	}
	return nil
}
