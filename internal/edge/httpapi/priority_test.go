package httpapi

import (
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/promise"
)

func TestSparePathwayReturnsAPlayerToABannedPop(t *testing.T) {
	v := newFixture(t).startPlaying(popB)
	current := v.server.getCatalog()
	current.topology.Deployment.Pops[popA].SpareBaseURL = "https://a2.example/"
	v.server.catalog.Store(newCatalog(&v.server.options))
	expectPriority := func(used, expected string) {
		t.Helper()
		expectEqual(t, "priority on "+used, strings.Join(v.poll("_HLS_pathway="+used).Pathways, " "), expected)
	}
	expectPriority("cdn-b", "cdn-b cdn-a cdn-a.spare")
	v.edge.moveTo = popA
	expectPriority("cdn-b", "cdn-a cdn-a.spare cdn-b")
	expectPriority("cdn-a.spare", "cdn-a.spare cdn-b cdn-a")
	expectEqual(t, "reported path", v.getLastReport().Path, popA)
	expectPriority("cdn-a", "cdn-a cdn-b cdn-a.spare")
}

func TestModuleFallbacksHaveAnAdmissionGateAndAPaidFloor(t *testing.T) {
	current := newFixture(t).server.getCatalog()
	var poll polling.Poll
	poll.Pathways.Add(popA)
	poll.Pathways.Add(popB)
	expectFallbacks := func(expected string) {
		t.Helper()
		expectEqual(t, "member", string(current.appendFallbacks(nil, &poll)), `,"X-FALLBACKS":`+expected)
	}
	pops := current.topology.Pops
	pops[popB].Gate = config.GateEdgeCompute
	expectFallbacks(`[]`)
	pops[popA].Gate = config.GateSelfRun
	pops[popB].Gate = config.GateSelfRun
	expectFallbacks(`["cdn-a","cdn-b"]`)
	pops[popB].Price++
	expectFallbacks(`["cdn-a","cdn-b"]`)
	pops[popB].Premium = true
	expectFallbacks(`["cdn-a"]`)
}

func TestMoveNamesThePreviousPathway(t *testing.T) {
	current := newFixture(t).server.getCatalog()
	var poll polling.Poll
	poll.Pathways.Add(popB)
	poll.State.PreviousPath = popA
	expectEqual(t, "member", string(current.appendPrevious(nil, &poll)), `,"X-PREVIOUS":"cdn-a"`)
	current.topology.Pops[popA].Price++
	current.topology.Pops[popA].Premium = true
	expectEqual(t, "member for a costlier premium PoP", string(current.appendPrevious(nil, &poll)), `,"X-PREVIOUS":"cdn-a"`)
	poll.RepliedAt = poll.State.MovedAt + promise.IdleTimeoutMs
	expectEqual(t, "member once that PoP counts the player as idle", string(current.appendPrevious(nil, &poll)), "")
}

func TestPlayerStaysOnTheRelativePathwayUntilItIsMoved(t *testing.T) {
	f := newFixture(t)
	f.edge.moveTo = popB
	v := f.join()
	for range 4 {
		expectEqual(t, "priority", strings.Join(v.poll("_HLS_pathway=.").Pathways, " "), ". cdn-a")
		expectEqual(t, "reported path", v.getLastReport().Path, popB)
	}
	f.edge.moveTo = popA
	expectEqual(t, "priority of a move", strings.Join(v.poll("_HLS_pathway=.").Pathways, " "), "cdn-a cdn-b")
}
