package loadtest

import (
	"testing"

	"kiwara.example/steer/internal/lab/sim/scenario"
)

func TestLargeAudienceGetsFewSpareEdges(t *testing.T) {
	s := scenario.Default()
	// Two sites of three must hold all connections. At 381 edges, a third of them refused connections after the loss.
	minCount := s.Audience.PeakViewers * 3 / 2 / directViewersPerEdge * 5 / 4
	if count := countDirectEdges(*s); count < minCount || count > minCount*11/10 {
		t.Errorf("%d viewers get %d edges, expected %d to 10%% more", s.Audience.PeakViewers, count, minCount)
	}
}
