package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
)

// newEditedFullWorld is newFullWorld with edit applied to its deployment.
func newEditedFullWorld(t *testing.T, arePopsSilent bool, edit func(*config.Deployment)) *world {
	options := newUngatedOptions(player.Module, 400, 250)
	options.window, options.arePopsSilent, options.edit = 2*time.Minute, arePopsSilent, edit
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.runUntil(130)
	return w
}

func setURLLifetime(lifetime time.Duration) func(*config.Deployment) {
	return func(d *config.Deployment) { d.Budget.MediaURLLifetime = lifetime }
}

func (w *world) computeFloorShare() float64 {
	return float64(w.getStatus(20).LowestCap) / float64(w.getStatus(20).Cap)
}

func TestPausedModulesWithoutAMeterResumeOnTheirOwnFloors(t *testing.T) {
	t.Parallel()
	w := newEditedFullWorld(t, true, nil)
	w.removeWaitingJoiners()
	w.runUntil(240)
	w.setPausedShare(1)
	w.runUntil(1020)
	w.setPausedShare(0)
	w.runUntil(1200)
	requireWithin(t, "bill / bill before the pause", w.bills[9]/w.bills[1], 0.95, 1.05)
}

func TestSilentPlayersOnAGatedPopThatNeverHadAMeterKeepTheirFloors(t *testing.T) {
	t.Parallel()
	w := newEditedFullWorld(t, true, func(d *config.Deployment) { d.Providers[0].Gate = config.GateEdgeCompute })
	require.ExpectedFailure(t, "silent_meter_timeout", checkRange("highest spend ratio", runSilentPlayers(w, 130, func(*world) {}), 0, 1))
}

func TestCounterThatSticksUnderSilentPlayersKeepsTheirFloors(t *testing.T) {
	for name, injectFault := range map[string]func(*world){
		"same leader": func(*world) {},
		"new leader":  func(w *world) { w.runUntil(330); w.restartLeader() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			stopMeter := func(w *world) { w.freezeCounter(roletest.AlphaPop); injectFault(w) }
			ratio := runSilentPlayers(newFullWorld(t), 300, stopMeter)
			requireWithin(t, "highest spend ratio", ratio, 0, 1.5)
			require.ExpectedFailure(t, "stuck_counter_without_reports", checkRange("highest spend ratio", ratio, 0, 1))
		})
	}
}

func TestCounterThatReportsHaveContradictedKeepsTheFloorsOfSilentPlayers(t *testing.T) {
	t.Parallel()
	w := newFullWorld(t)
	w.freezeCounter(roletest.AlphaPop)
	w.runUntil(200)
	ratio := runSilentPlayers(w, 200, func(*world) {})
	requireWithin(t, "highest spend ratio", ratio, 0, 1.5)
	require.ExpectedFailure(t, "stuck_counter_without_reports", checkRange("highest spend ratio", ratio, 0, 1))
}

func TestCounterThatSticksAsItsPlayersFallSilentKeepsTheirFloors(t *testing.T) {
	t.Parallel()
	ratio := runSilentPlayers(newFullWorld(t), 130, func(w *world) { w.freezeCounter(roletest.AlphaPop) })
	require.ExpectedFailure(t, "stuck_counter_without_reports", checkRange("highest spend ratio", ratio, 0, 1))
}

func TestFloorsReturnAfterASoldOutEvent(t *testing.T) {
	for name, endPlayback := range map[string]func(*viewer){
		"stream ends":       func(v *viewer) { v.pollsWhilePaused = true },
		"players pause":     func(v *viewer) { v.pollsWhilePaused, v.reportsPause = true, true },
		"edges unreachable": func(v *viewer) { v.reachesNoEdge = true },
	} {
		for _, remainingCount := range []int{1, 400} {
			for _, nextPop := range []topology.PopID{roletest.AlphaPop, roletest.BravoPop} {
				t.Run(fmt.Sprint(name, ", remainingCount ", remainingCount, ", nextPop ", nextPop), func(t *testing.T) {
					t.Parallel()
					w := newFullWorld(t)
					w.removeWaitingJoiners()
					w.viewers = w.viewers[:min(remainingCount, len(w.viewers))]
					for _, v := range w.viewers {
						endPlayback(v)
					}
					w.runUntil(144)
					w.viewers = nil
					w.runUntil(204)
					w.propose = func(*viewer) (topology.PopID, int) { return nextPop, 0 }
					w.addViewers(150)
					w.runUntil(504)
					requireWithin(t, "admitted joiners", float64(w.countPlaying()), 150, 150)
					w.requireWithinCap()
				})
			}
		}
	}
}
