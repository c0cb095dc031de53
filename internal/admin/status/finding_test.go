package status

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
)

func newSnapshot(t *testing.T) *Snapshot {
	deployment, err := config.Load("../../config/testdata/deployment.yaml")
	require.NoError(t, err)
	return &Snapshot{Self: "ledger-1", Settings: settings.NewInitial(deployment)}
}

func TestProviderOutageIsNotReportedAsPeering(t *testing.T) {
	snapshot := newSnapshot(t)
	cluster := snapshot.buildCluster(snapshot.sumEdges())
	for index, pop := range cluster.Pops {
		if pop.Provider == "alpha" {
			cluster.Pops[index].Health = PopSilent
		}
	}
	providerCount := len(snapshot.Settings.Topology.Deployment.Providers)
	links := &message.IspLinks{ViewerCount: 2000, LinkViewers: make([]uint32, providerCount), TroubledViewers: make([]uint32, providerCount)}
	copy(links.LinkViewers, []uint32{1000, 1000, 100})
	copy(links.TroubledViewers, []uint32{1000, 1000})
	cluster.Shards[0].links = []*message.IspLinks{links}
	d := diagnosis{Snapshot: snapshot, cluster: cluster}
	for range minPeeringSeconds {
		d.findings = nil
		d.checkPops(nil)
		d.checkISPs()
	}
	var actual []string
	for _, finding := range d.findings {
		actual = append(actual, finding.Text)
	}
	expected := []string{
		"2 of 2 PoPs of alpha are not reporting, and admit no viewer: alpha-north, alpha-south",
		"The peering with bravo is slow or fails for these ISPs: north/" + snapshot.Settings.Topology.Deployment.ISPs[0],
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("findings %q, expected %q", actual, expected)
	}
}

func TestPopsWithoutAWorkingStandbyAreReported(t *testing.T) {
	deployment, err := config.Load("../../../deploy/example.yaml")
	require.NoError(t, err)
	if warnings := topology.New(deployment).ListWarnings(); len(warnings) > 0 {
		t.Errorf("the example has the warnings %q", warnings)
	}
	deployment.Nodes[slices.IndexFunc(deployment.Nodes, func(node config.Node) bool { return node.Name == "pop-agent-1" })].StandbyPops = nil
	snapshot := &Snapshot{Settings: settings.NewInitial(deployment)}
	snapshot.Statuses = map[topology.NodeID]*message.NodeStatus{"pop-agent-1": {}, "pop-agent-2": {UnreportedStandbyPops: []uint32{0}}}
	d := diagnosis{Snapshot: snapshot, cluster: snapshot.buildCluster(snapshot.sumEdges())}
	d.checkStandbys()
	expected := topology.NoStandbyWarning + ": bravo-east, alpha-west"
	if len(d.findings) != 2 || d.findings[0].Text != expected || !strings.HasSuffix(d.findings[1].Text, ": alpha-east") ||
		!slices.Equal(topology.New(deployment).ListWarnings(), []string{expected}) {
		t.Errorf("findings %+v and warnings %q, expected %q and a finding about alpha-east", d.findings, topology.New(deployment).ListWarnings(), expected)
	}
}

func TestEstimatedSpendIncludesFinalEstimates(t *testing.T) {
	snapshot := newSnapshot(t)
	snapshot.Statuses = map[topology.NodeID]*message.NodeStatus{
		"ledger-1": {Ledger: &message.LedgerStatus{Leading: true, SpentMicros: 10_000_000, EstimatedMicros: 1_000_000}},
	}
	for _, c := range []struct {
		spend           *message.WindowSpend
		expectedDollars float64
	}{
		{nil, 1},
		{&message.WindowSpend{BoundMicros: 9_000_000, ProviderMicros: []int64{4_000_000, 3_000_000}}, 3},
		{&message.WindowSpend{BoundMicros: 9_000_000, ProviderMicros: []int64{9_500_000}}, 1},
		{&message.WindowSpend{BoundMicros: 20_000_000}, 10},
	} {
		snapshot.Spend = c.spend
		if actual := snapshot.buildBudget(0).EstimatedDollars; actual != c.expectedDollars {
			t.Errorf("spend %v: estimated $%v, expected $%v", c.spend, actual, c.expectedDollars)
		}
	}
}

