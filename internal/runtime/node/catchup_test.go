package node_test

import (
	"fmt"
	"slices"
	"testing"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/disk"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

const churningWorld = `
duration: 2m
warmup: 20s
topology: {regions: 2, isps_per_region: 2}
audience: {peak_viewers: 1000, mean_session: 10s}
cluster: {edges: 2}
`

// restartOnEmptyDisks keeps processes down for a minute.
func (tr *trial) restartOnEmptyDisks(processes []*cluster.Process) {
	restart := cluster.InjectEach(processes, func(p *cluster.Process) func() { return p.KillWithDisk(disk.New()) })
	tr.runFor(clock.Minute)
	restart()
}

// grantSeats gives each edge seats whenever it sends a message, so that it admits joiners although no shard can sell.
func (tr *trial) grantSeats() {
	edges, seller := tr.Cluster.ListProcesses(config.RoleEdge), tr.Cluster.ListProcesses(config.RoleController)[0].ID
	tr.Cluster.AddInterceptor(func(m *cluster.Message) {
		if slices.Contains(edges, m.From) {
			credit := &message.Credit{
				Incarnation: m.Header.Incarnation, RequestMs: m.Header.SentAtMs, SliceUntilMs: m.Header.SentAtMs,
				SeatRate: int64(roletest.AmpleRate), MaxSeatRate: int64(roletest.AmpleRate),
			}
			m.From.Submit(cluster.CallFunc(func(now clock.Millis, n *node.Node) { n.Core().Receive(now, seller, credit) }))
		}
	})
}

// countJoins returns the number of all joins, and of those on alpha's PoPs.
func (tr *trial) countJoins(duration clock.Millis) (joinCount, drainedCount float64) {
	tr.measureShare(duration, func(sent player.Report, received player.Directive) bool {
		if sent.Path == topology.NoPop && received.MoveTo != topology.NoPop {
			joinCount++
			if tr.isOn("alpha-")(player.Report{Path: received.MoveTo}, received) {
				drainedCount++
			}
		}
		return false
	})
	return joinCount, drainedCount
}

// measureDrainedJoinShare returns the share of joins on alpha's PoPs, and fails if nobody joins.
func (tr *trial) measureDrainedJoinShare(duration clock.Millis) float64 {
	joinCount, drainedCount := tr.countJoins(duration)
	if joinCount == 0 {
		tr.Fatal("no viewer joined")
	}
	return drainedCount / joinCount
}

func TestEdgeOnAnEmptyDiskLearnsOverridesWithoutALedger(t *testing.T) {
	for source, lostRoles := range map[config.Role][]config.Role{
		config.RolePopAgent:   {config.RoleController, config.RoleEdge},
		config.RoleController: {config.RolePopAgent, config.RoleEdge},
		config.RoleEdge:       {config.RoleController, config.RolePopAgent},
	} {
		t.Run(string(source), func(t *testing.T) {
			t.Parallel()
			tr := startTrial(t, churningWorld, engine.Options{})
			tr.addOverride(newDrain("alpha-*"), clock.Hour)
			cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleLedger), (*cluster.Process).Kill)
			restarted := append(tr.Cluster.ListProcesses(lostRoles...), tr.Cluster.ListProcesses(config.RoleEdge)[0])
			tr.restartOnEmptyDisks(restarted)
			tr.grantSeats()
			if share := tr.measureDrainedJoinShare(25 * clock.Second); share > 0 {
				t.Errorf("%.2f of the joins went to a drained PoP", share)
			}
			if version := restarted[len(restarted)-1].GetNode().Settings().Version; version != 2 {
				t.Errorf("the edge has settings version %d, expected 2", version)
			}
		})
	}
}

func TestEdgeTakesNoTokensBeforeTheSettingsThatTheirAgentHas(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, churningWorld, engine.Options{})
	tr.addOverride(newDrain("alpha-*"), clock.Hour)
	cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleLedger, config.RoleController), (*cluster.Process).Kill)
	tr.restartOnEmptyDisks(tr.Cluster.ListProcesses(config.RoleEdge))
	tr.grantSeats()
	lostUntil := tr.Cluster.Now() + 15*clock.Second
	tr.Cluster.AddInterceptor(func(m *cluster.Message) {
		_, isSettings := m.Payload.(*message.Settings)
		m.IsLost = m.IsLost || isSettings && m.SentAt < lostUntil
	})
	if share := tr.measureDrainedJoinShare(25 * clock.Second); share > 0 {
		t.Errorf("%.2f of the joins went to a drained PoP", share)
	}
}

// runLossOfLedgersAndEdges checks that edges on empty disks learn an override without a ledger, and returns an error if they admit
// under 500 joiners, of about 900 under a loose cap.
func runLossOfLedgersAndEdges(t *testing.T, world string) error {
	tr := startTrial(t, world, engine.Options{})
	tr.addOverride(newDrain("alpha-*"), clock.Hour)
	cluster.InjectEach(tr.Cluster.ListProcesses(config.RoleLedger), (*cluster.Process).Kill)
	edges := tr.Cluster.ListProcesses(config.RoleEdge)
	tr.restartOnEmptyDisks(edges)
	joinCount, drainedCount := tr.countJoins(25 * clock.Second)
	if drainedCount > 0 {
		t.Errorf("%v of %v joins went to a drained PoP", drainedCount, joinCount)
	}
	for _, edge := range edges {
		if version := edge.GetNode().Settings().Version; version != 2 {
			t.Errorf("%s has settings version %d, expected 2", edge, version)
		}
	}
	if joinCount < 500 {
		return fmt.Errorf("%v viewers joined", joinCount)
	}
	return nil
}

func TestEdgeWithoutAnyFileLearnsOverridesAndAdmitsJoinersWithoutALedger(t *testing.T) {
	t.Parallel()
	require.NoError(t, runLossOfLedgersAndEdges(t, churningWorld+"budget: {cap_ratio: 5}"))
	// Under a binding cap, the edges hold all of the shards' seats, and lose them.
	require.ExpectedFailure(t, "seats_lost_with_edges", `viewers joined`, runLossOfLedgersAndEdges(t, churningWorld))
}
