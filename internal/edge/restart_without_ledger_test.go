package edge

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func (f *regionFixture) joinSession(session uint64, kind player.Kind) *testViewer {
	v := &testViewer{regionFixture: f, state: playback.NewState(session, 0, f.now+clock.Hour), source: polling.FromToken}
	v.state.Kind = kind
	f.edges[0].Join(f.now, &v.state)
	return v
}

// playViewers polls the first edge for duration, and returns the lowest nominal ceiling of any reply.
func (f *regionFixture) playViewers(viewers []*testViewer, duration clock.Millis) (lowestKbps uint32) {
	lowestKbps = f.edges[0].GetTopology().TopKbps
	for end := f.now + duration; f.now < end; {
		f.advance(2 * clock.Second)
		for _, v := range viewers {
			lowestKbps = min(lowestKbps, v.send(0, v.buildPoll()))
		}
	}
	return lowestKbps
}

// restartWithoutLedger returns 40 viewers at 4500 kbit/s, whose edge has just restarted during an outage of the ledger. isSaleStopped
// leaves the new process without credit.
func restartWithoutLedger(t *testing.T, kind player.Kind, isSaleStopped bool) (*regionFixture, []*testViewer) {
	t.Helper()
	deployment := newGatedDeployment()
	deployment.Providers[1].PricePerGB *= 1.25
	f := newRegionFixture(deployment)
	f.lease.Weights = []uint32{lease.TotalWeight, 0, 0}
	f.setCeiling(4500, false)
	f.advance(clock.Second)
	var viewers []*testViewer
	for session := range uint64(40) {
		viewers = append(viewers, f.joinSession(session+1, kind))
	}
	f.playViewers(viewers, 30*clock.Second)
	f.isLedgerDown = true
	if kbps := f.playViewers(viewers, 12*clock.Second); kbps != 4500 {
		t.Fatalf("the lowest ceiling before the restart is %d kbit/s, expected 4500", kbps)
	}
	env := f.edges[0].env
	env.Incarnation += 10
	env.StartedAt = f.now
	f.isSaleStopped = isSaleStopped
	f.edges[0] = New(env, nil)
	f.advance(clock.Second)
	return f, viewers
}

func checkFallOfOneRung(lowestKbps uint32) error {
	if lowestKbps < 3000 {
		return fmt.Errorf("a ceiling fell from 4500 to %d kbit/s, expected at least 3000", lowestKbps)
	}
	return nil
}

func TestRestartWithoutTheLedgerCostsAtMostOneRung(t *testing.T) {
	for _, kind := range []player.Kind{player.Module, player.Standard} {
		f, viewers := restartWithoutLedger(t, kind, false)
		require.NoError(t, checkFallOfOneRung(f.playViewers(viewers, 150*clock.Second)))
		f.isLedgerDown = false
		f.playViewers(viewers, 30*clock.Second)
		if kbps := f.playViewers(viewers, 2*clock.Second); kbps != 4500 {
			t.Errorf("kind %d: the lowest ceiling is %d kbit/s after the ledger's return, expected 4500", kind, kbps)
		}
	}
}

func TestRestartWithoutAnyCreditKeepsThePaidReducedSteps(t *testing.T) {
	for _, kind := range []player.Kind{player.Module, player.Standard} {
		f, viewers := restartWithoutLedger(t, kind, true)
		require.NoError(t, checkFallOfOneRung(f.playViewers(viewers, 2*clock.Minute)))
	}
}

func TestLimitLowersAGrantAtAnEdgeWithoutCredit(t *testing.T) {
	f, viewers := restartWithoutLedger(t, player.Module, true)
	f.playViewers(viewers, 20*clock.Second)
	f.setCeiling(1100, false)
	// Each viewer has been silent for longer than the previous one.
	for _, v := range viewers {
		if kbps := v.play(0, 1); kbps > 1100 {
			t.Fatalf("session %d has the ceiling %d kbit/s under a lease of 1100", v.state.Session, kbps)
		}
	}
}

func TestRestartedEdgeAdmitsJoinersBesideAdoptedSessionsWithoutTheLedger(t *testing.T) {
	f, viewers := restartWithoutLedger(t, player.Standard, false)
	lowestKbps := f.playViewers(viewers, 30*clock.Second)
	if f.joinSession(1000, player.Standard).state.Path == topology.NoPop {
		t.Error("a joiner is refused although the shard has seats")
	}
	require.NoError(t, checkFallOfOneRung(lowestKbps))
}

func TestRestartedEdgeWithoutTheLedgerPaysForAFailoverToACostlierGate(t *testing.T) {
	for _, delay := range []clock.Millis{0, 4 * clock.Second, 20 * clock.Second} {
		f, viewers := restartWithoutLedger(t, player.Standard, false)
		f.playViewers(viewers, delay)
		f.advance(2 * clock.Second)
		for _, v := range viewers {
			p := v.buildPoll()
			p.Pathway = roletest.BravoPop
			if v.send(0, p); v.state.IsUnpaidAt(f.edges[0].GetTopology(), roletest.BravoPop) {
				t.Errorf("delay = %d ms: session %d is unpaid after its failover, so its gate holds it", delay, v.state.Session)
				break
			}
		}
	}
}
