package admin

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/incident"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/admin/timeline"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
)

// historyFixture is a ledger's history in a healthy deployment, whose first PoP has 1,000 viewers.
type historyFixture struct {
	t        *testing.T
	now      clock.Millis
	topology *topology.Topology
	history  *statusHistory
	store    *historyStore
	// While isFailing is set, 10 viewers of the PoP are stalled and the others lose 1,000 kbit/s. Each second, 5 move
	// and 2 joiners are refused. The spend doubles, from $0.003 a second.
	isFailing bool
	// isUnderdelivering gives the PoP a tenth of its reported capacity.
	isUnderdelivering bool
	// isIdle puts the viewers on no PoP.
	isIdle bool
	// isCutOff keeps all statuses from the ledger.
	isCutOff bool
	// reportAge is the age of the newest report of each PoP.
	reportAge clock.Millis
}

func newHistoryFixture(t *testing.T) *historyFixture {
	deployment, err := config.Load("../config/testdata/deployment.yaml")
	require.NoError(t, err)
	return &historyFixture{t: t, now: 1_900_000_000_000, topology: topology.New(deployment), history: &statusHistory{}, store: newHistoryStore(disk.New(), "/data")}
}

func (f *historyFixture) buildEdgeStatus() *message.EdgeStatus {
	const price = money.Price(8000)
	counts := &message.Headcount{ViewerCount: 1000, BitrateSumKbps: 1000 * 3000, SpendRate: int64(price.RateAt(1000 * 3000))}
	edge := &message.EdgeStatus{Steered: counts, Regions: []*message.Headcount{counts}, Pops: []*message.Headcount{counts}, IntervalMs: 1000}
	if f.isFailing {
		counts.StalledCount = 10
		counts.RefusedCount = 2
		counts.SpendRate *= 2
		counts.BitrateSumKbps = 990 * 2000
		edge.Moves = []*message.MoveCount{{FromPop: 0, ToPop: 1, Count: 5}}
	}
	if f.isIdle {
		edge.Pops = nil
	}
	return edge
}

func (f *historyFixture) buildStatuses() map[topology.NodeID]*message.NodeStatus {
	statuses := map[topology.NodeID]*message.NodeStatus{}
	for _, node := range f.topology.Deployment.Nodes {
		statuses[topology.NodeID(node.Name)] = &message.NodeStatus{CreatedAtMs: int64(f.now)}
	}
	getFirst := func(role config.Role) *message.NodeStatus { return statuses[f.topology.ListNodes(role)[0]] }
	getFirst(config.RoleEdge).Edge = f.buildEdgeStatus()
	getFirst(config.RoleLedger).Ledger = &message.LedgerStatus{Leading: true, RoundAtMs: int64(f.now), Window: int64(f.topology.Windows.WindowAt(f.now))}
	agent := getFirst(config.RolePopAgent)
	for id := range f.topology.Pops {
		agent.Pops = append(agent.Pops, &message.PopStatus{Pop: uint32(id), ReportedAtMs: int64(f.now - f.reportAge), Failing: id == 0 && f.isFailing})
	}
	if f.isUnderdelivering {
		agent.Pops[0].CapacityKbps = 1000
		agent.Pops[0].EstimatedCapacityKbps = 100
	}
	controller := getFirst(config.RoleController)
	for id := range f.topology.Shards {
		controller.Shards = append(controller.Shards, &message.ShardStatus{Shard: uint32(id), Leading: true, BudgetConfirmed: true})
	}
	return statuses
}

func (f *historyFixture) advanceSeconds(count int) (cluster *status.Cluster) {
	for range count {
		snapshot := &status.Snapshot{Now: f.now, Self: "ledger-1", Settings: &settings.Settings{Topology: f.topology}}
		if !f.isCutOff {
			snapshot.Statuses = f.buildStatuses()
		}
		cluster = f.history.observe(snapshot).cluster
		f.now += clock.Second
	}
	return cluster
}

// playIncident returns the start of a failure of 100 s.
func (f *historyFixture) playIncident() time.Time {
	f.advanceSeconds(60)
	start := f.now.Time()
	f.isFailing = true
	f.advanceSeconds(100)
	f.isFailing = false
	f.advanceSeconds(40)
	return start
}

