//go:build browser

package signing

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/demo"
	"kiwara.example/steer/internal/lab/launcher"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

const deploymentTemplate = `
budget: {cap_dollars: 1000, media_url_lifetime: %s}
channels:
  - {name: sport, ladder_kbps: [300]}
  - {name: film, ladder_kbps: [300]}
providers:
  - {name: alpha, price_per_gb: 0.002, signing: {scheme: secure-link, directory: /@CHANNEL@/}}
  - {name: bravo, price_per_gb: 0.002, signing: {scheme: akamai, directory: /@CHANNEL@/}}
  - {name: cobalt, price_per_gb: 0.002, signing: {scheme: cloudfront, directory: /@CHANNEL@/}}
  - {name: delta, price_per_gb: 0.002, signing: {scheme: cat, directory: /@CHANNEL@/}}
  - {name: echo, price_per_gb: 0.002, gate: self-run}
regions: [{name: north}]
isps: [other]
device_classes: [{name: tv, max_kbps: 8000}]
replica_count: 1
nodes:
  - {name: ledger-1, role: ledger}
  - {name: controller-1, role: controller}
  - {name: aggregator-1, role: aggregator}
  - {name: edge-1, role: edge, regions: [north]}
  - {name: agent-1, role: pop-agent, pops: [alpha-north, bravo-north, cobalt-north, delta-north, echo-north]}
pops:
`

var providers = []string{"alpha", "bravo", "cobalt", "delta"}

// service is a deployment with one PoP for each scheme, and one with the gate. Its nodes run only after startCluster.
type service struct {
	t          *testing.T
	deployment *config.Deployment
	cluster    *launcher.Cluster
	ports      launcher.Ports
	originURL  string
	// cdnFlags are further flags of steer cdn-config.
	cdnFlags string
	// cdns has those of providers, and gated that of the provider with the gate.
	cdns  []*cdn
	gated *cdn
}

// cdn is one provider's nginx or Varnish.
type cdn struct {
	*service
	provider, address, directory string
	stop                         func()
}

func newService(t *testing.T, lifetime, originURL string) *service {
	s := newEmptyService(t, originURL)
	text := fmt.Sprintf(deploymentTemplate, lifetime)
	for _, provider := range providers {
		s.cdns = append(s.cdns, s.newCDN(provider))
	}
	s.gated = s.newCDN("echo")
	for _, c := range append(slices.Clip(s.cdns), s.gated) {
		text += fmt.Sprintf("  - {name: %s-north, provider: %[1]s, region: north, base_url: \"http://%[1]s.localhost:%s/\", capacity_kbps: 1000000, headroom: 1000}\n",
			c.provider, c.getPort())
	}
	s.setDeployment(text)
	return s
}

// newEmptyService returns a service without a deployment.
func newEmptyService(t *testing.T, originURL string) *service {
	s := &service{t: t, originURL: originURL}
	t.Cleanup(s.ports.Close)
	s.cluster = launcher.NewCluster(launcher.Options{Binary: launchertest.BuildBinary(t), Directory: t.TempDir()})
	return s
}

func (s *service) setDeployment(text string) {
	var err error
	s.deployment, err = config.Parse("deployment.yaml", []byte(text))
	require.NoError(s.t, err)
	for index := range s.deployment.Nodes {
		require.NoError(s.t, launcher.AssignAddresses(&s.deployment.Nodes[index], s.ports.Reserve))
	}
	require.NoError(s.t, s.cluster.SetDeployment(s.deployment))
}

func (s *service) newCDN(provider string) *cdn {
	address, err := s.ports.Reserve()
	require.NoError(s.t, err)
	return &cdn{service: s, provider: provider, address: address, directory: s.t.TempDir()}
}

func (s *service) runCommand(format string, arguments ...any) string {
	s.t.Helper()
	output, err := launchertest.RunCommand(s.cluster, fmt.Sprintf(format, arguments...))
	require.NoError(s.t, err)
	return output
}

