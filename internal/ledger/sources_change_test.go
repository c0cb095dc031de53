package ledger_test

import (
	"math"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/protocol/linesample"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

func (w *sourcesWorld) setSources(postsReadings, postsLogs bool) {
	for id := range w.pops {
		w.pops[id].isSilent, w.sources[id].postsLogs = !postsReadings, postsLogs
	}
}

func (w *sourcesWorld) setLogDelays(delay time.Duration) {
	for id := range w.pops {
		w.setLogDelay(id, delay)
		w.runUntil(w.getSecond() + 0.5)
	}
}

func (w *sourcesWorld) freezeCounters() {
	for id := range topology.PopID(len(w.pops)) {
		w.freezeCounter(id)
	}
}

// continueCounters ends freezeCounters, with or without the bytes of that time.
func (w *sourcesWorld) continueCounters(hasBacklog bool) {
	for id := range w.pops {
		if w.skipBytes(id, w.pops[id].distortCounter(0)); hasBacklog {
			w.pops[id].distortCounter = nil
		}
	}
}

// Each case runs from 20 s, when the backup is made, until about 300 s of a window of 10 minutes. The grants permit 1.2 times the bill.
func TestChangeOfAPopsSourcesCountsEachByteOnce(t *testing.T) {
	for name, test := range map[string]struct {
		postsReadings, postsLogs bool
		run                      func(w *sourcesWorld, backup *disk.Disk)
		// isReported means that the sources together show the whole bill.
		isReported bool
	}{
		"first reading after logs": {false, true, func(w *sourcesWorld, _ *disk.Disk) {
			w.runUntil(300)
			w.setSources(true, true)
		}, true},
		"first reading in place of logs": {false, true, func(w *sourcesWorld, _ *disk.Disk) {
			w.runUntil(200)
			w.setSources(true, false)
		}, true},
		"reset after a gap in the readings": {true, true, func(w *sourcesWorld, _ *disk.Disk) {
			w.setSources(false, true)
			w.runUntil(300)
			for id := range w.pops {
				w.skipBytes(id, 0)
				w.pops[id].epoch++
			}
			w.setSources(true, true)
		}, true},
		"stall without its backlog": {true, true, func(w *sourcesWorld, _ *disk.Disk) {
			w.freezeCounters()
			w.runUntil(300)
			w.continueCounters(false)
		}, true},
		"log_delay after logs": {false, true, func(w *sourcesWorld, _ *disk.Disk) {
			w.runUntil(300)
			w.setLogDelays(40 * time.Second)
		}, true},
		"log_delay and first logs in place of readings": {true, false, func(w *sourcesWorld, _ *disk.Disk) {
			w.runUntil(150)
			w.setSources(false, true)
			w.setLogDelays(40 * time.Second)
		}, true},
		"log_delay beside readings, and its rollback": {true, true, func(w *sourcesWorld, _ *disk.Disk) {
			w.setLogDelays(5 * time.Minute)
			w.runUntil(200)
			w.setLogDelays(0)
		}, true},
		"log_delay beside readings, without logs": {true, false, func(w *sourcesWorld, _ *disk.Disk) { w.setLogDelays(10 * time.Second) }, true},
		"restore after a first reading under log_delay": {false, true, func(w *sourcesWorld, _ *disk.Disk) {
			w.setLogDelays(40 * time.Second)
			w.runUntil(150)
			backup := w.backUp()
			w.setSources(true, true)
			w.runUntil(300)
			w.restoreAndResume(backup)
			w.repeatLogs()
		}, true},
		"logs that arrive long before log_delay": {false, true, func(w *sourcesWorld, _ *disk.Disk) { w.setLogDelays(4 * time.Minute) }, true},
		"restore with only logs": {false, true, func(w *sourcesWorld, _ *disk.Disk) {
			w.runUntil(290)
			backup := w.backUp()
			w.runUntil(300)
			w.restoreAndResume(backup)
			w.repeatLogs()
		}, true},
		"restore with log_delay": {false, true, func(w *sourcesWorld, backup *disk.Disk) {
			w.setLogDelays(40 * time.Second)
			w.runUntil(300)
			w.restoreAndResume(backup)
			w.repeatLogs()
		}, true},
		"restore with stuck counters": {true, false, func(w *sourcesWorld, backup *disk.Disk) {
			w.freezeCounters()
			w.runUntil(280)
			w.restoreAndResume(backup)
			w.continueCounters(true)
		}, true},
		"restore after a stall without its backlog": {true, false, func(w *sourcesWorld, backup *disk.Disk) {
			w.runUntil(30)
			w.freezeCounters()
			w.runUntil(250)
			w.continueCounters(false)
			w.runUntil(300)
			w.restoreAndResume(backup)
		}, false},
		"restore after a retirement": {true, false, func(w *sourcesWorld, backup *disk.Disk) {
			w.runUntil(280)
			w.retirePop(0)
			w.runUntil(300)
			w.restoreAndResume(backup)
		}, false},
		"upgrade from a8c4d8d without readings": {false, false, func(w *sourcesWorld, _ *disk.Disk) {
			w.runUntil(300)
			w.upgradeFrom("a8c4d8d")
		}, false},
		"upgrade from c799ea53 with stuck counters": {true, false, func(w *sourcesWorld, _ *disk.Disk) {
			w.freezeCounters()
			w.runUntil(300)
			w.upgradeFrom("c799ea53")
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newSourcesWorld(t, 1, 10*time.Minute)
			w.setSources(test.postsReadings, test.postsLogs)
			w.pops[0].isSilent = w.pops[0].isSilent || name == "restore after a retirement"
			w.runUntil(20)
			test.run(w, w.backUp())
			for second := max(300, math.Ceil(w.getSecond())) + 5; second < 400; second += 20 {
				w.runUntil(second)
				requireWithin(t, "counted spend / bill", w.computeCountedRatio(), 1, 1.2)
			}
			w.runUntil(600)
			requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.85, 1)
			w.viewers = nil
			w.runUntil(300 + counterTimeoutSeconds)
			for id := range w.pops {
				if test.isReported {
					requireWithin(t, "reported spend / bill", w.computeReportedRatio(id), 0.99, 1.01)
				}
			}
		})
	}
}

