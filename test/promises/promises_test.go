//go:build extended

package promises

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/supervision"
	"kiwara.example/steer/internal/runtime/pki"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the workload and the faults; the processes' timing still varies")
	faultDuration   = flag.Duration("faults", 90*time.Second, "duration of the random faults")
	viewerCount     = flag.Int("viewers", 4000, "number of players that send packed reports; a field workload has a quarter as many")
	binaryPath      = flag.String("binary", "", "steer binary to test (default: build this checkout)")
	outputDirectory = flag.String("output", "", "new directory that keeps each test's node files and record.json (default: that of -artifacts)")
)

const (
	shortWindowMs   = 30_000
	httpPlayerCount = 60
	phaseCount      = 20
	// earlyPhaseCount of the phases play from the start. The others join while the ledgers are down.
	earlyPhaseCount = 7
	// progressTimeout ends a wait for progress. It is far above what a busy machine needs.
	progressTimeout = 2 * time.Minute
)

// workload describes one recording. The workers that run starts end with its context.
type workload struct {
	windowMs int64
	// paidKbps is the bitrate per viewer that the cap pays for.
	paidKbps int64
	// field is nil for players that send packed reports.
	field *fieldProfile
	// environment is added to that of each node.
	environment []string
	// usesPool replaces the edges by one pool behind a balancer.
	usesPool bool
	run      func(context.Context, *run)
}

// run is one recording.
type run struct {
	*injector
	deployment *config.Deployment
	capDollars float64
	streamID   uint64
	// pool is nil unless the workload uses one.
	pool *edgePool
	// clients are the workers that run until the workload returns.
	clients sync.WaitGroup
}

func TestPromisesHoldOnRealProcessesUnderFaults(t *testing.T) {
	t.Parallel()
	r := recordRun(t, workload{windowMs: shortWindowMs, paidKbps: capKbps, run: runAllFaults})
	runChecks(t, r, "budget", "durability", "fencing", "freshness", "headroom", "liveness", "overrides", "settings")
	checkRecovery(t, r)
}

func runChecks(t *testing.T, r *record, names ...string) {
	t.Logf("%d steering exchanges and %d downloads in %d s", len(r.Exchanges), len(r.Downloads), r.EndMs/1000)
	names = append(slices.Clone(names), "accounts", "committed")
	if len(r.Unconfirmed) > 0 {
		names = append(names, "unconfirmed")
	}
	for _, crash := range r.Crashes {
		t.Error(crash)
	}
	for _, name := range names {
		result := checks[name](r)
		t.Logf("%s: %s", name, result.summary)
		for _, violation := range result.violations[:min(5, len(result.violations))] {
			t.Errorf("%s (%d violations): %s", name, len(result.violations), violation)
		}
	}
	t.Run("EachCheckFailsOnAnAlteredRecord", func(t *testing.T) { checkAlteredRecords(t, r, names) })
}

func (r *run) newRandom() *rand.Rand {
	r.streamID++
	return rand.New(rand.NewPCG(*seed, r.streamID))
}

// startWorker calls work in a goroutine of workers, with a random stream of its own.
func (r *run) startWorker(workers *sync.WaitGroup, work func(*rand.Rand)) {
	random := r.newRandom()
	workers.Go(func() { work(random) })
}

// waitUntil fails the test after progressTimeout, and lets it go on so that the record is still checked.
func (r *run) waitUntil(description string, condition func() bool) {
	if pollUntil(condition) {
		r.t.Logf("%6d ms: %s", r.world.getTimeMs(), description)
	} else {
		r.t.Errorf("timeout after %v: expected that %s", progressTimeout, description)
	}
}

