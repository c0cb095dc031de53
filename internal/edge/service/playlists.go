package service

import (
	"net/http"

	"github.com/prometheus/client_golang/prometheus"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/playlists"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

// mountPlaylists makes the edge the CDNs' origin for shared playlists.
func (s *service) mountPlaylists() {
	h := s.host
	getTopology := func() *topology.Topology { return h.GetSettings().Topology }
	s.playlists = playlists.NewServer(getTopology, func(id group.ID, pop topology.PopID) (schedule group.Schedule) {
		s.do(func(now clock.Millis, core *edge.Edge) { schedule = core.RequestSchedule(now, id, pop) })
		return schedule
	})
	requestCount := prometheus.NewCounter(prometheus.CounterOpts{Name: "steer_playlist_requests_total", Help: "Requests of CDNs for shared playlists."})
	h.Registry.MustRegister(requestCount, prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "steer_playlist_refusals_total", Help: "Requests for shared playlists that an overload sent to the standby."},
		func() float64 { return float64(s.playlists.CountOverloadRefusals()) }))
	h.Public.Handle(playlists.Pattern, h.Secrets.RequireProviderToken(func(writer http.ResponseWriter, request *http.Request, scope pki.Scope) {
		requestCount.Inc()
		s.playlists.ServePlaylist(writer, request, scope)
	}, pki.Pop))
	serveDecisions := s.playlists.NewDecisionsHandler(h.GetSettings, func(known []uint64) (updates []*message.GroupUpdate) {
		s.do(func(_ clock.Millis, core *edge.Edge) { updates = core.ListGroupUpdates(known) })
		return updates
	})
	h.Public.Handle("GET "+playlists.DecisionsPath, h.Secrets.RequireToken(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		s.do(func(now clock.Millis, core *edge.Edge) {
			// A layer-4 balancer would otherwise keep the standby at this edge.
			if s.BehindBalancer && core.LacksGroupDecisions(now) {
				writer.Header().Set("Connection", "close")
			}
		})
		serveDecisions(writer, request)
	}), pki.ReadOnly))
}
