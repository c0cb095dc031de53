package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config/topology"
)

func TestReplyListsAndRepeatsOnlyThePopsOfTheManifest(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	reply := decodeResponse[manifest](t, v.send(http.MethodGet, v.reloadURI+"&pops=cdn-a,%22unknown,cdn-a", ""), http.StatusOK)
	expectEqual(t, "pathways", strings.Join(reply.Pathways, ","), "cdn-a")
	_, parameters, _ := strings.Cut(reply.ReloadURI, "&")
	expectEqual(t, "parameters after the state", parameters, "token="+v.token+"&pops=cdn-a")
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

func TestModuleInShadowModeAsksBeforeItTakesAPremiumPop(t *testing.T) {
	f := startFixture(t, new(startTime), false, "steering: {mode: shadow}")
	f.edge.topology.Pops[popB].Price *= 2
	f.edge.topology.Pops[popB].Premium = true
	for pop, expectsShadow := range map[topology.PopID]bool{popA: false, popB: true} {
		v := f.startPlaying(pop)
		reply := decodeResponse[map[string]any](t, v.send(http.MethodGet, v.reloadURI+"&module=1", ""), http.StatusOK)
		expectEqual(t, "whether X-MODE is shadow", reply["X-MODE"] == "shadow", expectsShadow)
	}
}
