package httpapi

import (
	"bytes"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/promise"
)

// pathway is a PoP under its own name, under that of its spare host name, or under gate.RelativePathwayName.
type pathway struct {
	pop                 topology.PopID
	isSpare, isRelative bool
}

// appendPriority appends the elements of PATHWAY-PRIORITY for a player on used, each with a comma.
//
// A stock player skips a pathway that failed in the last minutes, and takes the next after an error. So the other name
// of the first PoP comes second while the player is being sent there, and last once it has arrived, so that one outage
// does not ban both. The list has at most player.MaxPathwayCount elements.
func (c *catalog) appendPriority(body []byte, p *polling.Poll, used pathway) []byte {
	freeCount := player.MaxPathwayCount
	appendPathways := func(isSpare bool, pops []topology.PopID) {
		for _, pop := range pops {
			switch {
			case freeCount == 0 || isSpare && c.spareElements[pop] == nil:
				continue
			case isSpare:
				body = append(body, c.spareElements[pop]...)
			default:
				body = append(append(body, c.quotedPopNames[pop]...), ',')
			}
			freeCount--
		}
	}
	pops := p.Pathways.List()
	if p.State.Kind == player.Module || len(pops) == 0 {
		appendPathways(false, pops)
		return body
	}
	hasArrived := used.pop == pops[0]
	if hasArrived && used.isRelative {
		// hls.js never starts if its pathway changes while its first segment loads, even to another name of the same PoP.
		body = append(body, `"`+gate.RelativePathwayName+`",`...)
		freeCount--
	} else {
		appendPathways(hasArrived && used.isSpare, pops[:1])
	}
	reservedCount := 0
	if !hasArrived {
		appendPathways(true, pops[:1])
	} else if c.spareElements[pops[0]] != nil {
		reservedCount = 1
	}
	freeCount -= reservedCount
	appendPathways(false, pops[1:])
	appendPathways(true, pops[1:])
	freeCount = reservedCount
	appendPathways(!used.isSpare, pops[:1])
	return body
}

// appendPrevious appends the pathway from which a module player has just been moved. A return to a costlier one raises no cost,
// because the player has downloaded nowhere else since.
func (c *catalog) appendPrevious(body []byte, p *polling.Poll) []byte {
	pops := c.topology.Pops
	previous, listed := p.State.PreviousPath, p.Pathways.List()
	hasMoved := p.RepliedAt-p.State.MovedAt < promise.IdleTimeoutMs && int(previous) < len(pops) && len(listed) > 0 && previous != listed[0]
	if hasMoved {
		body = append(append(body, `,"X-PREVIOUS":`...), c.quotedPopNames[previous]...)
	}
	return body
}

// appendFallbacks appends the listed pathways that a module player may take while it reaches no edge: their gates count
// its arrival, and its floor pays for them.
func (c *catalog) appendFallbacks(body []byte, p *polling.Poll) []byte {
	body = append(body, `,"X-FALLBACKS":[`...)
	pops := p.Pathways.List()
	for _, id := range pops {
		if c.topology.Pops[id].Gate == config.GateSelfRun && c.topology.IsFloorPaid(pops[0], id) {
			body = append(append(body, c.quotedPopNames[id]...), ',')
		}
	}
	return append(bytes.TrimSuffix(body, []byte(",")), ']')
}

// arePathwaysPaid reports whether the floor of the module player of p pays for each listed pathway.
func (c *catalog) arePathwaysPaid(p *polling.Poll) bool {
	isUnpaid := func(id topology.PopID) bool { return p.State.IsUnpaidAt(c.topology, id) }
	return p.State.PricedPath != topology.NoPop && !slices.ContainsFunc(p.Pathways.List(), isUnpaid)
}
