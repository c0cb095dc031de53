package incident

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/nodestatus"
)

// trackerFixture gives a tracker one view a second, with the findings that the test names.
type trackerFixture struct {
	Tracker
	source string
	// silentCount is the number of nodes that the ledger does not hear, beside the one that it does.
	silentCount int
	now         time.Time
	topology    *topology.Topology
}

func newTrackerFixture(t *testing.T) *trackerFixture {
	deployment, err := config.Load("../../config/testdata/deployment.yaml")
	require.NoError(t, err)
	return &trackerFixture{now: time.Unix(1_900_000_000, 0).UTC(), topology: topology.New(deployment)}
}

// newFinding returns a finding that starts now. A test that passes it again after a pause makes a relapse, as a monitor does.
func (f *trackerFixture) newFinding(kind status.FindingKind, names ...string) status.Finding {
	finding := status.Finding{Kind: kind, Severity: status.Critical, Subject: names[0], Text: string(kind) + " " + names[0], Since: f.now}
	for _, name := range names {
		finding.Members = append(finding.Members, status.Member{Name: name, Since: f.now})
	}
	return finding
}

func (f *trackerFixture) advanceSeconds(count int, findings ...status.Finding) []Incident {
	nodes := append(slices.Repeat([]status.Node{{IsSilent: true}}, f.silentCount), status.Node{})
	for range count {
		f.Observe(&status.Cluster{Source: f.source, Time: f.now, Findings: findings, Audience: status.Audience{ViewerCount: 100}, Nodes: nodes}, f.topology, nil)
		f.now = f.now.Add(time.Second)
	}
	return f.ListIncidents(func(*Incident) bool { return true })
}

func TestBriefRelapsesOfAHealthyPopAreNotBlamed(t *testing.T) {
	for _, cause := range []status.FindingKind{"pop_capacity_lost", "pop_underdelivers"} {
		f := newTrackerFixture(t)
		fault := f.newFinding(cause, "alpha-north")
		f.advanceSeconds(35, fault)
		congestion := f.newFinding("pop_underdelivers", "alpha-south")
		for range 10 {
			f.advanceSeconds(8, congestion, fault)
			f.advanceSeconds(40, fault)
		}
		incidents := f.advanceSeconds(8, congestion, fault)
		if len(incidents) != 1 || incidents[0].Cause != cause || incidents[0].Summary != fault.Text ||
			!slices.Equal(incidents[0].listFailedNames(), []string{"alpha-north"}) {
			t.Errorf("incidents %+v, expected one about %q", incidents, fault.Text)
		}
	}
}

func TestPopsThatUnderdeliverTogetherStayNamedBesideALongerFault(t *testing.T) {
	f := newTrackerFixture(t)
	f.topology.Deployment.Pops[1].Provider, f.topology.Deployment.Pops[2].Provider = "alpha", "alpha"
	var findings []status.Finding
	for _, pop := range f.topology.Pops[:3] {
		findings = append(findings, f.newFinding("pop_underdelivers", pop.Name))
	}
	f.advanceSeconds(25, findings...)
	f.advanceSeconds(200, findings[0])
	if incidents := f.advanceSeconds(10, findings...); len(incidents) != 1 || len(incidents[0].listFailedNames()) != 3 {
		t.Errorf("incidents %+v, expected one about 3 PoPs", incidents)
	}
}

func TestLossOfControllersIsNotFiledUnderSlowDisks(t *testing.T) {
	f := newTrackerFixture(t)
	disks := f.newFinding("disk_slow", "controller-1", "controller-2", "controller-3", "ledger-1")
	f.advanceSeconds(200, disks)
	loss := f.newFinding("node_silent", "controller-1", "controller-2", "controller-3")
	if newest := f.advanceSeconds(30, loss, disks)[0]; newest.Cause != loss.Kind || !newest.StartedAt.Equal(loss.Since) {
		t.Errorf("the newest incident is %+v, expected %s since %v", newest, loss.Kind, loss.Since)
	}
}

func TestOnlyARelapseThatCountsChangesAnEndedIncident(t *testing.T) {
	for kind, briefSeconds := range map[status.FindingKind]int{"pop_underdelivers": 20, "pop_capacity_lost": 2} {
		f := newTrackerFixture(t)
		fault := f.newFinding("pop_capacity_lost", "alpha-north")
		f.advanceSeconds(40, fault)
		expected := f.advanceSeconds(10)
		relapse := f.newFinding(kind, "alpha-north")
		if kind == fault.Kind {
			relapse = fault
		}
		f.advanceSeconds(briefSeconds, relapse)
		actual := f.advanceSeconds(5)
		expected[0].UpdatedAt = actual[0].UpdatedAt
		if !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s for %d s changed %+v to %+v", kind, briefSeconds, expected, actual)
		}
		if incidents := f.advanceSeconds(40, relapse); len(incidents) != 1 || !incidents[0].IsOpen() {
			t.Errorf("after %s for 40 s: incidents %+v, expected the same one open", kind, incidents)
		}
	}
}

func TestLedgersKeepTheSameRecordOfAnEndedIncident(t *testing.T) {
	first, second := newTrackerFixture(t), newTrackerFixture(t)
	second.now = second.now.Add(400 * time.Millisecond)
	for _, f := range []*trackerFixture{first, second} {
		f.advanceSeconds(40, f.newFinding("pop_capacity_lost", "alpha-north"))
	}
	firstRecords, secondRecords := first.advanceSeconds(70), second.advanceSeconds(70)
	first.Merge(secondRecords)
	second.Merge(firstRecords)
	if a, b := first.advanceSeconds(1), second.advanceSeconds(1); !reflect.DeepEqual(a, b) {
		t.Errorf("the ledgers have %+v and %+v", a, b)
	}
}