func (f *historyFixture) reloadHistory() error {
	f.history = &statusHistory{}
	f.store = newHistoryStore(f.store.fileSystem, "/data")
	return f.store.load(f.now, f.history)
}

func (f *historyFixture) restartLedger(downtime time.Duration) {
	require.NoError(f.t, f.store.save(f.history))
	f.now += clock.FromDuration(downtime)
	require.NoError(f.t, f.reloadHistory())
}

func (f *historyFixture) fetchHistory(peer *historyFixture) {
	part, err := peer.history.export(0)
	require.NoError(f.t, err)
	require.NoError(f.t, f.history.merge(f.now, part))
}

func (f *historyFixture) requireIncidents(expectedCount int) []incident.Incident {
	f.t.Helper()
	incidents := f.history.listIncidents(func(i *incident.Incident) bool { return i.Category != "control_plane" })
	if len(incidents) != expectedCount {
		f.t.Fatalf("incidents %+v, expected %d", incidents, expectedCount)
	}
	return incidents
}

func TestIncidentHasItsCauseTimesAndEffects(t *testing.T) {
	f := newHistoryFixture(t)
	f.advanceSeconds(20)
	start := f.playIncident()
	var output strings.Builder
	IncidentPrinter{IsComplete: true}.Print(&output, f.requireIncidents(1))
	// The effects also cover the frame before the start, in which the bitrate was normal.
	for _, expected := range []string{
		formatTime(start) + "  critical  pop_failing, ended after 1m39s", "alpha-north reports to its pop-agent", "stalls",
		"1000 viewers affected; meanwhile, from any cause: 500 moves, 200 joiners refused, 1000 s stalled, bitrate -908 kbit/s (1000 viewers, against the 70 s before), spend +0.30 dollars",
	} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the output lacks %q:\n%s", expected, output.String())
		}
	}
	f.playIncident()
	if first := f.requireIncidents(2)[1]; !first.StartedAt.Equal(start) || first.EndedAt.Sub(start) != 99*time.Second {
		t.Errorf("a later relapse changed the first incident to %+v", first)
	}
}

func TestRestartOfALedgerIsNoIncident(t *testing.T) {
	f := newHistoryFixture(t)
	f.advanceSeconds(60)
	f.restartLedger(time.Second)
	f.isCutOff = true
	f.advanceSeconds(2)
	f.isCutOff = false
	f.advanceSeconds(20)
	if incidents := f.history.listIncidents(func(*incident.Incident) bool { return true }); len(incidents) > 0 {
		t.Errorf("incidents %+v, expected none", incidents)
	}
}

func TestPauseOfAPopAgentIsNotBlamedOnItsPops(t *testing.T) {
	f := newHistoryFixture(t)
	f.advanceSeconds(60)
	f.isCutOff = true
	f.advanceSeconds(10)
	f.isCutOff = false
	f.reportAge = 10 * clock.Second
	f.advanceSeconds(2)
	f.reportAge = 0
	f.advanceSeconds(10)
	f.requireIncidents(0)
}

func TestIncidentStaysOpenWhenItsPopGetsAnotherKindOfFinding(t *testing.T) {
	f := newHistoryFixture(t)
	f.isFailing = true
	f.advanceSeconds(30)
	f.isFailing = false
	f.isUnderdelivering = true
	f.advanceSeconds(2)
	if record := f.requireIncidents(1)[0]; !record.IsOpen() || record.Cause != "pop_failing" {
		t.Errorf("incident %+v, expected it open with its first cause", record)
	}
}

func TestLowEstimateStartsAnIncidentOnlyIfItLastsOnAPopInUse(t *testing.T) {
	for isIdle, expectedCount := range map[bool]int{false: 1, true: 0} {
		f := newHistoryFixture(t)
		f.isIdle = isIdle
		f.advanceSeconds(60)
		f.isUnderdelivering = true
		f.advanceSeconds(25)
		f.requireIncidents(0)
		f.advanceSeconds(10)
		f.requireIncidents(expectedCount)
	}
}

