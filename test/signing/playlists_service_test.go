//go:build browser

package signing

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	// sharedDeployment has a region behind nginx, and one behind Varnish.
	sharedDeployment = `
budget: {cap_dollars: 1000}
channels: [{name: sport, ladder_kbps: [100, 200, 400], encoding: {audio_kbps: 48, peak_ratio: 1.3}}]
shared_playlists: {origin: "%s", stream_maps: [hls.json, query.json, dash.json]}
providers:
  - {name: alpha, price_per_gb: 0.002, shared_playlists: true, signing: {scheme: secure-link, directory: /@CHANNEL@/}}
  - {name: bravo, price_per_gb: 0.002, shared_playlists: true, signing: {scheme: secure-link, directory: /@CHANNEL@/}}
regions: [{name: nginx}, {name: varnish}]
isps: [other]
device_classes: [{name: tv, max_kbps: 8000}]
pops:
  - {name: alpha-1, provider: alpha, region: nginx, base_url: "http://alpha.localhost:%s/", capacity_kbps: 1000000000, headroom: 100000}
  - {name: bravo-1, provider: bravo, region: varnish, base_url: "http://bravo.localhost:%s/", capacity_kbps: 1000000000, headroom: 100000}
nodes:
  - {name: edge-1, role: edge, regions: [nginx, varnish]}
  - {name: edge-2, role: edge, regions: [nginx, varnish]}
  - {name: ledger-1, role: ledger}
  - {name: controller-1, role: controller}
  - {name: controller-2, role: controller}
  - {name: controller-3, role: controller}
  - {name: aggregator-1, role: aggregator}
  - {name: agent-1, role: pop-agent, pops: [alpha-1, bravo-1]}
`
	sourceArguments = "-loglevel error -re -f lavfi -i testsrc=size=256x144:rate=10 -re -f lavfi -i sine "
	// ladderArguments encode the rungs as the streams 0 to 2, and the audio as the stream 3.
	ladderArguments = " -map 0 -map 0 -map 0 -map 1 -c:v libx264 -preset ultrafast -threads 1 -pix_fmt yuv420p -g 20 -sc_threshold 0 " +
		"-x264-params repeat-headers=1 -s:v:0 128x72 -b:v:0 100k -s:v:1 192x108 -b:v:1 200k -b:v:2 400k -c:a aac -b:a 32k "
	// In these, a bar is a space within an argument. The DASH muxer's own HLS playlists would list the top rung one segment late.
	dashArguments = "-f dash -seg_duration 2 -window_size 15 -extra_window_size 30 -use_template 1 -use_timeline 1 " +
		"-adaptation_sets id=0,streams=v|id=1,streams=a ROOT/sport/packager.mpd"
	hlsArguments = "-f hls -hls_time 2 -hls_list_size 15 -hls_segment_type fmp4 -hls_flags program_date_time+temp_file -master_pl_name master.m3u8 " +
		"-var_stream_map v:0,agroup:a|v:1,agroup:a|v:2,agroup:a|a:0,agroup:a,default:yes -hls_segment_filename ROOT/sport/hls-stream%v-%d.m4s ROOT/sport/media_%v.m3u8"
	topRung = 2
)

// sharedEvent is an event on two CDNs with shared playlists.
type sharedEvent struct {
	*event
	edgeURLs    []string
	standbyURL  string
	stopStandby func()
}

// startSharedEvent applies edits to the deployment before anything reads it.
func startSharedEvent(t *testing.T, edits ...func(*config.Deployment)) *sharedEvent {
	root := t.TempDir()
	origin := httptest.NewServer(http.FileServer(http.Dir(root)))
	t.Cleanup(origin.Close)
	e := &sharedEvent{event: &event{service: newEmptyService(t, origin.URL), root: root}}
	require.NoError(t, os.Mkdir(filepath.Join(root, "sport"), 0o755))
	arguments := strings.Fields(sourceArguments + ladderArguments + dashArguments + ladderArguments + hlsArguments)
	for index, argument := range arguments {
		arguments[index] = strings.NewReplacer("|", " ", "ROOT", root).Replace(argument)
	}
	e.startProcess("ffmpeg", arguments...)
	e.cdns = []*cdn{e.newCDN("alpha"), e.newCDN("bravo")}
	e.setDeployment(fmt.Sprintf(sharedDeployment, origin.URL, e.cdns[0].getPort(), e.cdns[1].getPort()))
	for _, edit := range edits {
		edit(e.deployment)
	}
	e.cluster = launchertest.StartCluster(t, e.cluster.Options, e.deployment)
	e.runCommand("init")
	for _, node := range e.deployment.Nodes {
		if node.Role == config.RoleEdge {
			e.edgeURLs = append(e.edgeURLs, pki.BuildBaseURL(node.PublicAddress))
		}
	}
	e.edgeURL = e.edgeURLs[0]
	var err error
	e.backend, err = pki.NewHTTPClient(e.cluster.SecretsDirectory, pki.Backend)
	require.NoError(t, err)

	standby, edges := e.newCDN(""), strings.Join(e.edgeURLs, ",")
	standby.startServer(e.cluster.Binary, "playlist-standby", "--deployment", e.cluster.GetDeploymentPath(), "--secrets", e.cluster.SecretsDirectory,
		"--edges", edges, "--listen", standby.address, "--state", filepath.Join(standby.directory, "decisions"))
	e.standbyURL, e.stopStandby = "http://"+standby.address, standby.stop
	e.cdnFlags = "--edges " + edges + " --standby " + e.standbyURL
	e.cdns[0].startNginx()
	e.cdns[1].startVarnish()
	e.publishManifests()
	return e
}