// pollUntil reports whether condition holds within progressTimeout.
func pollUntil(condition func() bool) bool {
	for deadline := time.Now().Add(progressTimeout); !condition(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (r *run) waitForWorld(description string, condition func() bool) {
	r.waitUntil(description, func() (isMet bool) {
		r.world.update(func() { isMet = condition() })
		return isMet
	})
}

// recordRun starts a cluster and its first viewers, runs load, and returns the record.
func recordRun(t *testing.T, load workload) *record {
	binary := *binaryPath
	if binary == "" {
		binary = launchertest.BuildBinary(t)
	}
	directory := filepath.Join(cmp.Or(*outputDirectory, t.ArtifactDir()), t.Name())
	now := time.Now()
	w := &world{
		origin: now.Add(-time.Duration(now.Nanosecond()) % time.Millisecond), publicURLs: map[string]string{}, popEdgeNames: edgeNames,
		meterBits: make([]int64, len(pops)), degradedPops: make([]bool, len(pops)), audienceCount: *viewerCount + httpPlayerCount,
	}
	if load.field != nil {
		w.record.Field = load.field
		w.servedBits = make([]int64, len(pops))
		w.audienceCount = *viewerCount / 4
	}
	windowMs := load.windowMs
	// The file's cap is twice the real one, so the loss of the first change would show in the spend.
	capDollars := computeDollars(0, int64(w.audienceCount)*load.paidKbps*windowMs)
	w.record.WindowMs = windowMs
	w.record.OriginUnixMs = w.origin.UnixMilli()
	deployment := buildDeployment(w.origin, windowMs, 2*capDollars)
	if load.field != nil {
		describeField(deployment, &w.record, w.audienceCount)
	}
	if load.usesPool {
		replaceEdgesByPool(deployment)
	}
	cluster := launchertest.StartCluster(t, launcher.Options{Binary: binary, Directory: directory, Environment: load.environment, Instructions: supervision.Instructions{
		Origin: supervision.NewInstant(w.origin), HistoryDirectory: filepath.Join(directory, "history"),
	}}, deployment)
	t.Cleanup(func() {
		if *outputDirectory != "" || t.Failed() {
			encoded, err := json.Marshal(&w.record)
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(directory, "record.json"), encoded, 0o644))
		}
	})
	for _, node := range deployment.Nodes {
		w.publicURLs[node.Name] = "http://" + node.PublicAddress
	}
	r := &run{injector: newInjector(t, w, cluster, deployment.Nodes), deployment: deployment, capDollars: capDollars}
	if load.usesPool {
		r.startPool()
	}
	r.runClients(load.run)
	w.record.EndMs = w.getTimeMs()
	require.NoError(t, cluster.Terminate(config.RoleEdge))
	w.record.Applied = readApplied(t, cluster.Instructions.HistoryDirectory)
	r.waitUntil("all replicas have caught up", func() bool {
		w.record.Replays = r.replayLogs()
		return len(w.record.Replays) == 6 && len(checkDurability(&w.record).violations) == 0
	})
	require.NoError(t, cluster.Terminate(config.RoleController, config.RoleLedger))
	w.record.Replays = r.replayLogs()
	t.Logf("faults: %v", r.faultCounts)
	return &w.record
}

func (r *run) runClients(runWorkload func(context.Context, *run)) {
	operator := r.newOperators()[0]
	r.waitUntil("the cap is lowered", func() bool {
		return r.world.setCap(r.t.Context(), operator, admin.Change{Author: "test", Reason: "lower the cap"}, r.capDollars)
	})
	ctx, cancel := context.WithCancel(r.t.Context())
	defer r.clients.Wait()
	defer cancel()
	if r.world.record.Field == nil {
		r.startPopsAndHTTPPlayers(ctx, &r.clients)
	} else {
		r.addLastingOverrides(ctx)
		r.startFieldPops(ctx)
	}
	r.startPlayers(ctx, 0, earlyPhaseCount)
	metricsClient := r.newHTTPClient(pki.ReadOnly)
	for edge := range edgeNames {
		if r.pool == nil {
			r.clients.Go(func() { r.sampleEdge(ctx, metricsClient, edge) })
		}
	}
	r.clients.Go(func() { r.superviseNodes(ctx) })
	r.clients.Go(func() { r.world.sampleBudget(ctx, operator) })
	runWorkload(ctx, r)
	r.waitUntil("the spend is read", func() bool { return r.world.readSpend(ctx, operator) })
}

