package popagent

import (
	"errors"
	"math/rand/v2"
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/role"
)

// handoverFixture is the primary of a PoP, and the standby that holds its state while it restarts.
type handoverFixture struct {
	*fixture
	peer       *Agent
	peerOutbox *roletest.Outbox
	startCount uint64
}

func newHandoverFixture(t *testing.T) *handoverFixture {
	f := &handoverFixture{fixture: newFixture(t)}
	f.peer, f.peerOutbox = f.startAgent("agent-2")
	f.agent, f.outbox = f.startAgent("agent-1")
	f.afterTick = func() {
		f.peer.Tick(f.now)
		f.exchangeMessages()
	}
	return f
}

func (f *handoverFixture) startAgent(self topology.NodeID) (*Agent, *roletest.Outbox) {
	f.startCount++
	env, outbox := roletest.NewEnvironment(self, f.startCount)
	env.Settings = newStandbySettings()
	env.StartedAt = f.now
	return New(env), outbox
}

// exchangeMessages delivers messages between the two agents until none is left, and returns those that the peer got.
func (f *handoverFixture) exchangeMessages() (delivered []proto.Message) {
	for {
		sent, replies := roletest.Take[proto.Message](f.outbox), roletest.Take[proto.Message](f.peerOutbox)
		if len(sent)+len(replies) == 0 {
			return delivered
		}
		for _, next := range sent {
			f.peer.Receive(f.now, "agent-1", next.Payload)
			delivered = append(delivered, next.Payload)
		}
		for _, reply := range replies {
			f.agent.Receive(f.now, "agent-2", reply.Payload)
		}
	}
}

func (f *handoverFixture) stopAgent() (mirrors []proto.Message) {
	for range 2 {
		f.now++
		f.agent.HandOver(f.now)
		mirrors = append(mirrors, f.exchangeMessages()...)
	}
	if !f.agent.HandOver(f.now) {
		f.t.Fatal("the agent still waits after its release was stored")
	}
	return mirrors
}

// awaitRelease runs both agents for most of the present second. The next call of reportFor or offerFor continues from its end.
func (f *handoverFixture) awaitRelease() {
	startedAt := f.now - f.now%clock.Second
	for f.now = startedAt + role.TickInterval; f.now < startedAt+clock.Second; f.now += role.TickInterval {
		f.tick()
	}
	f.now = startedAt
}

func (f *handoverFixture) startSuccessor() {
	f.agent, f.outbox = f.startAgent("agent-1")
	f.awaitRelease()
}

func TestSuccessorGrantsAtOnceWhatItsPredecessorLeft(t *testing.T) {
	for _, reportsBeforeRelease := range []bool{false, true} {
		f := newHandoverFixture(t)
		f.reportFor(20, 100)
		heldCount := f.deliver(buildRequests(1, f.now, 0, 0, 10)).Grants[0].UsedLimit
		f.stopAgent()
		f.agent, f.outbox = f.startAgent("agent-1")
		if reportsBeforeRelease {
			f.reportFor(1, 100)
		}
		f.awaitRelease()
		f.reportFor(1, 100)
		if granted := f.requestAll(2); granted != 100-heldCount || !f.agent.pops[roletest.AlphaPop].tokens.adverts.isContinuous(f.now) {
			t.Errorf("report before the release: %t; %d tokens granted beside %d held, expected a total of 100", reportsBeforeRelease, granted, heldCount)
		}
	}
}

func TestSuccessorUsesNoOfferThatItDidNotAcknowledge(t *testing.T) {
	f := newHandoverFixture(t)
	f.offerFor(30, 100, 0)
	expiresAt := f.now + testLifetime
	f.stopAgent()
	f.agent, f.outbox = f.startAgent("agent-1")
	f.now += 2 * clock.Second
	ack, err := f.agent.HandlePopReport(f.now, telemetry.PopReport{At: f.now, ValidFor: testLifetime, Headroom: 100})
	if err != nil || ack.EffectiveAt != 0 {
		t.Fatalf("the answer before the release is %+v and error %v, expected no acknowledgement and no error", ack, err)
	}
	f.awaitRelease()
	if !f.agent.AdmitArrival(f.now, roletest.AlphaPop, 1, 365, false) {
		t.Error("the successor refused an arrival within its predecessor's offer")
	}
	if f.agent.AdmitArrival(expiresAt-landingDelay+1, roletest.AlphaPop, 2, 365, false) {
		t.Error("the successor admitted an arrival that can land after the last acknowledged offer expires")
	}
}

