package capacity

import (
	"math"
	"testing"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/node/nodetest"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/telemetry"
	"kiwara.example/steer/internal/topology"
)

const (
	reportedKbps = 1e8
	shardCount   = 50
)

// world repeats one PoP report, one observation and the same bid of each shard.
type world struct {
	market      *Market
	now         clock.Millis
	loadKbps    int64
	observation *message.PopObservation
	bid         *message.CapacityBid
}

// newWorld has viewerCount viewers who take any rung, on a healthy PoP.
func newWorld(viewerCount float32) *world {
	return &world{
		market: NewMarket(settings.NewInitial(nodetest.NewDeployment()), nodetest.AlphaPop), now: nodetest.Start, loadKbps: int64(2000 * viewerCount),
		observation: &message.PopObservation{ViewerCount: viewerCount, MeanKbps: 2000, SampleCount: 100, FastCount: 80},
		bid: &message.CapacityBid{
			ViewerCount: viewerCount / shardCount, MeanKbps: []float32{365, 730, 1100, 2000, 3000, 4500}, BudgetCeilingKbps: 4500,
		},
	}
}

// run returns the last share and signal after seconds.
func (w *world) run(seconds int) (share *message.CapacityShare, signal *message.PopSignal) {
	for step := range 4 * seconds {
		w.now += 250
		w.market.RecordObservation(w.now, "edge-1", w.observation)
		if step%4 == 0 {
			w.market.RecordReport(w.now, telemetry.PopReport{At: w.now, CapacityKbps: reportedKbps, LoadKbps: w.loadKbps, Headroom: 100})
			w.bid.OldestMs = int64(w.now - 4*clock.Second)
			for shard := range topology.ShardID(shardCount) {
				share = w.market.Clear(w.now, shard, w.bid)
			}
		}
		signal = w.market.GetSignal(w.now)
	}
	return share, signal
}

func TestLevelFitsTheDemandOfAllShards(t *testing.T) {
	if share, signal := newWorld(10_000).run(2); share.LevelKbps != 0 || signal.CeilingKbps != 0 {
		t.Errorf("a half-empty PoP has the level %g and the ceiling %d, expected none", share.LevelKbps, signal.CeilingKbps)
	}
	share, signal := newWorld(40_000).run(2)
	if utilization := share.LevelKbps * 40_000 / reportedKbps; utilization < 0.85 || utilization > 0.97 || math.Abs(float64(signal.CeilingKbps)-float64(share.LevelKbps)) > 1 {
		t.Errorf("level %g and ceiling %d, expected both to use 85%% to 97%% of the capacity", share.LevelKbps, signal.CeilingKbps)
	}
}

func TestSuccessorKeepsTheLevelBeforeItsFirstObservation(t *testing.T) {
	predecessor, successor := newWorld(40_000), newWorld(40_000)
	_, expected := predecessor.run(2)
	successor.market.Restore(predecessor.market.Encode())
	successor.market.RecordReport(predecessor.now, telemetry.PopReport{At: predecessor.now, CapacityKbps: reportedKbps, LoadKbps: successor.loadKbps, Headroom: 100})
	if actual := successor.market.GetSignal(predecessor.now); actual.CeilingKbps != expected.CeilingKbps {
		t.Errorf("the successor's ceiling is %d kbit/s, expected %d", actual.CeilingKbps, expected.CeilingKbps)
	}
}

func TestLevelRisesSlowlyWhileViewersWaitToArrive(t *testing.T) {
	w := newWorld(40_000)
	w.bid.ViewerCount, w.bid.ArrivalsPerSecond = 50_000/shardCount, 10
	low, _ := w.run(2)
	w.bid.ViewerCount = 40_000 / shardCount
	if share, _ := w.run(5); share.LevelKbps <= low.LevelKbps || share.LevelKbps > 1.05*low.LevelKbps {
		t.Errorf("the level went from %g to %g in 5 s, expected a rise of at most 5%%", low.LevelKbps, share.LevelKbps)
	}
	w.bid.ArrivalsPerSecond = 0
	if share, _ := w.run(2); share.LevelKbps < 1.2*low.LevelKbps {
		t.Errorf("level %g after the last arrival, expected 25%% above %g", share.LevelKbps, low.LevelKbps)
	}
}