func runAllFaults(ctx context.Context, r *run) {
	w := r.world
	r.waitForPlayback(3)
	r.stopControllersAndLedgers(func() { r.startPlayers(ctx, earlyPhaseCount, phaseCount) })
	r.startOperator(ctx)
	r.injectRandomFaults(ctx)
	healedMs := w.getTimeMs()
	w.update(func() { w.record.HealedMs = healedMs })
	r.waitUntilReady(ctx)
	hasRecovered := pollUntil(func() bool { return w.isPlayingAbove(1) })
	w.update(func() { w.record.HasRecovered = hasRecovered })
	readyMs := w.getTimeMs()
	r.waitForWorld("a join, a raise and a settings change have followed", func() bool {
		return min(w.joinedMs, w.raisedMs) > readyMs && w.getTimeMs() > readyMs+5000 &&
			slices.ContainsFunc(w.record.Writes, func(change write) bool { return change.IsCommitted && change.SentMs > readyMs })
	})
}

func (r *run) startOperator(ctx context.Context) {
	operators := r.newOperators()
	r.startWorker(&r.clients, func(random *rand.Rand) { r.world.runOperator(ctx, operators, r.capDollars, random) })
}

func (r *run) waitUntilReady(ctx context.Context) {
	r.waitUntil("all nodes are ready", func() bool {
		return !slices.ContainsFunc(r.listNames(), func(name string) bool { return !r.isReady(ctx, name) })
	})
}

func (r *run) waitForPlayback(meanRung int) {
	r.waitUntil(fmt.Sprint("90% of the viewers play, on average above rung index ", meanRung), func() bool { return r.world.isPlayingAbove(meanRung) })
}

// isPlayingAbove reports whether 90% of the viewers play, on average above the rung index meanRung.
func (w *world) isPlayingAbove(meanRung int) (isPlaying bool) {
	w.update(func() {
		playingCount := 0
		rungSum := 0
		nowMs := w.getTimeMs()
		for _, v := range w.viewers {
			if v.path != noPop {
				playingCount++
				rungSum += v.ceiling.findRung(nowMs)
			}
		}
		isPlaying = playingCount >= len(w.viewers)*9/10 && rungSum > meanRung*playingCount
	})
	return isPlaying
}

func checkRecovery(t *testing.T, r *record) {
	if !r.HasRecovered {
		t.Errorf("timeout after %v: expected that 90%% of the viewers play again, on average above rung index 1", progressTimeout)
	}
}

// newOperators returns a client of all ledgers, and then a client of each one.
func (r *run) newOperators() (clients []*admin.Client) {
	for _, name := range append([]string{""}, r.listNames(config.RoleLedger)...) {
		nodes := slices.DeleteFunc(slices.Clone(r.nodes), func(node config.Node) bool { return name != "" && node.Name != name })
		client, err := admin.NewClient(&config.Deployment{Nodes: nodes}, r.cluster.SecretsDirectory, pki.Admin)
		require.NoError(r.t, err)
		clients = append(clients, client)
	}
	return clients
}

func (r *run) newHTTPClient(credential pki.Credential) *http.Client {
	client, err := pki.NewHTTPClient(r.cluster.SecretsDirectory, credential)
	require.NoError(r.t, err)
	return client
}

func (r *run) startPopsAndHTTPPlayers(ctx context.Context, workers *sync.WaitGroup) {
	w := r.world
	popClient := r.newHTTPClient(pki.Pop)
	backendClient := r.newHTTPClient(pki.Backend)
	for pop := range pops {
		r.startWorker(workers, func(random *rand.Rand) { w.runPop(ctx, popClient, pop, random) })
	}
	for range httpPlayerCount {
		r.startWorker(workers, func(random *rand.Rand) { w.runHTTPPlayer(ctx, backendClient, random) })
	}
}

func (r *run) startPackedPlayers(ctx context.Context, workers *sync.WaitGroup, firstPhase, endPhase int64) {
	client := r.newHTTPClient(pki.LogStream)
	for phase := firstPhase; phase < endPhase; phase++ {
		r.startWorker(workers, func(random *rand.Rand) {
			r.world.runPackedPlayers(ctx, client, *viewerCount/phaseCount, phase*reportIntervalMs/phaseCount, random)
		})
	}
}

