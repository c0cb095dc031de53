package spendlimit_test

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestCutOfAGatedSessionIsRefundedOnlyAfterItsEarlierGrantEnds(t *testing.T) {
	f := newFixture()
	deployment := roletest.NewDeployment()
	for index := range deployment.Providers {
		deployment.Providers[index].Gate = config.GateSelfRun
	}
	f.Reconfigure(f.now, settings.NewInitial(deployment), nil)
	f.grantKbps(100_000)
	f.advance(10 * clock.Second)
	s := &session{report: player.Report{Kind: player.Standard, Path: roletest.AlphaPop}}
	topKbps := f.play([]*session{s}, topRung, 2)
	for ceilingUntil := s.report.Held.CeilingUntil; f.now < ceilingUntil; f.play([]*session{s}, 0, 1) {
		if rate := f.GetStatus().Rate; rate < standardPrice.RateAt(int64(topKbps)) {
			t.Fatalf("the charge is %d while a gate may serve %.0f kbit/s for another %d ms", rate, topKbps, ceilingUntil-f.now)
		}
	}
	lowestKbps := f.play([]*session{s}, 0, 10)
	if rate := f.GetStatus().Rate; lowestKbps >= topKbps || rate != standardPrice.RateAt(int64(lowestKbps)) {
		t.Errorf("the charge is %d after a cut from %.0f to %.0f kbit/s", rate, topKbps, lowestKbps)
	}
}

func TestAdoptedGrantNeedsOnlyAFloorOfTheAllowance(t *testing.T) {
	f := newFixture()
	f.grantKbps(400)
	f.advance(2 * clock.Second)
	held := player.Grant{
		Kbps: 4500, CeilingUntil: f.now + 8*clock.Second, ReducedUntil: f.now + 2*clock.Minute, IdleUntil: f.now + 10*clock.Minute,
		Clock: player.NewClockID(incarnation + 2),
	}
	s := &session{report: player.Report{Path: roletest.AlphaPop, Held: held, HeldIssuedAt: f.now - 2*clock.Second}}
	if kbps := f.play([]*session{s}, topRung, 15); kbps != 3000 {
		t.Errorf("the ceiling is %.0f kbit/s after 30 s, expected the reduced step of the peer's grant, 3000", kbps)
	}
	if kbps := f.play([]*session{s}, topRung, 50); kbps != 365 {
		t.Errorf("the ceiling is %.0f kbit/s after the peer's grant has ended, expected 365", kbps)
	}
}

func TestPausedPlayerHasNoUseUntilItsNextMeasurement(t *testing.T) {
	f := newFixture()
	f.grantKbps(100_000)
	s := &session{report: player.Report{Kind: player.Standard, Path: roletest.AlphaPop, BitrateKbps: 365}}
	for index, c := range []struct {
		flags        player.ReportFlags
		reportsPause bool
		isPaused     bool
	}{{player.HasThroughput, true, false}, {player.HasBitrate, true, true}, {player.HasThroughput, false, true}, {player.HasBitrate, false, false}} {
		s.report.Flags, s.report.IsPaused = c.flags, c.reportsPause
		f.play([]*session{s}, 0, 2)
		if kbps := s.charge.GetUsedKbps(); (kbps < 365) != c.isPaused {
			t.Errorf("the use after report %d is %d kbit/s, with isPaused = %v", index, kbps, c.isPaused)
		}
	}
}

// A stamp has 32 bits, so its zero value lies in the future for half of each period, and so does one that is half a period old.
func TestChargeOfADepartedSessionIsFreedAtAnyDate(t *testing.T) {
	const stampPeriod clock.Millis = 1 << 32
	for _, isSteered := range []bool{false, true} {
		for _, dayCount := range []int{0, 30} {
			for offset := clock.Millis(0); offset < stampPeriod; offset += stampPeriod / 4 {
				f := newFixture()
				f.now += offset
				s := &session{report: player.Report{Path: roletest.AlphaPop, Flags: player.HasBitrate, BitrateKbps: 3000}}
				for range 2*dayCount + 1 {
					f.now += 12 * clock.Hour
					f.grantKbps(100_000)
					if isSteered {
						f.play([]*session{s}, topRung, 3)
					} else {
						f.ObserveUnsteered(f.now, &s.charge, &s.report, 3000)
					}
				}
				f.advance(5 * clock.Minute)
				// A real allowance has the time of its round as its version.
				f.version = int64(f.now)
				f.grantKbps(100_000)
				if !f.Sweep(f.now, &s.charge) {
					t.Errorf("with isSteered = %v, dayCount = %d and offset = %d ms, the charge remains after 5 min", isSteered, dayCount, offset)
				}
			}
		}
	}
}
