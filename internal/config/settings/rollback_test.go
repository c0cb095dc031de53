package settings_test

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
)

// appendNamedEntries adds name to each list that only grows, and the PoP name-north to an existing region.
func appendNamedEntries(d *config.Deployment, name string) {
	d.ISPs = append(d.ISPs, name)
	d.Providers = append(d.Providers, config.Provider{Name: name, PricePerGB: 0.002})
	d.Regions = append(d.Regions, config.Region{Name: name})
	d.Pops = append(d.Pops, config.Pop{Name: name, Provider: name, Region: name}, config.Pop{Name: name + "-north", Provider: name, Region: "north"})
	d.DeviceClasses = append(d.DeviceClasses, config.DeviceClass{Name: name, MaxKbps: 3000})
	d.Channels = append(d.Channels, config.Channel{Name: name, LadderKbps: []int{400}})
	d.Nodes = append(d.Nodes, config.Node{Name: "edge-" + name, Role: config.RoleEdge, Regions: []string{name}},
		config.Node{Name: "agent-" + name, Role: config.RolePopAgent, Pops: []string{name, name + "-north"}})
	d.ApplyDefaults()
}

func TestRollBackKeepsTheIndexesOfEntriesThatARecoveryReordered(t *testing.T) {
	lost := newFileHistory(t)
	require.NoError(t, lost.applyFile(0, func(d *config.Deployment) {
		appendNamedEntries(d, "held")
		d.Budget.CapDollars = 200
	}))
	file := roletest.NewDeployment()
	appendNamedEntries(file, "file")
	h := newFileHistory(t)
	backup := h.GetCurrent()
	restored, err := backup.BuildRestored(file, h.now)
	require.NoError(t, err)
	_, err = h.Apply(restored)
	require.NoError(t, err)
	recovered, err := h.GetCurrent().BuildRecovered(lost.GetCurrent(), backup, h.now)
	require.NoError(t, err)
	_, err = h.Apply(recovered)
	require.NoError(t, err)

	require.NoError(t, h.commit(func(draft *settings.Draft) error { return draft.RollBack(restored) }))
	expected := []string{"budget.cap_dollars: 200 -> 100", "pops.held-north.retired: unset -> true"}
	if actual := h.GetCurrentMessage().Changes; !slices.Equal(actual, expected) {
		t.Errorf("changes %q, expected %q", actual, expected)
	}
}
