package plant

import (
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// renewalSteps is the interval at which a gate asks for the grant of a passive player.
	renewalSteps = int32(30 * time.Second / scenario.Step)
	// renewalLeadSteps is the time before the end of a session's first ceiling at which a gate renews it.
	renewalLeadSteps = int32(4 * time.Second / scenario.Step)
)

// gateGrant is the newest grant of a session that the gate of one PoP has. Its times are Unix times.
type gateGrant struct {
	player.Grant
	issuedAt clock.Millis
	path     uint16
}

// findGateGrant returns the grant that the gate of path has, or nil.
func (c *client) findGateGrant(path uint16) *gateGrant {
	for index := range c.gateGrants {
		if known := &c.gateGrants[index]; known.Kbps != 0 && known.path == path {
			return known
		}
	}
	return nil
}

// storeGateGrant gives the gate of pop a grant of the viewer at index, unless it has a newer one.
func (p *partition) storeGateGrant(index int32, pop topology.PopID, issuedAt clock.Millis, grant player.Grant) {
	c := &p.clients[index]
	if c.keepsGrant || grant.Kbps == 0 {
		return
	}
	path := p.region.findPath(pop)
	slot := c.findGateGrant(path)
	switch {
	case slot != nil && slot.issuedAt > issuedAt:
		return
	case slot != nil && grant.ForbidsRaise && p.getUnixTime() < slot.ReducedUntil:
		grant.Kbps = min(grant.Kbps, p.ladder[slot.RungAt(p.ladder, p.getUnixTime())])
	case slot == nil && c.findGateGrant(p.viewers[index].path) == &c.gateGrants[0]:
		slot = &c.gateGrants[1]
	case slot == nil:
		slot = &c.gateGrants[0]
	}
	p.refillBucket(index)
	*slot = gateGrant{grant, issuedAt, path}
}

// sendGatePush gives push to its gate, and returns false if the session is not in this partition.
func (p *partition) sendGatePush(push *edge.GatePush) bool {
	index, isFound := p.network.viewersBySession[push.Session]
	if isFound {
		p.storeGateGrant(index, push.Pop, push.IssuedAt, push.Grant)
	}
	return isFound
}

// isLimitedByGate reports whether a gate decides the rung of the viewer at index. A module that keeps its grant stays
// within the gate's limits by itself.
func (p *partition) isLimitedByGate(index int32) bool {
	return p.hasConditions && !p.clients[index].keepsGrant && p.region.Paths[p.viewers[index].path].gate != ""
}

// reachesGate reports whether a request of the viewer at index gets to the gate of its path, which is down with its PoP.
func (p *partition) reachesGate(index int32) bool {
	pop := &p.world.Pops[p.region.Paths[p.viewers[index].path].Pop]
	return !p.isOffline(index) && !pop.ComputeState(p.getStepTime()).Down
}

// selectServedRung returns the highest rung, up to rung, that the gate's token bucket can pay for, or else the lowest.
// It returns false for a session that was idle beyond the end of its grant, which must wait for a new one.
func (p *partition) selectServedRung(index int32, rung int) (int, bool) {
	v := &p.viewers[index]
	c := &p.clients[index]
	if now := p.getUnixTime(); v.isPathNew {
		grant := p.getEnforcedGrant(index)
		if grant.IdleUntil != 0 && now >= grant.ListSteps(p.channel)[2].Until && p.reachesGate(index) {
			p.requestRenewal(index)
			return 0, false
		}
		c.bucket = player.NewTokenBucket(now, p.channel)
		// A gate serves a session's first segment from the lowest rendition.
		rung = 0
		holdSteps := int32(min(max(0, grant.CeilingUntil-now), clock.Minute) / StepMs)
		c.renewalStep = p.step + min(max(holdSteps-renewalLeadSteps, renewalLeadSteps), renewalSteps)
	}
	isPolling := v.kind != player.Passive && p.step-c.answeredStep < renewalSteps
	if !isPolling && c.hasJoined && !c.needsAdmission {
		p.requestRenewal(index)
	}
	p.refillBucket(index)
	rung, _ = c.bucket.SelectRung(p.channel, rung)
	return rung, true
}

// awaitPayment reports whether the gate holds the request of the viewer at index, because no edge has paid for its PoP. It repeats the
// request in the next step, or fails it at the player's timeout.
func (p *partition) awaitPayment(index int32) bool {
	v := &p.viewers[index]
	c := &p.clients[index]
	if !v.isPathNew || !c.state.IsUnpaidAt(p.world.Topology, p.region.Paths[v.path].Pop) {
		c.heldStepCount = 0
		return false
	}
	if c.heldStepCount == 0 {
		c.renewalStep = p.step
	}
	c.heldStepCount++
	if c.heldStepCount > p.getIdleTimeoutSteps(index) {
		c.heldStepCount = 0
		p.failRequest(index, v.path)
		return true
	}
	if v.kind == player.Passive {
		p.requestRenewal(index)
	}
	p.scheduleRequest(index, p.step+1)
	return true
}

// requestRenewal makes the gate ask an edge for the grant of the viewer at index, if that is due.
func (p *partition) requestRenewal(index int32) {
	c := &p.clients[index]
	if p.step < c.renewalStep || !p.reachesGate(index) {
		return
	}
	c.renewalStep = p.step + p.reportSteps
	poll := polling.Poll{
		State: c.state, Source: polling.FromGate, Pathway: p.region.Paths[p.viewers[index].path].Pop,
		Measurement: polling.Measurement{Path: topology.NoPop},
	}
	p.network.polls.schedule(p.step, transit[polling.Poll]{p.newSender(index), poll})
}

// chargeAtGate takes bytes from the gate's token bucket, and returns the time by which that delays the response.
func (p *partition) chargeAtGate(index, bytes int32) clock.Millis {
	bucket := &p.clients[index].bucket
	var delay clock.Millis
	if p.viewers[index].rung == 0 {
		grantedRung := p.getEnforcedGrant(index).RungAt(p.ladder, p.getUnixTime())
		delay = bucket.GetDelay(p.channel, p.channel.Renditions[grantedRung].BucketKbps)
	}
	if delay < clock.Millis(p.getIdleTimeoutSteps(index))*StepMs && !p.isOffline(index) {
		bucket.TakeBytes(int64(bytes))
	}
	return delay
}

// takeRenewal handles the reply to a gate's request for the grant of a passive player.
func (p *partition) takeRenewal(from *sender, reply *polling.Poll) {
	c := &p.clients[from.viewer]
	c.state = reply.State
	c.echoedEstimate = reply.EchoedEstimate
	p.storeGateGrant(from.viewer, c.state.Path, c.state.IssuedAt, c.state.Ceiling)
	// A gate that holds an arrival because it has no grant asks again at once.
	if v := &p.viewers[from.viewer]; from.path == v.path && (reply.HasDirective || !v.isPathNew) {
		c.renewalStep = from.sentStep + renewalSteps
	}
}
