package admin

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

// startMember also adds the member to the operator's list of nodes, and returns once it answers there.
func (o *operator) startMember(pool, instance string) launcher.Member {
	member, err := o.cluster.StartMember(pool, instance, "")
	require.NoError(o.t, err)
	o.deployment.Nodes = append(o.deployment.Nodes, config.Node{Name: member.Name, AdminAddress: member.AdminAddress})
	launchertest.WaitUntil(o.t, member.Name+" serves players", func() bool {
		response, err := http.Get("http://" + member.PublicAddress + "/v1/player.js")
		return err == nil && response.Body.Close() == nil
	})
	return member
}

func TestOperatorReachesTheMembersOfAPool(t *testing.T) {
	t.Parallel()
	o := startIdleCluster(t, func(d *config.Deployment) {
		pool := &d.Nodes[slices.IndexFunc(d.Nodes, func(node config.Node) bool { return node.Name == "edge-2" })]
		pool.IsPool = true
	})
	o.requireFailure("edge --name edge-2", "join it with --pool edge-2")
	o.requireFailure("edge --pool edge-1 --admin-address localhost:1", "edge-1 does not have pool: true")
	o.requireFailure("edge --pool edge-2", "--pool needs --admin-address")
	o.requireFailure("edge --pool edge-2 --name A_1", "not a valid name in a pool")
	o.requireFailure("unfreeze --reason test", "edge-2 did not confirm")

	first := o.startMember("edge-2", "a")
	o.startMember("edge-2", "b")
	o.waitForStatus("the members in place of their pool", func(c *status.Cluster) bool {
		var names []string
		for _, listed := range c.Nodes {
			if strings.HasPrefix(listed.Name, "edge-2") && !listed.IsSilent {
				names = append(names, listed.Name)
			}
		}
		return slices.Equal(names, []string{"edge-2@a", "edge-2@b"})
	})
	launchertest.WaitUntil(t, "the breakdown has all edges", func() bool {
		_, reply := o.send("ledger-1", o.readToken(pki.ReadOnly), http.MethodGet, pathAudience, "")
		return strings.Contains(reply, `"silent_edges":[]`)
	})

	require.NoError(t, first.Terminate())
	require.NoError(t, o.cluster.Terminate(config.RoleLedger))
	launchertest.WaitUntil(t, "the edges confirm a freeze", func() bool {
		output, err := o.tryCommand("freeze", "--reason", "test", "--json")
		return err == nil && strings.Contains(output, "edge-2@b")
	})
	require.NoError(t, o.cluster.Terminate(config.RoleEdge))
	last := o.startMember("edge-2", "c")
	launchertest.WaitUntil(t, "the new member is frozen", func() bool {
		_, metrics := o.send(last.Name, o.readToken(pki.ReadOnly), http.MethodGet, "/metrics", "")
		return strings.Contains(metrics, "steer_edge_frozen 1") && strings.Contains(metrics, "steer_settings_version 1")
	})
	log, err := os.ReadFile(o.cluster.LogDirectory + "/" + last.Name + ".log")
	require.NoError(t, err)
	if _, err := os.Stat("identity.pb"); err == nil || strings.Contains(string(log), "not stored") {
		t.Errorf("the member wrote to its working directory, or could not keep its files in memory:\n%s", log)
	}
}
