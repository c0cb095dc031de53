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
	// pollTimeoutSteps is the time after which a module counts a poll as failed.
	pollTimeoutSteps = int32(4 * time.Second / scenario.Step)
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

// failOverWithoutEdge moves the module at index, whose request receives nothing, if it is steered and reaches no edge. It
// returns false if the module stays.
func (p *partition) failOverWithoutEdge(index int32) bool {
	s := &p.sessions[index]
	if s.held.Kbps == 0 || p.step-p.clients[index].answeredStep <= edgeTimeoutSteps || p.step-s.movedStep < idleSteps {
		return false
	}
	next := p.findGatedFallback(index)
	if next != noPath {
		p.fallToFloor(index)
		p.abortMessages(index)
		p.moveUnasked(index, next)
	}
	return next != noPath
}

// resumeWithoutEdge lets a gate admit the module at index if that has had no answer to its request to resume, and still has its floor.
func (p *partition) resumeWithoutEdge(index int32) {
	s := &p.sessions[index]
	c := &p.clients[index]
	if !s.isResuming || p.step-c.resumedStep < pollTimeoutSteps || p.getUnixTime() >= s.held.IdleUntil {
		return
	}
	if p.region.Paths[p.viewers[index].path].gate == config.GateSelfRun {
		c.isUnannounced = true
		p.scheduleRequest(index, p.step)
	} else if next := p.findGatedFallback(index); next != noPath {
		p.moveUnasked(index, next)
	} else {
		return
	}
	s.isResuming = false
	p.fallToFloor(index)
	p.abortMessages(index)
}

// findGatedFallback returns the first fallback of the module at index if that has an admission gate and no higher price,
// and otherwise noPath. An edge draws the first fallback by capacity from the other providers.
func (p *partition) findGatedFallback(index int32) uint16 {
	current := &p.region.Paths[p.viewers[index].path]
	next := p.region.selectStaticPath(hashToUniform(p.sessions[index].id, 0), current.provider)
	pops := p.world.Topology.Pops
	if next == noPath || p.region.Paths[next].gate != config.GateSelfRun || pops[p.region.Paths[next].Pop].Price > pops[current.Pop].Price {
		return noPath
	}
	return next
}

// fallToFloor ends the ceiling of the module at index, since no edge has paid for it on a path that it takes unasked.
func (p *partition) fallToFloor(index int32) {
	if p.clients[index].keepsGrant {
		p.viewers[index].ceilingKbps = p.ladder[0]
	}
}

// abortMessages discards the replies in flight to the module at index. web/player aborts its poll and closes its socket
// when it arrives unasked, because such a reply names the previous path.
func (p *partition) abortMessages(index int32) {
	p.clients[index].abortedBeforeStep = p.step + 1
}

func (p *partition) isAborted(from *sender) bool {
	return from.sentStep < p.clients[from.viewer].abortedBeforeStep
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
