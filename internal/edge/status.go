package edge

import (
	"cmp"
	"math"
	"slices"

	"kiwara.example/steer/internal/base/sliceutil"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/experience"
	"kiwara.example/steer/internal/protocol/latelog"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	worstCohortCount = 32
	// maxSampledCount bounds the time for which SampleSessions holds the core.
	maxSampledCount = 1 << 17
	// lateMeasurementAge is the age from which the status counts a measurement as missing.
	lateMeasurementAge = telemetry.MaxWindow / 2
	// maxBitratePassCount is the number of passes of the sweep for which a reported bitrate counts. Only logs show that of a stock
	// player, so its reports have none once it has moved to a PoP without prompt logs.
	maxBitratePassCount = uint8(telemetry.MaxAge / clock.Second)
)

// viewerState is a session's state at its last report.
type viewerState struct {
	path topology.PopID
	// directedPath is the target of the last join or move.
	directedPath                                             topology.PopID
	bitrateKbps                                              uint16
	isStalled, isSteered, isPassive, lacksModule, lacksGroup bool
	progress                                                 progress
	// bitratePassCount is the number of passes since the report of bitrateKbps.
	bitratePassCount uint8
}

// isWatching reports whether s counts as a viewer. The edge may learn of a passive player only when a gate renews its grant.
func (s *session) isWatching(now, inactiveBefore clock.Millis) bool {
	if s.playback.isPassive && s.playback.path != topology.NoPop {
		inactiveBefore -= polling.GateRenewalInterval
	} else if ttl := s.dispatch.GetStretchedTTL(); ttl != 0 {
		inactiveBefore = min(inactiveBefore, now-3*ttl/2)
	} else if s.dispatch.HasLongInterval() {
		inactiveBefore -= (now - inactiveBefore) / 2
	}
	return s.reportedAt >= inactiveBefore && !s.charge.IsAtAnotherEdge(now)
}

func (p *viewerState) update(report *player.Report, isSteered bool) {
	if !p.isMoveUnconfirmed(report) {
		p.path = report.Path
	}
	p.isSteered = isSteered
	p.isPassive = report.Kind == player.Passive
	p.lacksModule, p.lacksGroup = report.Kind != player.Module, report.LacksGroup
	if report.Flags&measurementFlags != 0 {
		p.isStalled = report.Flags&player.Stalled != 0
	}
	if report.Flags&player.HasBitrate != 0 {
		p.bitrateKbps, p.bitratePassCount = uint16(min(report.BitrateKbps, math.MaxUint16)), 0
	}
}

// isMoveUnconfirmed reports whether the viewer may still be on p.path, although report names another.
func (p *viewerState) isMoveUnconfirmed(report *player.Report) bool {
	return report.Flags&player.PathUnconfirmed != 0 && p.path != topology.NoPop
}

// recordMeasurement notes whether report had a timely measurement. None is expected of a passive player.
func (s *session) recordMeasurement(now clock.Millis, report *player.Report, isMeasured bool) {
	if s.playback.isPassive || isMeasured && now-report.MeasuredAt() < lateMeasurementAge {
		s.unmeasuredCount = 0
	} else if s.unmeasuredCount < math.MaxUint8 {
		s.unmeasuredCount++
	}
}

// describe fills viewer in place. A copy of a struct whose small fields were just written waits for all pending stores.
func (c *sessionStatistics) describe(s *session, viewer *nodestatus.Session) {
	p := &s.playback
	viewer.Cohort = s.cohort
	viewer.Pop = p.path
	viewer.BitrateKbps = p.bitrateKbps
	viewer.IsStalled = p.isStalled
	viewer.IsSteered = p.isSteered
	viewer.IsPassive = p.isPassive
	viewer.LacksModule = p.lacksModule
	viewer.LacksGroup = p.lacksGroup
	viewer.IsUnmeasured = s.unmeasuredCount > c.maxUnmeasuredCounts[s.channel]
	viewer.Channel = s.channel
	viewer.ID = s.id
	viewer.HasState = p.progress&progressHasState != 0 && !viewer.IsUnmeasured
}

// sessionStatistics counts the sessions during each pass of the sweep, so that it adds no work to a report.
type sessionStatistics struct {
	topology *topology.Topology
	// cohorts is indexed by RegionID and Topology.IndexInRegion. A region's slice is created on first use.
	cohorts [][]message.Headcount
	// steered and unsteered are indexed by PopID.
	steered, unsteered []message.Headcount
	waitingCount       int64
	waitingSessions    experience.Sketch
	// lastPass has the audience fields of the last complete pass.
	lastPass   *message.EdgeStatus
	moveCounts map[[2]topology.PopID]int64
	movesSince clock.Millis
	lateLogs   latelog.Publisher
	// recountUntil is the time until which the counts may include sessions that left while the edge was paused.
	recountUntil clock.Millis
	// maxUnmeasuredCounts has, by channel, the number of reports in a row without a measurement that a healthy session can
	// have. A player may measure only once per segment, and a joiner has nothing to measure until it has a path.
	maxUnmeasuredCounts []uint8
}

