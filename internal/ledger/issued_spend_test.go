package ledger_test

import (
	"fmt"
	"hash/crc32"
	"slices"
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

func proposeLowestRung(*viewer) (topology.PopID, int) { return roletest.AlphaPop, 0 }

// computeCountedShare returns the spend that the status shows for window 0, divided by its bill.
func (w *world) computeCountedShare() float64 {
	return float64(w.getStatus(0).Spent) / w.sumBills(0, int((w.now-origin)/clock.Second)-3)
}

// newTwoShardWorld has 20 modules at the lowest rung, and a cap for about 270. It has run for 60 s.
func newTwoShardWorld(t *testing.T, window time.Duration) *world {
	options := newUngatedOptions(player.Module, 20, 5000)
	options.window, options.shardCount = window, 2
	w := newWorld(t, options)
	w.shards[1].leader = "controller-2"
	w.startShard(w.shards[1])
	w.propose = proposeLowestRung
	w.runUntil(60)
	return w
}

// isolateFirstEdge cuts edge 0 off, with its home shard if includesShard is set.
func (w *world) isolateFirstEdge(includesShard bool) {
	w.isCut[w.edges[0].name] = true
	w.isCut[w.shards[crc32.ChecksumIEEE([]byte(w.edges[0].name))%2].leader] = includesShard
}

func TestSeatsEndWithTheirAccount(t *testing.T) {
	t.Parallel()
	w := newTwoShardWorld(t, 2*time.Minute)
	w.isolateFirstEdge(true)
	w.runUntil(600)
	w.addViewersAtEdge(400, 1)
	w.runUntil(830)
	w.removeWaitingJoiners()
	playingCount := w.countPlaying()
	w.addViewersAtEdge(200, 0)
	w.runUntil(1080)
	requireWithin(t, "joiners at the edge without an account", float64(w.countPlaying()-playingCount), 0, 0)
	w.requireWithinCap()
}

func TestJoinersOfACutOffSiteCountAsSpendUntilAMeterShowsThem(t *testing.T) {
	for _, includesShard := range []bool{false, true} {
		t.Run(fmt.Sprint("includesShard=", includesShard), func(t *testing.T) {
			t.Parallel()
			w := newTwoShardWorld(t, time.Hour)
			w.isolateFirstEdge(includesShard)
			silenceMeter(w)
			w.addViewersAtEdge(200, 0)
			w.runUntil(2400)
			requireWithin(t, "playing viewers", float64(w.countPlaying()), 45, 220)
			requireWithin(t, "counted spend / bill", w.computeCountedShare(), 1, 1.7)
		})
	}
}

// computeCountedShareWithoutEdges kills all edges behind a late meter, and with them the shard's leader if restartsShard is set.
func computeCountedShareWithoutEdges(t *testing.T, restartsShard bool) float64 {
	options := newUngatedOptions(player.Module, 50, 6000)
	options.window = time.Hour
	w := newWorld(t, options)
	w.meterDelay = 15 * clock.Minute
	w.runUntil(40)
	w.killEdges()
	if restartsShard {
		w.startShard(w.shards[0])
	}
	w.runUntil(200)
	return w.computeCountedShare()
}

func TestNewShardLeaderReportsTheGrantsOfDeadEdges(t *testing.T) {
	t.Parallel()
	expected := computeCountedShareWithoutEdges(t, false)
	requireWithin(t, "counted spend / bill", computeCountedShareWithoutEdges(t, true), max(1, 0.97*expected), 1.1*expected)
}

func TestWholeOutageOfTheLedgerCountsAsSpend(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Module, 50, 600)
	options.window = time.Hour
	w := newWorld(t, options)
	w.propose, w.meterDelay = proposeLowestRung, clock.Hour
	w.runUntil(30)
	w.stopLedger(w.ledgers[0])
	w.runUntil(1830)
	w.startLedger(w.ledgers[0])
	w.runUntil(1850)
	requireWithin(t, "counted spend / bill", w.computeCountedShare(), 1, 1.7)
}

// The joiners are too few to cause a summary, and never report.
func TestNewLedgerLeaderCountsTheArrivalsSinceTheLastSummary(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Passive, 400, 20000)
	options.window, options.arePopsSilent = time.Hour, true
	measureUnseenCount := func(restartsLeader bool) float64 {
		w := newWorld(t, options)
		w.propose = proposeLowestRung
		w.afterStep = func() {
			for _, v := range w.viewers {
				v.reachesNoEdge = v.path != topology.NoPop
			}
		}
		for seconds := 60.0; seconds < 200; seconds += 14 {
			w.runUntil(seconds)
			w.addViewers(4)
			if w.runUntil(seconds + 5); restartsLeader {
				w.restartLeader()
			}
		}
		w.runUntil(215)
		return float64(w.getLedgerStatus().ManifestViewerCount)
	}
	expected := measureUnseenCount(false)
	requireWithin(t, "counted viewers", measureUnseenCount(true), expected-2, expected+40)
}

