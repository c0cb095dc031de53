package httpapi

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/latelog"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	popA       topology.PopID = 0
	popB       topology.PopID = 1
	popPremium topology.PopID = 2

	startTime clock.Millis = 1_799_377_000_000
	interval               = 2 * clock.Second
	hold                   = 10 * clock.Second

	testDeployment = `
ladder_kbps: [200, 600, 1500]
budget: {cap_dollars: 10}
providers: [{name: alpha, price_per_gb: 0.002}, {name: cobalt, tier: premium, price_per_gb: 0.008}]
regions: [{name: north}]
isps: [fibernet, other]
device_classes: [{name: tv, max_kbps: 1500}, {name: desktop, max_kbps: 1500}]
pops:
  - {name: cdn-a, provider: alpha, region: north, base_url: "https://a.example/"}
  - {name: cdn-b, provider: alpha, region: north, base_url: "https://b.example/"}
  - {name: cdn-premium, provider: cobalt, region: north, base_url: "https://premium.example/"}
audience: {trusted_proxies: [10.0.0.0/8], prefixes: [{prefix: 203.0.113.0/24, isp: fibernet}]}
replica_count: 1
nodes:
  - {name: ledger-1, role: ledger}
  - {name: controller-1, role: controller}
  - {name: aggregator-1, role: aggregator}
  - {name: edge-1, role: edge, regions: [north], public_address: "edge-1.example:443"}
  - {name: edge-2, role: edge, regions: [north], public_address: "edge-2.example:443"}
  - {name: agent-1, role: pop-agent, pops: [cdn-a]}
  - {name: agent-2, role: pop-agent, pops: [cdn-b, cdn-premium]}
`
)

// scriptedEdge records reports, and answers as its fields say. It sends a joiner to cdn-a.
type scriptedEdge struct {
	isUnconfirmed bool
	*polling.Handler
	topology              *topology.Topology
	sessions              map[uint64]*polling.Session
	reports, measurements []player.Report
	lastRecord            polling.Record
	lastLine              linesample.Line
	logs                  linesample.Set
	lateLogs              latelog.Publisher
	// moveTo applies to the next report only.
	moveTo                                         topology.PopID
	ceilingKbps                                    uint32
	tokenDelayCount                                int
	reportAfterMs                                  uint16
	refusesJoiners, shouldRedirect, mayLackRenewal bool
	needsPeersTokens                               bool
	clocks                                         player.Clocks
}

func (e *scriptedEdge) HandleReports(now clock.Millis, reports []player.Report, directives []player.Directive) {
	for index, report := range reports {
		e.reports = append(e.reports, report)
		directive := player.Directive{IssuedAt: now, Clock: e.clocks.Own, MoveTo: e.moveTo, ReportAfterMs: e.reportAfterMs, RedirectToPeer: e.shouldRedirect}
		e.moveTo = topology.NoPop
		if report.Path == topology.NoPop && !e.refusesJoiners && directive.MoveTo == topology.NoPop {
			directive.MoveTo = popA
		}
		if report.Path != topology.NoPop || directive.MoveTo != topology.NoPop {
			directive.Ceiling = player.Grant{CeilingUntil: now + hold, Kbps: e.ceilingKbps, Clock: e.clocks.Own}
		}
		directives[index] = directive
	}
}

func (e *scriptedEdge) HandleMeasurements(_ clock.Millis, reports []player.Report) {
	e.measurements = append(e.measurements, reports...)
}

func (e *scriptedEdge) HandleRecords(now clock.Millis, records []polling.Record) {
	if len(records) > 0 {
		e.lastRecord = records[len(records)-1]
	}
	e.Handler.HandleRecords(now, records)
}

func (e *scriptedEdge) CountLogLines(now clock.Millis, key linesample.Key, lines []linesample.Line, _ clock.Millis) uint64 {
	if !key.IsOpen(now, e.topology.Windows) {
		return 0
	}
	e.lastLine = lines[len(lines)-1]
	e.logs.AddDelivery(linesample.Key{Pop: key.Pop}, lines)
	return e.logs.GetVersion()
}

func (e *scriptedEdge) IsLogTextHashed(_ clock.Millis, window topology.BudgetWindow) (bool, <-chan struct{}) {
	return e.logs.IsTextHashed(window), nil
}

