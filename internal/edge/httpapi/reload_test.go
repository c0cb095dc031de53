package httpapi

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

func TestReloadURIKeepsWhatAProxyNeeds(t *testing.T) {
	v := newFixture(t).join()
	request := httptest.NewRequest(http.MethodGet, v.reloadURI+`&sig=a%2Fb&_HLS_pathway=cdn-a&_HLS_msn=1&CMCD=bs&sig=a%2Fb&x="&exp=5`, nil)
	request.RemoteAddr = "10.1.2.3:999"
	request.Header = http.Header{"X-Forwarded-Proto": {"https,http"}, "X-Forwarded-Host": {"video.example"}, "X-Forwarded-Prefix": {"/steer/"}}
	response := httptest.NewRecorder()
	v.mux.ServeHTTP(response, request)
	uri := regexp.MustCompile(`state=[^&]+`).ReplaceAllString(decodeResponse[manifest](t, response, http.StatusOK).ReloadURI, "state=S")
	expectEqual(t, "RELOAD-URI", uri, "https://video.example/steer/v1/steer?state=S&token="+v.token+"&sig=a%2Fb&exp=5")
}

func TestPollsRenewASessionBeyondItsToken(t *testing.T) {
	f := newFixture(t)
	session := decodeResponse[SessionResponse](t, f.sendAs(pki.Backend, http.MethodPost, SessionsPath, `{"lifetime_seconds": 20}`), http.StatusCreated)
	v := &viewer{fixture: f, token: session.Token, reloadURI: SteerPath + "?token=" + session.Token}
	for range 2 * clock.Hour / interval {
		v.poll("")
	}
	expectEqual(t, "result of a log line", f.postLog("", v.buildLogLine("cdn-a", http.StatusOK, "bl=3000")), logResult{Accepted: 1})
}

func TestReloadURIEchoesTheLastEstimate(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.poll("_HLS_pathway=cdn-a&_HLS_throughput=7000000")
	request := httptest.NewRequest(http.MethodGet, v.reloadURI+"&_HLS_pathway=cdn-a&_HLS_throughput=7000000", nil)
	var p polling.Poll
	v.server.parsePoll(request, []byte(request.URL.RawQuery), &p)
	if p.EchoedEstimate == 0 || p.EchoedEstimate != p.EstimateDigest {
		t.Errorf("EchoedEstimate = %x, expected the EstimateDigest %x", p.EchoedEstimate, p.EstimateDigest)
	}
}

func TestReloadURIOutlivesTheKeyOfItsState(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	v.server.reloads = playback.NewSigner(playback.Reload, func(pki.KeyPurpose) []pki.Key { return []pki.Key{{ID: 2, Secret: fixedKeys[0].Secret}} })
	*v.now += 40 * clock.Second
	for range 2 {
		expectEqual(t, "first pathway", v.poll("_HLS_pathway=cdn-a").Pathways[0], "cdn-a")
	}
	for _, token := range []string{"%22%2C%22", "a%26b", strings.Repeat("a", maxTokenBytes+1)} {
		if uri := v.getManifest(v.reloadURI + "&token=" + token).ReloadURI; strings.Contains(uri, "token=") {
			t.Errorf("RELOAD-URI %q repeats the malformed token %q", uri, token)
		}
	}
}
