package popagent

import (
	"testing"

	"kiwara.example/steer/internal/runtime/clock"
)

func TestEvacueesOfOneEdgePrecedeTheJoinersOfAnother(t *testing.T) {
	const evacueeCount = 5
	f := newFixture(t)
	f.reportFor(20, 100)
	requestForEvacuees := func(acceptedAt clock.Millis) int64 {
		requests := buildRequests(2, f.now, acceptedAt, 0, evacueeCount)
		requests.Requests[0].EvacueeCount = evacueeCount
		return f.deliver(requests).Grants[0].UsedLimit
	}
	f.requestAll(1)
	f.now += 100
	if grantedCount := requestForEvacuees(0); grantedCount != 0 {
		t.Fatalf("the evacuees got %d tokens that the other edge holds", grantedCount)
	}
	// The first edge has used all but 5 of its tokens, and returns those.
	f.now += 100
	joinerCount := f.deliver(buildRequests(1, f.now, f.now, 100-evacueeCount, 1e6)).Grants[0].UsedLimit - (100 - evacueeCount)
	if grantedCount := requestForEvacuees(f.now - 100); joinerCount != 0 || grantedCount != evacueeCount {
		t.Errorf("the joiners got %d tokens and the evacuees %d, expected 0 and %d", joinerCount, grantedCount, evacueeCount)
	}
}
