//go:build extended

package loadtest

import (
	"flag"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/batchapi"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/pki"
)

var (
	viewerCount = flag.Int("viewers", 20_000, "peak viewers of the tests of operations under load")
	hasIncident = flag.Bool("incident", true, "whether the largest PoP loses capacity during the operations")
)

const (
	operationsDuration = 3 * time.Minute
	// settleTime separates two steps of an operation.
	settleTime = 3 * time.Second
)

// operation is what an operator does to a running cluster.
type operation struct {
	*testing.T
	*Local
}

// playOperation performs operate during an incident, and returns the result if no promise was broken.
func playOperation(t *testing.T, binary string, faults []scenario.Fault, operate func(operation)) *Result {
	s := BuildBenchmark(operationsDuration)
	s.Player.LoadBalancer = true
	s.Audience.PeakViewers = *viewerCount
	s.Warmup = 10 * time.Second
	s.Faults = faults
	s.Topology.Regions = 4
	s.Topology.ISPsPerRegion = 10
	if !*hasIncident {
		s.Events = nil
	}
	local, err := NewLocal(LocalOptions{Scenario: s, Binary: binary, OutputDirectory: t.TempDir(), Display: &Display{Output: t.Output()}})
	require.NoError(t, err)
	defer local.Close()
	var result *Result
	completed := make(chan error, 1)
	go func() {
		var err error
		result, err = local.Complete(t.Context())
		completed <- err
	}()
	o := operation{t, local}
	o.waitForTime(s.Warmup)
	operate(o)
	if now := local.GetTime(); now > s.Duration-settleTime {
		t.Errorf("the operation lasted until %v, too close to the end of the run", now)
	}
	require.NoError(t, <-completed)
	result.PrintSummary(t.Output())
	t.Logf("%s: stall ratio %.3g", t.Name(), result.Report.StallRatio)
	for second, sample := range result.Report.Series {
		if stalled := sample.StallRatio * float64(*viewerCount); stalled >= 1 {
			t.Logf("%s: %.1f viewers stalled in second %d", t.Name(), stalled, second)
		}
	}
	require.NoError(t, result.Err())
	return result
}

func (o operation) waitForTime(at time.Duration) { time.Sleep(at - o.GetTime()) }

func TestOperationsUnderLoad(t *testing.T) {
	binary := launchertest.BuildBinary(t)
	stopEdge := []scenario.Fault{{At: 40 * time.Second, For: 30 * time.Second, Type: scenario.FaultKill, Targets: []scenario.Target{{Role: config.RoleEdge, Count: 1}}}}
	for name, test := range map[string]struct {
		faults  []scenario.Fault
		operate func(operation)
	}{
		"None":           {nil, func(operation) {}},
		"RollingRestart": {nil, restartEveryNode},
		"Rotation":       {nil, rotateEverySecret},
		"ReportFlood":    {nil, floodEdge},
		"Growth":         {stopEdge, replaceNodes},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			figures := playOperation(t, binary, test.faults, test.operate).Report
			// Without steering, this incident stalls over 0.1% of viewer time; without credit, ceilings fall to 365 kbit/s.
			if figures.StallRatio > 0.001 || figures.MeanBitrateKbps < 4000 {
				t.Errorf("stall ratio is %v and mean bitrate %.0f kbit/s", figures.StallRatio, figures.MeanBitrateKbps)
			}
		})
	}
}

// restartEveryNode relies on the machine to start each node again, as a service manager would.
func restartEveryNode(o operation) {
	for _, node := range o.Deployment.Nodes {
		require.NoError(o, o.Cluster.GetProcess(node.Name).Terminate())
		launchertest.WaitUntil(o, node.Name+" is ready again", func() bool {
			response, err := http.Get(pki.BuildBaseURL(node.AdminAddress) + "/readyz")
			return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
		})
		time.Sleep(settleTime)
	}
}

func rotateEverySecret(o operation) {
	secrets, err := pki.ListSecrets(o.Local.Run.GetSecretsDirectory())
	require.NoError(o, err)
	for _, step := range pki.RotationSteps {
		for _, secret := range secrets {
			require.NoError(o, pki.Rotate(o.Local.Run.GetSecretsDirectory(), secret, step, o.Deployment.Nodes))
		}
		time.Sleep(5 * pki.ReloadInterval)
	}
}

// floodEdge sends one edge batches as fast as it answers, from clients that ignore its requests to slow down.
func floodEdge(o operation) {
	const (
		clientCount  = 128
		maxPeakBytes = 512 << 20
	)
	edge := o.Deployment.Nodes[slices.IndexFunc(o.Deployment.Nodes, func(node config.Node) bool { return node.Role == config.RoleEdge })]
	region, _ := o.topology.FindRegion(edge.Regions[0])
	client, err := pki.NewHTTPClient(o.Local.Run.GetSecretsDirectory(), pki.LogStream)
	require.NoError(o, err)
	// The sessions are leaving, so they cost processor time and no money.
	reports := make([]player.Report, batchapi.MaxBatchReports)
	for index := range reports {
		reports[index] = player.Report{Session: uint64(index + 1), Cohort: topology.NewCohortID(region, 0, 0), Path: topology.NoPop, Flags: player.Leaving}
	}
	sendBatch := func() (player.Directive, error) {
		directives := make([]player.Directive, len(reports))
		_, err := batchapi.SendReports(o.Context(), client, pki.BuildBaseURL(edge.PublicAddress), reports, directives)
		return directives[0], err
	}
	var clients sync.WaitGroup
	var wasStretched atomic.Bool
	for range clientCount {
		clients.Go(func() {
			for o.GetTime() < 40*time.Second {
				if directive, _ := sendBatch(); directive.ReportAfterMs > 0 {
					wasStretched.Store(true)
				}
			}
		})
	}
	clients.Wait()
	report := o.Cluster.GetProcess(edge.Name).GetReport()
	o.Logf("the edge answered %d reports, with a peak of %d MiB", report.Status.ReportCount, report.Usage.PeakBytes>>20)
	if !wasStretched.Load() || report.Usage.PeakBytes > maxPeakBytes {
		o.Errorf("interval stretched: %t; peak memory: %d bytes", wasStretched.Load(), report.Usage.PeakBytes)
	}
	launchertest.WaitUntil(o, "the report interval is back to normal", func() bool {
		directive, err := sendBatch()
		return err == nil && directive.ReportAfterMs == 0
	})
}

