package sidecar

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"kiwara.example/steer/internal/gate"
)

func TestPanicFailsOnlyItsRequest(t *testing.T) {
	request := httptest.NewRequest(http.MethodGet, "/s/token/1.m4s", nil)
	request.Header.Set(holdHeader, "true")
	response, _ := (&heldRequests{}).decide(request, func(context.Context, func()) gate.Response { panic("planted by the test") })
	if response.Status != http.StatusInternalServerError {
		t.Errorf("the status is %d, expected 500", response.Status)
	}
}
