package demo

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/url"

	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/web"
)

// playbackResponse is what the site's backend gives a page.
type playbackResponse struct {
	httpapi.SessionResponse
	HLSURL       string `json:"hls_url"`
	DASHURL      string `json:"dash_url"`
	EdgeURL      string `json:"edge_url"`
	IsLowLatency bool   `json:"low_latency"`
}

type originStatus struct {
	Name      string    `json:"name"`
	Condition Condition `json:"condition"`
	LoadKbps  int64     `json:"load_kbps"`
}

// NewSite returns the service's web site and backend. playersDirectory is a node_modules directory with the players.
func (s *Service) NewSite(playersDirectory string) (http.Handler, error) {
	pages, err := fs.Sub(web.Demo, "demo")
	if err != nil {
		return nil, err
	}
	mux := http.NewServeMux()
	mux.Handle("GET /", http.FileServerFS(pages))
	mux.Handle("GET /failover.js", http.FileServerFS(web.Demo))
	mux.Handle("GET /node_modules/", http.StripPrefix("/node_modules/", http.FileServer(http.Dir(playersDirectory))))
	if s.options.IsUnsteered {
		s.addUnsteeredBackend(mux)
	} else {
		backend, err := pki.NewHTTPClient(s.Cluster.SecretsDirectory, pki.Backend)
		if err != nil {
			return nil, err
		}
		mux.HandleFunc("POST /playback", func(writer http.ResponseWriter, request *http.Request) { s.handlePlayback(writer, request, backend) })
	}
	mux.HandleFunc("GET /origins", s.handleListOrigins)
	mux.HandleFunc("PUT /origins/{name}/{condition}", s.handleSetCondition)
	return http.NewCrossOriginProtection().Handler(mux), nil
}

// handlePlayback calls the session API, as a service's backend does when a viewer presses play.
func (s *Service) handlePlayback(writer http.ResponseWriter, request *http.Request, backend *http.Client) {
	body, _ := json.Marshal(httpapi.SessionRequest{
		Region: request.FormValue("region"), Player: request.FormValue("player"), ClientAddress: request.RemoteAddr, UserAgent: request.UserAgent(),
	})
	session := request.FormValue("session")
	if session == "" {
		session = fmt.Sprintf("%016x", rand.Uint64())
	}
	response, err := backend.Post(s.EdgeURL+httpapi.SessionsPath+"?session="+url.QueryEscape(session), "application/json", bytes.NewReader(body))
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusCreated {
		writer.WriteHeader(response.StatusCode)
		_, _ = io.Copy(writer, response.Body)
		return
	}
	playback := playbackResponse{EdgeURL: s.EdgeURL}
	if err := json.NewDecoder(response.Body).Decode(&playback.SessionResponse); err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	s.writePlayback(writer, playback)
}

// writePlayback adds the stream to playback, which has a session, and writes it.
func (s *Service) writePlayback(writer http.ResponseWriter, playback playbackResponse) {
	base := playback.BaseURL + "s/" + playback.Token
	playback.HLSURL = base + hlsPath
	playback.DASHURL = base + dashPath
	playback.IsLowLatency = s.stream.IsLowLatency
	_ = json.NewEncoder(writer).Encode(playback)
}

func (s *Service) handleListOrigins(writer http.ResponseWriter, _ *http.Request) {
	var statuses []originStatus
	for _, origin := range s.Origins {
		origin.mutex.Lock()
		statuses = append(statuses, originStatus{origin.Name, origin.condition, origin.loadKbps})
		origin.mutex.Unlock()
	}
	_ = json.NewEncoder(writer).Encode(statuses)
}

func (s *Service) handleSetCondition(writer http.ResponseWriter, request *http.Request) {
	origin := s.FindOrigin(request.PathValue("name"))
	if origin == nil {
		http.NotFound(writer, request)
	} else if err := origin.SetCondition(Condition(request.PathValue("condition"))); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
	}
}
