//go:build browser

package signing

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"kiwara.example/steer/deploy/nginx"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/lab/browser"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

const (
	webDirectory = "../../web"
	// tokenFromQuery, as a player's region, selects the playlist of steer manifest --token-from-query.
	tokenFromQuery = "token-from-query"

	encoderArguments = "-loglevel error -re -f lavfi -i testsrc=size=160x96:rate=10 -re -f lavfi -i sine -c:v libx264 -preset ultrafast -threads 1 " +
		"-pix_fmt yuv420p -g 20 -sc_threshold 0 -b:v 200k -c:a aac -b:a 32k -f dash -seg_duration 2 -window_size 15 -extra_window_size 30 " +
		"-use_template 1 -use_timeline 0 -hls_playlist 1"
)

// event is a running service with a live stream and its viewers.
type event struct {
	*service
	root, edgeURL  string
	backend        *http.Client
	specifications []browser.Specification
	players        []*browser.Player
}

func startEvent(t *testing.T, lifetime string) *event {
	root := t.TempDir()
	origin := httptest.NewServer(http.FileServer(http.Dir(root)))
	t.Cleanup(origin.Close)
	e := &event{service: newService(t, lifetime, origin.URL), root: root}
	require.NoError(t, os.Mkdir(filepath.Join(root, "sport"), 0o755))
	e.startProcess("ffmpeg", append(strings.Fields(encoderArguments), filepath.Join(root, "sport/packager.mpd"))...)
	e.startClusterAndEnableSigning()
	e.edgeURL = pki.BuildBaseURL(e.deployment.Nodes[3].PublicAddress)
	var err error
	e.backend, err = pki.NewHTTPClient(e.cluster.SecretsDirectory, pki.Backend)
	require.NoError(t, err)
	for _, c := range e.cdns {
		c.startNginx()
	}
	// The stream is then longer than the players' latency.
	e.waitForFile("sport/chunk-stream0-00007.m4s")
	var streamMaps []string
	for index, arguments := range []string{"master.m3u8 sport/stream.m3u8", "master.m3u8 sport/query.m3u8 --token-from-query", "packager.mpd sport/stream.mpd"} {
		streamMaps = append(streamMaps, fmt.Sprintf("%s/%d.json", e.gated.directory, index))
		e.runCommand("manifest sport/%s --root %s --steering-url %s --stream-map %s", arguments, root, e.edgeURL, streamMaps[index])
	}
	e.startGatedPop(streamMaps)
	return e
}

// startClusterAndEnableSigning applies the signing settings to a running cluster, before its edge has the keys.
func (e *event) startClusterAndEnableSigning() {
	unsigned := *e.deployment
	unsigned.Providers = slices.Clone(unsigned.Providers)
	for index := range unsigned.Providers {
		unsigned.Providers[index].Signing = config.Signing{}
	}
	e.cluster = launchertest.StartCluster(e.t, e.cluster.Options, &unsigned)
	require.NoError(e.t, e.cluster.SetDeployment(e.deployment))
	e.runCommand("settings apply --reason test")
	launchertest.WaitUntil(e.t, "the status names the missing key", func() bool {
		status, _ := launchertest.RunCommand(e.cluster, "status")
		return strings.Contains(status, "signing/alpha/active")
	})
	e.runCommand("init")
}

// startGatedPop runs deploy/nginx/pop.conf without TLS, and its gate.
func (e *event) startGatedPop(streamMaps []string) {
	gate, media := e.newCDN("echo"), e.newCDN("echo")
	replacer := strings.NewReplacer("443 ssl", e.gated.address, "127.0.0.1:7351", gate.address, "7352", media.getPort(), "/srv/media", e.root, "alpha-north", "echo-north")
	e.gated.writeHTTPBlock(regexp.MustCompile(`(?m)^ *ssl_.*$`).ReplaceAllString(replacer.Replace(nginx.PopConfiguration), ""))
	e.gated.startConfiguredNginx()
	gate.startServer(e.cluster.Binary, "gate", "--pop", "echo-north", "--provider", "echo", "--secrets", e.cluster.SecretsDirectory, "--listen", gate.address,
		"--edges", e.deployment.Nodes[3].PublicAddress, "--agents", e.deployment.Nodes[4].PublicAddress, "--media-url", "http://"+media.address,
		"--state", gate.directory+"/gate.jsonl", "--stream-map", strings.Join(streamMaps, ","))
}

