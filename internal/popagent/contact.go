package popagent

import (
	"cmp"
	"slices"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/escrow"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/node"
	"kiwara.example/steer/internal/topology"
)

// minSilence is the age of an edge's newest request from which the ledger hears of it.
const minSilence = 3 * clock.Second

// contactLog has the time of each edge's newest request, in ascending order of edge. It lets the ledger prove that a
// silent edge keeps to its message.PopLimits.
type contactLog []contact

type contact struct {
	edge        topology.NodeID
	requestedAt clock.Millis
}

func (c *contactLog) record(edge topology.NodeID, requestedAt clock.Millis) {
	index, found := slices.BinarySearchFunc(*c, edge, func(other contact, edge topology.NodeID) int { return cmp.Compare(other.edge, edge) })
	if !found {
		*c = slices.Insert(*c, index, contact{edge: edge})
	}
	(*c)[index].requestedAt = max((*c)[index].requestedAt, requestedAt)
}

// listSilences assumes that the agent's predecessor answered requests until this incarnation started.
func (c *contactLog) listSilences(now clock.Millis, env node.Environment) (silences []*message.EdgeSilence) {
	for _, other := range *c {
		if requestedAt := max(other.requestedAt, env.StartedAt+escrow.Guard); now-requestedAt >= minSilence && env.Settings.Topology.FindNode(other.edge) != nil {
			silences = append(silences, &message.EdgeSilence{Edge: string(other.edge), LastRequestMs: int64(requestedAt), UntilMs: int64(now)})
		}
	}
	return silences
}
