package planner

import (
	"math"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
)

func findSpend(bid *message.SpendBid, targetKbps float64) float64 {
	index, _ := slices.BinarySearch(bid.TargetsKbps, targetKbps)
	return bid.SpendKbps[min(index, len(bid.SpendKbps)-1)]
}

func TestLargeSegmentsChangeTheTransientOfABidAndNotItsCurve(t *testing.T) {
	h := newBusyHarness(t, config.Policy{Name: policy.MPC})
	h.input.TargetKbps = 6000
	before, _ := h.plan(60)
	for _, share := range h.input.Shares {
		share.SizeFactor = 1.5
	}
	after, _ := h.plan(8)
	if ratio := findSpend(after.SpendBid, 6000) / findSpend(before.SpendBid, 6000); math.Abs(ratio-1) > 0.02 {
		t.Errorf("the curve changed by a factor of %.3f, expected under 2%%", ratio)
	}
	if ratio := after.SpendBid.TransientKbps / findSpend(after.SpendBid, 6000); ratio > -0.1 {
		t.Errorf("the transient is %.3f of the spend, expected under -0.1", ratio)
	}
}

func TestBidIncludesThePremiumTierOnlyAtTargetsThatPayForIt(t *testing.T) {
	const standardKbps = 2 * 3e6
	h := newBusyHarness(t, config.Policy{Name: policy.MPC})
	h.input.Shares[alpha].CapacityKbps = standardKbps / 2
	h.input.Shares[bravo].CapacityKbps = standardKbps / 2
	output, _ := h.plan(3)
	if low, high := findSpend(output.SpendBid, 4000), findSpend(output.SpendBid, 16_000); low > standardKbps || high < 3*standardKbps {
		t.Errorf("spends of %.0f and %.0f kbit/s, expected one within the standard capacity and one over 3 times that", low, high)
	}
}

// A flatter curve makes the pacer oscillate after an evacuation.
func TestBidFollowsTheTargetWhileViewersAreOnThePremiumTier(t *testing.T) {
	h := newBusyHarness(t, config.Policy{Name: policy.MPC})
	h.audiences[1].pop = premium
	output, _ := h.plan(3)
	if ratio := findSpend(output.SpendBid, 10_000) / findSpend(output.SpendBid, 5000); ratio < 1.4 {
		t.Errorf("twice the target costs %.2f times as much, expected at least 1.4", ratio)
	}
}

func TestBidReachesTheTargetThatPaysForTheTopRungBesideAFarCheaperPop(t *testing.T) {
	const priceRatio = 80
	deployment := roletest.NewDeployment()
	deployment.Providers[1].PricePerGB /= priceRatio
	h := newHarness(t, deployment, 0)
	h.audiences = []audience{{cableTV, alpha, 100, 15_000, 0}}
	output, _ := h.plan(3)
	if highest, expected := slices.Max(output.SpendBid.TargetsKbps), priceRatio*float64(h.topology.TopKbps); highest < expected {
		t.Errorf("the highest target is %.0f kbit/s, expected at least %.0f", highest, expected)
	}
}
