//go:build browser

package signing

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/gate/hls"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/playlists"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/pki"
)

var (
	edgeOutage   = flag.Duration("edge-outage", 15*time.Second, "the time for which all edges are dead; the default outlasts any buffer and cache")
	measuresLoad = flag.Bool("playlist-load", false, "measure the edges' requests with 20,000 viewers")
)

const (
	// followTimeout counts from a shard's decision, and returnTimeout from the start of the edges.
	followTimeout = 6 * time.Second
	returnTimeout = 10 * time.Second
	// maxRequestGap is ffmpeg's distance from the live edge, so a longer time without a new segment is a stall.
	maxRequestGap = 6 * time.Second
)

// watchListedURLs compares the top playlist of one group at both edges, the standby and nginx, until stop is called. That returns
// the number of responses from each.
func (e *sharedEvent) watchListedURLs() (stop func() []int) {
	token := e.createPassiveSession("nginx")
	client, err := pki.NewHTTPClient(e.cluster.SecretsDirectory, pki.NewProviderCredential("alpha"))
	require.NoError(e.t, err)
	const playlistPath = "/sport/media_2.m3u8"
	urls := []string{"http://" + e.cdns[0].address + "/s/" + token + playlistPath}
	for _, baseURL := range append(slices.Clip(e.edgeURLs), e.standbyURL) {
		urls = append(urls, baseURL+playlists.PathPrefix+"alpha-1/"+strings.Split(token, ".")[1]+playlistPath)
	}
	responseCounts, uriBySequence := make([]int, len(urls)), map[int64]string{}
	ctx, cancel := context.WithCancel(e.t.Context())
	var watcher sync.WaitGroup
	e.t.Cleanup(watcher.Wait)
	watcher.Go(func() {
		for index := 0; ctx.Err() == nil; index = (index + 1) % len(urls) {
			time.Sleep(25 * time.Millisecond)
			status, body := download(client, urls[index])
			playlist, err := hls.ParseMediaPlaylist(playlistPath, body)
			if status != http.StatusOK || err != nil {
				if index == 0 {
					e.t.Errorf("nginx answered with status %d and %.100q", status, body)
				}
				continue
			}
			responseCounts[index]++
			for offset, segment := range playlist.Segments {
				sequence := playlist.FirstSequence + int64(offset)
				if listed := uriBySequence[sequence]; listed != "" && listed != segment.URI {
					e.t.Errorf("%.40s lists %s in place of %s", urls[index], segment.URI, listed)
				}
				uriBySequence[sequence] = segment.URI
			}
		}
	})
	return func() []int {
		cancel()
		watcher.Wait()
		return responseCounts
	}
}

// findNewestDecisionTime returns the time at which the last shard made its newest decision.
func (e *sharedEvent) findNewestDecisionTime(region string) (decidedAt time.Time) {
	client, err := pki.NewHTTPClient(e.cluster.SecretsDirectory, pki.ReadOnly)
	require.NoError(e.t, err)
	_, body := download(client, e.edgeURL+playlists.DecisionsPath)
	updates := &message.GroupUpdates{}
	require.NoError(e.t, proto.Unmarshal([]byte(body), updates))
	indexed := topology.New(e.deployment)
	id, _ := indexed.FindRegion(region)
	newest := group.History(updates.Updates[id].Decisions).GetNewest()
	return (clock.Millis(newest.GetEffectiveAtMs()) - group.GetLead(indexed)).Time()
}

// waitForRung returns the time of each viewer's first request for rung after since.
func (e *sharedEvent) waitForRung(viewers []viewer, rung int, since time.Time) (times []time.Time) {
	e.t.Helper()
	for _, v := range viewers {
		launchertest.WaitUntil(e.t, fmt.Sprintf("%s requests rung %d", v.name, rung), func() bool {
			time.Sleep(50 * time.Millisecond)
			requests := v.listRequests()
			index := slices.IndexFunc(requests, func(request videoRequest) bool { return request.rung == rung && request.startedAt.After(since) })
			if index >= 0 {
				times = append(times, requests[index].startedAt)
			}
			return index >= 0
		})
	}
	return times
}

// changeLimit replaces the limit of all viewers.
func (e *sharedEvent) changeLimit(rung int) {
	previous := e.listOverrides()
	e.runCommand("limit */*/* %d --reason test --for 1h", 100<<rung)
	for _, identifier := range previous {
		e.runCommand("undo %s --reason test", identifier)
	}
}

