package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"sync"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

// testPopFindsPool gives a gate and a reporter only a host name, which resolves to the address of a mock edge.
func testPopFindsPool(s shell) {
	var paths sync.Map
	edge := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.Host, "127.0.0.1:") && request.Header.Get("Authorization") != "" {
			paths.Store(request.URL.Path, true)
		}
		_, _ = io.WriteString(writer, "{}")
	}))
	defer edge.Close()
	other := httptest.NewServer(http.NotFoundHandler())
	defer other.Close()
	var ports launcher.Ports
	defer ports.Close()
	gateAddress, err := ports.Reserve()
	require.NoError(s, err)
	s.runCommand("init")
	require.NoError(s, os.WriteFile(s.getPath("streams.json"), []byte(`{"version": 1}`), 0o600))
	log, err := os.Create(s.getPath("access.jsonl"))
	require.NoError(s, err)
	defer log.Close()

	flags := fmt.Sprintf("--pop alpha-east --provider alpha --agents %s --media-url %[1]s", other.URL)
	s.requireFailure("gate --stream-map streams.json "+flags, "--edges or --pools")
	flags += " --pools " + strings.Replace(edge.Listener.Addr().String(), "127.0.0.1", "localhost", 1)
	s.startCommand("gate --stream-map streams.json --listen "+gateAddress+" "+flags, "gate.log")
	s.startCommand("pop-reporter --access-log access.jsonl "+flags, "reporter.log")
	launchertest.WaitUntil(s, "the edge has a push stream and log lines", func() bool {
		fmt.Fprintf(log, `{"time":%d,"bytes":1}`+"\n", time.Now().Unix())
		_, hasStream := paths.Load(gate.PushPath)
		_, hasLines := paths.Load("/v1/cdn-logs")
		return hasStream && hasLines
	})
}
