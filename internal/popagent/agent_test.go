package popagent

import (
	"math/rand/v2"
	"testing"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

type fixture struct {
	t      *testing.T
	now    clock.Millis
	agent  *Agent
	outbox *roletest.Outbox
	// useStandby is set in each report.
	useStandby bool
	// afterTick, which may be nil, follows each call of tick.
	afterTick func()
}

func newFixture(t *testing.T) *fixture {
	env, outbox := roletest.NewEnvironment("agent-1", 1)
	return &fixture{t: t, now: roletest.Start, agent: New(env), outbox: outbox}
}

// sendPeerHeartbeat says that no edge reaches the peer either, so that the agent has no reason to fail over.
func (f *fixture) sendPeerHeartbeat() {
	if id := f.agent.findPeerID(roletest.AlphaPop); id != "" {
		f.agent.Receive(f.now, id, &message.AgentHeartbeat{})
	}
}

func (f *fixture) report(headroom int64) {
	f.t.Helper()
	f.sendPeerHeartbeat()
	report := telemetry.PopReport{Pop: roletest.AlphaPop, At: f.now, CapacityKbps: 1e6, Headroom: headroom, UseStandby: f.useStandby}
	if _, err := f.agent.HandlePopReport(f.now, report); err != nil {
		f.t.Fatal(err)
	}
}

// reportFor advances time by seconds, with one report at the end of each.
func (f *fixture) reportFor(seconds int, headroom int64) {
	for range seconds {
		f.now += clock.Second
		f.report(headroom)
		f.tick()
	}
}

func (f *fixture) tick() {
	f.agent.Tick(f.now)
	if f.afterTick != nil {
		f.afterTick()
	}
}

// deliver returns the reply to requests, or nil.
func (f *fixture) deliver(requests *message.TokenRequests) *message.TokenGrants {
	f.agent.Receive(f.now, "edge-1", requests)
	for _, sent := range roletest.Take[*message.TokenGrants](f.outbox) {
		return sent.Payload
	}
	return nil
}

func buildRequests(edge uint64, sentAt, acceptedAt clock.Millis, usedCount, demandCount int64) *message.TokenRequests {
	return &message.TokenRequests{
		EdgeIncarnation: edge, SentAtMs: int64(sentAt), AcceptedRequestMs: int64(acceptedAt),
		Requests: []*message.TokenRequest{{Pop: uint32(roletest.AlphaPop), UsedCount: usedCount, DemandCount: demandCount}},
	}
}

// requestAll returns the tokens that a new edge with unlimited demand gets.
func (f *fixture) requestAll(edge uint64) int64 {
	return f.deliver(buildRequests(edge, f.now, 0, 0, 1e6)).Grants[0].UsedLimit
}

func TestHazard17DuplicatedReturnGrantsNothingTwice(t *testing.T) {
	f := newFixture(t)
	f.reportFor(20, 100)
	firstAt := f.now
	if granted := f.requestAll(1); granted != 100 {
		t.Fatalf("first edge got %d tokens, expected 100", granted)
	}
	f.now += 100
	f.deliver(buildRequests(1, f.now, firstAt, 60, 0))
	f.now += 100
	returned := buildRequests(1, f.now, f.now-100, 60, 0)
	held := f.deliver(returned).Grants[0].UsedLimit - 60
	if f.deliver(returned) != nil {
		t.Error("a duplicated request was answered")
	}
	if granted := f.requestAll(2); granted == 0 || 60+held+granted > 100 {
		t.Errorf("60 used, %d held and %d granted of a headroom of 100", held, granted)
	}
}

func TestHazard17AgentThatMissedReportsAssumesAllWasGranted(t *testing.T) {
	f := newFixture(t)
	f.reportFor(20, 100)
	f.now += 20 * clock.Second
	if granted := f.requestAll(1); granted != 0 {
		t.Errorf("an agent that woke with old reports granted %d tokens", granted)
	}
	f.reportFor(1, 100)
	f.requireAdmissionBlock()
}

// resendBacklog delivers one report for each of the last seconds, as a client does whose requests got no answer.
func (f *fixture) resendBacklog(seconds int, headroom int64) {
	f.t.Helper()
	for at := f.now - clock.Millis(seconds)*clock.Second; at <= f.now; at += clock.Second {
		if _, err := f.agent.HandlePopReport(f.now, telemetry.PopReport{Pop: roletest.AlphaPop, At: at, Headroom: headroom}); err != nil {
			f.t.Fatal(err)
		}
	}
}

// requireAdmissionBlock expects no token for 15 s, and all of them 2 s later.
func (f *fixture) requireAdmissionBlock() {
	f.t.Helper()
	for second := range 15 {
		f.reportFor(1, 100)
		if granted := f.requestAll(uint64(f.now)); granted != 0 {
			f.t.Fatalf("%d tokens granted after %d s, within windows that another agent may have filled", granted, second+1)
		}
	}
	f.reportFor(2, 100)
	if granted := f.requestAll(uint64(f.now)); granted != 100 {
		f.t.Errorf("%d tokens granted after the windows passed, expected 100", granted)
	}
}

func TestResentBacklogDoesNotShortenTheBlockAfterAStart(t *testing.T) {
	f := newFixture(t)
	f.resendBacklog(8, 100)
	f.requireAdmissionBlock()
}

func TestUnbrokenBacklogThatAReplacementCouldHaveUsedIsAGap(t *testing.T) {
	f := newFixture(t)
	f.reportFor(20, 100)
	f.now += 17 * clock.Second
	f.resendBacklog(16, 100)
	f.requireAdmissionBlock()
}

// resumeAfterPause advances time by a minute, and delivers a report that follows the one at previousAt.
func (f *fixture) resumeAfterPause(previousAt clock.Millis) {
	f.t.Helper()
	f.now += clock.Minute
	if _, err := f.agent.HandlePopReport(f.now, telemetry.PopReport{Pop: roletest.AlphaPop, At: f.now, PreviousAt: previousAt, Headroom: 100}); err != nil {
		f.t.Fatal(err)
	}
}

func TestLastHeadroomStandsWhileAPopMakesNoReports(t *testing.T) {
	f := newFixture(t)
	f.reportFor(30, 40)
	f.resumeAfterPause(f.now)
	if granted := f.requestAll(1); granted != 40 {
		t.Errorf("%d tokens granted after the pause, expected the 40 of the last report before it", granted)
	}
}

func TestPauseAfterALostReportIsAGap(t *testing.T) {
	f := newFixture(t)
	f.reportFor(30, 100)
	f.resumeAfterPause(f.now + clock.Second)
	f.requireAdmissionBlock()
}

func TestPauseDoesNotEndTheBlockAfterAStart(t *testing.T) {
	f := newFixture(t)
	f.reportFor(2, 100)
	f.resumeAfterPause(f.now)
	f.requireAdmissionBlock()
}

func TestHazard18ZeroAdvertCoversItsWholeWindow(t *testing.T) {
	f := newFixture(t)
	f.reportFor(20, 100)
	f.reportFor(1, 0)
	f.reportFor(2, 100)
	for second := 3; second <= 15; second++ {
		f.reportFor(1, 100)
		if granted := f.requestAll(uint64(second)); granted != 0 {
			t.Fatalf("%d tokens granted %d s after an advert of 0", granted, second)
		}
	}
}

func TestUnreachableEdgeKeepsItsTokensUntilTheyLeaveEveryWindow(t *testing.T) {
	f := newFixture(t)
	f.reportFor(20, 100)
	f.requestAll(1)
	f.reportFor(12, 100)
	if granted := f.requestAll(2); granted != 0 {
		t.Errorf("%d tokens of an unreachable edge were granted again", granted)
	}
	f.reportFor(3, 100)
	if granted := f.requestAll(3); granted != 100 {
		t.Errorf("%d tokens came back, expected 100", granted)
	}
}

func newStandbySettings() *settings.Settings {
	deployment := roletest.NewDeployment()
	deployment.Nodes[len(deployment.Nodes)-1].StandbyPops = []string{"alpha-1"}
	first := settings.NewInitial(deployment)
	first.Version = 1
	return first
}

func newStandbyFixture(t *testing.T) *fixture {
	env, outbox := roletest.NewEnvironment("agent-2", 1)
	env.Settings = newStandbySettings()
	return &fixture{t: t, now: roletest.Start, agent: New(env), outbox: outbox}
}

func TestStandbyForwardsTheMeterAndAdmitsNobody(t *testing.T) {
	f := newStandbyFixture(t)
	f.reportFor(20, 100)
	if grants := f.deliver(buildRequests(1, f.now, 0, 0, 1e6)).Grants; len(grants) > 0 || f.agent.AdmitArrival(f.now, roletest.AlphaPop, 1, 365, true) {
		t.Errorf("the standby admitted a viewer at the gate, or granted %v", grants)
	}
	f.now += clock.Second
	if _, err := f.agent.HandlePopReport(f.now, telemetry.PopReport{At: f.now, MeteredAt: f.now, CumulativeBytes: 7}); err != nil {
		t.Fatal(err)
	}
	f.agent.Tick(f.now)
	sent := roletest.Take[*message.MeterReadings](f.outbox)
	if len(sent) == 0 || len(sent[len(sent)-1].Payload.Readings) != 1 || sent[len(sent)-1].Payload.Readings[0].CumulativeBytes != 7 {
		t.Errorf("the standby sent %v, expected a reading of 7 bytes", sent)
	}
}

func TestEachChangeOfAgentAssumesThatTheOtherGrantedEverything(t *testing.T) {
	f := newStandbyFixture(t)
	f.reportFor(20, 100)
	for range 2 {
		f.useStandby = true
		f.reportFor(1, 100)
		f.requireAdmissionBlock()
		// The stream of reports for this agent has no gap in time.
		f.useStandby = false
		f.now += 100
		f.report(100)
		f.now -= 100
	}
}

func TestInvalidReportsAreRefused(t *testing.T) {
	f := newFixture(t)
	for name, report := range map[string]telemetry.PopReport{
		"other agent's PoP": {Pop: roletest.BravoPop, At: f.now},
		"unknown PoP":       {Pop: 900, At: f.now},
		"no standby":        {At: f.now, UseStandby: true},
		"negative headroom": {At: f.now, Headroom: -1},
		"future time":       {At: f.now + clock.Second},
	} {
		if _, err := f.agent.HandlePopReport(f.now, report); err == nil {
			t.Errorf("%s: report accepted", name)
		}
	}
}

// greedyEdge spends its tokens in bursts, on a skewed clock.
type greedyEdge struct {
	skew, acceptedAt, validUntil clock.Millis
	usedCount, usedLimit         int64
}

// runGreedyEdges returns each second's advert and the arrivals by time, with lost, duplicated and delayed messages.
func runGreedyEdges(f *fixture, random *rand.Rand, duration clock.Millis) (headrooms []int64, arrivals map[clock.Millis]int64) {
	const step = 50
	edges := []*greedyEdge{{skew: -clock.MaxSkew}, {}, {skew: clock.MaxSkew}}
	deliveries := map[clock.Millis][]func(){}
	arrivals = map[clock.Millis]int64{}
	transmit := func(deliver func()) {
		for range []int{0, 1, 1, 1, 2}[random.IntN(5)] {
			at := f.now + step*clock.Millis(1+random.IntN(1+random.IntN(12)))
			deliveries[at] = append(deliveries[at], deliver)
		}
	}
	for headroom := int64(100); f.now < roletest.Start+duration; f.now += step {
		if f.now%clock.Second == 0 {
			if random.IntN(15) == 0 {
				headroom = random.Int64N(200)
			}
			f.report(headroom)
			headrooms = append(headrooms, headroom)
		}
		f.tick()
		for _, deliver := range deliveries[f.now] {
			deliver()
		}
		for index, edge := range edges {
			if f.now+edge.skew <= edge.validUntil && edge.usedLimit > edge.usedCount && random.IntN(8) == 0 {
				arrivals[f.now+player.ReplyTimeout*clock.Millis(random.IntN(2))] += edge.usedLimit - edge.usedCount
				edge.usedCount = edge.usedLimit
			}
			if random.IntN(5) != 0 {
				continue
			}
			requests := buildRequests(uint64(index+1), f.now+edge.skew, edge.acceptedAt, edge.usedCount, random.Int64N(300))
			transmit(func() {
				reply := f.deliver(requests)
				transmit(func() {
					if len(reply.GetGrants()) > 0 && clock.Millis(reply.RequestMs) > edge.acceptedAt {
						edge.acceptedAt = clock.Millis(reply.RequestMs)
						edge.usedLimit = reply.Grants[0].UsedLimit
						edge.validUntil = clock.Millis(reply.Grants[0].ValidUntilMs)
					}
				})
			})
		}
	}
	return headrooms, arrivals
}

func TestGreedyEdgesStayWithinEveryWindowAndUseMostHeadroom(t *testing.T) {
	requireGreedyEdgesWithinHeadroom(t, 0.5, func(*rand.Rand) *fixture { return newFixture(t) })
}

func requireGreedyEdgesWithinHeadroom(t *testing.T, minUsedShare float64, createFixture func(*rand.Rand) *fixture) {
	const duration = 2 * clock.Minute
	var totalArrivals, totalHeadroom int64
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		headrooms, arrivals := runGreedyEdges(createFixture(random), random, duration)
		for start := advertNotice; start < duration; start += 50 {
			var count int64
			for at, arrivalCount := range arrivals {
				if offset := at - roletest.Start - start; offset >= 0 && offset < admissionWindow {
					count += arrivalCount
				}
			}
			headroom := headrooms[(start-advertNotice)/clock.Second]
			if count > headroom {
				t.Fatalf("seed %d: %d arrivals in the window at %d ms, with a headroom of %d", seed, count, start, headroom)
			}
			totalArrivals += count
			totalHeadroom += headroom
		}
	}
	if float64(totalArrivals) < minUsedShare*float64(totalHeadroom) {
		t.Errorf("edges used %d of %d advertised admissions, expected a share of at least %v", totalArrivals, totalHeadroom, minUsedShare)
	}
	t.Logf("edges used %.2f of the advertised headroom", float64(totalArrivals)/float64(totalHeadroom))
}
