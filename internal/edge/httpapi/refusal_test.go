package httpapi

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestSessionOfNewerSettingsGetsNoFinalRefusal(t *testing.T) {
	for _, modify := range []func(*playback.State){
		func(s *playback.State) { s.Channel = 9 },
		func(s *playback.State) { s.Path = 9 },
		func(s *playback.State) { s.Cohort = topology.NewCohortID(9, 9, 9) },
	} {
		f := newFixture(t)
		state := playback.NewState(1, 0, *f.now+clock.Hour)
		modify(&state)
		query := "?token=" + string(f.server.tokens.AppendSigned(nil, &state))
		reply := f.getManifest(SteerPath + query + "&_HLS_pathway=new")
		reply = f.getManifest(reply.ReloadURI + "&_HLS_pathway=new")
		expectEqual(t, "pathways", strings.Join(reply.Pathways, " "), "new")
		expectEqual(t, "status of a module's poll", f.send(http.MethodGet, SteerPath+query+"&module=1", "").Code, http.StatusServiceUnavailable)
		expectEqual(t, "status of a socket", f.send(http.MethodGet, SocketPath+query, "").Code, http.StatusServiceUnavailable)
		expectEqual(t, "status of the collector", f.send(http.MethodPost, CMCDPath+query, "bl=1000").Code, http.StatusNoContent)
		expectEqual(t, "number of reports", len(f.edge.reports), 0)
	}
}

func TestExpiredTokenOpensNoSocketAndItsRecordsAreDroppedWithoutAnError(t *testing.T) {
	v := newFixture(t).join()
	*v.now += defaultLifetime
	expectEqual(t, "status of a socket", v.send(http.MethodGet, SocketPath+"?token="+v.token, "").Code, http.StatusForbidden)
	v.postCMCD("bl=1000")
	expectEqual(t, "number of sessions with a record", len(v.edge.sessions), 0)
}

func TestRequestWithAnOriginMayHaveCredentials(t *testing.T) {
	const origin = "https://page.example"
	v := newFixture(t).join()
	for _, request := range [][2]string{{http.MethodGet, SteerPath}, {http.MethodOptions, SteerPath}, {http.MethodPost, CMCDPath}} {
		header := v.send(request[0], request[1]+"?token="+v.token, "", "Origin", origin).Header()
		expectEqual(t, fmt.Sprint("allowed origin of ", request), header.Get("Access-Control-Allow-Origin"), origin)
		expectEqual(t, fmt.Sprint("allowed credentials of ", request), header.Get("Access-Control-Allow-Credentials"), "true")
	}
}

func TestMissingThumbnailIsNoErrorOfItsPop(t *testing.T) {
	v := newFixture(t).startPlaying(popA)
	for objectType, expectedCount := range map[string]uint8{"o": 0, "v": 1} {
		v.postLog("", v.buildLogLine("cdn-a", http.StatusNotFound, "ot="+objectType))
		v.poll("_HLS_pathway=cdn-a")
		expectEqual(t, "error count for ot="+objectType, v.getLastReport().ErrorCount, expectedCount)
	}
}

func TestSparePathwaysFitThePriorityLimit(t *testing.T) {
	server := newFixture(t).server
	c := server.getCatalog()
	for index := range c.topology.Deployment.Pops {
		c.topology.Deployment.Pops[index].SpareBaseURL = fmt.Sprintf("https://spare%d.example/", index)
	}
	c = newCatalog(&server.options)
	poll := polling.Poll{State: playback.State{Kind: player.Standard}}
	for _, pop := range []topology.PopID{popA, popB, popPremium} {
		poll.Pathways.Add(pop)
	}
	expectEqual(t, "priority after the arrival", string(c.appendPriority(nil, &poll, pathway{pop: popA})), `"cdn-a","cdn-b","cdn-premium","cdn-a.spare",`)
	expectEqual(t, "priority of a move", string(c.appendPriority(nil, &poll, pathway{pop: popB})), `"cdn-a","cdn-a.spare","cdn-b","cdn-premium",`)
}
