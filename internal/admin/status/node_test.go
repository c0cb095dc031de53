package status

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
)

func TestRestartIsAFindingUnlessTheNodeWasSilent(t *testing.T) {
	for silentSeconds, expectedCount := range map[int]int{0: 1, 2: 1, 10: 0} {
		f := newFixture(t)
		edge := f.Settings.Topology.ListNodes(config.RoleEdge)[0]
		f.Statuses[edge].StartedAtMs = int64(f.Now)
		f.advanceSeconds(30)
		f.isSilent[edge] = true
		f.advanceSeconds(silentSeconds)
		f.isSilent[edge] = false
		f.Statuses[edge].StartedAtMs = int64(f.Now)
		findings := listFindings(f.advanceSeconds(60), kindNodeRestarted)
		if len(findings) != expectedCount || expectedCount == 1 && findings[0].Members[0].Name != string(edge) {
			t.Errorf("after %d s without a status: findings %+v, expected %d about %s", silentSeconds, findings, expectedCount, edge)
		}
	}
}

func TestAudienceIsPartialWhileAnEdgeStarts(t *testing.T) {
	f := newPopFixture(t)
	f.getFirstStatus(config.RoleEdge).Edge.IsStarting = true
	cluster := f.playSeconds(1)
	if !cluster.IsPartial || cluster.Audience.Coverage.State != CoveragePartial || cluster.Regions[0].Coverage.State != CoveragePartial {
		t.Errorf("audience %+v and region %+v, expected both partial", cluster.Audience, cluster.Regions[0])
	}
}

func TestRefusalsOfAllRegionsCountForTheService(t *testing.T) {
	f := newFixture(t)
	f.getFirstStatus(config.RoleEdge).Edge = &message.EdgeStatus{Regions: []*message.Headcount{{RefusedCount: 70}, {Key: 1, RefusedCount: 9}}}
	if count := f.advanceSeconds(1).Audience.RefusedPerSecond; count != 79 {
		t.Errorf("%v refusals, expected 79", count)
	}
}
