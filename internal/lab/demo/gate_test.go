//go:build browser

package demo

import (
	"bufio"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/pki"
)

// grantLog has the grants that the edges have pushed, by session.
type grantLog struct {
	mutex  sync.Mutex
	grants map[string][]gate.Grant
	// delaysMs has each grant's time from the edge's decision to its arrival.
	delaysMs []int64
}

// recordGrants opens the push streams that the gates open.
func (h *harness) recordGrants() *grantLog {
	log := &grantLog{grants: map[string][]gate.Grant{}}
	for _, origin := range h.Origins {
		httpClient, err := pki.NewHTTPClient(h.Cluster.SecretsDirectory, h.findCredential(origin))
		require.NoError(h.t, err)
		token, err := pki.ReadToken(h.Cluster.SecretsDirectory, h.findCredential(origin))
		require.NoError(h.t, err)
		for _, edge := range h.ListNodes(config.RoleEdge) {
			response, err := httpClient.Get(pki.BuildBaseURL(edge.PublicAddress) + gate.PushPath + "?pop=" + origin.Name)
			require.NoError(h.t, err)
			h.t.Cleanup(func() { _ = response.Body.Close() })
			go log.readStream(bufio.NewScanner(response.Body), origin.Name, gate.NewKey(token))
		}
	}
	return log
}

func (l *grantLog) readStream(lines *bufio.Scanner, pop string, key gate.Key) {
	for lines.Scan() {
		if grant, err := gate.VerifyGrant(lines.Text(), pop, key); err == nil {
			l.mutex.Lock()
			l.grants[grant.Session] = append(l.grants[grant.Session], grant)
			l.delaysMs = append(l.delaysMs, time.Now().UnixMilli()-grant.IssuedAtMs)
			l.mutex.Unlock()
		}
	}
}

// listCeilings returns when the session of token first got the ceiling kbps after since, and its ceilings from then on.
func (l *grantLog) listCeilings(token string, kbps int, since time.Time) (issuedAt time.Time, ceilingsKbps []int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, grant := range l.grants[token[:16]] {
		if issuedAt.IsZero() && grant.IssuedAtMs >= since.UnixMilli() && grant.Steps[0].CeilingKbps == int64(kbps) {
			issuedAt = time.UnixMilli(grant.IssuedAtMs)
		}
		if !issuedAt.IsZero() {
			ceilingsKbps = append(ceilingsKbps, grant.Steps[0].CeilingKbps)
		}
	}
	return issuedAt, slices.Compact(ceilingsKbps)
}

// stockPlayer is a player without the module.
type stockPlayer struct {
	*harness
	name   string
	source interface {
		GetStatus() (browser.Status, error)
	}
}

func (p stockPlayer) readStatus() browser.Status {
	status, err := p.source.GetStatus()
	require.NoError(p.t, err)
	return status
}

func (p stockPlayer) readRequests(since time.Time) (requests []Request) {
	token := p.readStatus().Token
	for _, origin := range p.Origins {
		log, err := origin.ReadLog()
		require.NoError(p.t, err)
		requests = append(requests, slices.DeleteFunc(log, func(r Request) bool { return r.Token != token || r.GetTime().Before(since) })...)
	}
	slices.SortStableFunc(requests, func(a, b Request) int { return a.GetTime().Compare(b.GetTime()) })
	return requests
}

// waitForPictures waits until each player has decoded two more segments in the picture size of rung.
func (h *harness) waitForPictures(players []stockPlayer, rung int) {
	_, height := h.stream.GetSize(rung)
	var targetsMs []int64
	for _, p := range players {
		targetsMs = append(targetsMs, p.readStatus().PlayedMsByHeight[height]+2000*segmentSeconds)
	}
	deadline := time.Now().Add(phaseTimeout)
	for index, p := range players {
		for p.readStatus().PlayedMsByHeight[height] < targetsMs[index] && time.Now().Before(deadline) {
			time.Sleep(pollInterval)
		}
		if status := p.readStatus(); status.PlayedMsByHeight[height] < targetsMs[index] {
			h.t.Errorf("%s decodes no pictures of height %d: %v, %v", p.name, height, status, status.PlayedMsByHeight)
		}
	}
}

