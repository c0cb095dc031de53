package plant

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
)

// ViewerState is the hidden state of one playing or stalled viewer. It serves analysis, and no role reads it.
type ViewerState struct {
	Session uint64
	Kind    player.Kind
	Region  topology.RegionID
	// Cohort is a cohort index of the region.
	Cohort int
	// Pop is topology.NoPop for a joiner without a path.
	Pop                      topology.PopID
	AccessKbps               float64
	BitrateKbps, CeilingKbps uint32
	IsStalled                bool
	// IsResuming means that the viewer was idle, and waits for a directive to play from Pop again.
	IsResuming bool
}

// VisitViewers calls visit for each viewer whose time counts in the report.
func (p *Plant) VisitViewers(visit func(ViewerState)) {
	for _, part := range p.audience.partitions {
		for index := range part.viewers {
			v := &part.viewers[index]
			if v.state != statePlaying && v.state != stateStalled {
				continue
			}
			state := ViewerState{
				Session: part.sessions[index].id, Kind: v.kind, Region: part.region.ID, Cohort: int(v.cohort), Pop: topology.NoPop, AccessKbps: float64(v.accessKbps),
				BitrateKbps: uint32(v.bitrateKbps), CeilingKbps: v.ceilingKbps, IsStalled: v.state == stateStalled, IsResuming: part.sessions[index].isResuming,
			}
			if v.path != noPath {
				state.Pop = part.region.Paths[v.path].Pop
			}
			visit(state)
		}
	}
}

// GetLastSecondKilobits returns what pop delivered in the last second that has ended.
func (p *Plant) GetLastSecondKilobits(pop topology.PopID) float64 {
	return float64(p.pops[pop].lastSecondBytes) * 8 / 1000
}
