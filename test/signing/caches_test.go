//go:build browser

package signing

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge/httpapi/cdnlog"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/playlists"
)

func startServer(t *testing.T, handler http.HandlerFunc) (url string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// startCaches returns the nginx and the Varnish of the provider alpha.
func (s *service) startCaches() []*cdn {
	s.runCommand("init")
	caches := []*cdn{s.cdns[0], s.newCDN("alpha")}
	caches[0].startNginx()
	caches[1].startVarnish()
	return caches
}

func TestCachesFollowALiveOrigin(t *testing.T) {
	const content = "0123456789abcdefghij"
	var length, requestCount atomic.Int64
	s := newService(t, "24h", startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		if request.Header.Get("X-HTTP-Method-Override") != "" {
			t.Error("the origin got X-HTTP-Method-Override")
		}
		if strings.HasSuffix(request.URL.Path, ".m3u8") {
			writer.Header().Set("Cache-Control", "public")
		}
		http.ServeContent(writer, request, "", time.Time{}, strings.NewReader(content[:length.Load()]))
	}))
	for index, c := range s.startCaches() {
		prefix := s.buildPrefix(session, 0)
		expectRange := func(byteRange, expected string) {
			t.Helper()
			if _, body := c.sendRequest(http.MethodGet, prefix+"/sport/all.ts", "Range", "bytes="+byteRange, "X-HTTP-Method-Override", "DELETE"); body != expected {
				t.Errorf("cache %d: the range %s is %.40q, expected %q", index, byteRange, body, expected)
			}
		}
		length.Store(7)
		c.expectBody(prefix+"/sport/1.m3u8", content[:7])
		requestCount.Store(0)
		for range 5 {
			expectRange("0-", content[:7])
			expectRange("0-4", "01234")
		}
		if count := requestCount.Load(); count > 2 {
			t.Errorf("cache %d: the origin got %d requests for two ranges", index, count)
		}
		expectRange("5-9", "56")
		length.Store(15)
		expectRange("5-9", "56789")
		expectRange("10-14", "abcde")
		expectRange("12-", "cde")
		if status, _ := c.get("/" + strings.Repeat("x", 8200) + prefix + "/sport/all.ts"); status != http.StatusRequestURITooLong {
			t.Errorf("cache %d: a path that the log would cut got status %d, expected 414", index, status)
		}
		if index == 1 {
			launchertest.WaitUntil(t, "Varnish has logged each range with its token", func() bool {
				c.get(prefix + "/sport/1.m4s")
				return len(regexp.MustCompile(`(?m)^.*"GET http://\S+/s/\S+/all.ts .*" 206 `).FindAll(c.readVarnishLog(), -1)) == 14
			})
		}
		launchertest.WaitUntil(t, "the playlist has changed", func() bool {
			_, body := c.get(prefix + "/sport/1.m3u8")
			return body == content[:15]
		})
	}
}

const sharedHostDeployment = `
budget: {cap_dollars: 1000}
ladder_kbps: [300]
shared_playlists: {origin: "%s", stream_maps: [hls.json]}
providers: [{name: alpha, price_per_gb: 0.002, shared_playlists: true}]
regions: [{name: east}, {name: west}]
isps: [other]
device_classes: [{name: tv, max_kbps: 8000}]
pops:
  - {name: alpha-east, provider: alpha, region: east, base_url: "http://alpha.localhost:%s/", capacity_kbps: 1000000, headroom: 1000}
  - {name: alpha-west-with-a-name-that-exceeds-a-hash-bucket-of-nginx, provider: alpha, region: west, base_url: "http://alpha.localhost:%[2]s/", capacity_kbps: 1000000, headroom: 1000}
replica_count: 1
nodes:
  - {name: edge-1, role: edge, regions: [east, west]}
  - {name: ledger-1, role: ledger}
  - {name: controller-1, role: controller}
  - {name: aggregator-1, role: aggregator}
  - {name: agent-1, role: pop-agent, pops: [alpha-east, alpha-west-with-a-name-that-exceeds-a-hash-bucket-of-nginx]}
`

// startPlaylistOrigin echoes name and the path. It fails with the status that follows name in the path.
func startPlaylistOrigin(t *testing.T, name string) (url string) {
	return startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		if _, rest, found := strings.Cut(request.URL.Path, name); found {
			status, _ := strconv.Atoi(rest[:3])
			writer.WriteHeader(status)
		}
		fmt.Fprint(writer, name, " ", request.URL.Path, request.FormValue("_HLS_msn"))
	})
}

func TestSharedHostGetsEachRegionsPlaylistsFromTheFirstOriginThatAnswers(t *testing.T) {
	s := newEmptyService(t, startPlaylistOrigin(t, "packager"))
	s.cdns = []*cdn{s.newCDN("alpha")}
	s.setDeployment(fmt.Sprintf(sharedHostDeployment, s.originURL, s.cdns[0].getPort()))
	s.cdnFlags = "--edges " + startPlaylistOrigin(t, "edge") + " --standby " + startPlaylistOrigin(t, "standby")
	const token = "/s/0123456789abcdefState"
	for index, c := range s.startCaches() {
		c.expectBody(token+".g0-0-0-0/1.m3u8", "edge /v1/playlists/alpha-east/g0-0-0-0/1.m3u8")
		c.expectBody(token+".g1-1-0-0/1.m3u8", "edge /v1/playlists/alpha-west-with-a-name-that-exceeds-a-hash-bucket-of-nginx/g1-1-0-0/1.m3u8")
		c.expectBody(token+".g1-1-0-0/edge503.m3u8", "standby /v1/playlists/alpha-west-with-a-name-that-exceeds-a-hash-bucket-of-nginx/g1-1-0-0/edge503.m3u8")
		c.expectBody(token+".g1-1-0-0/edge503standby502.m3u8?_HLS_msn=7", "packager /edge503standby502.m3u87")
		if status, _ := c.get(fmt.Sprintf("%s.g1-1-0-0/edge503standby%d.m3u8", token, playlists.RetryStatus)); status != playlists.RetryStatus {
			t.Errorf("cache %d: status %d, expected the standby's %d", index, status, playlists.RetryStatus)
		}
	}
	log, err := os.ReadFile(filepath.Join(s.cdns[0].directory, "steer-alpha-east.jsonl"))
	require.NoError(t, err)
	format, _ := s.deployment.FindLogFormat(config.DefaultLogFormatName)
	var request cdnlog.Request
	require.NoError(t, cdnlog.NewParser(format).ParseLine(bytes.Split(log, []byte("\n"))[1], &request))
	if expected := "alpha.localhost:" + s.cdns[0].getPort(); string(request.Host) != expected || len(request.Pop) > 0 {
		t.Errorf("an edge reads the host %q and the PoP %q from the log, expected only the host %s", request.Host, request.Pop, expected)
	}
	function := s.newCDN("alpha")
	function.startCloudFrontFunction()
	function.expectBody(token+".g1-1-0-0/1.m3u8", "/root/v1/playlists/alpha-west-with-a-name-that-exceeds-a-hash-bucket-of-nginx/g1-1-0-0/1.m3u8")
}
