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

// startCappedCluster starts a cluster with a cap of $0.05, whose providers all have gate.
func startCappedCluster(t *testing.T, gate config.Gate) *operator {
	return startIdleCluster(t, func(d *config.Deployment) {
		d.Steering.Mode = config.ModeActive
		// An hour of the top rung costs $0.0054 for each viewer.
		d.Budget.CapDollars, d.Budget.TargetDollars = 0.05, 0
		for index := range d.Providers {
			d.Providers[index].Gate = gate
		}
		for index := range d.Pops {
			d.Pops[index].CapacityKbps, d.Pops[index].Headroom = 10_000_000, 1000
		}
	})
}

// createSession requests a session of a standard player, which the edge may refuse.
func (o *operator) createSession() {
	body := strings.NewReader(`{"region": "north", "player": "standard"}`)
	request, err := http.NewRequest(http.MethodPost, pki.BuildBaseURL(o.findNode("edge-1").PublicAddress)+"/v1/sessions", body)
	require.NoError(o.t, err)
	request.Header.Set("Authorization", "Bearer "+o.readToken(pki.Backend))
	response, err := http.DefaultClient.Do(request)
	require.NoError(o.t, err)
	require.NoError(o.t, response.Body.Close())
}

// The ledger's tests have the other changes that raise the cost of the present players.
func TestRemovalOfAGateNeedsACapThatPaysForThePresentManifests(t *testing.T) {
	t.Parallel()
	const viewerCount = 20
	o := startCappedCluster(t, config.GateEdgeCompute)
	o.deployment.Providers[0].Gate = ""
	require.NoError(t, o.cluster.SetDeployment(o.deployment))
	o.waitForCommand("settings", "apply", "--reason", "test", "--dry-run")
	// A session that never plays keeps its floor only for seconds, so each attempt of the change follows new joins.
	o.waitForStatus("the refusal of the change", func(*status.Cluster) bool {
		for range viewerCount {
			o.createSession()
		}
		output, err := o.tryCommand("settings", "apply", "--reason", "test", "--dry-run")
		return err != nil && strings.Contains(output, "its present players would then commit")
	})
	// The floors of the same players make a lower cap pending.
	o.run("cap 0.000001 --dry-run", "PENDING", "the lowest possible cap")
	o.deployment.Budget.CapDollars = 900
	o.applyDeployment("gate")
}
