package httpapi

import (
	"net/http"
	"testing"

	"kiwara.example/steer/internal/runtime/pki"
)

func TestJoinIsHeldWhileItsAdmissionTokenIsOnItsWay(t *testing.T) {
	for delayCount, expected := range map[int]int{0: http.StatusTooManyRequests, maxJoinRetryCount: http.StatusCreated, maxJoinRetryCount + 1: http.StatusTooManyRequests} {
		f := newFixture(t)
		f.edge.refusesJoiners, f.edge.tokenDelayCount = true, delayCount
		expectEqual(t, "status", f.sendAs(pki.Backend, http.MethodPost, SessionsPath, "{}").Code, expected)
	}
}

func TestRefusedJoinLeavesAnEdgeWhoseSiblingMayAdmitIt(t *testing.T) {
	f := newFixture(t)
	f.server.options.BehindBalancer = true
	for _, c := range []struct {
		isRefused, needsPeersTokens bool
		status, declinedStatus      int
		connection                  string
	}{
		{false, true, http.StatusCreated, http.StatusCreated, ""},
		{true, false, http.StatusTooManyRequests, http.StatusTooManyRequests, ""},
		{true, true, http.StatusTooManyRequests, http.StatusServiceUnavailable, "close"},
	} {
		f.edge.refusesJoiners, f.edge.needsPeersTokens = c.isRefused, c.needsPeersTokens
		response := f.sendAs(pki.Backend, http.MethodPost, SessionsPath, "{}")
		expectEqual(t, "status", response.Code, c.status)
		expectEqual(t, "Connection", response.Header().Get("Connection"), c.connection)
		expectEqual(t, "status with "+MayDeclineHeader, f.sendAs(pki.Backend, http.MethodPost, SessionsPath, "{}", MayDeclineHeader, "1").Code, c.declinedStatus)
	}
}
