package plant

import (
	"math"

	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/player"
)

// The rules of web/player, in steps. A simulated module may do only what that one does.
const (
	// troubleIntervalSteps is the least time between two reports of trouble.
	troubleIntervalSteps = 5
	// handshakeRTTCount is the number of round trips from a redirection to the report at the next edge.
	handshakeRTTCount = 2
	// lowBufferSteps is the buffer level below which the module plays slowly.
	lowBufferSteps = 40
	// slowPlaybackMarginSteps is the hysteresis of slow playback.
	slowPlaybackMarginSteps = 5
	// slowPlaybackPeriod is the number of steps in which slow playback saves one step of buffer.
	slowPlaybackPeriod = 10
)

// noRefetch is the client.refetchRung of a module that no abandonment limits.
const noRefetch = math.MaxUint8

// runsModule reports whether v watches its requests and its buffer. A player of the ideal world only obeys directives.
func (p *partition) runsModule(v *viewer) bool { return p.hasConditions && v.kind == player.Module }

// selectModuleRung returns the rung that the module requests in place of rung, or false if it waits for its bucket.
func (p *partition) selectModuleRung(index int32, rung int) (int, bool) {
	c := &p.clients[index]
	rung = min(rung, int(c.refetchRung))
	if !c.keepsGrant || !c.hasJoined {
		return rung, true
	}
	p.refillBucket(index)
	return c.bucket.SelectRung(p.channel, rung)
}

// raiseRefetchRung raises the module's limit after an abandonment to what a download at throughputKbps supports.
func (p *partition) raiseRefetchRung(index int32, throughputKbps float32) {
	c := &p.clients[index]
	if c.refetchRung == noRefetch {
		return
	}
	limit := p.findPlayerLimit(index)
	for int(c.refetchRung) < limit && float32(p.channel.Renditions[c.refetchRung+1].BandwidthKbps) <= throughputKbps {
		c.refetchRung++
	}
	if int(c.refetchRung) >= limit {
		c.refetchRung = noRefetch
	}
}

func (c *client) getSlowPlaybackThreshold() int32 { return min(lowBufferSteps, c.highestBufferSteps/2) }

// watchBuffer schedules updatePlaybackRate for the step at which the buffer of the viewer at index becomes low.
func (p *partition) watchBuffer(index int32) {
	if c := &p.clients[index]; !c.isPlayingSlowly {
		c.bufferCheckStep = p.bufferTimers.schedule(p.viewers[index].emptyStep-c.getSlowPlaybackThreshold()+1, index)
	}
}

// updatePlaybackRate runs in each step while the buffer is low.
func (p *partition) updatePlaybackRate(index int32) {
	c := &p.clients[index]
	if c.bufferCheckStep != p.step {
		return
	}
	v := &p.viewers[index]
	threshold := c.getSlowPlaybackThreshold()
	if c.isPlayingSlowly {
		threshold += slowPlaybackMarginSteps
	}
	bufferSteps := p.getBufferSteps(v)
	c.isPlayingSlowly = bufferSteps > 0 && bufferSteps < threshold
	if !c.isPlayingSlowly {
		return
	}
	c.bufferCheckStep = p.bufferTimers.schedule(p.step+1, index)
	c.slowStepCount = (c.slowStepCount + 1) % slowPlaybackPeriod
	if c.slowStepCount != 0 {
		return
	}
	v.emptyStep++
	p.stallTimers.schedule(v.emptyStep, index)
	if v.download != noDownload {
		p.watches[v.download].deadlineStep = p.computeDeadlineStep(v)
	}
}

// reportTrouble makes a module with a socket report as soon as it may.
func (p *partition) reportTrouble(index int32) {
	if !p.hasConditions || !p.clients[index].hasSocket || p.viewers[index].path == noPath {
		return
	}
	c := &p.clients[index]
	c.mayDefer = false
	if step := max(p.step, c.nextTroubleStep); step < p.sessions[index].reportStep {
		p.scheduleReport(index, step)
		c.nextTroubleStep = step + troubleIntervalSteps
	}
}

// reportOnNewConnection makes a module whose socket has been redirected report as soon as it has reached another edge.
func (p *partition) reportOnNewConnection(index int32) {
	if !p.hasConditions || !p.clients[index].hasSocket || p.viewers[index].path == noPath {
		return
	}
	if step := p.step + 1 + int32(handshakeRTTCount*p.conditions.ControlRTT/scenario.Step); step < p.sessions[index].reportStep {
		p.scheduleReport(index, step)
	}
}
