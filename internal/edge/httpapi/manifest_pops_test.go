package httpapi

import (
	"net/http"
	"strings"
	"testing"
)

func TestReplyListsAndRepeatsOnlyThePopsOfTheManifest(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	reply := decodeResponse[manifest](t, v.send(http.MethodGet, v.reloadURI+"&pops=cdn-a,%22unknown,cdn-a", ""), http.StatusOK)
	expectEqual(t, "pathways", strings.Join(reply.Pathways, ","), "cdn-a")
	_, parameters, _ := strings.Cut(reply.ReloadURI, "&")
	expectEqual(t, "parameters after the state", parameters, "pops=cdn-a")
}

func TestPollWithAnUnverifiableStateFallsBackToItsToken(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	expectEqual(t, "status", v.send(http.MethodGet, SteerPath+"?state=retired&module=1&token="+v.token, "").Code, http.StatusOK)
}

func TestModuleLearnsOfShadowMode(t *testing.T) {
	v := startFixture(t, new(startTime), false, "steering: {mode: shadow}").startPlaying(popA)
	reply := decodeResponse[map[string]any](t, v.send(http.MethodGet, v.reloadURI+"&module=1", ""), http.StatusOK)
	expectEqual(t, "X-MODE", reply["X-MODE"], "shadow")
}
