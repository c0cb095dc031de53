package aggregator

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// pipeline is a forwarder connected to the region's primary aggregator.
type pipeline struct {
	now        clock.Millis
	forwarder  *telemetry.Forwarder
	aggregator *Aggregator
	outbox     *roletest.Outbox
}

func newPipeline() *pipeline {
	env, outbox := roletest.NewEnvironment("", 1)
	env.Self = env.Settings.Topology.Shards[0].Aggregators[0]
	p := &pipeline{now: roletest.Start, aggregator: New(env), outbox: outbox}
	primary := env.Self
	env.Send = func(to topology.NodeID, payload proto.Message) {
		if to == primary {
			p.aggregator.Receive(p.now, "edge-1", payload)
		}
	}
	p.forwarder = telemetry.NewForwarder(env)
	return p
}

// play adds reportsPerTick copies of a report in each tick of duration, each measured age ago and standing for interval.
func (p *pipeline) play(duration clock.Millis, reportsPerTick int, age, interval clock.Millis) {
	for end := p.now + duration; p.now < end; {
		report := player.Report{
			Cohort: topology.NewCohortID(0, 1, 1), Path: roletest.BravoPop, HeldIssuedAt: p.now - age, BitrateKbps: 2000,
			BufferMs: 6000, SegmentBytes: 500_000, SegmentDownloadMs: 1480, Flags: player.HasBitrate | player.HasBuffer | player.HasSegment,
		}
		for range reportsPerTick {
			p.forwarder.Add(p.now, &report, telemetry.Annotation{IntervalMs: uint16(interval), Rate: telemetry.EncodeRate(2700), Reach: telemetry.EncodeRate(2000)})
		}
		p.now += role.TickInterval
		p.forwarder.Tick(p.now)
	}
}

// requestSummary returns the reply, or nil if there is none, and the sum of its cells.
func (p *pipeline) requestSummary() (summary *message.Summary, total telemetry.Totals) {
	p.aggregator.Receive(p.now, "controller-1", &message.SummaryRequest{})
	for _, sent := range roletest.Take[*message.Summary](p.outbox) {
		summary = sent.Payload
	}
	telemetry.ForEachCell(summary, func(cell telemetry.Cell) { total.Add(&cell.Totals) })
	return summary, total
}

func requireNear(t *testing.T, name string, actual float32, expected float64) {
	t.Helper()
	if math.Abs(float64(actual)/expected-1) > 0.04 {
		t.Errorf("%s = %g, expected %g within 4%%", name, actual, expected)
	}
}

func TestSummaryDescribesTheViewersOfEachCohortAndPath(t *testing.T) {
	p := newPipeline()
	p.play(10*clock.Second, 5, 0, 2000)
	summary, total := p.requestSummary()
	requireNear(t, "viewers", total.Viewers, 200)
	requireNear(t, "mean bitrate", total.BitrateKbps/total.BitrateViewers, 2000)
	requireNear(t, "mean rate", float32(math.Exp(float64(total.LogRate/total.RateViewers))), 2700)
	requireNear(t, "module players", total.ModuleViewers, 200)
	requireNear(t, "mean buffer", total.BufferSeconds/total.BufferViewers, 6)
	requireNear(t, "mean segment size", total.SegmentKilobits/total.Viewers, 4000)
	requireNear(t, "mean download time", total.DownloadSeconds/total.Viewers, 1.48)
	reachedPoint := int(math.Round(topology.FindGridPosition(2000)))
	requireNear(t, "viewers who reach 2000 kbit/s", summary.ReachViewers[int(roletest.BravoPop)*topology.GridSize+reachedPoint], 200)
	if counts := summary.CohortReportCounts; counts[0]+counts[1]+counts[2] != 0 || counts[3] == 0 || len(summary.CellKeys) != 1 {
		t.Errorf("report counts %v in %d cells, expected only cohort 3 in one cell", counts, len(summary.CellKeys))
	}
}

func TestViewerCountIsIndependentOfReportRateAndSampling(t *testing.T) {
	for _, test := range []struct {
		reportsPerTick int
		interval       clock.Millis
	}{{50, 2000}, {500, 200}, {120_000, 2000}} {
		p := newPipeline()
		p.play(5*clock.Second, test.reportsPerTick, 0, test.interval)
		_, total := p.requestSummary()
		requireNear(t, fmt.Sprint("viewers of ", test), total.Viewers, float64(test.reportsPerTick)*float64(test.interval/role.TickInterval))
		if limit := uint64(5 * 2_100_000); p.aggregator.EventCount() > limit {
			t.Errorf("%v: %d events arrived, expected at most %d", test, p.aggregator.EventCount(), limit)
		}
	}
}

