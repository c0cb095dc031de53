package status

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
)

func TestCongestionOfTheServiceIsNoFault(t *testing.T) {
	// failingCount is of the first PoP's 100 requests, and troubledCount of the first link's 100 viewers.
	type step struct {
		seconds       int
		targetKbps    float64
		failingCount  float32
		troubledCount uint32
		expected      []FindingKind
	}
	const congestedKbps = 2000
	failing := []FindingKind{kindPopFailing}
	peering := []FindingKind{kindPeering}
	for name, steps := range map[string][]step{
		"overdue requests count after the congestion": {
			{seconds: 8, targetKbps: congestedKbps, failingCount: 15},
			{seconds: 1, failingCount: 15, expected: failing},
		},
		"a PoP fails during congestion": {{seconds: 1, targetKbps: congestedKbps, failingCount: 45, expected: failing}},
		"a link recovers after the congestion": {
			{seconds: 5, targetKbps: congestedKbps, troubledCount: 100},
			{seconds: 10, troubledCount: 100},
			{seconds: 10},
		},
		"an impairment outlasts the congestion": {
			{seconds: 5, targetKbps: congestedKbps, troubledCount: 100},
			{seconds: 16, troubledCount: 100, expected: peering},
		},
		"a constant low target is no congestion": {
			{seconds: 90, targetKbps: congestedKbps},
			{seconds: 3, targetKbps: congestedKbps, troubledCount: 100, expected: peering},
		},
	} {
		f := newFixture(t)
		f.advanceSeconds(30)
		layout := f.Settings.Topology
		for index, s := range steps {
			pops := make([]*message.PopStatus, len(layout.Pops))
			for id := range pops {
				pops[id] = &message.PopStatus{Pop: uint32(id), TargetKbps: s.targetKbps, ProgressCount: 100}
			}
			pops[0].FailingCount = s.failingCount
			pops[0].ProgressCount -= s.failingCount
			f.getFirstStatus(config.RolePopAgent).Pops = pops
			providerCount := len(layout.Deployment.Providers)
			isp := &message.IspLinks{ViewerCount: 100, LinkViewers: make([]uint32, providerCount), TroubledViewers: make([]uint32, providerCount)}
			isp.LinkViewers[0], isp.LinkViewers[1] = 100, 100
			isp.TroubledViewers[0] = s.troubledCount
			f.getFirstStatus(config.RoleController).Shards = []*message.ShardStatus{{Leading: true, Links: []*message.IspLinks{isp}}}
			var cluster *Cluster
			for range s.seconds {
				for _, pop := range pops {
					pop.ReportedAtMs = int64(f.Now)
				}
				cluster = f.advanceSeconds(1)
			}
			var actual []FindingKind
			for _, finding := range cluster.Findings {
				if finding.Kind == kindPopFailing || finding.Kind == kindPeering {
					actual = append(actual, finding.Kind)
				}
			}
			if !slices.Equal(actual, s.expected) {
				t.Errorf("%s, step %d: findings %q, expected %q", name, index, actual, s.expected)
			}
		}
	}
}
