package ledger_test

import (
	"cmp"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/dispatch"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// network is how the PoPs serve every request.
type network int

const (
	// networkNormal takes a fifth of a segment's duration.
	networkNormal network = iota
	// networkInstant fills a whole buffer within one step.
	networkInstant
	// networkBlocked sends no bytes, so buffers drain.
	networkBlocked
	// networkFailing sends all bytes of a request and then fails it.
	networkFailing
	networkCount
)

// viewer is a player that always requests the highest rung that its ceiling permits.
type viewer struct {
	id                 uint64
	edgeIndex          int
	channel            topology.ChannelID
	segment, maxBuffer clock.Millis
	path               topology.PopID
	// held is on the issuer's clock, and ceiling on the true one.
	held, ceiling           player.Grant
	heldIssuedAt, repliedAt clock.Millis
	reportAt, retryAt       clock.Millis
	buffer                  clock.Millis
	kbps                    uint32
	// remainingBytes is 0 unless a request is in flight.
	remainingBytes int64
	errorCount     uint8
	waste          wasteAccount
	ignoresCeiling bool
	reachesNoEdge  bool
	// unsteeredKbps is the constant bitrate of a session that chose its own path and takes no directive, or 0.
	unsteeredKbps uint32
	kind          player.Kind
	// bucket is the module's own or, for the other kinds, that of the gate on path.
	bucket player.TokenBucket
	// reportedKbps replaces the true bitrate in the reports, unless it is 0.
	reportedKbps uint32
	// maxKbps is the top of the manifest, or 0.
	maxKbps uint16
	// A player that has paused for player.IdleTimeout isResuming until an edge admits it.
	hasBucket, isPaused, isResuming bool
	downloadedAt                    clock.Millis
	// A player that pollsWhilePaused downloads nothing. Its reports say so only if reportsPause is set.
	pollsWhilePaused, reportsPause bool
	// isStale means that the cohort has no fresh telemetry.
	isStale bool
	// openedAt is the start of a second tab until its first grant, and otherwise 0.
	openedAt clock.Millis
}

// tabDetectionLength is the time for which a gate serves a tab without a seat: two renewals, and one that follows the fork.
const tabDetectionLength = 38 * clock.Second

func (v *viewer) getChannel(w *world) *topology.Channel { return &w.model.Topology.Channels[v.channel] }

func (v *viewer) getDither() float32 { return float32(v.id*2654435761%1024) / 1024 }

func (v *viewer) buildReport(now, segment clock.Millis) player.Report {
	report := player.Report{
		Session: v.id, Held: v.held, HeldIssuedAt: v.heldIssuedAt, ElapsedMs: int32(now - v.repliedAt), Path: v.path,
		BitrateKbps: v.kbps, BufferMs: uint32(v.buffer), ErrorCount: v.errorCount, Flags: player.HasBitrate | player.HasBuffer,
	}
	report.BitrateKbps = cmp.Or(v.reportedKbps, v.kbps)
	report.Kind = v.kind
	report.Channel = v.channel
	report.MaxKbps = v.maxKbps
	report.Issuer = v.held.Clock
	report.IsNewTab = v.openedAt != 0
	if v.pollsWhilePaused && v.reportsPause {
		report.IsPaused = true
	}
	if !v.hasBucket {
		report.Flags |= player.NoBucket
	}
	if v.isResuming && v.kind == player.Module {
		report.Path = topology.NoPop
	}
	if v.remainingBytes > 0 {
		report.Flags |= player.HasRequest
		report.RequestBytes = uint32(int64(v.kbps)*int64(segment)/8 - v.remainingBytes)
	}
	v.errorCount = 0
	v.waste.RecordReport(true)
	return report
}

func (v *viewer) takeDirective(w *world, directive player.Directive) {
	v.heldIssuedAt = directive.IssuedAt
	v.repliedAt = w.now
	channel := v.getChannel(w)
	if directive.Ceiling.Kbps != 0 {
		v.waste.RecordReply()
		v.bucket.Refill(w.now, channel, v.ceiling.ListSteps(channel))
		v.held = directive.Ceiling
		v.ceiling = directive.Ceiling
		v.ceiling.CeilingUntil += w.now - directive.IssuedAt
		v.ceiling.ReducedUntil += w.now - directive.IssuedAt
		v.ceiling.IdleUntil += w.now - directive.IssuedAt
		v.isResuming, v.openedAt = false, 0
	}
	if directive.MoveTo != topology.NoPop {
		if v.path == topology.NoPop || v.kind != player.Module {
			v.bucket = player.NewTokenBucket(w.now, channel)
		}
		v.maxKbps = directive.MaxKbps
		v.path = directive.MoveTo
		v.remainingBytes = 0
	}
}

// setPaused starts or ends a pause, in which the player neither downloads nor reports.
func (v *viewer) setPaused(now clock.Millis, isPaused bool) {
	v.isResuming = v.isResuming || v.isPaused && v.path != topology.NoPop && now-v.downloadedAt >= player.IdleTimeout
	v.isPaused = isPaused
}

// isBounded reports whether a token bucket limits the player on its path.
func (v *viewer) isBounded(w *world) bool {
	return v.hasBucket && (v.kind == player.Module || w.model.Topology.Pops[v.path].Gate != "")
}

// isLockedOut reports whether the player, if it is idle, needs an edge before it can download.
func (v *viewer) isLockedOut(w *world) bool {
	if !v.isBounded(w) {
		return w.model.MediaURLLifetime != 0 && w.now >= v.repliedAt+w.model.MediaURLLifetime
	}
	return v.kind == player.Module || w.now >= v.ceiling.IdleUntil
}

// advance plays and downloads for one step, and returns the bytes that the viewer's PoP sent.
func (v *viewer) advance(w *world) (byteCount int64) {
	if v.path == topology.NoPop || v.isPaused || v.pollsWhilePaused || v.isResuming && v.isLockedOut(w) {
		return 0
	}
	if v.openedAt != 0 && v.isBounded(w) && w.now >= v.openedAt+tabDetectionLength {
		return 0
	}
	v.isResuming = false
	v.downloadedAt = w.now
	ladder := v.getChannel(w).Ladder
	v.buffer = max(0, v.buffer-step)
	for v.remainingBytes > 0 || v.startRequest(w) {
		sent := v.remainingBytes
		switch w.network {
		case networkBlocked:
			return byteCount
		case networkFailing:
			v.remainingBytes = 0
			v.retryAt = w.now + w.retryInterval
			v.errorCount++
			if v.kbps > ladder[0] && v.unsteeredKbps == 0 {
				v.waste.RecordFailure(int32(int64(v.kbps) * int64(v.segment) / 8))
			}
			return byteCount + sent
		case networkNormal:
			sent = min(sent, 5*int64(v.kbps)*int64(step)/8)
		}
		byteCount += sent
		v.remainingBytes -= sent
		if v.remainingBytes > 0 {
			break
		}
		v.buffer += v.segment
		v.waste.RecordSaving((int32(ladder[v.ceiling.RungAt(ladder, w.now)]) - int32(v.kbps)) * int32(v.segment) / 1000)
	}
	return byteCount
}

func (v *viewer) startRequest(w *world) bool {
	if w.now < v.retryAt || v.buffer > v.maxBuffer-v.segment {
		return false
	}
	ladder := v.getChannel(w).Ladder
	v.kbps = max(v.unsteeredKbps, ladder[v.ceiling.RungAt(ladder, w.now)])
	if v.waste.IsOwed() && !w.ignoresWaste && !v.hasBucket {
		v.kbps = ladder[0]
	}
	if channel := v.getChannel(w); v.isBounded(w) {
		v.bucket.Refill(w.now, channel, v.ceiling.ListSteps(channel))
		rung, ok := v.bucket.SelectRung(channel, ladder.FindRung(v.kbps))
		if !ok {
			return false
		}
		v.kbps = ladder[rung]
	} else if v.hasBucket {
		v.kbps = uint32(cmp.Or(v.maxKbps, topKbps))
	}
	if v.ignoresCeiling {
		v.kbps = topKbps
	}
	encoding := v.getChannel(w).Encoding
	mediaBytes := int64(float64(v.kbps)*w.sizeFactor+float64(encoding.AudioKbps)) * int64(v.segment) / 8
	v.bucket.TakeBytes(mediaBytes)
	v.remainingBytes = int64(float64(mediaBytes) * (1 + encoding.OverheadRatio))
	return true
}

// exchange sends the report of v to its edge. After no reply from a dead or paused edge, v uses the next one.
func (w *world) exchange(v *viewer) {
	e := w.edges[v.edgeIndex]
	report := v.buildReport(w.now, v.segment)
	if v.reachesNoEdge || v.isPaused {
		return
	}
	if e.limiter == nil || e.isPaused || int(v.channel) >= len(e.settings.Topology.Channels) {
		v.edgeIndex = (v.edgeIndex + 1) % len(w.edges)
		return
	}
	if e.sessions[v.id] == nil {
		e.sessions[v.id] = &testSession{}
	}
	s := e.sessions[v.id]
	now := w.now + e.skew
	s.reportedAt = w.now
	// As a real edge does, it takes the earliest times that those of another process can stand for.
	if report.Held.Kbps != 0 {
		report.Held = (&player.Clocks{Own: e.clockID, Proven: []uint32{uint32(report.Held.Clock)}}).ConvertGrant(report.Held)
	}
	if v.unsteeredKbps != 0 {
		e.limiter.ObserveUnsteered(now, &s.charge, &report, topKbps)
		return
	}
	e.limiter.Observe(now, &s.charge, &report, v.heldIssuedAt != 0)
	directive := player.Directive{IssuedAt: now, MoveTo: topology.NoPop}
	target, rung := w.propose(v)
	ladder := v.getChannel(w).Ladder
	proposal := spendlimit.Proposal{
		Report: &report, Pop: target, Rung: rung, KeptRung: min(rung, v.held.RungAfterReply(ladder, now)), Dither: v.getDither(), IsStale: v.isStale,
	}
	proposal.RequestsUngatedFallback = report.Kind != player.Module && w.model.UngatedFallbackPrice > 0
	if v.path == topology.NoPop {
		report.MaxKbps = topKbps
	}
	if v.path == topology.NoPop && proposal.RequestsUngatedFallback {
		// As the dispatcher does, the edge rounds the mean manifest to a rung by the session's dither.
		manifestRung := dispatch.SelectRung(ladder, uint32(min(topKbps, e.limiter.ComputeViewerKbps(report.Cohort.Region(), target))), v.getDither())
		report.MaxKbps = uint16(e.limiter.LimitManifestKbps(now, &report, target, ladder[manifestRung]))
	}
	directive.MaxKbps = report.MaxKbps
	if target != report.Path && w.hasHeadroom(target) {
		var ok bool
		directive.Ceiling, ok = e.limiter.Authorize(now, &s.charge, &proposal)
		if ok {
			directive.MoveTo = target
			w.pops[target].arrivalTimes = append(w.pops[target].arrivalTimes, w.now)
		} else {
			w.refusalCount++
		}
	}
	if directive.MoveTo == topology.NoPop && report.Path != topology.NoPop {
		proposal.Pop = v.path
		directive.Ceiling, _ = e.limiter.Authorize(now, &s.charge, &proposal)
	}
	directive.Ceiling.Clock = e.clockID
	if !w.areRepliesLost && w.random.Float64() >= w.lossRatio {
		if w.abandonsWholeSegments && directive.MoveTo != topology.NoPop && v.path != topology.NoPop {
			w.bill(v.path, int64(v.kbps)*int64(v.segment)/8)
		}
		v.takeDirective(w, directive)
	}
	// As a real edge does, one that has lost the ledger sends its players to a peer that has not.
	peerIndex := (v.edgeIndex + 1) % len(w.edges)
	if peer := w.edges[peerIndex]; w.redirectsPlayers && !e.limiter.IsConfirmed(now) && peer.limiter != nil && peer.limiter.IsConfirmed(w.now) {
		e.limiter.Deactivate(now, &s.charge)
		v.edgeIndex = peerIndex
	}
}
