package status

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
)

func TestPopDiagnosis(t *testing.T) {
	// The PoP reports 1 Gbit/s, and each viewer takes 1 Mbit/s.
	type step struct {
		seconds, viewerCount int
		status               *message.PopStatus
		expected             []string
	}
	healthy := step{30, 300, &message.PopStatus{ProgressCount: 100}, nil}
	idle := step{30, 0, &message.PopStatus{}, nil}
	brownout := &message.PopStatus{EstimatedCapacityKbps: 200_000}
	partlyFailing := &message.PopStatus{FailingCount: 25, ProgressCount: 75}
	for name, steps := range map[string][]step{
		"load of other tenants":                {healthy, {30, 300, &message.PopStatus{AvailableKbps: 400_000, EstimatedCapacityKbps: 400_000}, nil}},
		"low estimate that no load has tested": {{30, 50, &message.PopStatus{}, nil}, {30, 50, brownout, nil}},
		"brownout outlasts its viewers": {
			healthy, {2, 300, brownout, []string{"notice pop_underdelivers"}}, {30, 300, brownout, []string{"critical pop_underdelivers"}},
			{60, 0, brownout, []string{"critical pop_underdelivers"}}, idle,
		},
		"first requests of a new audience": {idle, {10, 300, &message.PopStatus{Failing: true, FailingCount: 50, EstimatedCapacityKbps: 200_000}, nil}},
		"failure that outlasts a surge":    {idle, {60, 300, &message.PopStatus{Failing: true}, []string{"critical pop_failing"}}},
		"a quarter of the requests fail":   {healthy, {5, 300, partlyFailing, []string{"notice pop_failing"}}, {30, 300, partlyFailing, []string{"warning pop_failing"}}, healthy},
		"an outage is evident at once":     {healthy, {1, 300, &message.PopStatus{Failing: true, FailingCount: 50}, []string{"critical pop_failing"}}},
		"brief congestion":                 {healthy, {15, 300, &message.PopStatus{Failing: true, FailingCount: 10, ProgressCount: 10}, []string{"notice pop_failing"}}, healthy},
		"too few viewers to blame a PoP":   {{300, 15, &message.PopStatus{EstimatedCapacityKbps: 20_000}, []string{"notice pop_underdelivers"}}},
		"one viewer's requests fail":       {{60, 3, &message.PopStatus{FailingCount: 1, ProgressCount: 2}, nil}},
	} {
		f := newFixture(t)
		for index, s := range steps {
			f.setPopAudience(&message.Headcount{ViewerCount: int64(s.viewerCount), BitrateSumKbps: int64(1000 * s.viewerCount)})
			f.getFirstStatus(config.RolePopAgent).Pops = []*message.PopStatus{s.status}
			s.status.CapacityKbps = 1_000_000
			var cluster *Cluster
			for range s.seconds {
				s.status.ReportedAtMs = int64(f.Now)
				cluster = f.advanceSeconds(1)
			}
			var actual []string
			for _, finding := range cluster.Findings {
				if finding.Subject == cluster.Pops[0].Name && finding.ResolvedAt.IsZero() {
					actual = append(actual, string(finding.Severity)+" "+string(finding.Kind))
				}
			}
			if !slices.Equal(actual, s.expected) {
				t.Errorf("%s, step %d: findings %q, expected %q", name, index, actual, s.expected)
			}
		}
	}
}

// setPopAudience makes the first edge report counts as the audience of the first region and PoP, and the others report nobody.
func (f *fixture) setPopAudience(counts *message.Headcount) {
	for _, edge := range f.Settings.Topology.ListNodes(config.RoleEdge) {
		f.Statuses[edge].Edge = &message.EdgeStatus{}
	}
	f.getFirstStatus(config.RoleEdge).Edge = &message.EdgeStatus{Regions: []*message.Headcount{counts}, Pops: []*message.Headcount{counts}}
}

func TestBannedPopOfASmallAudienceIsDegraded(t *testing.T) {
	f := newFixture(t)
	f.setPopAudience(&message.Headcount{ViewerCount: 5})
	for _, step := range []struct {
		seconds   int
		isFailing bool
		expected  PopHealth
	}{{30, false, PopHealthy}, {10, true, PopHealthy}, {170, true, PopDegraded}, {1, false, PopHealthy}} {
		var cluster *Cluster
		for range step.seconds {
			f.getFirstStatus(config.RolePopAgent).Pops = []*message.PopStatus{{ReportedAtMs: int64(f.Now), CapacityKbps: 1_000_000, Failing: step.isFailing}}
			cluster = f.advanceSeconds(1)
		}
		if health := cluster.Pops[0].Health; health != step.expected {
			t.Errorf("%+v: health %s", step, health)
		}
	}
}

func TestPassiveJoinersThatNoGateShowsAreNoDrop(t *testing.T) {
	for passiveCount, expectedCount := range map[int64]int64{0: 60, 60: 0} {
		f := newFixture(t)
		f.Settings.Topology.Pops[0].Gate = ""
		f.setPopAudience(&message.Headcount{ViewerCount: 200, PassiveCount: passiveCount})
		f.advanceSeconds(30)
		f.setPopAudience(&message.Headcount{ViewerCount: 140})
		if missingCount := f.advanceSeconds(5).Audience.MissingCount; missingCount != expectedCount {
			t.Errorf("%d viewers are missing after 60 fell silent, of whom %d were passive; expected %d", missingCount, passiveCount, expectedCount)
		}
	}
}
