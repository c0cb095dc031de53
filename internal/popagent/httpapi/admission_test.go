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

// directedOnlyAgent has headroom only for the arrivals that a token has reserved.
type directedOnlyAgent struct{}

func (directedOnlyAgent) AdmitArrival(_ clock.Millis, _ topology.PopID, _ uint64, _ uint32, directed bool) bool {
	return directed
}

func (directedOnlyAgent) HasBitrateLimit(_ clock.Millis, pop topology.PopID) bool { return pop == 2 }

type fixedSecrets struct{}

func (fixedSecrets) GetKeys(pki.KeyPurpose) []pki.Key { return []pki.Key{{Secret: []byte("key")}} }

func (fixedSecrets) ListGateKeys(provider string) []gate.Key {
	return []gate.Key{gate.NewKey(provider)}
}

func TestAdmission(t *testing.T) {
	const now = 1_799_000_000_000
	deployment, err := config.Load("../../../deploy/example.yaml")
	require.NoError(t, err)
	current := settings.NewInitial(deployment)
	handler := newAdmissionHandler(admissionOptions{
		Do: func(action func(clock.Millis, Agent)) { action(now, directedOnlyAgent{}) }, Secrets: fixedSecrets{},
		GetSettings: func() *settings.Settings { return current },
	})
	sign := func(purpose playback.Purpose, session uint64, path topology.PopID, movedAt, expiresAt clock.Millis) string {
		return string(playback.NewSigner(purpose, fixedSecrets{}.GetKeys).AppendSigned(nil, &playback.State{Session: session, Path: path, MovedAt: movedAt, ExpiresAt: expiresAt}))
	}
	first := deployment.Pops[0].Name
	second := deployment.Pops[1].Name
	token := sign(playback.Token, 1, 0, now, now+clock.Hour)
	expiredToken := sign(playback.Token, 1, 0, now, now)
	provider := deployment.Pops[1].Provider
	signGrant := func(session, signer string, directedAtMs int64) string {
		grant := gate.Grant{Session: "000000000000000" + session, Pop: second, SignedAtMs: now, IssuedAtMs: directedAtMs, DirectedAtMs: directedAtMs, Steps: [3]gate.Step{2: {UntilMs: 1}}}
		return string(grant.AppendSigned(nil, fixedSecrets{}.ListGateKeys(signer)))
	}
	for _, test := range []struct {
		name, pop, token, grant string
		expectedStatus          int
	}{
		{"join", first, token, "", http.StatusNoContent},
		{"join at a PoP with a bitrate limit", deployment.Pops[2].Name, sign(playback.Token, 1, 2, now, now+clock.Hour), "", http.StatusOK},
		{"late join", first, sign(playback.Token, 1, 0, now-directedTimeout-1, now+clock.Hour), "", http.StatusTooManyRequests},
		{"join on a fast clock", first, sign(playback.Token, 1, 0, now+clock.Minute, now+clock.Hour), "", http.StatusTooManyRequests},
		{"directed move", second, token, signGrant("1", provider, now), http.StatusNoContent},
		{"failover by the player", second, token, signGrant("1", provider, 0), http.StatusTooManyRequests},
		{"another session's grant", second, token, signGrant("2", provider, now), http.StatusTooManyRequests},
		{"another provider's key", second, token, signGrant("1", "other", now), http.StatusTooManyRequests},
		{"expired token", first, expiredToken, "", http.StatusForbidden},
		{"expired token of a renewed session", second, expiredToken, signGrant("1", provider, now), http.StatusNoContent},
		{"expired token with its first grant", second, expiredToken, signGrant("1", provider, 0), http.StatusForbidden},
		{"late arrival with an expired token", first, expiredToken + "&late=1", "", http.StatusNoContent},
		{"late arrival whose key is retired", second, token[:20] + "&late=1", signGrant("1", provider, now), http.StatusNoContent},
		{"late arrival without headroom", second, expiredToken + "&late=1", "", http.StatusTooManyRequests},
		{"late arrival without a session", first, "none&late=1", "", http.StatusForbidden},
		{"gate state as token", first, sign(playback.GateState, 1, 0, now, now+clock.Hour), "", http.StatusForbidden},
		{"unknown PoP", "nowhere", token, "", http.StatusBadRequest},
	} {
		response := httptest.NewRecorder()
		handler(response, httptest.NewRequest(http.MethodGet, gate.AdmissionPath+"?pop="+test.pop+"&token="+test.token+"&grant="+test.grant, nil), pki.Scope{})
		if response.Code != test.expectedStatus {
			t.Errorf("%s: status %d, expected %d", test.name, response.Code, test.expectedStatus)
		}
	}
}
