package edge

import (
	"testing"

	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

func TestSettingsChangeKeepsThePeersReports(t *testing.T) {
	f := newFixture(1)
	// Neither edge reaches a pop-agent, so only the peer's reports show that this one is not cut off.
	for range 6 {
		f.edge.Receive(f.now, "edge-2", &message.EdgeHealth{})
		f.advance(clock.Second)
	}
	f.edge.Reconfigure(f.now, f.edge.env.Settings)
	f.advance(role.TickInterval)
	if f.edge.ShouldRedirect(f.now) {
		t.Error("the edge redirects joiners after a change of settings")
	}
}

func TestEdgeWithoutCreditIsNotReady(t *testing.T) {
	f := newFixture(1)
	getUnreadyReason := func() string {
		for range 10 {
			f.grantTokens(roletest.AlphaPop, 1e9)
			f.advance(clock.Second)
		}
		var status message.NodeStatus
		f.edge.FillStatus(f.now, &status)
		return status.UnreadyReason
	}
	if getUnreadyReason() == "" {
		t.Error("the edge is ready without credit")
	}
	f.grantMoney()
	if reason := getUnreadyReason(); reason != "" {
		t.Errorf("the edge has credit, and is not ready: %s", reason)
	}
}
