//go:build browser

package signing

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"kiwara.example/steer/internal/admin/providercheck"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/runtime/pki"
)

// checkProvider returns the verdicts of steer check-provider in their order, and its details.
func (e *sharedEvent) checkProvider(provider, manifestPath string, timeout time.Duration) (verdicts, output string) {
	output, err := launchertest.RunCommand(e.cluster, fmt.Sprintf("check-provider %s %s --json --edge %s --timeout %v", provider, manifestPath, e.edgeURL, timeout))
	var results []providercheck.Result
	if json.Unmarshal([]byte(output), &results) != nil {
		return "", fmt.Sprint(err)
	}
	var words []string
	for _, result := range results {
		words = append(words, string(result.Verdict))
	}
	verdicts = strings.Join(words, ", ")
	if strings.Contains(verdicts, string(providercheck.Failed)) != (err != nil) {
		e.t.Errorf("the verdicts are %s, but the command's error is %v", verdicts, err)
	}
	return verdicts, output
}

func (e *sharedEvent) expectVerdicts(provider, manifestPath, expected, expectedDetail string) {
	e.t.Helper()
	if verdicts, output := e.checkProvider(provider, manifestPath, 0); !strings.HasPrefix(verdicts, expected) || !strings.Contains(output, expectedDetail) {
		e.t.Errorf("%s on %s: expected the verdicts %s and %q, but got %s", manifestPath, provider, expected, expectedDetail, output)
	}
}

// restartNginx replaces each occurrence of old in the printed configuration.
func (c *cdn) restartNginx(old, replacement string) {
	c.stop()
	c.writeNginxConfiguration()
	text, err := os.ReadFile(filepath.Join(c.directory, "nginx.conf"))
	require.NoError(c.t, err)
	c.writeFile("nginx.conf", strings.ReplaceAll(string(text), old, replacement))
	require.NoError(c.t, os.RemoveAll(filepath.Join(c.directory, "steer0")))
	c.startConfiguredNginx()
}

func TestProviderIsSetUpAndCheckedByCommands(t *testing.T) {
	t.Parallel()
	e := startSharedEvent(t, func(d *config.Deployment) {
		for index := range d.Pops {
			pop := &d.Pops[index]
			pop.BaseURL = strings.Replace(pop.BaseURL, pop.Provider+".localhost", "localhost", 1)
			pop.ProbeURL = pop.BaseURL + "sport/master.m3u8"
		}
	})
	nginx := e.cdns[0]
	for _, c := range e.cdns {
		if status, body := c.get("/sport/master.m3u8"); status != http.StatusOK || !strings.HasPrefix(body, "#EXTM3U") {
			t.Errorf("the probe_url of %s gives status %d and %.40q", c.provider, status, body)
		}
		c.expectRefusal("a file beside the probe_url", "/sport/stream.m3u8")
	}
	// A probe may have preceded its file, so the first sessions can be refused.
	for provider, manifestPath := range map[string]string{"alpha": "sport/stream.m3u8", "bravo": "sport/query.m3u8"} {
		launchertest.WaitUntil(t, provider+" lacks only its log and its meter", func() bool {
			verdicts, _ := e.checkProvider(provider, manifestPath, 0)
			return verdicts == "ok, ok, ok, wrong, wrong"
		})
	}
	e.expectVerdicts("alpha", "sport/stream.mpd", "ok, ok, ok", "the MPD")
	e.expectVerdicts("alpha", "sport/absent.m3u8", "wrong, not checked, not checked, not checked, not checked", "status 404")
	e.expectVerdicts("bravo", "sport/stream.m3u8", "wrong, ok, not checked", "@TOKEN@")

	agent := e.deployment.Nodes[len(e.deployment.Nodes)-1]
	e.startProcess(e.cluster.Binary, "pop-reporter", "--pop", "alpha-1", "--provider", "alpha", "--secrets", e.cluster.SecretsDirectory,
		"--agents", pki.BuildBaseURL(agent.PublicAddress), "--edges", strings.Join(e.edgeURLs, ","),
		"--access-log", filepath.Join(nginx.directory, "steer-alpha-1.jsonl"), "--meter-state", filepath.Join(nginx.directory, "meter.json"))
	launchertest.WaitUntil(t, "the reporter has sent a reading", func() bool { return strings.Contains(e.runCommand("status --json"), "metered_at") })
	if verdicts, output := e.checkProvider("alpha", "sport/stream.m3u8", launchertest.Timeout); verdicts != "ok, ok, ok, ok, ok" {
		t.Errorf("with the reporter, the results are %s", output)
	}

	nginx.restartNginx("$secure_link != 1", "$secure_link = 2")
	e.expectVerdicts("alpha", "sport/stream.m3u8", "ok, wrong, ok", "does not verify")
	nginx.restartNginx("$secure_link_expires/s/", "$secure_link_expires/x/")
	e.expectVerdicts("alpha", "sport/stream.m3u8", "not checked, wrong", "with a valid token")
	nginx.restartNginx("Bearer ", "Bearer x")
	e.expectVerdicts("alpha", "sport/stream.m3u8", "ok, ok, wrong", "from the standby")
	nginx.restartNginx("@edges;", "@packager;")
	e.expectVerdicts("alpha", "sport/stream.m3u8", "ok, ok, wrong", "from the packager")
	nginx.restartNginx(`"bytes":$bytes_sent`, `"bytes":1`)
	// The first readings may still add the bytes of the previous check.
	launchertest.WaitUntil(t, "the meter counts too little", func() bool {
		verdicts, output := e.checkProvider("alpha", "sport/stream.m3u8", 5*time.Second)
		return verdicts == "ok, ok, ok, ok, wrong" && strings.Contains(output, "cumulative_bytes rose by")
	})
	checkExampleBackend(e)
}

// checkExampleBackend ends with all edges dead.
func checkExampleBackend(e *sharedEvent) {
	t, backend := e.t, e.newCDN("")
	binary := filepath.Join(backend.directory, "backend")
	if output, err := exec.Command("go", "build", "-buildvcs=false", "-o", binary, "../../deploy/backend").CombinedOutput(); err != nil {
		t.Fatalf("build the backend: %v\n%s", err, output)
	}
	const fallbackInterval = 300 * time.Millisecond
	backend.startServer(binary, "--listen", backend.address, "--secrets", e.cluster.SecretsDirectory, "--edges", strings.Join(e.edgeURLs, ","),
		"--manifest", "sport/stream.m3u8", "--fallback-interval", fallbackInterval.String())
	expectManifest := func(isSteered bool) {
		t.Helper()
		if status, body := backend.get("/play"); status != http.StatusOK || !strings.HasPrefix(body, "#EXTM3U") || strings.Contains(body, "CONTENT-STEERING") != isSteered {
			t.Fatalf("status %d and %.300q, expected a playlist with isSteered = %v", status, body, isSteered)
		}
	}
	expectManifest(true)
	e.cluster.GetProcess("edge-1").Kill()
	for range 3 {
		expectManifest(true)
	}
	e.cluster.GetProcess("edge-2").Kill()
	startedAt := time.Now()
	for range 5 {
		expectManifest(false)
	}
	// One permit was waiting, and the next may have been due.
	if elapsed := time.Since(startedAt); elapsed < 3*fallbackInterval {
		t.Errorf("5 viewers started without an edge in %v, expected at most one in %v", elapsed, fallbackInterval)
	}
}