func TestLedgerAcknowledgesOnlyTheArrivalsOfACommittedRound(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Module, 20, 20000)
	options.window, options.ledgerCount = time.Hour, 3
	w := newWorld(t, options)
	w.maxDelay = 450
	sentAtBySequence := map[int64]int64{}
	var acknowledgedCount float64
	w.beforeSend = func(payload proto.Message) {
		switch sent := payload.(type) {
		case *message.SliceRequest:
			if sequence := sent.Arrivals.GetSequence(); sequence != 0 && sentAtBySequence[sequence] == 0 {
				sentAtBySequence[sequence] = sent.SentAtMs
			}
		case *message.SliceReply:
			if sentAt := sentAtBySequence[sent.ArrivalsSequence]; sentAt > sent.Terms.RoundAtMs {
				t.Fatalf("the round at %d acknowledges arrivals that were first sent at %d", sent.Terms.RoundAtMs, sentAt)
			} else if sentAt != 0 {
				acknowledgedCount++
			}
		}
	}
	for seconds := 10.0; seconds < 130; seconds += 1.7 {
		w.runUntil(seconds)
		w.addViewers(1)
	}
	requireWithin(t, "acknowledgements", acknowledgedCount, 30, 130)
}

func TestPassivePlayersThatOutstayTheOthersCountAsSpendUntilAReading(t *testing.T) {
	t.Parallel()
	options := newUngatedOptions(player.Passive, 40, 20000)
	options.window, options.arePopsSilent = time.Hour, true
	w := newWorld(t, options)
	w.propose = proposeLowestRung
	passive := slices.Clone(w.viewers)
	w.afterStep = func() {
		for _, v := range passive {
			v.reachesNoEdge = v.path != topology.NoPop
		}
	}
	w.runUntil(20)
	// Ten standard players have sessions of 20 s.
	w.kinds = []player.Kind{player.Standard}
	for seconds := 20.0; seconds < 800; seconds += 2 {
		w.runUntil(seconds)
		if w.addViewers(1); len(w.viewers) > len(passive)+10 {
			w.viewers = slices.Delete(w.viewers, len(passive), len(passive)+1)
		}
	}
	requireWithin(t, "counted spend / bill", w.computeCountedShare(), 0.97, 1.3)
}

// runPassiveStream returns the spend ratio if a passive and a standard player join every 2 s. The former stay, the latter leave after 20 s,
// and no meter has a reading yet.
func runPassiveStream(t *testing.T, expectedViewerCount int) float64 {
	options := newUngatedOptions(player.Passive, 100, 3000)
	options.edit = func(d *config.Deployment) { d.Regions[0].ExpectedViewers = expectedViewerCount }
	options.window, options.arePopsSilent = 10*time.Minute, true
	w := newWorld(t, options)
	w.propose, w.viewers = proposeLowestRung, nil
	w.afterStep = func() {
		for _, v := range w.viewers {
			v.reachesNoEdge = v.kind == player.Passive && v.path != topology.NoPop
		}
	}
	for seconds := 2.0; seconds <= 600; seconds += 2 {
		for _, kind := range []player.Kind{player.Passive, player.Standard} {
			w.kinds = []player.Kind{kind}
			w.addViewers(1)
		}
		w.viewers = slices.DeleteFunc(w.viewers, func(v *viewer) bool { return v.kind == player.Standard && v.id+20 <= w.lastSessionID })
		w.runUntil(seconds)
	}
	requireWithin(t, "refused joins", float64(w.refusalCount), 0, 0)
	return w.computeSpendRatio(0)
}

func TestStreamOfPassivePlayersThatOutstayTheOthersStaysWithinTheCap(t *testing.T) {
	t.Parallel()
	requireWithin(t, "spend ratio", runPassiveStream(t, 0), 0.7, 1)
	requireWithin(t, "spend ratio of a declared audience", runPassiveStream(t, 310), 0.8, 1)
	ratio := runPassiveStream(t, 100)
	requireWithin(t, "spend ratio of three times the declared audience", ratio, 0.9, 1.65)
	require.ExpectedFailure(t, "passive_stream_behind_late_meter", `spend ratio is 1\.`, checkRange("spend ratio", ratio, 0, 1))
}
