package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/runtime/pki"
)

func TestPushStreamEndsOnceItsTokenIsNoLongerAccepted(t *testing.T) {
	f := newFixture(t)
	synctest.Test(t, func(t *testing.T) {
		for credential, expected := range map[pki.Credential]time.Duration{pki.Pop: time.Minute, "retired": gateHeartbeatInterval} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			request := httptest.NewRequestWithContext(ctx, http.MethodGet, gate.PushPath+"?pop=cdn-b", nil)
			request.Header.Set("Authorization", "Bearer "+string(credential))
			start := time.Now()
			f.server.handleGatePushes(httptest.NewRecorder(), request, pki.Scope{})
			cancel()
			expectEqual(t, "duration of the stream", time.Since(start), expected)
		}
	})
}