// replaceNodes adds and removes a controller, an aggregator and an edge.
func replaceNodes(o operation) {
	added := []config.Node{{Name: "controller-9", Role: config.RoleController, Site: "site-a"}, {Name: "aggregator-9", Role: config.RoleAggregator, Site: "site-a"}}
	for index := range added {
		require.NoError(o, launcher.AssignAddresses(&added[index], o.Cluster.Ports.Reserve))
	}
	grown := *o.Deployment
	grown.Nodes = slices.Concat(grown.Nodes, added)
	require.NoError(o, pki.IssueCertificates(o.Local.Run.GetSecretsDirectory(), added))
	require.NoError(o, o.Cluster.SetDeployment(&grown))
	version := o.applyWithout(1, grown)
	for _, node := range added {
		require.NoError(o, o.Cluster.Start(node.Name))
	}
	launchertest.WaitUntil(o, "the new controller leads a shard and the new aggregator is a primary", func() bool {
		controller := o.Cluster.GetProcess("controller-9").GetReport()
		aggregator := o.Cluster.GetProcess("aggregator-9").GetReport()
		return controller != nil && len(controller.Status.LedGroups) > 0 && aggregator != nil && aggregator.Status.EventCount > 0
	})

	stop := o.Local.Run.Scenario.Faults[0]
	edge := string(o.Local.Run.Scenario.SelectTargets(0, topology.New(o.Deployment), nil)[0])
	o.waitForTime(stop.At + settleTime)
	version = o.applyWithout(version, grown, "controller-1", "aggregator-1", edge)
	launchertest.WaitUntil(o, "the removed controller leads nothing", func() bool {
		return len(o.Cluster.GetProcess("controller-1").GetReport().Status.LedGroups) == 0
	})
	o.waitForTime(stop.At + stop.For - settleTime)
	version = o.applyWithout(version, grown, "controller-1", "aggregator-1")
	o.waitForTime(stop.At + stop.For + settleTime)
	client, err := admin.NewClient(&grown, o.Local.Run.GetSecretsDirectory(), pki.ReadOnly)
	require.NoError(o, err)
	launchertest.WaitUntil(o, "the added edge has the newest settings and players", func() bool {
		report := o.Cluster.GetProcess(edge).GetReport()
		current, err := client.GetStatus(o.Context())
		// The number of versions depends on when the shards finish moving.
		isRemoved := err == nil && current.SettingsVersion >= version &&
			!slices.ContainsFunc(current.Findings, func(finding status.Finding) bool {
				return finding.Kind == "removal_pending" && finding.ResolvedAt.IsZero()
			})
		return isRemoved && report != nil && report.Status.SettingsVersion == current.SettingsVersion && report.Status.ReportCount > 0
	})
	launchertest.WaitUntil(o, "every shard has current replicas and two aggregators without the removed nodes", func() bool {
		current, err := client.GetStatus(o.Context())
		return err == nil && !slices.ContainsFunc(current.Shards, func(shard status.Shard) bool {
			slices.Sort(shard.Aggregators)
			return !slices.Equal(shard.Aggregators, []string{"aggregator-2", "aggregator-9"}) ||
				len(shard.CurrentReplicas) != grown.ReplicaCount || !slices.Contains(shard.CurrentReplicas, "controller-9")
		})
	})
}

// applyWithout makes deployment, less the named nodes, the successor of baseVersion, and returns its version.
func (o operation) applyWithout(baseVersion uint64, deployment config.Deployment, names ...string) (version uint64) {
	deployment.Nodes = slices.DeleteFunc(slices.Clone(deployment.Nodes), func(node config.Node) bool { return slices.Contains(names, node.Name) })
	data, err := deployment.Marshal()
	require.NoError(o, err)
	path := filepath.Join(o.TempDir(), "deployment.yaml")
	require.NoError(o, os.WriteFile(path, data, 0o644))
	command := exec.Command(o.Binary, "settings", "apply", "--deployment", path, "--secrets", o.Local.Run.GetSecretsDirectory(), "--author", "test", "--reason", "growth",
		"--if-version", strconv.FormatUint(baseVersion, 10))
	output, err := command.CombinedOutput()
	if err != nil {
		o.Fatalf("settings apply: %v\n%s", err, output)
	}
	_, number, _ := strings.Cut(string(output), "Committed settings version ")
	_, err = fmt.Sscanf(number, "%d", &version)
	require.NoError(o, err)
	return version
}
