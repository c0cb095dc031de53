package plant

import (
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
)

// admissionRetrySteps is the interval at which a gate repeats the check of a request that it delays.
const admissionRetrySteps = 5

// AdmissionCheck is a self-run gate's question about the first request of a session.
type AdmissionCheck struct {
	Session uint64
	// Kbps is the highest nominal bitrate that the gate permits the session now.
	Kbps uint32
	// IsDirected means that an edge has spent a token on the arrival within the last 10 s.
	IsDirected bool
	// IsAdmitted is the answer.
	IsAdmitted bool
}

// AdmissionBatch is the checks of one gate in one step. The runner asks the PoP's agents.
type AdmissionBatch struct {
	Pop    topology.PopID
	Checks []AdmissionCheck
	outcome
	// senders is parallel to Checks.
	senders []sender
}

// arrivalLimit is the rung at which the gate of path has admitted a session. A gate does not learn that a player has
// left, so the limit also applies to one that returns before endStep.
type arrivalLimit struct {
	pathExpiry
	rung int
}

// applyArrivalLimit clamps rung to the arrival limit of the viewer at index on its path.
func (p *partition) applyArrivalLimit(index int32, rung int) int {
	c := &p.clients[index]
	if p.step >= c.admittedUntilStep {
		return rung
	}
	for _, limit := range c.arrivalLimits {
		if limit.path == p.viewers[index].path && p.step < limit.endStep {
			return min(rung, limit.rung)
		}
	}
	return rung
}

// gateTraffic holds the messages from the PoPs to the control plane that concern a partition's sessions.
type gateTraffic struct {
	admissionTimers timerWheel[int32]
	// outgoing holds this step's batches, and pending all that have not ended.
	outgoing, pending []*AdmissionBatch
	logLines          timerWheel[logLine]
}

func newGateTraffic() gateTraffic {
	return gateTraffic{admissionTimers: newTimerWheel[int32](admissionRetrySteps + 1), logLines: newTimerWheel[logLine](maxMessageDelaySteps)}
}

func (p *partition) sendAdmissionChecks() {
	g := &p.gates
	g.outgoing = nil
	for _, index := range g.admissionTimers.takeDue(p.step) {
		c := &p.clients[index]
		if !c.isAwaitingGate || c.admissionStep != p.step {
			continue
		}
		c.admissionStep = g.admissionTimers.schedule(p.step+admissionRetrySteps, index)
		if c.isCheckInFlight || !p.reachesGate(index) {
			continue
		}
		c.isCheckInFlight = true
		pop := p.region.Paths[p.viewers[index].path].Pop
		position := slices.IndexFunc(g.outgoing, func(batch *AdmissionBatch) bool { return batch.Pop == pop })
		if position < 0 {
			position = len(g.outgoing)
			g.outgoing = append(g.outgoing, &AdmissionBatch{Pop: pop, outcome: outcome{sentAt: p.now}})
		}
		batch := g.outgoing[position]
		batch.senders = append(batch.senders, p.newSender(index))
		batch.Checks = append(batch.Checks, AdmissionCheck{
			Session: p.sessions[index].id, Kbps: p.ladder[p.findHighestRung(index)],
			IsDirected: !c.isUnannounced && c.arrivalNumber > p.arrivals.closedCount,
		})
	}
	g.pending = append(g.pending, g.outgoing...)
}

// resolveAdmissionChecks releases the requests that are admitted. A gate that gets no answer admits nobody.
func (p *partition) resolveAdmissionChecks() {
	p.gates.pending = slices.DeleteFunc(p.gates.pending, func(batch *AdmissionBatch) bool {
		hasEnded, isAnswered := batch.resolve(p.now)
		if !hasEnded {
			return false
		}
		for offset := range batch.senders {
			if from := &batch.senders[offset]; !p.hasLeft(from) {
				p.clients[from.viewer].isCheckInFlight = false
			}
			if check := &batch.Checks[offset]; isAnswered && check.IsAdmitted {
				p.admitViewer(&batch.senders[offset], check)
			}
		}
		return true
	})
}

func (p *partition) admitViewer(from *sender, check *AdmissionCheck) {
	c := &p.clients[from.viewer]
	if p.hasLeft(from) {
		return
	}
	c.recentAdmissions.add(from.path, p.step+idleSteps)
	if from.path != p.viewers[from.viewer].path || !c.needsAdmission {
		return
	}
	c.needsAdmission = false
	c.isAwaitingGate = false
	c.admittedUntilStep = p.step + arrivalSteps
	c.arrivalLimits = slices.DeleteFunc(c.arrivalLimits, func(limit arrivalLimit) bool { return limit.path == from.path })
	c.arrivalLimits = append(c.arrivalLimits, arrivalLimit{pathExpiry{from.path, c.admittedUntilStep}, p.ladder.FindRung(check.Kbps)})
	// A directed session that has waited for a whole window arrives in a later one.
	if c.isUnannounced || !check.IsDirected {
		p.countArrival(from.viewer, true)
	}
	p.updateDownloadRate(from.viewer)
}

// checkAdmission delays the request that the viewer at index makes now if its gate must admit it first. Otherwise it
// counts an unannounced arrival.
func (p *partition) checkAdmission(index int32) {
	v := &p.viewers[index]
	c := &p.clients[index]
	if v.isPathNew {
		isKnown := c.recentAdmissions.contains(v.path, p.step)
		c.needsAdmission = p.region.Paths[v.path].gate == config.GateSelfRun && !isKnown
		c.isUnannounced, c.isCheckInFlight = c.isUnannounced && !isKnown, false
	}
	switch {
	case c.needsAdmission:
		c.isAwaitingGate = true
		c.admissionStep = p.gates.admissionTimers.schedule(p.step, index)
	case c.isUnannounced:
		p.countArrival(index, false)
	}
}

// leaveGate precedes a change of the path of the viewer at index.
func (p *partition) leaveGate(index int32) {
	v := &p.viewers[index]
	c := &p.clients[index]
	if v.path != noPath && p.region.Paths[v.path].gate == config.GateSelfRun && !v.isPathNew && !c.needsAdmission {
		c.recentAdmissions.add(v.path, p.step+idleSteps)
	}
}
