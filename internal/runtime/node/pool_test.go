package node_test

import (
	"slices"
	"strings"
	"testing"

	"kiwara.example/steer/internal/admin/status"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

func startPoolTrial(t *testing.T, scenarioText string) *trial {
	return startTrial(t, scenarioText, engine.Options{EditDeployment: engine.ConvertEdgesToPools})
}

func isJoin(sent player.Report, received player.Directive) bool {
	return sent.Path == topology.NoPop && received.MoveTo != topology.NoPop
}

func (tr *trial) replaceMembers() {
	cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleEdge), (*cluster.Process).Kill)()
}

func TestNewMembersObeyAFreezeWithoutTheLedger(t *testing.T) {
	t.Parallel()
	tr := startPoolTrial(t, smallWorld+"budget: {cap_ratio: 3}\nevents: [{at: 30s, type: pop_capacity, pops: alpha-r01-1, factor: 0.3}]")
	restartLedgers := cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleLedger), (*cluster.Process).Kill)
	agents := tr.Cluster.ListProcesses(config.RolePopAgent)
	tr.call(agents[0], func(now clock.Millis, n *node.Node) error { return storeFreeze(n, newFreezeOrder(now, true, "test")) })
	tr.runFor(deliveryDuration)
	if confirmed, unconfirmed := agents[0].GetNode().ListFreezeReceipts(); len(confirmed) == 0 || len(unconfirmed) > 0 {
		t.Errorf("the members %v have confirmed and %v have not, expected all", confirmed, unconfirmed)
	}
	tr.OnReply = append(tr.OnReply, func(exchange *engine.Exchange) {
		if n := exchange.Process.GetNode(); n != nil && n.HasCurrentOrders() && n.GetFreeze() == nil {
			t.Fatalf("%s serves without the freeze", exchange.Process)
		}
	})
	isSteering := func(sent player.Report, received player.Directive) bool {
		return isMove(sent, received) || sent.Held.Kbps != 0 && received.Ceiling.Kbps > sent.Held.Kbps
	}
	cluster.InjectEach(agents, (*cluster.Process).CutPower)()
	tr.replaceMembers()
	tr.requireShare("moves and raises without the ledger", 20*clock.Second, 0, 0, isSteering)
	restartLedgers()
	tr.replaceMembers()
	tr.requireShare("moves and raises", 20*clock.Second, 0, 0, isSteering)
	tr.requireShare("joins", 10*clock.Second, 0.001, 1, isJoin)
	tr.call(tr.Cluster.ListProcesses(config.RoleLedger)[0], func(now clock.Millis, n *node.Node) error { return storeFreeze(n, newFreezeOrder(now, false, "test")) })
	tr.requireShare("moves after the freeze", 20*clock.Second, 0.002, 1, isMove)
	tr.finish()
}

func TestNewMemberServesOnlyWithTheOverrides(t *testing.T) {
	t.Parallel()
	tr := startPoolTrial(t, smallWorld)
	tr.addOverride(newDrain("alpha-*"), clock.Hour)
	version := tr.Cluster.FindLeader(config.RoleLedger, 0).GetNode().Settings().Version
	cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleLedger), (*cluster.Process).Kill)
	members := tr.Cluster.ListProcesses(config.RoleEdge)
	heal := tr.Cluster.Partition(members, tr.Cluster.ListProcesses(config.RolePopAgent, config.RoleController))
	tr.replaceMembers()
	tr.runFor(5 * clock.Second)
	for _, member := range members {
		if n := member.GetNode(); n.HasCurrentOrders() || !strings.Contains(n.GetStatus().UnreadyReason, "has not learned") {
			t.Errorf("%s serves, or is unready because %q, although it has reached only the aggregators", member, n.GetStatus().UnreadyReason)
		}
	}
	heal()
	for range 60 {
		tr.runFor(100)
		for _, member := range members {
			if n := member.GetNode(); n.HasCurrentOrders() && n.Settings().Version != version {
				t.Fatalf("%s serves with settings version %d, expected %d", member, n.Settings().Version, version)
			}
		}
	}
	if index := slices.IndexFunc(members, func(member *cluster.Process) bool { return !member.GetNode().HasCurrentOrders() }); index >= 0 {
		t.Errorf("%s does not serve, although it reaches the pop-agents", members[index])
	}
	tr.finish()
}

func TestStatusListsTheMembersUntilTheyExpire(t *testing.T) {
	t.Parallel()
	tr := startPoolTrial(t, smallWorld)
	pool := tr.Cluster.FindProcess("edge-1")
	requireCounts := func(description string, expectedLiveCount, expectedSilentCount int) {
		t.Helper()
		counts := map[bool]int{}
		view := tr.getStatus()
		for _, listed := range view.Nodes {
			if strings.HasPrefix(listed.Name, "edge-1") {
				counts[listed.IsSilent]++
			}
		}
		if counts[false] != expectedLiveCount || counts[true] != expectedSilentCount || (view.Audience.Coverage.State == status.CoverageLive) != (expectedSilentCount == 0) {
			t.Errorf("%s: %d members are live and %d silent, with the coverage %s; expected %d and %d",
				description, counts[false], counts[true], view.Audience.Coverage.State, expectedLiveCount, expectedSilentCount)
		}
	}
	killAdded := pool.StartDuplicate(nil, false)
	tr.runFor(10 * clock.Second)
	requireCounts("after a start", 2, 0)
	killAdded()
	tr.runFor(5 * clock.Second)
	requireCounts("after a kill", 1, 1)
	tr.runFor(11 * clock.Second)
	requireCounts("after its expiry", 1, 0)
	restart := pool.Terminate()
	tr.runFor(10 * clock.Second)
	requireCounts("without members", 0, 1)
	restart()
	tr.runFor(10 * clock.Second)
	requireCounts("after a restart", 1, 0)
	tr.finish()
}

// A balancer removes an unready member, so an outage of a whole role must leave them all ready.
func TestMemberRedirectsOnlyIfAnotherIsHealthier(t *testing.T) {
	t.Parallel()
	tr := startPoolTrial(t, smallWorld)
	member := tr.Cluster.FindProcess("edge-1")
	member.StartDuplicate(nil, false)
	tr.runFor(5 * clock.Second)
	expectRedirect := func(description string, expected bool, undo func()) {
		t.Helper()
		tr.runFor(8 * clock.Second)
		if actual := node.GetCore[*edge.Edge](member.GetNode()).ShouldRedirect(tr.topology.Windows.Origin + tr.Cluster.Now()); actual != expected {
			t.Errorf("%s: the redirection is %t, expected %t", description, actual, expected)
		}
		undo()
		tr.runFor(8 * clock.Second)
	}
	for _, role := range []config.Role{config.RolePopAgent, config.RoleController} {
		others := tr.Cluster.ListProcesses(role)
		expectRedirect("one member without each "+string(role), true, tr.Cluster.Partition([]*cluster.Process{member}, others))
		expectRedirect("all members without each "+string(role), false, tr.Cluster.Partition(tr.Cluster.ListProcesses(config.RoleEdge), others))
	}
	tr.finish()
}
