package deploy

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
)

func TestExampleHasAQuorumWithOneDeadAndOneRestartingReplica(t *testing.T) {
	deployment, err := config.Load("example.yaml")
	require.NoError(t, err)
	example := topology.New(deployment)
	if count := min(len(example.ListNodes(config.RoleLedger)), len(example.Shards[0].Replicas)); count < 5 {
		t.Errorf("a group has %d replicas, expected 5", count)
	}
}

func TestPrometheusScrapesEveryNodeOfTheExample(t *testing.T) {
	deployment, err := config.Load("example.yaml")
	require.NoError(t, err)
	content, err := os.ReadFile("prometheus/prometheus.yaml")
	require.NoError(t, err)
	for _, node := range deployment.Nodes {
		if !strings.Contains(string(content), strconv.Quote(node.AdminAddress)) {
			t.Errorf("prometheus.yaml lacks %s, the admin_address of %s", node.AdminAddress, node.Name)
		}
	}
}

func TestImageHasCertificateAuthorities(t *testing.T) {
	content, err := os.ReadFile("Dockerfile")
	require.NoError(t, err)
	if _, finalStage, _ := strings.Cut(string(content), "FROM scratch"); !strings.Contains(finalStage, "ca-certificates.crt /etc/ssl/certs/") {
		t.Error("the image has no /etc/ssl/certs/ca-certificates.crt, so every HTTPS packager and probe would fail")
	}
}
