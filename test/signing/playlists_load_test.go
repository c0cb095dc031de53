//go:build browser

package signing

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/runtime/pki"
)

var requestCountPattern = regexp.MustCompile(`(?m)^steer_playlist_requests_total\S* (\S+)$`)

func (e *sharedEvent) countEdgeRequests() (count float64) {
	client, err := pki.NewHTTPClient(e.cluster.SecretsDirectory, pki.ReadOnly)
	require.NoError(e.t, err)
	for _, node := range e.deployment.Nodes {
		if node.Role == config.RoleEdge {
			_, metrics := download(client, pki.BuildBaseURL(node.AdminAddress)+"/metrics")
			value, err := strconv.ParseFloat(requestCountPattern.FindStringSubmatch(metrics)[1], 64)
			require.NoError(e.t, err)
			count += value
		}
	}
	return count
}

// reloadPlaylists makes each of viewerCount viewers reload a video and an audio playlist every 2 s, roundCount times. It returns the
// requests per second that the CDN and the edges got.
func (e *sharedEvent) reloadPlaylists(region, viewerCount, roundCount int) (viewerRate, edgeRate float64) {
	const connectionCount = 64
	var urls []string
	for viewer := range viewerCount {
		name := fmt.Sprintf("State.g%d-%[1]d-0-%d", region, viewer%group.SlotCount)
		directory := "http://" + e.cdns[region].address + strings.Replace(e.buildPrefix(uint64(viewer), 0), "State", name, 1) + "/sport/"
		urls = append(urls, fmt.Sprintf("%smedia_%d.m3u8", directory, viewer%(topRung+1)), directory+"media_3.m3u8")
	}
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connectionCount, DisableCompression: true}}
	defer client.CloseIdleConnections()
	countBefore, start := e.countEdgeRequests(), time.Now()
	var next atomic.Int64
	var connections sync.WaitGroup
	for range connectionCount {
		connections.Go(func() {
			for index := int(next.Add(1)); index <= roundCount*len(urls); index = int(next.Add(1)) {
				time.Sleep(time.Until(start.Add(2 * time.Second * time.Duration(index) / time.Duration(len(urls)))))
				// Only an edge or the standby adds this tag.
				if status, body := download(client, urls[index%len(urls)]); !strings.Contains(body, "HOLD-BACK") {
					e.t.Errorf("request %d got status %d and %.100q, expected a shared playlist", index, status, body)
					return
				}
			}
		})
	}
	connections.Wait()
	seconds := time.Since(start).Seconds()
	return float64(roundCount*len(urls)) / seconds, (e.countEdgeRequests() - countBefore) / seconds
}

// expectBoundedEdgeRequests expects that the edges get each playlist's request about once a second.
func (e *sharedEvent) expectBoundedEdgeRequests(viewerCount, roundCount int) {
	const playlistCount = group.SlotCount * (topRung + 2)
	for region, c := range e.cdns {
		viewerRate, edgeRate := e.reloadPlaylists(region, viewerCount, roundCount)
		e.t.Logf("%d viewers on %s: %.0f requests/s at the CDN, %.1f at the edges", viewerCount, c.provider, viewerRate, edgeRate)
		if edgeRate == 0 || edgeRate > 2*playlistCount {
			e.t.Errorf("the edges got %.1f requests/s for %d playlists", edgeRate, playlistCount)
		}
	}
}

func TestEdgeRequestsDoNotGrowWithViewers(t *testing.T) {
	if !*measuresLoad {
		t.Skip("needs -playlist-load and four idle cores; TestStockPlayersFollowSharedPlaylists checks 1,000 viewers")
	}
	e := startSharedEvent(t)
	e.expectBoundedEdgeRequests(1000, 10)
	e.expectBoundedEdgeRequests(20000, 10)
}
