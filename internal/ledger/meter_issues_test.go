package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestFalseCounterJumpIsNotBilled(t *testing.T) {
	w := newWorld(t, meterOptions)
	for id := range w.pops {
		w.pops[id].capacityKbps = 500_000
	}
	w.runUntil(60)
	jumpBytes := w.pops[0].byteCount
	w.pops[0].distortCounter = func(byteCount int64) int64 { return byteCount + jumpBytes }
	w.runUntil(190)
	w.requireWithinCap()
	require.ExpectedFailure(t, "false_meter_jump", checkRange("reported spend / bill", w.sumReportedSpend(0)/w.bills[0], 0.99, 1.001))
}

func TestSilentModulesThatFailOverToALateMeterStayCharged(t *testing.T) {
	options := meterOptions
	options.viewerCount = 8
	options.kinds = []player.Kind{player.Module}
	w := newWorld(t, options)
	w.pops[roletest.BravoPop].extraDelay = 100 * clock.Second
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.runUntil(20)
	silentViewers := w.viewers[:6]
	for _, v := range silentViewers {
		v.reachesNoEdge = true
	}
	w.runUntil(60)
	for _, v := range silentViewers {
		v.path = roletest.BravoPop
	}
	w.runUntil(150)
	requireWithin(t, "counted spend / bill", float64(w.getStatus(0).Spent)/w.sumBills(0, 147), 1, math.Inf(1))
}

// runSilentPlayers cuts the players of a full world off from the edges, offers their money to joiners on another PoP, and returns
// the highest spend ratio. The meter of those players stops at stopSeconds.
func runSilentPlayers(w *world, stopSeconds float64, stopMeter func(*world)) (highestRatio float64) {
	for _, v := range w.viewers {
		v.reachesNoEdge = v.path == roletest.AlphaPop
	}
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.BravoPop, 0 }
	w.runUntil(stopSeconds)
	stopMeter(w)
	w.runUntil(1080)
	for window := range topology.BudgetWindow(len(w.bills)) {
		highestRatio = max(highestRatio, w.computeSpendRatio(window))
	}
	return highestRatio
}

func TestRunningEdgeKeepsTheFloorsOfSilentPlayersWithoutTheirMeter(t *testing.T) {
	for name, stopMeter := range map[string]func(*world){
		"silent": func(w *world) { w.pops[roletest.AlphaPop].isSilent = true },
		"stuck": func(w *world) {
			w.freezeCounter(roletest.AlphaPop)
			// One player reports again, which contradicts the counter.
			reporter := w.viewers[slices.IndexFunc(w.viewers, func(v *viewer) bool { return v.reachesNoEdge })]
			reporter.reachesNoEdge = false
			w.propose = func(v *viewer) (topology.PopID, int) {
				if v == reporter {
					return roletest.AlphaPop, 0
				}
				return roletest.BravoPop, 0
			}
		},
	} {
		// The floors have expired by the second time.
		for _, stopSeconds := range []float64{130, 300} {
			t.Run(fmt.Sprint(name, " from ", stopSeconds, " s"), func(t *testing.T) {
				t.Parallel()
				requireWithin(t, "highest spend ratio", runSilentPlayers(newFullWorld(t), stopSeconds, stopMeter), 0, 1)
			})
		}
	}
}

func TestFloorsOfDepartedPlayersWaitOnlyForTheirOwnMeter(t *testing.T) {
	t.Parallel()
	for _, silentPop := range []topology.PopID{roletest.AlphaPop, roletest.BravoPop} {
		w := newFullWorld(t)
		w.viewers = nil
		w.pops[silentPop].isSilent = true
		w.runUntil(600)
		if silentPop == roletest.AlphaPop {
			w.pops[silentPop].isSilent = false
			w.runUntil(630)
		}
		requireWithin(t, "floors / cap", float64(w.getStatus(20).LowestCap)/float64(w.getStatus(20).Cap), 0, 0.2)
	}
}

func TestJoinersReplaceDepartedPlayersBehindAStoppedMeter(t *testing.T) {
	t.Parallel()
	replaceAudience := func(isSilent bool) error {
		options := newUngatedOptions(player.Module, 100, 2000)
		options.window = 2 * time.Minute
		w := newWorld(t, options)
		w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
		w.runUntil(300)
		w.pops[roletest.AlphaPop].isSilent = isSilent
		for seconds := 600.0; seconds <= 1800; seconds += 300 {
			w.viewers = nil
			w.addViewers(options.viewerCount)
			w.runUntil(seconds)
		}
		return checkRange("playing viewers of the sixth audience", float64(w.countPlaying()), 100, 100)
	}
	require.NoError(t, replaceAudience(false))
	require.NoError(t, replaceAudience(true))
}

func TestSilentPlayersOnAPopThatNeverHadAMeterKeepTheirFloors(t *testing.T) {
	t.Parallel()
	w := newEditedFullWorld(t, true, nil)
	requireWithin(t, "highest spend ratio", runSilentPlayers(w, 130, func(*world) {}), 0, 1)
}

func TestSlowMeterReleasesTheFloorsOfDepartedPlayers(t *testing.T) {
	t.Parallel()
	w := newFullWorld(t)
	w.pops[roletest.AlphaPop].extraDelay = 310 * clock.Second
	w.viewers = nil
	w.runUntil(900)
	requireWithin(t, "floors / cap", float64(w.getStatus(20).LowestCap)/float64(w.getStatus(20).Cap), 0, 0.2)
}

func TestRetiredPopDelaysNoRefund(t *testing.T) {
	t.Parallel()
	w := newWorld(t, meterOptions)
	w.propose = func(*viewer) (topology.PopID, int) {
		return roletest.BravoPop, len(w.model.Topology.Channels[0].Ladder) - 1
	}
	w.runUntil(5)
	w.changeSettings(func(d *config.Deployment) { d.Pops[roletest.AlphaPop].Retired = true })
	w.pops[roletest.AlphaPop].isSilent = true
	w.runUntil(360)
	requireWithin(t, "spend ratio", w.computeSpendRatio(1), 0.9, 1)
}
