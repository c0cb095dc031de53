package plant

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/group"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// listingDelay is the mean time from a segment's publication until a player with a full buffer requests it: the edge's wait for
// the shard's next record, the CDN's cache, and the player's reload. Real players follow a decision after 2.3 to 5.5 s.
const listingDelay clock.Millis = 2500

// PlaylistRequest is a PoP's request for the playlists of a group.
type PlaylistRequest struct {
	Group group.ID
	Pop   topology.PopID
}

// sharedPlaylists is what one partition's players have to do with shared playlists.
type sharedPlaylists struct {
	// logs is that of the Audience, and changes only between two steps. It is nil while the viewers of time 0 are created.
	logs     []group.Log
	requests map[PlaylistRequest]bool
}

// hasSharedPlaylist reports whether the viewer at index gets the playlists of a group on its path.
func (p *partition) hasSharedPlaylist(index int32) bool {
	v := &p.viewers[index]
	return v.kind != player.Module && !p.isStatic && p.playlists.logs != nil && p.world.Topology.Pops[p.region.Paths[v.path].Pop].HasSharedPlaylists
}

// findListedRung returns the highest rung that the playlist of the viewer at index lists for its next segment. A player that is
// short of buffer is that much further behind the live edge, and so gets an older decision.
func (p *partition) findListedRung(index int32) int {
	v := &p.viewers[index]
	t := p.world.Topology
	pop := p.region.Paths[v.path].Pop
	if !p.hasSharedPlaylist(index) {
		return len(p.ladder) - 1
	}
	id := group.Assign(t, p.sessions[index].cohort, p.sessions[index].id)
	if p.reachesGate(index) {
		p.playlists.requests[PlaylistRequest{id, pop}] = true
	}
	missingSteps := min(max(p.requestBufferSteps-(v.emptyStep-p.step), 0), p.requestBufferSteps)
	if !v.hasStarted {
		missingSteps = p.requestBufferSteps
	}
	publishedAt := p.getUnixTime() - listingDelay - clock.Millis(missingSteps)*StepMs
	return p.ladder.FindRung(id.SelectKbps(t, 0, p.playlists.logs[id.Shard].GetHistory(pop).Find(publishedAt)))
}

// TakePlaylistRequests returns the playlists that players have needed since the last call.
func (a *Audience) TakePlaylistRequests() map[PlaylistRequest]bool {
	requests := map[PlaylistRequest]bool{}
	for _, p := range a.partitions {
		for request := range p.playlists.requests {
			requests[request] = true
		}
		clear(p.playlists.requests)
	}
	return requests
}

// ListGroupSequences returns the newest group decision that the CDNs have of each shard.
func (a *Audience) ListGroupSequences() (sequences []uint64) {
	for index := range a.groupLogs {
		sequences = append(sequences, a.groupLogs[index].GetSequence())
	}
	return sequences
}

// ApplyGroupUpdates gives the CDNs an edge's decisions. They keep them while no edge answers, as they do with a standby origin.
func (a *Audience) ApplyGroupUpdates(updates []*message.GroupUpdate) {
	for _, update := range updates {
		if int(update.Shard) < len(a.groupLogs) {
			a.groupLogs[update.Shard].Apply(update)
		}
	}
}

// AnswersProbe reports whether a request to pop succeeds at the scenario time at.
func (p *Plant) AnswersProbe(pop topology.PopID, at clock.Millis) bool {
	return !p.world.Pops[pop].ComputeState(max(at, 0).Duration()).Down
}
