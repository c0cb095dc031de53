package dispatch

import (
	"math"
	"math/rand/v2"
	"slices"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// Tokens is the edge's stock of admission tokens.
type Tokens interface {
	// GetMaxArrivalKbps returns the highest ceiling at which the edge can admit one more session to the PoP now, or 0.
	GetMaxArrivalKbps(topology.PopID) uint32
	// GetSpareCount returns the PoP's headroom that no edge has spent.
	GetSpareCount(topology.PopID) int64
	// IsExhausted reports whether the sessions that already wait for the PoP would use that up.
	IsExhausted(topology.PopID) bool
	// GetSpareKbps returns the same in kbit/s, or a negative value if the PoP has no such limit.
	GetSpareKbps(topology.PopID) int64
	// RecordShortage notes that a session would have used a token of the PoP.
	RecordShortage(topology.PopID)
	// RecordWaitingEvacuee reserves a token of the PoP for one report interval, and RecordEvacuation ends a reservation.
	RecordWaitingEvacuee(topology.PopID)
	RecordEvacuation(topology.PopID)
	// IsReserved reports whether an arrival with a ceiling of kbps would take what is reserved for evacuees.
	IsReserved(pop topology.PopID, kbps uint32) bool
}

// Request is one report and the decision that applies to it.
type Request struct {
	Report *player.Report
	// Measured is true if the report's measurements are recent enough to use.
	Measured bool
	// Lease is never nil; a default lease has Sequence 0.
	Lease                  *message.Lease
	Fresh, BudgetConfirmed bool
	// Dither is in [0, 1) and is constant for a session.
	Dither float32
	// IsReview means that Report is the session's last one, which Decide has already seen. The edge pushes a proposed move
	// or cut, and ignores a raise.
	IsReview bool
	// HasPeerGrant means that another edge process issued Report.Held.
	HasPeerGrant bool
	// ResumedPop is the last path of a resuming player, whose Report has none, or else topology.NoPop.
	ResumedPop topology.PopID
	// ManifestPops is nil, or limits the paths to which the session can move.
	ManifestPops *player.PopSet
}

// MayRaise reports whether the session's ceiling or cost may rise. Fresh is false in a freeze.
func (r *Request) MayRaise() bool { return r.Fresh && r.BudgetConfirmed }

// Proposal is the directive that the dispatcher asks the edge's guard for. Its rungs index the session's ladder.
type Proposal struct {
	// StayRung is the ceiling if the session keeps its path.
	StayRung int
	// MoveTo is topology.NoPop to stay.
	MoveTo   topology.PopID
	MoveRung int
	// MinMoveRung is the lowest rung to which a shortage of admission tokens may cut MoveRung.
	MinMoveRung int
	// ReviewAt is 0, or the time at which to decide again without a new report, if the edge can push to the session.
	ReviewAt clock.Millis
	// NeedsUngatedFallback means that the player could not leave a failed provider with only the gated PoPs as fallbacks.
	NeedsUngatedFallback bool
	// IsUrgent means that the session has to leave its path.
	IsUrgent bool
	// IsFailover means that the session goes to MoveTo because its path fails.
	IsFailover bool
	// IsSteady means that the session stays, and that its next report may wait for the long interval. See ExtendInterval.
	IsSteady bool
}

// Dispatcher chooses each session's path and ceiling within its cohort's lease. It allocates nothing per report.
type Dispatcher struct {
	settings   *settings.Settings
	parameters *policy.Parameters
	self       topology.NodeID
	tokens     Tokens
	random     rand.PCG
	// intervalMs is the expected time between two reports of a session.
	intervalMs float32
	// longIntervalMs is that of a steady session.
	longIntervalMs float32
	// stretchedTTLSeconds is the longest TTL that a reply can have while an overload stretches the interval, and otherwise 0.
	stretchedTTLSeconds uint8
	// maxViewerMs bounds the viewer time that one report stands for.
	maxViewerMs float32
	slotNumber  clock.Millis
	// measuredAt is the last time at which a session's report was measured, or its lease was fresh.
	measuredAt clock.Millis

	// channels is indexed by ChannelID, and sampledChannels lists those with a size sample in the current slot.
	channels        []channelModel
	sampledChannels []*channelModel
	recentSegments  [1 << segmentTableBits]recentSegment
	// sizeFactor is the mean of the channels' size factors, weighted by their load.
	sizeFactor    float32
	sizeSampledAt clock.Millis
	// pops is indexed by PopID, and usedPops lists those of the edge's regions.
	pops     []popView
	usedPops []topology.PopID
	// fallbackWeights is the scratch space of ListFallbacks, indexed by PopID.
	fallbackWeights []float64
	// regions is indexed by RegionID, and plans by ShardID. Only the edge's own are filled.
	regions []regionView
	plans   []shardPlan
}

type regionView struct {
	// isps is indexed like Deployment.ISPs.
	isps []ispView
	// freshAt is when a lease of the region last permitted a raise.
	freshAt clock.Millis
	// blockedAt is when a module player that may use the region's PoPs last found no token with which to leave a failing PoP.
	blockedAt     clock.Millis
	hasFailingPop bool
	surge         surge
	turnover      turnover
}

type ispView struct {
	shard topology.ShardID
	// links is indexed by provider.
	links []link
}

// New returns a dispatcher with no observations.
func New(env role.Environment, tokens Tokens) *Dispatcher {
	d := &Dispatcher{
		self: env.Self, tokens: tokens, random: *rand.NewPCG(env.Incarnation, 1), slotNumber: env.StartedAt / slotLength, sizeFactor: 1,
	}
	d.Reconfigure(env.StartedAt, env.Settings)
	return d
}

// Reconfigure installs updated settings.
func (d *Dispatcher) Reconfigure(now clock.Millis, updated *settings.Settings) {
	t := updated.Topology
	d.settings = updated
	d.parameters = policy.ResolveOrDefault(t.Deployment.Policy)
	d.SetReportInterval(clock.FromDuration(t.Deployment.Player.ReportInterval))
	d.longIntervalMs = float32(clock.FromDuration(t.Deployment.Player.GetLongReportInterval()))
	d.sampledChannels = nil
	d.channels = sliceutil.Extend(d.channels, len(t.Channels))
	for index := range t.Channels {
		d.channels[index].configure(&t.Channels[index])
	}
	d.usedPops = t.ListEdgePops(d.self)
	d.pops = sliceutil.Extend(d.pops, len(t.Pops))
	d.fallbackWeights = make([]float64, len(t.Pops))
	for index := range t.Pops {
		d.pops[index].configure(&t.Pops[index])
	}
	d.regions = sliceutil.Extend(d.regions, len(t.Regions))
	d.plans = sliceutil.Extend(d.plans, len(t.Shards))
	servedRegions := t.ListEdgeRegions(d.self)
	for id := range d.regions {
		if !slices.Contains(servedRegions, topology.RegionID(id)) {
			d.regions[id] = regionView{}
			for _, shard := range t.Regions[id].Shards {
				d.plans[shard] = shardPlan{}
			}
		}
	}
	for _, id := range servedRegions {
		region := &d.regions[id]
		region.isps = sliceutil.Extend(region.isps, len(t.Deployment.ISPs))
		for index := range t.Deployment.ISPs {
			isp := &region.isps[index]
			isp.shard, _ = t.ShardOf(topology.NewCohortID(id, index, 0))
			isp.links = sliceutil.Extend(isp.links, len(t.Deployment.Providers))
		}
		for _, shard := range t.Regions[id].Shards {
			plan := &d.plans[shard]
			plan.candidates = t.Regions[id].Pops
			plan.pops = sliceutil.Extend(plan.pops, len(t.Pops))
			d.updateTargets(now, plan)
		}
	}
}

// SetReportInterval sets the expected time between two reports of a session, which an overload stretches.
func (d *Dispatcher) SetReportInterval(interval clock.Millis) {
	d.intervalMs, d.stretchedTTLSeconds = float32(interval), 0
	if interval > clock.FromDuration(d.settings.Topology.Deployment.Player.ReportInterval) {
		d.stretchedTTLSeconds = uint8(numeric.DivideRoundingUp(interval, clock.Second))
	}
	d.maxViewerMs = min(4*d.intervalMs, math.MaxUint8*float32(telemetry.EventTimeUnit))
}

// Tick advances the windows of the PoPs, and adapts the target bitrates to the newest measurements.
func (d *Dispatcher) Tick(now clock.Millis) {
	elapsedSlotCount := int(now/slotLength - d.slotNumber)
	if elapsedSlotCount <= 0 {
		return
	}
	elapsed := clock.Millis(elapsedSlotCount) * slotLength
	previousSecond := d.getSecond()
	d.slotNumber = now / slotLength
	d.updateSizeFactors(now)
	for index := range d.channels {
		d.channels[index].decayReach(elapsed)
	}
	for index := range d.regions {
		d.regions[index].hasFailingPop = false
		d.regions[index].surge.startSlot()
		d.regions[index].turnover.advance(elapsed)
	}
	for _, pop := range d.usedPops {
		view := &d.pops[pop]
		view.audience.expire(previousSecond, d.getSecond())
		d.advanceUnseen(view, elapsed)
		view.rotate(elapsedSlotCount)
		view.summarize(now, d.sizeFactor)
		view.diagnose(now, d.canRetest(now))
		if view.isFailing {
			d.regions[view.Region].hasFailingPop = true
		}
		d.addHeadroom(pop)
		view.peakSpare = max(view.peakSpare*peakSpareRetention, d.measureSpare(pop))
	}
	for index := range d.plans {
		d.updateTargets(now, &d.plans[index])
	}
}

// RecordSignal installs a pop-agent's estimate of a PoP.
func (d *Dispatcher) RecordSignal(now clock.Millis, pop topology.PopID, signal *message.PopSignal) {
	view := &d.pops[pop]
	view.signal = signal
	view.signalAt = now
	view.roundCapacity()
	view.diagnose(now, d.canRetest(now))
}

// canRetest reports whether the audience has fresh telemetry, so that a session on a PoP would show whether that works.
func (d *Dispatcher) canRetest(now clock.Millis) bool { return now-d.measuredAt <= telemetry.MaxAge }

// BuildObservation returns what the edge's sessions recently measured on a PoP, or nil.
func (d *Dispatcher) BuildObservation(_ clock.Millis, pop topology.PopID) *message.PopObservation {
	return d.pops[pop].observation
}

func (d *Dispatcher) getISP(cohort topology.CohortID) *ispView {
	return &d.regions[cohort.Region()].isps[cohort.ISP()]
}

// drawUniform returns a random number in [0, 1).
func (d *Dispatcher) drawUniform() float32 { return convertToUniform(d.random.Uint64()) }

func convertToUniform(bits uint64) float32 { return float32(bits>>40) / (1 << 24) }

// SelectRung returns a session's rung under ceilingKbps.
func SelectRung(ladder topology.Ladder, ceilingKbps uint32, dither float32) int {
	return ladder.SelectRung(ceilingKbps, dither)
}
