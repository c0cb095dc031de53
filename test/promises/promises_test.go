//go:build extended

package promises

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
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
	"kiwara.example/steer/internal/launcher"
	"kiwara.example/steer/internal/launcher/launchertest"
	"kiwara.example/steer/internal/pki"
	"kiwara.example/steer/internal/require"
	"kiwara.example/steer/internal/supervision"
)

var (
	seed            = flag.Uint64("seed", 1, "seed of the workload and the faults; the processes' timing still varies")
	faultDuration   = flag.Duration("faults", 90*time.Second, "duration of the random faults")
	viewerCount     = flag.Int("viewers", 4000, "number of players that send packed reports")
	outputDirectory = flag.String("output", "", "new directory that keeps each test's node files and record.json (default: a temporary one)")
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

// run is one recording.
type run struct {
	*injector
	deployment *config.Deployment
	capDollars float64
	streamID   uint64
	// clients are the workers that run until the workload returns.
	clients sync.WaitGroup
}

func TestPromisesHoldOnRealProcessesUnderFaults(t *testing.T) {
	t.Parallel()
	r := recordRun(t, shortWindowMs, runAllFaults)
	runChecks(t, r, slices.Sorted(maps.Keys(checks))...)
	t.Run("EachCheckFailsOnAnAlteredRecord", func(t *testing.T) { checkAlteredRecords(t, r) })
}

func runChecks(t *testing.T, r *record, names ...string) {
	t.Logf("%d requests of players in %d s", len(r.Exchanges), r.EndMs/1000)
	for _, name := range names {
		result := checks[name](r)
		t.Logf("%s: %s", name, result.summary)
		for _, violation := range result.violations[:min(5, len(result.violations))] {
			t.Errorf("%s (%d violations): %s", name, len(result.violations), violation)
		}
	}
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
	for deadline := time.Now().Add(progressTimeout); !condition(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.t.Errorf("timeout after %v: expected that %s", progressTimeout, description)
			return
		}
	}
	r.t.Logf("%6d ms: %s", r.world.getTimeMs(), description)
}

func (r *run) waitForWorld(description string, condition func() bool) {
	r.waitUntil(description, func() (isMet bool) {
		r.world.update(func() { isMet = condition() })
		return isMet
	})
}

// recordRun starts a cluster and its first viewers, and calls runWorkload, whose workers end with ctx.
func recordRun(t *testing.T, windowMs int64, runWorkload func(context.Context, *run)) *record {
	binary, directory := launchertest.BuildBinary(t), filepath.Join(cmp.Or(*outputDirectory, t.TempDir()), t.Name())
	now := time.Now()
	w := &world{
		origin: now.Add(-time.Duration(now.Nanosecond()) % time.Millisecond), publicURLs: map[string]string{},
		meterBits: make([]int64, len(pops)), degradedPops: make([]bool, len(pops)), audienceCount: *viewerCount + httpPlayerCount,
	}
	// The file's cap is twice the real one, so the loss of the first change would show in the spend.
	capDollars := computeDollars(0, int64(w.audienceCount)*capKbps*windowMs)
	w.record.WindowMs, w.record.InitialCapDollars = windowMs, 2*capDollars
	deployment := buildDeployment(w.origin, windowMs, w.record.InitialCapDollars)
	cluster := launchertest.StartCluster(t, launcher.Options{Binary: binary, Directory: directory, Instructions: supervision.Instructions{
		Origin: supervision.NewInstant(w.origin), HistoryDirectory: filepath.Join(directory, "history"),
	}}, deployment)
	for _, node := range deployment.Nodes {
		w.publicURLs[node.Name] = "http://" + node.PublicAddress
	}
	r := &run{injector: newInjector(t, w, cluster, deployment.Nodes), deployment: deployment, capDollars: capDollars}
	r.runClients(runWorkload)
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
	if *outputDirectory != "" {
		encoded, err := json.Marshal(&w.record)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "record.json"), encoded, 0o644))
	}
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
	r.startPopsAndHTTPPlayers(ctx, &r.clients)
	r.startPackedPlayers(ctx, &r.clients, 0, earlyPhaseCount)
	r.clients.Go(func() { r.superviseNodes(ctx) })
	runWorkload(ctx, r)
}

func runAllFaults(ctx context.Context, r *run) {
	w, operators := r.world, r.newOperators()
	r.waitForPlayback(3)
	r.stopControllersAndLedgers(func() { r.startPackedPlayers(ctx, &r.clients, earlyPhaseCount, phaseCount) })
	r.startWorker(&r.clients, func(random *rand.Rand) { w.runOperator(ctx, operators, r.capDollars, random) })
	r.injectRandomFaults(ctx)
	healedMs := w.getTimeMs()
	w.update(func() { w.record.HealedMs = healedMs })
	r.waitUntilReady(ctx)
	r.waitForPlayback(1)
	readyMs := w.getTimeMs()
	r.waitForWorld("a join, a raise and a settings change have followed", func() bool {
		return min(w.joinedMs, w.raisedMs) > readyMs && w.getTimeMs() > readyMs+5000 &&
			slices.ContainsFunc(w.record.Writes, func(change write) bool { return change.IsCommitted && change.SentMs > readyMs })
	})
}

func (r *run) waitUntilReady(ctx context.Context) {
	r.waitUntil("all nodes are ready", func() bool {
		return !slices.ContainsFunc(r.listNames(), func(name string) bool { return !r.isReady(ctx, name) })
	})
}

func (r *run) waitForPlayback(meanRung int) {
	r.waitForWorld(fmt.Sprint("90% of the viewers play, on average above rung index ", meanRung), func() bool {
		playingCount, rungSum, nowMs := 0, 0, r.world.getTimeMs()
		for _, v := range r.world.viewers {
			if v.path != noPop {
				playingCount, rungSum = playingCount+1, rungSum+v.ceiling.findRung(nowMs)
			}
		}
		return playingCount >= len(r.world.viewers)*9/10 && rungSum > meanRung*playingCount
	})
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
	popClient, backendClient := r.newHTTPClient(pki.Pop), r.newHTTPClient(pki.Backend)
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
	w, names := r.world, r.listNames(config.RoleController, config.RoleLedger)
	r.restartNodes(names, func() {
		startMs := w.getTimeMs()
		for _, name := range names {
			r.saveDisk(name)
		}
		growAudience()
		r.waitForWorld("viewers have joined, and a window has passed, without controllers and ledgers", func() bool {
			return w.joinedMs > startMs+8000 && w.getTimeMs()/shortWindowMs > startMs/shortWindowMs+1
		})
		w.update(func() { w.record.OutageStartMs, w.record.OutageEndMs = startMs, w.getTimeMs() })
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
