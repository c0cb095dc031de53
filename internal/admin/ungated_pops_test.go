package admin

import (
	"net/http"
	"strings"
	"testing"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

func TestFirstUngatedPopNeedsACapThatPaysForThePresentManifests(t *testing.T) {
	checkAddedPopNeedsMoney(t, func(d *config.Deployment) {
		for index := range d.Providers {
			d.Providers[index].Gate = config.GateEdgeCompute
		}
	})
}

func TestCostlierUngatedPopNeedsACapThatPaysForThePresentManifests(t *testing.T) {
	checkAddedPopNeedsMoney(t, func(d *config.Deployment) {
		for index := range d.Providers {
			d.Providers[index].PricePerGB /= 20
		}
	})
}

// checkAddedPopNeedsMoney requires that a PoP without a gate can be added to the providers of editProviders only with a higher cap.
func checkAddedPopNeedsMoney(t *testing.T, editProviders func(*config.Deployment)) {
	const viewerCount = 20
	o := startIdleCluster(t, editProviders, func(d *config.Deployment) {
		d.Steering.Mode = config.ModeActive
		// An hour of the top rung costs $0.0054 for each viewer.
		d.Budget.CapDollars, d.Budget.TargetDollars = 0.05, 0
		for index := range d.Pops {
			d.Pops[index].CapacityKbps, d.Pops[index].Headroom = 10_000_000, 1000
		}
		for index := range d.Nodes {
			d.Nodes[index].PrepaidSeats = 0
		}
	})
	d := o.deployment

	// A session that never plays keeps its floor only for seconds, so each attempt of the change follows new joins.
	join := func() {
		request, err := http.NewRequest(http.MethodPost, pki.BuildBaseURL(o.findNode("edge-1").PublicAddress)+"/v1/sessions", strings.NewReader(`{"region": "north"}`))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+o.readToken(pki.Backend))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	d.Providers = append(d.Providers, config.Provider{Name: "delta", Tier: config.TierStandard, PricePerGB: 0.002})
	d.Pops = append(d.Pops, config.Pop{Name: "delta-north", Provider: "delta", Region: "north", BaseURL: "https://north.delta.example/live/"})
	o.findNode("agent-1").Pops = append(o.findNode("agent-1").Pops, "delta-north")
	require.NoError(t, o.cluster.SetDeployment(d))
	o.waitForCommand("settings", "apply", "--reason", "test", "--dry-run")
	o.waitForStatus("the refusal of the PoP", func(*status.Cluster) bool {
		for range viewerCount {
			join()
		}
		output, err := o.tryCommand("settings", "apply", "--reason", "test", "--dry-run")
		return err != nil && strings.Contains(output, "the floors of its present players would then commit")
	})
	d.Budget.CapDollars = 900
	o.applyDeployment("delta-north")
}