func (e *scriptedEdge) CheckLogLinesStored(clock.Millis, uint64, topology.BudgetWindow) <-chan struct{} {
	return nil
}

func (e *scriptedEdge) GetClocks() *player.Clocks { return &e.clocks }

func (e *scriptedEdge) MayLackRenewal(clock.Millis, *playback.State) bool { return e.mayLackRenewal }

// AwaitsTokens ends the refusal of joiners after tokenDelayCount calls.
func (e *scriptedEdge) AwaitsTokens(clock.Millis, topology.CohortID) bool {
	if e.tokenDelayCount == 0 {
		return false
	}
	e.tokenDelayCount--
	e.refusesJoiners = e.tokenDelayCount > 0
	return true
}

func (e *scriptedEdge) ShouldRedirect(clock.Millis) bool { return e.shouldRedirect }

func (e *scriptedEdge) ShouldRedirectJoin(clock.Millis) bool { return e.shouldRedirect }

func (e *scriptedEdge) ShouldRedirectRefusedJoin(clock.Millis) bool { return e.needsPeersTokens }

func (*scriptedEdge) ListPeersWithRoom(clock.Millis) []topology.NodeID { return nil }

func (e *scriptedEdge) GetTopology() *topology.Topology { return e.topology }

func (e *scriptedEdge) FindSession(key uint64) *polling.Session { return e.sessions[key] }

func (e *scriptedEdge) OpenSession(_ clock.Millis, key uint64, _ topology.CohortID) *polling.Session {
	e.sessions[key] = cmp.Or(e.sessions[key], &polling.Session{})
	return e.sessions[key]
}

func (*scriptedEdge) ListPathways(_ clock.Millis, _ *playback.State, first topology.PopID, _ bool) (pathways player.Pathways) {
	for _, pop := range []topology.PopID{first, popA, popB} {
		pathways.Add(pop)
	}
	return pathways
}

// fixedSecrets accepts a credential's name as its bearer token.
type fixedSecrets struct{}

var fixedKeys = []pki.Key{{ID: 1, Secret: []byte("a key of 32 bytes for unit tests")}}

func (fixedSecrets) GetKeys(pki.KeyPurpose) []pki.Key { return fixedKeys }

func (fixedSecrets) RequireToken(next http.Handler, credentials ...pki.Credential) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if slices.Contains(credentials, pki.Credential(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))) {
			next.ServeHTTP(writer, request)
		} else {
			http.Error(writer, "unauthorized", http.StatusUnauthorized)
		}
	})
}

func (s fixedSecrets) RequireProviderToken(next pki.ScopedHandler, unlimited pki.Credential) http.Handler {
	return s.RequireToken(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { next(writer, request, pki.Scope{}) }), unlimited)
}

// fixture is one edge's server on a manual clock.
type fixture struct {
	t      testing.TB
	now    *clock.Millis
	edge   *scriptedEdge
	server *Server
	mux    *http.ServeMux
}

func loadSettings(t testing.TB, sections ...string) *settings.Settings {
	deployment, err := config.Parse("deployment.yaml", []byte(testDeployment+strings.Join(sections, "\n")))
	if err != nil {
		t.Fatal(err)
	}
	return settings.NewInitial(deployment)
}

func newFixture(t testing.TB) *fixture { return startFixture(t, new(startTime), false) }

func startFixture(t testing.TB, now *clock.Millis, anonymous bool, sections ...string) *fixture {
	f := &fixture{t: t, now: now, edge: &scriptedEdge{moveTo: topology.NoPop, ceilingKbps: 1500, clocks: player.Clocks{Own: 1}}, mux: http.NewServeMux()}
	var mutex sync.Mutex
	current := loadSettings(t, sections...)
	f.edge.Handler = polling.NewHandler(f.edge)
	f.edge.topology = current.Topology
	f.edge.sessions = map[uint64]*polling.Session{}
	server := New(Options{
		Self: "edge-1", GetSettings: func() *settings.Settings { return current }, Secrets: fixedSecrets{},
		Registerer: prometheus.NewRegistry(), AnonymousSessions: anonymous,
		Do: func(action func(clock.Millis, Edge)) {
			mutex.Lock()
			defer mutex.Unlock()
			action(*f.now, f.edge)
		},
	})
	f.server = server
	server.Mount(f.mux)
	return f
}