// An edge that reaches no shard serves its viewers on credit, so their bytes are charged to no PoP.
func TestRetirementRefundsNoCreditThatAPopWithoutReadingsMayHaveServed(t *testing.T) {
	w := newSourcesWorld(t, 1, 10*time.Minute)
	w.setSources(true, false)
	w.pops[0].isSilent = true
	w.runUntil(60)
	w.isCut[w.edges[0].name] = true
	w.runUntil(100)
	w.isCut[w.edges[0].name] = false
	w.runUntil(110)
	estimated := w.getStatus(0).Estimated
	w.retirePop(0)
	w.runUntil(115)
	requireWithin(t, "estimated spend after the retirement / before it", float64(w.getStatus(0).Estimated)/float64(estimated), 1, 1.2)
	// The tokens of the viewers that have left the PoP then expire.
	w.runUntil(120)
	requireWithin(t, "later estimated spend / that before the retirement", float64(w.getStatus(0).Estimated)/float64(estimated), 0.99, 1.2)
}

// Every PoP has a correct meter, and no pop-agent has a baseline. Without the restore, the spend ratio is 0.95.
func TestReadingsAfterARestoreReplaceItsEstimate(t *testing.T) {
	w := newWorld(t, newFieldOptions(10*time.Minute, 1600))
	restored := w.ledgers[0]
	w.runUntil(100)
	backupDisk := restored.disk.CopyAfterPowerLoss(0)
	w.runUntil(240)
	w.stopLedger(restored)
	restored.disk = backupDisk
	w.startLedger(restored)
	w.runUntil(260)
	require.NoError(t, w.proposeResume(restored.core))
	w.runUntil(600)
	requireWithin(t, "spend ratio", w.computeSpendRatio(0), 0.85, 1)
}

