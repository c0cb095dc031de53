package edge

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// Both edges get the same leases: 2000 kbit/s, a cut, and then a higher ceiling with no telemetry.
func TestPeerDoesNotUndoAGatesPushedCutWithoutTelemetry(t *testing.T) {
	for name, polledIndex := range map[string]int{"same edge": 0, "peer": 1} {
		edges := []*fixture{newFixture(1), newFixture(2)}
		applyToAll := func(change func(*fixture)) {
			for _, f := range edges {
				change(f)
			}
		}
		applyToAll(func(f *fixture) {
			f.changeSettings(t, func(d *config.Deployment) { d.Providers[0].Gate = config.GateSelfRun })
			f.grantMoney()
			f.applyCeiling(t, 2000)
		})
		first := edges[0]
		report := first.buildPlayingReport(1)
		report.Kind = player.Standard
		report.MaxKbps = 3000
		held := first.exchange(report)
		if held.Ceiling.ForbidsRaise {
			t.Errorf("%s: a grant with fresh telemetry forbids a raise", name)
		}
		applyToAll(func(f *fixture) { f.applyCeiling(t, 365) })
		_, s := first.edge.sessions.locate(1)
		first.edge.scheduleReview(s, roletest.AlphaPop, first.now+1)
		applyToAll(func(f *fixture) { f.advance(role.TickInterval) })
		pushes := first.edge.TakeGatePushes()
		cut := pushes[len(pushes)-1]
		applyToAll(func(f *fixture) {
			stale := f.buildBatch(1, 9)
			stale.TelemetryOldestMs = 0
			f.applyBatch(stale)
			f.advance(clock.Second)
		})
		polled := edges[polledIndex]
		// The peer has proven the first edge's clock, which has no offset.
		report.Held = held.Ceiling
		report.Held.Clock = polled.edge.clocks.Own
		report.HeldIssuedAt = held.IssuedAt
		report.HeldIssuedClock = polled.edge.clocks.Own
		report.Flags = 0
		polled.exchange(report)
		for _, push := range polled.edge.TakeGatePushes() {
			if push.Grant.Kbps > cut.Grant.Kbps && !push.Grant.ForbidsRaise {
				t.Errorf("%s: the gate's ceiling went from %d to %d kbit/s without fresh telemetry", name, cut.Grant.Kbps, push.Grant.Kbps)
			}
		}
	}
}

func TestLateReportOfAModuleDoesNotReplaceTheGrantAtItsGate(t *testing.T) {
	for delay, expectedCount := range map[clock.Millis]int{0: 1, 20 * clock.Second: 0} {
		f := newFixture(1)
		f.changeSettings(t, func(d *config.Deployment) { d.Providers[0].Gate = config.GateSelfRun })
		f.advance(delay)
		f.grantMoney()
		f.applyCeiling(t, 2000)
		report := f.buildPlayingReport(1)
		report.HeldIssuedAt -= delay
		f.exchange(report)
		if pushes := f.edge.TakeGatePushes(); len(pushes) != expectedCount {
			t.Errorf("after a delay of %d ms the gate got %v, expected %d pushes", delay, pushes, expectedCount)
		}
	}
}