// startPeer returns an edge with the same time and keys, and no state. It has proven the clock of f.
func (f *fixture) startPeer() *fixture {
	peer := startFixture(f.t, f.now, false)
	peer.edge.clocks = player.Clocks{Own: f.edge.clocks.Own + 1, Proven: []uint32{uint32(f.edge.clocks.Own)}}
	return peer
}

// send serves a request. headers are pairs of name and value.
func (f *fixture) send(method, target, body string, headers ...string) *httptest.ResponseRecorder {
	request := httptest.NewRequest(method, target, strings.NewReader(body))
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Add(pair[0], pair[1])
	}
	recorder := httptest.NewRecorder()
	f.mux.ServeHTTP(recorder, request)
	return recorder
}

func (f *fixture) sendAs(credential pki.Credential, method, target, body string, headers ...string) *httptest.ResponseRecorder {
	return f.send(method, target, body, append(headers, "Authorization", "Bearer "+string(credential))...)
}

func (f *fixture) getLastReport() player.Report { return f.edge.reports[len(f.edge.reports)-1] }

func decodeResponse[T any](t testing.TB, response *httptest.ResponseRecorder, expectedStatus int) (decoded T) {
	t.Helper()
	if err := json.Unmarshal(response.Body.Bytes(), &decoded); err != nil || response.Code != expectedStatus {
		t.Fatalf("status %d and body %q, expected status %d and JSON", response.Code, response.Body, expectedStatus)
	}
	return decoded
}

func expectEqual[T comparable](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("%s is %+v, expected %+v", name, actual, expected)
	}
}

type manifest struct {
	Version     int      `json:"VERSION"`
	TTL         int      `json:"TTL"`
	ReloadURI   string   `json:"RELOAD-URI"`
	Pathways    []string `json:"PATHWAY-PRIORITY"`
	CeilingKbps int      `json:"X-CEILING-KBPS"`
	HoldMs      int      `json:"X-CEILING-HOLD-MS"`
}

var reloadQueryPattern = regexp.MustCompile(`^state=[^&]+(&token=[\w-]+)?(&estimate=[0-9a-f]+)?$`)

// getManifest fails the test unless the response has the form that all four players accept.
func (f *fixture) getManifest(target string, headers ...string) manifest {
	f.t.Helper()
	response := f.send(http.MethodGet, target, "", headers...)
	m := decodeResponse[manifest](f.t, response, http.StatusOK)
	reload, err := url.Parse(m.ReloadURI)
	if m.Version != 1 || m.TTL < 1 || err != nil || !reload.IsAbs() || !reloadQueryPattern.MatchString(reload.RawQuery) || len(m.Pathways) == 0 ||
		len(slices.Compact(slices.Sorted(slices.Values(m.Pathways)))) != len(m.Pathways) ||
		strings.Contains(response.Body.String(), "PATHWAY-CLONES") || m.CeilingKbps < 232 ||
		response.Header().Get("CMSD-Dynamic") != fmt.Sprintf(`"steer";mb=%d`, m.CeilingKbps) ||
		response.Header().Get("Access-Control-Expose-Headers") != "CMSD-Dynamic" || response.Header().Get("Access-Control-Allow-Origin") != "*" {
		f.t.Fatalf("not every player accepts the manifest %s with headers %v", response.Body, response.Header())
	}
	return m
}

// viewer is a player with a playback token.
type viewer struct {
	*fixture
	token, reloadURI string
}

func (f *fixture) join() *viewer {
	f.t.Helper()
	session := decodeResponse[SessionResponse](f.t, f.sendAs(pki.Backend, http.MethodPost, SessionsPath, ""), http.StatusCreated)
	return &viewer{fixture: f, token: session.Token, reloadURI: SteerPath + "?token=" + session.Token}
}

// startPlaying returns a viewer that has polled from path for longer than every grace period.
func (f *fixture) startPlaying(path topology.PopID) *viewer {
	f.t.Helper()
	f.edge.moveTo = path
	v := f.join()
	for range 4 {
		v.poll("")
	}
	return v
}

