package edge

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// The last poll exceeds the rate limit, so its reply repeats the grant.
func TestRepeatedGrantRestoresNoStepThatTheModuleMayHaveEnded(t *testing.T) {
	for _, test := range []struct{ lifetimes, expected [2]clock.Millis }{
		{[2]clock.Millis{2001, 30_000}, [2]clock.Millis{2001, 30_000}},
		{[2]clock.Millis{2000, 30_000}, [2]clock.Millis{0, 30_000}},
		{[2]clock.Millis{-1000, 300}, [2]clock.Millis{-1000, 0}},
	} {
		f := newFixture(1)
		state := playback.NewState(1, 0, f.now+clock.Hour)
		state.Kind = player.Module
		state.ApplyDirective(roletest.AlphaPop, &player.Directive{IssuedAt: f.now - 2*clock.Second, MoveTo: topology.NoPop, Ceiling: player.Grant{
			Kbps: 2000, CeilingUntil: f.now + test.lifetimes[0], ReducedUntil: f.now + test.lifetimes[1], IdleUntil: f.now + clock.Minute,
			Clock: f.edge.clocks.Own,
		}})
		polls := slices.Repeat([]polling.Poll{{State: state, Source: polling.FromToken, Pathway: roletest.AlphaPop}}, 100)
		f.edge.HandlePolls(f.now, polls)
		last := &polls[len(polls)-1]
		if last.HasDirective {
			t.Fatalf("lifetimes %v: the reply has a new grant, expected none above the rate limit", test.lifetimes)
		}
		grant := last.State.Ceiling
		if actual := [2]clock.Millis{grant.CeilingUntil - f.now, grant.ReducedUntil - f.now}; actual != test.expected {
			t.Errorf("lifetimes %v are repeated as %v, expected %v", test.lifetimes, actual, test.expected)
		}
	}
}
