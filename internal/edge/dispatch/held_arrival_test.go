package dispatch

import (
	"testing"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestSilentArrivalsShowAFailureUnlessAGateMayHoldThemWhileOthersPlay(t *testing.T) {
	for name, test := range map[string]struct {
		hasGate, hasAudience bool
		kind                 player.Kind
		isFailureExpected    bool
	}{
		"modules at a gate":          {true, true, player.Module, false},
		"standard players at a gate": {true, true, player.Standard, false},
		"modules without a gate":     {false, true, player.Module, true},
		"modules on an empty PoP":    {true, false, player.Module, true},
	} {
		f := newFixture(policy.MPC)
		if test.hasGate {
			f.addGates()
		}
		arrivals := make([]Session, 20)
		for index := range arrivals {
			arrivals[index].changePath(f.now, bravo, alpha)
			arrivals[index].flags &^= hasPreviousPop
		}
		for range 2 {
			for index := range arrivals {
				f.handle(&arrivals[index], player.Report{Kind: test.kind, Path: alpha})
			}
			if test.hasAudience {
				f.handle(&Session{}, buildDownloading(alpha, 500, 20_000))
			}
			f.advance(2 * clock.Second)
		}
		report := buildDownloading(alpha, 1000, 0)
		if test.kind == player.Standard {
			report = buildPoll(bravo, 10_000)
		}
		for index := range arrivals {
			f.handle(&arrivals[index], report)
		}
		f.advance(slotLength)
		if view := &f.pops[alpha]; view.isFailing != test.isFailureExpected || view.admission.isImpaired(f.now) == test.isFailureExpected {
			t.Errorf("%s: isFailing = %t and impaired admission = %t, expected isFailing = %t and the opposite",
				name, view.isFailing, view.admission.isImpaired(f.now), test.isFailureExpected)
		}
	}
}