// poll waits for the TTL and sends a steering request with the added parameters.
func (v *viewer) poll(parameters string, headers ...string) manifest {
	v.t.Helper()
	*v.now += interval
	return v.pollNow(parameters, headers...)
}

func (v *viewer) pollNow(parameters string, headers ...string) manifest {
	v.t.Helper()
	m := v.getManifest(v.reloadURI+"&"+parameters, headers...)
	v.reloadURI = m.ReloadURI
	return m
}

func (v *viewer) postCMCD(body string, headers ...string) {
	v.t.Helper()
	expectEqual(v.t, "collector status", v.send(http.MethodPost, CMCDPath+"?token="+v.token, body, headers...).Code, http.StatusNoContent)
}

// establishClock polls twice, each time after an event from a player whose clock is ahead by offset.
func (v *viewer) establishClock(offset clock.Millis) {
	for range 2 {
		v.postCMCD(fmt.Sprintf("e=t,sta=p,ts=%d,v=2", *v.now+offset))
		v.poll("")
	}
}

func (v *viewer) buildLogLine(pop string, status int, cmcd string) string {
	line, _ := json.Marshal(map[string]any{"time": v.now.Seconds(), "pop": pop, "token": v.token, "status": status, "cmcd": cmcd})
	return string(line) + "\n"
}

func (f *fixture) postLog(parameters, body string, headers ...string) logResult {
	f.t.Helper()
	return decodeResponse[logResult](f.t, f.sendAs(pki.LogStream, http.MethodPost, CDNLogsPath+"?"+parameters, body, headers...), http.StatusOK)
}

// observation is a report as text, with absent measurements left out.
type observation struct {
	Path           string  `json:"path"`
	BitrateKbps    *uint32 `json:"bitrate_kbps,omitempty"`
	BufferMs       *uint32 `json:"buffer_ms,omitempty"`
	ThroughputKbps *uint32 `json:"throughput_kbps,omitempty"`
	RequestAgeMs   *uint16 `json:"request_age_ms,omitempty"`
	State          string  `json:"state,omitempty"`
	Errors         uint8   `json:"errors,omitempty"`
}

func (o observation) String() string {
	text, _ := json.Marshal(o)
	return strings.NewReplacer(`"`, "", "{", "", "}", "", ",", " ").Replace(string(text))
}

func selectIfSet[T any](report player.Report, flag player.ReportFlags, value T) (selected T) {
	if report.Flags&flag != 0 {
		return value
	}
	return selected
}

func formatReport(report player.Report) string {
	return observation{
		Path:           map[topology.PopID]string{popA: "cdn-a", popB: "cdn-b", popPremium: "cdn-premium", topology.NoPop: "none"}[report.Path],
		BitrateKbps:    selectIfSet(report, player.HasBitrate, &report.BitrateKbps),
		BufferMs:       selectIfSet(report, player.HasBuffer, &report.BufferMs),
		ThroughputKbps: selectIfSet(report, player.HasThroughput, &report.ThroughputKbps),
		RequestAgeMs:   selectIfSet(report, player.HasRequest, &report.RequestAgeMs),
		State:          cmp.Or(selectIfSet(report, player.Stalled, "stalled"), selectIfSet(report, player.Starting, "starting")),
		Errors:         report.ErrorCount,
	}.String()
}

// expectReport polls and compares the report that the core receives.
func (v *viewer) expectReport(parameters, expected string, headers ...string) {
	v.t.Helper()
	v.poll(parameters, headers...)
	expectEqual(v.t, "report", formatReport(v.getLastReport()), expected)
}

func (*scriptedEdge) OwnsLoggedSession(clock.Millis, *playback.State) bool { return false }

func (*scriptedEdge) MayBeCutOff(clock.Millis) bool { return false }

func (*scriptedEdge) CountLoggedSession(clock.Millis, *player.Report) {}

func (*scriptedEdge) ReleaseLoggedSession(uint64) {}

func (*scriptedEdge) RepeatMove(clock.Millis, *playback.State) bool { return true }

func (*scriptedEdge) IsPathAllowed(clock.Millis, *playback.State) bool { return true }

func (*scriptedEdge) RecordPeerState(clock.Millis, *playback.State) {}
