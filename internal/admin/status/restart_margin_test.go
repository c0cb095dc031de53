package status

import (
	"fmt"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/message"
)

func TestNodesWhoseRestartWouldStopAGroupAreNamed(t *testing.T) {
	deployment, err := config.Load("../../../deploy/example.yaml")
	require.NoError(t, err)
	for _, role := range []config.Role{config.RoleLedger, config.RoleController} {
		// Each letter is one of five replicas: ready, unready or dead.
		for states, expectedNumbers := range map[string]string{
			"rrrrr": "", "rrrrd": "", "rrruu": "", "rrrdd": "123", "rrrud": "123", "rrddd": "", "rrudd": "",
		} {
			f := newFixture(t)
			f.Settings = settings.NewInitial(deployment)
			clear(f.Statuses)
			for _, node := range deployment.Nodes {
				f.Statuses[topology.NodeID(node.Name)] = &message.NodeStatus{}
			}
			for index, state := range states {
				id := topology.NodeID(fmt.Sprint(role, "-", index+1))
				f.isSilent[id] = state == 'd'
				if state == 'u' {
					f.Statuses[id].UnreadyReason = "group 0 is copying its log from a peer"
				}
			}
			actualNumbers := ""
			for _, finding := range listFindings(f.advanceSeconds(10), kindRestartUnsafe) {
				actualNumbers += strings.ReplaceAll(strings.Join(listNames(finding.Members), ""), string(role)+"-", "")
			}
			if actualNumbers != expectedNumbers {
				t.Errorf("with the %s states %s, the finding names %q, expected %q", role, states, actualNumbers, expectedNumbers)
			}
		}
	}
}
