package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// scaleMoney multiplies the cap and all prices by 1000. Each round without a refund rounds the spend up to a micro-dollar, which
// is otherwise up to 0.06% of the model's cap.
func scaleMoney(d *config.Deployment) {
	d.Budget.CapDollars *= 1000
	for index := range d.Providers {
		d.Providers[index].PricePerGB *= 1000
	}
}

// findHighestCommittedRatio runs up to untilSeconds after origin, and reads the status after each second.
func (w *world) findHighestCommittedRatio(untilSeconds float64) (highestRatio float64) {
	for seconds := (w.now - origin).Seconds() + 1; seconds < untilSeconds; seconds++ {
		w.runUntil(seconds)
		status := w.getStatus(w.settings.Topology.Windows.WindowAt(w.now - clock.Second))
		highestRatio = max(highestRatio, float64(status.Committed)/float64(status.Cap))
	}
	return highestRatio
}

func TestCommittedSpendStaysWithinTheCapAfterAllEdgesRestart(t *testing.T) {
	t.Parallel()
	w := newFullWorld(t)
	w.killEdges()
	w.runUntil(155)
	w.healFaults()
	highestRatio := w.findHighestCommittedRatio(240)
	w.runUntil(360)
	w.requireWithinCap()
	requireWithin(t, "committed / cap", highestRatio, 0, 1.001)
}

func TestCommittedSpendStaysWithinTheCapBehindAPeriodicMeter(t *testing.T) {
	for _, intervalSeconds := range []float64{60, 140, 180, 300} {
		t.Run(fmt.Sprint("interval ", intervalSeconds, " s"), func(t *testing.T) {
			t.Parallel()
			options := newUngatedOptions(player.Module, 60, 620)
			options.window = 3 * time.Minute
			options.edit = scaleMoney
			w := newWorld(t, options)
			w.pops[roletest.AlphaPop].readingInterval = clock.Millis(intervalSeconds) * clock.Second
			w.propose = func(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }
			w.runUntil(intervalSeconds + 10)
			for _, v := range w.viewers {
				v.reachesNoEdge = true
			}
			w.addViewers(100)
			requireWithin(t, "committed / cap", w.findHighestCommittedRatio(4*intervalSeconds+400), 0, 1.001)
		})
	}
}

func TestCommittedSpendStaysWithinTheCapWhileRestartedEdgesLoseTheirReplies(t *testing.T) {
	for _, startsMeter := range []bool{false, true} {
		for _, restartsLeader := range []bool{false, true} {
			t.Run(fmt.Sprint("startsMeter ", startsMeter, ", restartsLeader ", restartsLeader), func(t *testing.T) {
				t.Parallel()
				w := newEditedFullWorld(t, true, scaleMoney)
				w.killEdges()
				w.runUntil(135)
				for _, e := range w.edges {
					w.startEdge(e)
				}
				w.areRepliesLost, w.pops[roletest.AlphaPop].isSilent = true, !startsMeter
				requireWithin(t, "committed / cap", w.findHighestCommittedRatio(180), 0, 1.001)
				if restartsLeader {
					w.restartLeader()
					w.runUntil(184)
				}
				requireWithin(t, "committed / cap", w.findHighestCommittedRatio(300), 0, 1.001)
			})
		}
	}
}

func TestCommittedSpendStaysWithinTheCapAfterRepeatedRestarts(t *testing.T) {
	t.Parallel()
	w := newEditedFullWorld(t, false, scaleMoney)
	w.addViewers(100)
	var highestRatio float64
	for seconds := 130.0; seconds < 400; seconds += 70 {
		w.runUntil(seconds + 3)
		w.killEdges()
		w.runUntil(seconds + 8)
		w.healFaults()
		highestRatio = max(highestRatio, w.findHighestCommittedRatio(seconds+70))
	}
	w.requireWithinCap()
	requireWithin(t, "committed / cap", highestRatio, 0, 1.001)
}

func TestPassivePlayersThatLeaveALateMeterCountOnce(t *testing.T) {
	t.Parallel()
	w := newEmptyPassiveWorld(t, false)
	w.pops[roletest.AlphaPop].extraDelay = clock.Minute
	w.addViewers(200)
	w.runUntil(300)
	for _, v := range w.viewers {
		if v.path == roletest.AlphaPop {
			v.path = roletest.BravoPop
		}
	}
	requireWithin(t, "committed / cap", w.findHighestCommittedRatio(380), 0, 1.001)
	// Until the late meter has shown the stop, the same readings could be those of replayed URLs.
	next := w.getStatus(2)
	requireWithin(t, "committed and overhead / cap of the next window", float64(next.Committed+next.Overhead)/float64(next.Cap), 0, 1.001)
	requireWithin(t, "committed / cap", w.findHighestCommittedRatio(480), 0, 1.001)
	w.requireWithinCap()
}

func TestCommittedSpendStaysWithinTheCapAfterAnEdgeResumes(t *testing.T) {
	t.Parallel()
	w := newEditedFullWorld(t, false, scaleMoney)
	w.edges[0].isPaused = true
	w.runUntil(147)
	w.edges[0].isPaused = false
	requireWithin(t, "committed / cap", w.findHighestCommittedRatio(230), 0, 1.001)
	w.requireWithinCap()
}