func TestNoMeasurementOutlivesTheWindow(t *testing.T) {
	for age := clock.Millis(0); age <= telemetry.MaxWindow; age += 250 {
		p := newPipeline()
		p.play(5*clock.Second, 1, age, 2000)
		for range 100 {
			p.play(100, 0, 0, 0)
			summary, total := p.requestSummary()
			if (total.Viewers > 0) != (summary.OldestMs != 0) || total.Viewers > 0 && p.now-clock.Millis(summary.OldestMs) > telemetry.MaxWindow {
				t.Fatalf("age %d: %g viewers, the oldest measured at %d, at time %d", age, total.Viewers, summary.OldestMs, p.now)
			}
		}
		if summary, _ := p.requestSummary(); summary.OldestMs != 0 {
			t.Fatalf("age %d: the summary still has measurements 10 s after the last report", age)
		}
	}
}

func TestRestartedAggregatorLeavesTheAnswerToItsSecondary(t *testing.T) {
	p := newPipeline()
	p.play(clock.Second, 1, 0, 2000)
	if summary, _ := p.requestSummary(); summary != nil {
		t.Errorf("summary %v after half a report interval, expected none", summary)
	}
}

func TestFirstSummariesOfAnAudienceDoNotOvercountIt(t *testing.T) {
	p := newPipeline()
	// The idle time ends with a flush, so that the first batch covers two ticks.
	p.play(10*clock.Second+role.TickInterval, 0, 0, 0)
	var total telemetry.Totals
	for range 70 {
		p.play(role.TickInterval, 5, 0, 2000)
		_, total = p.requestSummary()
		if total.Viewers > 1.06*200 {
			t.Fatalf("%g viewers at %d ms, expected at most 6%% over 200", total.Viewers, p.now-roletest.Start)
		}
	}
	requireNear(t, "viewers", total.Viewers, 200)
}

func TestMalformedBatchesAreIgnored(t *testing.T) {
	p := newPipeline()
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		events := make([]byte, random.IntN(100))
		for index := range events {
			events[index] = byte(128 + random.IntN(127))
		}
		p.aggregator.Receive(p.now, "edge-1", &message.EventBatch{Region: random.Uint32N(3), BaseMs: int64(p.now), SampleInterval: 1, Events: events})
		p.aggregator.Receive(p.now, "controller-1", &message.SummaryRequest{Shard: 7})
	}
	p.play(3*clock.Second, 0, 0, 0)
	if summary, total := p.requestSummary(); summary.Shard != 0 || total.Viewers != 0 {
		t.Errorf("summary = %v, expected an empty one of shard 0", summary)
	}
}

func TestEachShardsEventsGoOnlyToItsSubscription(t *testing.T) {
	deployment := roletest.NewDeployment()
	deployment.Regions[0].ShardCount = 2
	deployment.Nodes = append(deployment.Nodes, config.Node{Name: "aggregator-3", Role: config.RoleAggregator})
	env, outbox := roletest.NewEnvironment("edge-1", 1)
	env.Settings = settings.NewInitial(deployment)
	forwarder := telemetry.NewForwarder(env)
	forwarder.SetSubscription(0, &message.Subscription{Aggregators: []string{"aggregator-3", "removed"}})
	forwarder.SetSubscription(1, &message.Subscription{Aggregators: []string{"aggregator-2", "aggregator-1"}, Incoming: "aggregator-3"})
	for _, isp := range []int{0, 1, 1} {
		forwarder.Add(roletest.Start, &player.Report{Cohort: topology.NewCohortID(0, isp, 0)}, telemetry.Annotation{})
	}
	forwarder.Tick(roletest.Start)
	var actual []string
	for _, sent := range roletest.Take[*message.EventBatch](outbox) {
		actual = append(actual, fmt.Sprint(sent.To, " ", len(sent.Payload.Events)/telemetry.EventSize, sent.Payload.IsCopy))
	}
	if expected := []string{"aggregator-3 1 false", "aggregator-2 2 false", "aggregator-1 2 true", "aggregator-3 2 true"}; !slices.Equal(actual, expected) {
		t.Errorf("receivers, event counts and copy flags are %q, expected %q", actual, expected)
	}
}