// isFailedRequest reports whether r was neither served nor aborted by the player within maxAbortSeconds. pop.conf logs
// the status 0 for a request that the gate refused or held, whatever its duration.
func isFailedRequest(r Request) bool {
	const maxAbortSeconds = 0.1
	isAborted := r.Status == clientClosedStatus && r.DurationSeconds <= maxAbortSeconds
	return !r.IsServed() && !isAborted
}

func TestOnlyAnImmediateAbortIsNoFailedRequest(t *testing.T) {
	for request, expected := range map[Request]bool{
		{Status: http.StatusOK}:                              false,
		{Status: clientClosedStatus, DurationSeconds: 0.011}: false,
		{Status: clientClosedStatus, DurationSeconds: 0.101}: true,
		{Status: 0, DurationSeconds: 0.011}:                  true,
		{Status: http.StatusNotFound}:                        true,
		{Status: http.StatusGatewayTimeout}:                  true,
	} {
		if actual := isFailedRequest(request); actual != expected {
			t.Errorf("isFailedRequest(%+v) = %t, expected %t", request, actual, expected)
		}
	}
}

func TestStockPlayersObeyTheGate(t *testing.T) {
	t.Parallel()
	t.Run("substitution", func(t *testing.T) { checkStockPlayers(t, Stream{}, 2) })
	t.Run("playlists and CMSD", func(t *testing.T) { checkStockPlayers(t, Stream{ForbidsSubstitution: true}, 3) })
}

// checkStockPlayers permits each player maxSegmentCount segments until it gets a new ceiling's rendition.
func checkStockPlayers(t *testing.T, stream Stream, maxSegmentCount int) {
	t.Parallel()
	// A process that is descheduled shows a few late frames.
	const maxLateMs = 500
	h := startServiceWithStream(t, []string{"r1"}, stream)
	grants := h.recordGrants()
	template := browser.Specification{Kind: "video.js", Region: "r1", WithoutModule: true}
	specifications := append(listModulePlayers(template), template)
	variations := map[string]string{"dash.js": "dash.js without CMSD", "shaka-hls": "Shaka without CMSD", "shaka-dash": "Shaka without CMSD"}
	if stream.ForbidsSubstitution {
		variations["dash.js"] = "dash.js with CMSD"
		variations["shaka-dash"] = "Shaka with CMSD"
	}
	for index := range specifications {
		specifications[index].Variation = variations[specifications[index].Kind]
	}
	h.startPlayers(specifications)
	var players []stockPlayer
	for index, specification := range h.specifications {
		players = append(players, stockPlayer{h, specification.Kind, h.players[index]})
	}
	for name := range nativeCommands {
		players = append(players, stockPlayer{h, name, h.join(httpapi.SessionRequest{Player: "passive"}).startNativePlayer(name)})
	}
	topRung := len(LadderKbps) - 1
	h.waitForPictures(players, topRung)
	var before []browser.Status
	for _, p := range players {
		before = append(before, p.readStatus())
	}
	checkCeiling := func(rung int, orderedAt time.Time) {
		h.waitForPictures(players, rung)
		for _, p := range players {
			issuedAt, ceilingsKbps := grants.listCeilings(p.readStatus().Token, LadderKbps[rung], orderedAt)
			var servedKbps []int
			for _, request := range p.readRequests(issuedAt) {
				if request.Kbps != 0 {
					servedKbps = append(servedKbps, request.Kbps)
				}
			}
			index := slices.Index(servedKbps, LadderKbps[rung])
			t.Logf("%-10s granted %v kbit/s %4.1f s after the order, and then got %v", p.name, ceilingsKbps, issuedAt.Sub(orderedAt).Seconds(), servedKbps)
			if issuedAt.IsZero() || index < 0 || index >= maxSegmentCount || slices.Max(servedKbps[index:]) > LadderKbps[rung] {
				t.Errorf("expected that %s obeys within %d segments", p.name, maxSegmentCount)
			}
		}
	}
	cutAt := time.Now()
	undo := h.addOverride(admin.OverrideRequest{Kind: "limit", CeilingKbps: uint32(LadderKbps[0])})
	checkCeiling(0, cutAt)
	raisedAt := time.Now()
	undo()
	checkCeiling(topRung, raisedAt)
	for index, p := range players {
		status := p.readStatus()
		failures := slices.DeleteFunc(p.readRequests(cutAt), func(r Request) bool { return !isFailedRequest(r) })
		if status.StalledMs-before[index].StalledMs > maxLateMs || status.StarvedMs > before[index].StarvedMs || len(status.FatalErrors)+len(failures) > 0 {
			t.Errorf("%s: %v (%d ms before the cut), and the failed requests %.300s", p.name, status, before[index].StalledMs, fmt.Sprint(failures))
		}
		t.Logf("%-10s %v", p.name, status)
	}
}

