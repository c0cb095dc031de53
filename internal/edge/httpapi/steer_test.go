package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

func TestSteeringNeedsAValidUnexpiredToken(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	_, state, _ := strings.Cut(v.reloadURI, "state=")
	state, _, _ = strings.Cut(state, "&")
	reportCount := len(v.edge.reports)
	for _, parameters := range []string{"", "session=x", "token=x", "token=" + state, "state=" + v.token, "token=0000" + v.token[4:]} {
		expectEqual(t, "steering status with "+parameters, v.send(http.MethodGet, SteerPath+"?"+parameters, "").Code, http.StatusForbidden)
		expectEqual(t, "collector status with "+parameters, v.send(http.MethodPost, CMCDPath+"?"+parameters, "bl=1").Code, http.StatusForbidden)
	}
	*v.now += defaultLifetime
	for _, target := range []string{v.reloadURI, SteerPath + "?token=" + v.token} {
		expectEqual(t, "status after expiry", v.send(http.MethodGet, target, "").Code, http.StatusForbidden)
	}
	expectEqual(t, "report count", len(v.edge.reports), reportCount)
}

func TestAnyEdgeContinuesASession(t *testing.T) {
	first := newFixture(t)
	v := first.startPlaying(popA)
	first.edge.moveTo = popB
	first.edge.ceilingKbps = 600
	v.poll("")
	issuedAt := *v.now - player.MaxProvenError
	v.fixture = first.startPeer()
	v.poll("")
	expectEqual(t, "report", v.getLastReport(), player.Report{
		Session: first.getLastReport().Session, Cohort: first.getLastReport().Cohort, Path: popB, Kind: player.Standard, Issuer: first.edge.clocks.Own, LacksGroup: true,
		Held:         player.Grant{CeilingUntil: issuedAt + hold, Kbps: 600, Clock: v.edge.clocks.Own},
		HeldIssuedAt: issuedAt, HeldIssuedClock: v.edge.clocks.Own, ElapsedMs: v.getLastReport().ElapsedMs, Flags: player.PathUnconfirmed | player.RecentlyDirected,
	})
}

func TestLostMoveIsNotRepeatedWithoutTheCore(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.edge.moveTo = popB
	*v.now += interval
	expectEqual(t, "lost reply's pathway", v.getManifest(v.reloadURI).Pathways[0], "cdn-b")
	for range 10 {
		expectEqual(t, "retry's pathway", v.getManifest(v.reloadURI + "&_HLS_pathway=cdn-a").Pathways[0], "cdn-a")
	}
}

func TestHazard13QueuedPollKeepsItsAge(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	sentAt := *v.now + interval
	*v.now += 20 * clock.Second
	v.pollNow(encodeCMCD("bl=3000"))
	report := v.getLastReport()
	expectEqual(t, "measurement time", report.MeasuredAt(), sentAt)
	if *v.now-report.MeasuredAt() <= telemetry.MaxWindow {
		t.Errorf("the queued report is %d ms old, expected over %d", *v.now-report.MeasuredAt(), telemetry.MaxWindow)
	}
}

func TestSessionCannotReportFasterThanTheInterval(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	reportCount := len(v.edge.reports)
	for range 2000 {
		*v.now += 10
		v.pollNow(encodeCMCD("bs,bl=0,mtp=1"))
		v.postCMCD("bs,bl=0,mtp=1")
		v.postLog("", v.buildLogLine("cdn-a", http.StatusOK, "bs,bl=0,mtp=1"))
	}
	if added := len(v.edge.reports) + len(v.edge.measurements) - reportCount; added < 10 || added > 14 {
		t.Errorf("the core got %d reports in 20 s, expected 10 to 14", added)
	}
}

func TestManifestIsValidWithoutADecision(t *testing.T) {
	f := startFixture(t, new(startTime), true)
	f.edge.refusesJoiners = true
	v := &viewer{fixture: f, reloadURI: SteerPath + "?"}
	expectEqual(t, "ceiling of a waiting joiner", v.poll("").CeilingKbps, 400)
	expectEqual(t, "pathway of a waiting joiner", v.poll("_HLS_pathway=cdn-b").Pathways[0], "cdn-b")
	expectEqual(t, "reported path", f.getLastReport().Path, topology.NoPop)
	f.edge.refusesJoiners = false
	expectEqual(t, "pathway after admission", v.poll("_HLS_pathway=cdn-b").Pathways[0], "cdn-a")
}

func TestOverloadRaisesTheTTL(t *testing.T) {
	v := newFixture(t).startPlaying(popB)
	v.edge.reportAfterMs = 4500
	expectEqual(t, "TTL that the core requests", v.poll("").TTL, 5)
}

func TestCeilingStepsDownWhenTheCoreIssuesNone(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.edge.ceilingKbps = 0
	*v.now += hold + 300
	m := v.pollNow("")
	expectEqual(t, "ceiling", m.CeilingKbps, 400)
	expectEqual(t, "hold", m.HoldMs, 700)
}

func TestOnlyAStandardPlayerHoldsItsCeilingThroughTheReducedStep(t *testing.T) {
	channel := &newFixture(t).server.getCatalog().channels[0]
	grant := player.Grant{Kbps: channel.Ladder[2], CeilingUntil: 10_000, ReducedUntil: 140_000}
	for kind, expected := range map[player.Kind]clock.Millis{player.Standard: 139_000, player.Module: 9000} {
		_, lifetime := findRungAndLifetime(channel, kind, grant, 1000)
		expectEqual(t, "hold", lifetime, expected)
	}
}

