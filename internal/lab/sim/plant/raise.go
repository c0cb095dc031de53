package plant

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
)

// Raise is a directive that gave a player a higher ceiling than its previous grant still had.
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

// findGrantedRung returns the rung that the grant of the player at index permits now. A player may limit itself to less, as
// after a failover with no edge, and its return to an unexpired grant is no raise.
func (p *partition) findGrantedRung(index int32) int {
	return p.applyGrantExpiry(index, p.ladder.FindRung(p.sessions[index].held.Kbps))
}
