package polling

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// overheadGrant is a rate that an edge has charged for a module's manifests, beside the module's grant.
type overheadGrant struct {
	renewAt, until clock.Millis
	price          money.Price
	kbps           uint16
}

// renewOverhead pays for the manifests of an admitted module on a PoP without a gate, and puts the paid rate into the reply.
// Each renewal is a further charge, and a player may report any rate. So the rate is at most that of the highest rung, and
// it is renewed early only if it or the price has risen.
func (h *Handler) renewOverhead(now clock.Millis, p *Poll, paid *overheadGrant) {
	t := h.core.GetTopology()
	path := p.State.Path
	if p.State.Kind != player.Module || !p.IsAdmitted || path == topology.NoPop || t.Pops[path].Gate != "" {
		return
	}
	channel := &t.Channels[p.State.Channel]
	maxKbps := channel.Ladder[len(channel.Ladder)-1]
	if paid.kbps > 0 && !h.core.IsBudgetConfirmed(now) {
		maxKbps = uint32(paid.kbps)
	}
	rung := p.State.Ceiling.RungAt(channel.Ladder, now)
	reservedKbps := channel.ComputeUngatedBucketKbps(rung) - channel.Renditions[rung].BucketKbps
	neededKbps := min(p.OverheadKbps-min(p.OverheadKbps, reservedKbps), maxKbps)
	price := t.Pops[path].Price
	if neededKbps > 0 && (now >= paid.renewAt || neededKbps > uint32(paid.kbps) || price > paid.price) {
		fullKbps := uint16(min(neededKbps+neededKbps/2, maxKbps))
		if now < paid.renewAt {
			fullKbps = max(fullKbps, paid.kbps)
		}
		// A part of fullKbps replaces only a lower rate, or one that ends before the next reply.
		candidates := []uint16{fullKbps, uint16(neededKbps), uint16(neededKbps - neededKbps/2)}
		if price <= paid.price && paid.until > now+p.TTL {
			candidates = candidates[:1]
			if neededKbps > uint32(paid.kbps) {
				candidates = candidates[:2]
			}
		}
		for _, kbps := range candidates {
			if until := h.core.AuthorizeOverhead(now, p.State.Channel, path, kbps); until != 0 {
				*paid = overheadGrant{renewAt: max(until-3*p.TTL, (now+until)/2), until: until, price: price, kbps: kbps}
				p.HasNewOverhead = true
				break
			}
		}
	}
	if price <= paid.price {
		p.PaidOverheadKbps, p.PaidOverheadUntil = paid.kbps, paid.until
	}
}
