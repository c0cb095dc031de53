package node_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/engine"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestEdgeThatCannotDecodeADrainSendsNobodyAgainstIt(t *testing.T) {
	t.Parallel()
	tr := startTrial(t, churningWorld, engine.Options{})
	edge := tr.Cluster.ListProcesses(config.RoleEdge)[0]
	tr.Cluster.AddInterceptor(func(m *cluster.Message) {
		if sent, isSettings := m.Payload.(*message.Settings); isSettings && m.To == edge {
			undecodable := proto.CloneOf(sent)
			undecodable.DeploymentYaml = []byte("field_of_a_later_release: 1")
			m.Payload = undecodable
		}
		// The edge keeps the leases that were planned before the drain.
		_, isBatch := m.Payload.(*message.Batch)
		m.IsLost = m.IsLost || isBatch
	})
	tr.addOverride(newDrain("alpha-*"), clock.Hour)
	tr.runFor(5 * clock.Second)
	if share := tr.measureDrainedJoinShare(20 * clock.Second); share > 0 || edge.GetNode().Settings().Version != 1 {
		t.Errorf("%.2f of the joins went to a drained PoP, and the edge has settings version %d", share, edge.GetNode().Settings().Version)
	}
}
