package edge

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// The player obeys X-CEILING-HOLD-MS, which lasts until ReducedUntil, and reports no bitrate.
func TestStaleStandardPlayerNeverRisesAndLosesOneRungAfterAnOutageOfItsEdge(t *testing.T) {
	for name, deployment := range map[string]*config.Deployment{"gated": newGatedDeployment(), "ungated": roletest.NewDeployment()} {
		for _, outageLength := range []clock.Millis{8500, 11_500, 30_000, 130_000, 139_000, 141_500} {
			v := startHeldViewer(t, newRegionFixture(deployment), player.Standard, raiseBlockers["no telemetry"])
			held := v.state.Ceiling
			v.advance(outageLength)
			expectedKbps := uint32(1100)
			if v.now+2*player.ReplyTimeout >= held.ReducedUntil {
				expectedKbps = 365
			}
			p := v.buildPoll()
			p.Measurement.Flags = 0
			if kbps := v.send(1, p); kbps != expectedKbps {
				t.Errorf("%s: the ceiling went from %d to %d kbit/s after %d ms, expected %d", name, held.Kbps, kbps, outageLength, expectedKbps)
			}
		}
	}
}

// A module that reconnects several times in succession is taken for another tab, and loses its grant.
func TestStaleCohortDoesNotRaiseAModuleThatLostItsGrant(t *testing.T) {
	f := newFixture(1)
	f.grantMoney()
	f.applyCeiling(t, 3000)
	stale := f.buildBatch(1, 9)
	stale.TelemetryOldestMs = 0
	f.applyBatch(stale)
	report := f.buildPlayingReport(1)
	report.Kind = player.Module
	report.Held = player.Grant{Clock: f.edge.clocks.Own}
	report.HeldIssuedAt = f.now - clock.Second
	report.HeldIssuedClock = f.edge.clocks.Own
	report.Flags = 0
	if kbps := f.exchange(report).Ceiling.Kbps; kbps != 365 {
		t.Errorf("the ceiling is %d kbit/s, expected the lowest rung", kbps)
	}
}