// reconfigure keeps the counts of the current pass, since identifiers keep their meaning.
func (c *sessionStatistics) reconfigure(t *topology.Topology, now clock.Millis) {
	if c.topology == nil {
		c.moveCounts = map[[2]topology.PopID]int64{}
		c.movesSince = now
	} else if len(t.Deployment.DeviceClasses) != len(c.topology.Deployment.DeviceClasses) {
		// The indices of the cohorts have changed.
		clear(c.cohorts)
	}
	c.topology = t
	c.maxUnmeasuredCounts = make([]uint8, len(t.Channels))
	for id := range t.Channels {
		profile := &t.Channels[id].Player
		c.maxUnmeasuredCounts[id] = uint8(min(math.Ceil(profile.SegmentDuration.Seconds()/profile.ReportInterval.Seconds()), math.MaxUint8-1))
	}
	c.cohorts = sliceutil.Extend(c.cohorts, len(t.Regions))
	c.steered = sliceutil.Extend(c.steered, len(t.Pops))
	c.unsteered = sliceutil.Extend(c.unsteered, len(t.Pops))
}

func (c *sessionStatistics) count(now clock.Millis, s *session) {
	if s.playback.path == topology.NoPop {
		c.waitingCount++
		c.waitingSessions.AddSession(s.id)
		if now-s.createdAt < clock.Second {
			c.getCohortCounts(s.cohort).RefusedCount++
		}
		return
	}
	if s.playback.bitratePassCount++; s.playback.bitratePassCount > maxBitratePassCount {
		s.playback.bitrateKbps = 0
	}
	var viewer nodestatus.Session
	c.describe(s, &viewer)
	if viewer.IsSteered {
		viewer.AddTo(&c.steered[viewer.Pop], c.topology, 1)
	} else {
		viewer.AddTo(&c.unsteered[viewer.Pop], c.topology, 1)
	}
	viewer.AddTo(c.getCohortCounts(s.cohort), c.topology, 1)
}

func (c *sessionStatistics) getCohortCounts(cohort topology.CohortID) *message.Headcount {
	cohorts := &c.cohorts[cohort.Region()]
	index := c.topology.IndexInRegion(cohort)
	if index >= len(*cohorts) {
		*cohorts = sliceutil.Extend(*cohorts, c.topology.CohortsPerRegion())
	}
	return &(*cohorts)[index]
}

// sumHeadcounts returns a new headcount for the group key.
func sumHeadcounts(key uint32, parts ...*message.Headcount) *message.Headcount {
	sum := &message.Headcount{Key: key}
	for _, part := range parts {
		sum.Add(part)
	}
	return sum
}

func (c *sessionStatistics) finishPass() {
	pass := &message.EdgeStatus{WaitingCount: c.waitingCount, WaitingSketch: c.waitingSessions, Steered: &message.Headcount{}, Unsteered: &message.Headcount{}}
	for pop := range c.steered {
		if steered, unsteered := &c.steered[pop], &c.unsteered[pop]; steered.ViewerCount+unsteered.ViewerCount > 0 {
			pass.Steered.Add(steered)
			pass.Unsteered.Add(unsteered)
			pass.Pops = append(pass.Pops, sumHeadcounts(uint32(pop), steered, unsteered))
		}
	}
	c.sumCohorts(pass)
	for index, cohort := range pass.WorstCohorts {
		pass.WorstCohorts[index] = sumHeadcounts(cohort.Key, cohort)
	}
	for _, cohorts := range c.cohorts {
		clear(cohorts)
	}
	clear(c.steered)
	clear(c.unsteered)
	c.lastPass = pass
	c.waitingCount, c.waitingSessions = 0, nil
}

// sumCohorts sets the regions, ISPs, shards and worst cohorts of pass.
func (c *sessionStatistics) sumCohorts(pass *message.EdgeStatus) {
	t := c.topology
	regions := make([]message.Headcount, len(t.Regions))
	isps := make([]message.Headcount, len(t.Deployment.ISPs))
	shards := make([]message.Headcount, len(t.Shards))
	deviceCount := len(t.Deployment.DeviceClasses)
	for region, cohorts := range c.cohorts {
		for index := range cohorts {
			counts := &cohorts[index]
			if counts.ViewerCount+counts.RefusedCount == 0 {
				continue
			}
			cohort := topology.NewCohortID(topology.RegionID(region), index/deviceCount, index%deviceCount)
			shard, _ := t.ShardOf(cohort)
			regions[region].Add(counts)
			isps[cohort.ISP()].Add(counts)
			shards[shard].Add(counts)
			if counts.ViewerCount > 0 {
				counts.Key = uint32(cohort)
				pass.WorstCohorts = nodestatus.InsertWorstCohort(pass.WorstCohorts, counts, t, worstCohortCount)
			}
		}
	}
	pass.Regions = listNonEmpty(regions)
	pass.Isps = listNonEmpty(isps)
	pass.Shards = listNonEmpty(shards)
}