// No segment exceeds its declared size, but each arrives at once, so the metered rate can exceed the charges for several rounds.
func TestCommittedSpendStaysWithinTheCapUnderBurstsOfSegments(t *testing.T) {
	t.Parallel()
	const viewerCount = 15
	options := newUngatedOptions(player.Module, 1, viewerCount*440)
	options.window, options.edit = time.Hour, scaleMoney
	w := newWorld(t, options)
	w.headroom, w.network = 100, networkInstant
	for index := range viewerCount - 1 {
		w.runUntil(0.3 * float64(index))
		w.addViewers(1)
	}
	w.runUntil(30)
	requireWithin(t, "committed / cap", w.findHighestCommittedRatio(400), 0, 1.001)
}

func TestStatusShowsALastingExcessAsOverhead(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Module, 50, 440)
	options.window, options.edit = time.Hour, scaleMoney
	w := newWorld(t, options)
	w.runUntil(60)
	for _, v := range w.viewers[:5] {
		v.hasBucket, v.ignoresCeiling = false, true
	}
	w.runUntil(90)
	requireWithin(t, "committed / cap", w.findHighestCommittedRatio(92), 0, 1.001)
	status := w.getStatus(0)
	requireWithin(t, "committed and overhead / cap", float64(status.Committed+status.Overhead)/float64(status.Cap), 1.5, 3)
}

// addNewestBaselines gives a pop-agent's payload the current counters, from which a resume rebuilds the spend.
func (w *world) addNewestBaselines(payload proto.Message) {
	if readings, isReadings := payload.(*message.MeterReadings); isReadings {
		for id, pop := range w.pops {
			readings.WindowBaselines = append(readings.WindowBaselines, &message.MeterReading{Pop: uint32(id), MeteredAtMs: int64(w.now), CumulativeBytes: pop.byteCount})
		}
	}
}

// runRestoreWithPausedEdge returns the highest committed share of the cap after a halt that lasts haltSeconds. In its first 6 s, one
// edge is paused, and its peer adopts the sessions.
func runRestoreWithPausedEdge(t *testing.T, haltSeconds float64) (highestRatio float64) {
	w := newEditedFullWorld(t, false, scaleMoney)
	w.beforeSend = w.addNewestBaselines
	restored := w.ledgers[0]
	oldDisk := restored.disk.CopyAfterPowerLoss(0)
	w.runUntil(132)
	w.stopLedger(restored)
	restored.disk = oldDisk
	w.startLedger(restored)
	w.edges[0].isPaused = true
	w.runUntil(138)
	w.edges[0].isPaused = false
	w.runUntil(132 + haltSeconds)
	require.NoError(t, w.proposeResume(restored.core))
	highestRatio = w.findHighestCommittedRatio(232 + haltSeconds)
	w.requireWithinCap()
	return highestRatio
}

func TestCommittedSpendStaysWithinTheCapAfterARestoreWithAPausedEdge(t *testing.T) {
	for _, haltSeconds := range []float64{7, 10, 18, 38, 68, 168} {
		t.Run(fmt.Sprint("halt of ", haltSeconds, " s"), func(t *testing.T) {
			t.Parallel()
			requireWithin(t, "committed / cap", runRestoreWithPausedEdge(t, haltSeconds), 0, 1.001)
		})
	}
}

// These players report the lowest rung, and download all that their grants permit. The grants fall to a third at the window's end.
func TestPaidBytesAreNoOverheadAfterACut(t *testing.T) {
	for _, meterDelay := range []clock.Millis{0, 30 * clock.Second} {
		options := newUngatedOptions(player.Module, 50, 1500)
		options.window, options.edit = 3*time.Minute, scaleMoney
		w := newWorld(t, options)
		w.viewers, w.meterDelay = nil, meterDelay
		w.runUntil(120)
		w.addViewers(options.viewerCount)
		for _, v := range w.viewers {
			v.reportedKbps = 365
		}
		var highestShare float64
		for seconds := 175.0; seconds < 260; seconds++ {
			w.runUntil(seconds)
			highestShare = max(highestShare, float64(w.getLedgerStatus().UncontrolledMicros)/float64(w.getStatus(1).Cap))
		}
		requireWithin(t, "overhead / cap", highestShare, 0, 0.1)
		// Behind a late meter, those bytes also stand in for unseen players, which lowers the bitrate.
		if lowestKbps, _ := w.findKbpsRange(185, 255); meterDelay == 0 {
			requireWithin(t, "lowest bitrate", lowestKbps/1000, 700, 1500)
		}
	}
}

// Restored shards have no slice and at first send no batches, so each edge asks them in turn, and several report its sessions at once.
func TestResumeCountsTheAudienceOnceAfterARestoreOfAllShards(t *testing.T) {
	for _, resumeSeconds := range []float64{66, 67, 68} {
		t.Run(fmt.Sprint("resumeSeconds=", resumeSeconds), func(t *testing.T) {
			t.Parallel()
			options := newUngatedOptions(player.Module, 200, 2500)
			options.window, options.shardCount = time.Hour, 2
			w := newWorld(t, options)
			w.beforeSend = w.addNewestBaselines
			w.runUntil(50)
			restored := w.ledgers[0]
			oldDisk := restored.disk.CopyAfterPowerLoss(0)
			w.runUntil(60)
			expected := restored.core.GetState().GetAudienceRate()
			w.stopLedger(restored)
			restored.disk = oldDisk
			w.startLedger(restored)
			for _, s := range w.shards {
				s.state, s.proposed, s.batchesFrom = nil, nil, origin+70*clock.Second
				w.startShard(s)
			}
			w.runUntil(resumeSeconds)
			require.NoError(t, w.proposeResume(restored.core))
			w.runUntil(100)
			requireWithin(t, "reserved floors / those before the restore", float64(restored.core.GetState().GetAudienceRate())/float64(expected), 1, 1.05)
		})
	}
}
