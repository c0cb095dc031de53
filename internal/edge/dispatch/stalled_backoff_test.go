package dispatch

import (
	"testing"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestModuleWithoutABufferKeepsTryingOtherPaths(t *testing.T) {
	f := newFixture(policy.MPC)
	s := &Session{}
	path := alpha
	movedAt := f.now
	for range 90 {
		report := buildDownloading(path, 2800, 100)
		report.BufferMs = 0
		if to := f.handle(s, report).MoveTo; to != topology.NoPop {
			path, movedAt = to, f.now
		}
		if dwell := f.now - movedAt; dwell > 15*clock.Second {
			t.Fatalf("no move for %d ms, expected one within 15 s", dwell)
		}
		f.advance(2 * clock.Second)
	}
}
