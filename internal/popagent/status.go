package popagent

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/status"
	"kiwara.example/steer/internal/topology"
)

// warmUpDuration is the time after its start during which an agent that has restored no snapshot counts all headroom as granted.
const warmUpDuration = advertNotice + 2*advertPeriod + admissionWindow

// FillStatus adds the agent's part to the node's status.
func (a *Agent) FillStatus(now clock.Millis, result *message.NodeStatus) {
	isAdmitting := true
	for id, p := range a.pops {
		if a.findActivePop(topology.PopID(id)) == nil {
			if p != nil && now-max(p.lastReport.At, a.env.StartedAt) > status.MaxAge && a.env.Settings.Topology.Pops[id].StandbyAgent == a.env.Self {
				result.UnreportedStandbyPops = append(result.UnreportedStandbyPops, uint32(id))
			}
			continue
		}
		isAdmitting = isAdmitting && p.tokens.adverts.isContinuous(now)
		pop := &message.PopStatus{
			Pop: uint32(id), ReportedAtMs: int64(p.lastReport.At), CapacityKbps: p.lastReport.CapacityKbps,
			LoadKbps: p.lastReport.LoadKbps, Headroom: p.lastReport.Headroom,
		}
		p.market.FillStatus(pop)
		result.Pops = append(result.Pops, pop)
	}
	switch {
	case a.stoppedAt != 0:
		result.UnreadyReason = "it is stopping"
	case now-a.env.StartedAt < warmUpDuration && !isAdmitting:
		result.UnreadyReason = "it has just started, and needs 15 s of a PoP's reports before it admits viewers there"
	case a.IsOutOfStep(now):
		result.UnreadyReason = "its clock disagrees with the timestamps of its PoPs"
	}
}
