package polling

import (
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// convertTimes is playback.State.ConvertTimes, but dates a module's grant from an unknown clock by its age, and reports whether it
// did. The module counts the steps on its own clock, and takes no reply to a request that has queued. So the age tells the rung that
// it holds, although it tells neither when it measured nor whether those steps are paid for.
func (p *Poll) convertTimes(clocks *player.Clocks) (isDatedByAge bool) {
	echoed, issuedAt := p.State.Ceiling, p.State.IssuedAt
	p.State.ConvertTimes(clocks)
	grant := &p.State.Ceiling
	hasAge := p.State.Kind == player.Module && p.Source == FromReload && p.ElapsedMs != 0 && issuedAt != 0
	if !grant.IsUndated() || echoed.IsUndated() || !hasAge {
		return false
	}
	offset := p.RepliedAt - clock.Millis(p.ElapsedMs) - player.ReplyTimeout - issuedAt
	grant.CeilingUntil, grant.ReducedUntil, grant.IsUnpaid = echoed.CeilingUntil+offset, echoed.ReducedUntil+offset, true
	return true
}

// dateByGate gives an undated grant the steps of p.GateGrant, and reports whether it did. They count as ended if the gate has none
// that were bought for its PoP, so that the session gets a new floor.
func (p *Poll) dateByGate(isPolling bool) bool {
	grant, held := &p.State.Ceiling, p.GateGrant
	if !grant.IsUndated() || isPolling && p.State.Path != p.Pathway {
		return false
	}
	if held.Kbps == 0 || p.State.PricedPath != p.Pathway {
		held = player.Grant{Kbps: grant.Kbps}
	}
	grant.Kbps, grant.IsUnpaid = held.Kbps, true
	grant.CeilingUntil, grant.ReducedUntil = p.RepliedAt+held.CeilingUntil, p.RepliedAt+held.ReducedUntil
	return true
}