func TestReadingsNearTheLargestIntegerAreNoSpend(t *testing.T) {
	for _, capacityKbps := range []int64{0, math.MaxInt64} {
		w := newSourcesWorld(t, 1, 10*time.Minute)
		w.viewers = nil
		for count := range int64(40) {
			w.runUntil(float64(count + 1))
			w.sendToLedgers(w.model.Topology.Pops[0].Agent, &message.MeterReadings{Readings: []*message.MeterReading{{
				MeteredAtMs: int64(w.now - clock.Second), MeterEpoch: uint64(count / 8), CumulativeBytes: count % 8 * (math.MaxInt64 / 7), CapacityKbps: capacityKbps,
			}}})
		}
		requireWithin(t, "reported spend", w.sumReportedSpend(0), 0, 0)
	}
}

func TestBacklogFromBeforeARestoreDoesNotCountInTheNextWindow(t *testing.T) {
	w := newSourcesWorld(t, 1, 5*time.Minute)
	w.setSources(true, false)
	w.runUntil(20)
	backup := w.backUp()
	w.freezeCounters()
	w.runUntil(250)
	w.restoreAndResume(backup)
	w.runUntil(400)
	w.continueCounters(true)
	w.runUntil(450)
	requireWithin(t, "counted spend / bill", w.computeCountedRatio(), 1, 1.2)
}

// The lost log had dated the backlog by the players' reports. The baselines put it after the window's start, until the lines correct that.
func TestRestoreReportsABacklogOnce(t *testing.T) {
	w := newSourcesWorld(t, 1, 5*time.Minute)
	w.setSources(true, true)
	w.runUntil(200)
	backup := w.backUp()
	w.runUntil(240)
	w.freezeCounters()
	w.runUntil(320)
	w.continueCounters(true)
	w.runUntil(350)
	w.restoreAndResume(backup)
	w.repeatLogs()
	w.viewers = nil
	w.runUntil(400)
	requireWithin(t, "reported spend / bill", w.computeReportedRatio(0), 1, 1)
}

func TestLogsAddToACounterWhoseFirstReadingsNoLeaderCommitted(t *testing.T) {
	w := newSourcesWorld(t, 1, 5*time.Minute)
	w.setSources(false, true)
	w.runUntil(100)
	w.stopLedger(w.ledgers[0])
	w.setSources(true, true)
	w.runUntil(103)
	w.setSources(true, false)
	w.runUntil(130)
	w.startLedger(w.ledgers[0])
	w.runUntil(150)
	w.repeatLogs()
	w.viewers = nil
	w.runUntil(200)
	requireWithin(t, "reported spend / bill", w.computeReportedRatio(0), 1, 1)
}

func TestLogLinesPayTheFeeOfTheirTime(t *testing.T) {
	w := newSourcesWorld(t, 1, 10*time.Minute)
	w.setSources(false, true)
	w.runUntil(100)
	w.changeSettings(func(d *config.Deployment) { d.Providers[0].Contract.PricePer10kRequests = 1 })
	w.runUntil(110)
	w.changeSettings(func(d *config.Deployment) { d.Providers[0].Contract.PricePer10kRequests = 0 })
	w.runUntil(200)
	spend := w.findLeader().core.ListSpendPeriods(origin, origin+1)[0]
	requireWithin(t, "requests with a fee", float64(spend.ProviderRequests[0]), 5, 15)
}

func TestLateCounterThatSticksAcrossABoundaryIsReportedOnce(t *testing.T) {
	w := newSourcesWorld(t, 1, 5*time.Minute)
	w.setSources(true, true)
	w.meterDelay = 30 * clock.Second
	w.runUntil(250)
	w.freezeCounters()
	w.runUntil(310)
	w.continueCounters(true)
	w.viewers = nil
	w.runUntil(400)
	requireWithin(t, "reported spend / bill", w.computeReportedRatio(0), 0.99, 1.01)
}

