package spendlimit_test

import (
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/spendlimit"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	manifestKbps   = 3000
	gatedFloorKbps = 365
)

// newPartlyGatedFixture gives only alpha a gate.
func newPartlyGatedFixture() *fixture {
	f := newFixture()
	deployment := roletest.NewDeployment()
	deployment.Providers[0].Gate = config.GateSelfRun
	f.Reconfigure(f.now, settings.NewInitial(deployment), nil)
	f.grantKbps(100_000)
	f.advance(20 * clock.Second)
	return f
}

// proposeForOneMinute proposes p at each report of s, whose player takes every grant.
func (f *fixture) proposeForOneMinute(s *session, p spendlimit.Proposal) {
	p.Report = &s.report
	for range 30 {
		f.advance(2 * clock.Second)
		f.Observe(f.now, &s.charge, &s.report, true)
		if grant, _ := f.Authorize(f.now, &s.charge, &p); grant.Kbps != 0 {
			s.report.Path = p.Pop
			s.report.Held = grant
			s.report.HeldIssuedAt = f.now
			s.report.Issuer = player.NewClockID(incarnation)
		}
	}
}

func (f *fixture) expectFloor(t *testing.T, situation string, expectedKbps int64) {
	t.Helper()
	if rate := f.GetStatus().FloorRate; rate != standardPrice.RateAt(expectedKbps) {
		t.Errorf("%s: the floor is %d kbit/s, expected %d", situation, int64(rate)/int64(standardPrice), expectedKbps)
	}
}

const manifestFloorKbps = manifestKbps + spending.AssumedReloadKbps

func newJoiner(kind player.Kind) *session {
	return &session{report: player.Report{Kind: kind, Path: topology.NoPop, MaxKbps: manifestKbps}}
}

func TestStandardPlayerPaysForItsManifestWhileItsRegionHasAnUngatedPop(t *testing.T) {
	f := newPartlyGatedFixture()
	s := newJoiner(player.Standard)
	f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop})
	f.expectFloor(t, "on a gated PoP", manifestFloorKbps)
	f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.BravoPop})
	f.expectFloor(t, "on an ungated PoP", manifestFloorKbps)
	f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop})
	f.expectFloor(t, "after it has left that", manifestFloorKbps)
}

func TestPassivePlayerKeepsTheCostOfItsFirstPathways(t *testing.T) {
	for hasUngatedFallback, expectedKbps := range map[bool]int64{true: manifestFloorKbps, false: gatedFloorKbps} {
		f := newPartlyGatedFixture()
		s := newJoiner(player.Passive)
		f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop, RequestsUngatedFallback: hasUngatedFallback})
		f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop, RequestsUngatedFallback: !hasUngatedFallback})
		f.expectFloor(t, "after the proposal has changed", expectedKbps)
	}
}

func TestUnaffordableUngatedFallbackLeavesAGatedGrant(t *testing.T) {
	for kind, expectedKbps := range map[player.Kind]uint32{player.Passive: 1100, player.Standard: 0} {
		f := newPartlyGatedFixture()
		f.grantKbps(manifestKbps - 1)
		s := newJoiner(kind)
		f.proposeForOneMinute(s, spendlimit.Proposal{Pop: roletest.AlphaPop, Rung: 2, RequestsUngatedFallback: true, IsUrgent: true})
		if grant := s.report.Held; grant.CoversManifest || grant.Kbps != expectedKbps {
			t.Errorf("the grant of kind %d is %+v, expected %d kbit/s without CoversManifest", kind, grant, expectedKbps)
		}
	}
}