func TestOpenIncidentStaysOpenThroughARestartWithoutData(t *testing.T) {
	f := newHistoryFixture(t)
	start := f.now.Time()
	f.isFailing = true
	f.advanceSeconds(30)
	f.restartLedger(10 * time.Minute)
	f.isCutOff = true
	f.advanceSeconds(30)
	if record := f.requireIncidents(1)[0]; !record.IsOpen() || record.UnconfirmedSince.IsZero() {
		t.Errorf("incident %+v, expected it open and unconfirmed", record)
	}
	f.isCutOff = false
	finding := f.advanceSeconds(1).Findings[0]
	if record := f.requireIncidents(1)[0]; !record.IsOpen() || !record.UnconfirmedSince.IsZero() || !finding.Since.Equal(start) {
		t.Errorf("incident %+v and finding %+v, expected both confirmed since %v", record, finding, start)
	}
}

func TestHistoryIsKeptForItsRetentionAndThenRemoved(t *testing.T) {
	f := newHistoryFixture(t)
	f.playIncident()
	f.restartLedger(6*time.Hour - 200*time.Second)
	f.advanceSeconds(1)
	samples := f.history.listFrames(0).ListSamples(timeline.FindSeries(f.topology.Deployment, timeline.ScopeProvider, "alpha"))
	if len(samples) != 19 || *samples[0].MeanBitrateKbps != 3000 || *samples[6].StallRatio != 0.01 {
		t.Errorf("%d samples after 6 hours, expected 19 with the incident in the seventh", len(samples))
	}
	f.restartLedger(7*24*time.Hour - 6*time.Hour)
	f.advanceSeconds(1)
	f.requireIncidents(1)
	f.restartLedger(time.Hour)
	f.advanceSeconds(1)
	f.requireIncidents(0)
	if names, err := f.store.fileSystem.List(f.store.directory); err != nil || len(names) != 1 {
		t.Errorf("files %q and error %v, expected only %s", names, err, recordsFile)
	}
}

func TestLedgerThatMissedPartOfAnIncidentAdoptsItsPeersRecord(t *testing.T) {
	peer := newHistoryFixture(t)
	peer.playIncident()
	expected, err := json.Marshal(peer.requireIncidents(1))
	require.NoError(t, err)
	f := newHistoryFixture(t)
	f.advanceSeconds(60)
	f.isFailing = true
	f.advanceSeconds(20)
	f.restartLedger(2 * time.Minute)
	peer.fetchHistory(f)
	f.fetchHistory(peer)
	f.fetchHistory(peer)
	for _, ledger := range []*historyFixture{f, peer} {
		actual, err := json.Marshal(ledger.requireIncidents(1))
		if frameCount := len(ledger.history.listFrames(0)); err != nil || string(actual) != string(expected) || frameCount != 19 {
			t.Errorf("incidents %s, error %v and %d frames; expected %s and 19 frames", actual, err, frameCount, expected)
		}
	}
}

func TestUnusableHistoryFilesAreSetAside(t *testing.T) {
	f := newHistoryFixture(t)
	f.playIncident()
	f.restartLedger(0)
	fileSystem := f.store.fileSystem
	data, err := durable.ReadFile(fileSystem, f.store.getPath(recordsFile))
	require.NoError(t, err)
	data[len(data)/2] ^= 1
	require.NoError(t, durable.WriteFile(fileSystem, f.store.getPath(recordsFile), data))
	require.NoError(t, durable.WriteMessage(fileSystem, f.store.getPath("timeline-1.pb"), &message.StatusHistory{FormatVersion: 2}))
	if err := f.reloadHistory(); !errors.Is(err, durable.ErrDamaged) || !errors.Is(err, durable.ErrFormatVersion) || len(f.history.listFrames(0)) != 19 {
		t.Errorf("error %v and %d frames, expected both files refused and the others loaded", err, len(f.history.listFrames(0)))
	}
	f.restartLedger(0)
	_, err = fileSystem.Stat(f.store.getPath(recordsFile + ".unreadable"))
	require.NoError(t, err)
}
