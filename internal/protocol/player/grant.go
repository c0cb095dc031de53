package player

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/promise"
	"kiwara.example/steer/internal/runtime/clock"
)

// JoinRetryDelay is the Retry-After of a join that the session API refuses.
const JoinRetryDelay = clock.Second

// IdleTimeout is the time without a download after which a session's next request is an arrival at its PoP.
const IdleTimeout clock.Millis = promise.IdleTimeoutMs

// minBucketSegmentCount is the number of the largest segments that a token bucket holds at least.
const minBucketSegmentCount = 3

// Grant states what a session has paid for: the ceiling Kbps until CeilingUntil, one rung lower until ReducedUntil, and
// then the lowest rung.
type Grant struct {
	CeilingUntil clock.Millis
	ReducedUntil clock.Millis
	// IdleUntil is the time after which an idle session must join again before it downloads.
	IdleUntil clock.Millis
	// Kbps is a nominal video bitrate, or 0 for no grant.
	Kbps uint32
	// Clock is the clock of the grant's times. A player that keeps its grant can echo a later reply of another edge.
	Clock ClockID
	// CoversManifest means that the top of the session's manifest was chosen to fit the cap. Only then may a player without
	// the module be given a pathway that has no gate.
	CoversManifest bool
	// ForbidsRaise means that a gate keeps its own ceiling if that is lower. An edge that may raise no ceiling sets it,
	// because a peer may have pushed the gate a cut that the player's state lacks.
	ForbidsRaise bool
	// IsUnpaid means that no credit is known to have paid for the steps above the floor: nothing enforces them on the session's
	// PoP, or only its player or gate has dated them.
	IsUnpaid bool
}

// IsUndated reports whether g has been converted from an unknown clock, so that its steps may or may not have ended.
func (g Grant) IsUndated() bool { return g.Kbps != 0 && g.CeilingUntil == 0 }

// GrantStep is one part of a grant, in the form that the module and the gates enforce.
type GrantStep struct {
	// Until is the end of the step. The last step ends only for an idle session.
	Until clock.Millis
	Rung  int
	// BucketKbps is the refill rate of the session's token bucket, which counts all media bytes, retries included.
	BucketKbps uint32
}

// ListSteps returns the ceiling, the reduced ceiling and the floor of g.
func (g Grant) ListSteps(channel *topology.Channel) [3]GrantStep {
	rung := channel.Ladder.FindRung(g.Kbps)
	steps := [3]GrantStep{
		{Until: g.CeilingUntil, Rung: rung},
		{Until: max(g.CeilingUntil, g.ReducedUntil), Rung: max(0, rung-1)},
		{Until: max(g.CeilingUntil, g.ReducedUntil, g.IdleUntil)},
	}
	for index := range steps {
		steps[index].BucketKbps = channel.Renditions[steps[index].Rung].BucketKbps
	}
	return steps
}

// GetBucketDepth returns the capacity of a session's token bucket, as a duration of its refill rate. It pays for
// filling an empty buffer.
func GetBucketDepth(channel *topology.Channel) clock.Millis {
	top := channel.Renditions[len(channel.Renditions)-1]
	largestSegment := clock.FromDuration(channel.Player.SegmentDuration) * clock.Millis(top.BandwidthKbps) / clock.Millis(top.BucketKbps)
	return max(clock.FromDuration(channel.Player.MaxBuffer), minBucketSegmentCount*largestSegment)
}

// RungAt returns the rung that g permits at instant.
func (g Grant) RungAt(ladder topology.Ladder, instant clock.Millis) int {
	rung := ladder.FindRung(g.Kbps)
	if instant < g.CeilingUntil {
		return rung
	}
	if instant < g.ReducedUntil {
		return max(0, rung-1)
	}
	return 0
}

// RungAfterReply returns the lowest rung that g can have reached when its player takes a reply that is issued now. The
// player counts the ceiling's lifetime from its request, up to ReplyTimeout before the issue, and the reply may take as long.
func (g Grant) RungAfterReply(ladder topology.Ladder, now clock.Millis) int {
	return g.RungAt(ladder, now+2*ReplyTimeout)
}

// EndExpiringSteps returns g with the steps above RungAfterReply ended at now.
func (g Grant) EndExpiringSteps(now clock.Millis) Grant {
	horizon := now + 2*ReplyTimeout
	if g.CeilingUntil <= horizon {
		g.CeilingUntil = min(g.CeilingUntil, now)
	}
	if g.ReducedUntil <= horizon {
		g.ReducedUntil = min(g.ReducedUntil, now)
	}
	return g
}
