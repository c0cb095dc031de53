package telemetry

import (
	"math"
	"math/rand/v2"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

const (
	// ForwardInterval is the longest time that an event waits in the edge.
	ForwardInterval clock.Millis = 100
	// SlotLength is the granularity at which an aggregator's window forgets.
	SlotLength clock.Millis = 500
	// maxBatchEvents bounds a batch, and so the forwarder's memory.
	maxBatchEvents = 16384
	// maxEventsPerInterval is the number of reports per shard and ForwardInterval above which they are sampled.
	maxEventsPerInterval = 200_000
)

// Annotation is what the edge knows about a report from the session's earlier ones.
type Annotation struct {
	// IntervalMs is the viewer time that the report stands for. Weighting by it makes every total independent of how
	// often a session reports.
	IntervalMs uint16
	// Rate and Reach are as in Event.
	Rate, Reach RateCode
	Flags       EventFlags
}

// Forwarder packs an edge's reports into events and sends them to the aggregators of their shard.
type Forwarder struct {
	topology *topology.Topology
	send     role.SendFunc
	random   *rand.PCG
	// queues is indexed by ShardID, and is nil for a shard of which the edge has had no report and no batch.
	queues []*eventQueue
	// queuesByISP is indexed by RegionID and then by ISP, and saves each report a division. It is filled on demand.
	queuesByISP [][]*eventQueue
	sentAt      clock.Millis
	// maxEventAge is the age of a measurement up to which an aggregator is sure to accept its event.
	maxEventAge clock.Millis
}

type eventQueue struct {
	shard topology.ShardID
	// subscription is nil until the shard's first batch.
	subscription *message.Subscription
	events       []byte
	baseAt       clock.Millis
	// offeredCount is the number of reports since the last timed flush.
	offeredCount int
	// skipRatio is the mean number of reports that are dropped for each one that is kept.
	skipRatio uint64
}

// NewForwarder returns an empty forwarder.
func NewForwarder(env role.Environment) *Forwarder {
	f := &Forwarder{send: env.Send, random: rand.NewPCG(env.Incarnation, 0)}
	f.Reconfigure(env.StartedAt, env.Settings)
	return f
}

// SetSubscription sends the later events of shard to the aggregators of subscription.
func (f *Forwarder) SetSubscription(shard topology.ShardID, subscription *message.Subscription) {
	f.ensureQueue(shard).subscription = subscription
}

func (f *Forwarder) ensureQueue(shard topology.ShardID) *eventQueue {
	if f.queues[shard] == nil {
		f.queues[shard] = &eventQueue{shard: shard}
	}
	return f.queues[shard]
}

func (f *Forwarder) indexQueues(region topology.RegionID) {
	for isp := range f.topology.Deployment.ISPs {
		shard, _ := f.topology.ShardOf(topology.NewCohortID(region, isp, 0))
		f.queuesByISP[region] = append(f.queuesByISP[region], f.ensureQueue(shard))
	}
}

// Add queues a report whose measurements are usable.
func (f *Forwarder) Add(now clock.Millis, report *player.Report, annotation Annotation) {
	region := report.Cohort.Region()
	if f.queuesByISP[region] == nil {
		f.indexQueues(region)
	}
	queue := f.queuesByISP[region][report.Cohort.ISP()]
	queue.offeredCount++
	if queue.skipRatio > 0 && f.random.Uint64()%(queue.skipRatio+1) != 0 {
		return
	}
	if len(queue.events) == 0 {
		queue.baseAt = now
	}
	measuredAt := report.MeasuredAt()
	values := report.Flags
	if now-measuredAt > f.maxEventAge && report.SpanMs != 0 {
		// A late log line would hide the newer part. The event then has only the session's running estimates.
		measuredAt += clock.Millis(report.SpanMs)
		values = 0
		annotation.Flags &^= EventStalled | EventError
	}
	age := numeric.DivideRoundingUp(max(queue.baseAt-measuredAt, 0), EventTimeUnit)
	event := Event{
		CohortIndex: uint16(f.topology.IndexInRegion(report.Cohort)),
		Pop:         report.Path,
		Age:         uint8(min(age, math.MaxUint8)),
		Weight:      uint8(min((clock.Millis(annotation.IntervalMs)+EventTimeUnit/2)/EventTimeUnit, math.MaxUint8)),
		Rate:        annotation.Rate,
		Flags:       annotation.Flags,
		Reach:       annotation.Reach,
		Kind:        report.Kind,
	}
	if values&player.HasBuffer != 0 {
		event.Buffer = uint16(min(report.BufferMs/uint32(EventTimeUnit)+1, math.MaxUint16))
	}
	if values&player.HasSegment != 0 {
		event.SegmentSize = EncodeRate(report.SegmentBytes / (1000 / 8))
		event.DownloadTime = uint8(min(clock.Millis(report.SegmentDownloadMs)/EventTimeUnit+1, math.MaxUint8))
	}
	if values&player.HasBitrate != 0 {
		event.Bitrate = uint16(min(report.BitrateKbps/EventBitrateUnit, math.MaxUint16))
	}
	queue.events = AppendEvent(queue.events, &event)
	if len(queue.events) >= maxBatchEvents*EventSize {
		f.sendBatch(queue)
	}
}

// Tick sends the queued events, and adapts the sampling to the report rate.
func (f *Forwarder) Tick(now clock.Millis) {
	elapsed := now - f.sentAt
	if elapsed < ForwardInterval-role.TickInterval/2 {
		return
	}
	f.sentAt = now
	for _, queue := range f.queues {
		if queue == nil {
			continue
		}
		if len(queue.events) > 0 {
			f.sendBatch(queue)
		}
		queue.skipRatio = uint64(clock.Millis(queue.offeredCount) * ForwardInterval / elapsed / maxEventsPerInterval)
		queue.offeredCount = 0
	}
}

func (f *Forwarder) sendBatch(queue *eventQueue) {
	for index, aggregator := range ListReceivers(f.topology, queue.shard, queue.subscription) {
		f.send(aggregator, &message.EventBatch{
			Region: uint32(f.topology.Shards[queue.shard].Region), BaseMs: int64(queue.baseAt),
			SampleInterval: uint32(queue.skipRatio + 1), Events: queue.events, IsCopy: index > 0,
			DeviceClassCount: f.topology.CountDeviceClasses(),
		})
	}
	queue.events = make([]byte, 0, min(len(queue.events)*5/4, maxBatchEvents*EventSize))
}

// Reconfigure installs updated settings.
func (f *Forwarder) Reconfigure(_ clock.Millis, updated *settings.Settings) {
	// The queued events have the cohort indices of the previous settings.
	for _, queue := range f.queues {
		if queue != nil && len(queue.events) > 0 && !updated.Topology.SharesCohortIndices(f.topology.CountDeviceClasses()) {
			f.sendBatch(queue)
		}
	}
	f.topology = updated.Topology
	f.maxEventAge = MaxWindow - GetWindowLength(&f.topology.Deployment.Player) - SlotLength - 2*ForwardInterval
	f.queues = sliceutil.Extend(f.queues, len(f.topology.Shards))
	f.queuesByISP = make([][]*eventQueue, len(f.topology.Regions))
}
