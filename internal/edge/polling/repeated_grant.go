package polling

import "kiwara.example/steer/internal/protocol/player"

// trimRepeatedGrant ends the steps of a repeated grant that its module may have ended when it takes the reply. A module
// counts the steps from each request, so a faster request would otherwise restore an expired ceiling.
func (p *Poll) trimRepeatedGrant() {
	if !p.HasDirective && p.State.Kind == player.Module && p.Source != FromGate {
		p.State.Ceiling = p.State.Ceiling.EndExpiringSteps(p.RepliedAt)
	}
}