func TestCompleteLogUnderLogDelayIsNotDoubtful(t *testing.T) {
	for name, test := range map[string]struct {
		delay                    time.Duration
		setSecond, readingSecond float64
	}{
		"set within the window": {20 * time.Second, 130, 300}, "long": {200 * time.Second, 0, 300}, "before a first reading": {20 * time.Second, 0, 100},
	} {
		w := newSourcesWorld(t, 1, 10*time.Minute)
		w.viewers = nil
		w.setSources(false, true)
		for id := range w.sources {
			w.sources[id].logLag = 10 * clock.Second
		}
		for second := range 300 {
			switch w.runUntil(float64(second)); float64(second) {
			case test.setSecond:
				w.setLogDelays(test.delay)
			case 20:
				w.addViewers(30)
			case test.readingSecond:
				w.setSources(true, true)
			}
			if pops := w.getLedgerStatus().DoubtfulMeterPops; len(pops) > 0 {
				t.Errorf("%s: DoubtfulMeterPops is %v at %d s, expected none", name, pops, second)
				break
			}
		}
		requireWithin(t, name+": counted spend / bill", w.computeCountedRatio(), 1, 1.15)
	}
}

// Each server of a CDN delivers its lines after its own delay. The audience grows, so a reading that lacked the slower lines would show
// departures.
func TestLogWhoseDelaysVaryAdmitsNoPassivePlayersBeyondTheCap(t *testing.T) {
	for name, linesPerSecond := range map[string]int{"exact": 10, "sampled": 100} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newUngatedOptions(player.Passive, 300, 365)
			options.window, options.arePopsSilent = 4*time.Minute, true
			options.edit = func(d *config.Deployment) {
				declarePopsOfOneProvider(d)
				d.Providers[0].LogDelay, d.Pops[roletest.PremiumPop].Retired = 2*time.Minute, true
				d.Regions[0].ExpectedViewers = 800
			}
			w := newWorld(t, options)
			w.viewers, w.propose = nil, func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
			windows, linesBySecond := w.model.Topology.Windows, map[int][]keyedLine{}
			for second := range 720 {
				sentBytes, at := w.pops[0].byteCount, w.now
				w.addViewers(1 + second%2)
				w.runUntil(float64(second + 1))
				if second%10 == 0 {
					w.removeWaitingJoiners()
				}
				for _, v := range w.viewers {
					v.reachesNoEdge = v.path != topology.NoPop
				}
				for index := range linesPerSecond {
					line := keyedLine{key: linesample.Key{Window: windows.WindowAt(at)}}
					line.Line = linesample.Line{
						Hash: w.random.Uint64(), ByteCount: (w.pops[0].byteCount-sentBytes)/int64(linesPerSecond) + 1, OffsetMs: uint32(at-windows.StartOf(line.key.Window)) + 500,
					}
					deliverySecond := second + 10 + index%10*11
					linesBySecond[deliverySecond] = append(linesBySecond[deliverySecond], line)
				}
				linesByKey := map[linesample.Key][]linesample.Line{}
				for _, line := range linesBySecond[second] {
					linesByKey[line.key] = append(linesByKey[line.key], line.Line)
				}
				for window := w.getWindow() - 1; window <= w.getWindow(); window++ {
					if lines := linesByKey[linesample.Key{Window: window}]; len(lines) > 0 {
						w.sendLogDelivery(w.edges[0].name, linesample.Key{Window: window}, lines)
					}
				}
			}
			requireWithin(t, "spend ratio", w.computeSpendRatio(2), 0.85, 1)
			w.requireWithinCap()
			if pops := w.getLedgerStatus().DoubtfulMeterPops; len(pops) > 0 {
				t.Errorf("DoubtfulMeterPops is %v, expected none", pops)
			}
		})
	}
}

func TestUpgradeBehindALateMeterCountsTheEarlierCeilings(t *testing.T) {
	w := newSourcesWorld(t, 241, 5*time.Minute)
	w.setSources(true, false)
	w.pops[0].extraDelay = 30 * clock.Second
	w.runUntil(166)
	for w.upgradeFrom("a8c4d8d"); w.getSecond() < 220; w.runUntil(w.getSecond() + 1) {
		requireWithin(t, "counted spend / bill", w.computeCountedRatio(), 1, 1.05)
	}
}
