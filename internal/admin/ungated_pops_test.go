package admin

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/nodestatus"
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

func TestCostlierGatedPopNeedsACapThatPaysForThePresentFloors(t *testing.T) {
	checkChangeNeedsMoney(t, "standard", setGates, func(o *operator) {
		appendUngatedPop(o)
		setGates(o.deployment)
		o.deployment.Providers[len(o.deployment.Providers)-1].PricePerGB *= 20
	}, "delta-north")
}

func TestRemovalOfAGateNeedsACapThatPaysForThePresentManifests(t *testing.T) {
	for _, playerKind := range []string{"standard", "passive"} {
		t.Run(playerKind, func(t *testing.T) {
			checkChangeNeedsMoney(t, playerKind, setGates, func(o *operator) { o.deployment.Providers[0].Gate = "" }, "gate")
		})
	}
}

// startCappedCluster starts a cluster with a cap of $0.05. join creates a session of playerKind.
func startCappedCluster(t *testing.T, playerKind string, editProviders func(*config.Deployment)) (o *operator, join func() (isAdmitted bool)) {
	o = startIdleCluster(t, editProviders, func(d *config.Deployment) {
		d.Steering.Mode = config.ModeActive
		// An hour of the top rung costs $0.0054 for each viewer.
		d.Budget.CapDollars, d.Budget.TargetDollars = 0.05, 0
		for index := range d.Pops {
			d.Pops[index].CapacityKbps, d.Pops[index].Headroom = 10_000_000, 1000
		}
	})
	return o, func() bool {
		body := strings.NewReader(`{"region": "north", "player": "` + playerKind + `"}`)
		request, err := http.NewRequest(http.MethodPost, pki.BuildBaseURL(o.findNode("edge-1").PublicAddress)+"/v1/sessions", body)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+o.readToken(pki.Backend))
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode < http.StatusMultipleChoices
	}
}

// checkChangeNeedsMoney requires that change, after editProviders and under players of playerKind, is committed only with a higher cap.
func checkChangeNeedsMoney(t *testing.T, playerKind string, editProviders func(*config.Deployment), change func(*operator), expectedOutput string) {
	const viewerCount = 20
	o, join := startCappedCluster(t, playerKind, editProviders)
	d := o.deployment
	change(o)
	require.NoError(t, o.cluster.SetDeployment(d))
	o.waitForCommand("settings", "apply", "--reason", "test", "--dry-run")
	// A session that never plays keeps its floor only for seconds, so each attempt of the change follows new joins.
	o.waitForStatus("the refusal of the PoP", func(*status.Cluster) bool {
		for range viewerCount {
			join()
		}
		output, err := o.tryCommand("settings", "apply", "--reason", "test", "--dry-run")
		return err != nil && strings.Contains(output, "its present players would then commit")
	})
	// The floors of the same players make a lower cap pending.
	o.run("cap 0.000001 --dry-run", "PENDING", "the lowest possible cap")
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

// Without a gate, the floors of the sessions stay reserved, and each includes reload_kbps.
func TestRisesThatFitTheCapOnlySeparatelyAreRefused(t *testing.T) {
	for name, change := range map[string]func(o *operator){
		"consecutive changes": func(o *operator) {
			o.applyDeployment("reload_kbps")
			o.deployment.Encoding.ReloadKbps += o.deployment.Encoding.ReloadKbps * 3 / 4
		},
		"price in the same change": func(o *operator) {
			for index := range o.deployment.Providers {
				o.deployment.Providers[index].PricePerGB *= 2
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			o, join := startCappedCluster(t, "passive", func(d *config.Deployment) { d.Encoding.ReloadKbps = 300 })
			// Find a reload_kbps that is accepted, and above 80% of one that is refused.
			isAccepted := func(reloadKbps int) bool {
				o.deployment.Encoding.ReloadKbps = reloadKbps
				require.NoError(t, o.cluster.SetDeployment(o.deployment))
				var output string
				var err error
				launchertest.WaitUntil(t, "the check of the floors", func() bool {
					output, err = o.tryCommand("settings", "apply", "--reason", "test", "--dry-run")
					return err == nil || strings.Contains(output, "its present players would then commit")
				})
				return err == nil
			}
			reloadKbps := 5000
			for range 10 {
				launchertest.WaitUntil(t, "an admitted session", join)
			}
			launchertest.WaitUntil(t, "the refusal of reload_kbps", func() bool { return !isAccepted(reloadKbps) })
			// The last joins must be in the ledger's round and in the edge's status.
			time.Sleep(nodestatus.MaxAge.Duration())
			for !isAccepted(reloadKbps) {
				reloadKbps = reloadKbps * 4 / 5
			}
			// One more step leaves a margin for the first rise.
			o.deployment.Encoding.ReloadKbps = reloadKbps * 9 / 10
			change(o)
			if isAccepted(o.deployment.Encoding.ReloadKbps) {
				t.Errorf("a rise beyond reload_kbps = %d is accepted, expected a refusal", reloadKbps)
			}
		})
	}
}
