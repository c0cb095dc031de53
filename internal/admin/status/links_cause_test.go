package status

import "testing"

func TestPeeringOfAFewViewersNeedsIntactOtherLinks(t *testing.T) {
	for othersExcessViewers, expected := range map[float64]FindingKind{1: kindPeering, 2: "", 3: ""} {
		var state impairment
		var kind FindingKind
		for range minPeeringSeconds {
			kind = state.findCause(linkSample{viewers: 3, excessViewers: 3}, linkSample{viewers: 9, excessViewers: othersExcessViewers})
		}
		if kind != expected {
			t.Errorf("the cause is %q with %g of 9 viewers of the other links troubled, expected %q", kind, othersExcessViewers, expected)
		}
	}
}