// listNonEmpty returns the groups that have sessions, each with its index as its key.
func listNonEmpty(groups []message.Headcount) (listed []*message.Headcount) {
	for index := range groups {
		if group := &groups[index]; group.ViewerCount+group.RefusedCount > 0 {
			group.Key = uint32(index)
			listed = append(listed, group)
		}
	}
	return listed
}

// takeMoves returns the moves since the previous call, and that interval.
func (c *sessionStatistics) takeMoves(now clock.Millis) (moves []*message.MoveCount, interval clock.Millis) {
	for pair, count := range c.moveCounts {
		moves = append(moves, &message.MoveCount{FromPop: uint32(pair[0]), ToPop: uint32(pair[1]), Count: count})
	}
	slices.SortFunc(moves, func(a, b *message.MoveCount) int {
		return cmp.Or(cmp.Compare(a.FromPop, b.FromPop), cmp.Compare(a.ToPop, b.ToPop))
	})
	clear(c.moveCounts)
	interval = now - c.movesSince
	c.movesSince = now
	return moves, interval
}

// FillStatus adds the edge's part to the node's status.
func (e *Edge) FillStatus(now clock.Millis, result *message.NodeStatus) {
	pass := e.statistics.lastPass
	moves, interval := e.statistics.takeMoves(now)
	recountDuration := now - e.getInactivityLimit(now) + 2*nodestatus.Interval
	if interval > nodestatus.MaxAge {
		// Requests that queued during the pause make their sessions seem present until the inactivity limit.
		e.statistics.recountUntil = now + recountDuration
	}
	isRecounting := now < e.statistics.recountUntil
	if isRecounting {
		pass = nil
	}
	result.Edge = &message.EdgeStatus{
		IsRecounting: isRecounting, Isps: pass.GetIsps(), Shards: pass.GetShards(),
		Regions: pass.GetRegions(), Pops: pass.GetPops(), WorstCohorts: pass.GetWorstCohorts(),
		Steered: pass.GetSteered(), Unsteered: pass.GetUnsteered(), WaitingCount: pass.GetWaitingCount(), WaitingSketch: pass.GetWaitingSketch(),
		Moves: moves, IntervalMs: int64(interval), BudgetConfirmed: e.limiter.IsConfirmed(now),
		Experience: e.experience.takePart(now),
		Receipt:    e.limiter.GetReceipt(), LateLogs: e.statistics.lateLogs.ListSamples(now), IsStarting: now < e.env.StartedAt+recountDuration,
	}
	if !isRecounting {
		result.Edge.Channels = e.channels.lastPass
		result.Edge.Arms = e.experience.lastArms
	}
	e.tokens.fillStatus(now, result.Edge)
	result.Edge.LoggedAtMs = slices.Clone(e.usage.loggedAtMs)
	t := e.env.Settings.Topology
	for _, region := range t.ListEdgeRegions(e.env.Self) {
		for _, shard := range t.Regions[region].Shards {
			if now-clock.Millis(e.leases.batches[shard].GetNonce().GetCreatedAtMs()) > telemetry.MaxAge {
				result.Edge.StaleShardCount++
			}
		}
	}
	switch {
	case e.ShouldRedirectJoin(now) || e.peers.handover.isDraining:
		result.UnreadyReason = "it is starting, stopping, cut off or full, and sends its players to a peer"
	case e.tokens.acceptedAt == 0:
		result.UnreadyReason = "it has not reached a pop-agent yet"
	case !e.IsClockAnnounced(now):
		result.UnreadyReason = "the other edges do not know its clock yet"
	case !e.supply.isKnown:
		result.UnreadyReason = "no shard has sold it credit or confirmed the budget yet"
	}
}

// RecordLateLines adds one request's log lines of the passive players of provider to the status.
func (e *Edge) RecordLateLines(now clock.Millis, provider int, delivery *latelog.Sample) {
	e.statistics.lateLogs.AddDelivery(now, provider, delivery)
}

// SampleSessions returns the sessions that have a path: all of them, or an even sample on a large edge. Each one
// returned stands for weight sessions.
func (e *Edge) SampleSessions(now clock.Millis) (sessions []nodestatus.Session, weight int64) {
	stride := e.sessions.slotCount/maxSampledCount + 1
	inactiveBefore := e.getInactivityLimit(now)
	sessions = make([]nodestatus.Session, 0, e.sessions.slotCount/stride+1)
	for slot := uint32(0); slot < e.sessions.slotCount; slot += stride {
		if s := e.sessions.getSlot(slot); s.isWatching(now, inactiveBefore) && s.playback.path != topology.NoPop {
			sessions = append(sessions, nodestatus.Session{})
			e.statistics.describe(s, &sessions[len(sessions)-1])
		}
	}
	return sessions, int64(stride)
}
