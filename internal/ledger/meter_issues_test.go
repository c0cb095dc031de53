package ledger_test

import (
	"math"
	"testing"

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

func TestLateLogsOfAnOpenWindowKeepThePriceOfTheirTime(t *testing.T) {
	options := meterOptions
	options.arePopsSilent = true
	w := newWorld(t, options)
	w.runUntil(30)
	w.changeSettings(func(d *config.Deployment) { d.Providers[0].PricePerGB /= 2 })
	w.runUntil(60)
	// The line stands for a request before the cut, which cost 1000 micro-dollars.
	w.sendLogLine(0, 1, 500)
	w.runUntil(65)
	require.ExpectedFailure(t, "late_log_price", checkRange("reported spend", w.sumReportedSpend(0), 1000, 1002))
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
	require.ExpectedFailure(t, "silent_module_failover", checkRange("counted spend / bill", float64(w.getStatus(0).Spent)/w.sumBills(0, 147), 1, math.Inf(1)))
}

func TestRunningEdgeKeepsTheFloorsOfSilentPlayersWithoutTheirMeter(t *testing.T) {
	t.Parallel()
	w := newFullWorld(t)
	for _, v := range w.viewers {
		v.reachesNoEdge = v.path == roletest.AlphaPop
	}
	w.pops[roletest.AlphaPop].isSilent = true
	w.propose = func(*viewer) (topology.PopID, int) { return roletest.BravoPop, 0 }
	w.runUntil(300)
	w.requireWithinCap()
	w.runUntil(1080)
	var highestRatio float64
	for window := range topology.BudgetWindow(len(w.bills)) {
		highestRatio = max(highestRatio, w.computeSpendRatio(window))
	}
	require.ExpectedFailure(t, "silent_meter_timeout", checkRange("highest spend ratio", highestRatio, 0, 1))
}
