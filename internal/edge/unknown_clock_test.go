package edge

import (
	"fmt"
	"testing"

	"kiwara.example/steer/internal/lab/require"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
)

func TestFrozenCeilingSurvivesAnEdgeThatMissedItsPeersStart(t *testing.T) {
	playAtBothEdges := func(isAnnounced bool) error {
		v := startHeldViewer(t, newRegionFixture(roletest.NewDeployment()), player.Module, raiseBlockers["freeze"])
		missing, env := v.edges[0], v.edges[1].env
		env.Incarnation += 10
		started := New(env, nil)
		started.SetFrozen(true)
		started.Receive(v.now, missing.env.Self, &message.EdgeHealth{Clock: uint32(missing.clocks.Own)})
		if isAnnounced {
			missing.Receive(v.now, env.Self, &message.EdgeHealth{Clock: uint32(started.clocks.Own)})
		}
		v.edges[1] = started
		for _, edgeIndex := range []int{1, 0} {
			if kbps := v.send(edgeIndex, v.buildPoll()); kbps < 1100 {
				return fmt.Errorf("the ceiling at edge %d is %d kbit/s, expected at most one rung below 2000", edgeIndex, kbps)
			}
		}
		return nil
	}
	require.NoError(t, playAtBothEdges(true))
	require.ExpectedFailure(t, "missed-start-lowers-ceilings", `at edge 0 is 365 kbit/s`, playAtBothEdges(false))
}
