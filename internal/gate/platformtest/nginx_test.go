//go:build browser

package platformtest

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/deploy/nginx"
	"kiwara.example/steer/internal/gate/sidecar"
	"kiwara.example/steer/internal/lab/demo"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

// nginxPop runs the shipped pop.conf, with TLS towards players, the control plane and the origin.
type nginxPop struct {
	*pop
	directory, gateAddress string
	options                sidecar.Options
	stopGate               func()
	gateConnectionCount    atomic.Int64
}

type countingListener struct {
	net.Listener
	count *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	l.count.Add(1)
	return l.Listener.Accept()
}

// startNginx adds pullDirectives, in which ORIGIN is the origin's URL, where pop.conf says to put proxy_pass.
func startNginx(t testing.TB, pullDirectives string) *nginxPop {
	root, chain := createChain(t)
	certificate, err := tls.X509KeyPair(chain, chain)
	require.NoError(t, err)
	trusted := x509.NewCertPool()
	trusted.AppendCertsFromPEM(root)
	publicAddress := reserveAddress(t)
	mediaAddress := reserveAddress(t)
	p := &nginxPop{directory: t.TempDir(), gateAddress: reserveAddress(t), pop: &pop{
		world: newWorld(), baseURL: "https://" + publicAddress,
		client: &http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: trusted}, MaxIdleConnsPerHost: 64}},
	}}
	server := httptest.NewUnstartedServer(p.world)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.StartTLS()
	t.Cleanup(server.Close)

	chainPath := writeFile(t, filepath.Join(p.directory, "chain.pem"), chain)
	writeFile(t, filepath.Join(p.directory, "tokens", "provider-alpha"), []byte(providerToken))
	configuration := "daemon off;\npid nginx.pid;\nevents {}\nhttp {\naccess_log off;\nsendfile on;\n"
	if os.Geteuid() == 0 {
		configuration = "user root;\n" + configuration
	}
	for _, module := range []string{"client_body", "proxy", "fastcgi", "uwsgi", "scgi"} {
		configuration += module + "_temp_path temporary;\n"
	}
	configuration += strings.NewReplacer(
		"listen 443", "listen "+publicAddress, "127.0.0.1:7351", p.gateAddress, "7352", strings.TrimPrefix(mediaAddress, "127.0.0.1:"),
		"/etc/ssl/north.alpha.example.pem", chainPath, "/etc/ssl/north.alpha.example.key", chainPath,
		"/etc/ssl/certs/ca-certificates.crt", writeFile(t, filepath.Join(p.directory, "trusted.pem"), root), "/var/log/nginx", p.directory,
		"root /srv/media;", fmt.Sprintf("root %s; location ^~ /s/ungated/ { alias %[1]s/; access_log off; }", p.directory),
		"set $steer_stage media;", "set $steer_stage media;"+strings.ReplaceAll(pullDirectives, "ORIGIN", server.URL),
	).Replace(nginx.PopConfiguration)
	logPath := filepath.Join(p.directory, "error.log")
	process, err := demo.StartProcess(logPath, "nginx", "-p", p.directory, "-e", "stderr", "-g", "error_log stderr;",
		"-c", writeFile(t, filepath.Join(p.directory, "nginx.conf"), []byte(configuration+"}\n")))
	require.NoError(t, err)
	t.Cleanup(process.Stop)
	printLogOnFailure(t, logPath)

	deadURL := "https://" + reserveAddress(t)
	p.options = sidecar.Options{
		Pop: popName, Provider: "alpha", SecretsDirectory: p.directory, MediaURL: "http://" + mediaAddress,
		EdgeURLs: []string{deadURL, server.URL}, AgentURLs: []string{server.URL, deadURL},
		StreamMapPaths: []string{writeFile(t, filepath.Join(p.directory, "streams.json"), buildStreamMap())},
		StatePath:      filepath.Join(p.directory, "sessions.jsonl"), Logger: slog.New(slog.DiscardHandler),
	}
	p.startGate(t)
	p.waitUntilServing(t)
	return p
}

func printLogOnFailure(t testing.TB, logPath string) {
	t.Cleanup(func() {
		if content, _ := os.ReadFile(logPath); t.Failed() {
			t.Logf("%s:\n%.3000s", logPath, content)
		}
	})
}

func (p *pop) waitUntilServing(t testing.TB) {
	launchertest.WaitUntil(t, "the gate answers", func() bool { return p.newViewer(t).get("/unknown").status != 0 })
}

func (p *nginxPop) startGate(t testing.TB) {
	listener, err := net.Listen("tcp", p.gateAddress)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() {
		if err := sidecar.Run(ctx, countingListener{listener, &p.gateConnectionCount}, p.options); err != nil {
			t.Error(err)
		}
	})
	p.stopGate = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(p.stopGate)
}

func TestNginxPullsFromAnOrigin(t *testing.T) {
	t.Parallel()
	for name, directives := range map[string]string{"fixed": "proxy_pass ORIGIN;", "variable": "set $origin ORIGIN; proxy_pass $origin;"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startNginx(t, directives)
			p.checkCommonBehavior(t)
			if count := p.gateConnectionCount.Load(); count > 10 {
				t.Errorf("nginx opened %d connections to the gate, expected that it reuses them", count)
			}
		})
	}
}