func TestStoppedAgentAdmitsNobodyAndTakesNoReport(t *testing.T) {
	f := newHandoverFixture(t)
	f.reportFor(20, 100)
	f.stopAgent()
	f.now += clock.Second
	_, err := f.agent.HandlePopReport(f.now, telemetry.PopReport{At: f.now})
	if f.deliver(buildRequests(1, f.now, 0, 0, 10)) != nil || f.agent.AdmitArrival(f.now, roletest.AlphaPop, 1, 365, false) || !errors.Is(err, telemetry.ErrAgentUnavailable) {
		t.Errorf("the stopped agent admitted a viewer, or answered a report with %v", err)
	}
}

func TestReleaseIsInheritedOnlyOnce(t *testing.T) {
	for name, disturb := range map[string]func(f *handoverFixture){
		"same peer":      func(*handoverFixture) {},
		"restarted peer": func(f *handoverFixture) { f.peer, f.peerOutbox = f.startAgent("agent-2") },
	} {
		t.Run(name, func(t *testing.T) {
			f := newHandoverFixture(t)
			f.reportFor(20, 100)
			mirrors := f.stopAgent()
			f.startSuccessor()
			if granted := f.requestAll(1); granted != 100 {
				t.Fatalf("the first successor granted %d tokens, expected 100", granted)
			}
			disturb(f)
			for _, duplicate := range mirrors {
				f.peer.Receive(f.now, "agent-1", duplicate)
			}
			f.startSuccessor()
			f.reportFor(1, 100)
			f.requireAdmissionBlock()
		})
	}
}

func TestMissedReportIsAGapForASuccessor(t *testing.T) {
	f := newHandoverFixture(t)
	f.reportFor(20, 100)
	f.stopAgent()
	f.now += clock.Second
	f.startSuccessor()
	f.reportFor(1, 100)
	f.requireAdmissionBlock()
}

func TestFinalRequestOfAnEdgeReturnsItsUnusedTokens(t *testing.T) {
	f := newFixture(t)
	f.reportFor(20, 100)
	f.requestAll(1)
	f.now += 100
	final := buildRequests(1, f.now, f.now, 30, 0)
	final.IsFinal = true
	f.deliver(final)
	if granted := f.requestAll(2); granted != 70 {
		t.Errorf("%d tokens granted after an edge left with 30 of 100 used, expected 70", granted)
	}
}

func TestAgentStopsWithoutItsPeer(t *testing.T) {
	f := newHandoverFixture(t)
	f.reportFor(20, 100)
	if f.agent.HandOver(f.now) || !f.agent.HandOver(f.now+releaseTimeout) {
		t.Error("expected the agent to wait for a receipt until releaseTimeout")
	}
}

func TestGreedyEdgesStayWithinEveryWindowAcrossHandovers(t *testing.T) {
	requireGreedyEdgesWithinHeadroom(t, 0.4, func(random *rand.Rand) *fixture {
		f := newHandoverFixture(t)
		runPeer := f.afterTick
		f.afterTick = func() {
			runPeer()
			if random.IntN(100) == 0 {
				f.agent.HandOver(f.now + 1)
				f.exchangeMessages()
				f.agent, f.outbox = f.startAgent("agent-1")
			}
		}
		return f.fixture
	})
}

// The first successor misses the release. It gets the reports, but its answers are lost, so the PoP sends them again to
// a second successor, which restores it. Both keep running.
func TestTwoSuccessorsWithTheSameBacklogStayWithinTheHeadroom(t *testing.T) {
	for backlogSeconds := range 16 {
		f := newHandoverFixture(t)
		f.reportFor(20, 100)
		f.stopAgent()
		f.agent, f.outbox = f.startAgent("agent-1")
		first := f.agent
		firstOutbox := f.outbox
		f.reportFor(backlogSeconds+1, 100)
		f.startSuccessor()
		f.resendBacklog(backlogSeconds, 100)
		grantedCount := f.requestAll(1)
		f.agent = first
		f.outbox = firstOutbox
		for range 50 {
			f.now += 100
			grantedCount += f.requestAll(uint64(f.now))
		}
		if grantedCount > 100 {
			t.Errorf("%d tokens granted after a backlog of %d s, expected at most 100", grantedCount, backlogSeconds)
		}
	}
}

func TestSuccessorGrantsFromNoUnacknowledgedOffer(t *testing.T) {
	f := newHandoverFixture(t)
	f.offerFor(30, 100, 0)
	expiresAt := f.now + testLifetime
	f.stopAgent()
	f.now += 5 * clock.Second
	f.agent, f.outbox = f.startAgent("agent-1")
	if f.offerFor(1, 100, 0) != 0 {
		t.Fatal("an offer was acknowledged before the release arrived")
	}
	f.awaitRelease()
	if f.requestAll(1) == 0 {
		t.Error("the successor granted nothing from its predecessor's offer")
	}
	f.now = expiresAt
	if granted := f.requestAll(1); granted != 0 {
		t.Errorf("%d tokens were granted after the last acknowledged offer expired", granted)
	}
}
