package edge

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// restartEdge replaces the second edge by a new process.
func (f *regionFixture) restartEdge() {
	env, outbox := roletest.NewEnvironment("edge-2", 3)
	env.StartedAt, env.Settings = f.now, f.edges[1].env.Settings
	f.edges[1], f.outboxes[1] = New(env, nil), outbox
}

func (f *regionFixture) getUnreadyReason(index int) string {
	status := &message.NodeStatus{}
	f.edges[index].FillStatus(f.now, status)
	return status.UnreadyReason
}

func TestEdgeBecomesReadyWhileItsShardHasNothingToSell(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	f.shard.Slice, f.shard.SeatLimit = spending.NewConstant(0), 0
	f.advance(2 * clock.Second)
	f.restartEdge()
	f.advance(2 * startTimeout)
	if reason := f.getUnreadyReason(1); reason != "" || f.edges[1].limiter.HasSupplier() {
		t.Errorf("the unready reason is %q and HasSupplier is %t, expected a ready edge without credit", reason, f.edges[1].limiter.HasSupplier())
	}
	f.isLedgerDown = true
	f.advance(clock.Minute)
	if reason := f.getUnreadyReason(1); reason != "" {
		t.Errorf("without the ledger, the edge is unready: %s", reason)
	}
}

func TestEdgeThatNoShardAnswersIsUnready(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	f.isSaleStopped = true
	f.advance(clock.Second)
	f.restartEdge()
	f.advance(clock.Minute)
	if f.getUnreadyReason(1) == "" {
		t.Error("the edge is ready, although no shard has answered it")
	}
}

func TestEdgeServesNoPlaylistOfAShardWhoseRecordsOnlyAPeerGets(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	deliverRecords := func(seconds int, edges ...*Edge) {
		for range seconds {
			for _, e := range edges {
				e.leases.groups[0].log.Apply(&message.GroupUpdate{CompleteUntilMs: int64(f.now + group.GetLead(e.GetTopology()))})
			}
			f.advance(clock.Second)
		}
	}
	expectServing := func(description string, expected ...bool) {
		t.Helper()
		for index, e := range f.edges {
			if isServing := e.RequestSchedule(f.now, group.ID{}, 0).CompleteUntil != 0; isServing != expected[index] {
				t.Errorf("%s, edge %d serves playlists: %t", description, index, isServing)
			}
		}
	}
	deliverRecords(3, f.edges[:]...)
	deliverRecords(1, f.edges[0])
	expectServing("with one record on its way", true, true)
	deliverRecords(1, f.edges[0])
	expectServing("after two records for only one edge", true, false)
	deliverRecords(1, f.edges[:]...)
	deliverRecords(10)
	expectServing("without a leader", true, true)
}

func TestEdgeGivesWayOnlyIfEachOfItsRegionsHasABetterOne(t *testing.T) {
	deployment := roletest.NewDeployment()
	deployment.Regions = append(deployment.Regions, config.Region{Name: "south"})
	deployment.Pops[1].Region, deployment.Nodes[0].Regions = "south", []string{"north", "south"}
	deployment.Nodes = append(deployment.Nodes, config.Node{Name: "edge-3", Role: config.RoleEdge, Regions: []string{"south"}})
	deployment.ApplyDefaults()
	allPops := []uint32{0, 1, 2}
	for description, c := range map[string]struct {
		report   *message.EdgeHealth
		expected bool
	}{
		"is unreachable":        {nil, false},
		"lacks the same role":   {&message.EdgeHealth{HasTokens: true, GrantedPops: allPops}, false},
		"lacks a PoP of south":  {&message.EdgeHealth{HasTokens: true, HasBatches: true}, false},
		"is better in all ways": {&message.EdgeHealth{HasTokens: true, HasBatches: true, GrantedPops: allPops}, true},
	} {
		env, _ := roletest.NewEnvironment("edge-1", 1)
		env.Settings = settings.NewInitial(deployment)
		e := New(env, nil)
		e.Receive(roletest.Start, "edge-2", &message.EdgeHealth{HasTokens: true, HasBatches: true, GrantedPops: allPops})
		if c.report != nil {
			e.Receive(roletest.Start, "edge-3", c.report)
		}
		e.peers.updateSiblings(roletest.Start)
		e.updateReadiness(roletest.Start, health{hasTokens: true}, allPops)
		if isInferior := e.peers.inferiorSince != 0; isInferior != c.expected {
			t.Errorf("the edge gives way: %t, if north has a better edge and that of south %s", isInferior, description)
		}
	}
}
