package remote

import (
	"context"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/batchapi"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/popreport"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const testScenario = `
duration: 10s
warmup: 0s
topology: {regions: 2, isps_per_region: 5}
audience: {peak_viewers: 20000}
cluster: {edges: 3, pop_agents: 1}
events: [{at: 1s, type: pop_capacity, pops: "alpha-*", factor: 0.1}]
`

// answerReports is an edge that holds a ceiling of 3000 kbit/s and gives each joiner the first PoP of its region.
func answerReports(reports []player.Report, directives []player.Directive) {
	now := clock.FromTime(time.Now())
	for index, r := range reports {
		directives[index] = player.Directive{IssuedAt: now, Ceiling: player.Grant{CeilingUntil: now + 10000, Kbps: 3000}, MoveTo: topology.NoPop}
		if r.Path == topology.NoPop {
			directives[index].MoveTo = topology.PopID(r.Cohort.Region()) * 7
		}
	}
}

// newOptions returns options for three player processes and two PoP processes, and the listeners of the latter.
func newOptions(t *testing.T, text string, edges []http.Handler, agent http.Handler) (Options, []net.Listener) {
	s, err := scenario.Parse("test.yaml", []byte(text))
	require.NoError(t, err)
	origin := time.Now().Add(2500 * time.Millisecond)
	options := Options{
		Scenario: s, Deployment: s.BuildDeployment(origin), Origin: origin, PlayerProcessCount: 3,
		SecretsDirectory: filepath.Join(t.TempDir(), "secrets"), OutputDirectory: t.TempDir(),
		Logger: slog.New(slog.DiscardHandler), OnStatus: func(Status) {},
	}
	if err := pki.Create(options.SecretsDirectory, nil); err != nil {
		t.Fatal(err)
	}
	for index := range options.Deployment.Nodes {
		node := &options.Deployment.Nodes[index]
		handler := agent
		if node.Role == config.RoleEdge {
			handler = edges[index]
		}
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		node.PublicAddress = server.Listener.Addr().String()
	}
	var listeners []net.Listener
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		listeners = append(listeners, listener)
		options.PopAddresses = append(options.PopAddresses, listener.Addr().String())
	}
	return options, listeners
}

func runProcesses(t *testing.T, options Options, listeners []net.Listener) *report.Report {
	var processes sync.WaitGroup
	start := func(run func(context.Context, Options) error, options Options) {
		processes.Go(func() {
			if err := run(t.Context(), options); err != nil {
				t.Error(err)
			}
		})
	}
	for options.Index = range options.PlayerProcessCount {
		start(RunPlayers, options)
	}
	for options.Index, options.Listener = range listeners {
		start(RunPops, options)
	}
	processes.Wait()
	merged, err := MergeResults(options.Scenario, []string{options.OutputDirectory})
	require.NoError(t, err)
	return merged.Report
}

func simulateInVirtualTime(options Options) *report.Report {
	p := plant.New(options.Scenario, topology.New(options.Deployment), plant.Options{Sink: history.Tee{}, Workers: 1})
	for p.GetStepTime().Duration() < options.Scenario.Duration {
		for _, batch := range p.CollectReports() {
			answerReports(batch.Reports, batch.Directives)
			batch.Complete()
		}
		p.Advance()
	}
	return report.Build(options.Scenario, p.GetTally())
}

func TestProcessesAgreeWithVirtualTime(t *testing.T) {
	t.Parallel()
	var mutex sync.Mutex
	reportsByPop := map[string][]telemetry.PopReport{}
	agent := popreport.NewHandler(func(name string, popReport telemetry.PopReport) (telemetry.AdvertAck, error) {
		mutex.Lock()
		defer mutex.Unlock()
		reportsByPop[name] = append(reportsByPop[name], popReport)
		return telemetry.AdvertAck{}, nil
	})
	edge := batchapi.NewReportHandler(answerReports)
	options, listeners := newOptions(t, testScenario, []http.Handler{edge, edge, edge}, agent)
	actual := runProcesses(t, options, listeners)
	expected := simulateInVirtualTime(options)
	for name, pair := range map[string][3]float64{
		"mean_bitrate_kbps": {actual.MeanBitrateKbps, expected.MeanBitrateKbps, 0.03},
		"spend_ratio":       {actual.SpendRatio, expected.SpendRatio, 0.05},
		"stall_ratio":       {actual.StallRatio, expected.StallRatio, 0.33},
	} {
		if isClose := math.Abs(pair[0]/pair[1]-1) <= pair[2]; !isClose {
			t.Errorf("%s is %v in real time and %v in virtual time", name, pair[0], pair[1])
		}
	}
	mutex.Lock()
	defer mutex.Unlock()
	reports := reportsByPop["bravo-r02-1"]
	if len(reportsByPop) != 14 || len(reports) < 10 || reports[len(reports)-1].CumulativeBytes == 0 {
		t.Errorf("%d PoPs reported, and bravo-r02-1 sent %+v", len(reportsByPop), reports)
	}
	if err := os.Remove(filepath.Join(options.OutputDirectory, "plant", "players-1.json")); err != nil {
		t.Fatal(err)
	}
	if partial, err := MergeResults(options.Scenario, []string{options.OutputDirectory}); err != nil || partial.PlantMissingProcesses != 1 {
		t.Errorf("merge without one result: %+v, %v; expected 1 missing process", partial, err)
	}
	if _, err := MergeResults(options.Scenario, []string{options.OutputDirectory, options.OutputDirectory}); err == nil {
		t.Error("merging a directory twice succeeded")
	}
}

