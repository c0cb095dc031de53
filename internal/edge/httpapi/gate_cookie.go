package httpapi

import (
	"net/http"
	"net/url"

	"golang.org/x/net/publicsuffix"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/gate"
)

// grantCookieSeconds is short, so that the cookies of ended sessions do not accumulate.
const grantCookieSeconds = 30

// formatGrantCookie returns the Set-Cookie value by which the player carries its new grant to an edge-compute gate, or
// "" for any other PoP. A player keeps it only if the edge's host name is in the PoP's registrable domain.
func (s *Server) formatGrantCookie(current *settings.Settings, poll *polling.Poll) string {
	t := current.Topology
	pop := poll.State.Path
	if !poll.HasDirective || poll.State.Tab != 0 || pop == topology.NoPop || t.Pops[pop].Gate != config.GateEdgeCompute {
		return ""
	}
	baseURL, err := url.Parse(t.Deployment.Pops[pop].BaseURL)
	if err != nil {
		return ""
	}
	domain, err := publicsuffix.EffectiveTLDPlusOne(baseURL.Hostname())
	if err != nil {
		return ""
	}
	grant := buildPollGrant(current, poll, pop)
	return (&http.Cookie{
		Name: gate.CookiePrefix + grant.Session, Value: string(grant.AppendSigned(nil, s.listGateKeys(t, pop))),
		Domain: domain, Path: "/s/", MaxAge: grantCookieSeconds, Secure: baseURL.Scheme == "https", HttpOnly: true,
	}).String()
}