func TestValuesOfThePreviousPathAreNotBlamedOnTheNewOne(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	const values = `bl=(900),com.kiwara-age=3000,com.kiwara-bytes=10,ec=("x" "y"),mtp=(100),url="https://a.example/s/1.m4s"`
	v.edge.moveTo = popB
	v.expectReport(encodeCMCD(values), "path:cdn-a buffer_ms:900 throughput_kbps:100 request_age_ms:3000 errors:2")
	v.expectReport("_HLS_pathway=cdn-b&_HLS_throughput=100000&"+encodeCMCD(values), "path:cdn-b buffer_ms:900")
	v.expectReport("_HLS_pathway=cdn-b&_HLS_throughput=100000", "path:cdn-b")
}

func TestUnhealthyEdgeHandsSessionsOver(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.edge.shouldRedirect = true
	reportCount := len(v.edge.reports)
	expectEqual(t, "status behind a balancer", v.send(http.MethodGet, v.reloadURI, "", MayDeclineHeader, "1").Code, http.StatusServiceUnavailable)
	expectEqual(t, "report count", len(v.edge.reports), reportCount)
	if uri := v.poll("").ReloadURI; !strings.HasPrefix(uri, "https://edge-2.example:443/v1/steer?") {
		t.Errorf("RELOAD-URI is %q, expected the peer's", uri)
	}
}

func TestForwardingHeadersCountOnlyFromTrustedProxies(t *testing.T) {
	for _, test := range []struct{ peer, scheme, cohort string }{
		{"10.1.2.3:999", "https://", "north/fibernet/desktop"},
		{"198.51.100.1:999", "http://", "north/other/desktop"},
	} {
		f := startFixture(t, new(startTime), true)
		request := httptest.NewRequest(http.MethodGet, SteerPath, nil)
		response := httptest.NewRecorder()
		request.RemoteAddr = test.peer
		request.Header = http.Header{"X-Forwarded-For": {"203.0.113.9"}, "X-Forwarded-Proto": {"https"}}
		f.mux.ServeHTTP(response, request)
		expectEqual(t, "scheme matches", strings.HasPrefix(decodeResponse[manifest](t, response, http.StatusOK).ReloadURI, test.scheme), true)
		expectEqual(t, "cohort", f.server.getCatalog().topology.FormatCohort(f.getLastReport().Cohort), test.cohort)
	}
}

func TestSessionAPI(t *testing.T) {
	f := newFixture(t)
	const target = SessionsPath + "?session=00000000000000ab"
	expectEqual(t, "status without the credential", f.sendAs(pki.Pop, http.MethodPost, target, "").Code, http.StatusUnauthorized)
	f.edge.refusesJoiners = true
	waiting := decodeResponse[waitResponse](t, f.sendAs(pki.Backend, http.MethodPost, target, ""), http.StatusTooManyRequests)
	expectEqual(t, "waiting session", waiting.Session, "00000000000000ab")

	f.edge.refusesJoiners = false
	f.edge.ceilingKbps = 600
	session := decodeResponse[SessionResponse](t, f.sendAs(pki.Backend, http.MethodPost, target,
		"\ufeff"+`{"region": "atlantis", "client_address": "203.0.113.9", "user_agent": "Roku/DVP-9", "lifetime_seconds": 60}`), http.StatusCreated)
	expectEqual(t, "session", fmt.Sprint(session), fmt.Sprint(SessionResponse{
		Session: "00000000000000ab", Token: "00000000000000ab" + session.Token[16:], ExpiresAtMs: *f.now + clock.Minute,
		Cohort: "north/fibernet/tv", Pathway: "cdn-a", BaseURL: "https://a.example/", CeilingKbps: 1050,
		Pathways: []string{"cdn-a", "cdn-b"}, AllowsFallback: true, Arm: "steered", ManifestKbps: 1875, MediaExpiresAtMs: *f.now + 24*clock.Hour,
	}))

	for body, expected := range map[string]int{
		`{"regoin": "north"}`: http.StatusBadRequest, `{"lifetime_seconds": 999999999}`: http.StatusBadRequest, `[`: http.StatusBadRequest,
		`{"client_address": "203.0.113"}`:          http.StatusBadRequest,
		`{"player": "flash"}`:                      http.StatusBadRequest,
		strings.Repeat(" ", maxSessionBodyBytes+1): http.StatusRequestEntityTooLarge,
	} {
		expectEqual(t, "status", f.sendAs(pki.Backend, http.MethodPost, target, body).Code, expected)
	}
	expectEqual(t, "status for a malformed session", f.sendAs(pki.Backend, http.MethodPost, SessionsPath+"?session=ab", "").Code, http.StatusBadRequest)
}

func TestPollWithoutHLSPathwayMayBeDASH(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	for parameter, expected := range map[string]bool{"": true, "&_DASH_pathway=cdn-a": true, "&_HLS_pathway=cdn-a&_HLS_throughput=1": false} {
		request := httptest.NewRequest(http.MethodGet, SteerPath+"?token="+v.token+parameter, nil)
		var poll polling.Poll
		v.server.parsePoll(request, []byte(request.URL.RawQuery), &poll)
		expectEqual(t, "MayBeDASH with "+parameter, poll.MayBeDASH, expected)
	}
}

func TestSessionOnAPremiumPopAllowsNoFallback(t *testing.T) {
	f := newFixture(t)
	f.edge.moveTo, _ = f.edge.topology.FindPop("cdn-premium")
	session := decodeResponse[SessionResponse](t, f.sendAs(pki.Backend, http.MethodPost, SessionsPath, ""), http.StatusCreated)
	expectEqual(t, "pathway", session.Pathway, "cdn-premium")
	expectEqual(t, "allows_fallback", session.AllowsFallback, false)
}
