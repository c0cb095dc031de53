package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/audience"
	"kiwara.example/steer/internal/edge/httpapi/cmcd"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	maxSessionBodyBytes = 8 << 10
	defaultLifetime     = 6 * clock.Hour
	maxLifetime         = 7 * 24 * clock.Hour
	// A join that lacks an admission token is held for up to maxJoinRetryCount round trips to the pop-agents.
	joinRetryDelay    = 150 * time.Millisecond
	maxJoinRetryCount = 3
)

// SessionRequest is the body of a request to SessionsPath. Every field is optional.
type SessionRequest struct {
	Region          string `json:"region,omitempty"`
	ISP             string `json:"isp,omitempty"`
	Device          string `json:"device,omitempty"`
	ClientAddress   string `json:"client_address,omitempty"`
	UserAgent       string `json:"user_agent,omitempty"`
	LifetimeSeconds uint32 `json:"lifetime_seconds,omitempty"`
	// Player is a key of kindByName.
	Player  string `json:"player,omitempty"`
	Channel string `json:"channel,omitempty"`
	// MaxKbps is the highest nominal bitrate of the viewer's subscription.
	MaxKbps uint32 `json:"max_kbps,omitempty"`
}

var kindByName = map[string]player.Kind{"": player.Standard, "standard": player.Standard, "module": player.Module, "passive": player.Passive}

// SessionResponse is an admitted session.
type SessionResponse struct {
	Session string `json:"session"`
	// Token ends with the ceiling group of shared playlists, and the signatures of the providers that sign URLs.
	Token       string       `json:"token"`
	ExpiresAtMs clock.Millis `json:"expires_at_ms"`
	Cohort      string       `json:"cohort"`
	Pathway     string       `json:"pathway"`
	BaseURL     string       `json:"base_url"`
	CeilingKbps uint32       `json:"ceiling_kbps"`
	// Pathways is the first PATHWAY-PRIORITY. The manifest of a passive player may list no other PoP.
	Pathways []string `json:"pathways"`
	// AllowsFallback means that Pathway is a standard PoP without a gate, so viewers can share a URL there while no edge answers.
	AllowsFallback bool `json:"allows_fallback"`
	// ManifestKbps is the highest BANDWIDTH that the session's manifest may list.
	ManifestKbps uint32 `json:"manifest_kbps"`
	// MediaExpiresAtMs is the latest expiry of the session's signed URLs at a provider without a gate.
	MediaExpiresAtMs clock.Millis `json:"media_expires_at_ms"`
	// Arm is the session's side of a canary under the present settings.
	Arm string `json:"arm"`
}

// waitResponse names the session, so that the backend's retry is the same joiner.
type waitResponse struct {
	Session string `json:"session"`
	Error   string `json:"error"`
}

// handleCreateSession admits a join before the player's first request.
func (s *Server) handleCreateSession(writer http.ResponseWriter, request *http.Request) {
	body, complete := readBody(writer, request, maxSessionBodyBytes)
	if !complete {
		return
	}
	decoded, id, err := parseSessionRequest(body, request.URL.Query().Get("session"))
	if err != nil {
		refuse(writer, http.StatusBadRequest, err.Error())
		return
	}
	c := s.getCatalog()
	state := playback.NewState(id, c.resolver.ResolveCohort(audience.Viewer{
		Region: decoded.Region, ISP: decoded.ISP, Device: decoded.Device,
		Address: audience.ParseAddress(decoded.ClientAddress), UserAgent: decoded.UserAgent,
	}), 0)
	state.Kind = kindByName[decoded.Player]
	if err := selectChannel(c.topology, &decoded, &state); err != nil {
		s.refuseChannel(writer, err)
		return
	}
	signer := c.signer
	if signer == nil {
		writer.Header().Set("Retry-After", "1")
		refuse(writer, http.StatusServiceUnavailable, "this edge cannot sign URLs, so try another: "+c.signerErr.Error())
		return
	}
	limitCastManifest(c.topology, &state)
	var pathways player.Pathways
	var joinedAt clock.Millis
	var awaitsTokens, needsPeer bool
	requested := state
	join := func(now clock.Millis, edge Edge) {
		joinedAt, state = now, requested
		state.LacksGroup = !s.joinsGroup(&state)
		pathways, _ = edge.Join(now, &state)
		state.ExpiresAt = now + cmp.Or(clock.Millis(decoded.LifetimeSeconds)*clock.Second, defaultLifetime)
		awaitsTokens = state.Path == topology.NoPop && edge.AwaitsTokens(now, state.Cohort)
		needsPeer = state.Path == topology.NoPop && edge.ShouldRedirectRefusedJoin(now)
	}
	if !s.enterCore(writer, request, Edge.ShouldRedirectJoin, join) {
		return
	}
	for retryCount := 0; awaitsTokens && retryCount < maxJoinRetryCount; retryCount++ {
		select {
		case <-request.Context().Done():
			return
		case <-time.After(joinRetryDelay):
			s.options.Do(join)
		}
	}
	if needsPeer && s.redirectClient(writer, request) {
		return
	}
	// The core may have had newer settings than c.
	c = s.getCatalog()
	sessionName := fmt.Sprintf("%016x", id)
	if state.Path == topology.NoPop {
		writer.Header().Set("Retry-After", strconv.Itoa(int(player.JoinRetryDelay/clock.Second)))
		writeJSON(writer, http.StatusTooManyRequests, waitResponse{sessionName, "no path has headroom and budget for a new viewer"})
		return
	}
	pop := &c.topology.Deployment.Pops[state.Path]
	channel := &c.channels[state.Channel]
	var names []string
	for _, pathway := range pathways.List() {
		names = append(names, c.topology.Pops[pathway].Name)
	}
	token, coverage := signer.AppendSignatures(s.appendGroup(s.tokens.AppendSigned(nil, &state), &state), joinedAt, state.Session, int(state.Channel))
	response := SessionResponse{
		Session: sessionName, Token: string(token), ExpiresAtMs: state.ExpiresAt,
		Cohort: c.topology.FormatCohort(state.Cohort), Pathway: pop.Name, BaseURL: pop.BaseURL,
		CeilingKbps: channel.limitsKbps[channel.Ladder.FindRung(state.Ceiling.Kbps)], Pathways: names,
		ManifestKbps:   channel.limitsKbps[channel.Ladder.FindRung(uint32(cmp.Or(state.MaxKbps, math.MaxUint16)))],
		AllowsFallback: !c.topology.Pops[state.Path].Premium && c.topology.Pops[state.Path].Gate == "",
		Arm:            experience.NameArm(s.options.GetSettings().IsSteered(state.GetKey())),
	}
	response.MediaExpiresAtMs = cmp.Or(coverage.ExpiresAt, state.IssuedAt+clock.FromDuration(c.topology.Deployment.Budget.GetMediaURLLifetime()))
	writeJSON(writer, http.StatusCreated, response)
}

