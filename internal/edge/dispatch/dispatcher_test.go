package dispatch

import (
	"cmp"
	"math"
	"math/rand/v2"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/policy"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	alpha   = roletest.AlphaPop
	bravo   = roletest.BravoPop
	premium = roletest.PremiumPop
	topRung = 5
)

type fakeTokens struct {
	isExhausted    [3]bool
	lacksHeadroom  [3]bool
	shortageCounts [3]int
	evacueeCounts  [3]int
	spareKbps      int64
}

func (f *fakeTokens) GetMaxArrivalKbps(pop topology.PopID) uint32 {
	if f.isExhausted[pop] {
		return 0
	}
	return math.MaxUint32
}

func (f *fakeTokens) GetSpareCount(pop topology.PopID) int64 {
	if f.lacksHeadroom[pop] {
		return 0
	}
	return 100
}

func (f *fakeTokens) IsExhausted(pop topology.PopID) bool { return f.lacksHeadroom[pop] }

func (f *fakeTokens) GetSpareKbps(topology.PopID) int64 { return cmp.Or(f.spareKbps, -1) }
func (f *fakeTokens) RecordShortage(pop topology.PopID) { f.shortageCounts[pop]++ }

func (f *fakeTokens) RecordWaitingEvacuee(pop topology.PopID) { f.evacueeCounts[pop]++ }

func (f *fakeTokens) RecordEvacuation(pop topology.PopID) {
	f.evacueeCounts[pop] = max(f.evacueeCounts[pop]-1, 0)
}

func (f *fakeTokens) IsReserved(pop topology.PopID, _ uint32) bool { return f.evacueeCounts[pop] > 0 }

// fixture is a dispatcher whose guard accepts every proposal.
type fixture struct {
	*Dispatcher
	fakeTokens *fakeTokens
	now        clock.Millis
	request    Request
	report     player.Report
}

func newFixture(policyName string) *fixture {
	env, _ := roletest.NewEnvironment("edge-1", 1)
	env.Settings.Topology.Deployment.Policy.Name = policyName
	tokens := &fakeTokens{}
	return &fixture{Dispatcher: New(env, tokens), fakeTokens: tokens, now: roletest.Start, request: Request{
		Measured: true, Fresh: true, BudgetConfirmed: true,
		Lease: &message.Lease{
			Pops: []uint32{0, 1, 2}, Weights: []uint32{500, 500, 0}, CeilingsKbps: []uint32{4500, 4500, 1100},
			Hints: &message.DispatchHints{},
		},
	}}
}

func (f *fixture) handle(s *Session, report player.Report) Proposal {
	report.HeldIssuedAt = f.now
	f.report = report
	f.request.Report = &f.report
	f.Observe(f.now, s, &f.report, f.request.Measured)
	proposal := f.Decide(f.now, s, &f.request)
	if proposal.MoveTo != topology.NoPop {
		f.RecordMove(f.now, s, &f.request, proposal.MoveTo)
	}
	return proposal
}

func (f *fixture) advance(duration clock.Millis) {
	f.now += duration
	f.Tick(f.now)
}

// installPlan gives the dispatcher a fresh plan with the given figures.
func (f *fixture) installPlan(pops ...*message.PopFigures) {
	f.RecordPlan(f.now, &message.Batch{Position: &message.ShardPosition{}, TelemetryOldestMs: int64(f.now), Figures: &message.PlanFigures{Pops: pops}})
}

// addGates gives every PoP a self-run gate.
func (f *fixture) addGates() {
	for index := range f.settings.Topology.Pops {
		f.settings.Topology.Pops[index].Gate = config.GateSelfRun
	}
	f.Reconfigure(f.now, f.settings)
}

func buildPoll(path topology.PopID, throughputKbps uint32) player.Report {
	return player.Report{Kind: player.Standard, Path: path, ThroughputKbps: throughputKbps, Flags: player.HasThroughput}
}

func buildPlaying(path topology.PopID, throughputKbps uint32) player.Report {
	return player.Report{
		Path: path, BitrateKbps: 4500, ThroughputKbps: throughputKbps, BufferMs: 7000, Flags: player.HasBitrate | player.HasBuffer | player.HasThroughput,
	}
}

// buildDownloading returns the report of a request that was sent with a buffer of 6 s, ageMs ago.
func buildDownloading(path topology.PopID, ageMs uint16, rateKbps uint32) player.Report {
	report := buildPlaying(path, 20_000)
	report.Flags |= player.HasRequest
	report.RequestAgeMs = ageMs
	report.RequestBytes = rateKbps * uint32(ageMs) / 8
	report.BufferMs = 6000 - uint32(ageMs)
	return report
}

