package httpapi

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

// recentStateAge is the age up to which a gate's state counts as the newest, so that a joiner's grant takes one request.
const recentStateAge = 4 * clock.Second

// maxPolledStateAge is the age by which the edge that a player polls has renewed its state.
const maxPolledStateAge = 8 * clock.Second

// findGatePop returns the PoP that a gate's request names, or refuses the request.
func findGatePop(writer http.ResponseWriter, request *http.Request, t *topology.Topology, scope pki.Scope) (topology.PopID, bool) {
	pop, err := scope.FindPop(t, request.URL.Query().Get("pop"))
	if err != nil {
		// A 403 would tell the gate that the player's token is invalid.
		refuse(writer, http.StatusBadRequest, err.Error())
	}
	return pop, err == nil
}

// handleGateGrant returns a session's grant for one PoP. With renew, it is also the poll of a player that makes none.
func (s *Server) handleGateGrant(writer http.ResponseWriter, request *http.Request, scope pki.Scope) {
	c := s.getCatalog()
	pop, found := findGatePop(writer, request, c.topology, scope)
	if !found {
		return
	}
	s.gates.requestCount.Inc()
	parameters := request.URL.Query()
	state, isValid := s.tokens.Verify([]byte(parameters.Get("token")))
	renewed, hasState := s.gates.states.Verify([]byte(parameters.Get("state")))
	// A session that plays on outlives the key of its token, which its gate has had verified.
	isPlaying := parameters.Get("renew") == "playing"
	if hasState && (isValid || isPlaying || parameters.Has("overhead_kbps")) && strings.HasPrefix(parameters.Get("token"), fmt.Sprintf("%016x", renewed.Session)) {
		state, isValid = renewed, true
	}
	if !isValid {
		refuse(writer, http.StatusForbidden, unauthorizedProblem)
		return
	}
	// A gate takes 421 for no answer, so every edge that knows the region refuses a PoP that it does not use.
	if c.hasIdentifiers(&state) && !slices.Contains(c.topology.Regions[state.Cohort.Region()].Pops, pop) {
		refuse(writer, http.StatusForbidden, "the session's region does not use this PoP")
		return
	}
	if !c.hasIdentifiers(&state) || !slices.Contains(c.topology.Regions[state.Cohort.Region()].Edges, c.self.GetEntry()) {
		refuse(writer, http.StatusMisdirectedRequest, "this edge does not serve the session's region")
		return
	}
	overheadKbps, err := strconv.ParseUint(cmp.Or(parameters.Get("overhead_kbps"), "0"), 10, 16)
	if err != nil {
		refuse(writer, http.StatusBadRequest, "overhead_kbps is not an integer from 0 to 65535")
		return
	}
	renewedKbps, err := strconv.ParseUint(cmp.Or(parameters.Get("renewed_overhead_kbps"), "65535"), 10, 16)
	if err != nil {
		refuse(writer, http.StatusBadRequest, "renewed_overhead_kbps is not an integer from 0 to 65535")
		return
	}
	gateGrant, isValid := parseHeldSteps(parameters.Get("held"))
	if !isValid {
		refuse(writer, http.StatusBadRequest, "held is not KBPS,CEILING_MS,REDUCED_MS with integers from 0 to 16777215")
		return
	}
	var overheadUntil clock.Millis
	isRenewal := parameters.Get("renew") != ""
	polls := []polling.Poll{{State: state, Source: polling.FromGate, Pathway: pop, GateGrant: gateGrant, Measurement: polling.Measurement{Path: topology.NoPop}}}
	poll := &polls[0]
	isMisdirected := false
	s.options.Do(func(now clock.Millis, core Edge) {
		if isMisdirected = parameters.Get("may_decline") == "true" && core.ShouldRedirect(now); isMisdirected {
			return
		}
		isForked := isPlaying && core.ForkState(now, &poll.State, pop)
		isNewest := isForked || core.UpdateState(&poll.State) || !isRenewal && now-poll.State.IssuedAt <= recentStateAge
		// No push tells such a gate that the player now polls another edge.
		mayPollPeer := c.topology.Pops[pop].Gate == config.GateEdgeCompute && hasState && !isForked &&
			poll.State.Kind != player.Passive && now-poll.State.IssuedAt > maxPolledStateAge
		isMisdirected = (!isNewest || mayPollPeer) && parameters.Get("if_known") == "true"
		poll.RepliedAt = now
		if isPlaying {
			poll.State.ExpiresAt = max(poll.State.ExpiresAt, now+polling.RenewedLifetime)
		}
		core.ApplyPeerRenewal(now, &poll.State)
		// The gate then asks a peer.
		isMisdirected = isMisdirected || core.MayLackRenewal(now, &poll.State)
		if isRenewal && !isMisdirected {
			core.HandlePolls(now, polls)
		}
		if overheadKbps > renewedKbps && !core.IsBudgetConfirmed(now) {
			overheadKbps = renewedKbps
		}
		if overheadKbps > 0 && !isMisdirected && now < poll.State.ExpiresAt {
			overheadUntil = core.AuthorizeOverhead(now, state.Channel, pop, uint16(overheadKbps))
		}
	})
	switch {
	case isMisdirected:
		refuse(writer, http.StatusMisdirectedRequest, "this edge does not have the session, or sends its sessions to a peer")
	case poll.RepliedAt >= poll.State.ExpiresAt:
		refuse(writer, http.StatusForbidden, unauthorizedProblem)
	default:
		grant := buildPollGrant(c.settings, poll, pop)
		if overheadUntil != 0 {
			grant.OverheadKbps = int64(overheadKbps)
			grant.OverheadUntilMs = int64(overheadUntil - poll.RepliedAt)
		}
		grant.State = string(s.gates.states.AppendSigned(nil, &poll.State))
		writer.Header().Set("Content-Type", "text/plain")
		writer.Header()["Cache-Control"] = noStore
		_, _ = writer.Write(grant.AppendSigned(nil, s.listGateKeys(c.topology, pop)))
	}
}

