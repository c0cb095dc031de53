package settings

import (
	"fmt"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
)

func renameNode(history *History, oldName, newName string) error {
	return editDeployment(history, func(d *config.Deployment) {
		for index := range d.Nodes {
			if d.Nodes[index].Name == oldName {
				d.Nodes[index].Name = newName
			}
		}
	})
}

func requireDepartingNodes(t *testing.T, history *History, expected string) {
	t.Helper()
	var names []string
	for _, node := range history.GetCurrent().ListDepartingNodes() {
		names = append(names, node.Name)
	}
	if actual := strings.Join(names, " "); actual != expected {
		t.Fatalf("the departing nodes are %q, expected %q", actual, expected)
	}
}

func TestRemovedReplicaDepartsUntilItsRemovalIsCompleteOrUndone(t *testing.T) {
	history := newHistory(t)
	for _, name := range []string{"ledger-3", "aggregator-1", "controller-3"} {
		require.NoError(t, renameNode(history, name, name+"-successor"))
	}
	require.NoError(t, addOverride(history, &message.Override{Kind: KindDrain, Cohorts: AllCohorts, Provider: "alpha"}))
	requireDepartingNodes(t, history, "ledger-3 controller-3")
	if err := renameNode(history, "aggregator-1-successor", "ledger-3"); err == nil || !strings.Contains(err.Error(), "cannot change its role") {
		t.Errorf("a departing ledger became an aggregator (error: %v)", err)
	}

	lastChange := history.GetCurrent().Version
	completed, err := history.GetCurrent().BuildCompletedRemoval([]string{"controller-3"}, false, startTime)
	require.NoError(t, err)
	current, err := history.Apply(completed)
	require.NoError(t, err)
	requireDepartingNodes(t, history, "ledger-3")
	if !current.IsEquivalentTo(lastChange) || current.IsEquivalentTo(lastChange-1) || len(current.Overrides) != 1 {
		t.Errorf("version %d is not the content of version %d alone", current.Version, lastChange)
	}

	require.NoError(t, renameNode(history, "ledger-3-successor", "ledger-3"))
	requireDepartingNodes(t, history, "ledger-3-successor")
	if history.GetCurrent().IsEquivalentTo(current.Version) {
		t.Error("an operator's change counts as equivalent to its base")
	}
}

func TestSecondReplacementIsCheckedAgainstTheCommittedVoters(t *testing.T) {
	history := newHistory(t)
	committed := history.GetCurrent().ListGroups()
	require.NoError(t, renameNode(history, "ledger-3", "ledger-4"))
	base := history.GetCurrent()
	require.NoError(t, renameNode(history, "ledger-4", "ledger-5"))
	require.NoError(t, base.RequireQuorums(history.GetCurrent(), committed))
	require.NoError(t, renameNode(history, "ledger-2", "ledger-6"))
	if err := base.RequireQuorums(history.GetCurrent(), committed); err == nil || !strings.Contains(err.Error(), "no majority") {
		t.Errorf("removing a second committed voter of three: error %v", err)
	}
}

func TestEveryStorableDeploymentCanBeChanged(t *testing.T) {
	for _, test := range []struct {
		prefixCount int
		isStorable  bool
	}{{15_000, true}, {20_000, false}} {
		deployment, err := config.Load("../testdata/deployment.yaml")
		require.NoError(t, err)
		isp := strings.Repeat("x", 100)
		deployment.ISPs = append(deployment.ISPs, isp)
		for index := range test.prefixCount {
			deployment.Audience.Prefixes = append(deployment.Audience.Prefixes,
				config.AddressPrefix{Prefix: fmt.Sprintf("2001:db8:%x::/48", 4096+index), Region: "north", ISP: isp})
		}
		if err := CheckStoredSize(deployment); (err == nil) != test.isStorable {
			t.Fatalf("%d prefixes: error %v", test.prefixCount, err)
		}
		first, err := NewInitial(deployment).BuildFirstVersion(startTime)
		require.NoError(t, err)
		history := &History{}
		_, err = history.Apply(first)
		require.NoError(t, err)
		// An earlier release stored both.
		require.NoError(t, editDeployment(history, func(d *config.Deployment) { d.Budget.CapDollars++ }))
	}
}