// refuseChannel answers an error of selectChannel. An edge without the ledger may lack the settings under which the request is valid.
func (s *Server) refuseChannel(writer http.ResponseWriter, err error) {
	var isConfirmed bool
	s.options.Do(func(now clock.Millis, edge Edge) { isConfirmed = edge.IsBudgetConfirmed(now) })
	if isConfirmed {
		refuse(writer, http.StatusBadRequest, err.Error())
		return
	}
	writer.Header().Set("Retry-After", "1")
	refuse(writer, http.StatusServiceUnavailable, err.Error()+"; this edge is without the ledger and its settings may be behind, so try another")
}

// selectChannel sets the channel and the highest bitrate of state.
func selectChannel(t *topology.Topology, request *SessionRequest, state *playback.State) error {
	id, found := t.FindChannel(request.Channel)
	if !found {
		return fmt.Errorf("channel %.100q is not in the deployment", request.Channel)
	}
	state.Channel = id
	// A backend may keep its identifier when the viewer changes the channel, but the edge must charge a new session.
	state.Session += uint64(id) * 0xd6e8feb86659fd93
	if request.MaxKbps == 0 {
		return nil
	}
	ladder := t.Channels[id].Ladder
	if request.MaxKbps < ladder[0] {
		return fmt.Errorf("max_kbps %d is below the lowest rung of channel %q, %d", request.MaxKbps, t.Channels[id].Name, ladder[0])
	}
	state.MaxKbps = uint16(ladder[ladder.FindRung(request.MaxKbps)])
	return nil
}

// limitCastManifest ends a module's manifest at its device's highest rung if a standard PoP of its region has no gate.
// Only that manifest limits a television to which the session is cast.
func limitCastManifest(t *topology.Topology, state *playback.State) {
	ladder := t.Channels[state.Channel].Ladder
	rung := ladder.FindRung(uint32(t.Deployment.DeviceClasses[state.Cohort.Device()].MaxKbps))
	isUngated := func(id topology.PopID) bool { return !t.Pops[id].Premium && t.Pops[id].Gate == "" }
	if state.Kind == player.Module && rung < len(ladder)-1 && slices.ContainsFunc(t.Regions[state.Cohort.Region()].Pops, isUngated) {
		state.MaxKbps = min(cmp.Or(state.MaxKbps, math.MaxUint16), uint16(ladder[rung]))
	}
}

func parseSessionRequest(body []byte, sessionName string) (decoded SessionRequest, id uint64, err error) {
	body = bytes.TrimSpace(bytes.TrimPrefix(body, []byte(cmcd.ByteOrderMark)))
	if len(body) > 0 {
		decoder := json.NewDecoder(bytes.NewReader(body))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&decoded); err != nil {
			return decoded, 0, fmt.Errorf("decode the body: %w", err)
		}
	}
	if limit := uint32(maxLifetime / clock.Second); decoded.LifetimeSeconds > limit {
		return decoded, 0, fmt.Errorf("lifetime_seconds %d is above the limit of %d", decoded.LifetimeSeconds, limit)
	}
	if decoded.ClientAddress != "" && !audience.ParseAddress(decoded.ClientAddress).IsValid() {
		return decoded, 0, fmt.Errorf("client_address %.64q is not an IP address", decoded.ClientAddress)
	}
	decoded.Player = strings.ToLower(decoded.Player)
	if _, isKnown := kindByName[decoded.Player]; !isKnown {
		return decoded, 0, fmt.Errorf("player %q is not one of module, standard, passive", decoded.Player)
	}
	if sessionName == "" {
		return decoded, rand.Uint64(), nil
	}
	id, err = strconv.ParseUint(sessionName, 16, 64)
	if err != nil || len(sessionName) != 16 {
		return decoded, 0, fmt.Errorf("session %q is not 16 hexadecimal digits", sessionName)
	}
	return decoded, id, nil
}

func writeJSON(writer http.ResponseWriter, status int, value any) {
	writer.Header()["Content-Type"] = jsonType
	writer.Header()["Cache-Control"] = noStore
	writer.WriteHeader(status)
	_ = json.NewEncoder(writer).Encode(value)
}
