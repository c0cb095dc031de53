package direct

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/pki"
)

func TestOnlyAViewerWithoutAPathUsesTheSessionAPI(t *testing.T) {
	requestPaths := make(chan string)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { requestPaths <- request.URL.Path }))
	defer server.Close()
	c := &Client{
		Options: Options{Topology: topology.New(scenario.Default().BuildDeployment(time.Time{})), Enqueue: func(func()) {}},
		ctx:     t.Context(), backend: server.Client(),
		reloads: playback.NewSigner(playback.Reload, func(pki.KeyPurpose) []pki.Key { return []pki.Key{{Secret: []byte("key")}} }),
	}
	target := &edgeTarget{baseURL: server.URL, requestSlots: make(chan struct{}, maxSharedRequests)}
	for pop, expected := range map[topology.PopID]string{topology.NoPop: httpapi.SessionsPath, 0: httpapi.SteerPath} {
		join := &polling.Poll{State: playback.State{Kind: player.Passive, Path: pop}}
		c.newJoinAction(target, plant.ReturnAddress{}, join)()
		if path := <-requestPaths; path != expected {
			t.Errorf("a viewer on PoP %d requests %s, expected %s", pop, path, expected)
		}
	}
}

func TestSharedRequestsFindOpenConnections(t *testing.T) {
	var connectionCount atomic.Int64
	server := httptest.NewUnstartedServer(http.NotFoundHandler())
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	defer server.Close()
	newSender := func() *http.Client { return &http.Client{Transport: &http.Transport{}} }
	c := &Client{ctx: t.Context(), backend: newSender(), gates: newSender(), logShipper: newSender()}
	for range 2 {
		c.openSharedConnections(&edgeTarget{baseURL: server.URL})
		if count := connectionCount.Load(); count != 3*earlyConnectionCount {
			t.Fatalf("the edge has accepted %d connections, expected %d", count, 3*earlyConnectionCount)
		}
	}
}
