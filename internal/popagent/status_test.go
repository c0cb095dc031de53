package popagent

import (
	"testing"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

func (f *fixture) isReady() bool {
	var result message.NodeStatus
	f.agent.FillStatus(f.now, &result)
	return result.UnreadyReason == ""
}

func TestStartedAgentOfADeclaredPopStaysReadyOnceItIs(t *testing.T) {
	deployment := roletest.NewDeployment()
	for index := range deployment.Pops {
		deployment.Pops[index].CapacityKbps, deployment.Pops[index].Headroom = 1e7, 100
	}
	env, outbox := roletest.NewEnvironment("agent-1", 1)
	env.Settings = settings.NewInitial(deployment)
	f := &fixture{t: t, now: roletest.Start, agent: New(env), outbox: outbox}
	wasReady := f.isReady()
	for range 30 {
		f.now += clock.Second
		requests := buildRequests(1, f.now, f.now-clock.Second, 0, 1)
		requests.Requests[0].LeaseHolder, requests.Requests[0].LeaseStartMs = 1, int64(roletest.Start+clock.Second)
		f.deliver(requests)
		f.agent.Tick(f.now)
		if wasReady && !f.isReady() {
			t.Fatalf("the agent was ready, and is not %d ms after its start", f.now-roletest.Start)
		}
		wasReady = f.isReady()
	}
	if !wasReady {
		t.Error("the agent is not ready after 30 s")
	}
}

func TestStandbyWarmsUpOnlyUntilAReportAddressesThePrimary(t *testing.T) {
	f := newStandbyFixture(t)
	if !f.agent.isWarmingUp(f.now, roletest.AlphaPop) {
		t.Error("the standby does not wait for the first report, which may address it")
	}
	if f.reportFor(1, 100); f.agent.isWarmingUp(f.now, roletest.AlphaPop) {
		t.Error("the standby still waits after a report for the primary")
	}
}
