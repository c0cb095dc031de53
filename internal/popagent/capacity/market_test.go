package capacity

import (
	"slices"
	"testing"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const statedKbps = 4e6

// world is a PoP with 1,000 module players, whose delays follow the queueing model of the policy.
type world struct {
	*Market
	now                     clock.Millis
	actualKbps, viewerKbps  float64
	reportedKbps, otherKbps int64
	// editSamples, which may be nil, changes the samples of each observation.
	editSamples func(*telemetry.Samples)
	// isProbeSuccess is nil, or the result of a probe every 2 s.
	isProbeSuccess *bool
}

func newWorld(isDeclared bool) *world {
	deployment := roletest.NewDeployment()
	if isDeclared {
		deployment.Pops[0].CapacityKbps = statedKbps
		deployment.Pops[0].Headroom = 100
	}
	market := NewMarket(settings.NewInitial(deployment), roletest.AlphaPop)
	return &world{Market: market, now: roletest.Start, actualKbps: statedKbps, viewerKbps: 3000, reportedKbps: statedKbps}
}

func (w *world) run(seconds int) (signal *message.PopSignal) {
	for step := range 4 * seconds {
		w.now += 250
		loadKbps := 1000 * w.viewerKbps
		samples := telemetry.Samples{ProgressCount: 100, ModuleCount: 100, ModuleKbpsSum: float32(100 * w.viewerKbps)}
		samples.Delays.Add(float32(w.parameters.PredictDelay(loadKbps/w.actualKbps)), 100)
		if loadKbps < w.actualKbps {
			samples.FastCount = 100
		}
		if w.editSamples != nil {
			w.editSamples(&samples)
		}
		observation := samples.Encode()
		observation.OldestMs = int64(w.now - clock.Second)
		observation.SizeFactor = 1
		observation.Audience = &message.PopAudience{ModuleCount: 1000, ModuleKbps: float32(loadKbps)}
		w.RecordObservation(w.now, 1, observation)
		if w.isProbeSuccess != nil && w.now%(2*clock.Second) == 0 {
			w.RecordProbe(w.now, w.now, *w.isProbeSuccess)
		}
		signal = w.GetSignal(w.now)
		if step%4 == 0 && !w.isDeclared {
			w.RecordReport(w.now, telemetry.PopReport{At: w.now, CapacityKbps: w.reportedKbps, LoadKbps: int64(loadKbps) + w.otherKbps})
		}
	}
	return signal
}

func requireCapacity(t *testing.T, signal *message.PopSignal, minKbps, maxKbps float32) {
	t.Helper()
	if signal.CapacityKbps < minKbps || signal.CapacityKbps > maxKbps {
		t.Fatalf("capacity = %.0f kbit/s, expected %.0f to %.0f", signal.CapacityKbps, minKbps, maxKbps)
	}
}

func TestUnreportedBrownoutAndRecoveryAreLearnedFromPlayers(t *testing.T) {
	for _, isDeclared := range []bool{false, true} {
		w := newWorld(isDeclared)
		requireCapacity(t, w.run(30), 0.85*statedKbps, 1.15*statedKbps)
		w.actualKbps = 0.2 * statedKbps
		signal := w.run(3)
		requireCapacity(t, signal, 0.15*statedKbps, 0.3*statedKbps)
		if signal.State != message.PopState_POP_STATE_CONGESTED || !w.Clear(w.now, 0, &message.CapacityBid{}).IsDistrusted {
			t.Errorf("state = %v, expected a congested and distrusted PoP", signal.State)
		}
		w.actualKbps = statedKbps
		for range 120 {
			w.viewerKbps = 0.8 * float64(signal.CapacityKbps) / 1000
			signal = w.run(1)
		}
		requireCapacity(t, signal, 0.85*statedKbps, 1.15*statedKbps)
	}
}

// runEdges gives the market, for duration, the observations of edges, each of which has a quarter of a fully loaded PoP.
func (w *world) runEdges(duration clock.Millis, edges ...uint64) (signal *message.PopSignal) {
	for until := w.now + duration; w.now < until; {
		w.now += 250
		for _, edge := range edges {
			samples := telemetry.Samples{ProgressCount: 100, ModuleCount: 100, ModuleKbpsSum: 100 * statedKbps / 1000}
			samples.Delays.Add(float32(w.parameters.PredictDelay(statedKbps/w.actualKbps)), 100)
			observation := samples.Encode()
			observation.OldestMs = int64(w.now - clock.Second)
			observation.SizeFactor = 1
			observation.Audience = &message.PopAudience{ModuleCount: 250, ModuleKbps: statedKbps / 4}
			w.RecordObservation(w.now, edge, observation)
		}
		signal = w.GetSignal(w.now)
	}
	return signal
}

func TestMissingEdgesDoNotCutTheCapacity(t *testing.T) {
	w := newWorld(true)
	// The first edge reaches a restarted pop-agent before the others.
	requireCapacity(t, w.runEdges(750, 1), 0.85*statedKbps, 1.15*statedKbps)
	requireCapacity(t, w.runEdges(10*clock.Second, 1, 2, 3, 4), 0.85*statedKbps, 1.15*statedKbps)
	requireCapacity(t, w.runEdges(3*clock.Second, 1, 2), 0.85*statedKbps, 1.15*statedKbps)
}

func TestBrownoutIsLearnedWhileAnEdgeHasGaps(t *testing.T) {
	w := newWorld(true)
	w.runEdges(10*clock.Second, 1, 2, 3, 4)
	w.actualKbps = 0.3 * statedKbps
	var signal *message.PopSignal
	for range 2 {
		w.runEdges(1500, 1, 2, 3)
		signal = w.runEdges(1500, 1, 2, 3, 4)
	}
	requireCapacity(t, signal, 0.2*statedKbps, 0.45*statedKbps)
}

func TestATenthOfSlowSessionsDoesNotCutTheCapacity(t *testing.T) {
	w := newWorld(false)
	before := w.run(60).CapacityKbps
	w.editSamples = func(samples *telemetry.Samples) {
		samples.Delays.Add(100, 11)
		samples.FailingCount = 11
	}
	signal := w.run(60)
	requireCapacity(t, signal, 0.97*before, 1.03*before)
	if signal.State != message.PopState_POP_STATE_HEALTHY {
		t.Errorf("state = %v, expected a healthy PoP", signal.State)
	}
}

func TestOneFalseReportDoesNotMultiplyTheCapacity(t *testing.T) {
	w := newWorld(false)
	before := w.run(30).CapacityKbps
	w.reportedKbps *= 1000
	requireCapacity(t, w.run(1), before, 1.25*before)
}

func TestLoadOfOtherTenantsLowersTheCapacity(t *testing.T) {
	w := newWorld(false)
	w.viewerKbps = 400
	before := w.run(5).CapacityKbps
	w.otherKbps = statedKbps / 2
	requireCapacity(t, w.run(60), 0.45*before, 0.55*before)
}

func TestFailureLastsUntilADownloadSucceedsAndSurvivesAHandover(t *testing.T) {
	w := newWorld(false)
	w.actualKbps = 0.3 * statedKbps
	w.run(5)
	w.editSamples = func(samples *telemetry.Samples) { *samples = telemetry.Samples{FailingCount: 50} }
	before := w.run(1).CapacityKbps
	successor := newWorld(false)
	successor.now = w.now
	successor.Restore(w.Encode())
	successor.editSamples = func(samples *telemetry.Samples) { *samples = telemetry.Samples{} }
	requireCapacity(t, successor.run(1), before, 1.1*before)
	if state := successor.run(10).State; state != message.PopState_POP_STATE_FAILING {
		t.Errorf("state = %v with reports but no download, expected a failing PoP", state)
	}
	successor.editSamples = func(samples *telemetry.Samples) { *samples = telemetry.Samples{ProgressCount: 1} }
	if state := successor.run(1).State; state != message.PopState_POP_STATE_HEALTHY {
		t.Errorf("state = %v after a successful probe, expected a healthy PoP", state)
	}
}

func TestEveryShardGetsTheTotalsOfAllUntilTheyExpire(t *testing.T) {
	w := newWorld(false)
	w.run(1)
	w.RecordObservation(w.now, 2, &message.PopObservation{Audience: &message.PopAudience{GatedCount: 500}})
	w.now += updateInterval
	bid := &message.CapacityBid{OldestMs: int64(w.now - 4*clock.Second), ReachViewers: slices.Repeat([]float32{1}, topology.GridSize)}
	w.Clear(w.now, 0, bid)
	w.Clear(w.now, 1, bid)
	if share := w.Clear(w.now, 0, bid); share.ReachViewers[0] != 2 || telemetry.CountViewers(share.Audience) != 1500 || share.OldestMs != bid.OldestMs {
		t.Errorf("share = %v, expected two bids, 1500 viewers and the time of the bids", share)
	}
	share := w.Clear(w.now+telemetry.MaxUsableAge, 2, &message.CapacityBid{})
	if share.OldestMs != 0 || share.ReachViewers != nil || telemetry.CountViewers(share.Audience) != 0 || share.State != message.PopState_POP_STATE_UNREPORTED {
		t.Errorf("share = %v, expected no measurement", share)
	}
}

func TestSlowViewersOfAnIdlePopDoNotCutItsCapacity(t *testing.T) {
	w := newWorld(false)
	w.viewerKbps = 0.04 * statedKbps / 1000
	// Viewers whose own connection limits them have no fast download, and the noise of their rates looks like a delay.
	w.editSamples = func(samples *telemetry.Samples) {
		samples.FastCount = 0
		samples.Delays.Add(0.5, 50)
	}
	requireCapacity(t, w.run(30), 0.85*statedKbps, 1.15*statedKbps)
}

func TestEstimateRecoversWhileNoLoadTestsIt(t *testing.T) {
	w := newWorld(false)
	w.viewerKbps = 0.1 * statedKbps / 1000
	w.actualKbps = 0.05 * statedKbps
	requireCapacity(t, w.run(5), 0.03*statedKbps, 0.08*statedKbps)
	w.viewerKbps = 0.01 * statedKbps / 1000
	requireCapacity(t, w.run(40), 0.6*statedKbps, statedKbps)
}

func TestEstimateRecoversUnderLoadWithTooFewSamples(t *testing.T) {
	w := newWorld(false)
	w.actualKbps = 0.2 * statedKbps
	signal := w.run(5)
	w.editSamples = func(samples *telemetry.Samples) {
		*samples = telemetry.Samples{ProgressCount: 3, FastCount: 3}
		samples.Delays.Add(0, 3)
	}
	for range 40 {
		w.viewerKbps = 0.6 * float64(signal.CapacityKbps) / 1000
		signal = w.run(1)
	}
	requireCapacity(t, signal, 0.75*statedKbps, statedKbps)
}

func TestFailureDoesNotLowerTheCapacity(t *testing.T) {
	w := newWorld(false)
	before := w.run(30).CapacityKbps
	w.viewerKbps /= 4
	w.editSamples = func(samples *telemetry.Samples) {
		*samples = telemetry.Samples{FailingCount: 50}
		samples.Delays.Add(1, 50)
	}
	requireCapacity(t, w.run(3), 0.95*before, 1.05*before)
}
