package planner

import (
	"testing"

	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/protocol/lease"
)

func TestProviderRatesOutlastTheirSamplesAndTheirLeader(t *testing.T) {
	h := newSteadyHarness(t, policy.MPC)
	h.editAudiences(func(a *audience) {
		if a.pop == alpha {
			a.rateKbps /= 2
		}
	})
	requireRates := func(stage string) {
		t.Helper()
		current := h.input.Leases[cableTV]
		slow := lease.GetProviderRate(current, h.topology.Pops[alpha].Provider)
		fast := lease.GetProviderRate(current, h.topology.Pops[bravo].Provider)
		untried := lease.GetProviderRate(current, h.topology.Pops[premium].Provider)
		if slow > fast/2 || untried < 0.95*fast {
			t.Errorf("%s: rates %g, %g and %g, expected alpha at most half of bravo, and the premium tier equal to bravo", stage, slow, fast, untried)
		}
	}
	h.plan(14)
	h.selectedShare = 1
	h.plan(600)
	requireRates("10 min after the samples")
	h.planner = newSteadyHarness(t, policy.MPC).planner
	h.plan(30)
	requireRates("after a change of leader")
}
