package polling

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
)

// trimRepeatedGrant keeps a reply without a directive from restoring a ceiling. It lowers the repeated grant to
// p.HeldLimitKbps, and ends the steps that its module may have ended when it takes the reply. A module counts the steps from
// each request, so a faster request would otherwise restore an expired ceiling.
func (p *Poll) trimRepeatedGrant(ladder topology.Ladder) {
	if p.HasDirective || p.Source == FromGate {
		return
	}
	grant := &p.State.Ceiling
	if limitRung := ladder.FindRung(p.HeldLimitKbps); p.HeldLimitKbps != 0 && limitRung < grant.RungAfterReply(ladder, p.RepliedAt) {
		grant.Kbps = ladder[limitRung]
	}
	if p.State.Kind == player.Module {
		*grant = grant.EndExpiringSteps(p.RepliedAt)
	}
}