// parseHeldSteps returns polling.Poll.GateGrant for the parameter "held", which may be empty.
func parseHeldSteps(text string) (grant player.Grant, isValid bool) {
	fields := strings.Split(cmp.Or(text, "0,0,0"), ",")
	var values [3]uint64
	if len(fields) != len(values) {
		return player.Grant{}, false
	}
	for index, field := range fields {
		var err error
		if values[index], err = strconv.ParseUint(field, 10, 24); err != nil {
			return player.Grant{}, false
		}
	}
	return player.Grant{Kbps: uint32(values[0]), CeilingUntil: clock.Millis(values[1]), ReducedUntil: clock.Millis(values[2])}, true
}

func (s *Server) listGateKeys(t *topology.Topology, pop topology.PopID) []gate.Key {
	return s.options.Secrets.ListGateKeys(t.Deployment.Pops[pop].Provider)
}

// buildPollGrant returns the grant for pop that follows poll. If the session's floor does not pay for pop,
// the grant admits no arrival, and its rates are lowered to what the floor's price pays for.
func buildPollGrant(current *settings.Settings, poll *polling.Poll, pop topology.PopID) gate.Grant {
	t := current.Topology
	grant := buildGateGrant(current, poll.RepliedAt, selectGateGrant(t, poll, pop))
	if poll.State.IsNewTab() {
		// A gate remembers a session until its floor ends, and would take this tab for a failover once it has forgotten it.
		grant.Flags |= gate.AwaitsPayment
		grant.Steps[len(grant.Steps)-1].UntilMs = int64(polling.RenewedLifetime)
	}
	if poll.MustAwaitSeat() {
		grant.Flags |= gate.AwaitsSeat
	}
	isChargedForPop := poll.Source == polling.FromGate && poll.HasDirective
	if isChargedForPop || !poll.State.IsUnpaidAt(t, pop) {
		return grant
	}
	grant.Flags |= gate.AwaitsPayment
	floor := grant.Steps[len(grant.Steps)-1]
	paidKbps := int64(float64(floor.BucketKbps) * float64(t.Pops[poll.State.PricedPath].Price) / float64(t.Pops[pop].Price))
	for index := range grant.Steps {
		grant.Steps[index].CeilingKbps = floor.CeilingKbps
		grant.Steps[index].BucketKbps = paidKbps
	}
	return grant
}

// selectGateGrant returns what the state of poll pays for on pop. Each PoP has a token bucket of its own, so any PoP but
// the session's current one gives only the floor.
func selectGateGrant(t *topology.Topology, poll *polling.Poll, pop topology.PopID) edge.GatePush {
	state := &poll.State
	push := edge.GatePush{Session: state.Session, IssuedAt: state.IssuedAt, Grant: state.Ceiling, Pop: pop, Channel: state.Channel}
	push.IsRenewedByPlayer = poll.Source != polling.FromGate
	push.IsEnforcedByPlayer = state.Kind == player.Module
	if state.Path == pop {
		push.MovedAt = state.MovedAt
	}
	// No move reaches a player whose gate renews for it.
	isCurrentPop := state.Path == pop || poll.Source == polling.FromGate && poll.HasDirective
	isUnconfirmed := state.PricedPath == pop && (state.Ceiling.IsUnpaid || state.Ceiling.IsUndated())
	if isUnconfirmed {
		// This edge cannot vouch for the steps. A gate that has them keeps them, since it takes no older grant.
		push.IssuedAt = 0
	}
	if !isCurrentPop || state.PricedPath == topology.NoPop || isUnconfirmed {
		push.Grant.Kbps = 0
		push.Grant.CeilingUntil = min(push.Grant.CeilingUntil, poll.RepliedAt)
		push.Grant.ReducedUntil = max(state.Ceiling.CeilingUntil, state.Ceiling.ReducedUntil)
	} else if paidPrice := t.Pops[state.PricedPath].Price; paidPrice < t.Pops[pop].Price {
		push.Grant.Kbps = uint32(float64(push.Grant.Kbps) * float64(paidPrice) / float64(t.Pops[pop].Price))
	}
	return push
}

func buildGateGrant(current *settings.Settings, now clock.Millis, push edge.GatePush) gate.Grant {
	t := current.Topology
	channel := &t.Channels[push.Channel]
	grant := gate.Grant{
		Session: fmt.Sprintf("%016x", push.Session), Pop: t.Pops[push.Pop].Name, Channel: channel.Name,
		SignedAtMs: int64(now), IssuedAtMs: int64(push.IssuedAt), DirectedAtMs: int64(push.MovedAt), BucketMs: int64(player.GetBucketDepth(channel)),
	}
	if push.IsRenewedByPlayer {
		grant.Flags = gate.RenewedByPlayer
	}
	if push.IsEnforcedByPlayer {
		grant.Flags |= gate.EnforcedByPlayer
	}
	if push.IsCutWithoutReport {
		grant.Flags |= gate.CutWithoutReport
	}
	if !current.IsSteered(push.Session) {
		grant.Flags |= gate.Unsteered
	}
	if push.Grant.ForbidsRaise {
		grant.Flags |= gate.ForbidsRaise
	}
	for index, step := range push.Grant.ListSteps(channel) {
		grant.Steps[index] = gate.Step{
			CeilingKbps: int64(channel.Ladder[step.Rung]), BucketKbps: int64(step.BucketKbps), UntilMs: int64(max(0, step.Until-now)),
		}
	}
	return grant
}