func TestPlayersLeaveFailedEdgesAndSurviveFailedAgents(t *testing.T) {
	t.Parallel()
	failing := http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusServiceUnavailable) })
	paused := batchapi.NewReportHandler(func([]player.Report, []player.Directive) { time.Sleep(1500 * time.Millisecond) })
	var sessions sync.Map
	var sessionCount atomic.Int64
	healthy := batchapi.NewReportHandler(func(reports []player.Report, directives []player.Directive) {
		if len(reports) != 1 {
			t.Errorf("an unbatched request has %d reports", len(reports))
		}
		if _, isKnown := sessions.LoadOrStore(reports[0].Session, true); !isKnown {
			sessionCount.Add(1)
		}
		answerReports(reports, directives)
	})
	text := strings.NewReplacer("regions: 2", "regions: 1", "20000", "300").Replace(testScenario)
	options, listeners := newOptions(t, text, []http.Handler{failing, paused, healthy}, failing)
	options.Unbatched = true
	merged := runProcesses(t, options, listeners)
	// A player picks peers at random, so 2/3 x (1/2)^4 of them have not found the healthy edge after 5 reports.
	if sessionCount.Load() < 260 || len(merged.Series) != 10 {
		t.Errorf("%d of 300 sessions reached the healthy edge, and %d of 10 seconds ran", sessionCount.Load(), len(merged.Series))
	}
}

func TestPlayersFailWithoutTheirPopProcess(t *testing.T) {
	t.Parallel()
	edge := batchapi.NewReportHandler(answerReports)
	options, listeners := newOptions(t, testScenario, []http.Handler{edge, edge, edge}, http.NotFoundHandler())
	for _, listener := range listeners {
		defer listener.Close()
		go func() {
			if connection, err := listener.Accept(); err == nil {
				connection.Close()
			}
		}()
	}
	if err := RunPlayers(t.Context(), options); err == nil || !strings.Contains(err.Error(), "PoP process at") {
		t.Errorf("RunPlayers = %v; expected an error that names the PoP process", err)
	}
}

func TestPackedShareSplitsTheAudienceOfEachRegion(t *testing.T) {
	t.Parallel()
	s, err := scenario.Parse("test.yaml", []byte("conditions: {preset: field}\ntopology: {regions: 2}\naudience: {peak_viewers: 150000}"))
	require.NoError(t, err)
	options := Options{Scenario: s, Deployment: s.BuildDeployment(time.Time{}), Transport: Transport{Direct: true, PackedShare: 0.9}}
	options.PlayerProcessCount = options.CountPackedProcesses(s) + 1
	var connectedCount, totalCount int64
	for options.Index = range options.PlayerProcessCount {
		world := options.buildWorld()
		audience := options.newAudience(world, &report.Tally{})
		var viewerCount int64
		for pop := range topology.PopID(len(world.Pops)) {
			viewerCount += audience.SumUsage(pop).ViewerCount
		}
		totalCount += viewerCount
		if options.HasConnections() {
			connectedCount += viewerCount
			if regionCount := len(audience.ListRegions()); regionCount != 2 {
				t.Errorf("the direct players are in %d regions, expected 2", regionCount)
			}
		}
	}
	if totalCount < 147_000 || totalCount > 153_000 || connectedCount < 13_000 || connectedCount > 17_000 {
		t.Errorf("%d of %d viewers have connections, expected about 15,000 of 150,000", connectedCount, totalCount)
	}
}

func TestPopProcessesShareTheLargestRegionsAndNoneIsIdle(t *testing.T) {
	s := scenario.Default()
	options := Options{Scenario: s, Deployment: s.BuildDeployment(time.Time{})}
	for _, processCount := range []int{1, 5, 70} {
		options.PopAddresses = make([]string, processCount)
		capacities := make([]float64, processCount)
		total := 0.0
		for id, pop := range s.ListPops() {
			capacities[options.findPopProcess(topology.PopID(id))] += pop.CapacityKbps
			total += pop.CapacityKbps
		}
		limit := total * (1/float64(processCount) + s.Topology.ComputeRegionWeights()[0])
		if lowest, highest := slices.Min(capacities), slices.Max(capacities); lowest == 0 || highest > limit {
			t.Errorf("%d processes have from %g to %g kbit/s of capacity; expected above 0 and at most %g", processCount, lowest, highest, limit)
		}
	}
}

// A player process can be descheduled between reading its clock and taking its replies. A reply that arrives meanwhile
// would then date an arrival before the edge spent its token.
func TestReplyAfterTheClockReadingIsTakenInALaterStep(t *testing.T) {
	t.Parallel()
	resumed := make(chan struct{})
	edge := batchapi.NewReportHandler(func(reports []player.Report, directives []player.Directive) {
		<-resumed
		for index := range reports {
			directives[index] = player.Directive{MoveTo: 0}
		}
	})
	options, listeners := newOptions(t, testScenario, []http.Handler{edge, edge, edge}, http.NotFoundHandler())
	for _, listener := range listeners {
		listener.Close()
	}
	world := options.buildWorld()
	audience := plant.NewAudience(world, 0, 1, 1, &report.Tally{})
	edges, err := newEdgeClient(&options, world.Topology)
	require.NoError(t, err)
	defer edges.close()
	answered := edges.sendBatches(t.Context(), audience.CollectReports(0))
	edges.publishOutcomes()
	close(resumed)
	<-answered
	audience.MeasureDemand(0)
	if len(audience.SumUsage(0).Arrivals) != 0 {
		t.Fatalf("%d arrivals precede their reply", len(audience.SumUsage(0).Arrivals))
	}
	edges.publishOutcomes()
	audience.MeasureDemand(plant.StepMs)
	if len(audience.SumUsage(0).Arrivals) == 0 {
		t.Error("no player took its reply after publishOutcomes")
	}
}
