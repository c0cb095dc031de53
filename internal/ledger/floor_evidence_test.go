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
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestPeriodicMeterKeepsTheFloorsOfSilentPlayers(t *testing.T) {
	for _, intervalSeconds := range []float64{60, 180, 300, 420} {
		for _, offsetSeconds := range []float64{10, intervalSeconds / 2, intervalSeconds - 22} {
			t.Run(fmt.Sprint("interval ", intervalSeconds, " s, offset ", offsetSeconds, " s"), func(t *testing.T) {
				t.Parallel()
				options := newUngatedOptions(player.Module, 60, 620)
				options.window = 3 * time.Minute
				w := newWorld(t, options)
				w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
				w.runUntil(intervalSeconds)
				w.pops[roletest.AlphaPop].readingInterval = clock.Millis(intervalSeconds) * clock.Second
				w.runUntil(intervalSeconds + offsetSeconds)
				for _, v := range w.viewers {
					v.reachesNoEdge = true
				}
				w.addViewers(100)
				w.runUntil(3*intervalSeconds + 400)
				w.requireWithinCap()
			})
		}
	}
}

func TestPeriodicMeterReleasesTheFloorsOfDepartedPlayers(t *testing.T) {
	for _, intervalSeconds := range []float64{60, 180, 300, 420} {
		t.Run(fmt.Sprint("interval ", intervalSeconds, " s"), func(t *testing.T) {
			t.Parallel()
			w := newFullWorld(t)
			w.pops[roletest.AlphaPop].readingInterval = clock.Millis(intervalSeconds) * clock.Second
			w.viewers = slices.DeleteFunc(w.viewers, func(v *viewer) bool { return v.path == topology.NoPop })[:10]
			w.runUntil(3*intervalSeconds + 200)
			requireWithin(t, "floors / cap", float64(w.getStatus(20).LowestCap)/float64(w.getStatus(20).Cap), 0, 0.2)
		})
	}
}

// runInterruption cuts 90 modules off from the edges, and interrupts 9 of 10 standard players on reportingPop for a minute while
// joiners wait. It returns the highest spend ratio.
func runInterruption(t *testing.T, reportingPop topology.PopID, setInterrupted func(v *viewer, isInterrupted bool)) float64 {
	const reportingCount = 10
	options := newUngatedOptions(player.Standard, reportingCount, 10_000)
	options.window = 2 * time.Minute
	w := newWorld(t, options)
	w.propose = func(v *viewer) (topology.PopID, int) {
		if v.id <= reportingCount {
			return reportingPop, len(v.getChannel(w).Ladder) - 1
		}
		return roletest.AlphaPop, 0
	}
	w.runUntil(60)
	w.kinds = []player.Kind{player.Module}
	w.addViewers(90)
	w.runUntil(130)
	for _, v := range w.viewers[reportingCount:] {
		v.reachesNoEdge = true
	}
	w.runUntil(150)
	for _, v := range w.viewers[1:reportingCount] {
		setInterrupted(v, true)
	}
	w.runUntil(190)
	w.addViewers(300)
	w.runUntil(220)
	for _, v := range w.viewers[1:reportingCount] {
		setInterrupted(v, false)
	}
	w.runUntil(480)
	return max(w.computeSpendRatio(2), w.computeSpendRatio(3))
}

func TestReportedPausesHideNoSilentPlayers(t *testing.T) {
	t.Parallel()
	ratio := runInterruption(t, roletest.AlphaPop, func(v *viewer, isPaused bool) { v.pollsWhilePaused, v.reportsPause = isPaused, true })
	requireWithin(t, "highest spend ratio", ratio, 0, 1)
}

func TestUnreportedPausesHideNoSilentPlayers(t *testing.T) {
	t.Parallel()
	setPaused := func(v *viewer, isPaused bool) { v.pollsWhilePaused = isPaused }
	requireWithin(t, "highest spend ratio with pauses on another PoP", runInterruption(t, roletest.BravoPop, setPaused), 0, 1)
	require.ExpectedFailure(t, "overstated_use_releases_floors", checkRange("highest spend ratio", runInterruption(t, roletest.AlphaPop, setPaused), 0, 1))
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

func TestRestartedEdgeKeepsFloorsWithoutComparedReadings(t *testing.T) {
	for name, injectFault := range map[string]func(w *world){
		"new leader":    func(w *world) { w.stopLedger(w.findLeader()) },
		"stopped meter": func(w *world) { w.pops[roletest.AlphaPop].isSilent = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newUngatedOptions(player.Module, 60, 620)
			options.window, options.ledgerCount = 2*time.Minute, 3
			w := newWorld(t, options)
			w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
			w.runUntil(60)
			w.pops[roletest.AlphaPop].readingInterval = clock.Minute
			for _, v := range w.viewers {
				v.reachesNoEdge = true
			}
			w.killEdges()
			w.healFaults()
			w.addViewers(70)
			w.runUntil(490)
			injectFault(w)
			w.runUntil(840)
			ratio := max(w.computeSpendRatio(4), w.computeSpendRatio(5), w.computeSpendRatio(6))
			requireWithin(t, "highest spend ratio", ratio, 0, 1)
		})
	}
}

