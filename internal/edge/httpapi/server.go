package httpapi

import (
	"fmt"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/audience"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/protocol/latelog"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/logship"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/connection"
	"kiwara.example/steer/internal/runtime/pki"
	"kiwara.example/steer/internal/signing"
	"kiwara.example/steer/web"
)

// The paths that the server handles.
const (
	SteerPath    = "/v1/steer"
	SocketPath   = "/v1/socket"
	CMCDPath     = "/v1/cmcd"
	SessionsPath = "/v1/sessions"
	CDNLogsPath  = "/v1/cdn-logs"
	ModulePath   = "/v1/player.js"
)

// MayDeclineHeader is set by a load balancer that retries on another edge after a 503.
const MayDeclineHeader = "Steer-May-Decline"

// Edge is the part of the edge's core that the server uses.
type Edge interface {
	Join(now clock.Millis, state *playback.State) (pathways player.Pathways, isAdmitted bool)
	HandlePolls(now clock.Millis, polls []polling.Poll)
	HandleRecords(now clock.Millis, records []polling.Record)
	FindOwnerships(now clock.Millis, records []polling.Record, ownerships []polling.Ownership)
	CountLogLines(now clock.Millis, key linesample.Key, lines []linesample.Line, newestAt clock.Millis) (version uint64)
	IsLogTextHashed(now clock.Millis, window topology.BudgetWindow) (isTextHashed bool, changed <-chan struct{})
	CheckLogLinesStored(now clock.Millis, version uint64, firstWindow topology.BudgetWindow) (changed <-chan struct{})
	RecordLateLines(now clock.Millis, provider int, delivery *latelog.Sample)
	ForkState(now clock.Millis, state *playback.State, pop topology.PopID) (isForked bool)
	UpdateState(state *playback.State) (isKnown bool)
	ApplyPeerRenewal(now clock.Millis, state *playback.State)
	MayLackRenewal(now clock.Millis, state *playback.State) bool
	AuthorizeOverhead(now clock.Millis, channel topology.ChannelID, pop topology.PopID, kbps uint16) (until clock.Millis)
	IsBudgetConfirmed(now clock.Millis) bool
	AwaitsTokens(now clock.Millis, cohort topology.CohortID) bool
	// ShouldRedirect reports whether another edge of the region would serve sessions better.
	ShouldRedirect(now clock.Millis) bool
	// ShouldRedirectJoin is that for a call of the session API, and ShouldRedirectRefusedJoin for one that got no path.
	ShouldRedirectJoin(now clock.Millis) bool
	ShouldRedirectRefusedJoin(now clock.Millis) bool
	ListPeersWithRoom(now clock.Millis) []topology.NodeID
	// GetClocks returns the clocks whose times the edge can interpret.
	GetClocks() *player.Clocks
}

// Secrets is the part of pki.Store that the server uses.
type Secrets interface {
	GetKeys(purpose pki.KeyPurpose) []pki.Key
	ListGateKeys(provider string) []gate.Key
	RequireToken(next http.Handler, credentials ...pki.Credential) http.Handler
	RequireProviderToken(next pki.ScopedHandler, unlimited pki.Credential) http.Handler
}

// Options are the inputs of New.
type Options struct {
	Self topology.NodeID
	// Do calls its argument before it returns, and never concurrently with another call or with the edge's core.
	Do          func(func(now clock.Millis, edge Edge))
	GetSettings func() *settings.Settings
	Secrets     Secrets
	// GetSigningKeys returns the same value until the keys change. It may be nil if no provider signs URLs.
	GetSigningKeys func() *signing.Keys
	Registerer     prometheus.Registerer
	// AnonymousSessions lets a player without a playback token start a session.
	AnonymousSessions bool
	// BehindBalancer means that players reach the edges only through a layer-4 balancer, so no reply names a peer.
	BehindBalancer bool
	Databases      *audience.Databases
}

// Server holds the state of the interface. It is safe for concurrent use.
type Server struct {
	options         Options
	tokens, reloads *playback.Signer
	gates           *gateHub
	metrics         metrics
	rejections      rejectionMonitor

	catalog       atomic.Pointer[catalog]
	catalogMutex  sync.Mutex
	peersWithRoom atomic.Pointer[peerList]
	// loopHandlers is indexed by connection.Loop.Index.
	loopHandlers []*loopHandler
}

// New returns the server of the edge options.Self.
func New(options Options) *Server {
	if options.GetSigningKeys == nil {
		options.GetSigningKeys = func() *signing.Keys { return nil }
	}
	s := &Server{
		options: options, metrics: newMetrics(options.Registerer),
		tokens:  playback.NewSigner(playback.Token, options.Secrets.GetKeys),
		reloads: playback.NewSigner(playback.Reload, options.Secrets.GetKeys),
		gates:   newGateHub(options),
	}
	s.catalog.Store(newCatalog(&s.options))
	return s
}