func TestFailureOfAllProvidersAtOnceIsOneIncident(t *testing.T) {
	f := newTrackerFixture(t)
	var findings []status.Finding
	for _, pop := range f.topology.Pops {
		findings = append(findings, f.newFinding("pop_failing", pop.Name))
	}
	if incidents := f.advanceSeconds(40, findings...); len(incidents) != 1 || incidents[0].Category != categoryPops {
		t.Errorf("incidents %+v, expected 1 of several providers", incidents)
	}
}

func TestStaggeredFailureOfAllProvidersGivesAtMostOneIncidentForEach(t *testing.T) {
	f := newTrackerFixture(t)
	var findings []status.Finding
	for _, name := range []string{"alpha-north", "bravo-north", "alpha-south", "cobalt-north"} {
		findings = append(findings, f.newFinding("pop_failing", name))
		f.advanceSeconds(4, findings...)
	}
	if incidents := f.advanceSeconds(40, findings...); len(incidents) == 0 || len(incidents) > 3 {
		t.Errorf("%d incidents, expected 1 to 3", len(incidents))
	}
}

func TestFailuresOfProvidersAtDifferentTimesAreSeparateIncidents(t *testing.T) {
	f := newTrackerFixture(t)
	var findings []status.Finding
	var incidents []Incident
	for _, name := range []string{"alpha-north", "bravo-north", "cobalt-north"} {
		findings = append(findings, f.newFinding("pop_failing", name))
		incidents = f.advanceSeconds(35, findings...)
	}
	if len(incidents) != 3 {
		t.Errorf("incidents %+v, expected 3", incidents)
	}
}

func TestTwoFaultsOfOneProviderAreTwoIncidents(t *testing.T) {
	f := newTrackerFixture(t)
	loss := f.newFinding("pop_capacity_lost", "alpha-north")
	f.advanceSeconds(30, loss)
	if incidents := f.advanceSeconds(40, loss, f.newFinding("pop_silent", "alpha-south")); len(incidents) != 2 {
		t.Errorf("%d incidents, expected 2", len(incidents))
	}
}

func TestBriefRelapsesFormNoOverlappingIncident(t *testing.T) {
	f := newTrackerFixture(t)
	fault := f.newFinding("shard_leaderless", "0")
	f.advanceSeconds(30, fault)
	for range 6 {
		f.advanceSeconds(20)
		f.advanceSeconds(2, fault)
	}
	f.advanceSeconds(20)
	relapsedAt := f.now
	incidents := f.advanceSeconds(30, fault)
	if len(incidents) != 2 || !incidents[0].StartedAt.Equal(relapsedAt) || incidents[1].EndedAt.After(fault.Since.Add(30*time.Second)) {
		t.Errorf("incidents %+v, expected one for each of the two faults of 30 s", incidents)
	}
}

func TestLedgerThatIsCutOffReopensNoIncident(t *testing.T) {
	names := []string{"controller-3", "controller-1", "controller-2", "ledger-2", "ledger-3"}
	// Nodes send their status at different instants, so any of them can be silent one view before the others.
	for _, firstNames := range [][]string{names, names[:1], names[1:]} {
		f := newTrackerFixture(t)
		f.advanceSeconds(10, f.newFinding("node_silent", names[0]))
		expected := f.advanceSeconds(50)[0]
		first, all := f.newFinding("node_silent", firstNames...), f.newFinding("node_silent", names...)
		first.Subject = all.Subject
		f.advanceSeconds(int(nodestatus.MaxAge.Seconds()))
		f.advanceSeconds(1, first)
		incidents := f.advanceSeconds(30, all)
		expected.UpdatedAt = incidents[len(incidents)-1].UpdatedAt
		if len(incidents) != 2 || len(incidents[0].Entries) != len(names) || !reflect.DeepEqual(incidents[1], expected) {
			t.Errorf("with %v first: incidents %+v, expected one about all nodes, and %+v", firstNames, incidents, expected)
		}
	}
}

func TestFaultOfALastMileExplainsNoLaterStalls(t *testing.T) {
	f := newTrackerFixture(t)
	fault := f.newFinding("last_mile", "north/cable")
	fault.Severity, fault.Members[0].Region = status.Notice, "north"
	f.advanceSeconds(200, fault)
	stalls := f.newFinding("stalls", "north")
	stalls.Members[0].Region = "north"
	if incidents := f.advanceSeconds(20, fault, stalls); len(incidents) != 2 || incidents[0].Category != "" || incidents[1].Severity != status.Notice {
		t.Errorf("incidents %+v, expected stalls without a cause beside the notice", incidents)
	}
}

func TestSuspicionStartsNoIncident(t *testing.T) {
	f := newTrackerFixture(t)
	fault := f.newFinding("pop_underdelivers", "alpha-north")
	suspicion := fault
	suspicion.Severity, suspicion.IsSuspected = status.Notice, true
	if incidents := f.advanceSeconds(100, suspicion); len(incidents) > 0 {
		t.Errorf("incidents %+v, expected none", incidents)
	}
	if incidents := f.advanceSeconds(1, fault); len(incidents) != 1 || incidents[0].StartedAt.After(fault.Since) {
		t.Errorf("incidents %+v, expected one since %v", incidents, fault.Since)
	}
}
