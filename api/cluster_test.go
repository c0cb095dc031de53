// Package api_test holds openapi.yaml against real edge and pop-agent processes, and benchmarks an edge.
package api_test

import (
	"log/slog"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/popreport"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

// The nodes and the PoP of roletest.NewDeployment that the tests use.
const (
	edgeName  = "edge-1"
	agentName = "agent-1"
	popName   = "alpha-1"
)

type cluster struct {
	*launcher.Cluster
	deployment *config.Deployment
}

func startCluster(t testing.TB, environment ...string) *cluster {
	deployment := roletest.NewDeployment()
	deployment.Budget.CapDollars = 1e6
	deployment.Nodes[len(deployment.Nodes)-1].StandbyPops = []string{popName}
	return &cluster{launchertest.StartCluster(t, launcher.Options{Environment: environment}, deployment), deployment}
}

func (c *cluster) findNode(name string) config.Node {
	return c.deployment.Nodes[slices.IndexFunc(c.deployment.Nodes, func(node config.Node) bool { return node.Name == name })]
}

// startReporting reports ample capacity and headroom for popName once a second, until the test ends.
func (c *cluster) startReporting(t testing.TB) {
	client, err := pki.NewHTTPClient(c.SecretsDirectory, pki.Pop)
	require.NoError(t, err)
	reporter := popreport.NewClient(client, pki.BuildBaseURL(c.findNode(agentName).PublicAddress), slog.New(slog.DiscardHandler))
	ctx := t.Context()
	go reporter.Run(ctx)
	go func() {
		for ticks := time.Tick(time.Second); ctx.Err() == nil; <-ticks {
			reporter.Enqueue(popreport.NamedReport{Name: popName, Report: telemetry.PopReport{
				At: clock.FromTime(time.Now()), CapacityKbps: 1e10, Headroom: 100_000,
			}})
		}
	}()
}
