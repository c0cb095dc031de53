package plant

import (
	"math"
	"math/rand/v2"
	"time"

	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/player"
)

// The log-normal distributions of the length of a pause and of a last-mile outage.
const (
	medianPause  = 30 * time.Second
	pauseSigma   = 1
	medianOutage = 3 * time.Second
	outageSigma  = 0.5
)

const (
	idleSteps = int32(player.IdleTimeout / StepMs)
	// moduleIdleSteps leaves a margin for the transit of a request.
	moduleIdleSteps = idleSteps - 10
)

// pause is the state of a paused viewer.
type pause struct {
	endStep, bufferSteps int32
	// idleStep is the step of the last download.
	idleStep int32
}

// interruptions holds a partition's pauses and last-mile outages. They do not depend on the policy or on the PoPs, so
// the reference run has the same ones.
type interruptions struct {
	random *rand.Rand
	// pauses is keyed by viewer index.
	pauses map[int32]pause
	// endings lists the viewers whose pause or outage may end at each step.
	endings map[int32][]int32
}

// drawLogNormalSteps rounds to whole steps without bias.
func drawLogNormalSteps(random *rand.Rand, median time.Duration, sigma float64) int32 {
	return int32(float64(median)/float64(scenario.Step)*math.Exp(sigma*random.NormFloat64()) + random.Float64())
}

// updateInterruptions starts and ends the pauses and outages of this step.
func (p *partition) updateInterruptions() {
	p.startRandomInterruptions(p.conditions.PausesPerHour, medianPause, pauseSigma, p.pauseViewer)
	p.startRandomInterruptions(p.conditions.AccessOutagesPerHour, medianOutage, outageSigma, p.startOutage)
	for index := range p.region.Events {
		switch event := &p.region.Events[index]; event.Type {
		case scenario.EventRejoin:
			p.visitNewlyAffected(event, p.replaceViewer)
		case scenario.EventPause:
			endStep := int32(math.MaxInt32)
			if event.For > 0 {
				endStep = max(p.step+1, countSteps(event.At+event.For))
			}
			p.visitNewlyAffected(event, func(index int32) { p.pauseViewer(index, endStep) })
		}
	}
	for _, index := range p.interruptions.endings[p.step] {
		if p.viewers[index].state == statePaused && p.interruptions.pauses[index].endStep == p.step {
			p.resumeViewer(index)
		}
		p.updateDownloadRate(index)
	}
	delete(p.interruptions.endings, p.step)
}

func (p *partition) startRandomInterruptions(perHour float64, median time.Duration, sigma float64, start func(index, endStep int32)) {
	random := p.interruptions.random
	for range int(perHour*scenario.Step.Hours()*float64(len(p.viewers)) + random.Float64()) {
		index := random.Int32N(int32(len(p.viewers)))
		start(index, p.step+max(1, drawLogNormalSteps(random, median, sigma)))
	}
}

// visitNewlyAffected calls visit for the viewers that the fraction of event reaches in this step.
func (p *partition) visitNewlyAffected(event *CohortEvent, visit func(index int32)) {
	previous := event.Fraction * event.ComputeIntensity(p.getStepTime()-scenario.Step)
	current := event.Fraction * event.ComputeIntensity(p.getStepTime())
	if current <= previous {
		return
	}
	for index := range int32(len(p.viewers)) {
		v := &p.viewers[index]
		quantile := hashToUniform(p.sessions[index].id, event.salt)
		if v.state != stateVacant && event.MatchesCohort[v.cohort] && quantile >= previous && quantile < current {
			visit(index)
		}
	}
}

// hashToUniform returns a number in [0, 1) that is fixed for a session and salt.
func hashToUniform(session, salt uint64) float64 {
	var generator rand.PCG
	generator.Seed(session, salt)
	return float64(generator.Uint64()>>11) / (1 << 53)
}

func (p *partition) scheduleEnding(index, endStep int32) {
	p.interruptions.endings[endStep] = append(p.interruptions.endings[endStep], index)
}

// pauseViewer has no effect on a viewer whose playback has not started.
func (p *partition) pauseViewer(index, endStep int32) {
	v := &p.viewers[index]
	if v.state == stateVacant || !v.hasStarted {
		return
	}
	current := p.interruptions.pauses[index]
	if v.state != statePaused {
		current = pause{bufferSteps: max(0, v.emptyStep-p.step), idleStep: p.step}
		if v.download == noDownload {
			current.idleStep = min(p.step, v.requestStep-p.segmentSteps)
		}
		p.releaseDownload(v)
		p.setState(v, statePaused)
	}
	current.endStep = max(current.endStep, endStep)
	p.interruptions.pauses[index] = current
	p.scheduleEnding(index, endStep)
}

func (p *partition) resumeViewer(index int32) {
	v := &p.viewers[index]
	ended := p.interruptions.pauses[index]
	delete(p.interruptions.pauses, index)
	v.emptyStep = p.step + ended.bufferSteps
	p.setState(v, statePlaying)
	p.stallTimers.schedule(v.emptyStep, index)
	if p.hasConditions {
		c := &p.clients[index]
		c.resumedStep = p.step
		missingSegments := (p.requestBufferSteps - ended.bufferSteps + p.segmentSteps) / p.segmentSteps
		c.segment = max(c.segment, p.step/p.segmentSteps-missingSegments)
		p.followBuffer(index)
	}
	if elapsed := p.step - ended.idleStep; elapsed >= idleSteps || v.kind == player.Module && elapsed >= moduleIdleSteps {
		v.isPathNew = true
		v.throughputKbps = 0
		switch {
		case v.kind != player.Module:
			p.clients[index].isUnannounced = true
		case p.isStatic:
			p.countArrival(index, true)
		default:
			p.sessions[index].isResuming = true
			if p.hasConditions {
				// web/player aborts its poll and closes its socket when it becomes idle. No token covers a reply to an earlier message.
				p.clients[index].abortedBeforeStep = p.step
			}
		}
	}
	p.scheduleRequest(index, p.step)
	if v.kind == player.Module {
		p.scheduleReport(index, p.step)
	}
}

func (p *partition) startOutage(index, endStep int32) {
	c := &p.clients[index]
	c.outageEndStep = max(c.outageEndStep, endStep)
	p.updateDownloadRate(index)
	p.scheduleEnding(index, endStep)
}

// isOffline reports whether the last mile of the viewer at index carries nothing.
func (p *partition) isOffline(index int32) bool {
	return p.hasConditions && p.step < p.clients[index].outageEndStep
}
