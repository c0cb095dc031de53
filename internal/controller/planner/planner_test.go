package planner

import (
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/lease"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	alpha   = roletest.AlphaPop
	bravo   = roletest.BravoPop
	premium = roletest.PremiumPop
)

var policyNames = []string{policy.MPC, policy.Reactive, policy.Bandit}

func TestHazard15StaleCohortIsNotUpgradedWithItsNeighbors(t *testing.T) {
	for _, name := range policyNames {
		h := newSteadyHarness(t, name)
		h.input.TargetKbps = 1100
		h.plan(1)
		h.audiences = slices.DeleteFunc(h.audiences, func(a audience) bool { return a.cohort == cableTV })
		h.input.TargetKbps = 4500
		h.plan(2 * turnPeriod)
		if stale, neighbor := lease.FindMaxCeiling(h.input.Leases[cableTV]), lease.FindMaxCeiling(h.input.Leases[cableMobile]); stale != 1100 || neighbor != 4500 {
			t.Errorf("%s: ceilings %d (stale) and %d (reporting), expected 1100 and 4500", name, stale, neighbor)
		}
	}
}

func TestSteadyInputsIssueEachLeaseOnceAndMoveNobody(t *testing.T) {
	h := newSteadyHarness(t, policy.MPC)
	if _, issuedCount := h.plan(30); issuedCount != len(h.input.Leases) {
		t.Errorf("%d leases were issued, expected %d", issuedCount, len(h.input.Leases))
	}
	current := h.input.Leases[cableTV]
	if !slices.Equal(current.CeilingsKbps, []uint32{4000, 4000, 1000}) || h.getWeight(cableTV, premium) != 0 || len(current.Hints.DeparturePpm) > 0 ||
		current.Explanation.Limit != message.Limit_LIMIT_BUDGET {
		t.Errorf("lease = %v, expected the target on standard paths, and a premium fallback at a quarter of it", current)
	}
}

func TestPeeringIsToldFromTheLastMile(t *testing.T) {
	h := newSteadyHarness(t, policy.MPC)
	h.editAudiences(func(a *audience) {
		if a.cohort <= cableMobile && a.pop == alpha {
			a.rateKbps = 1500
			a.errorShare = 0.2
		}
	})
	h.plan(3)
	if reason := h.input.Leases[cableTV].Explanation.Reason; reason != message.Reason_REASON_PEERING || h.getDepartureRate(cableTV, alpha) < 0.1 ||
		h.getWeight(cableTV, bravo) != 1 || h.getDepartureRate(fiberTV, alpha) != 0 || h.getWeight(fiberTV, alpha) < 0.4 {
		t.Errorf("impaired peering: leases %v, expected only the first ISP to move from alpha to bravo", h.input.Leases)
	}
	if hints := h.input.Leases[cableTV].Hints; hints.PathCosts[0] == 0 || hints.PathCosts[1] != 0 || hints.RatePercents[1] < 5*hints.RatePercents[0] {
		t.Errorf("impaired peering: hints %v, expected alpha to be impaired and bravo to be the fastest", hints)
	}

	h = newSteadyHarness(t, policy.MPC)
	h.editAudiences(func(a *audience) {
		if a.cohort <= cableMobile {
			a.rateKbps = 1500
		}
	})
	h.plan(3)
	if current := h.input.Leases[cableTV]; current.Explanation.Reason != message.Reason_REASON_LAST_MILE || len(current.Hints.DeparturePpm) > 0 {
		t.Errorf("slow last mile: lease %v, expected no move", current)
	}
}

func TestEvacuatedPathIsAvoidedAndThenTriedAgain(t *testing.T) {
	h := newSteadyHarness(t, policy.MPC)
	h.editAudiences(func(a *audience) {
		if a.cohort <= cableMobile && a.pop == alpha {
			a.errorShare = 0.5
		}
	})
	h.plan(3)
	h.audiences = slices.DeleteFunc(h.audiences, func(a audience) bool { return a.errorShare > 0 })
	h.plan(15)
	if h.getWeight(cableTV, alpha) != 0 {
		t.Errorf("weight %g after 15 s without evidence, expected 0", h.getWeight(cableTV, alpha))
	}
	h.plan(240)
	if h.getWeight(cableTV, alpha) < 0.2 {
		t.Errorf("weight %g after the suspension, expected at least 0.2", h.getWeight(cableTV, alpha))
	}
}

