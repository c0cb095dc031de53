package edge

import (
	"math"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestAdoptedSessionKeepsItsCeilingUnlessAGrantHasNoBitrateLimit(t *testing.T) {
	f := newFixture(1)
	s, _ := f.buildRequest(1)
	if maxKbps := s.arrival.getMaxKbps(f.now + telemetry.AdmissionWindow); maxKbps != 2000 {
		t.Errorf("the limit before the first grant is %d kbit/s, expected 2000", maxKbps)
	}
	f.grantTokens(roletest.AlphaPop, 1)
	s, _ = f.buildRequest(2)
	if maxKbps := s.arrival.getMaxKbps(f.now); maxKbps != math.MaxUint32 {
		t.Errorf("the limit after a grant without HasKbpsLimit is %d kbit/s, expected none", maxKbps)
	}
}

func TestReplyRepeatsAMoveOnlyWithAnotherToken(t *testing.T) {
	const target = roletest.AlphaPop + 1
	for tokenCount, expected := range []topology.PopID{roletest.AlphaPop, target} {
		f := newFixture(1)
		f.grantTokens(target, int64(tokenCount))
		state := playback.NewState(1, 0, f.now+clock.Hour)
		state.Kind = player.Standard
		state.ApplyDirective(roletest.AlphaPop, &player.Directive{
			IssuedAt: f.now - 4*clock.Second, MoveTo: target, Ceiling: player.Grant{Kbps: 2000, CeilingUntil: f.now, Clock: f.edge.clocks.Own},
		})
		polls := []polling.Poll{{State: state, Pathway: roletest.AlphaPop, Measurement: polling.Measurement{Path: topology.NoPop}}}
		f.edge.HandlePolls(f.now, polls)
		first := polls[0].Pathways.List()[0]
		if usedCount := f.edge.tokens.pops[target].usedCount; first != expected || usedCount != int64(tokenCount) {
			t.Errorf("the reply lists PoP %d first and used %d tokens, expected PoP %d and %d tokens", first, usedCount, expected, tokenCount)
		}
	}
}

func TestRepeatedMoveObeysTheGuardsOfANewOne(t *testing.T) {
	for name, test := range map[string]struct{ isFresh, isUnconfirmed, isRetired, expected bool }{
		"fresh":       {isFresh: true, expected: true},
		"stale":       {},
		"retired PoP": {isFresh: true, isRetired: true},
		"no ledger":   {isFresh: true, isUnconfirmed: true},
	} {
		f := newFixture(1)
		if !test.isUnconfirmed {
			f.grantMoney()
		}
		f.buildRequest(1)
		if test.isFresh {
			f.applyBatch(f.buildBatch(1, 1))
		}
		f.grantTokens(roletest.PremiumPop, 1)
		f.edge.env.Settings.Topology.Deployment.Pops[roletest.PremiumPop].Retired = test.isRetired
		state := playback.NewState(1, 0, f.now+clock.Hour)
		state.ApplyDirective(roletest.AlphaPop, &player.Directive{IssuedAt: f.now, MoveTo: roletest.PremiumPop, Ceiling: player.Grant{Kbps: 2000}})
		if actual := f.edge.RepeatMove(f.now, &state); actual != test.expected {
			t.Errorf("%s: RepeatMove is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestRefusedMoveIsNoArrivalUntilThePlayerFailsOver(t *testing.T) {
	const target = roletest.AlphaPop + 1
	f := newFixture(1)
	s, _ := f.buildRequest(1)
	s.playback.directedPath = target
	sendReport := func(path topology.PopID, flags player.ReportFlags) {
		f.exchange(player.Report{Session: 1, Kind: player.Standard, Path: path, Flags: flags})
	}
	sendReport(target, player.PathUnconfirmed)
	sendReport(roletest.AlphaPop, 0)
	sendReport(target, 0)
	pops := f.edge.tokens.pops
	if counts := [2]int64{pops[roletest.AlphaPop].undirectedCount, pops[target].undirectedCount}; counts != [2]int64{0, 1} {
		t.Errorf("the PoPs have %v undirected arrivals, expected 0 and 1", counts)
	}
}