func (e *sharedEvent) expectFollowing(viewers []viewer, rung int) {
	start := time.Now()
	e.changeLimit(rung)
	for index, followedAt := range e.waitForRung(viewers, rung, start) {
		_, region, _ := strings.Cut(viewers[index].name, " behind ")
		delay := followedAt.Sub(e.findNewestDecisionTime(region))
		e.t.Logf("rung %d: %s follows %.1f s after the decision, and %.1f s after the command", rung, viewers[index].name, delay.Seconds(), followedAt.Sub(start).Seconds())
		if delay > followTimeout {
			e.t.Errorf("%s followed the decision for rung %d after %v, expected at most %v", viewers[index].name, rung, delay, followTimeout)
		}
	}
}

// expectHeldRung waits for duration, and expects that each viewer has kept requesting rung meanwhile.
func (e *sharedEvent) expectHeldRung(viewers []viewer, rung int, duration time.Duration) {
	start := time.Now()
	time.Sleep(duration)
	for _, v := range viewers {
		previous := start
		for _, request := range append(slices.Clip(v.listRequests()), videoRequest{time.Now(), rung}) {
			if request.startedAt.Before(start) {
				continue
			}
			if gap := request.startedAt.Sub(previous); request.rung != rung || gap > maxRequestGap {
				e.t.Errorf("%s requested rung %d at %v, %v after its previous segment; expected rung %d", v.name, request.rung, request.startedAt.Sub(start), gap, rung)
			}
			previous = request.startedAt
		}
	}
}

func TestStockPlayersFollowSharedPlaylists(t *testing.T) {
	t.Parallel()
	e := startSharedEvent(t)
	e.expectBoundedEdgeRequests(1000, 1)
	for region, c := range e.cdns {
		name := fmt.Sprintf("State.g%d-%[1]d-0-0", region)
		c.expectRefusal("a shared playlist without a signature", "/s/0123456789abcdef"+name+"/sport/media_0.m3u8")
		c.expectRefusal("a shared playlist with an expired signature", strings.Replace(e.buildPrefix(session, 25*time.Hour), "State", name, 1)+"/sport/media_0.m3u8")
	}
	// The stream is then longer than the players' latency.
	e.waitForFile("sport/hls-stream2-6.m4s")
	stopWatching := e.watchListedURLs()
	viewers := e.startViewers()
	e.waitForRung(viewers, topRung, time.Time{})
	// Meanwhile each player fills its buffer, and ffmpeg reads its samples of all variants.
	time.Sleep(3 * time.Second)
	e.expectFollowing(viewers, 0)
	e.expectFollowing(viewers, 1)

	t.Log("the leader of the shard behind nginx dies")
	e.cluster.GetProcess(e.cluster.ListLeaders(config.RoleController)[0]).Kill()
	e.expectHeldRung(viewers, 1, 8*time.Second)

	t.Log("all edges die")
	edges := []string{"edge-1", "edge-2"}
	for _, name := range edges {
		e.cluster.GetProcess(name).Kill()
	}
	e.changeLimit(0)
	e.expectHeldRung(viewers, 1, *edgeOutage)
	returnedAt := time.Now()
	for _, name := range edges {
		require.NoError(t, e.cluster.Start(name))
	}
	for index, followedAt := range e.waitForRung(viewers, 0, returnedAt) {
		t.Logf("%s is steered %.1f s after the edges' start", viewers[index].name, followedAt.Sub(returnedAt).Seconds())
		if followedAt.Sub(returnedAt) > returnTimeout {
			t.Errorf("%s was not steered within %v", viewers[index].name, returnTimeout)
		}
	}
	if responseCounts := stopWatching(); slices.Min(responseCounts) < 100 {
		t.Errorf("nginx, the edges and the standby gave %v playlists, expected at least 100 each", responseCounts)
	}
	for player, specification := range e.specifications {
		if status := e.getStatus(player); status.StarvedMs > 0 || len(status.FatalErrors) > 0 || len(status.PlayedMsByHeight) < 2 {
			t.Errorf("%v behind %s: %s, at the heights %v; expected no stall, no error and several heights", specification, specification.Region, status, status.PlayedMsByHeight)
		}
	}

	t.Log("without the edges and the standby, the CDNs serve the packager's playlists")
	token := e.createPassiveSession("nginx") + " " + e.createPassiveSession("varnish")
	for _, name := range edges {
		e.cluster.GetProcess(name).Kill()
	}
	e.stopStandby()
	for index, c := range e.cdns {
		launchertest.WaitUntil(t, c.provider+" lists the top rung", func() bool {
			_, body := c.get("/s/" + strings.Fields(token)[index] + "/sport/media_2.m3u8")
			return strings.Contains(body, "hls-stream2") && !strings.Contains(body, "hls-stream0")
		})
	}
}