func TestAFewSessionsCannotMoveACohort(t *testing.T) {
	for _, viewers := range []float32{1, 10, 1000} {
		h := newSteadyHarness(t, policy.MPC)
		h.editAudiences(func(a *audience) {
			if a.cohort <= cableMobile {
				a.viewers = viewers
			}
			if liars := max(0.1*viewers, 1); a.cohort == cableTV && a.pop == alpha {
				const lowestCountedKbps = 365.0 / 8
				a.errorShare = liars / viewers
				a.rateKbps *= float32(math.Pow(lowestCountedKbps/float64(a.rateKbps), float64(liars/viewers)))
			}
		})
		h.plan(5)
		if h.getDepartureRate(cableMobile, alpha) > 0 {
			t.Errorf("%g viewers per path: lease %v, expected no move", viewers, h.input.Leases[cableMobile])
		}
	}
}

func TestUnconfirmedBudgetGivesNoUpgradeAndNoIrreversibleCut(t *testing.T) {
	for _, name := range policyNames {
		h := newSteadyHarness(t, name)
		h.plan(1)
		before := slices.Clone(h.input.Leases)
		h.input.BudgetConfirmed = false
		h.input.TargetKbps = 0
		for _, pop := range []topology.PopID{alpha, bravo} {
			h.input.Shares[pop].CapacityKbps = 1e6
		}
		h.plan(2 * turnPeriod)
		for index, current := range h.input.Leases {
			if lease.IsUpgrade(before[index], current) || !slices.Equal(before[index].CeilingsKbps, current.CeilingsKbps) {
				t.Errorf("%s: lease %v followed %v", name, current, before[index])
			}
		}
	}
}

func TestShareLimitBoundsAProvidersWeight(t *testing.T) {
	for _, name := range policyNames {
		deployment := roletest.NewDeployment()
		deployment.Policy.Name = name
		deployment.Providers[0].ShareLimit = 0.2
		h := newHarness(t, deployment, 0)
		h.audiences = []audience{{cableTV, alpha, 100, 30_000, 0}, {cableTV, bravo, 500, 4000, 0}}
		h.plan(1)
		if h.getWeight(cableTV, alpha) != 0.2 {
			t.Errorf("%s: weight of the faster provider = %g, expected its limit of 0.2", name, h.getWeight(cableTV, alpha))
		}
		h.audiences[0].viewers = 500
		h.plan(1)
		if h.getWeight(cableTV, alpha) > 0.02 || h.getDepartureRate(cableTV, alpha) == 0 {
			t.Errorf("%s: lease %v, expected departures from a provider that has half of the viewers", name, h.input.Leases[cableTV])
		}
	}
}

func TestBaselinePoliciesLeaveAFailingPath(t *testing.T) {
	for _, name := range []string{policy.Reactive, policy.Bandit} {
		h := newSteadyHarness(t, name)
		h.editAudiences(func(a *audience) {
			if a.pop == alpha {
				a.rateKbps = 400
				a.errorShare = 0.6
			}
		})
		output, _ := h.plan(10)
		if h.getDepartureRate(cableTV, alpha) < 0.01 || h.getWeight(cableTV, alpha) != 0 || h.getDepartureRate(cableTV, bravo) != 0 {
			t.Errorf("%s: lease = %v, expected departures from alpha only", name, h.input.Leases[cableTV])
		}
		if output.OldestMs != 0 && h.input.Now-output.OldestMs > telemetry.MaxWindow {
			t.Errorf("%s retains a measurement of %d ms ago", name, h.input.Now-output.OldestMs)
		}
	}
}

