package ledger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestFloorsOfDepartedPlayersExpire(t *testing.T) {
	cases := map[string]func(*world){
		"meter 310 s late": func(w *world) {
			w.pops[roletest.AlphaPop].extraDelay, w.viewers = 310*clock.Second, nil
			w.runUntil(900)
		},
		"meter of another PoP silent": func(w *world) {
			w.pops[roletest.BravoPop].isSilent, w.viewers = true, nil
			w.runUntil(600)
		},
		"meter silent until 600 s": func(w *world) {
			w.pops[roletest.AlphaPop].isSilent, w.viewers = true, nil
			w.runUntil(600)
			w.pops[roletest.AlphaPop].isSilent = false
			w.runUntil(630)
		},
	}
	for _, intervalSeconds := range []float64{60, 180, 300, 420} {
		cases[fmt.Sprint("reading every ", intervalSeconds, " s")] = func(w *world) {
			w.pops[roletest.AlphaPop].readingInterval = clock.Millis(intervalSeconds) * clock.Second
			w.removeWaitingJoiners()
			w.viewers = w.viewers[:10]
			w.runUntil(3*intervalSeconds + 200)
		}
	}
	for name, runDeparture := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newFullWorld(t)
			runDeparture(w)
			requireWithin(t, "floors / cap", w.computeFloorShare(), 0, 0.2)
		})
	}
}

func TestJoinersReplacePlayersThatLeftSilently(t *testing.T) {
	w := newFloorLimitedWorld(t)
	w.edges[1].limiter = nil
	w.runUntil(60)
	playingCount := w.countPlaying()
	for elapsed := 100.0; elapsed <= 300; elapsed += 40 {
		w.viewers = nil
		w.addViewers(playingCount / 2)
		w.runUntil(elapsed)
		if count := w.countPlaying(); count != playingCount/2 {
			t.Fatalf("%d of %d joiners play at %v s", count, playingCount/2, elapsed)
		}
	}
}

func TestJoinersReplaceDepartedPlayersBehindLateMeters(t *testing.T) {
	w := newFloorLimitedWorld(t)
	w.meterDelay = 40 * clock.Second
	for elapsed := 120.0; elapsed <= 600; elapsed += 120 {
		w.viewers = nil
		w.addViewers(defaultOptions.viewerCount / 2)
		w.runUntil(elapsed)
		if count := w.countPlaying(); count != len(w.viewers) {
			t.Fatalf("%d of %d joiners play at %v s", count, len(w.viewers), elapsed)
		}
	}
}

func TestJoinersReplaceDepartedPlayersBesidePassivePlayers(t *testing.T) {
	t.Parallel()
	replaceAudience := func(kind player.Kind) error {
		options := newUngatedOptions(kind, 10, 10_000)
		options.window = 2 * time.Minute
		w := newWorld(t, options)
		w.runUntil(60)
		for _, v := range w.viewers {
			v.reachesNoEdge = kind == player.Passive
		}
		w.kinds = []player.Kind{player.Module}
		for seconds := 120.0; seconds <= 420; seconds += 60 {
			w.viewers = w.viewers[:options.viewerCount]
			w.addViewers(50)
			w.runUntil(seconds)
		}
		return checkRange("playing viewers with the sixth audience", float64(w.countPlaying()), 60, 60)
	}
	require.NoError(t, replaceAudience(player.Standard))
	require.NoError(t, replaceAudience(player.Passive))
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

// Until then, the ledger gets the same messages as in TestSilentPlayersKeepTheirFloorsHoweverLongAMeterIsMissing.
func TestJoinersReplaceDepartedPlayersWithoutAMeterOnceItStartsOrTheirURLsExpire(t *testing.T) {
	for name, endWait := range map[string]func(*world){
		"first readings": func(w *world) { w.pops[roletest.AlphaPop].isSilent = false; w.runUntil(630) },
		"expired URLs":   func(w *world) { w.runUntil(1380) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newEditedFullWorld(t, true, func(d *config.Deployment) {
				d.Providers[0].Gate, d.Budget.MediaURLLifetime = config.GateEdgeCompute, 20*time.Minute
			})
			w.viewers = nil
			w.addViewers(150)
			w.runUntil(600)
			if pops := w.getLedgerStatus().UnmeteredPops; !slices.Equal(pops, []uint32{uint32(roletest.AlphaPop)}) {
				t.Errorf("UnmeteredPops is %v, expected AlphaPop", pops)
			}
			endWait(w)
			requireWithin(t, "admitted joiners", float64(w.countPlaying()), 150, 150)
		})
	}
}

func TestSlowMeterKeepsNoFloorsOfAnotherRegion(t *testing.T) {
	t.Parallel()
	w := newSlowRegionWorld(t)
	lowestCount := 40
	for seconds := 360.0; seconds <= 1200; seconds += 60 {
		w.viewers = w.viewers[:10]
		w.addViewersAtEdge(30, 0)
		w.runUntil(seconds)
		lowestCount = min(lowestCount, w.countPlaying())
	}
	requireWithin(t, "lowest count of playing viewers", float64(lowestCount), 40, 40)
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

func TestPausedPlayersDoNotContradictAConstantCounter(t *testing.T) {
	t.Parallel()
	w := newFullWorld(t)
	w.removeWaitingJoiners()
	w.viewers = w.viewers[:3]
	for _, v := range w.viewers {
		v.pollsWhilePaused, v.reportsPause = true, true
	}
	w.runUntil(600)
	var status message.NodeStatus
	w.findLeader().core.FillStatus(w.now, &status)
	if pops := slices.Concat(status.Ledger.DoubtfulMeterPops, status.Ledger.UnmeteredPops); len(pops) > 0 {
		t.Errorf("DoubtfulMeterPops is %v and UnmeteredPops is %v, expected none", status.Ledger.DoubtfulMeterPops, status.Ledger.UnmeteredPops)
	}
	requireWithin(t, "floors / cap", w.computeFloorShare(), 0, 0.2)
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
