package settings_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestRestoreTakesOnlyNodesAndNewEntriesFromTheFile(t *testing.T) {
	first, err := settings.NewInitial(roletest.NewDeployment()).BuildFirstVersion(roletest.Start)
	require.NoError(t, err)
	var history settings.History
	backup, err := history.Apply(first)
	require.NoError(t, err)
	// Since the backup, every replica was replaced, an ISP was added and the cap was raised.
	file := roletest.NewDeployment()
	for index, node := range file.Nodes {
		if node.Role == config.RoleLedger || node.Role == config.RoleController {
			file.Nodes[index].Name += "0"
		}
	}
	file.ISPs = append(file.ISPs, "satellite")
	file.Budget.CapDollars *= 2
	encoded, err := backup.BuildRestored(file, roletest.Start+clock.Hour)
	require.NoError(t, err)
	restored, err := history.Apply(encoded)
	require.NoError(t, err)
	actual := restored.Topology.Deployment
	if restored.Topology.FindNode("ledger-10") == nil || !slices.Equal(actual.ISPs, file.ISPs) ||
		actual.Budget.CapDollars != backup.Topology.Deployment.Budget.CapDollars {
		t.Errorf("the restore has the changes %q", encoded.Changes)
	}
	if _, err := history.Apply(encoded); !errors.Is(err, settings.ErrVersionConflict) {
		t.Errorf("applying the version again gives %v, expected ErrVersionConflict", err)
	}
}

func TestRestoreEndsAnOverrideThatLeavesANewCohortNoPop(t *testing.T) {
	h := newFileHistory(t)
	file := roletest.NewDeployment()
	for _, definition := range []*message.Override{
		{Kind: settings.KindPin, Cohorts: settings.AllCohorts, Provider: file.Providers[1].Name},
		{Kind: settings.KindLimit, Cohorts: settings.AllCohorts, CeilingKbps: 1100},
	} {
		require.NoError(t, h.commit(func(draft *settings.Draft) error { return draft.AddOverride(definition, clock.Hour) }))
	}
	file.Regions = append(file.Regions, config.Region{Name: "island", ShardCount: 1})
	file.Pops = append(file.Pops, config.Pop{Name: "island-1", Provider: file.Providers[0].Name, Region: "island"})
	file.Nodes = append(file.Nodes, config.Node{Name: "edge-9", Role: config.RoleEdge, Regions: []string{"island"}},
		config.Node{Name: "pop-agent-9", Role: config.RolePopAgent, Pops: []string{"island-1"}})
	restored, err := h.GetCurrent().BuildRestored(file, h.now)
	require.NoError(t, err)
	if len(restored.Overrides) != 1 || restored.Overrides[0].Kind != settings.KindLimit {
		t.Errorf("the restore has the overrides %v, expected only the limit", restored.Overrides)
	}
}

func TestRestoreReadmitsNoFormerNode(t *testing.T) {
	backup := newFileHistory(t).GetCurrent()
	file := roletest.NewDeployment()
	for index, node := range file.Nodes {
		if node.Role == config.RoleLedger || node.Name == "controller-1" {
			file.Nodes[index].Name += "0"
		}
	}
	file.Nodes = append(file.Nodes, config.Node{Name: "controller-1", Role: config.RoleAggregator})
	restored, err := backup.BuildRestored(file, roletest.Start)
	require.NoError(t, err)
	if len(restored.DepartingNodes) > 0 {
		t.Errorf("the restore has the departing nodes %v", restored.DepartingNodes)
	}
}

// A backup cannot show that a name was added again after it.
func TestRestoreAcceptsALedgerThatItsBackupListsAsRemoved(t *testing.T) {
	file := roletest.NewDeployment()
	for index, node := range file.Nodes {
		if node.Role == config.RoleLedger {
			file.Nodes[index].Name += "0"
		}
	}
	encoded, err := newFileHistory(t).GetCurrent().BuildRestored(file, roletest.Start)
	require.NoError(t, err)
	backup, err := settings.Decode(encoded)
	require.NoError(t, err)
	restored, err := backup.BuildRestored(roletest.NewDeployment(), roletest.Start)
	require.NoError(t, err)
	if !backup.IsRemovedLedger("ledger-1") || !slices.Equal(restored.RemovedLedgers, []string{"ledger-10"}) {
		t.Errorf("RemovedLedgers is %v in the backup and %v after the restore, expected [ledger-1] and [ledger-10]", encoded.RemovedLedgers, restored.RemovedLedgers)
	}
	_, err = backup.BuildRestored(file, roletest.Start)
	require.NoError(t, err)
}

func TestRecoveryKeepsTheRemovalOfAnEdgeDuringAHalt(t *testing.T) {
	h := newFileHistory(t)
	backup := h.GetCurrent()
	require.NoError(t, h.applyFile(0, func(file *config.Deployment) {
		pop := file.Pops[0]
		pop.Name = "later"
		file.Pops = append(file.Pops, pop)
		file.Nodes = append(file.Nodes, config.Node{Name: "pop-agent-9", Role: config.RolePopAgent, Pops: []string{pop.Name}})
	}))
	draft, err := settings.NewDraft(backup, h.now, "ana", "dead edge")
	require.NoError(t, err)
	draft.Deployment.Nodes = slices.DeleteFunc(draft.Deployment.Nodes, func(node config.Node) bool { return node.Name == "edge-2" })
	_, halted, err := draft.Build()
	require.NoError(t, err)
	recovered, err := halted.BuildRecovered(h.GetCurrent(), backup, h.now)
	require.NoError(t, err)
	if slices.ContainsFunc(recovered.Changes, func(change string) bool { return strings.Contains(change, "nodes.edge-2") }) {
		t.Error("the recovered version adds edge-2 again")
	}
}
