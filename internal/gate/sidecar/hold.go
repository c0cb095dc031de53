package sidecar

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net/http"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"kiwara.example/steer/internal/gate"
)

const (
	// holdPrefix is the location of pop.conf in which nginx waits for a request that the gate holds on purpose. A player that
	// gives up anywhere else has waited for a gate or an origin that hangs, and the log must show that as an error.
	holdPrefix = "/_held/"
	// holdHeader is set by a pop.conf that has that location. The gate relays first segments only to such an nginx.
	holdHeader = "Steer-Hold"
	// reattachTimeout ends a held request for which nginx has not come back.
	reattachTimeout = 5 * time.Second
)

// decision is a request that the gate is deciding.
type decision struct {
	response chan gate.Response
	cancel   context.CancelFunc
}

// serveFunc decides a request. It calls onHold before it waits for the control plane or for tokens.
type serveFunc func(ctx context.Context, onHold func()) gate.Response

// heldRequests maps the URIs to which held requests were redirected to their decision.
type heldRequests struct{ decisions sync.Map }

// decide returns the response to request, or else the URI at which nginx gets it.
func (h *heldRequests) decide(request *http.Request, serve serveFunc) (response gate.Response, holdURI string) {
	if strings.HasPrefix(request.URL.Path, holdPrefix) {
		if pending, found := h.decisions.LoadAndDelete(request.URL.Path); found {
			defer pending.(decision).cancel()
			defer context.AfterFunc(request.Context(), pending.(decision).cancel)()
			return <-pending.(decision).response, ""
		}
		return gate.Response{Status: http.StatusGatewayTimeout, IsRefusal: true}, ""
	}
	if request.Header.Get(holdHeader) == "" {
		return serve(request.Context(), func() {}), ""
	}
	ctx, cancel := context.WithCancel(context.WithoutCancel(request.Context()))
	pending := decision{response: make(chan gate.Response, 1), cancel: cancel}
	held := make(chan struct{})
	go func() {
		// net/http recovers only the goroutine of its handler.
		defer func() {
			if cause := recover(); cause != nil {
				slog.Error("a request panicked", "cause", cause, "stack", string(debug.Stack()))
				pending.response <- gate.Response{Status: http.StatusInternalServerError}
			}
		}()
		pending.response <- serve(ctx, sync.OnceFunc(func() { close(held) }))
	}()
	select {
	case response = <-pending.response:
	case <-request.Context().Done():
		response.Status = http.StatusGatewayTimeout
	case <-held:
		holdURI = holdPrefix + rand.Text()
		h.decisions.Store(holdURI, pending)
		time.AfterFunc(reattachTimeout, func() {
			if _, found := h.decisions.LoadAndDelete(holdURI); found {
				cancel()
			}
		})
		return response, holdURI
	}
	cancel()
	return response, ""
}