func TestResolvedFindingShowsItsWorstFigure(t *testing.T) {
	var monitor Monitor
	cluster := &Cluster{Time: time.Unix(1_900_000_000, 0)}
	for _, step := range []struct {
		estimatedKbps int64
		expected      string
	}{{60, "60%"}, {30, "30%"}, {70, "70%"}, {100, "30%"}, {100, "30%"}} {
		cluster.Time = cluster.Time.Add(10 * time.Second)
		d := diagnosis{cluster: cluster, popTrends: trends{"": {}}}
		group := Group{Audience: Audience{ViewerCount: 100, MeanBitrateKbps: 1}}
		d.checkReportingPop(&Pop{Group: group, CapacityKbps: 100, EstimatedCapacityKbps: step.estimatedKbps}, &message.CapacityPeak{Kbps: 100})
		monitor.updateFindings(cluster, d.findings)
		if len(cluster.Findings) != 1 || !strings.Contains(cluster.Findings[0].Text, step.expected) {
			t.Fatalf("at %d kbit/s: findings %+v, expected one with %s", step.estimatedKbps, cluster.Findings, step.expected)
		}
	}
}

func TestUncontrolledSpendNearTheCapIsCritical(t *testing.T) {
	snapshot := newSnapshot(t)
	for micros, expectedCount := range map[int64]int{7_000_000: 0, 9_000_000: 1} {
		snapshot.Statuses = map[topology.NodeID]*message.NodeStatus{"ledger-1": {Ledger: &message.LedgerStatus{UncontrolledMicros: micros}}}
		d := diagnosis{Snapshot: snapshot, cluster: &Cluster{Budget: Budget{Leader: "ledger-1", CapDollars: 10}}}
		d.checkUncontrolledSpend()
		if len(d.findings) != expectedCount {
			t.Errorf("%d micro-dollars of a $10 cap: findings %+v, expected %d", micros, d.findings, expectedCount)
		}
	}
}

func TestExceededCapIsReportedBeforeAndAfterwards(t *testing.T) {
	for _, test := range []struct {
		ledger          *message.LedgerStatus
		forecastDollars float64
		spentDollars    float64
		expectedCount   int
	}{
		{&message.LedgerStatus{UncontrolledMicros: 1}, 9, 0, 0},
		{&message.LedgerStatus{UncontrolledMicros: 1}, 14, 0, 1},
		{&message.LedgerStatus{ExcessMicros: 1}, 0, 0, 1},
		{&message.LedgerStatus{}, 9, 11, 1},
	} {
		snapshot := newSnapshot(t)
		snapshot.Statuses = map[topology.NodeID]*message.NodeStatus{"ledger-1": {Ledger: test.ledger}}
		d := diagnosis{Snapshot: snapshot, cluster: &Cluster{Budget: Budget{Leader: "ledger-1", CapDollars: 10, ForecastDollars: test.forecastDollars, SpentDollars: test.spentDollars}}}
		d.checkExcessSpend()
		if len(d.findings) != test.expectedCount {
			t.Errorf("%v at a forecast of $%v: findings %+v, expected %d", test.ledger, test.forecastDollars, d.findings, test.expectedCount)
		}
	}
}

func TestReplicaIsCurrentByItsDelayAtAnyPeriod(t *testing.T) {
	for _, period := range []time.Duration{100 * time.Millisecond, time.Second, 5 * time.Second} {
		for delay, expectedCount := range map[time.Duration]int{5 * time.Second: 2, 20 * time.Second: 1} {
			f := newFixture(t)
			f.Settings.Topology.Deployment.Policy.Period = period
			replicas := f.Settings.Topology.Shards[0].Replicas
			f.Statuses[replicas[0]].Shards = []*message.ShardStatus{{BatchNumber: 1000, Leading: true}}
			f.Statuses[replicas[1]].Shards = []*message.ShardStatus{{BatchNumber: 1000 - uint64(delay/period)}}
			if current := f.advanceSeconds(1).Shards[0].CurrentReplicas; len(current) != expectedCount {
				t.Errorf("period %v, delay %v: current replicas %v, expected %d", period, delay, current, expectedCount)
			}
		}
	}
}
