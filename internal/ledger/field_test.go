package ledger_test

import (
	"slices"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const peakRatio = 1.6

// allKinds is 60% modules, 30% standard and 10% passive players.
var allKinds = []player.Kind{
	player.Module, player.Standard, player.Module, player.Passive, player.Module,
	player.Standard, player.Module, player.Module, player.Standard, player.Module,
}

func addEncodingAndGates(d *config.Deployment) {
	d.Encoding = config.Encoding{AudioKbps: 128, OverheadRatio: 0.04, PeakRatio: peakRatio}
	d.Providers[0].Gate = config.GateSelfRun
	d.Providers[1].Gate = config.GateEdgeCompute
}

// setPausedShare pauses the first share of the viewers, and resumes the others.
func (w *world) setPausedShare(share float64) {
	for index, v := range w.viewers {
		v.setPaused(w.now, float64(index) < share*float64(len(w.viewers)))
	}
}

// peakFloorKbps is the billed bitrate of the lowest rung's largest segment.
const peakFloorKbps = (365*peakRatio + 128) * 1.04

func newFieldOptions(window time.Duration, capKbps float64) worldOptions {
	return worldOptions{viewerCount: 200, window: window, capKbps: capKbps, kinds: allKinds, edit: addEncodingAndGates}
}

func (w *world) getLedgerStatus() *message.LedgerStatus {
	var status message.NodeStatus
	w.findLeader().core.FillStatus(w.now, &status)
	return status.Ledger
}

// replaceAudienceByPausing pauses all players and offers as many joiners, roundCount times, and then resumes all at the peak
// bitrate without an edge.
func (w *world) replaceAudienceByPausing(roundCount int, roundSeconds float64) {
	count := len(w.viewers)
	for round := range roundCount {
		w.runUntil(float64(round+1) * roundSeconds)
		w.setPausedShare(1)
		w.addViewers(count)
	}
	w.runUntil(float64(roundCount+1) * roundSeconds)
	w.killEdges()
	w.setPausedShare(0)
	w.sizeFactor = peakRatio
	w.runUntil(float64(roundCount+1)*roundSeconds + 2*w.settings.Topology.Windows.Length.Seconds())
}

func TestHazard26PausedPlayersKeepTheirFloors(t *testing.T) {
	options := newFieldOptions(time.Minute, 4*peakFloorKbps)
	options.viewerCount = 50
	options.kinds = []player.Kind{player.Standard}
	w := newWorld(t, options)
	w.checkBoundsAtEachStep()
	w.replaceAudienceByPausing(8, 40)
	w.requireWithinCap()
	// The first audience has a grant for 20 min, and resumes without asking.
	requireWithin(t, "spend ratio after the resumption", w.computeSpendRatio(7), 0.25, 1)
}

func TestHazard27CutOffEdgeExtendsNoIdleTime(t *testing.T) {
	options := newFieldOptions(time.Minute, 4*peakFloorKbps)
	options.viewerCount = 20
	w := newWorld(t, options)
	w.checkBoundsAtEachStep()
	w.runUntil(20)
	w.isCut[w.edges[0].name] = true
	w.runUntil(1200)
	// The meters now show no player, so the floors end.
	w.setPausedShare(1)
	w.runUntil(1300)
	for _, v := range w.viewers {
		if v.edgeIndex == 0 && v.ceiling.IdleUntil > w.now {
			t.Fatalf("viewer %d may resume for another %d ms", v.id, v.ceiling.IdleUntil-w.now)
		}
	}
	w.runUntil(2000)
	w.addViewers(120)
	for _, v := range w.viewers {
		v.edgeIndex = 1
	}
	w.runUntil(2100)
	// The cap pays for 70 floors.
	requireWithin(t, "admitted joiners", float64(w.countPlaying()-options.viewerCount), 65, 70)
}

func TestHazard28UngatedPlayersAreChargedUntilTheirURLsExpire(t *testing.T) {
	options := newFieldOptions(time.Minute, 6000)
	options.viewerCount = 50
	options.kinds = []player.Kind{player.Standard}
	options.edit = func(d *config.Deployment) {
		d.Encoding.PeakRatio = peakRatio
		d.Budget.MediaURLLifetime = time.Hour
	}
	checkManifestPromise(t, options, func(w *world) {
		if w.settings.Topology.Deployment.Budget.ReservesWorstCase {
			w.checkBoundsAtEachStep()
		}
		w.replaceAudienceByPausing(4, 120)
	}, func(w *world) {
		w.requireWithinCap()
		requireWithin(w.t, "spend ratio after the resumption", w.computeSpendRatio(11), 0.7, 1)
	})
}

func TestHazard30LargestSegmentsStayWithinCapUnderLateMeters(t *testing.T) {
	for _, delay := range []clock.Millis{clock.Minute, 5 * clock.Minute, clock.Hour} {
		options := newFieldOptions(10*time.Minute, 2250)
		options.viewerCount = 50
		w := newWorld(t, options)
		w.checkBoundsAtEachStep()
		w.meterDelay = delay
		w.propose = w.demandTopRung
		w.sizeFactor = 0.5
		w.runUntil(40)
		w.sizeFactor = peakRatio
		w.runUntil(600)
		requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.7, 1)
	}
}

