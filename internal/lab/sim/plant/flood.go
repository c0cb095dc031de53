package plant

import (
	"math"

	"kiwara.example/steer/internal/lab/sim/scenario"
)

// updateFloods sets floodSteps from the report_flood events in progress.
func (p *partition) updateFloods() {
	var factors []float64
	for _, event := range p.region.Events {
		if event.Type != scenario.EventReportFlood || event.ComputeIntensity(p.getStepTime()) == 0 {
			continue
		}
		if factors == nil {
			factors = make([]float64, len(event.MatchesCohort))
		}
		for cohort, matches := range event.MatchesCohort {
			if matches {
				factors[cohort] = max(factors[cohort], 1) * event.ComputeFactor(p.getStepTime())
			}
		}
	}
	p.floodSteps = p.floodSteps[:0]
	for _, factor := range factors {
		var steps int32
		if factor > 0 {
			steps = max(1, int32(math.Round(float64(p.reportSteps)/factor)))
		}
		p.floodSteps = append(p.floodSteps, steps)
	}
}

// selectReportDelay returns the number of steps until the next report of the viewer at index.
func (p *partition) selectReportDelay(index int32) int32 {
	s := &p.sessions[index]
	cohort := p.viewers[index].cohort
	wasFlooding := s.isFlooding
	s.isFlooding = len(p.floodSteps) > 0 && p.floodSteps[cohort] > 0
	switch {
	case s.isFlooding:
		return p.floodSteps[cohort]
	case wasFlooding:
		// The players return to phases that are as even as those before the flood.
		return 1 + int32(int(index)*int(p.reportSteps)/len(p.viewers))
	case p.hasConditions:
		return p.reportSteps + p.clients[index].extraReportSteps
	default:
		return p.reportSteps
	}
}
