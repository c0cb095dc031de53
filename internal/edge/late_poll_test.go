package edge

import (
	"testing"

	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestLatePollCutsOnlyAGrantThatTheGateEnforces(t *testing.T) {
	for kind, expectedKbps := range map[player.Kind]uint32{player.Module: 4500, player.Standard: 365} {
		v := newRegionFixture(newGatedDeployment()).join(kind)
		v.play(0, 10)
		v.advance(3500)
		if kbps := v.edges[0].extensions.get(1).gate.kbps; kbps != expectedKbps {
			t.Errorf("kind %d: the gate has %d kbit/s 3500 ms after the last poll, expected %d", kind, kbps, expectedKbps)
		}
	}
}

func TestArrivalLimitOfAnEarlierSocketCutsNoLaterGrantOfAPeer(t *testing.T) {
	f := newRegionFixture(roletest.NewDeployment())
	f.arrivalKbps = 1e6
	f.setCeiling(1100, false)
	f.advance(clock.Second)
	v := f.join(player.Module)
	v.play(0, 15)
	openSocket := func() uint32 {
		opening := v.buildPoll()
		opening.IsOpening = true
		return v.send(1, opening)
	}
	openSocket()
	f.setCeiling(2000, false)
	if raisedKbps, kbps := v.play(0, 2), openSocket(); raisedKbps != 2000 || kbps != 2000 {
		t.Errorf("the poll got %d kbit/s and the next socket %d, expected 2000 for both", raisedKbps, kbps)
	}
}
