package httpapi

import (
	"fmt"
	"net/http"
	"slices"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

// directedTimeout is the time after an edge has spent an admission token in which the arrival belongs to that token.
const directedTimeout = 10 * clock.Second

// Agent is the part of the pop-agent's core that the gate uses.
type Agent interface {
	AdmitArrival(now clock.Millis, pop topology.PopID, session uint64, ceilingKbps uint32, directed bool) bool
	HasBitrateLimit(now clock.Millis, pop topology.PopID) bool
}

// Secrets is the part of pki.Store that the handler uses.
type Secrets interface {
	GetKeys(purpose pki.KeyPurpose) []pki.Key
	ListGateKeys(provider string) []gate.Key
}

// admissionOptions are the inputs of newAdmissionHandler.
type admissionOptions struct {
	// Do calls its argument before it returns, and never concurrently with the agent's core.
	Do          func(func(now clock.Millis, agent Agent))
	GetSettings func() *settings.Settings
	Secrets     Secrets
}

// newAdmissionHandler returns the handler of GET gate.AdmissionPath. A self-run gate calls it on a session's first request
// and after it was idle. It counts real arrivals against the PoP's headroom, including players that fail over by themselves.
func newAdmissionHandler(options admissionOptions) pki.ScopedHandler {
	tokens := playback.NewSigner(playback.Token, options.Secrets.GetKeys)
	return func(writer http.ResponseWriter, request *http.Request, scope pki.Scope) {
		writer.Header().Set("Cache-Control", "no-store")
		parameters := request.URL.Query()
		t := options.GetSettings().Topology
		pop, err := scope.FindPop(t, parameters.Get("pop"))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		token := parameters.Get("token")
		state, isValid := tokens.Verify([]byte(token))
		// The first segment of a late arrival has left the gate, so it counts even if its token has since expired or lost its key.
		isLate := parameters.Has("late")
		if isLate {
			_, err = fmt.Sscanf(token, "%16x", &state.Session)
			isLate = err == nil
		}
		grant, err := gate.VerifyGrant(parameters.Get("grant"), t.Pops[pop].Name, options.Secrets.ListGateKeys(t.Deployment.Pops[pop].Provider)...)
		if err == nil && grant.Session == fmt.Sprintf("%016x", state.Session) {
			applyGrant(&state, pop, &grant)
		}
		isPaid := grant.Flags&gate.AwaitsPayment == 0
		// A gate that no edge has answered names the channel, and relies on the pop-agent for the checks of an edge.
		if channel := parameters.Get("channel"); isValid && channel != "" {
			isKnown := t.HasCohort(state.Cohort) && int(state.Channel) < len(t.Channels)
			isPaid = isKnown && !state.IsUnpaidAt(t, pop)
			isValid = !isKnown || t.Channels[state.Channel].Name == channel && slices.Contains(t.Regions[state.Cohort.Region()].Pops, pop)
		}
		var isAdmitted, hasBitrateLimit bool
		options.Do(func(now clock.Millis, agent Agent) {
			isValid, isPaid = isLate || isValid && now < state.ExpiresAt, isLate || isPaid
			// A move in the future is from a clock that has since been corrected.
			age := now - state.MovedAt
			isDirected := state.Path == pop && age >= -clock.MaxSkew && age <= directedTimeout
			isAdmitted = isValid && isPaid && agent.AdmitArrival(now, pop, state.Session, state.Ceiling.Kbps, isDirected)
			hasBitrateLimit = agent.HasBitrateLimit(now, pop)
		})
		switch {
		case isAdmitted && hasBitrateLimit:
			writer.WriteHeader(http.StatusOK)
		case isAdmitted:
			writer.WriteHeader(http.StatusNoContent)
		case isValid && !isPaid:
			http.Error(writer, "no edge has paid for the session on this PoP yet", http.StatusTooManyRequests)
		case isValid:
			http.Error(writer, "the PoP has no headroom for a new session now", http.StatusTooManyRequests)
		default:
			http.Error(writer, "token is not a valid, unexpired playback token for this PoP and channel", http.StatusForbidden)
		}
	}
}

// applyGrant updates the state of a playback token, which is the session's first, with its grant for pop.
func applyGrant(state *playback.State, pop topology.PopID, grant *gate.Grant) {
	state.Path = pop
	state.MovedAt = clock.Millis(grant.DirectedAtMs)
	state.Ceiling.Kbps = uint32(grant.Steps[0].CeilingKbps)
	// An edge issues a later grant only to a session that it has renewed.
	if clock.Millis(grant.IssuedAtMs) > state.IssuedAt {
		state.ExpiresAt = max(state.ExpiresAt, clock.Millis(grant.SignedAtMs+grant.Steps[len(grant.Steps)-1].UntilMs))
	}
}
