package httpapi

import (
	"bytes"
	"net/http"
	"strconv"
	"strings"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/audience"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
	"kiwara.example/steer/internal/signing"
)

// maxProxyParameterBytes bounds the parameters that a RELOAD-URI repeats for a proxy.
const maxProxyParameterBytes = 2 << 10

// maxTokenBytes bounds the playback token that a RELOAD-URI repeats.
const maxTokenBytes = 256

// reloadTarget is the URL by which a player reached the edge, without steer's own parameters.
type reloadTarget struct {
	base audience.ExternalBase
	// proxyParameters are those that only a trusted proxy reads, such as a CDN's signature. Each starts with "&".
	proxyParameters string
	isProxied       bool
	// popsParameter repeats the request's pops, which manifestPops holds. It is empty or starts with "&".
	popsParameter string
	manifestPops  player.PopSet
	// token is the request's playback token, or empty. It admits the player once the key of its state is retired.
	token string
	// coverage is that of the signatures that the player has.
	coverage signing.Coverage
	// used is the pathway that the request names.
	used pathway
	// hasNewerSettings means that the request's state names a channel, cohort or PoP that this edge's settings lack.
	hasNewerSettings bool
	// hasUnpaidFailover means that the gate of used awaits payment, and that the player also still uses directedPop.
	hasUnpaidFailover bool
	directedPop       topology.PopID
}

func (c *catalog) findReloadTarget(request *http.Request) reloadTarget {
	target := reloadTarget{base: c.proxies.FindExternalBase(request), isProxied: c.proxies.IsProxied(request)}
	if !target.isProxied {
		return target
	}
	for parameter := range strings.SplitSeq(request.URL.RawQuery, "&") {
		fits := len(target.proxyParameters)+len(parameter) < maxProxyParameterBytes
		if fits && isProxyParameter(parameter) && !strings.Contains(target.proxyParameters+"&", "&"+parameter+"&") {
			target.proxyParameters += "&" + parameter
		}
	}
	return target
}

// readManifestPops takes the value of the parameter pops. It repeats only the names that this edge knows, which need no
// escaping, and each PoP once.
func (t *reloadTarget) readManifestPops(c *catalog, names []byte) {
	var parameter []byte
	for name := range bytes.SplitSeq(names, []byte(",")) {
		if pop, isKnown := c.popByName[string(name)]; isKnown && (parameter == nil || t.manifestPops.Excludes(pop)) {
			t.manifestPops.Add(pop)
			parameter = append(append(parameter, ','), name...)
		}
	}
	if parameter != nil {
		t.popsParameter = "&pops=" + string(parameter[1:])
	}
}

// readToken takes the value of the parameter token without its signatures, unless that is too long for one or would need escaping.
func (t *reloadTarget) readToken(signedToken []byte) {
	var token []byte
	token, t.coverage = signing.ParseToken(signedToken)
	needsEscaping := func(character rune) bool {
		return (character < '0' || character > '9') && (character < 'a' || character > 'z') && (character < 'A' || character > 'Z') && character != '-' && character != '_'
	}
	if len(token) <= maxTokenBytes && !bytes.ContainsFunc(token, needsEscaping) {
		t.token = string(token)
	}
}

// isProxyParameter reports whether parameter is neither steer's nor a player's, and needs no escaping in JSON.
func isProxyParameter(parameter string) bool {
	name, _, _ := strings.Cut(parameter, "=")
	isKnown := (&query{}).findParameter([]byte(name)) != nil || strings.EqualFold(name, "CMCD") ||
		strings.HasPrefix(name, "_HLS_") || strings.HasPrefix(name, "_DASH_")
	needsEscaping := func(character rune) bool {
		return character == '"' || character == '\\' || character <= ' ' || character > '~'
	}
	return name != "" && !isKnown && !strings.ContainsFunc(parameter, needsEscaping)
}

// peerList is a result of Edge.ListPeersWithRoom.
type peerList struct {
	peers    []topology.NodeID
	listedAt clock.Millis
}

// listPeersWithRoom returns the edges that a redirection prefers. It enters the core once per tick, however many players leave.
func (s *Server) listPeersWithRoom(repliedAt clock.Millis) []topology.NodeID {
	list := s.peersWithRoom.Load()
	if list == nil || max(repliedAt-list.listedAt, list.listedAt-repliedAt) >= role.TickInterval {
		s.options.Do(func(now clock.Millis, edge Edge) { list = &peerList{edge.ListPeersWithRoom(now), now} })
		s.peersWithRoom.Store(list)
	}
	return list.peers
}

// appendReloadURI appends the URL to which the player sends its next request.
func (s *Server) appendReloadURI(body []byte, c *catalog, target reloadTarget, p *polling.Poll) []byte {
	var peerURL string
	if p.UsePeer && !target.isProxied && !s.options.BehindBalancer {
		peerURL = c.findPeerURL(p.State.Cohort, s.listPeersWithRoom(p.RepliedAt))
	}
	body = append(body, peerURL...)
	if peerURL == "" {
		for _, part := range [...]string{target.base.Scheme, "://", target.base.Host, target.base.PathPrefix} {
			body = append(body, part...)
		}
	}
	body = s.reloads.AppendSigned(append(body, SteerPath+"?state="...), &p.State)
	// A module adds its token itself.
	if target.token != "" && p.State.Kind != player.Module {
		body = append(append(body, "&token="...), target.token...)
	}
	if p.EchoedEstimate != 0 {
		body = strconv.AppendUint(append(body, "&estimate="...), uint64(p.EchoedEstimate), 16)
	}
	return append(append(body, target.popsParameter...), target.proxyParameters...)
}
