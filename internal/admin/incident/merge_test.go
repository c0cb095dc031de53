package incident

import (
	"reflect"
	"testing"

	"kiwara.example/steer/internal/admin/status"
)

func TestExchangeKeepsAnIncidentThatOverlapsALongerOne(t *testing.T) {
	first, second, replaced := newTrackerFixture(t), newTrackerFixture(t), newTrackerFixture(t)
	for index, f := range []*trackerFixture{first, second} {
		fault := f.newFinding("node_silent", "controller-3")
		f.advanceSeconds(70, fault, f.newFinding("shard_leaderless", "0"))
		f.advanceSeconds(25, fault, f.newFinding("node_silent", "edge-2"))
		f.advanceSeconds(20-index, fault)
	}
	expected := first.advanceSeconds(70)
	second.advanceSeconds(70)
	replaced.Merge(first.advanceSeconds(0)[1:])
	for _, f := range []*trackerFixture{second, replaced} {
		f.Merge(first.advanceSeconds(0))
		if actual := f.advanceSeconds(0); len(actual) != 2 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("incidents %+v, expected the 2 of %+v", actual, expected)
		}
	}
}

func TestExchangeReplacesTheRecordOfALedgerThatRestartedInAPartition(t *testing.T) {
	majority, isolated := newTrackerFixture(t), newTrackerFixture(t)
	majority.source, isolated.source = "ledger-2", "ledger-1"
	partition := majority.newFinding("node_silent", "ledger-1")
	majority.advanceSeconds(150, partition)
	majority.advanceSeconds(20, partition, majority.newFinding("node_silent", "edge-2"))
	majority.advanceSeconds(30, partition)
	isolated.advanceSeconds(100)
	isolated.advanceSeconds(100, isolated.newFinding("node_silent", "ledger-2", "ledger-3", "edge-2"))
	expected := majority.advanceSeconds(70)
	majority.Merge(isolated.advanceSeconds(70))
	isolated.Merge(majority.advanceSeconds(0))
	for _, f := range []*trackerFixture{majority, isolated} {
		if actual := f.advanceSeconds(0); len(actual) != 2 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s has %+v, expected the 2 of %+v", f.source, actual, expected)
		}
	}
}

func TestLedgerThatIsCutOffExtendsNoIncident(t *testing.T) {
	for _, exchangeDelaySeconds := range []int{0, 70} {
		majority, isolated := newTrackerFixture(t), newTrackerFixture(t)
		fault := majority.newFinding("node_silent", "edge-2")
		majority.advanceSeconds(70, fault)
		expected := majority.advanceSeconds(122)[0].EndedAt
		isolated.advanceSeconds(72, fault)
		isolated.silentCount = 11
		isolated.advanceSeconds(120, fault)
		// The edge reconnects after most other nodes.
		isolated.silentCount = 0
		isolated.advanceSeconds(2, fault)
		majority.Merge(isolated.advanceSeconds(exchangeDelaySeconds))
		isolated.Merge(majority.advanceSeconds(0))
		for _, f := range []*trackerFixture{majority, isolated} {
			if incidents := f.advanceSeconds(0); len(incidents) != 1 || !incidents[0].EndedAt.Equal(expected) {
				t.Errorf("exchange after %d s: incidents %+v, expected one until %v", exchangeDelaySeconds, incidents, expected)
			}
		}
	}
}

func TestLedgerThatMissedARelapseDoesNotDeleteIt(t *testing.T) {
	running, restarted := newTrackerFixture(t), newTrackerFixture(t)
	for _, f := range []*trackerFixture{running, restarted} {
		f.advanceSeconds(15, f.newFinding("node_silent", "edge-2"))
		f.advanceSeconds(25)
	}
	running.silentCount = 3
	running.advanceSeconds(55, running.newFinding("node_silent", "edge-2"))
	expected := running.advanceSeconds(70)
	running.Merge(restarted.advanceSeconds(0))
	restarted.Merge(running.advanceSeconds(0))
	for _, f := range []*trackerFixture{running, restarted} {
		if actual := f.advanceSeconds(0); len(actual[0].Entries) != 2 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("incidents %+v, expected both outages of %+v", actual, expected)
		}
	}
}

func TestAdoptedFindingDescribesOnlyWhatIsStillOpen(t *testing.T) {
	peer, adopter := newTrackerFixture(t), newTrackerFixture(t)
	outage, brokenLink := peer.newFinding("node_silent", "edge-1", "edge-2"), peer.newFinding("node_silent", "edge-1")
	outage.Severity, outage.Text = status.Critical, "edge-1 and edge-2 are silent"
	brokenLink.Severity, brokenLink.Text = status.Warning, "edge-1 is silent"
	peer.advanceSeconds(20, outage)
	records := peer.advanceSeconds(20, brokenLink)
	adopter.advanceSeconds(40)
	findings := adopter.Merge(records)
	if len(findings) != 1 || findings[0].Severity != brokenLink.Severity || findings[0].Text != brokenLink.Text {
		t.Errorf("the adopted findings are %+v, expected %+v", findings, brokenLink)
	}
}
