package popagent

import (
	"testing"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestAgentWithOldSettingsKeepsToTheHeadroomThatAnEdgeDeclares(t *testing.T) {
	for name, test := range map[string]struct {
		isDeclared              bool
		headroom, expectedCount int64
	}{"cut": {true, 20, 10}, "raise": {true, 600, 150}, "PoP that now reports": {false, 0, 0}} {
		f := newFixture(t)
		deployment := roletest.NewDeployment()
		deployment.Pops[roletest.AlphaPop].CapacityKbps = 1e7
		deployment.Pops[roletest.AlphaPop].Headroom = 300
		f.agent.Reconfigure(f.now, settings.NewInitial(deployment))
		var grantedCount int64
		for range 40 {
			f.now += clock.Second
			requests := buildRequests(1, f.now, f.now-clock.Second, 0, 1e6)
			requests.SettingsVersion = 1
			request := requests.Requests[0]
			request.IsDeclared, request.DeclaredHeadroom = test.isDeclared, test.headroom
			request.LeaseHolder, request.LeaseStartMs = 1, int64(roletest.Start)
			for _, grant := range f.deliver(requests).Grants {
				grantedCount = grant.UsedLimit
			}
		}
		if grantedCount != test.expectedCount {
			t.Errorf("%s: one of two edges got %d tokens, expected %d", name, grantedCount, test.expectedCount)
		}
	}
}

func TestRetryOfAnOfferGetsTheSameAnswerAfterAHandoverOrNoTokensFollowIt(t *testing.T) {
	for _, isRetryBeforeRelease := range []bool{false, true} {
		f := newHandoverFixture(t)
		f.offerFor(30, 2, 0)
		answers := map[telemetry.PopReport]telemetry.AdvertAck{}
		sendOffer := func(offer telemetry.PopReport) telemetry.AdvertAck {
			f.sendPeerHeartbeat()
			answer, err := f.agent.HandlePopReport(f.now, offer)
			require.NoError(t, err)
			return answer
		}
		for range 4 {
			f.now += clock.Second
			offer := telemetry.PopReport{At: f.now, ValidFor: testLifetime, Headroom: 200}
			answers[offer] = sendOffer(offer)
			f.tick()
		}
		f.stopAgent()
		f.agent, f.outbox = f.startAgent("agent-1")
		if isRetryBeforeRelease {
			for offer := range answers {
				sendOffer(offer)
			}
		}
		f.awaitRelease()
		if isRetryBeforeRelease {
			if grantedCount := f.requestAll(1); grantedCount != 0 {
				t.Errorf("%d tokens granted from offers that the PoP knows to be unacknowledged", grantedCount)
			}
			continue
		}
		for offer, expected := range answers {
			if answer := sendOffer(offer); answer != expected || answer.EffectiveAt == 0 {
				t.Errorf("the retry of the offer at %d got %+v, expected the acknowledgement %+v", offer.At, answer, expected)
			}
		}
	}
}

func TestPopThatIsDeclaredAgainNeedsATakeover(t *testing.T) {
	f := newFixture(t)
	f.reportFor(30, 100)
	deployment := roletest.NewDeployment()
	deployment.Pops[roletest.AlphaPop].CapacityKbps = 1e7
	deployment.Pops[roletest.AlphaPop].Headroom = 100
	f.agent.Reconfigure(f.now, settings.NewInitial(deployment))
	for second := 1; second <= 20; second++ {
		f.now += clock.Second
		requests := buildRequests(1, f.now, f.now-clock.Second, 0, 1e6)
		requests.Requests[0].LeaseHolder, requests.Requests[0].LeaseStartMs = 1, int64(roletest.Start)
		if count := f.deliver(requests).Grants[0].UsedLimit; second <= 10 && count != 0 || second == 20 && count != 50 {
			t.Errorf("%d tokens granted %d s after the change, expected none for 10 s, and then 50", count, second)
		}
	}
}

func TestStandbyThatBecomesThePrimaryWaitsUntilTheOtherAgentKnows(t *testing.T) {
	f := newHandoverFixture(t)
	f.agent, f.outbox = f.startAgent("agent-2")
	f.agent.Reconfigure(f.now, newSwappedSettings(t))
	f.reportFor(30, 100)
	if f.agent.AdmitArrival(f.now, roletest.AlphaPop, 1, 365, false) {
		t.Error("admitted a viewer from a report that the former primary may take for its own")
	}
	f.agent.Receive(f.now, "agent-1", &message.AgentHeartbeat{SettingsVersion: 2})
	f.reportFor(1, 100)
	f.requireAdmissionBlock()
}

// newSwappedSettings returns the version after newStandbySettings, in which the agents of alpha-1 have exchanged their roles.
func newSwappedSettings(t *testing.T) *settings.Settings {
	draft, err := settings.NewDraft(newStandbySettings(), roletest.Start, "test", "exchange")
	require.NoError(t, err)
	nodes := draft.Deployment.Nodes
	nodes[6].Pops, nodes[6].StandbyPops = []string{"cobalt-1"}, []string{"alpha-1"}
	nodes[7].Pops, nodes[7].StandbyPops = []string{"alpha-1", "bravo-1"}, nil
	_, swapped, err := draft.Build()
	require.NoError(t, err)
	return swapped
}

func TestNewPrimaryThatRestartsStillWaitsUntilTheOtherAgentKnows(t *testing.T) {
	draft, err := settings.NewDraft(newSwappedSettings(t), roletest.Start, "test", "a later change")
	require.NoError(t, err)
	draft.Deployment.Budget.CapDollars *= 2
	f := newFixture(t)
	env, _ := roletest.NewEnvironment("agent-2", 2)
	_, env.Settings, err = draft.Build()
	require.NoError(t, err)
	isAdmittingAfterStart := func() bool {
		env.StartedAt = f.now
		f.agent = New(env)
		f.reportFor(30, 100)
		return f.agent.AdmitArrival(f.now, roletest.AlphaPop, 1, 365, false)
	}
	if isAdmittingAfterStart() {
		t.Error("admitted a viewer from a report that the former primary may take for its own")
	}
	f.agent.Receive(f.now, "agent-1", &message.AgentHeartbeat{SettingsVersion: 2})
	f.agent.Tick(f.now)
	if !isAdmittingAfterStart() {
		t.Error("admitted no viewer after a restart, although the former primary had confirmed the exchange")
	}
}

func TestNewPrimaryWithOnlyItsDeploymentFileWaitsUntilTheOtherAgentKnows(t *testing.T) {
	f := newFixture(t)
	env, _ := roletest.NewEnvironment("agent-2", 2)
	env.Settings = settings.NewInitial(newSwappedSettings(t).Topology.Deployment)
	f.agent = New(env)
	if f.isAdmittingBeside("agent-1", nil) || f.isAdmittingBeside("agent-1", newStandbySettings()) {
		t.Error("admitted a viewer from a report that the former primary may take for its own")
	}
	if !f.isAdmittingBeside("agent-1", newSwappedSettings(t)) {
		t.Error("admitted no viewer, although the other agent is the standby")
	}
}

func TestAgentOnAnOldDiskNeedsTheLedgersOrItsPeerToConfirmItsRole(t *testing.T) {
	for name, test := range map[string]struct {
		// peerSettings is nil if the peer is unreachable.
		peerSettings            *settings.Settings
		isConfirmed, isExpected bool
	}{
		"cut off":                     {},
		"beside the new primary":      {peerSettings: newSwappedSettings(t)},
		"beside its standby":          {peerSettings: newStandbySettings(), isExpected: true},
		"with the ledgers' agreement": {isConfirmed: true, isExpected: true},
	} {
		f := newFixture(t)
		env, _ := roletest.NewEnvironment("agent-1", 2)
		env.Settings = newStandbySettings()
		env.AreSettingsConfirmed = func() bool { return test.isConfirmed }
		f.agent = New(env)
		if actual := f.isAdmittingBeside("agent-2", test.peerSettings); actual != test.isExpected {
			t.Errorf("%s: isAdmitted is %t, expected %t", name, actual, test.isExpected)
		}
	}
}

// isAdmittingBeside reports whether the agent admits a viewer after a heartbeat of peer, which has peerSettings, and 30 reports
// for the primary. There is no heartbeat if peerSettings is nil.
func (f *fixture) isAdmittingBeside(peer topology.NodeID, peerSettings *settings.Settings) bool {
	if peerSettings != nil {
		peerEnv, peerOutbox := roletest.NewEnvironment(peer, 1)
		peerEnv.Settings = peerSettings
		New(peerEnv).Tick(f.now)
		f.agent.Receive(f.now, peer, roletest.Take[*message.AgentHeartbeat](peerOutbox)[0].Payload)
	}
	for range 30 {
		f.now += clock.Second
		// The only error is that no edge reaches the agent, which still records the report.
		_, _ = f.agent.HandlePopReport(f.now, telemetry.PopReport{Pop: roletest.AlphaPop, At: f.now, CapacityKbps: 1e6, Headroom: 100})
	}
	return f.agent.AdmitArrival(f.now, roletest.AlphaPop, 1, 365, false)
}

// The disk of agent-1 is from before alpha-1 had a second pop-agent, which has since become its primary.
func TestAgentOnADiskWithoutItsPeerGrantsNothingBesideIt(t *testing.T) {
	f := newFixture(t)
	env, _ := roletest.NewEnvironment("agent-1", 2)
	env.Settings.Version = 1
	env.AreSettingsConfirmed = func() bool { return false }
	f.agent = New(env)
	if f.isAdmittingBeside("agent-2", nil) {
		t.Error("the former primary admitted a viewer from a report for the new one")
	}
}
