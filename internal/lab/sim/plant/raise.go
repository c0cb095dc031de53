package plant

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
)

// Raise is a directive that let a player use a higher bitrate than it could just before.
type Raise struct {
	Cohort                topology.CohortID
	Directive             player.Directive
	BeforeKbps, AfterKbps uint32
}

// TakeRaises returns the raises since the previous call. None is recorded before the first call.
func (p *Plant) TakeRaises() (raises []Raise) {
	for _, part := range p.audience.partitions {
		raises = append(raises, part.raises...)
		part.raises = []Raise{}
	}
	return raises
}

// recordRaise follows a change of the grant of the viewer at index, whose limit was previousRung.
func (p *partition) recordRaise(index int32, previousRung int, directive *player.Directive) {
	if rung := p.findGrantedRung(index); rung > previousRung {
		p.raises = append(p.raises, Raise{p.sessions[index].cohort, *directive, p.ladder[previousRung], p.ladder[rung]})
	}
}

// findGrantedRung is findPlayerLimit without the limits of the device and the manifest.
func (p *partition) findGrantedRung(index int32) int {
	return p.applyGrantExpiry(index, p.ladder.FindRung(p.viewers[index].ceilingKbps))
}