func (e *event) createSession(request httpapi.SessionRequest) (session httpapi.SessionResponse, err error) {
	request.Channel = "sport"
	body, _ := json.Marshal(request)
	response, err := e.backend.Post(e.edgeURL+httpapi.SessionsPath, "application/json", bytes.NewReader(body))
	if err != nil {
		return session, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusCreated {
		return session, fmt.Errorf("the session API answered %s", response.Status)
	}
	return session, json.NewDecoder(response.Body).Decode(&session)
}

// handlePlayback is the backend of docs/integration.md, which knows nothing of signing.
func (e *event) handlePlayback(writer http.ResponseWriter, request *http.Request) {
	session, err := e.createSession(httpapi.SessionRequest{Player: request.FormValue("player")})
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadGateway)
		return
	}
	directory := session.BaseURL + "s/" + session.Token + "/sport/"
	playlist := "stream.m3u8"
	if request.FormValue("region") == tokenFromQuery {
		playlist = "query.m3u8?token=" + session.Token
	}
	_ = json.NewEncoder(writer).Encode(map[string]any{
		"token": session.Token, "ceiling_kbps": session.CeilingKbps, "edge_url": e.edgeURL, "hls_url": directory + playlist, "dash_url": directory + "stream.mpd",
	})
}

func (e *event) startPlayers(handlePlayback http.HandlerFunc, specifications []browser.Specification) {
	mux := http.NewServeMux()
	mux.Handle("GET /node_modules/", http.FileServer(http.Dir(webDirectory)))
	mux.HandleFunc("POST /playback", handlePlayback)
	site := httptest.NewServer(browser.AddPlayerPage(mux, webDirectory))
	e.t.Cleanup(site.Close)
	console, err := os.Create(filepath.Join(e.t.ArtifactDir(), "console.log"))
	require.NoError(e.t, err)
	e.t.Cleanup(func() { _ = console.Close() })
	chromium, err := browser.Start(console)
	require.NoError(e.t, err)
	e.t.Cleanup(chromium.Close)
	e.specifications = specifications
	for _, specification := range specifications {
		player, err := chromium.StartPlayer(site.URL, specification)
		require.NoError(e.t, err)
		e.players = append(e.players, player)
	}
	e.t.Cleanup(func() { require.NoError(e.t, browser.SaveFetches(e.t.ArtifactDir(), e.players)) })
}

func (e *event) getStatus(player int) browser.Status {
	status, err := e.players[player].GetStatus()
	require.NoError(e.t, err)
	return status
}

// listFetches returns the requests that player has started after since, as its browser saw them.
func (e *event) listFetches(player int, since time.Time) []browser.Fetch {
	fetches, err := e.players[player].ListFetches()
	require.NoError(e.t, err)
	return slices.DeleteFunc(fetches, func(fetch browser.Fetch) bool { return fetch.GetStartTime().Before(since) })
}

// waitForPlayback waits until each of players has got two more video segments from provider, and has played for 2 s more.
func (e *event) waitForPlayback(provider string, players ...int) {
	e.t.Helper()
	start := time.Now()
	playedMs := map[int]int64{}
	for _, player := range players {
		playedMs[player] = e.getStatus(player).PlayedMs
	}
	for _, player := range players {
		launchertest.WaitUntil(e.t, fmt.Sprintf("player %d, %v, plays from %s", player, e.specifications[player], provider), func() bool {
			time.Sleep(100 * time.Millisecond)
			segments := slices.DeleteFunc(e.listFetches(player, start), func(fetch browser.Fetch) bool {
				return fetch.Host != provider+".localhost" || fetch.Status != http.StatusOK || !strings.HasPrefix(fetch.File, "chunk-stream0")
			})
			return len(segments) >= 2 && e.getStatus(player).PlayedMs >= playedMs[player]+2000
		})
	}
	e.t.Logf("%.1f s until each player has two segments from %s", time.Since(start).Seconds(), provider)
}

