package ledger_test

import (
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// loggedWorld has PoPs without readings. Each delivers its log in batches of 30 s, which are 60 to 90 s late.
type loggedWorld struct {
	*world
	// pending has one line for each second and PoP, oldest first.
	pending     []loggedLine
	loggedBytes [2]int64
	// While isSenderDown, no batch arrives. The backlog then follows at one batch every 10 s.
	isSenderDown bool
}

type loggedLine struct {
	pop       topology.PopID
	at        clock.Millis
	byteCount int64
}

func newLoggedWorld(t *testing.T, capKbps float64, logDelay time.Duration) *loggedWorld {
	options := newUngatedOptions(player.Module, 50, capKbps)
	options.window, options.arePopsSilent = 10*time.Minute, true
	options.edit = func(d *config.Deployment) {
		declarePopsOfOneProvider(d)
		d.Providers[0].LogDelay, d.Pops[roletest.PremiumPop].Retired = logDelay, true
	}
	w := &loggedWorld{world: newWorld(t, options)}
	w.afterStep = w.deliverLogs
	return w
}

func (w *loggedWorld) deliverLogs() {
	if (w.now+step)%clock.Second == 0 {
		for id, loggedBytes := range w.loggedBytes {
			if w.loggedBytes[id] = w.pops[id].byteCount; w.loggedBytes[id] > loggedBytes {
				w.pending = append(w.pending, loggedLine{topology.PopID(id), w.now, w.loggedBytes[id] - loggedBytes})
			}
		}
	}
	if w.isSenderDown || w.now%(10*clock.Second) != 0 || len(w.pending) == 0 || w.pending[0].at > w.now-80*clock.Second {
		return
	}
	windows := w.model.Topology.Windows
	for end := w.pending[0].at + 30*clock.Second; len(w.pending) > 0 && w.pending[0].at < end; w.pending = w.pending[1:] {
		line := w.pending[0]
		key := linesample.Key{Window: windows.WindowAt(line.at), Pop: line.pop}
		w.sendLogDelivery(w.edges[0].name, key, []linesample.Line{{Hash: w.random.Uint64(), ByteCount: line.byteCount, OffsetMs: uint32(line.at - windows.StartOf(key.Window))}})
	}
}

func TestLogsWithADelayRefundWhatWasNotSpent(t *testing.T) {
	t.Parallel()
	runWindows := func(logDelay time.Duration, hasMeters bool) float64 {
		w := newLoggedWorld(t, 2500, logDelay)
		w.meterDelay = 95 * clock.Second
		for id := range w.loggedBytes {
			w.pops[id].isSilent, w.pops[id].readingInterval = !hasMeters, 30*clock.Second
		}
		// These segments are smaller than the grants permit.
		w.sizeFactor = 0.7
		w.runUntil(700)
		w.restartLeader()
		w.runUntil(1320)
		w.requireWithinCap()
		requireWithin(t, "reported spend / bill", w.sumReportedSpend(1)/w.bills[1], 0.999, 1.001)
		if pops := w.getLedgerStatus().DoubtfulMeterPops; len(pops) > 0 {
			t.Errorf("DoubtfulMeterPops is %v, expected none", pops)
		}
		return w.computeSpendRatio(1)
	}
	requireWithin(t, "spend ratio without log_delay", runWindows(0, false), 0, 0.7)
	requireWithin(t, "spend with log_delay / that with meters of the same delay and period", runWindows(95*time.Second, false)/runWindows(0, true), 0.95, 1.05)
}

func TestLogsWithADelayReleaseTheFloorsOfDepartedPlayers(t *testing.T) {
	t.Parallel()
	w := newLoggedWorld(t, 500, 95*time.Second)
	w.runUntil(200)
	w.viewers = w.viewers[:5]
	w.runUntil(450)
	requireWithin(t, "floors / cap", w.computeFloorShare(), 0, 0.2)
}

func TestBacklogOfLogsRefundsNothingEarly(t *testing.T) {
	t.Parallel()
	w := newLoggedWorld(t, 2500, 95*time.Second)
	w.runUntil(150)
	for second := 151; second < 600; second++ {
		w.isSenderDown = second < 350
		w.runUntil(float64(second))
		if spent, bill := float64(w.getStatus(0).Spent), w.sumBills(0, second-3); spent < bill {
			t.Fatalf("at %d s, the ledger counts %.0f micro-dollars, and the bill was %.0f", second, spent, bill)
		}
	}
	w.requireWithinCap()
}

// newFullLoggedWorld returns a world at 400 s whose floors fill the cap, and whose logs are its meters.
func newFullLoggedWorld(t *testing.T, reservesWorstCase bool) *loggedWorld {
	w := &loggedWorld{world: newEditedFullWorld(t, true, func(d *config.Deployment) {
		declarePopsOfOneProvider(d)
		d.Providers[0].LogDelay, d.Pops[roletest.PremiumPop].Retired, d.Budget.ReservesWorstCase = 95*time.Second, true, reservesWorstCase
	})}
	w.afterStep = w.deliverLogs
	w.runUntil(400)
	return w
}

func TestJoinersReplaceASoldOutAudienceWhoseLogHasEnded(t *testing.T) {
	t.Parallel()
	w := newFullLoggedWorld(t, false)
	w.viewers = nil
	w.addViewers(150)
	w.runUntil(900)
	requireWithin(t, "admitted joiners", float64(w.countPlaying()), 150, 150)
}

// The ledger gets the same messages as in the previous test.
func TestMissingLogHidesAtMostTheFloorsOfSilentPlayers(t *testing.T) {
	t.Parallel()
	for reservesWorstCase, maxRatio := range map[bool]float64{false: 1.5, true: 1} {
		w := newFullLoggedWorld(t, reservesWorstCase)
		requireWithin(t, "highest spend ratio", runSilentPlayers(w.world, 400, func(*world) { w.isSenderDown = true }), 0, maxRatio)
	}
}

func TestChangeBetweenLogsAndReadingsCountsEachByteOnce(t *testing.T) {
	t.Parallel()
	for _, delays := range [][2]time.Duration{{95 * time.Second, 0}, {0, 95 * time.Second}} {
		w := newLoggedWorld(t, 2500, delays[0])
		w.pops[roletest.AlphaPop].isSilent, w.pops[roletest.BravoPop].isSilent = false, false
		w.runUntil(300)
		w.changeSettings(func(d *config.Deployment) { d.Providers[0].LogDelay = delays[1] })
		w.runUntil(720)
		w.requireWithinCap()
		requireWithin(t, "reported spend / bill", w.sumReportedSpend(0)/w.bills[0], 0.999, 1.001)
	}
}

// Nothing has measured these joiners yet, and a manifest only limits what they spend.
func TestLogOfPassiveJoinersBelowTheirManifestsIsNotDoubtful(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Passive, 50, 8000)
	options.window, options.arePopsSilent = 10*time.Minute, true
	options.edit = func(d *config.Deployment) {
		declarePopsOfOneProvider(d)
		d.Providers[0].LogDelay, d.Pops[roletest.PremiumPop].Retired = 2*time.Minute, true
	}
	w := &loggedWorld{world: newWorld(t, options)}
	w.viewers, w.sizeFactor = nil, 0.5
	w.afterStep = func() {
		w.deliverLogs()
		for _, v := range w.viewers {
			v.reachesNoEdge = v.path != topology.NoPop
		}
	}
	w.runUntil(30)
	w.addViewers(options.viewerCount)
	w.runUntil(300)
	if pops := w.getLedgerStatus().DoubtfulMeterPops; len(pops) > 0 {
		t.Errorf("DoubtfulMeterPops is %v, expected none", pops)
	}
}
