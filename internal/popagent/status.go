package popagent

import (
	"fmt"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/nodestatus"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// warmUpDuration is how long after its start an agent waits for a PoP's first report before it calls itself ready.
	warmUpDuration = advertNotice + 2*advertPeriod + admissionWindow
	// blockedShareTimeConstant is the memory of reportHealth.blockedShare.
	blockedShareTimeConstant = 4 * clock.Second
	// maxBlockedShare is the share of the time for which a PoP's reports may stop admission without a finding.
	maxBlockedShare = 0.25
)

// reportHealth explains why a PoP's reports stop admission.
type reportHealth struct {
	// blockedShare is a moving average of whether they do.
	blockedShare float64
	// delay and interval are those of the newest report.
	delay, interval clock.Millis
}

func (h *reportHealth) recordReport(now clock.Millis, previous, report telemetry.PopReport) {
	h.delay = now - report.At
	if previous.At != 0 {
		h.interval = report.At - previous.At
	}
}

// getOverdueAge returns the age of the newest report up to which a PoP that is slow does not count as down.
func (h *reportHealth) getOverdueAge() clock.Millis {
	return min(h.delay+h.interval+advertPeriod, maxBacklogAge)
}

func (h *reportHealth) recordSample(elapsed clock.Millis, isBlocked bool) {
	weight := min(elapsed.Seconds()/blockedShareTimeConstant.Seconds(), 1)
	h.blockedShare *= 1 - weight
	if isBlocked {
		h.blockedShare += weight
	}
}

// isHeadroomKnown reports whether only the PoP's limit and its recent arrivals bound admission at now.
func (p *popState) isHeadroomKnown(now clock.Millis) bool {
	return p.tokens.adverts.isContinuous(now) && p.getShare(now).weight > 0
}

// describeAdvertProblem returns why the agent cannot use the PoP's headroom, or "".
func (p *popState) describeAdvertProblem(now clock.Millis) string {
	report := &p.lastReport
	health := &p.health
	isTakingOver := p.tokens.adverts.isTakingOver(now - clock.MaxSkew)
	switch {
	case isTakingOver && report.PreviousAt == 0 && health.interval > max(maxUnlinkedInterval, report.ValidFor):
		return fmt.Sprintf("reports are %.0f s apart and have no previous_at_ms", health.interval.Seconds())
	case p.isAwaitingPeer:
		return "the PoP's other pop-agent does not know of this one yet; start it, or take the PoP from it"
	case p.getShare(now).weight == 0:
		return "the pop-agent is taking over the declared headroom"
	case isTakingOver:
		return "a report was lost or the pop-agent changed, so earlier arrivals are unknown"
	case health.blockedShare <= maxBlockedShare || report.At == 0:
		return ""
	case report.ValidFor == 0:
		return fmt.Sprintf("reports are %.0f s apart and %.0f s late, and have no valid_for_ms", health.interval.Seconds(), health.delay.Abs().Seconds())
	default:
		return fmt.Sprintf("reports are %.0f s apart and %.0f s late, which valid_for_ms %d does not cover",
			health.interval.Seconds(), health.delay.Abs().Seconds(), report.ValidFor)
	}
}

func (p *popState) buildStatus(now clock.Millis, id topology.PopID, t *topology.Topology) *message.PopStatus {
	pop := &message.PopStatus{
		Pop: uint32(id), ReportedAtMs: int64(p.getReportedAt()), ValidForMs: int64(max(p.lastReport.ValidFor, p.health.getOverdueAge())),
		CapacityKbps: p.lastReport.CapacityKbps, LoadKbps: p.lastReport.LoadKbps, Headroom: p.lastReport.Headroom,
		AdvertProblem: p.describeAdvertProblem(now), MeteredAtMs: int64(p.meteredAt), CumulativeBytes: p.cumulativeBytes,
	}
	if p.isDeclared {
		pop.CapacityKbps = int64(t.Deployment.Pops[id].CapacityKbps)
		pop.Headroom = int64(t.Deployment.Pops[id].Headroom)
	}
	p.market.FillStatus(pop)
	return pop
}

// FillStatus adds the agent's part to the node's status.
func (a *Agent) FillStatus(now clock.Millis, result *message.NodeStatus) {
	t := a.env.Settings.Topology
	var isWarmingUp, shouldFailOver bool
	for index, p := range a.pops {
		if p == nil {
			continue
		}
		id := topology.PopID(index)
		shouldFailOver = shouldFailOver || a.shouldFailOver(now, id)
		isWarmingUp = isWarmingUp || a.isWarmingUp(now, id)
		if a.findActivePop(now, id) != nil {
			result.Pops = append(result.Pops, p.buildStatus(now, id, t))
			continue
		}
		isOverdue := now-max(p.lastReport.At, a.env.StartedAt) > max(nodestatus.MaxAge, p.lastReport.ValidFor)
		if isOverdue && !p.isDeclared && t.Pops[id].StandbyAgent == a.env.Self {
			result.UnreportedStandbyPops = append(result.UnreportedStandbyPops, uint32(id))
		}
	}
	switch {
	case a.stoppedAt != 0:
		result.UnreadyReason = "it is stopping"
	case now < a.fencedUntil:
		result.UnreadyReason = "a newer process with the same name serves the edges; stop one of them"
	case shouldFailOver:
		result.UnreadyReason = "no edge reaches it, so it makes its PoPs fail over"
	case isWarmingUp:
		result.UnreadyReason = "it has just started, and admits viewers once its predecessor's last admission window has passed"
	case a.isClockContradicted(now):
		result.UnreadyReason = "its clock disagrees with the timestamps of its PoPs, or their reports are over 5 s late"
	}
}

// isWarmingUp reports whether the agent's first takeover of pop is still to end. One that has not begun may still come, unless a report
// has addressed the other agent.
func (a *Agent) isWarmingUp(now clock.Millis, pop topology.PopID) bool {
	p := a.pops[pop]
	isPeerAddressed := !p.isDeclared && p.lastReport.At != 0 && p.lastReport.UseStandby != a.isStandby(pop)
	return !isPeerAddressed && !p.wasHeadroomKnown && !p.isHeadroomKnown(now) && now-a.env.StartedAt < warmUpDuration+2*p.lastReport.ValidFor
}

// CountAvailableTokens returns how many tokens of pop the agent could give to one edge, if the others kept theirs.
func (a *Agent) CountAvailableTokens(now clock.Millis, pop topology.PopID) int64 {
	p := a.findActivePop(now, pop)
	if p == nil || !a.mayGrant(now) {
		return 0
	}
	free := p.tokens.used.countFree(&p.tokens.adverts, p.getShare(now), now-clock.MaxSkew, now+landingDelay)
	return free.subtract(p.tokens.accounts.sums.outstanding).count
}