func TestShardThatMovedAwayIsReleasedAndCanReturn(t *testing.T) {
	p := newPipeline()
	p.play(5*clock.Second, 5, 0, 2000)
	p.play(idleTimeout+clock.Second, 0, 0, 0)
	p.aggregator.Tick(p.now)
	if p.aggregator.windows[0].shards[0].slots != nil {
		t.Error("the shard's slots are kept after idleTimeout")
	}
	p.play(5*clock.Second, 5, 0, 2000)
	summary, total := p.requestSummary()
	requireNear(t, "viewers", total.Viewers, 200)
	requireNear(t, "events per second", summary.EventsPerSecond, 100)
}

// BenchmarkIngest decodes and aggregates Zipf-distributed events of 8,000 cohorts on 21 PoPs each, at 2 million events
// per second of virtual time, with one summary per shard and second.
func BenchmarkIngest(b *testing.B) {
	const (
		eventsPerBatch = 5000
		eventsPerMs    = 2000
	)
	env, _ := roletest.NewEnvironment("aggregator-1", 1)
	env.Settings = settings.NewInitial(roletest.NewLargeDeployment())
	env.Send = func(topology.NodeID, proto.Message) {}
	t := env.Settings.Topology
	aggregator := New(env)
	random := rand.New(rand.NewPCG(1, 1))
	regions := rand.NewZipf(random, 1.01, 1, 19)
	isps := rand.NewZipf(random, 1.01, 1, 99)
	var encoded [][]byte
	for range 400 {
		batch := &message.EventBatch{Region: uint32(regions.Uint64()), BaseMs: math.MaxInt64, SampleInterval: 1}
		pops := t.Regions[batch.Region].Pops
		for range eventsPerBatch {
			batch.Events = telemetry.AppendEvent(batch.Events, &telemetry.Event{
				CohortIndex: uint16(isps.Uint64()*4) + uint16(random.IntN(4)), Pop: pops[random.IntN(len(pops))], Bitrate: 900, Weight: 40,
				Rate: telemetry.RateCode(130 + random.IntN(50)),
			})
		}
		encoded = append(encoded, message.Encode(batch))
	}
	eventCount := 0
	summarizedAt := roletest.Start
	for b.Loop() {
		now := roletest.Start + clock.Millis(eventCount/eventsPerMs)
		batch := &message.EventBatch{}
		if err := proto.Unmarshal(encoded[eventCount/eventsPerBatch%len(encoded)], batch); err != nil {
			b.Fatal(err)
		}
		aggregator.Receive(now, "edge-1", batch)
		eventCount += eventsPerBatch
		if now-summarizedAt >= clock.Second {
			summarizedAt = now
			for shard := range t.Shards {
				aggregator.Receive(now, "controller-1", &message.SummaryRequest{Shard: uint32(shard)})
			}
		}
	}
	b.ReportMetric(float64(eventCount)/b.Elapsed().Seconds(), "events/s")
}

func TestEventsOfAnotherNumberOfDeviceClassesReachNoCohort(t *testing.T) {
	deployment := roletest.NewDeployment()
	deployment.DeviceClasses = append(deployment.DeviceClasses, config.DeviceClass{Name: "headset", MaxKbps: 9000})
	updated := settings.NewInitial(deployment)
	p := newPipeline()
	p.aggregator.Reconfigure(p.now, updated)
	p.play(5*clock.Second, 1, 0, 2*clock.Second)
	if _, total := p.requestSummary(); total.Viewers != 0 {
		t.Errorf("%v viewers were counted under the indices of earlier settings", total.Viewers)
	}
	p.forwarder.Reconfigure(p.now, updated)
	p.play(5*clock.Second, 1, 0, 2*clock.Second)
	summary, _ := p.requestSummary()
	if _, index := updated.Topology.ShardOf(topology.NewCohortID(0, 1, 1)); summary.CohortReportCounts[index] == 0 {
		t.Errorf("the report counts are %v, expected some at index %d", summary.CohortReportCounts, index)
	}
}

func TestChangeOfSettingsDelaysNoSummary(t *testing.T) {
	p := newPipeline()
	p.play(5*clock.Second, 0, 0, 0)
	p.aggregator.Reconfigure(p.now, settings.NewInitial(roletest.NewDeployment()))
	p.play(clock.Second, 1, 0, 2*clock.Second)
	if summary, _ := p.requestSummary(); summary.GetOldestMs() == 0 {
		t.Errorf("summary %v after 1 s of reports, expected their measurements", summary)
	}
}
