package httpapi

import (
	"bufio"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

func (fixedSecrets) ListGateKeys(provider string) []gate.Key {
	return []gate.Key{gate.NewKey(provider)}
}

func (v *viewer) requestGrant(pop, parameters string) *httptest.ResponseRecorder {
	return v.sendAs(pki.Pop, http.MethodGet, gate.GrantPath+"?token="+v.token+"&pop="+pop+"&"+parameters, "")
}

func (v *viewer) getGrant(pop, parameters string) gate.Grant {
	v.t.Helper()
	response := v.requestGrant(pop, parameters)
	grant, err := gate.VerifyGrant(response.Body.String(), pop, gate.NewKey("alpha"), gate.NewKey("cobalt"))
	if err != nil {
		v.t.Fatalf("status %d and body %q: %v", response.Code, response.Body, err)
	}
	return grant
}

func (v *viewer) expectCeiling(pop, parameters string, expectedKbps int64) {
	v.t.Helper()
	expectEqual(v.t, "ceiling on "+pop, v.getGrant(pop, parameters).Steps[0].CeilingKbps, expectedKbps)
}

func TestGateGetsTheNewestCeilingWithoutAReport(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	for _, kbps := range []uint32{200, 600} {
		v.edge.ceilingKbps = kbps
		v.poll("")
		reportCount := len(v.edge.reports)
		v.expectCeiling("cdn-a", "", int64(kbps))
		v.expectCeiling("cdn-a", "renew=playing", int64(kbps))
		expectEqual(t, "report count", len(v.edge.reports), reportCount)
	}
}

func TestEveryFallbackGivesTheFloorUntilItIsPaidFor(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	for _, pop := range []string{"cdn-b", "cdn-premium"} {
		steps := v.getGrant(pop, "").Steps
		if steps[0].CeilingKbps != 200 || steps[1].CeilingKbps != 200 || steps[2].UntilMs == 0 {
			t.Errorf("the steps on %s are %+v, expected an unexpired floor", pop, steps)
		}
	}
	v.edge.ceilingKbps = 0
	v.poll("_HLS_pathway=cdn-premium")
	v.expectCeiling("cdn-premium", "", 200)
	v.edge.ceilingKbps = 600
	v.poll("_HLS_pathway=cdn-premium")
	v.expectCeiling("cdn-premium", "", 600)
	v.expectCeiling("cdn-a", "", 200)
}

func TestSessionAtSeveralGatesAtOncePaysForEach(t *testing.T) {
	for name, test := range map[string]struct {
		rounds        [][]string
		expectedCount int
	}{
		"at once": {[][]string{{"cdn-a", "cdn-b", "cdn-premium"}, {"cdn-a", "cdn-b", "cdn-premium"}, {"cdn-a", "cdn-b", "cdn-premium"}}, 3},
		"in turn": {[][]string{{"cdn-a"}, {"cdn-b"}, {"cdn-a"}}, 1},
	} {
		v := newFixture(t).join()
		states := map[string]string{}
		sessions := map[uint64]bool{}
		for _, pops := range test.rounds {
			*v.now += polling.GateRenewalInterval
			for _, pop := range pops {
				*v.now += interval
				if states[pop] == "" {
					states[pop] = v.getGrant(pop, "").State
				}
				states[pop] = v.getGrant(pop, "renew=playing&state="+states[pop]).State
				sessions[v.getLastReport().Session] = true
			}
		}
		expectEqual(t, name+": count of charged sessions", len(sessions), test.expectedCount)
	}
}

func TestUnhealthyEdgeDeclinesAGatesRenewal(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	expectEqual(t, "status of a healthy edge", v.requestGrant("cdn-a", "renew=playing&may_decline=true").Code, http.StatusOK)
	v.edge.shouldRedirect = true
	expectEqual(t, "status of an unhealthy edge", v.requestGrant("cdn-a", "renew=playing&may_decline=true").Code, http.StatusMisdirectedRequest)
	expectEqual(t, "status if no other edge has answered", v.requestGrant("cdn-a", "renew=playing").Code, http.StatusOK)
}

func TestPeerContinuesFromTheGatesState(t *testing.T) {
	f := newFixture(t)
	v := f.startPlaying(popA)
	other := f.startPlaying(popA)
	v.edge.ceilingKbps = 600
	v.poll("")
	state := "state=" + v.getGrant("cdn-a", "").State
	otherState := "state=" + other.getGrant("cdn-a", "").State
	*v.now += 5 * clock.Second
	v.fixture = f.startPeer()
	expectEqual(t, "status if known", v.requestGrant("cdn-a", state+"&if_known=true").Code, http.StatusMisdirectedRequest)
	expectEqual(t, "hold with another session's state", v.getGrant("cdn-a", otherState).Steps[0].UntilMs, 0)
	remaining := v.edge.clocks.Convert(*v.now+5*clock.Second, f.edge.clocks.Own) - *v.now
	expectEqual(t, "first step", v.getGrant("cdn-a", state).Steps[0], gate.Step{CeilingKbps: 600, BucketKbps: 600, UntilMs: int64(remaining)})
}

func TestTokenOfAFastClockDoesNotOutrankLaterDirectivesAtTheGate(t *testing.T) {
	v := newFixture(t).join()
	v.moveToUnprovenEdge(clock.Hour)
	expectEqual(t, "hold", v.getGrant("cdn-a", "").Steps[1].UntilMs, 0)
	v.edge.ceilingKbps = 600
	v.poll("")
	v.expectCeiling("cdn-a", "", 600)
}

func TestPlayingSessionOutlivesItsToken(t *testing.T) {
	f := newFixture(t)
	startViewer := func() *viewer {
		session := decodeResponse[SessionResponse](t, f.sendAs(pki.Backend, http.MethodPost, SessionsPath, `{"lifetime_seconds": 20}`), http.StatusCreated)
		return &viewer{fixture: f, token: session.Token, reloadURI: SteerPath + "?token=" + session.Token}
	}
	polling := startViewer()
	passive := startViewer()
	unused := startViewer()
	for range 15 {
		polling.poll("")
	}
	polling.expectCeiling("cdn-b", "", 200)
	passive.fixture = f.startPeer()
	expectEqual(t, "renewed hold", passive.getGrant("cdn-a", "renew=playing").Steps[0].UntilMs, int64(hold))
	expectEqual(t, "kind", passive.getLastReport().Kind, player.Passive)
	expectEqual(t, "status of an unused token", unused.requestGrant("cdn-a", "renew=resuming").Code, http.StatusForbidden)
}

func TestGrantRequestRejectsBadInput(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	expectEqual(t, "status for an unknown PoP", v.requestGrant("cdn-z", "").Code, http.StatusBadRequest)
	expectEqual(t, "status without the credential", v.send(http.MethodGet, gate.GrantPath, "").Code, http.StatusUnauthorized)
	v.token = v.token[1:] + "A"
	expectEqual(t, "status for a forged token", v.requestGrant("cdn-a", "").Code, http.StatusForbidden)
}

func TestPushStreamCarriesOnlyItsPopsGrants(t *testing.T) {
	f := newFixture(t)
	server := httptest.NewServer(f.mux)
	defer server.Close()
	request, err := http.NewRequest(http.MethodGet, server.URL+gate.PushPath+"?pop=cdn-b", nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+string(pki.Pop))
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	lines := bufio.NewScanner(response.Body)
	lines.Split(bufio.ScanWords)
	lines.Scan()
	expectEqual(t, "first line", lines.Text(), strconv.FormatInt(int64(startTime), 10))
	f.server.PublishGatePushes(startTime, 1, []edge.GatePush{
		{Session: 1, Pop: popA},
		{Session: 2, Pop: popB, Grant: player.Grant{Kbps: 600, CeilingUntil: startTime + hold}},
	})
	lines.Scan()
	grant, err := gate.VerifyGrant(lines.Text(), "cdn-b", gate.NewKey("alpha"))
	require.NoError(t, err)
	expectEqual(t, "session", grant.Session, "0000000000000002")
	expectEqual(t, "first step", grant.Steps[0], gate.Step{CeilingKbps: 600, BucketKbps: 600, UntilMs: int64(hold)})
}

func TestSteeringReplyCarriesTheGrantToAnEdgeComputeGate(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	getCookie := func() string {
		*v.now += interval
		return v.send(http.MethodGet, v.reloadURI, "").Header().Get("Set-Cookie")
	}
	expectEqual(t, "cookie for a PoP without that gate", getCookie(), "")
	v = v.startPlaying(popA)
	v.edge.topology.Pops[popA].Gate = config.GateEdgeCompute
	v.edge.topology.Deployment.Pops[popA].BaseURL = "https://north.cdn.example.co.uk/"
	cookie, err := http.ParseSetCookie(getCookie())
	require.NoError(t, err)
	grant, err := gate.VerifyGrant(cookie.Value, "cdn-a", gate.NewKey("alpha"))
	require.NoError(t, err)
	expectEqual(t, "name", cookie.Name, gate.CookiePrefix+v.token[:16])
	expectEqual(t, "domain", cookie.Domain, "example.co.uk")
	expectEqual(t, "ceiling", grant.Steps[0].CeilingKbps, 1500)
}

func TestGatesOwnRefusalIsNoPathFailure(t *testing.T) {
	for _, status := range []int{0, http.StatusServiceUnavailable} {
		v := newFixture(t).startPlaying(popA)
		v.postLog("", `{"refusal":"503",`+v.buildLogLine("cdn-a", status, "")[1:])
		v.expectReport("", "path:cdn-a")
	}
}

func TestLoggedRenditionOutranksTheRequestedOne(t *testing.T) {
	for _, cmcd := range []string{"", "br=1500,ot=v"} {
		v := newFixture(t).startPlaying(popA)
		v.postLog("", `{"kbps":600,`+v.buildLogLine("cdn-a", http.StatusOK, cmcd)[1:])
		v.expectReport("", "path:cdn-a bitrate_kbps:600")
	}
}

func TestFormerEdgeOfAPlayerSendsAGateWithoutPushesToItsPeers(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.edge.topology.Pops[popA].Gate = config.GateEdgeCompute
	renewal := "renew=playing&state=" + v.getGrant("cdn-a", "").State
	expectEqual(t, "status while the player polls", v.requestGrant("cdn-a", renewal+"&if_known=true").Code, http.StatusOK)
	*v.now += polling.GateRenewalInterval
	reportCount := len(v.edge.reports)
	expectEqual(t, "status after its polls have ended", v.requestGrant("cdn-a", renewal+"&if_known=true").Code, http.StatusMisdirectedRequest)
	expectEqual(t, "report count", len(v.edge.reports), reportCount)
	v.getGrant("cdn-a", renewal)
	expectEqual(t, "report count if no peer has the session", len(v.edge.reports), reportCount+1)
}

func TestFormerEdgeLeavesAGateToThePresentOne(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.edge.topology.Pops[popA].Gate = config.GateSelfRun
	*v.now += maxPolledStateAge + clock.Second
	var violation error
	if status := v.requestGrant("cdn-a", "if_known=true").Code; status != http.StatusMisdirectedRequest {
		violation = fmt.Errorf("an edge that the player has stopped polling answers %d, expected 421", status)
	}
	require.ExpectedFailure(t, "former-edge-answers-a-gate", "answers 200", violation)
}
