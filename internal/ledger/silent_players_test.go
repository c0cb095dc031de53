package ledger_test

import (
	"math"
	"testing"
	"time"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// These players reach no edge and play on, while joiners wait for their money.

func TestPlayersThatReachNoEdgeKeepTheirFloors(t *testing.T) {
	for name, c := range map[string]struct {
		restartsEdges bool
		meterDelay    clock.Millis
	}{"running edges": {}, "restarted edges": {restartsEdges: true}, "late meters": {meterDelay: 90 * clock.Second}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newFloorLimitedWorld(t)
			w.meterDelay = c.meterDelay
			for elapsed := 60.0; elapsed <= 300; elapsed += 40 {
				for _, v := range w.viewers {
					v.reachesNoEdge = v.held.Kbps != 0
				}
				w.addViewers(defaultOptions.viewerCount)
				if c.restartsEdges {
					w.killEdges()
					w.healFaults()
				}
				w.runUntil(elapsed)
			}
			w.runUntil(480)
			w.requireWithinCap()
		})
	}
}

func TestPlayersOfACutOffEdgeKeepTheirFloors(t *testing.T) {
	w := newFloorLimitedWorld(t)
	w.isCut[w.edges[1].name] = true
	for elapsed := 60.0; elapsed <= 420; elapsed += 40 {
		for _, v := range w.viewers {
			v.edgeIndex = 1
		}
		w.addViewers(defaultOptions.viewerCount)
		for _, v := range w.viewers {
			if v.held.Kbps == 0 {
				v.edgeIndex = 0
			}
		}
		w.runUntil(elapsed)
	}
	w.runUntil(600)
	w.requireWithinCap()
}

func TestEdgeThatIsCutOffWithItsMetersKeepsItsFloors(t *testing.T) {
	options := newFieldOptions(30*time.Second, 1.6*peakFloorKbps)
	options.viewerCount = 40
	options.kinds = []player.Kind{player.Module}
	w := newWorld(t, options)
	w.runUntil(20)
	w.isCut[w.edges[0].name] = true
	for id := range w.pops {
		w.pops[id].isSilent = true
	}
	w.addViewers(100)
	for _, v := range w.viewers[options.viewerCount:] {
		v.edgeIndex = 1
	}
	w.sizeFactor = peakRatio
	w.runUntil(600)
	w.requireWithinCap()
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
	require.NoError(t, checkRange("highest spend ratio", runInterruption(t, roletest.AlphaPop, setPaused), 0, 1))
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

func TestSilentPlayersThatACutOffEdgeHasMovedKeepTheirFloors(t *testing.T) {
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
	require.NoError(t, checkRange("spend ratio", w.computeSpendRatio(7), 0, 1))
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
