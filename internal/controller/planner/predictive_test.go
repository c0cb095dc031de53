package planner

import (
	"math"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

// newBusyHarness has variable-bitrate video, an ample budget, and 2,000 viewers that nearly fill each standard PoP.
func newBusyHarness(t *testing.T, configured config.Policy) *harness {
	t.Helper()
	deployment := roletest.NewDeployment()
	deployment.Policy.Name = configured.Name
	deployment.Policy.Parameters = configured.Parameters
	deployment.Encoding.PeakRatio = 1.6
	h := newHarness(t, deployment, 0)
	h.input.TargetKbps = 20_000
	h.audiences = []audience{{cableTV, alpha, 2000, 15_000, 0}, {cableTV, bravo, 2000, 15_000, 0}}
	for _, share := range h.input.Shares {
		share.CapacityKbps = 8e6
	}
	return h
}

func (h *harness) planPop(planCount int, pop topology.PopID) *message.PopFigures {
	output, _ := h.plan(planCount)
	return output.Figures.Pops[pop]
}

func TestTargetFitsTheCapacityAndTheSegmentSize(t *testing.T) {
	for _, name := range policyNames {
		for _, sizeFactor := range []float32{1, 1.5} {
			h := newBusyHarness(t, config.Policy{Name: name})
			h.input.Shares[alpha].CapacityKbps = 3e6
			for _, share := range h.input.Shares {
				share.SizeFactor = sizeFactor
			}
			figures := h.planPop(3, alpha)
			if utilization := sizeFactor * float32(figures.MeanKbps) * 2000 / 3e6; utilization < 0.55 || utilization > 1.3 {
				t.Errorf("%s, size factor %g: utilization %.2f, expected 0.55 to 1.3", name, sizeFactor, utilization)
			}
		}
	}
}

func TestLongerHorizonChangesThePlan(t *testing.T) {
	var targets []uint32
	for _, seconds := range []float64{2, 20} {
		h := newBusyHarness(t, config.Policy{Name: policy.MPC, Parameters: map[string]float64{"horizon_seconds": seconds, "switch_cost": 0}})
		h.input.Shares[alpha].CapacityKbps = 5e6
		targets = append(targets, h.planPop(3, alpha).TargetKbps)
	}
	if targets[0] <= targets[1] {
		t.Errorf("targets %v for horizons of 2 and 20 s; expected one step to give a higher target than ten", targets)
	}
}

func TestLossIsPricedWhereTheOthersLackHeadroom(t *testing.T) {
	h := newBusyHarness(t, config.Policy{Name: policy.MPC})
	h.input.Shares[bravo].Headroom = 500
	h.input.Shares[premium].Headroom = 300
	if exposed, covered := h.planPop(1, alpha), h.planPop(1, bravo); exposed.LossCost == 0 || covered.LossCost != 0 {
		t.Errorf("loss costs %d and %d, expected one for alpha only", exposed.LossCost, covered.LossCost)
	}
}

func TestForecastErrorsShowAnUnexpectedChange(t *testing.T) {
	h := newBusyHarness(t, config.Policy{Name: policy.MPC})
	output, _ := h.plan(10)
	if actual := output.Figures.ForecastErrors; actual.Viewers+actual.Capacity+actual.SegmentSize > 1e-6 {
		t.Errorf("errors %v for constant inputs, expected none", actual)
	}
	h.audiences[0].viewers = 500
	h.input.Shares[alpha].CapacityKbps /= 2
	h.input.Shares[bravo].SizeFactor = 1.5
	output, _ = h.plan(3)
	if actual := output.Figures.ForecastErrors; min(actual.Viewers, actual.Capacity, actual.SegmentSize) < 0.03 {
		t.Errorf("errors %v after a step in each input, expected at least 0.03 each", actual)
	}
}

func TestDemandCurveInvertsItself(t *testing.T) {
	var viewers topology.GridCurve
	viewers[12] = 1
	viewers[18] = 3
	var curve demandCurve
	curve.build(&viewers)
	for targetKbps, expectedKbps := range map[float64]float64{700: 700, 3000: 2650, 6000: 4900} {
		meanKbps := curve.predictMeanKbps(targetKbps)
		if inverse := curve.findTarget(meanKbps); math.Abs(meanKbps-expectedKbps) > 1 || math.Abs(inverse-targetKbps) > 1 {
			t.Errorf("target %g: mean %g and inverse %g, expected the mean %g", targetKbps, meanKbps, inverse, expectedKbps)
		}
	}
}

func TestParametersOfTheLastReleaseAreStillAccepted(t *testing.T) {
	stored := config.Policy{Name: policy.MPC, Parameters: map[string]float64{"standby_share": 0.02, "move_cost": 2.6, "horizon_seconds": 60}}
	if err := ValidatePolicy(stored); err != nil {
		t.Error(err)
	}
}

func TestHeadroomIsMadeForDisplacedViewersButNotForUnknownPops(t *testing.T) {
	h := newBusyHarness(t, config.Policy{Name: policy.Reactive, Parameters: map[string]float64{"target_utilization": 1.02}})
	shares := h.input.Shares
	h.input.Shares = make([]*message.CapacityShare, len(shares))
	for range 3 {
		h.input.Now += clock.Second
		h.input.Summary = h.buildSummary()
		h.input.Summary.JoinsPerSecond = 100
		h.planner.Plan(h.input)
	}
	h.input.Shares = shares
	if kbps := h.planPop(1, bravo).TargetKbps; kbps < 3000 {
		t.Errorf("target of %d kbit/s after plans without shares, expected no cut", kbps)
	}
	shares[alpha].State = message.PopState_POP_STATE_FAILING
	shares[bravo].Headroom = 50
	shares[premium].Headroom = 50
	if kbps := h.planPop(2, bravo).TargetKbps; kbps > 1000 {
		t.Errorf("target of %d kbit/s while 1000 viewers wait for 100 tokens, expected at most 1000", kbps)
	}
}

func TestFullPopKeepsHeadroomForViewersWithAFarLowerTarget(t *testing.T) {
	h := newBusyHarness(t, config.Policy{Name: policy.Reactive, Parameters: map[string]float64{"target_utilization": 1.02}})
	h.input.TargetKbps = 4500
	h.input.Shares[alpha].CapacityKbps = 6e6
	balanced := h.planPop(30, alpha).MeanKbps
	h.audiences[1].pop = premium
	if unbalanced := h.planPop(1, alpha).MeanKbps; 2000*balanced < 0.85*6e6 || 2000*unbalanced > 0.8*6e6 {
		t.Errorf("mean bitrates of %d and %d kbit/s, expected utilizations over 0.85 and under 0.8", balanced, unbalanced)
	}
}
