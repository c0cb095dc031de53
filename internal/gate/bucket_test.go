package gate

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestGreedyClientStaysWithinItsGrant(t *testing.T) {
	const duration = 120 * time.Second
	for _, test := range []struct {
		name       string
		substitute bool
		request    Request
		// responseBytes is 0 for a whole file.
		responseBytes int64
	}{
		{name: "substituted", substitute: true, request: Request{Path: "/live/1500/1.m4s"}},
		{name: "not substituted", request: Request{Path: "/live/1500/1.m4s"}},
		{name: "larger than the bucket", request: Request{Path: "/live/7500/1.m4s"}},
		{name: "closed range", substitute: true, request: Request{Path: "/live/7500/1.m4s", Range: "bytes=1-50000"}, responseBytes: 50_000},
		{name: "open range", request: Request{Path: "/live/1500/1.m4s", Range: "bytes=75000-"}, responseBytes: 300_000},
		{name: "ignored range", request: Request{Path: "/live/1500/1.m4s", Range: "bytes=1-2", HasIfRange: true}},
		{name: "manifest", request: Request{Path: "/live/master.m3u8"}, responseBytes: 50_000},
	} {
		runGate(t, test.substitute, func(f *fixture) {
			f.ceilingRung = 1
			f.files["/live/master.m3u8"] = strings.Repeat("#", 50_000)
			ctx, cancel := context.WithTimeout(f.t.Context(), duration)
			defer cancel()
			var byteCount atomic.Int64
			var group sync.WaitGroup
			for range 6 {
				group.Go(func() {
					for ctx.Err() == nil {
						if response := f.serve(ctx, test.request); response.IsRefusal {
							continue
						} else if test.responseBytes == 0 {
							byteCount.Add(computeFileSize(response.MediaURI))
						}
						byteCount.Add(test.responseBytes)
					}
				})
			}
			group.Wait()
			limit := (computeBucketKbps(1)*duration.Milliseconds() + computeBucketKbps(0)*depthMs) / 8
			if byteCount.Load() > limit || byteCount.Load() == 0 {
				t.Errorf("%s: got %d bytes, expected 1 to %d", test.name, byteCount.Load(), limit)
			}
		})
	}
}

// The budget is proven for player.TokenBucket, so the gate must derive the same schedule from a grant.
func TestBucketEqualsTheBudgetsModel(t *testing.T) {
	channel := &topology.Channel{Player: config.Player{MaxBuffer: fromMillis(depthMs), SegmentDuration: 2 * time.Second}}
	for rung := range ladderKbps {
		channel.Renditions = append(channel.Renditions, topology.Rendition{BucketKbps: uint32(computeBucketKbps(rung))})
	}
	if IdleTimeout != player.IdleTimeout.Duration() {
		t.Errorf("IdleTimeout is %v, expected %v", IdleTimeout, player.IdleTimeout)
	}
	runGate(t, true, func(f *fixture) {
		random := rand.New(rand.NewPCG(1, 2))
		model := player.NewTokenBucket(clock.FromTime(time.Now()), channel)
		var steps [3]player.GrantStep
		for operation := range 5000 {
			now := clock.FromTime(time.Now())
			if operation == 0 || random.IntN(40) == 0 {
				f.pushCeiling(random.IntN(len(ladderKbps)))
				for index, step := range f.session.state.Grant.Steps {
					steps[index] = player.GrantStep{Until: now + clock.Millis(step.UntilMs), BucketKbps: uint32(step.BucketKbps)}
				}
			}
			if operation == 0 {
				f.session.state.startBuckets(time.Now())
			}
			model.Refill(now, channel, steps)
			f.session.state.refillMedia(time.Now())
			if actual := f.session.state.MediaBucket.Bits / 8; actual != model.GetByteCount() {
				f.t.Fatalf("operation %d: the bucket has %d bytes, expected %d", operation, actual, model.GetByteCount())
			}
			if size := random.Int64N(1_500_000); f.session.state.MediaBucket.Take(8 * size) {
				model.TakeBytes(size)
			}
			time.Sleep(fromMillis(random.Int64N(6000)))
			model.Refill(clock.FromTime(time.Now()), channel, steps)
		}
	})
}

func TestChunkedSegmentsAreChargedTheirTrueSize(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.get("/live/64/0.m4s")
		time.Sleep(4 * time.Second)
		start := time.Now()
		for number := range 100 {
			time.Sleep(2 * time.Second)
			f.unfinishedSegment = fmt.Sprintf("/live/1500/%d.m4s", number)
			f.expectEqual("file", f.send(Request{Path: f.unfinishedSegment}).MediaURI, f.unfinishedSegment)
		}
		f.expectEqual("duration, with estimates of twice the true size", time.Since(start), 200*time.Second)
	})
}

func TestListedSegmentsStayPaidForAfterACut(t *testing.T) {
	runGate(t, false, func(f *fixture) {
		f.pushCeiling(2)
		f.get("/live/64/0.m4s")
		f.play(1)
		f.pushCeiling(0)
		f.play(3)
		time.Sleep(2 * time.Second)
		start := time.Now()
		f.get("/live/1500/4.m4s")
		f.get("/live/1500/5.m4s")
		if time.Since(start) < 6*time.Second {
			t.Errorf("two top segments took %v after the earlier ceiling ended, expected at least 6 s", time.Since(start))
		}
	})
}