func (s *service) startProcess(program string, arguments ...string) (stop func()) {
	logPath := filepath.Join(s.t.TempDir(), "output.log")
	process, err := demo.StartProcess(logPath, program, arguments...)
	require.NoError(s.t, err)
	stop = sync.OnceFunc(process.Stop)
	s.t.Cleanup(func() {
		stop()
		if content, _ := os.ReadFile(logPath); s.t.Failed() && len(content) > 0 {
			s.t.Logf("%s:\n%.2000s", program, content)
		}
	})
	return stop
}

func (c *cdn) getPort() string {
	_, port, _ := net.SplitHostPort(c.address)
	return port
}

func (c *cdn) writeFile(name, content string) (path string) {
	path = filepath.Join(c.directory, name)
	require.NoError(c.t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// writeNginxConfiguration changes only the listening interface and the directories of the command's output.
func (c *cdn) writeNginxConfiguration() {
	output := c.runCommand("cdn-config %s nginx --origin %s %s", c.provider, c.originURL, c.cdnFlags)
	if strings.Contains(output, "js_import") {
		c.writeFile(c.provider+".js", c.runCommand("cdn-config %s nginx-script", c.provider))
	}
	c.writeHTTPBlock(strings.NewReplacer("listen ", "listen 127.0.0.1:", "/var/cache/nginx-", c.directory+"/").Replace(output))
}

func (c *cdn) writeHTTPBlock(content string) {
	text := "daemon off;\npid nginx.pid;\nevents {}\nhttp {\naccess_log off;\n"
	if os.Geteuid() == 0 {
		text = "user root;\n" + text
	}
	// Where no package has this file, the module is built in.
	if paths, _ := filepath.Glob("/usr/lib*/nginx/modules/ngx_http_js_module.so"); len(paths) > 0 {
		text = "load_module " + paths[0] + ";\n" + text
	}
	for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		text += module + "_temp_path temporary;\n"
	}
	c.writeFile("nginx.conf", text+strings.ReplaceAll(content, "/var/log/nginx", c.directory)+"}\n")
}

func (c *cdn) startNginx() {
	c.writeNginxConfiguration()
	c.startConfiguredNginx()
}

func (c *cdn) startConfiguredNginx() {
	c.startServer("nginx", "-p", c.directory, "-c", "nginx.conf", "-e", "stderr", "-g", "error_log stderr;")
}

func (c *cdn) startVarnish() {
	path := c.writeFile("steer.vcl", c.runCommand("cdn-config %s varnish --origin %s %s", c.provider, c.originURL, c.cdnFlags))
	c.startServer("varnishd", "-F", "-j", "none", "-T", "none", "-p", "vsl_reclen=8k", "-s", "malloc,16m", "-n", filepath.Join(c.directory, "varnish"), "-a", c.address, "-f", path)
}

// readVarnishLog runs the varnishncsa command in the configuration's comment, until the log has a segment.
func (c *cdn) readVarnishLog() (log []byte) {
	configuration, err := os.ReadFile(filepath.Join(c.directory, "steer.vcl"))
	require.NoError(c.t, err)
	format := regexp.MustCompile(`varnishncsa -F '(.*)'`).FindSubmatch(configuration)[1]
	launchertest.WaitUntil(c.t, "Varnish has logged a segment", func() bool {
		log, err = exec.Command("varnishncsa", "-d", "-n", filepath.Join(c.directory, "varnish"), "-F", string(format)).Output()
		require.NoError(c.t, err)
		return bytes.Contains(log, []byte(".m4s"))
	})
	return log
}

func (c *cdn) startServer(program string, arguments ...string) {
	c.stop = c.startProcess(program, arguments...)
	launchertest.WaitUntil(c.t, program+" answers", func() bool {
		status, _ := c.get("/")
		return status != 0
	})
}

// get returns the status 0 if there is no response. It sends target as it is.
func (c *cdn) get(target string) (status int, body string) {
	return c.sendRequest(http.MethodGet, target)
}

// sendRequest is get for any method. headers are pairs of name and value.
func (c *cdn) sendRequest(method, target string, headers ...string) (status int, body string) {
	request, err := http.NewRequest(method, "http://"+c.address, nil)
	require.NoError(c.t, err)
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.URL.Opaque, request.Close = target, true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(c.t, err)
	return response.StatusCode, string(content)
}