func (e *event) isRefused(player int) bool {
	return slices.ContainsFunc(e.listFetches(player, time.Time{}), func(fetch browser.Fetch) bool { return fetch.Status == http.StatusForbidden })
}

func (e *event) expectNoRefusal(players ...int) {
	for _, player := range players {
		status := e.getStatus(player)
		e.t.Logf("%v: %s", e.specifications[player], status)
		if e.isRefused(player) || len(status.FatalErrors) > 0 {
			e.t.Errorf("player %d, %v, got a 403 or failed: %s", player, e.specifications[player], status)
		}
	}
}

func (e *event) listOverrides() (identifiers []string) {
	var overrides []struct{ ID json.RawMessage }
	require.NoError(e.t, json.Unmarshal([]byte(e.runCommand("overrides --json")), &overrides))
	for _, override := range overrides {
		identifiers = append(identifiers, string(bytes.Trim(override.ID, `"`)))
	}
	return identifiers
}

// selectProviders replaces the pin of all viewers.
func (e *event) selectProviders(names ...string) {
	for _, identifier := range e.listOverrides() {
		e.runCommand("undo %s --reason test", identifier)
	}
	e.runCommand("pin */*/* %s-north --reason test --for 1h", strings.Join(names, "-north "))
}

// rotateKeys performs step for each provider, and reloads its nginx.
func (e *event) rotateKeys(step pki.RotationStep) {
	for _, c := range e.cdns {
		e.runCommand("rotate signing-%s %s", c.provider, step)
		c.writeNginxConfiguration()
		text, err := os.ReadFile(filepath.Join(c.directory, "nginx.pid"))
		require.NoError(e.t, err)
		processID, err := strconv.Atoi(strings.TrimSpace(string(text)))
		require.NoError(e.t, err)
		require.NoError(e.t, syscall.Kill(processID, syscall.SIGHUP))
	}
	time.Sleep(pki.ReloadInterval + time.Second)
}

func listPlayers(withoutModule bool) (specifications []browser.Specification) {
	for _, kind := range browser.ModuleKinds {
		specifications = append(specifications, browser.Specification{Kind: kind, WithoutModule: withoutModule})
	}
	return specifications
}

func listIndices(count int) (indices []int) {
	for index := range count {
		indices = append(indices, index)
	}
	return indices
}

func TestPlayersFailOverBetweenSchemes(t *testing.T) {
	t.Parallel()
	e := startEvent(t, "24h")
	e.selectProviders("echo")
	e.startPlayers(e.handlePlayback, slices.Concat(listPlayers(true), listPlayers(false), []browser.Specification{
		{Kind: "video.js", WithoutModule: true}, {Kind: "hls.js", WithoutModule: true, Region: tokenFromQuery},
	}))
	all := listIndices(len(e.players))
	e.waitForPlayback("echo", all...)
	e.selectProviders("alpha")
	e.waitForPlayback("alpha", all...)

	t.Log("their PoP dies, while the viewers' keys are the previous ones")
	e.rotateKeys(pki.StepAdd)
	e.rotateKeys(pki.StepActivate)
	e.selectProviders("alpha", "bravo")
	// The next steering reply lists the fallback.
	time.Sleep(4 * time.Second)
	e.cdns[0].stop()
	e.waitForPlayback("bravo", all...)
	for _, provider := range providers[2:] {
		e.selectProviders(provider)
		e.waitForPlayback(provider, all...)
	}
	e.expectNoRefusal(all...)

	t.Log("ffmpeg, which cannot fail over, plays from each PoP with one session's token, and from Varnish")
	varnish := e.cdns[0]
	varnish.startVarnish()
	session, err := e.createSession(httpapi.SessionRequest{Player: "passive"})
	require.NoError(t, err)
	for _, c := range e.cdns {
		url := "http://" + c.address + "/s/" + session.Token + "/sport/master.m3u8"
		if output, err := exec.CommandContext(t.Context(), "ffmpeg", "-loglevel", "error", "-xerror", "-i", url, "-t", "3", "-f", "null", "-").CombinedOutput(); err != nil {
			t.Errorf("ffmpeg on %s: %v: %.500s", c.provider, err, output)
		}
		log, err := os.ReadFile(filepath.Join(c.directory, "steer-"+c.provider+"-north.jsonl"))
		require.NoError(t, err)
		e.checkLog(c, "steer", log, `"status":403`, `"token":""`)
	}
	e.checkLog(varnish, "nginx&pop=alpha-north", varnish.readVarnishLog(), `" 403 `, `/ HTTP`)
	e.checkKeysStaySecret()
}

