package edge

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// A player that ignores its expired ceiling has the gate's reduced step, one rung lower. One that obeys it is two rungs lower.
func TestStaleCohortKeepsAGatedPlayerAtTheRungThatItPlays(t *testing.T) {
	for _, stepCount := range []int{1, 2} {
		f := newFixture(1)
		for index := range f.edge.env.Settings.Topology.Pops {
			f.edge.env.Settings.Topology.Pops[index].Gate = config.GateSelfRun
		}
		f.grantMoney()
		f.applyCeiling(t, 3000)
		report := f.buildPlayingReport(1)
		report.Kind = player.Standard
		held := f.exchange(report)
		ladder := f.edge.getLadder(&report)
		f.advance(held.Ceiling.CeilingUntil + 3*clock.Second/2 - f.now)

		f.grantMoney()
		stale := f.buildBatch(1, 9)
		stale.TelemetryOldestMs = 0
		f.applyBatch(stale)
		report.Held = held.Ceiling
		report.HeldIssuedAt = held.IssuedAt
		report.HeldIssuedClock = f.edge.clocks.Own
		report.Flags = player.HasBitrate
		report.BitrateKbps = ladder[ladder.FindRung(held.Ceiling.Kbps)-stepCount]
		if kbps := f.exchange(report).Ceiling.Kbps; kbps != report.BitrateKbps {
			t.Errorf("the ceiling is %d kbit/s, expected %d", kbps, report.BitrateKbps)
		}
	}
}
