// Package gate is a pop-agent's half of the gate: the admission check that a CDN calls on a session's first request
// to a PoP. It counts real arrivals against the PoP's headroom, including players that fail over by themselves.
package gate

import (
	"fmt"
	"net/http"
	"strings"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/pki"
	"kiwara.example/steer/internal/playback"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/topology"
)

const (
	// AdmissionPath accepts a GET with the parameters pop and token.
	AdmissionPath = "/v1/gate/admission"
	// TicketHeader carries the ETag of the request's ceiling check.
	TicketHeader = "Steer-Ticket"

	// directedTimeout is the time after an edge has spent an admission token in which the arrival belongs to that token.
	directedTimeout = 10 * clock.Second
)

// Agent is the part of the pop-agent's core that the gate uses.
type Agent interface {
	AdmitAtGate(now clock.Millis, pop topology.PopID, session uint64, directed bool) bool
}

// Options are the inputs of NewHandler.
type Options struct {
	// Do calls its argument before it returns, and never concurrently with the agent's core.
	Do          func(func(now clock.Millis, agent Agent))
	GetSettings func() *settings.Settings
	GetKeys     func(pki.KeyPurpose) []pki.Key
}

// NewHandler returns the handler of GET AdmissionPath.
func NewHandler(options Options) pki.ScopedHandler {
	tokens, tickets := playback.NewSigner(playback.Token, options.GetKeys), playback.NewSigner(playback.Ticket, options.GetKeys)
	return func(writer http.ResponseWriter, request *http.Request, scope pki.Scope) {
		writer.Header().Set("Cache-Control", "no-store")
		parameters, t := request.URL.Query(), options.GetSettings().Topology
		pop, found := t.FindPop(parameters.Get("pop"))
		if !found {
			http.Error(writer, fmt.Sprintf("pop %.100q is not in the deployment", parameters.Get("pop")), http.StatusBadRequest)
			return
		}
		if err := scope.Check(&t.Deployment.Pops[pop]); err != nil {
			http.Error(writer, err.Error(), http.StatusForbidden)
			return
		}
		token, valid := tokens.Verify([]byte(parameters.Get("token")))
		directive := token
		if ticket, hasTicket := tickets.Verify([]byte(strings.Trim(request.Header.Get(TicketHeader), `"`))); hasTicket && ticket.Session == token.Session {
			directive = ticket
		}
		var lifetime clock.Millis
		var admitted bool
		options.Do(func(now clock.Millis, agent Agent) {
			if lifetime = token.ExpiresAt - now; valid && lifetime > 0 {
				// A move in the future is from a clock that has since been corrected.
				age := now - directive.MovedAt
				admitted = agent.AdmitAtGate(now, pop, token.Session, directive.Path == pop && age >= -clock.MaxSkew && age <= directedTimeout)
			}
		})
		switch {
		case admitted:
			writer.Header().Set("Cache-Control", fmt.Sprintf("max-age=%d", lifetime/clock.Second))
			writer.WriteHeader(http.StatusNoContent)
		case !valid || lifetime <= 0:
			http.Error(writer, "token is not a valid, unexpired playback token", http.StatusForbidden)
		default:
			// nginx's auth_request passes on only 401 and 403, so 401 is how a CDN tells "not yet" from "never".
			http.Error(writer, "the PoP has no headroom for a new session now", http.StatusUnauthorized)
		}
	}
}