func TestTokenBucketsBoundFailuresThatNoEdgeLearnsOf(t *testing.T) {
	options := newFieldOptions(150*time.Second, 3500)
	options.edit = func(d *config.Deployment) {
		addEncodingAndGates(d)
		d.Player.RetryInterval = 100 * time.Millisecond
	}
	w := newWorld(t, options)
	w.runUntil(134)
	w.killEdges()
	w.network = networkFailing
	w.runUntil(150)
	requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.9, 1)
}

func TestNobodyIsRefusedWhileTheCapPaysOneAndAHalfFloors(t *testing.T) {
	options := newFieldOptions(time.Hour, 1.5*(1100*peakRatio+128)*1.04)
	options.edit = func(d *config.Deployment) {
		addEncodingAndGates(d)
		d.LadderKbps = d.LadderKbps[2:]
		d.Player.RetryInterval = 500 * time.Millisecond
	}
	w := newWorld(t, options)
	w.runUntil(8)
	if count := w.countPlaying(); count != options.viewerCount {
		t.Errorf("%d of %d viewers play after 8 s", count, options.viewerCount)
	}
}

func TestHalfTimeQueuesNobody(t *testing.T) {
	w := newWorld(t, newFieldOptions(time.Hour, 3300))
	w.runUntil(60)
	w.setPausedShare(0.8)
	// Joiners take every floor that the paused players have not reserved.
	w.runUntil(900)
	audience := w.viewers
	w.addViewers(4 * len(audience))
	w.runUntil(960)
	w.setPausedShare(0)
	w.runUntil(963)
	if index := slices.IndexFunc(audience, func(v *viewer) bool { return v.isResuming }); index >= 0 || w.countPlaying() == len(w.viewers) {
		t.Errorf("the viewer at index %d waits and %d of %d play, expected only joiners to wait", index, w.countPlaying(), len(w.viewers))
	}
}

// minHourlySpendRatio is what an hourly window spends at least of a cap that binds.
const minHourlySpendRatio = 0.92

var hourlyOptions = worldOptions{viewerCount: 100, window: time.Hour, capKbps: 3300, kinds: allKinds, edit: addEncodingAndGates}

func TestHourlyCapIsSpentUnderLateMeters(t *testing.T) {
	for name, delay := range map[string]clock.Millis{"current": 0, "late": clock.Minute} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, hourlyOptions)
			w.delayMeters(delay, false)
			w.runUntil(3600)
			requireWithin(t, "spend ratio", w.computeSpendRatio(0), minHourlySpendRatio, 1)
			lowest, highest := w.findKbpsRange(30, 3590)
			requireWithin(t, "highest / lowest bitrate", highest/lowest, 1, 1.25)
		})
	}
}

// delayMeters makes the readings late from the start, when the counters are 0.
func (w *world) delayMeters(delay clock.Millis, isHidden bool) {
	w.meterDelay = delay
	w.isMeterDelayHidden = isHidden
	for id := range w.pops {
		for at := w.now - delay; isHidden && at < w.now; at += clock.Second {
			w.pops[id].delayed = append(w.pops[id].delayed, &message.MeterReading{Pop: uint32(id), MeteredAtMs: int64(at)})
		}
	}
}

func TestPlayersThatEscapeEveryLimitAreForecastAndReported(t *testing.T) {
	options := defaultOptions
	options.capKbps = 2000
	w := newWorld(t, options)
	for _, v := range w.viewers[:240] {
		v.ignoresCeiling = true
	}
	w.runUntil(40)
	if index := slices.IndexFunc(w.viewers[240:], func(v *viewer) bool { return v.kbps > 365 }); index >= 0 {
		t.Errorf("an obedient viewer plays %d kbit/s after 40 s, expected the lowest rung", w.viewers[240+index].kbps)
	}
	w.runUntil(150)
	halfway := w.getLedgerStatus()
	w.runUntil(320)
	requireWithin(t, "forecast / bill", float64(halfway.ForecastMicros)/w.bills[0], 0.9, 1.1)
	limit, _ := w.settings.GetCap(0)
	requireWithin(t, "reported / actual excess", float64(w.getLedgerStatus().ExcessMicros)/(w.bills[0]-float64(limit)), 0.99, 1.01)
	if halfway.IsCapPending {
		t.Error("the cap is pending, and nobody has changed it")
	}
}

func TestUnusedCreditDoesNotRaiseTheLowestCap(t *testing.T) {
	w := newWorld(t, worldOptions{window: time.Hour, edit: func(d *config.Deployment) { d.Budget.CapDollars = 18_000 }})
	w.runUntil(30)
	if lowest := w.getStatus(0).LowestCap; lowest.Dollars() > 0.01 {
		t.Errorf("the lowest possible cap is $%v with no viewer, expected 0", lowest.Dollars())
	}
}

func TestSessionsThatNeverPlayCostTheOthersLittle(t *testing.T) {
	options := newFieldOptions(time.Hour, 3300)
	options.viewerCount = 1000
	w := newWorld(t, options)
	w.runUntil(120)
	w.refusalCount = 0
	for elapsed := 121.0; elapsed <= 240; elapsed++ {
		w.addViewers(50)
		for _, v := range w.viewers[options.viewerCount:] {
			w.exchange(v)
		}
		w.viewers = w.viewers[:options.viewerCount]
		w.runUntil(elapsed)
	}
	requireWithin(t, "bitrate / earlier bitrate", w.computeMeanKbps(130, 240)/w.computeMeanKbps(100, 120), 0.98, 1.03)
	if w.refusalCount > 0 {
		t.Errorf("%d joins were refused", w.refusalCount)
	}
}
