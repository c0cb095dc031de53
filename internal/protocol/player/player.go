// Package player defines what a player and an edge exchange: reports and directives.
package player

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// ReplyTimeout is the time after sending a report beyond which a player discards the reply.
	ReplyTimeout = clock.Second
	// StepInterval is the time between two downward steps of an expired ceiling.
	StepInterval = clock.Second
	// SafetyFactor is the share of its throughput estimate up to which a typical player chooses a rung.
	SafetyFactor = 0.8
)

// Kind says what an edge can make a player do.
type Kind uint8

// The kinds of player.
const (
	// Module runs steer's code: it obeys a grant, keeps its token bucket, and restarts a request on a move.
	Module Kind = iota
	// Standard has content steering only. It knows no ceiling, and fails over unasked.
	Standard
	// Passive never polls, and is seen only in CDN logs.
	Passive
	// KindCount is the number of kinds.
	KindCount
)

// ReportFlags says which measurements a report contains; an absent measurement is not zero.
type ReportFlags uint16

// The report flags.
const (
	// HasBitrate marks BitrateKbps as present.
	HasBitrate ReportFlags = 1 << iota
	// HasBuffer marks BufferMs as present.
	HasBuffer
	// HasThroughput marks ThroughputKbps as present.
	HasThroughput
	// HasRequest marks RequestAgeMs and RequestBytes as present: a request is in flight.
	HasRequest
	// Stalled means that playback has started and is now waiting for data.
	Stalled
	// Starting means that playback has not started yet.
	Starting
	// Leaving means that the session has ended.
	Leaving
	// HasSegment marks SegmentBytes and SegmentDownloadMs as present.
	HasSegment
	// Resuming means that the player was idle for IdleTimeout, and downloads nothing until a directive names a path.
	Resuming
	// AcceptsPush means that the edge can send the player a directive at any time.
	AcceptsPush
	// NoBucket marks a Module player that obeys its grant and keeps no TokenBucket. The edge charges its buffer fills
	// and failed requests one by one.
	NoBucket
	// HasAudio means that the player has measured only its audio track, as one that plays no video does.
	HasAudio
	// PathUnconfirmed means that Path is the one that the player was directed to, and that it may still use another.
	PathUnconfirmed
	// StepsDown marks a NoBucket player that knows no reduced step, and lowers an expired ceiling by one rung a second.
	StepsDown
	// RecentlyDirected means that an edge, perhaps another one, sent the player to a path a few seconds ago.
	RecentlyDirected
	// HasGatedPlaylist marks a Standard player whose HLS playlist lists no standard PoP without a gate.
	HasGatedPlaylist
)

// Report is one player's state.
type Report struct {
	Session uint64
	// Held echoes the last directive that the player took. It is the zero value before the first one.
	Held Grant
	// HeldIssuedAt and HeldIssuedClock echo IssuedAt and Clock of the last reply that the player took, or are 0.
	HeldIssuedAt    clock.Millis
	HeldIssuedClock ClockID
	// Issuer is the clock that Held named before its times were converted. A sender leaves it 0.
	Issuer ClockID
	// Route is a number that the sender chooses, and that a push to the session repeats.
	Route uint32
	// ElapsedMs is the time from taking that reply to the measurement. It is negative for an older measurement.
	ElapsedMs int32
	Cohort    topology.CohortID
	// BitrateKbps is the rung of the latest requested segment.
	BitrateKbps uint32
	// ThroughputKbps is the size of the last completed segment divided by the time since its request, on Path.
	ThroughputKbps uint32
	BufferMs       uint32
	RequestBytes   uint32
	// SegmentBytes and SegmentDownloadMs describe the last completed video segment.
	SegmentBytes      uint32
	SegmentDownloadMs uint16
	RequestAgeMs      uint16
	// SpanMs is the time from MeasuredAt to the newest part of a report that merges several measurements.
	SpanMs uint16
	// UnchangedMs is the time before MeasuredAt for which the player may have had these values without a download.
	UnchangedMs uint16
	// HeldLimitKbps is 0, or a ceiling that the player may have although Held is higher or absent. Nothing pays for it.
	HeldLimitKbps uint16
	// OverheadKbps is the rate at which a module downloads manifests.
	OverheadKbps uint16
	// MaxKbps is the top rung of the session's manifest or subscription, or 0 for the channel's.
	MaxKbps uint16
	// GroupKbps is 0, or the top rung that the shared playlists of Path list for the session. The edge sets it.
	GroupKbps uint16
	Channel   topology.ChannelID
	// Path is the PoP in use, or topology.NoPop for a joiner.
	Path topology.PopID
	// ErrorCount is the number of failed requests on Path since the previous report.
	ErrorCount uint8
	Kind       Kind
	Flags      ReportFlags
	// IsPaused means that the measurements are those of a paused player.
	IsPaused bool
	// AwaitsPayment means that the gate of Path holds the player until it has a grant at that price. Only an edge sets it.
	AwaitsPayment bool
	// IsNewTab means that another player has the session's seat, so that this one needs its own although it has a path. Only an edge sets it.
	IsNewTab bool
	// LacksGroup is that of playback.State.
	LacksGroup bool
	// IsDeferred marks a sample that a module has kept until its next report, which follows this one. It gets an empty directive.
	IsDeferred bool
}

// MeasuredAt returns a lower bound of the measurement's time on the clock of the edge that issued the echoed
// directive. Queueing on the way to the edge does not change it.
func (r *Report) MeasuredAt() clock.Millis { return r.HeldIssuedAt + clock.Millis(r.ElapsedMs) }

// IsDeferrable reports whether r shows no trouble that an edge should learn at once. web/player/socket.js has the same rule.
func (r *Report) IsDeferrable() bool {
	const minBufferMs, maxWaitMs, maxRequestAgeMs = 4000, 400, 750
	hasSlowRequest := r.Flags&HasRequest != 0 && (r.RequestAgeMs >= maxRequestAgeMs || r.RequestAgeMs >= maxWaitMs && r.RequestBytes == 0)
	return r.Flags&(HasBuffer|Stalled|Starting|Resuming) == HasBuffer && r.BufferMs >= minBufferMs && r.ErrorCount == 0 && !hasSlowRequest
}

// Directive is an edge's reply to a report. Its times are on the edge's clock; a player converts them by equating
// IssuedAt with the time at which it sent the report, so that a delayed reply expires no later.
type Directive struct {
	IssuedAt clock.Millis
	// Ceiling replaces the player's ceiling unless its Kbps is 0.
	Ceiling Grant
	// Clock is the clock of IssuedAt.
	Clock ClockID
	// MoveTo is the PoP to change to, or topology.NoPop to stay (or, for a joiner, to wait).
	MoveTo topology.PopID
	// MaxKbps is 0, or the top rung that the manifest of a joiner may have.
	MaxKbps uint16
	// ReportAfterMs is 0, or a longer report interval that the edge requests: it is overloaded, or the session is steady.
	ReportAfterMs uint16
	// RedirectToPeer tells the player to send its next report to another edge of its region.
	RedirectToPeer bool
	// MayDefer lets a module send its next sample together with the one after that, if Report.IsDeferrable.
	MayDefer bool
}
