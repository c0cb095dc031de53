package dispatch

import (
	"testing"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestDrainedSessionTakesAStandardPathIfTheGuardRefusesThePremiumOne(t *testing.T) {
	f := newFixture("mpc")
	// The lease lacks alpha, and has no weight on bravo, where the session has had an error.
	f.request.Lease.Pops, f.request.Lease.Weights, f.request.Lease.CeilingsKbps = []uint32{uint32(premium), uint32(bravo)}, []uint32{1000, 0}, []uint32{4500, 4500}
	var s Session
	s.banPop(f.now, bravo)
	countByPop := map[topology.PopID]int{}
	for range 10 {
		f.advance(2 * clock.Second)
		f.report = buildPoll(alpha, 20_000)
		f.report.HeldIssuedAt, f.request.Report = f.now, &f.report
		f.Observe(f.now, &s, &f.report, true)
		countByPop[f.Decide(f.now, &s, &f.request).MoveTo]++
	}
	if countByPop[premium] == 0 || countByPop[bravo] == 0 {
		t.Errorf("the proposals in two periods are %v, expected the premium PoP and then bravo", countByPop)
	}
}
