//go:build browser

package platformtest

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/lab/launcher/launchertest"
	"kiwara.example/steer/internal/lab/require"
)

func TestNginxSendsNoFirstSegmentAfterItsAdmissionExpired(t *testing.T) {
	t.Parallel()
	p := startNginx(t, "proxy_pass ORIGIN;")
	var requestCount atomic.Int64
	p.hooks.Store("/live/1.ts", func() {
		// The first request is the HEAD.
		if requestCount.Add(1) == 2 {
			p.isAgentDown.Store(true)
			time.Sleep(2 * gate.AdmissionLifetime)
		}
	})
	v := p.newViewer(t)
	v.expectEqual("status of a late segment without a second admission", v.get("/live/1.ts").status, http.StatusGatewayTimeout)
	p.isAgentDown.Store(false)
	partial := v.get("/live/1.ts", "Range", "bytes=10-19")
	v.expectEqual("range of the retry", partial.header.Get("Content-Range"), "bytes 10-19/1000")
	v.expectEqual("status and length of the retry", []int{partial.status, len(partial.body)}, []int{http.StatusPartialContent, 10})
}

// findWorker returns the process identifier of nginx's only worker.
func (p *nginxPop) findWorker(t *testing.T) int {
	master, err := os.ReadFile(filepath.Join(p.directory, "nginx.pid"))
	require.NoError(t, err)
	children, err := os.ReadFile(fmt.Sprintf("/proc/%s/task/%[1]s/children", strings.TrimSpace(string(master))))
	require.NoError(t, err)
	worker, err := strconv.Atoi(strings.TrimSpace(string(children)))
	require.NoError(t, err)
	return worker
}

func TestFirstSegmentInAPausedNginxStaysCounted(t *testing.T) {
	t.Parallel()
	p := startNginx(t, "proxy_pass ORIGIN;")
	worker := p.findWorker(t)
	var requestCount, admissionCount atomic.Int64
	// The slow origin makes the gate ask for a second admission, which is its last step before it sends the segment.
	p.hooks.Store("/live/1.ts", func() {
		if requestCount.Add(1) == 2 {
			time.Sleep(2 * gate.AdmissionLifetime)
		}
	})
	p.hooks.Store(gate.AdmissionPath, func() {
		if admissionCount.Add(1) == 2 {
			_ = syscall.Kill(worker, syscall.SIGSTOP)
		}
	})
	t.Cleanup(func() { _ = syscall.Kill(worker, syscall.SIGCONT) })
	v := p.newViewer(t)
	replies := make(chan reply, 1)
	go func() { replies <- v.get("/live/1.ts") }()
	launchertest.WaitUntil(t, "the gate has repeated the admission twice", func() bool { return admissionCount.Load() >= 4 })
	v.expectEqual("replies during the pause", len(replies), 0)
	require.NoError(t, syscall.Kill(worker, syscall.SIGCONT))
	v.expectEqual("length of the segment", len((<-replies).body), 1000)
}