// checkLog expects that the log of c has no 403, and that an edge takes each line of a session. A line of a 403 contains refusal, and one
// without a session contains missingToken.
func (e *event) checkLog(c *cdn, format string, log []byte, refusal, missingToken string) {
	log = log[:bytes.LastIndexByte(log, '\n')+1]
	if bytes.Contains(log, []byte(refusal)) {
		e.t.Errorf("the log of %s has a 403", c.provider)
	}
	client, err := pki.NewHTTPClient(e.cluster.SecretsDirectory, pki.NewProviderCredential(c.provider))
	require.NoError(e.t, err)
	response, err := client.Post(e.edgeURL+httpapi.CDNLogsPath+"?format="+format, "text/plain", bytes.NewReader(log))
	require.NoError(e.t, err)
	defer response.Body.Close()
	var result struct{ Invalid int }
	require.NoError(e.t, json.NewDecoder(response.Body).Decode(&result))
	if expected := bytes.Count(log, []byte(missingToken)); response.StatusCode != http.StatusOK || result.Invalid != expected {
		e.t.Errorf("the log of %s got %s with %d invalid lines, expected 200 and the %d without a token", c.provider, response.Status, result.Invalid, expected)
	}
}

// checkKeysStaySecret searches the settings, the nodes' disks and their logs for each key.
func (e *event) checkKeysStaySecret() {
	texts := e.runCommand("settings show")
	require.NoError(e.t, filepath.WalkDir(e.cluster.Directory, func(path string, entry fs.DirEntry, _ error) error {
		if path == e.cluster.SecretsDirectory {
			return filepath.SkipDir
		}
		if entry != nil && entry.Type().IsRegular() {
			content, _ := os.ReadFile(path)
			texts += string(content)
		}
		return nil
	}))
	paths, _ := filepath.Glob(filepath.Join(e.cluster.SecretsDirectory, "signing/*/*.key"))
	if len(paths) != 2*len(providers) || !strings.Contains(texts, "secure-link") {
		e.t.Fatalf("found %d keys, expected two for each provider, and settings that name their schemes", len(paths))
	}
	for _, path := range paths {
		key, err := os.ReadFile(path)
		require.NoError(e.t, err)
		lines := strings.Fields(string(key))
		if strings.Contains(texts, lines[len(lines)/2]) {
			e.t.Errorf("the content of %s is in the settings, or in a node's files", path)
		}
	}
}

func TestModuleOutlastsItsSignaturesAndTheirKeys(t *testing.T) {
	t.Parallel()
	const lifetime = 20 * time.Second
	e := startEvent(t, lifetime.String())
	e.selectProviders("cobalt")
	e.startPlayers(e.handlePlayback, append(listPlayers(false), browser.Specification{Kind: "hls.js", WithoutModule: true}))
	modules, stockPlayer := listIndices(len(browser.ModuleKinds)), len(browser.ModuleKinds)
	e.waitForPlayback("cobalt", modules...)
	e.rotateKeys(pki.StepAdd)
	e.rotateKeys(pki.StepActivate)
	time.Sleep(lifetime)
	e.rotateKeys(pki.StepRetire)
	e.waitForPlayback("cobalt", modules...)
	e.selectProviders("alpha")
	e.waitForPlayback("alpha", modules...)
	e.expectNoRefusal(modules...)
	if !e.isRefused(stockPlayer) {
		t.Error("a stock player got no 403 after its signatures expired")
	}
}