func TestFailoverTakesTheNextPathWithATokenButNoPremiumWhenStale(t *testing.T) {
	f := newFixture(policy.MPC)
	f.fakeTokens.isExhausted[bravo] = true
	if to := f.handle(&Session{}, buildDownloading(alpha, 2800, 0)).MoveTo; to != premium || f.fakeTokens.shortageCounts[bravo] == 0 {
		t.Errorf("moved to %d with shortages %v, expected the premium path and a shortage of bravo", to, f.fakeTokens.shortageCounts)
	}
	f.request.Fresh = false
	if to := f.handle(&Session{}, buildDownloading(alpha, 2800, 0)).MoveTo; to != topology.NoPop {
		t.Errorf("moved to %d with a stale lease, expected no move", to)
	}
}

func TestPooledEvidenceMovesOtherSessionsAndExpires(t *testing.T) {
	f := newFixture(policy.MPC)
	for range 20 {
		f.handle(&Session{}, buildDownloading(alpha, 500, 0))
	}
	f.advance(slotLength)
	if to := f.handle(&Session{}, buildPlaying(alpha, 20_000)).MoveTo; to != bravo {
		t.Errorf("a session on the failing PoP moved to %d, expected bravo", to)
	}
	for range 20 {
		if to := f.handle(&Session{}, player.Report{Path: topology.NoPop}).MoveTo; to != bravo {
			t.Fatalf("a joiner was sent to %d, expected bravo", to)
		}
	}
	f.advance(telemetry.MaxWindow + 1)
	if to := f.handle(&Session{}, buildPlaying(alpha, 20_000)).MoveTo; to != topology.NoPop || f.BuildObservation(f.now, alpha) != nil {
		t.Errorf("evidence of %d ms ago still applies", telemetry.MaxWindow)
	}
}

func TestOneSessionCannotOutweighOthersByReportingOften(t *testing.T) {
	f := newFixture(policy.MPC)
	liar := &Session{}
	f.fakeTokens.isExhausted = [3]bool{true, true, true}
	for range 4000 {
		f.handle(liar, buildDownloading(alpha, 2800, 0))
		f.advance(1)
	}
	if observation := f.BuildObservation(f.now, alpha); telemetry.CountViewers(observation.Audience) != 1 || f.pops[alpha].isFailing {
		t.Errorf("observation = %v, expected one viewer on a healthy PoP", observation)
	}
}

func TestFailoversThatDoNotHelpBackOff(t *testing.T) {
	f := newFixture(policy.MPC)
	s := &Session{}
	path := alpha
	moveCount := 0
	for range 60 {
		if to := f.handle(s, buildDownloading(path, 2800, 0)).MoveTo; to != topology.NoPop {
			path = to
			moveCount++
		}
		f.advance(2 * clock.Second)
	}
	if moveCount < 3 || moveCount > 8 {
		t.Errorf("%d moves in 60 reports, expected 3 to 8", moveCount)
	}
}

func TestLoneSessionLeavesAThrottledPath(t *testing.T) {
	f := newFixture(policy.MPC)
	s := &Session{}
	for index := range uint32(3) {
		if f.handle(s, buildPlaying(alpha, 900+index)).MoveTo == bravo {
			return
		}
		f.advance(2 * clock.Second)
	}
	t.Error("the session did not move")
}

func TestDitheredRungsAverageToTheCeiling(t *testing.T) {
	ladder := topology.Ladder{365, 730, 1100}
	sum := 0.0
	for step := range 1000 {
		sum += float64(ladder[SelectRung(ladder, 900, float32(step)/1000)])
	}
	if math.Abs(sum/1000-900) > 1 {
		t.Errorf("mean = %g, expected 900", sum/1000)
	}
}

// BenchmarkDecide observes and decides the reports of 100,000 sessions of which a quarter have a request in flight.
func BenchmarkDecide(b *testing.B) {
	f := newFixture(policy.MPC)
	random := rand.New(rand.NewPCG(1, 1))
	sessions := make([]Session, 100_000)
	reports := make([]player.Report, 100_000)
	for index := range reports {
		path := topology.PopID(random.IntN(2))
		rateKbps := uint32(15_000 * math.Exp(0.7*random.NormFloat64()))
		reports[index] = buildPlaying(path, rateKbps)
		if random.IntN(4) == 0 {
			reports[index] = buildDownloading(path, uint16(random.IntN(600)), rateKbps)
		}
	}
	b.ReportAllocs()
	for index := 0; b.Loop(); index++ {
		if index%5000 == 0 {
			f.advance(100)
		}
		reports[index%len(sessions)].ThroughputKbps ^= 1
		f.handle(&sessions[index%len(sessions)], reports[index%len(sessions)])
	}
}
