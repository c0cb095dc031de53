package dispatch

import (
	"testing"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestPlayerThatResumesAfterErrorsProbesAFailingPopIfNoOtherAdmitsIt(t *testing.T) {
	for isExhausted, expected := range map[bool]topology.PopID{false: bravo, true: alpha} {
		f := newFixture(policy.MPC)
		f.signalFailure(10*clock.Second, alpha)
		f.fakeTokens.isExhausted[premium] = true
		f.fakeTokens.isExhausted[bravo] = isExhausted
		f.request.ResumedPop = bravo
		if to := f.handle(&Session{}, player.Report{Path: topology.NoPop, Flags: player.Resuming, ErrorCount: 1}).MoveTo; to != expected {
			t.Errorf("with bravo exhausted %t, the player resumed on PoP %d, expected %d", isExhausted, to, expected)
		}
	}
}
