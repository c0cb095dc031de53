//go:build extended

package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"kiwara.example/steer/internal/lab/require"
)

// startGates runs "steer gate" for each PoP that has a gate, until ctx is done.
func (r *run) startGates(ctx context.Context) {
	w := r.world
	mediaRoot := httptest.NewServer(http.HandlerFunc(w.serveMediaRoot))
	r.t.Cleanup(mediaRoot.Close)
	streamMap, err := json.Marshal(buildStreamMap(r.deployment.ListChannels()[0].Name))
	require.NoError(r.t, err)
	streamMapPath := filepath.Join(r.cluster.Directory, "streams.json")
	require.NoError(r.t, os.WriteFile(streamMapPath, streamMap, 0o644))
	for pop := range pops {
		if !w.record.isGated(pop) {
			continue
		}
		address, err := r.cluster.Ports.Reserve()
		require.NoError(r.t, err)
		w.publicURLs[pops[pop].Name] = "http://" + address
		arguments := []string{
			"gate", "--pop", pops[pop].Name, "--provider", pops[pop].Provider, "--secrets", r.cluster.SecretsDirectory,
			"--edges", w.joinAddresses(w.popEdgeNames), "--agents", w.joinAddresses(listAgents(pop)), "--listen", address,
			"--stream-map", streamMapPath, "--media-url", mediaRoot.URL, "--state", filepath.Join(r.cluster.Directory, pops[pop].Name+".jsonl"),
		}
		r.startWorker(&r.clients, func(random *rand.Rand) {
			for ctx.Err() == nil {
				r.reportError(r.runGateOnce(ctx, pop, arguments, random))
				sleepFor(ctx, random.Int64N(3000))
			}
		})
	}
}

func (w *world) joinAddresses(names []string) string {
	var addresses []string
	for _, name := range names {
		addresses = append(addresses, strings.TrimPrefix(w.publicURLs[name], "http://"))
	}
	return strings.Join(addresses, ",")
}

// runGateOnce runs one gate process. During incidents, it kills or terminates the process after a minute on average.
func (r *run) runGateOnce(ctx context.Context, pop int, arguments []string, random *rand.Rand) error {
	w := r.world
	logFile, err := os.OpenFile(filepath.Join(r.cluster.LogDirectory, pops[pop].Name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.CommandContext(ctx, r.cluster.Binary, arguments...)
	command.Stderr = logFile
	if err := command.Start(); err != nil {
		return err
	}
	running, recordExit := context.WithCancelCause(context.Background())
	go func() { recordExit(command.Wait()) }()
	for sleepFor(running, 1000) {
		if !w.readHasIncidents() || random.IntN(60) != 0 {
			continue
		}
		signal := []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}[random.IntN(2)]
		r.t.Logf("%6d ms: gate of %s: %v", w.getTimeMs(), pops[pop].Name, signal)
		r.update(func() { r.faultCounts[gateRestart]++ })
		err := command.Process.Signal(signal)
		<-running.Done()
		if signal == syscall.SIGKILL {
			w.update(func() { w.record.GateKills = append(w.record.GateKills, gateKill{Pop: pop, TimeMs: w.getTimeMs()}) })
		}
		return err
	}
	if ctx.Err() != nil {
		return nil
	}
	return fmt.Errorf("the gate of %s exited by itself: %w", pops[pop].Name, context.Cause(running))
}

// gateAnswer is a gate's response to a request for a segment. The status is 502 if the gate is down.
type gateAnswer struct {
	served segment
	status int
	// body is that of an arrival's first segment, which the gate sends itself, and otherwise nil. The gate keeps the arrival
	// counted until the body is read, so the caller records the time of the download first, as nginx sends before it has read all.
	body io.ReadCloser
}

// askGate takes the part of nginx in deploy/nginx/pop.conf: it passes a request to the gate of pop, and follows its redirects.
func (w *world) askGate(ctx context.Context, client *http.Client, pop int, token string, requested segment) gateAnswer {
	for path := "/s/" + token + requested.formatPath(); ; {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, w.publicURLs[pops[pop].Name]+path, nil)
		if err != nil {
			return gateAnswer{served: requested, status: http.StatusBadRequest}
		}
		request.Header.Set("Steer-Hold", "redirect")
		response, err := client.Do(request) //nolint:bodyclose // discardBody closes it, here or in the caller.
		if err != nil {
			return gateAnswer{served: requested, status: http.StatusBadGateway}
		}
		if response.StatusCode == http.StatusOK {
			kbps, _ := strconv.Atoi(response.Header.Get("Steer-Kbps"))
			// Audio has no bitrate of the ladder, which gives noRung.
			return gateAnswer{segment{slices.Index(ladderKbps, kbps), requested.number}, http.StatusOK, response.Body}
		}
		discardBody(response.Body)
		if response.StatusCode != http.StatusNoContent {
			return gateAnswer{served: requested, status: response.StatusCode}
		}
		path = response.Header.Get("X-Accel-Redirect")
		if strings.HasPrefix(path, "/_held/") {
			continue
		}
		served, err := parseSegmentPath(strings.TrimPrefix(path, "/_media"))
		if err != nil {
			return gateAnswer{served: requested, status: http.StatusNotFound}
		}
		return gateAnswer{served: served, status: http.StatusOK}
	}
}

func discardBody(body io.ReadCloser) {
	defer body.Close()
	_, _ = io.Copy(io.Discard, body)
}
