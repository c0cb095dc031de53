package dispatch

import (
	"math"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// expirySlotCount bounds the lifetime of a presence, in seconds.
	expirySlotCount = 64
	// passiveLifetimeMs outlasts the time between two requests of a gate for the grant of a player that does not poll.
	passiveLifetimeMs = 40_000
)

// presence is a session's entry in the audience of one PoP.
type presence struct {
	// expirySecond is the Unix time at which the entry is removed, unless the session reports again.
	expirySecond uint32
	// kbps is the session's nominal bitrate.
	kbps  uint16
	pop   topology.PopID
	class telemetry.Class
}

type classSums [telemetry.ClassCount]struct{ count, kbps int64 }

// audience counts the edge's sessions on one PoP exactly, whatever their report intervals. The invariant is that total
// is the sum of expiring, which is indexed by presence.expirySecond modulo its length.
type audience struct {
	total    classSums
	expiring [expirySlotCount]classSums
}

func (a *audience) add(entry presence, sign int64) {
	for _, sums := range [...]*classSums{&a.total, &a.expiring[entry.expirySecond%expirySlotCount]} {
		sums[entry.class].count += sign
		sums[entry.class].kbps += sign * int64(entry.kbps)
	}
}

// expire removes the entries that expire in (previousSecond, second].
func (a *audience) expire(previousSecond, second uint32) {
	for offset := range min(second-previousSecond, expirySlotCount) {
		expired := &a.expiring[(second-offset)%expirySlotCount]
		for class := range expired {
			a.total[class].count -= expired[class].count
			a.total[class].kbps -= expired[class].kbps
		}
		*expired = classSums{}
	}
}

func (a *audience) encode() *message.PopAudience {
	module := a.total[telemetry.ClassModule]
	gated := a.total[telemetry.ClassGated]
	fixed := a.total[telemetry.ClassFixed]
	return &message.PopAudience{
		ModuleCount: float32(module.count), GatedCount: float32(gated.count), FixedCount: float32(fixed.count),
		ModuleKbps: float32(module.kbps), GatedKbps: float32(gated.kbps), FixedKbps: float32(fixed.kbps),
	}
}

// getSecond returns the Unix time up to which the audiences have expired.
func (d *Dispatcher) getSecond() uint32 { return uint32(d.slotNumber * slotLength / clock.Second) }

// countSession moves the session's entry to the audience of pop, and renews it.
func (d *Dispatcher) countSession(s *Session, kind player.Kind, pop topology.PopID, kbps uint32) {
	d.RemoveSession(s)
	view := &d.pops[pop]
	lifetimeMs := 1.5 * d.getExpectedGapMs(s)
	if kind == player.Passive {
		lifetimeMs *= 2
		if view.Gate != config.GateSelfRun {
			lifetimeMs = passiveLifetimeMs
		}
	}
	s.presence = presence{
		expirySecond: d.getSecond() + min(uint32(lifetimeMs/1000)+2, expirySlotCount-1),
		kbps:         uint16(min(kbps, math.MaxUint16)), pop: pop, class: view.getClass(kind, s.lacksGroup),
	}
	view.audience.add(s.presence, 1)
}

// RemoveSession stops counting a session that has ended or has gone to another edge.
func (d *Dispatcher) RemoveSession(s *Session) {
	if s.presence.expirySecond > d.getSecond() {
		d.pops[s.presence.pop].audience.add(s.presence, -1)
	}
	s.presence.expirySecond = 0
}
