//go:build browser

package platformtest

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/demo"
	"kiwara.example/steer/internal/lab/require"
)

const repositoryDirectory = "../../.."

// The limits of https://developers.cloudflare.com/workers/platform/limits/, in the strictest form of recent versions.
const (
	maxCompressedBytes = 3_000_000
	maxMemoryBytes     = 128_000_000
	maxSubrequests     = 50
)

// probeModule adds the size of the WebAssembly memory to each response of the shipped Worker.
const probeModule = `import worker from './worker.js';
export {Session} from './worker.js';
export default {async fetch(request, env) {
  const response = await worker.fetch(request, env);
  response.headers.set('Memory-Bytes', globalThis.steerGate.memory.buffer.byteLength);
  return response;
}};`

const workerdConfiguration = `using Workerd = import "/workerd/workerd.capnp";
const config :Workerd.Config = (
  sockets = [(name = "http", address = %q, http = (), service = "gate")],
  services = [
    (name = "world", external = (address = %q, http = ())),
    (name = "storage", disk = (path = %q, writable = true)),
    (name = "gate", worker = (
      compatibilityDate = "2026-01-01", compatibilityFlags = ["enable_request_signal"], globalOutbound = "world",
      modules = [
        (name = "probe.js", esModule = embed "probe.js"), (name = "worker.js", esModule = embed "worker.js"),
        (name = "wasm_exec.js", esModule = embed "wasm_exec.js"), (name = "gate.wasm", wasm = embed "gate.wasm"),
        (name = "streams.json", json = embed "streams.json")],
      durableObjectNamespaces = [(className = "Session", uniqueKey = "sessions", enableSql = true)],
      durableObjectStorage = (localDisk = "storage"),
      bindings = [
        (name = "SESSIONS", durableObjectNamespace = "Session"), (name = "POP", text = %q), (name = "PROVIDER_TOKEN", text = %q),
        (name = "EDGES", text = "http://edge-1.test,http://edge-2.test"), (name = "ORIGIN", text = "http://origin.test")]))]);`

type workerPop struct {
	*pop
	directory, storageDirectory string
	subrequestCount             atomic.Int64
}

func startWorker(t testing.TB) *workerPop {
	address := reserveAddress(t)
	p := &workerPop{pop: &pop{world: newWorld(), baseURL: "http://" + address, client: &http.Client{}}, directory: t.TempDir(), storageDirectory: t.TempDir()}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		p.subrequestCount.Add(1)
		p.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	if output, err := exec.Command(repositoryDirectory+"/deploy/cloudflare/build.sh", p.directory).CombinedOutput(); err != nil {
		t.Fatalf("build the module: %v\n%s", err, output)
	}
	script, err := os.ReadFile(repositoryDirectory + "/deploy/cloudflare/worker.js")
	require.NoError(t, err)
	for name, content := range map[string][]byte{
		"worker.js": script, "probe.js": []byte(probeModule), "streams.json": buildStreamMap(),
		"config.capnp": fmt.Appendf(nil, workerdConfiguration, address, server.Listener.Addr(), p.storageDirectory, popName, providerToken),
	} {
		writeFile(t, filepath.Join(p.directory, name), content)
	}
	logPath := filepath.Join(p.directory, "workerd.log")
	process, err := demo.StartProcess(logPath, findWorkerd(t), "serve", filepath.Join(p.directory, "config.capnp"))
	require.NoError(t, err)
	t.Cleanup(process.Stop)
	t.Cleanup(p.client.CloseIdleConnections)
	printLogOnFailure(t, logPath)
	p.waitUntilServing(t)
	return p
}

// findWorkerd returns the executable itself, because the package's launcher does not pass on signals.
func findWorkerd(t testing.TB) string {
	matches, _ := filepath.Glob(repositoryDirectory + "/web/node_modules/@cloudflare/workerd-*/bin/workerd")
	if len(matches) == 0 {
		t.Fatal("workerd is missing; run npm --prefix web ci")
	}
	return matches[0]
}

func TestWorker(t *testing.T) {
	t.Parallel()
	p := startWorker(t)
	p.checkCommonBehavior(t)

	viewers := p.startViewers(t, 2)
	withCookie := viewers[0]
	withoutCookie := viewers[1]
	for _, v := range viewers {
		v.expectEqual("bitrate", v.getTopKbps(), 1500)
		p.ceilings.Store(v.session, int64(700))
	}
	cutAt := time.Now()
	cookie := gate.CookiePrefix + withCookie.session + "=" + p.signGrant(withCookie.session)
	withCookie.expectEqual("bitrate with a cut in a cookie", withCookie.getTopKbps("Cookie", cookie), 700)
	requestCount := p.grantRequestCount.Load()
	kbps := 1500
	for kbps == 1500 {
		time.Sleep(2 * time.Second)
		kbps = withoutCookie.getTopKbps()
	}
	withoutCookie.expectEqual("bitrate and grant requests after a renewal", []any{kbps, p.grantRequestCount.Load() - requestCount}, []int{700, 1})
	t.Logf("without a cookie, a cut right after the join took %.0f s", time.Since(cutAt).Seconds())
}

func TestWorkerIsWithinThePlatformsLimits(t *testing.T) {
	t.Parallel()
	const sessionCount = 300
	p := startWorker(t)
	module, err := os.ReadFile(filepath.Join(p.directory, "gate.wasm"))
	require.NoError(t, err)
	var compressed bytes.Buffer
	compressor := gzip.NewWriter(&compressed)
	_, _ = compressor.Write(module)
	require.NoError(t, compressor.Close())

	var memoryBytes, subrequestCount int
	for range sessionCount {
		p.subrequestCount.Store(0)
		v := p.newViewer(t)
		response := v.get("/live/300/1.m4s")
		v.expectEqual("status", response.status, http.StatusOK)
		memoryBytes, err = strconv.Atoi(response.header.Get("Memory-Bytes"))
		require.NoError(t, err)
		subrequestCount = max(subrequestCount, int(p.subrequestCount.Load()))
	}
	t.Logf("%d compressed bytes, %d bytes of memory with %d sessions, %d subrequests", compressed.Len(), memoryBytes, sessionCount, subrequestCount)
	// The JavaScript heap needs a part of the memory.
	if compressed.Len() > maxCompressedBytes || memoryBytes > maxMemoryBytes/2 || subrequestCount > maxSubrequests {
		t.Errorf("expected at most %d, %d and %d", maxCompressedBytes, maxMemoryBytes/2, maxSubrequests)
	}
}

// BenchmarkWorkerRequest measures wall time, which bounds the CPU time that the platform limits.
func BenchmarkWorkerRequest(b *testing.B) {
	v := startWorker(b).newViewer(b)
	v.ceilings.Store(v.session, int64(1_000_000))
	for b.Loop() {
		v.expectEqual("status", v.get("/live/1.part").status, http.StatusOK)
	}
}