// Mount adds the server's routes to mux.
func (s *Server) Mount(mux *http.ServeMux) {
	secrets := s.options.Secrets
	for pattern, handler := range map[string]http.HandlerFunc{
		"GET " + SteerPath:           s.handleSteer,
		"GET " + SocketPath:          s.handleSocket,
		"OPTIONS " + SteerPath:       handlePreflight,
		"POST " + CMCDPath:           s.handleCMCD,
		"OPTIONS " + CMCDPath:        handlePreflight,
		"GET " + ModulePath:          handleModule,
		"POST " + SessionsPath:       s.rejections.wrapHandler(secrets.RequireToken(http.HandlerFunc(s.handleCreateSession), pki.Backend)),
		"POST " + CDNLogsPath:        acceptDeliveryCredentials(secrets.RequireProviderToken(s.handleCDNLogs, pki.LogStream)),
		"POST " + logship.LookupPath: secrets.RequireProviderToken(s.handleSessionLookup, pki.LogStream).ServeHTTP,
		"GET " + fastlyChallengePath: handleFastlyChallenge,
		"GET " + gate.GrantPath:      secrets.RequireProviderToken(s.handleGateGrant, pki.Pop).ServeHTTP,
		"GET " + gate.PushPath:       secrets.RequireProviderToken(s.handleGatePushes, pki.Pop).ServeHTTP,
	} {
		mux.HandleFunc(pattern, func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == SteerPath || request.URL.Path == CMCDPath {
				allowOrigin(writer, request.Header.Get("Origin"))
			}
			if len(request.URL.RawQuery) > maxQueryBytes {
				refuse(writer, http.StatusRequestURITooLong, fmt.Sprintf("a query may have at most %d bytes", maxQueryBytes))
				return
			}
			handler(writer, request)
		})
	}
}

// enterCore calls handle inside Options.Do. If the load balancer permits it and shouldRedirect holds, it instead
// answers 503 and returns false.
func (s *Server) enterCore(writer http.ResponseWriter, request *http.Request, shouldRedirect func(Edge, clock.Millis) bool, handle func(now clock.Millis, edge Edge)) bool {
	var needsPeer bool
	s.options.Do(func(now clock.Millis, edge Edge) {
		if needsPeer = shouldRedirect(edge, now); !needsPeer || !mayDecline(request) {
			handle(now, edge)
		}
	})
	return !needsPeer || !s.redirectClient(writer, request)
}

func mayDecline(request *http.Request) bool { return len(request.Header[MayDeclineHeader]) > 0 }

// redirectClient answers 503 if the load balancer permits that. Behind a layer-4 balancer, it has the connection closed.
func (s *Server) redirectClient(writer http.ResponseWriter, request *http.Request) (isAnswered bool) {
	if s.options.BehindBalancer {
		writer.Header().Set("Connection", "close")
	}
	if mayDecline(request) {
		refuse(writer, http.StatusServiceUnavailable, "this edge is starting, draining, cut off or full; try another")
	}
	return mayDecline(request)
}

// Shared header values. net/http does not modify them.
var (
	anyOrigin         = []string{"*"}
	allowsCredentials = []string{"true"}
	noStore           = []string{"no-store"}
	jsonType          = []string{"application/json"}
)

// allowAnyOrigin is safe because no endpoint for players uses cookies or other ambient credentials.
func allowAnyOrigin(writer http.ResponseWriter) {
	if header := writer.Header(); len(header["Access-Control-Allow-Origin"]) == 0 {
		header["Access-Control-Allow-Origin"] = anyOrigin
	}
}

// allowOrigin names origin, unless it is empty. A browser accepts no wildcard for a request that a page sends with credentials.
func allowOrigin(writer http.ResponseWriter, origin string) {
	if origin != "" {
		header := writer.Header()
		header["Access-Control-Allow-Origin"] = []string{origin}
		header["Access-Control-Allow-Credentials"] = allowsCredentials
	}
}

// refuse writes an error that a script on another origin can read.
func refuse(writer http.ResponseWriter, status int, problem string) {
	allowAnyOrigin(writer)
	http.Error(writer, problem, status)
}

func handlePreflight(writer http.ResponseWriter, _ *http.Request) {
	allowAnyOrigin(writer)
	writer.Header().Set("Access-Control-Allow-Methods", "GET, POST")
	writer.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, CMCD-Request, CMCD-Object, CMCD-Status, CMCD-Session")
	writer.Header().Set("Access-Control-Max-Age", "86400")
	writer.WriteHeader(http.StatusNoContent)
}

func handleModule(writer http.ResponseWriter, request *http.Request) {
	connection.FindConn(writer, request).SetIdleTimeout(moduleDownloadIdleTimeout)
	allowAnyOrigin(writer)
	writer.Header().Set("Content-Type", "text/javascript; charset=utf-8")
	writer.Header().Set("Cache-Control", "max-age=300")
	writer.Header().Set("Content-Length", strconv.Itoa(len(web.PlayerModule)))
	_, _ = writer.Write(web.PlayerModule)
}
