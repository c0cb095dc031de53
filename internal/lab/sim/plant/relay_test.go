package plant

import (
	"slices"
	"testing"
)

func TestPartitionsUseFewEdgesAndLoadAllEvenly(t *testing.T) {
	const (
		edgeCount   = 30
		viewerCount = 90_000
	)
	s := parseScenario(t, "{topology: {regions: 1, isps_per_region: 2}, audience: {peak_viewers: 90000}, cluster: {edges: 30}}")
	sessionCounts := make([]int, edgeCount)
	for index, p := range newFixture(s, 1).audience.partitions {
		isUsed := map[uint16]bool{}
		for _, created := range p.sessions {
			sessionCounts[created.edge]++
			isUsed[created.edge] = true
		}
		if len(isUsed) > 11 {
			t.Errorf("partition %d uses %d edges, expected at most 11", index, len(isUsed))
		}
	}
	if lowest, highest := slices.Min(sessionCounts), slices.Max(sessionCounts); lowest*edgeCount < viewerCount*93/100 || highest*edgeCount > viewerCount*107/100 {
		t.Errorf("edges have from %d to %d sessions, expected %d within 7%%", lowest, highest, viewerCount/edgeCount)
	}
}
