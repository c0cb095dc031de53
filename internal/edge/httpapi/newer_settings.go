package httpapi

import (
	"bytes"
	"net/http"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// deferRequest asks the client to repeat a request that this edge's settings are too old for.
func deferRequest(writer http.ResponseWriter) {
	writer.Header().Set("Retry-After", "1")
	writer.Header().Set("Connection", "close")
	refuse(writer, http.StatusServiceUnavailable, "the session is of newer settings than this edge has; try again")
}

// repeatReply answers a poll whose state is of newer settings with the player's own pathway and state, because a stock player
// may stop polling after an error. A channel that the edge lacks has the limits of the first one.
func (s *Server) repeatReply(writer http.ResponseWriter, request *http.Request, target reloadTarget, p *polling.Poll) {
	c := s.getCatalog()
	var grant player.Grant
	s.options.Do(func(now clock.Millis, edge Edge) {
		p.RepliedAt, grant = now, edge.GetClocks().ConvertGrant(p.State.Ceiling)
	})
	if p.RepliedAt >= p.State.ExpiresAt {
		s.refusePoll(writer)
		return
	}
	name, _, _ := bytes.Cut(parseQuery(request, []byte(request.URL.RawQuery)).pathways, []byte(","))
	name = bytes.Trim(name, `" `)
	if len(name) == 0 && int(p.State.Path) < len(c.topology.Pops) && p.State.Path != topology.NoPop {
		name = []byte(c.topology.Pops[p.State.Path].Name)
	}
	if len(name) == 0 || p.State.Kind == player.Module || mayDecline(request) {
		deferRequest(writer)
		return
	}
	channel := &c.channels[0]
	if int(p.State.Channel) < len(c.channels) {
		channel = &c.channels[p.State.Channel]
	}
	rung, lifetime := findRungAndLifetime(channel, p.State.Kind, grant, p.RepliedAt)
	p.State.ExpiresAt = max(p.State.ExpiresAt, p.RepliedAt+polling.RenewedLifetime)
	p.UsePeer = c.topology.HasCohort(p.State.Cohort)
	s.metrics.polls[polling.Shed].Inc()
	allowAnyOrigin(writer)
	header := writer.Header()
	header["Cmsd-Dynamic"] = channel.cmsdHeaders[rung]
	header["Access-Control-Expose-Headers"] = exposedHeaders
	header.Set("Connection", "close")
	writeJSON(writer, http.StatusOK, map[string]any{
		"VERSION": 1, "TTL": 1, "RELOAD-URI": string(s.appendReloadURI(nil, c, target, p)), "PATHWAY-PRIORITY": []string{string(name)},
		"X-CEILING-KBPS": channel.limitsKbps[rung], "X-CEILING-HOLD-MS": lifetime, "X-CEILING-STEPS-KBPS": channel.limitsKbps,
	})
}
