package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync/atomic"

	"kiwara.example/steer/internal/gate"
)

const unsteeredTokenFormat = "session%d"

// plainPopConfiguration is a PoP without the gate.
const plainPopConfiguration = `server {
    listen 443 ssl;
    add_header Access-Control-Allow-Origin * always;
    add_header Timing-Allow-Origin * always;
    add_header Cache-Control no-store always;
    location ~ ^/s/(?<token>\w+)/ {
        proxy_pass UPSTREAM_URL;
        sub_filter_types application/vnd.apple.mpegurl application/dash+xml;
        sub_filter_once off;
        sub_filter @TOKEN@ $token;
        sub_filter @PATHWAY@ POP_NAME;
    }
}
`

// startFixedSteering starts a steering server that no fault reaches. It lists a session's first origin, and then the others of its
// region. Their order differs among sessions, so that the viewers of a failed origin are spread.
func (s *Service) startFixedSteering() error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{origin}/{token}", func(writer http.ResponseWriter, request *http.Request) {
		first := s.FindOrigin(request.PathValue("origin"))
		var session int
		if _, err := fmt.Sscanf(request.PathValue("token"), unsteeredTokenFormat, &session); err != nil || first == nil {
			http.NotFound(writer, request)
			return
		}
		origins := s.listOrigins(first.region)
		others := slices.DeleteFunc(slices.Clone(origins), func(origin *Origin) bool { return origin == first })
		pathways := []string{first.Name}
		for index := range others {
			pathways = append(pathways, others[(index+session/len(origins))%len(others)].Name)
		}
		writer.Header().Set("Access-Control-Allow-Origin", "*")
		_ = json.NewEncoder(writer).Encode(map[string]any{"VERSION": 1, "TTL": 300, "PATHWAY-PRIORITY": pathways})
	})
	url, err := s.startHTTPServer(mux)
	s.stream.steeringURL = url + "/" + gate.PathwayPlaceholder + "/" + gate.TokenPlaceholder
	return err
}

// startPlainServers starts origins that have no gate.
func (s *Service) startPlainServers(context.Context) error {
	for _, origin := range s.Origins {
		s.stops = append(s.stops, func() { _ = origin.SetCondition(Stopped) })
		if err := origin.server.writeConfiguration(plainPopConfiguration, "UPSTREAM_URL", origin.upstreamURL, "POP_NAME", origin.Name); err != nil {
			return err
		}
		if err := origin.SetCondition(Healthy); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) listOrigins(region string) []*Origin {
	return slices.DeleteFunc(slices.Clone(s.Origins), func(origin *Origin) bool { return origin.region != region })
}

// addUnsteeredBackend sends viewers to the origins of their region in turn.
func (s *Service) addUnsteeredBackend(mux *http.ServeMux) {
	var sessionCount atomic.Int64
	mux.HandleFunc("POST /playback", func(writer http.ResponseWriter, request *http.Request) {
		origins := s.listOrigins(request.FormValue("region"))
		if len(origins) == 0 {
			http.Error(writer, "the region has no origin", http.StatusBadRequest)
			return
		}
		session := int(sessionCount.Add(1))
		var playback playbackResponse
		playback.Token = fmt.Sprintf(unsteeredTokenFormat, session)
		playback.BaseURL = origins[session%len(origins)].BaseURL
		s.writePlayback(writer, playback)
	})
}
