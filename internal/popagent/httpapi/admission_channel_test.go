package httpapi

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

// unlimitedAgent has headroom for every arrival.
type unlimitedAgent struct{ directedOnlyAgent }

func (unlimitedAgent) AdmitArrival(clock.Millis, topology.PopID, uint64, uint32, bool) bool {
	return true
}

func TestAdmissionWithoutAGrantChecksChannelRegionAndPrice(t *testing.T) {
	const now = 1_799_000_000_000
	deployment, err := config.Load("../../../deploy/example.yaml")
	require.NoError(t, err)
	current := settings.NewInitial(deployment)
	topo := current.Topology
	topo.Regions[0].Pops = []topology.PopID{0, 1, 3}
	topo.Pops[1].Price = topo.Pops[0].Price + 1
	topo.Pops[1].Premium = true
	topo.Pops[3].Price, topo.Pops[3].Premium = topo.Pops[0].Price+1, false
	handler := newAdmissionHandler(admissionOptions{
		Do: func(action func(clock.Millis, Agent)) { action(now, unlimitedAgent{}) }, Secrets: fixedSecrets{},
		GetSettings: func() *settings.Settings { return current },
	})
	token := string(playback.NewSigner(playback.Token, fixedSecrets{}.GetKeys).AppendSigned(nil, &playback.State{Session: 1, ExpiresAt: now + clock.Hour}))
	own := topo.Channels[0].Name
	for _, test := range []struct {
		name, channel       string
		pop, expectedStatus int
	}{
		{"failover to a costlier standard PoP", own, 3, http.StatusNoContent},
		{"another channel", "other", 0, http.StatusForbidden},
		{"a PoP of another region", own, 2, http.StatusForbidden},
		{"a costlier premium PoP", own, 1, http.StatusTooManyRequests},
	} {
		response := httptest.NewRecorder()
		query := "?grant=&pop=" + topo.Pops[test.pop].Name + "&token=" + token + "&channel=" + test.channel
		handler(response, httptest.NewRequest(http.MethodGet, gate.AdmissionPath+query, nil), pki.Scope{})
		if response.Code != test.expectedStatus {
			t.Errorf("%s: status %d, expected %d", test.name, response.Code, test.expectedStatus)
		}
	}
}
