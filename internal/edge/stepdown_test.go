package edge

import (
	"testing"

	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestStaleCohortDoesNotRaiseAPlayerThatStepsDownEachSecond(t *testing.T) {
	f := newFixture(1)
	f.grantMoney()
	f.applyCeiling(t, 3000)
	report := f.buildPlayingReport(1)
	report.Kind = player.Standard
	report.MaxKbps = 3000
	held := f.exchange(report)
	ladder := f.edge.getLadder(&report)
	// The player has lowered its ceiling at the expiry and one second later.
	f.advance(held.Ceiling.CeilingUntil + 3*clock.Second/2 - f.now)
	expectedKbps := ladder[ladder.FindRung(held.Ceiling.Kbps)-2]

	f.grantMoney()
	stale := f.buildBatch(1, 9)
	stale.TelemetryOldestMs = 0
	f.applyBatch(stale)
	report.Held = held.Ceiling
	report.HeldIssuedAt = held.IssuedAt
	report.HeldIssuedClock = f.edge.clocks.Own
	report.Flags = 0
	if kbps := f.exchange(report).Ceiling.Kbps; kbps == 0 || kbps > expectedKbps {
		t.Errorf("the ceiling is %d kbit/s, expected a grant of at most %d", kbps, expectedKbps)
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