func TestArbitraryInputsGiveWellFormedLeasesAndMonotoneBids(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, name := range policyNames {
		h := newSteadyHarness(t, name)
		for range 2000 {
			h.editAudiences(func(a *audience) {
				a.viewers = float32(random.IntN(3) * random.IntN(1000))
				a.rateKbps = 50 * float32(1+random.IntN(1000))
				a.errorShare = random.Float32() * random.Float32()
			})
			for pop := range h.input.Shares {
				draw := func(limit float32) float32 { return float32(random.IntN(2)) * limit * random.Float32() }
				h.input.Shares[pop] = []*message.CapacityShare{nil, {
					State: message.PopState(random.IntN(4)), Delay: draw(8), Deficit: draw(3), SizeFactor: draw(2.5),
					CapacityKbps: draw(1e7), CapacityDeviation: draw(1), Headroom: draw(100),
				}}[min(random.IntN(5), 1)]
			}
			h.input.BudgetConfirmed = random.IntN(4) > 0
			h.input.TargetKbps = float64(random.IntN(2) * random.IntN(20_000))
			output, _ := h.plan(1)
			if spend := output.SpendBid.SpendKbps; !slices.IsSorted(spend) || math.IsNaN(spend[0]) {
				t.Fatalf("%s: spend bid %v is not monotone", name, spend)
			}
			for _, next := range output.Leases {
				var totalWeight uint64
				for _, weight := range next.GetWeights() {
					totalWeight += uint64(weight)
				}
				if next != nil && (totalWeight != lease.TotalWeight || slices.Min(next.CeilingsKbps) < 365 || slices.Max(next.CeilingsKbps) > 4500) {
					t.Fatalf("%s: lease %v is malformed", name, next)
				}
			}
		}
	}
}

func TestInvalidPolicyIsRejectedByName(t *testing.T) {
	for expected, configured := range map[string]config.Policy{
		`"greedy" is not one of`:   {Name: "greedy"},
		`no parameter "discount"`:  {Name: policy.MPC, Parameters: map[string]float64{"discount": 0.5}},
		"discount is NaN, outside": {Name: policy.Bandit, Parameters: map[string]float64{"discount": math.NaN()}},
	} {
		if err := ValidatePolicy(configured); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected it to contain %q", err, expected)
		}
	}
}

// BenchmarkPlan plans 8,000 cohorts with viewers on all of their 21 paths. The target alternates, so in the case
// "all leases change" no deadband holds.
func BenchmarkPlan(b *testing.B) {
	for name, targetStepKbps := range map[string]float64{"steady": 0, "all leases change": 2000} {
		b.Run(name, func(b *testing.B) {
			deployment := roletest.NewLargeDeployment()
			random := rand.New(rand.NewPCG(1, 1))
			deployment.Encoding.PeakRatio = 1.6
			var harnesses []*harness
			for id, shard := range topology.New(deployment).Shards {
				h := newHarness(b, deployment, topology.ShardID(id))
				for cohort := range shard.Cohorts {
					for _, pop := range h.topology.Regions[shard.Region].Pops {
						h.audiences = append(h.audiences, audience{cohort, pop, float32(1 + random.IntN(50)), 8000 + 12_000*random.Float32(), 0})
					}
				}
				h.plan(1)
				for _, share := range h.input.Shares {
					share.CapacityKbps = float32(4500 * telemetry.CountViewers(share.Audience))
				}
				harnesses = append(harnesses, h)
			}
			for b.Loop() {
				for _, h := range harnesses {
					h.input.Now += clock.Second
					h.input.TargetKbps += targetStepKbps
					h.commit(h.planner.Plan(h.input))
				}
				targetStepKbps = -targetStepKbps
			}
		})
	}
}

func TestPopTargetsOutlastTheLedgersTarget(t *testing.T) {
	for _, targetKbps := range []float64{800, 4000, 12_000} {
		h := newSteadyHarness(t, policy.MPC)
		h.input.TargetKbps = targetKbps
		before, _ := h.plan(30)
		h.input.TargetKbps = 0
		after, _ := h.plan(5)
		for index, figures := range after.Figures.Pops {
			if expected := float64(before.Figures.Pops[index].TargetKbps); math.Abs(float64(figures.TargetKbps)-expected) > 0.02*expected {
				t.Errorf("after a target of %.0f kbit/s, PoP %d has %d, expected %.0f", targetKbps, figures.Pop, figures.TargetKbps, expected)
			}
		}
	}
}
