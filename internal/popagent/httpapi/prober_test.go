package httpapi

import (
	"bytes"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/popagent"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

func serveProbe(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/unavailable":
		writer.WriteHeader(http.StatusServiceUnavailable)
	case "/redirect":
		http.Redirect(writer, request, "/file", http.StatusFound)
	case "/truncated":
		writer.Header().Set("Content-Length", "100")
	case "/reset":
		panic(http.ErrAbortHandler)
	}
}

func TestThreeFailedProbesFailAPop(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(serveProbe))
	defer server.Close()
	for path, expected := range map[string]bool{"/file": false, "/redirect": false, "/unavailable": true, "/truncated": true, "/reset": true} {
		deployment := roletest.NewDeployment()
		pop := &deployment.Pops[roletest.AlphaPop]
		pop.CapacityKbps, pop.Headroom, pop.ProbeURL = 1e6, 100, server.URL+path+"?signature=secret"
		env, outbox := roletest.NewEnvironment("agent-1", 1)
		env.Settings = settings.NewInitial(deployment)
		agent, now := popagent.New(env), roletest.Start
		var mutex sync.Mutex
		var log bytes.Buffer
		probes := &prober{
			self: env.Self, getSettings: func() *settings.Settings { return env.Settings }, client: server.Client(), logger: slog.New(slog.NewTextHandler(&log, nil)),
			do: func(action func(clock.Millis, probeRecorder)) {
				mutex.Lock()
				defer mutex.Unlock()
				action(now, agent)
			},
		}
		for range 3 {
			now += clock.FromDuration(probeInterval)
			probes.probeAll(t.Context())
		}
		agent.Receive(now, "edge-1", &message.TokenRequests{EdgeIncarnation: 1, SentAtMs: int64(now), Requests: []*message.TokenRequest{{Pop: uint32(roletest.AlphaPop)}}})
		state := roletest.Take[*message.TokenGrants](outbox)[0].Payload.Grants[0].Signal.GetState()
		if isFailing := state == message.PopState_POP_STATE_FAILING; isFailing != expected {
			t.Errorf("%s: an edge gets the state %v, expected isFailing %t", path, state, expected)
		}
		if hasWarning := strings.Count(log.String(), "probe_url") == 1; hasWarning != expected || strings.Contains(log.String(), "secret") {
			t.Errorf("%s: the log is %q, expected one warning for a failure, without the signature", path, log.String())
		}
	}
}
