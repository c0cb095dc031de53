package edge

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/spending"
	"kiwara.example/steer/internal/runtime/clock"
)

// restartFrozenEdges replaces each edge by a process on the same disk, whose clock offset differs by offsetChange.
func (f *regionFixture) restartFrozenEdges(offsetChange clock.Millis) {
	for index, previous := range f.edges {
		env := previous.env
		env.Incarnation += 10
		env.StartedAt = f.now
		env.GetClockOffset = func() clock.Millis { return previous.env.GetClockOffset() + offsetChange }
		f.edges[index] = New(env, nil)
		f.edges[index].SetFrozen(true)
	}
}

func TestRestartOfAllNodesKeepsAFrozenCeiling(t *testing.T) {
	playAcrossRestarts := func(edgeIndex int, offsetChanges ...clock.Millis) error {
		v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, raiseBlockers["freeze"])
		for _, offsetChange := range offsetChanges {
			v.restartFrozenEdges(offsetChange)
			v.advance(100)
		}
		if kbps := v.play(edgeIndex, 10); kbps != 2000 {
			return fmt.Errorf("the ceiling at edge %d is %d kbit/s with offsetChanges = %v, expected 2000", edgeIndex, kbps, offsetChanges)
		}
		return nil
	}
	for edgeIndex := range 2 {
		require.NoError(t, playAcrossRestarts(edgeIndex, clock.MaxSkew))
		require.NoError(t, playAcrossRestarts(edgeIndex, 0, 0))
		require.NoError(t, playAcrossRestarts(edgeIndex, 0, 0, 0, 0))
	}
	require.NoError(t, playAcrossRestarts(0, clock.Hour))
}

func TestRestartOfAllNodesOnEmptyDisksKeepsAFrozenCeiling(t *testing.T) {
	playAcrossRestart := func(kind player.Kind) error {
		v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), kind, raiseBlockers["freeze"])
		for _, e := range v.edges {
			emptyEnv, _ := roletest.NewEnvironment(e.env.Self, e.env.Incarnation)
			e.env.FileSystem = emptyEnv.FileSystem
		}
		v.restartFrozenEdges(0)
		v.advance(100)
		if kbps := v.play(0, 10); kbps != 2000 {
			return fmt.Errorf("the ceiling is %d kbit/s, expected 2000", kbps)
		}
		return nil
	}
	require.NoError(t, playAcrossRestart(player.Module))
	require.ExpectedFailure(t, "unknown-clock-lowers-advice", `is 365 kbit/s`, playAcrossRestart(player.Standard))
}

func TestClocksFileOfAnotherClockOrBeyondTheProofLifetimeProvesNothing(t *testing.T) {
	for _, test := range []struct{ offsetChange, downtime clock.Millis }{{clock.MaxSkew + 1, 0}, {-clock.MaxSkew - 1, 0}, {0, player.ProofLifetime + 1}} {
		f := newRegionFixture(roletest.NewDeployment())
		f.advance(clockStoreInterval)
		f.now += test.downtime
		f.restartFrozenEdges(test.offsetChange)
		if proven := f.edges[0].GetClocks().Proven; len(proven) != 0 {
			t.Errorf("%+v: the clocks %v are proven, expected none", test, proven)
		}
	}
}

func TestRepeatedRestartsExtendNeitherTheSkewNorTheLifetimeOfAProof(t *testing.T) {
	for _, test := range []struct{ offsetChange, downtime clock.Millis }{{clock.MaxSkew, 0}, {-clock.MaxSkew, 0}, {0, player.ProofLifetime - clock.Second}} {
		f := newRegionFixture(roletest.NewDeployment())
		f.advance(clockStoreInterval)
		firstClock := f.edges[0].GetClocks().Own
		for range 3 {
			f.now += test.downtime
			f.restartFrozenEdges(test.offsetChange)
			f.advance(100)
		}
		for index, e := range f.edges {
			if e.GetClocks().Convert(f.now, firstClock) != 0 || len(e.clocks.predecessors) != 1 {
				t.Errorf("%+v: edge %d proves %v with %d predecessors, expected 1 and no proof of %d", test, index, e.GetClocks().Proven, len(e.clocks.predecessors), firstClock)
			}
		}
	}
}

func TestRestartsThatOutlastTheCeilingsLowerThemByOneRung(t *testing.T) {
	// No process runs for long enough to get credit that covers its adoptions.
	for _, getsFirstCredit := range []bool{false, true} {
		v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, raiseBlockers["freeze"])
		v.isLedgerDown, v.isSaleStopped = true, true
		for range 3 {
			v.restartFrozenEdges(0)
			if e, now := v.edges[0], int64(v.now); getsFirstCredit {
				e.Receive(v.now, roletest.ShardLeader, &message.Credit{
					Incarnation: e.env.Incarnation, RequestMs: now, Schedule: spending.NewConstant(1).EndAt(v.now + clock.Hour).Encode(),
					Terms: &message.BudgetTerms{RoundAtMs: now},
				})
			}
			v.play(0, 1)
		}
		v.isLedgerDown, v.isSaleStopped = false, false
		if kbps := v.play(0, 10); kbps < 1100 {
			t.Errorf("getsFirstCredit = %t: the ceiling fell from 2000 to %d kbit/s, expected at least 1100", getsFirstCredit, kbps)
		}
	}
}