func (e *sharedEvent) publishManifests() {
	e.waitForFile("sport/hls-stream2-2.m4s")
	buildArguments := func(own string) string {
		return fmt.Sprintf("manifest --deployment %s --root %s --steering-url %s ", e.cluster.GetDeploymentPath(), e.root, e.edgeURL) + fmt.Sprintf(own, e.root)
	}
	e.runCommand("%s", buildArguments("sport/master.m3u8 sport/stream.m3u8 --region nginx --stream-map %s/hls.json"))
	e.runCommand("%s", buildArguments("sport/master.m3u8 sport/query.m3u8 --region varnish --token-from-query --stream-map %s/query.json"))
	e.startProcess(e.cluster.Binary, strings.Fields(buildArguments("sport/packager.mpd sport/stream.mpd --region nginx --substitute --watch --stream-map %s/dash.json"))...)
	e.waitForFile("sport/plain-stream.mpd")
}

func (e *event) waitForFile(path string) {
	launchertest.WaitUntil(e.t, path+" exists", func() bool {
		_, err := os.Stat(filepath.Join(e.root, path))
		return err == nil
	})
}

// handleSharedPlayback gives a player behind Varnish, which replaces no text, the manifests without placeholders.
func (e *sharedEvent) handleSharedPlayback(writer http.ResponseWriter, request *http.Request) {
	session, err := e.createSession(httpapi.SessionRequest{Region: request.FormValue("region")})
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	directory := session.BaseURL + "s/" + session.Token + "/sport/"
	playlist, mpd := "stream.m3u8", "stream.mpd"
	if request.FormValue("region") == "varnish" {
		playlist, mpd = "query.m3u8?token="+session.Token, "plain-stream.mpd"
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{"token": session.Token, "edge_url": e.edgeURL, "hls_url": directory + playlist, "dash_url": directory + mpd})
}

// createPassiveSession returns the token of a new session in the region of that name.
func (e *sharedEvent) createPassiveSession(region string) (token string) {
	launchertest.WaitUntil(e.t, "a session is admitted", func() bool {
		session, err := e.createSession(httpapi.SessionRequest{Region: region, Player: "passive"})
		token = session.Token
		return err == nil
	})
	return token
}

// videoRequest is a player's request for a segment of a rung.
type videoRequest struct {
	startedAt time.Time
	rung      int
}

var videoSegmentPattern = regexp.MustCompile(`-stream([0-2])-\d+\.m4s`)

func appendVideoRequest(requests []videoRequest, startedAt time.Time, text string) []videoRequest {
	if match := videoSegmentPattern.FindStringSubmatch(text); match != nil {
		return append(requests, videoRequest{startedAt, int(match[1][0] - '0')})
	}
	return requests
}

// viewer is a player in a browser, or ffmpeg.
type viewer struct {
	name         string
	listRequests func() []videoRequest
}

// startViewers starts each player behind each CDN.
func (e *sharedEvent) startViewers() (viewers []viewer) {
	var specifications []browser.Specification
	for index, region := range []string{"nginx", "varnish"} {
		viewers = append(viewers, viewer{"ffmpeg behind " + region, e.startFFmpeg(e.cdns[index], e.createPassiveSession(region))})
		for _, kind := range append([]string{"video.js"}, browser.ModuleKinds...) {
			player := len(specifications)
			specifications = append(specifications, browser.Specification{Kind: kind, Region: region, WithoutModule: true})
			viewers = append(viewers, viewer{kind + " behind " + region, func() (requests []videoRequest) {
				for _, fetch := range e.listFetches(player, time.Time{}) {
					requests = appendVideoRequest(requests, fetch.GetStartTime(), fetch.File)
				}
				return requests
			}})
		}
	}
	e.startPlayers(e.handleSharedPlayback, specifications)
	return viewers
}

// startFFmpeg decodes the top variant, and exits at any error.
func (e *sharedEvent) startFFmpeg(c *cdn, token string) (listRequests func() []videoRequest) {
	command := exec.CommandContext(e.t.Context(), "ffmpeg", "-nostats", "-nostdin", "-xerror", "-i", "http://"+c.address+"/s/"+token+"/sport/plain-stream.m3u8",
		"-map", fmt.Sprint("0:v:", topRung), "-f", "null", "-")
	log, err := command.StderrPipe()
	require.NoError(e.t, err)
	require.NoError(e.t, command.Start())
	e.t.Cleanup(func() { _ = command.Wait() })
	var mutex sync.Mutex
	var requests []videoRequest
	go func() {
		for lines := bufio.NewScanner(log); lines.Scan(); {
			mutex.Lock()
			requests = appendVideoRequest(requests, time.Now(), lines.Text())
			mutex.Unlock()
		}
	}()
	return func() []videoRequest {
		mutex.Lock()
		defer mutex.Unlock()
		return requests
	}
}

// download returns the status 0 if there is no response.
func download(client *http.Client, url string) (status int, body string) {
	response, err := client.Get(url)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, ""
	}
	return response.StatusCode, string(content)
}
