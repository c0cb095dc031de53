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

func setGates(d *config.Deployment) {
	for index := range d.Providers {
		d.Providers[index].Gate = config.GateEdgeCompute
	}
}

func appendUngatedPop(o *operator) {
	d := o.deployment
	d.Providers = append(d.Providers, config.Provider{Name: "delta", Tier: config.TierStandard, PricePerGB: 0.002})
	d.Pops = append(d.Pops, config.Pop{Name: "delta-north", Provider: "delta", Region: "north", BaseURL: "https://north.delta.example/live/"})
	o.findNode("agent-1").Pops = append(o.findNode("agent-1").Pops, "delta-north")
}

func TestFirstUngatedPopNeedsACapThatPaysForThePresentManifests(t *testing.T) {
	checkChangeNeedsMoney(t, "standard", setGates, appendUngatedPop, "delta-north")
}

func TestCostlierUngatedPopNeedsACapThatPaysForThePresentManifests(t *testing.T) {
	checkChangeNeedsMoney(t, "standard", func(d *config.Deployment) {
		for index := range d.Providers {
			d.Providers[index].PricePerGB /= 20
		}
	}, appendUngatedPop, "delta-north")
}

func TestRemovalOfAGateNeedsACapThatPaysForThePresentManifests(t *testing.T) {
	for _, playerKind := range []string{"standard", "passive"} {
		t.Run(playerKind, func(t *testing.T) {
			checkChangeNeedsMoney(t, playerKind, setGates, func(o *operator) { o.deployment.Providers[0].Gate = "" }, "gate")
		})
	}
}

// checkChangeNeedsMoney requires that change, after editProviders and under players of playerKind, is committed only with a higher cap.
func checkChangeNeedsMoney(t *testing.T, playerKind string, editProviders func(*config.Deployment), change func(*operator), expectedOutput string) {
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
		body := strings.NewReader(`{"region": "north", "player": "` + playerKind + `"}`)
		request, err := http.NewRequest(http.MethodPost, pki.BuildBaseURL(o.findNode("edge-1").PublicAddress)+"/v1/sessions", body)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+o.readToken(pki.Backend))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	change(o)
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
	o.applyDeployment(expectedOutput)
}

func TestHigherFloorBitrateNeedsACapThatPaysForThePresentPlayers(t *testing.T) {
	for field, change := range map[string]func(*operator){
		"reload_kbps": func(o *operator) { o.deployment.Encoding.ReloadKbps = 4000 },
		"ladder_kbps": func(o *operator) { o.deployment.LadderKbps = o.deployment.LadderKbps[len(o.deployment.LadderKbps)-1:] },
	} {
		t.Run(field, func(t *testing.T) {
			checkChangeNeedsMoney(t, "module", func(d *config.Deployment) {
				for index := range d.DeviceClasses {
					d.DeviceClasses[index].MaxKbps = d.LadderKbps[len(d.LadderKbps)-1]
				}
			}, change, field)
		})
	}
}
