package status

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/latelog"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// sampleLog returns the lines of duration up to end of viewerCount players at 3,000 kbit/s, each of which is replaced every 5 minutes.
// A tenth of them have failed requests, and none sends CMCD.
func sampleLog(viewerCount int, end, duration clock.Millis, isReplicated bool) *latelog.Sample {
	sample := &latelog.Sample{IsReplicated: isReplicated}
	for viewer := range clock.Millis(viewerCount) {
		for at := end - duration + viewer%2000; at < end; at += 2000 {
			session := uint64(viewer)<<32 + uint64((at+viewer*7919)/(5*clock.Minute))
			sample.AddLine(session, func() latelog.Line { return latelog.Line{At: at, ByteCount: 750_000, HasError: viewer%10 == 0} })
		}
	}
	return sample
}

func TestLateLogsCountThePassivePlayers(t *testing.T) {
	const delay = 90 * clock.Second
	for _, test := range []struct {
		viewerCount  int
		interval     clock.Millis
		isReplicated bool
	}{{51, 30 * clock.Second, false}, {51, 10 * clock.Second, true}, {400, 2 * clock.Minute, false}, {20_000, 30 * clock.Second, false}} {
		f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
		edges := f.Settings.Topology.ListNodes(config.RoleEdge)
		publishers := make([]latelog.Publisher, len(edges))
		var cluster *Cluster
		for range 250 {
			receiver := random.IntN(len(edges))
			for index, id := range edges {
				if f.Now%test.interval == 0 && (index == receiver || test.isReplicated) {
					publishers[index].AddDelivery(f.Now, 1, sampleLog(test.viewerCount, f.Now-delay, test.interval, test.isReplicated))
				}
				f.Statuses[id].Edge = &message.EdgeStatus{LateLogs: publishers[index].ListSamples(f.Now)}
			}
			cluster = f.advanceSeconds(1)
		}
		if len(cluster.LateAudiences) != 1 || cluster.Audience.ViewerCount != 0 {
			t.Fatalf("%+v: late audiences %+v beside %d viewers, expected one beside none", test, cluster.LateAudiences, cluster.Audience.ViewerCount)
		}
		late := cluster.LateAudiences[0]
		age := cluster.Time.Sub(late.AsOf)
		if math.Abs(float64(late.ViewerCount)/float64(test.viewerCount)-1) > 0.1 || math.Abs(late.DeliveredKbps-3000) > 100 ||
			math.Abs(late.ErrorShare-0.1) > 0.04 || late.StallShare != nil || age < delay.Duration() || age > delay.Duration()+test.interval.Duration()+70*time.Second {
			t.Errorf("%+v: late audience %+v of age %v", test, late, age)
		}
		for _, id := range edges {
			f.Statuses[id].Edge = nil
		}
		if audiences := f.advanceSeconds(int((max(test.interval, latelog.Window) + latelog.Window + 10*clock.Second).Seconds())).LateAudiences; len(audiences) > 0 {
			t.Errorf("%+v: late audiences %+v after a missed delivery, expected none", test, audiences)
		}
	}
}

func TestPromptLogsGiveNoLateAudience(t *testing.T) {
	const now = 100 * latelog.Window
	var publisher latelog.Publisher
	publisher.AddDelivery(now, 0, sampleLog(10, now, 4*clock.Second, false))
	if samples := publisher.ListSamples(now + latelog.Window); len(samples) > 0 {
		t.Errorf("samples %v, expected none", samples)
	}
}