func TestFadingBidsLeaveHeadroomForJoiners(t *testing.T) {
	w := newWorld(40_000)
	covered, _ := w.run(2)
	w.bid.ViewerCount /= 2
	if share, _ := w.run(2); share.LevelKbps > 0.99*covered.LevelKbps {
		t.Errorf("level %g with bids for half of the sessions, expected at least 1%% below %g", share.LevelKbps, covered.LevelKbps)
	}
}

func TestArrivalSharesSumToTheLimit(t *testing.T) {
	w := newWorld(10_000)
	w.bid.ArrivalsPerSecond = 1000
	if share, _ := w.run(2); math.Abs(float64(shardCount*share.ArrivalShare/share.ArrivalLimit)-1) > 0.01 || share.ArrivalLimit > 3000 {
		t.Errorf("each of %d shards may send %g per second, and the limit is %g", shardCount, share.ArrivalShare, share.ArrivalLimit)
	}
}

func TestLoadOfOtherTenantsLowersTheLevel(t *testing.T) {
	w := newWorld(20_000)
	w.loadKbps += reportedKbps / 2
	if share, _ := w.run(5); share.LevelKbps == 0 || share.LevelKbps*20_000 > reportedKbps/2 {
		t.Errorf("level = %g, expected the viewers to fit in half of the capacity", share.LevelKbps)
	}
}

func TestSilentBrownoutIsInferredFromPlayersAndProbedAgain(t *testing.T) {
	const actualKbps = 0.2 * reportedKbps
	w := newWorld(10_000)
	w.run(2)
	w.loadKbps, w.observation.FastCount = 0.72*actualKbps, 0
	if _, signal := w.run(2); signal.State != message.PopState_POP_STATE_CONGESTED || signal.CeilingKbps*10_000 > 0.8*actualKbps {
		t.Errorf("signal = %v, expected a ceiling that drains the congestion", signal)
	}
	w.observation.FastCount = 80
	if share, _ := w.run(6); !share.IsDistrusted || share.LevelKbps*10_000 > actualKbps || share.LevelKbps*10_000 < 0.7*actualKbps {
		t.Errorf("share = %v, expected a level just within the actual capacity", share)
	}
	w.loadKbps, w.observation.MeanKbps = 0.45*reportedKbps, 4500
	if share, _ := w.run(200); share.IsDistrusted || share.LevelKbps != 0 {
		t.Errorf("share = %v after 200 s without congestion, expected no limit", share)
	}
}

func TestAFewSlowSessionsDoNotCutTheCapacity(t *testing.T) {
	w := newWorld(10_000)
	w.observation.SampleCount, w.observation.FastCount, w.observation.FailingCount = 5, 0, 5
	if share, _ := w.run(5); share.IsDistrusted || share.State != message.PopState_POP_STATE_HEALTHY {
		t.Errorf("share = %v, expected a healthy PoP", share)
	}
}

func TestHeadroomIsMadeByLoweringTheCeilingButNotThePrice(t *testing.T) {
	w := newWorld(10_000)
	w.bid.AdmissionCount = 20_000 / shardCount
	if share, signal := w.run(2); signal.CeilingKbps == 0 || signal.CeilingKbps > 1250 || share.LevelKbps != 0 {
		t.Errorf("ceiling %d and level %g, expected a ceiling at which a quarter of the capacity admits 20,000", signal.CeilingKbps, share.LevelKbps)
	}
}

func TestStandbyEndsOnceThePopIsInUse(t *testing.T) {
	w := newWorld(1)
	w.bid.StandbyCount = 1000
	if _, signal := w.run(2); signal.CeilingKbps != 365 {
		t.Errorf("ceiling in standby = %d, expected the lowest rung", signal.CeilingKbps)
	}
	w.observation.ViewerCount = 5000
	if _, signal := w.run(6); signal.CeilingKbps != 0 {
		t.Errorf("ceiling with 5000 viewers = %d, expected none", signal.CeilingKbps)
	}
}

func TestMeasurementsExpire(t *testing.T) {
	w := newWorld(40_000)
	if share, _ := w.run(20); w.now-clock.Millis(share.OldestMs) > telemetry.MaxWindow || share.OldestMs > w.bid.OldestMs {
		t.Errorf("the share's oldest measurement is at %d, the bid's at %d, and the time is %d", share.OldestMs, w.bid.OldestMs, w.now)
	}
	if signal := w.market.GetSignal(w.now + 5*clock.Second); signal.OldestMs != 0 || signal.State != message.PopState_POP_STATE_UNREPORTED {
		t.Errorf("signal = %v after 5 s of silence, expected one without measurements", signal)
	}
}
