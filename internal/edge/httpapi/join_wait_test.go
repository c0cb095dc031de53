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
