package player

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
)

// MaxPathwayCount is the length of a full Pathways: the directed path and three fallbacks.
const MaxPathwayCount = 4

// Pathways is a PATHWAY-PRIORITY: distinct PoPs, best first. A player takes the next one unasked after an error.
type Pathways struct {
	pops  [MaxPathwayCount]topology.PopID
	count uint8
}

// Add appends pop, unless it is topology.NoPop, it is already listed, or the list is full.
func (p *Pathways) Add(pop topology.PopID) {
	if pop != topology.NoPop && p.count < MaxPathwayCount && !slices.Contains(p.List(), pop) {
		p.pops[p.count] = pop
		p.count++
	}
}

// RemoveFallbacksOutside removes the PoPs after the first that set lacks.
func (p *Pathways) RemoveFallbacksOutside(set *PopSet) {
	if p.count > 1 {
		p.count = 1 + uint8(len(slices.DeleteFunc(p.pops[1:p.count], set.Excludes)))
	}
}

// List returns the PoPs in order. The result aliases p.
func (p *Pathways) List() []topology.PopID { return p.pops[:p.count] }
