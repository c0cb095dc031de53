package status

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
)

// fixture is a monitor to which every node reports once a second.
type fixture struct {
	*Snapshot
	monitor Monitor
	// isSilent marks the nodes that send no status.
	isSilent map[topology.NodeID]bool
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Snapshot: newSnapshot(t), isSilent: map[topology.NodeID]bool{}}
	f.Now = 1_900_000_000_000
	f.Statuses = map[topology.NodeID]*message.NodeStatus{}
	for _, node := range f.Settings.Topology.Deployment.Nodes {
		f.Statuses[topology.NodeID(node.Name)] = &message.NodeStatus{}
	}
	return f
}

func (f *fixture) getFirstStatus(role config.Role) *message.NodeStatus {
	return f.Statuses[f.Settings.Topology.ListNodes(role)[0]]
}

func (f *fixture) advanceSeconds(count int) (cluster *Cluster) {
	for range count {
		f.Now += nodestatus.Interval
		for id, status := range f.Statuses {
			if !f.isSilent[id] {
				status.CreatedAtMs = int64(f.Now)
			}
		}
		cluster = f.monitor.Observe(f.Snapshot)
	}
	return cluster
}

func listFindings(cluster *Cluster, kind FindingKind) []Finding {
	return slices.DeleteFunc(slices.Clone(cluster.Findings), func(finding Finding) bool { return finding.Kind != kind })
}

func TestResolvedFindingsSurviveARelapseAndManyOthers(t *testing.T) {
	var monitor Monitor
	cluster := &Cluster{Time: time.Unix(1_900_000_000, 0)}
	observe := func(subjectCount int) {
		var d diagnosis
		for index := range subjectCount {
			d.add(Critical, kindPopFailing, fmt.Sprint(index), "fails")
		}
		cluster.Time = cluster.Time.Add(2 * time.Minute)
		monitor.updateFindings(cluster, d.findings)
	}
	for _, subjectCount := range []int{1, 0, 60, 0} {
		observe(subjectCount)
	}
	if len(cluster.Findings) != 61 {
		t.Errorf("%d resolved findings, expected 61", len(cluster.Findings))
	}
}

func TestGroupedFindingHasTheStartAndNamesOfItsMembers(t *testing.T) {
	f := newFixture(t)
	nodes := f.Settings.Topology.ListNodes(config.RoleController)
	firstStart := f.advanceSeconds(1).Time
	f.isSilent[nodes[0]] = true
	secondStart := f.advanceSeconds(100).Time
	f.isSilent[nodes[1]] = true
	f.advanceSeconds(10)
	f.isSilent[nodes[0]] = false
	if finding := listFindings(f.advanceSeconds(10), kindNodeSilent)[0]; !finding.Since.Equal(secondStart) {
		t.Errorf("%q began at %v, expected %v", finding.Text, finding.Since, secondStart)
	}
	f.isSilent[nodes[2]] = true
	f.advanceSeconds(10)
	clear(f.isSilent)
	finding := listFindings(f.advanceSeconds(1), kindNodeSilent)[0]
	if expected := fmt.Sprintf("%s, %s, %s", nodes[0], nodes[1], nodes[2]); !finding.Since.Equal(firstStart) || !strings.HasSuffix(finding.Text, expected) {
		t.Errorf("resolved finding %+v, expected %s since %v", finding, expected, firstStart)
	}
}

func TestNodeThatRestartsRepeatedlyIsReported(t *testing.T) {
	f := newFixture(t)
	for startCount := 1; startCount <= 4; startCount++ {
		f.getFirstStatus(config.RoleAggregator).StartedAtMs = int64(f.Now)
		if findings := listFindings(f.advanceSeconds(7), "node_restarting"); (len(findings) == 1) != (startCount == 4) {
			t.Errorf("after %d starts: findings %+v", startCount, findings)
		}
	}
}

func TestShardWithoutViewersHasNoStaleTelemetry(t *testing.T) {
	f := newFixture(t)
	f.getFirstStatus(config.RoleController).Shards = []*message.ShardStatus{{Leading: true, BudgetConfirmed: true}}
	edge := &message.EdgeStatus{Regions: []*message.Headcount{{ViewerCount: 100}}}
	f.getFirstStatus(config.RoleEdge).Edge = edge
	if findings := listFindings(f.advanceSeconds(1), kindTelemetryStale); len(findings) > 0 {
		t.Errorf("findings about an empty shard: %+v", findings)
	}
	edge.Shards = edge.Regions
	if findings := listFindings(f.advanceSeconds(1), kindTelemetryStale); len(findings) != 1 {
		t.Errorf("findings about a shard with viewers: %+v, expected one", findings)
	}
}

func TestEveryFindingHasAnAlert(t *testing.T) {
	rules, err := os.ReadFile("../../../deploy/prometheus/alerts.yaml")
	require.NoError(t, err)
	// Rules on other metrics cover these kinds. No action helps against kindLastMile or kindISPSlow until viewers stall.
	// A cap that limits the bitrate works as it should.
	exempt := []FindingKind{
		kindPopFailing, kindPopSilent, kindPopCapacityLost, kindPopUnderdelivers, "pop_reports_unusable", kindFrozen, kindAudienceDropped, kindLastMile, kindISPSlow,
		kindNodeSilent, kindNodeRestarted, kindNodeUnready, kindShardUnderReplicated, kindSettingsAhead, kindSettingsOutdated, "certificate_expiring",
		"cap_limits_bitrate",
	}
	for _, kind := range FindingKinds {
		if !slices.Contains(exempt, kind) && !strings.Contains(string(rules), fmt.Sprintf("kind=%q", kind)) {
			t.Errorf("no alert rule selects the finding %s", kind)
		}
	}
}
