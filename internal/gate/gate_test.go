package gate

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/pki"
	"kiwara.example/steer/internal/playback"
	"kiwara.example/steer/internal/require"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/topology"
)

// directedOnlyAgent has headroom only for the arrivals that a token has reserved.
type directedOnlyAgent struct{}

func (directedOnlyAgent) AdmitAtGate(_ clock.Millis, _ topology.PopID, _ uint64, directed bool) bool {
	return directed
}

func TestAdmission(t *testing.T) {
	const now = 1_799_000_000_000
	deployment, err := config.Load("../../deploy/example.yaml")
	require.NoError(t, err)
	current := settings.NewInitial(deployment)
	getKeys := func(pki.KeyPurpose) []pki.Key { return []pki.Key{{Secret: []byte("key")}} }
	handler := NewHandler(Options{
		Do: func(action func(clock.Millis, Agent)) { action(now, directedOnlyAgent{}) }, GetKeys: getKeys,
		GetSettings: func() *settings.Settings { return current },
	})
	sign := func(purpose playback.Purpose, session uint64, path topology.PopID, movedAt, expiresAt clock.Millis) string {
		return string(playback.NewSigner(purpose, getKeys).AppendSigned(nil, &playback.State{Session: session, Path: path, MovedAt: movedAt, ExpiresAt: expiresAt}))
	}
	first, second := deployment.Pops[0].Name, deployment.Pops[1].Name
	token := sign(playback.Token, 1, 0, now, now+clock.Hour)
	for _, test := range []struct {
		name, pop, token, ticket string
		expectedStatus           int
	}{
		{"join", first, token, "", http.StatusNoContent},
		{"late join", first, sign(playback.Token, 1, 0, now-directedTimeout-1, now+clock.Hour), "", http.StatusUnauthorized},
		{"join on a fast clock", first, sign(playback.Token, 1, 0, now+clock.Minute, now+clock.Hour), "", http.StatusUnauthorized},
		{"directed move", second, token, sign(playback.Ticket, 1, 1, now, 0), http.StatusNoContent},
		{"failover by the player", second, token, sign(playback.Ticket, 1, 1, 0, 0), http.StatusUnauthorized},
		{"another session's ticket", second, token, sign(playback.Ticket, 2, 1, now, 0), http.StatusUnauthorized},
		{"expired token", first, sign(playback.Token, 1, 0, now, now), "", http.StatusForbidden},
		{"ticket as token", first, sign(playback.Ticket, 1, 0, now, now+clock.Hour), "", http.StatusForbidden},
		{"unknown PoP", "nowhere", token, "", http.StatusBadRequest},
	} {
		request, response := httptest.NewRequest(http.MethodGet, AdmissionPath+"?pop="+test.pop+"&token="+test.token, nil), httptest.NewRecorder()
		request.Header.Set(TicketHeader, `"`+test.ticket+`"`)
		handler(response, request, pki.Scope{})
		isCacheable := response.Header().Get("Cache-Control") == "max-age=3600"
		if response.Code != test.expectedStatus || isCacheable != (test.expectedStatus == http.StatusNoContent) {
			t.Errorf("%s: status %d with headers %v, expected %d", test.name, response.Code, response.Header(), test.expectedStatus)
		}
	}
}