func TestNginxServesFilesOnlyThroughTheGate(t *testing.T) {
	t.Parallel()
	p := startNginx(t, "")
	v := p.newViewer(t)
	for name, expectedType := range map[string]string{"1.ts": "video/mp2t", "1.vtt": "text/vtt", "300/1.m4s": "video/mp4"} {
		writeFile(t, filepath.Join(p.directory, "live", name), []byte("media"))
		v.expectEqual("type of "+name, v.get("/live/"+name+"?CMCD=su").header.Get("Content-Type"), expectedType)
	}
	for _, uri := range []string{"/../../live/1.ts", "/../../_media/live/1.ts", "/live/2.ts", "/trusted.pem"} {
		v.expectEqual("status of "+uri, v.get(uri).status, http.StatusNotFound)
	}
	for _, expected := range []string{
		`"path":"/live/300/1.m4s","kbps":300,"status":"200","refusal":""`, `"cmcd":"su,`,
		`"path":"/live/2.ts","kbps":0,"status":"404","refusal":""`, `"path":"/trusted.pem","kbps":0,"status":"0","refusal":"404"`,
	} {
		launchertest.WaitUntil(t, "the log has "+expected, func() bool {
			log, _ := os.ReadFile(filepath.Join(p.directory, "steer.jsonl"))
			return strings.Contains(string(log), expected)
		})
	}
}

func TestNginxGateSurvivesRestarts(t *testing.T) {
	t.Parallel()
	p := startNginx(t, "proxy_pass ORIGIN;")
	v := p.startViewers(t, 1)[0]
	v.expectEqual("bitrate", v.getTopKbps(), 1500)
	p.isAgentDown.Store(true)
	p.stopGate()
	p.startGate(t)
	v.expectEqual("bitrate after a restart of the gate, with no pop-agent", v.getTopKbps(), 1500)

	time.AfterFunc(time.Second, func() { p.isAgentDown.Store(false) })
	v.expectEqual("bitrate of a viewer who joins while the pop-agent restarts", p.startViewers(t, 1)[0].getTopKbps(), 1500)
	v.expectEqual("pop-agent is down", p.isAgentDown.Load(), false)
}

// BenchmarkAddedLatency alternates requests for one small segment with and without the gate, for 10,000 sessions.
func BenchmarkAddedLatency(b *testing.B) {
	const uri = "/live/300/1.m4s"
	p := startNginx(b, "")
	writeFile(b, p.directory+uri, make([]byte, 1000))
	viewers := make([]*viewer, 10_000)
	for index := range viewers {
		viewers[index] = p.newViewer(b)
		viewers[index].get(uri)
	}
	ungated := &viewer{pop: p.pop, t: b, token: "ungated"}
	var durations [2][]time.Duration
	for b.Loop() {
		for index, v := range []*viewer{ungated, viewers[len(durations[1])%len(viewers)]} {
			start := time.Now()
			status := v.get(uri).status
			durations[index] = append(durations[index], time.Since(start))
			v.expectEqual("status", status, http.StatusOK)
		}
	}
	for index, name := range []string{"ungated", "gated"} {
		slices.Sort(durations[index])
		for _, percent := range []int{50, 99} {
			b.ReportMetric(float64(durations[index][len(durations[index])*percent/100].Microseconds()), fmt.Sprintf("%s-p%d-µs", name, percent))
		}
	}
}

// BenchmarkCutDelay measures the time from a grant's entry into the push stream until nginx has served the lower rendition.
func BenchmarkCutDelay(b *testing.B) {
	p := startNginx(b, "proxy_pass ORIGIN;")
	var delays []time.Duration
	var viewers []*viewer
	for b.Loop() {
		if len(viewers) == 0 {
			b.StopTimer()
			viewers = p.startViewers(b, 50)
			b.StartTimer()
		}
		v := viewers[0]
		viewers = viewers[1:]
		v.expectEqual("bitrate", v.getTopKbps(), 1500)
		p.ceilings.Store(v.session, int64(300))
		start := time.Now()
		p.pushes <- p.signGrant(v.session)
		// The bucket pays for three more top segments, so it cannot be the cause of a lower one.
		isCut := false
		for range 3 {
			isCut = isCut || v.getTopKbps() == 300
		}
		v.expectEqual("the cut applies", isCut, true)
		delays = append(delays, time.Since(start))
	}
	slices.Sort(delays)
	b.ReportMetric(delays[len(delays)*99/100].Seconds()*1000, "p99-ms")
}

func TestNginxGateRestartsOnAFullDisk(t *testing.T) {
	t.Parallel()
	p := startNginx(t, "proxy_pass ORIGIN;")
	v := p.startViewers(t, 1)[0]
	v.expectEqual("bitrate", v.getTopKbps(), 1500)
	p.stopGate()
	temporaryPath := p.options.StatePath + ".new"
	require.NoError(t, os.Symlink("/dev/full", temporaryPath))
	p.startGate(t)
	v.expectEqual("bitrate after a restart on a full disk", v.getTopKbps(), 1500)
	require.NoError(t, os.Remove(temporaryPath))
}
