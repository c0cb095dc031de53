package edge

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// startEvacuee returns a module that has asked in vain to leave AlphaPop, and a function that sets the edge's unused tokens of BravoPop.
func startEvacuee(t *testing.T) (v *testViewer, setTokenCount func(int64)) {
	f := newRegionFixture(roletest.NewDeployment())
	f.lease.Weights = []uint32{lease.TotalWeight, 0, 0}
	f.setCeiling(4500, false)
	f.advance(clock.Second)
	v = f.join(player.Module)
	v.play(0, 3)
	f.failingPops = []topology.PopID{roletest.AlphaPop}
	f.advance(2 * clock.Second)
	setTokenCount = func(count int64) {
		pops := f.edges[0].tokens.pops
		pops[roletest.PremiumPop].usedLimit = 0
		pops[roletest.BravoPop].usedLimit = pops[roletest.BravoPop].usedCount + count
	}
	setTokenCount(0)
	if v.sendError(); v.state.Path != roletest.AlphaPop {
		t.Fatalf("the path is %d without a token, expected AlphaPop", v.state.Path)
	}
	f.advance(clock.Second)
	return v, setTokenCount
}

func (v *testViewer) sendError() {
	p := v.buildPoll()
	p.Measurement.ErrorCount = 2
	v.send(0, p)
}

func TestJoinersLeaveATokenToAWaitingEvacuee(t *testing.T) {
	v, setTokenCount := startEvacuee(t)
	setTokenCount(3)
	if count := v.edges[0].tokens.buildRequest(roletest.BravoPop, nil).EvacueeCount; count != 1 {
		t.Errorf("EvacueeCount is %d, expected 1", count)
	}
	joinCount := v.countJoins(roletest.BravoPop)
	if v.sendError(); joinCount != 2 || v.state.Path != roletest.BravoPop {
		t.Errorf("%d joiners took a token of 3 and the evacuee's path is %d, expected 2 and BravoPop", joinCount, v.state.Path)
	}
}

func TestReservationOfAnEvacueeThatHasGoneExpires(t *testing.T) {
	v, setTokenCount := startEvacuee(t)
	v.advance(4 * clock.Second)
	setTokenCount(3)
	if joinCount := v.countJoins(roletest.BravoPop); joinCount != 3 {
		t.Errorf("%d joiners took a token, expected all 3", joinCount)
	}
}
