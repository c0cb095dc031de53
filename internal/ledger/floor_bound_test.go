package ledger

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/message"
)

func TestResumeIgnoresOnlyASupersededFloorBound(t *testing.T) {
	buildEvidence := func(rate, issuedByMinute int64, receipt ...byte) edgeEvidence {
		bound := &message.FloorBound{ManifestRate: rate, IdleRate: rate, IssuedByMs: 60_000 * issuedByMinute}
		return edgeEvidence{request: &message.AllowanceRequest{FloorBound: bound, Receipt: receipt}}
	}
	for _, test := range []struct {
		name          string
		first, second edgeEvidence
		expectedRate  int64
	}{
		{"an edge stopped during a larger audience", buildEvidence(20, 9, 1), buildEvidence(90, 5), 20},
		{"its peer has restarted too", buildEvidence(20, 9), buildEvidence(90, 5), 20},
		{"an edge was cut off during a smaller audience", buildEvidence(20, 5, 1), buildEvidence(90, 9), 90},
		{"a rolled-back log issued the later bound", buildEvidence(90, 5, 1), buildEvidence(20, 9, 1), 90},
		{"both bounds are of one minute", buildEvidence(20, 9, 1), buildEvidence(90, 9), 90},
		{"an edge has an empty disk", edgeEvidence{request: &message.AllowanceRequest{}}, buildEvidence(90, 5), 90},
	} {
		e := &evidence{edges: map[topology.NodeID]edgeEvidence{"edge-1": test.first, "edge-2": test.second}}
		if merged := e.mergeFloorBounds(); merged.GetManifestRate() != test.expectedRate || merged.GetIdleRate() != test.expectedRate {
			t.Errorf("%s: the bound is %v, expected rates of %d", test.name, merged, test.expectedRate)
		}
	}
}
