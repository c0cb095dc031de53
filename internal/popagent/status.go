package popagent

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/status"
	"kiwara.example/steer/internal/topology"
)

// warmUpDuration is the time after its start during which an agent counts all headroom as granted by its predecessor.
const warmUpDuration = advertNotice + 2*advertPeriod + admissionWindow

// FillStatus adds the agent's part to the node's status.
func (a *Agent) FillStatus(now clock.Millis, result *message.NodeStatus) {
	for id, p := range a.pops {
		if a.findActivePop(topology.PopID(id)) == nil {
			if p != nil && now-max(p.lastReport.At, a.env.StartedAt) > status.MaxAge && a.env.Settings.Topology.Pops[id].StandbyAgent == a.env.Self {
				result.UnreportedStandbyPops = append(result.UnreportedStandbyPops, uint32(id))
			}
			continue
		}
		pop := &message.PopStatus{
			Pop: uint32(id), ReportedAtMs: int64(p.lastReport.At), CapacityKbps: p.lastReport.CapacityKbps,
			LoadKbps: p.lastReport.LoadKbps, Headroom: p.lastReport.Headroom,
		}
		p.market.FillStatus(pop)
		result.Pops = append(result.Pops, pop)
	}
	switch {
	case now-a.env.StartedAt < warmUpDuration:
		result.UnreadyReason = "it has just started, and admits no viewer until its predecessor's tokens have left the admission window"
	case a.IsOutOfStep(now):
		result.UnreadyReason = "its clock disagrees with the timestamps of its PoPs"
	}
}