func TestRestartedEdgeKeepsFloorsOnAPopThatWasIdle(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Module, 60, 620)
	options.window = 2 * time.Minute
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.runUntil(60)
	w.isCut["edge-1"], w.isCut["edge-2"], w.pops[roletest.BravoPop].isSilent = true, true, true
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.BravoPop, 0 }
	w.runUntil(90)
	for _, v := range w.viewers {
		v.reachesNoEdge = true
	}
	w.killEdges()
	w.healFaults()
	w.pops[roletest.BravoPop].isSilent = true
	w.addViewers(70)
	w.runUntil(960)
	require.ExpectedFailure(t, "silent_players_moved_by_cut_off_edge", checkRange("spend ratio", w.computeSpendRatio(7), 0, 1))
}

// newSlowRegionWorld has a cap of about 100 floors. The viewers of edge 0 use AlphaPop. Those of edge 1 are in another region
// and use BravoPop, which has a reading every 300 s.
func newSlowRegionWorld(t *testing.T) *world {
	options := newUngatedOptions(player.Module, 10, 3720)
	options.window = 3 * time.Minute
	options.edit = func(d *config.Deployment) {
		d.Regions = append(d.Regions, d.Regions[0])
		d.Regions[1].Name, d.Pops[roletest.BravoPop].Region, d.Nodes[1].Regions = "south", "south", []string{"south"}
	}
	w := newWorld(t, options)
	w.propose = func(v *viewer) (topology.PopID, int) { return topology.PopID(v.edgeIndex), 0 }
	w.runUntil(300)
	w.pops[roletest.BravoPop].readingInterval = 300 * clock.Second
	return w
}

func (w *world) addViewersAtEdge(count, edgeIndex int) {
	w.addViewers(count)
	for _, v := range w.viewers[len(w.viewers)-count:] {
		v.edgeIndex = edgeIndex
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

func TestSlowMeterKeepsTheFloorsOfItsOwnRegion(t *testing.T) {
	for _, offsetSeconds := range []float64{10, 150, 278} {
		t.Run(fmt.Sprint("offset ", offsetSeconds, " s"), func(t *testing.T) {
			t.Parallel()
			w := newSlowRegionWorld(t)
			w.addViewersAtEdge(55, 1)
			w.runUntil(600 + offsetSeconds)
			for _, v := range w.viewers[10:] {
				v.reachesNoEdge = true
			}
			w.addViewersAtEdge(100, 0)
			w.runUntil(1800)
			w.requireWithinCap()
		})
	}
}

func TestLostAllowancesReleaseNoFloorsOfSilentPlayers(t *testing.T) {
	t.Parallel()
	dropAllowances := func(w *world) {
		w.afterStep = func() {
			w.packets = slices.DeleteFunc(w.packets, func(p packet) bool { return p.from == w.ledgers[0].name })
		}
		w.runUntil(310)
		w.afterStep = nil
	}
	requireWithin(t, "highest spend ratio", runSilentPlayers(newFullWorld(t), 300, dropAllowances), 0, 1)
}

func TestDeparturesElsewhereLeaveTheFloorsOfSilentPlayersOnTheirPop(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Module, 60, 900)
	options.window = 2 * time.Minute
	w := newWorld(t, options)
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
	w.runUntil(60)
	for _, v := range w.viewers {
		v.reachesNoEdge = true
	}
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.BravoPop, 0 }
	for seconds := 90.0; seconds <= 600; seconds += 30 {
		w.viewers = w.viewers[:options.viewerCount]
		w.addViewers(20)
		w.runUntil(seconds)
	}
	w.pops[roletest.AlphaPop].isSilent = true
	w.addViewers(200)
	w.runUntil(960)
	w.requireWithinCap()
}