// stopControllersAndLedgers keeps them down for the whole of the next budget window. The audience grows meanwhile on
// leases that the cap cannot pay for, so only the escrow restrains the spend. It also saves the old disks.
func (r *run) stopControllersAndLedgers(growAudience func()) {
	w := r.world
	names := r.listNames(config.RoleController, config.RoleLedger)
	r.restartNodes(names, func() {
		startMs := w.getTimeMs()
		for _, name := range names {
			r.saveDisk(name)
		}
		growAudience()
		r.waitForWorld("viewers have joined, and a window has passed, without controllers and ledgers", func() bool {
			return w.joinedMs > startMs && w.getTimeMs()/w.record.WindowMs > startMs/w.record.WindowMs+1
		})
		w.update(func() {
			w.record.OutageStartMs = startMs
			w.record.OutageEndMs = w.getTimeMs()
			w.record.Unconfirmed = append(w.record.Unconfirmed, period{Name: "no controllers and ledgers", StartMs: startMs, EndMs: w.getTimeMs()})
		})
	})
}

// injectRandomFaults overlaps incidents, two streams of faults per role, and restarts of the whole cluster.
func (r *run) injectRandomFaults(ctx context.Context) {
	w := r.world
	ctx, cancel := context.WithTimeout(ctx, *faultDuration)
	defer cancel()
	var workers sync.WaitGroup
	w.update(func() { w.hasIncidents = true })
	r.startWorker(&workers, func(random *rand.Rand) { w.runIncidents(ctx, random) })
	for cohort := range cohortCount {
		r.startWorker(&workers, func(random *rand.Rand) { w.runTelemetryLoss(ctx, cohort, random) })
	}
	for _, stream := range []struct {
		role      config.Role
		meanGapMs int64
	}{{config.RoleController, 7000}, {config.RoleLedger, 9000}, {config.RoleEdge, 12_000}, {config.RoleAggregator, 20_000}, {config.RolePopAgent, 30_000}} {
		for _, kinds := range [][]faultKind{{killEmptyingDisk, killRevertedDisk, killKeepingDisk}, {pause, partition, clockSkew}} {
			r.startWorker(&workers, func(random *rand.Rand) { r.runFaults(ctx, stream.role, kinds, stream.meanGapMs, random) })
		}
	}
	if w.record.Field != nil {
		for _, role := range []config.Role{config.RoleEdge, config.RolePopAgent, config.RoleLedger, config.RoleController} {
			r.startWorker(&workers, func(random *rand.Rand) { r.runFaults(ctx, role, []faultKind{gracefulStop}, 25_000, random) })
		}
	}
	for random, gapMs := r.newRandom(), min(faultDuration.Milliseconds()*2/3, 100_000); sleepFor(ctx, gapMs); {
		r.restartNodes(r.listNames(), func() {
			r.t.Logf("%6d ms: all nodes are down", w.getTimeMs())
			for _, name := range r.listNames() {
				r.saveDisk(name)
			}
			sleepFor(ctx, random.Int64N(8000))
		})
	}
	workers.Wait()
	w.endIncidents()
}

// readApplied skips a last line that SIGKILL has cut.
func readApplied(t *testing.T, directory string) (lines []appliedLine) {
	paths, err := filepath.Glob(filepath.Join(directory, "*.jsonl"))
	require.NoError(t, err)
	for _, path := range paths {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		for text := range bytes.Lines(data[:bytes.LastIndexByte(data, '\n')+1]) {
			var line appliedLine
			require.NoError(t, json.Unmarshal(text, &line))
			lines = append(lines, line)
		}
	}
	slices.SortStableFunc(lines, func(a, b appliedLine) int { return cmp.Compare(a.TimeMs, b.TimeMs) })
	return lines
}

func (r *run) replayLogs() map[string][]replayLine {
	replays := map[string][]replayLine{}
	for _, name := range r.listNames(config.RoleController, config.RoleLedger) {
		command := exec.Command(r.cluster.Binary, "audit", "replay", r.cluster.GetDataDirectory(name))
		command.Stderr = os.Stderr
		output, err := command.Output()
		require.NoError(r.t, err)
		replays[name] = nil
		for text := range bytes.Lines(output) {
			line := replayLine{Text: string(text)}
			require.NoError(r.t, json.Unmarshal(text, &line))
			replays[name] = append(replays[name], line)
		}
	}
	return replays
}
