package plant

import (
	"slices"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/player"
)

// banSteps is the time for which a standard player avoids a pathway after an error.
const banSteps = int32(5 * time.Minute / scenario.Step)

const (
	// edgeTimeoutSteps is the longest time that web/player waits for a directive before it counts the edges as unreachable.
	edgeTimeoutSteps = int32(12 * time.Second / scenario.Step)
	// unaskedFailoverSteps is the time without a byte after which such a module leaves its path.
	unaskedFailoverSteps = int32(2 * time.Second / scenario.Step)
)

// pathSet holds paths until a step, in the order of their addition.
type pathSet []pathExpiry

type pathExpiry struct {
	path    uint16
	endStep int32
}

func (s *pathSet) add(path uint16, endStep int32) {
	*s = slices.DeleteFunc(*s, func(e pathExpiry) bool { return e.path == path })
	*s = append(*s, pathExpiry{path, endStep})
}

func (s pathSet) contains(path uint16, step int32) bool {
	return slices.ContainsFunc(s, func(e pathExpiry) bool { return e.path == path && step < e.endStep })
}

// failOver moves the player at index after an error on its path, if it has another.
func (p *partition) failOver(index int32) {
	v := &p.viewers[index]
	c := &p.clients[index]
	if c.lacksFailover {
		return
	}
	next := noPath
	switch pathways := c.pathways.List(); {
	case p.isStatic:
		next = p.region.selectStaticPath(p.reportRandom.Float64(), p.region.Paths[v.path].provider)
	case v.kind == player.Standard:
		p.banPathway(index, v.path)
		if p.selectPathway(c) == noPath {
			c.bans = c.bans[len(c.bans)-1:]
		}
		next = p.selectPathway(c)
	case len(pathways) > 0:
		position := slices.Index(pathways, p.region.Paths[v.path].Pop)
		next = p.region.findPath(pathways[(position+1)%len(pathways)])
	}
	if next != noPath && next != v.path {
		p.moveUnasked(index, next)
	}
}

// failOverWithoutEdge moves the module at index, whose request receives nothing, to a PoP with an admission gate and no higher
// price, if it is steered and reaches no edge. Only the floor is paid for there. It returns false if the module stays.
func (p *partition) failOverWithoutEdge(index int32) bool {
	v := &p.viewers[index]
	s := &p.sessions[index]
	if s.held.Kbps == 0 || p.step-p.clients[index].answeredStep <= edgeTimeoutSteps || p.step-s.movedStep < idleSteps {
		return false
	}
	// The first fallback that an edge lists is of another provider, and is drawn by capacity.
	next := p.region.selectStaticPath(hashToUniform(s.id, 0), p.region.Paths[v.path].provider)
	pops := p.world.Topology.Pops
	if next == noPath || p.region.Paths[next].gate != config.GateSelfRun || pops[p.region.Paths[next].Pop].Price > pops[p.region.Paths[v.path].Pop].Price {
		return false
	}
	p.refillBucket(index)
	s.held.Kbps = p.ladder[0]
	if p.clients[index].keepsGrant {
		v.ceilingKbps = p.ladder[0]
	}
	p.moveUnasked(index, next)
	return true
}

func (p *partition) banPathway(index int32, path uint16) {
	p.clients[index].bans.add(path, p.step+banSteps)
}

// selectPathway returns the first listed pathway that c has not banned, or noPath.
func (p *partition) selectPathway(c *client) uint16 {
	for _, pop := range c.pathways.List() {
		path := p.region.findPath(pop)
		if path != noPath && !c.bans.contains(path, p.step) {
			return path
		}
	}
	return noPath
}
