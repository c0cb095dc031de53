package dispatch

import (
	"testing"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/policy"
	"kiwara.example/steer/internal/topology"
)

// reportUntilMove repeats a report with throughputKbps for 20 s, and returns the first move or topology.NoPop.
func (f *fixture) reportUntilMove(s *Session, path topology.PopID, throughputKbps uint32) topology.PopID {
	for range 10 {
		if to := f.handle(s, buildPlaying(path, throughputKbps)).MoveTo; to != topology.NoPop {
			return to
		}
		f.advance(2 * clock.Second)
	}
	return topology.NoPop
}

func TestSlowSessionMovesToAProviderThatRepaysTheMove(t *testing.T) {
	for name, test := range map[string]struct {
		ratePercents              []uint32
		throughputKbps, bravoKbps uint32
		expected                  topology.PopID
	}{
		"faster provider":       {[]uint32{60, 100, 100}, 2000, 4500, bravo},
		"fast session":          {[]uint32{60, 100, 100}, 20_000, 4500, topology.NoPop},
		"small difference":      {[]uint32{95, 100, 100}, 2000, 4500, topology.NoPop},
		"low ceiling there":     {[]uint32{60, 100, 100}, 2000, 1500, topology.NoPop},
		"only premium is fast":  {[]uint32{60, 60, 100}, 2000, 4500, topology.NoPop},
		"lease without a table": {nil, 2000, 4500, topology.NoPop},
	} {
		f := newFixture(policy.MPC)
		f.request.Lease.Tactics.RatePercents, f.request.Lease.CeilingsKbps[1] = test.ratePercents, test.bravoKbps
		if to := f.reportUntilMove(&Session{}, alpha, test.throughputKbps); to != test.expected {
			t.Errorf("%s: moved to %d, expected %d", name, to, test.expected)
		}
	}
}

func TestUpgradedSessionIgnoresDeparturesWhileItIsSlow(t *testing.T) {
	f, s := newFixture(policy.MPC), &Session{}
	f.request.Lease.Tactics.RatePercents = []uint32{60, 100, 100}
	f.reportUntilMove(s, alpha, 2000)
	f.advance(reversalDwell)
	f.reportUntilMove(s, bravo, 3000)
	f.request.Lease.Tactics.DeparturePpm = []uint32{0, 500_000, 0}
	if to := f.reportUntilMove(s, bravo, 3000); to != topology.NoPop {
		t.Errorf("the slow session moved to %d, expected no move", to)
	}
	f.request.Lease.Tactics.StandbyPops = []uint32{uint32(bravo)}
	for range 20 {
		f.handle(&Session{movedAt: newStamp(f.now)}, buildPlaying(bravo, 20_000))
	}
	f.advance(slotLength)
	if to := f.reportUntilMove(new(*s), bravo, 3000); to != alpha {
		t.Errorf("the slow session on a standby PoP moved to %d, expected alpha", to)
	}
	f.request.Lease.Tactics.StandbyPops = nil
	if to := f.reportUntilMove(s, bravo, 20_000); to != alpha {
		t.Errorf("the session moved to %d once it was fast, expected alpha", to)
	}
}

func TestRescueAvoidsAnImpairedProviderAndDoesNotWaitOnOne(t *testing.T) {
	f := newFixture(policy.MPC)
	f.request.Lease.Weights, f.request.Lease.Tactics.RatePercents = []uint32{1000, 0, 0}, []uint32{35, 35, 100}
	if to := f.handle(&Session{}, buildDownloading(alpha, 500, 0)).MoveTo; to != premium {
		t.Errorf("moved to %d, expected the premium path", to)
	}
}

func TestThroughputFromBeforeATimeoutDoesNotRaiseTheCeiling(t *testing.T) {
	report := buildPlaying(alpha, 4000)
	report.ErrorCount, report.BufferMs = 1, 1700
	if rung := newFixture(policy.MPC).handle(&Session{}, report).StayRung; rung != 0 {
		t.Errorf("the retry has rung %d, expected 0", rung)
	}
}