// TestGateServesClientsWithoutSteering runs past the end of the clients' tokens and first grants.
func TestGateServesClientsWithoutSteering(t *testing.T) {
	t.Parallel()
	const duration = 45 * time.Second
	h := startService(t, []string{"r1"})
	plain := h.join(httpapi.SessionRequest{LifetimeSeconds: 20})
	start := time.Now()
	greedy := h.join(httpapi.SessionRequest{LifetimeSeconds: 20, Player: "passive"})
	var greedyBytes atomic.Int64
	var group sync.WaitGroup
	for range 6 {
		group.Go(func() {
			for time.Since(start) < duration {
				_, byteCount := greedy.getTopSegment(greedy.Pathway)
				greedyBytes.Add(int64(byteCount))
			}
		})
	}
	h.packager.publishFile("segment-9-1.m4s", []byte("a rendition that the stream map does not have"))
	if status, _ := plain.get(plain.Pathway, "/live/segment-9-1.m4s"); status != http.StatusNotFound {
		t.Errorf("an unknown rendition got status %d, expected 404", status)
	}
	for _, origin := range h.Origins {
		if status, _ := plain.get(origin.Name, hlsPath); status != http.StatusOK {
			t.Errorf("status %d from %s, expected that every pathway serves the session", status, origin.Name)
		}
	}
	channel := &topology.New(h.Deployment).Channels[0]
	top := channel.Renditions[len(channel.Renditions)-1]
	for time.Since(start) < duration {
		time.Sleep(segmentSeconds * time.Second)
		status, byteCount := plain.getTopSegment(plain.Pathway)
		isTopRung := byteCount > 125*segmentSeconds*int(channel.Renditions[len(channel.Renditions)-2].BandwidthKbps)
		if status != http.StatusOK || time.Since(start) > duration && !isTopRung {
			t.Errorf("status %d and %d bytes after %v, expected the top rendition", status, byteCount, time.Since(start))
		}
	}
	group.Wait()
	grantedBits := int64(top.BucketKbps)*time.Since(start).Milliseconds() + int64(channel.Renditions[0].BucketKbps)*int64(player.GetBucketDepth(channel))
	share := float64(8*greedyBytes.Load()) / float64(grantedBits)
	t.Logf("the greedy client got %.3f of the top rung's grant", share)
	if share > 1 || share < 0.2 {
		t.Error("expected 0.2 to 1")
	}
}

// BenchmarkPushDelay measures the time from an edge's decision until a subscriber has verified the grant.
func BenchmarkPushDelay(b *testing.B) {
	h := startService(b, []string{"r1"})
	grants := h.recordGrants()
	for b.Loop() {
		h.join(httpapi.SessionRequest{})
		time.Sleep(107 * time.Millisecond)
	}
	grants.mutex.Lock()
	defer grants.mutex.Unlock()
	slices.Sort(grants.delaysMs)
	for _, percent := range []int{50, 99} {
		b.ReportMetric(float64(grants.delaysMs[len(grants.delaysMs)*percent/100]), fmt.Sprintf("p%d-ms", percent))
	}
}
