package engine

import (
	"cmp"
	"maps"
	"slices"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/popagent"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

const (
	playlistInterval = clock.Second
	probeInterval    = 2 * clock.Second
)

// playlistCall stands for one second of the CDNs' requests to an edge.
type playlistCall struct {
	requests []plant.PlaylistRequest
	known    []uint64
	updates  []*message.GroupUpdate
}

// Handle implements cluster.Call.
func (c *playlistCall) Handle(now clock.Millis, n *node.Node) {
	core := n.Core().(*edge.Edge)
	for _, request := range c.requests {
		if int(request.Group.Shard) < len(core.GetTopology().Shards) {
			core.RequestSchedule(now, request.Group, request.Pop)
		}
	}
	c.updates = core.ListGroupUpdates(c.known)
}

// Refuse implements cluster.Call.
func (c *playlistCall) Refuse() {}

// requestPlaylists also probes the PoPs, which the manual asks of a provider with shared playlists.
func (s *Simulation) requestPlaylists() {
	if len(s.pushes) == 0 || !s.Scenario.Conditions.SharedPlaylists || s.now%playlistInterval != 0 {
		return
	}
	audience, t := s.Plant.GetAudience(), s.Cluster.GetTopology()
	requests := slices.SortedFunc(maps.Keys(audience.TakePlaylistRequests()), func(a, b plant.PlaylistRequest) int {
		return cmp.Or(cmp.Compare(a.Pop, b.Pop), cmp.Compare(a.Group.Shard, b.Group.Shard), a.Group.Device-b.Group.Device)
	})
	for _, hook := range s.OnPlaylistRequests {
		hook(requests)
	}
	for _, process := range s.Cluster.ListProcesses(config.RoleEdge) {
		regions := t.ListEdgeRegions(process.ID)
		call := &playlistCall{known: audience.ListGroupSequences(), requests: slices.DeleteFunc(slices.Clone(requests), func(request plant.PlaylistRequest) bool {
			return !slices.Contains(regions, t.Shards[request.Group.Shard].Region)
		})}
		s.playlists = append(s.playlists, call)
		process.Submit(call)
	}
	if s.now%probeInterval == 0 {
		s.sendProbes(t)
	}
}

// returnPlaylists loses the reply of an edge that has not answered within the step.
func (s *Simulation) returnPlaylists() {
	for _, call := range s.playlists {
		s.Plant.GetAudience().ApplyGroupUpdates(call.updates)
	}
	s.playlists = s.playlists[:0]
}

// probeCall is the result of a pop-agent's request for the probe_url of a PoP.
type probeCall struct {
	pop       topology.PopID
	isSuccess bool
	// sentAt is on the agent's clock.
	sentAt clock.Millis
}

// Handle implements cluster.Call.
func (c *probeCall) Handle(now clock.Millis, n *node.Node) {
	n.Core().(*popagent.Agent).RecordProbe(now, c.pop, min(c.sentAt, now), c.isSuccess)
}

// Refuse implements cluster.Call.
func (c *probeCall) Refuse() {}

func (s *Simulation) sendProbes(t *topology.Topology) {
	for pop := range topology.PopID(len(t.Pops)) {
		for _, name := range t.Pops[pop].ListAgents() {
			if agent := s.Cluster.FindProcess(name); agent != nil && t.Pops[pop].HasSharedPlaylists {
				call := &probeCall{pop, s.Plant.AnswersProbe(pop, s.now), t.Windows.Origin + s.now + agent.GetClockError()}
				agent.Submit(call)
				for _, hook := range s.OnProbe {
					hook(agent, pop, call.isSuccess)
				}
			}
		}
	}
}
