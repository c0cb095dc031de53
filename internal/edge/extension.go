package edge

import (
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/message"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

// extension is the part of a session that only polls, records and pushes need. It is allocated on first use, so that
// a session that only sends reports stays small. Like a session, it holds no pointer.
type extension struct {
	polling polling.Session
	push    pushState
	gate    gateState
}

// extensionPool allocates extensions in chunks, which never move. Index 0 stands for none.
type extensionPool struct {
	chunks []*[chunkLength]extension
	// reviews is indexed like the extensions. It is apart from them so that each tick can scan it.
	reviews     []review
	freeIndices []uint32
}

func (p *extensionPool) get(index uint32) *extension {
	return &p.chunks[index/chunkLength][index%chunkLength]
}

// find returns the extension of s, or nil.
func (p *extensionPool) find(s *session) *extension {
	if s.extensionIndex == 0 {
		return nil
	}
	return p.get(s.extensionIndex)
}

func (p *extensionPool) findOrCreate(s *session) *extension {
	for s.extensionIndex == 0 {
		s.extensionIndex = p.allocateIndex()
	}
	return p.get(s.extensionIndex)
}

func (p *extensionPool) allocateIndex() uint32 {
	if last := len(p.freeIndices) - 1; last >= 0 {
		index := p.freeIndices[last]
		p.freeIndices = p.freeIndices[:last]
		return index
	}
	if len(p.reviews)%chunkLength == 0 {
		p.chunks = append(p.chunks, new([chunkLength]extension))
	}
	p.reviews = append(p.reviews, noReview)
	return uint32(len(p.reviews) - 1)
}

func (p *extensionPool) release(s *session) {
	if s.extensionIndex != 0 {
		*p.get(s.extensionIndex) = extension{}
		p.reviews[s.extensionIndex] = noReview
		p.freeIndices = append(p.freeIndices, s.extensionIndex)
		s.extensionIndex = 0
	}
}

// FindSession implements polling.Core.
func (e *Edge) FindSession(key uint64) *polling.Session {
	if _, s := e.sessions.locate(key); s != nil && s.extensionIndex != 0 {
		return &e.extensions.get(s.extensionIndex).polling
	}
	return nil
}

// OpenSession implements polling.Core.
func (e *Edge) OpenSession(now clock.Millis, key uint64, cohort topology.CohortID) *polling.Session {
	if e.leases.findCohort(cohort) == nil {
		return nil
	}
	s := e.findOrCreateSession(now, key, cohort)
	if s == nil {
		return nil
	}
	return &e.extensions.findOrCreate(s).polling
}

// ListPathways implements polling.Core.
func (e *Edge) ListPathways(now clock.Millis, state *playback.State, first topology.PopID, mayBeDASH bool) player.Pathways {
	var current *message.Lease
	if cohort := e.leases.findCohort(state.Cohort); cohort != nil {
		current = cohort.lease
	}
	// A session without a grant is unsteered or waiting to join, and is charged when it reports a path.
	allowsUngated := state.Kind == player.Module || state.Ceiling.CoversManifest || state.Ceiling.Kbps == 0
	pathways := e.dispatcher.ListFallbacks(now, state.Session, state.Cohort, current, first, allowsUngated)
	if state.Kind != player.Module && state.Ceiling.Kbps != 0 && e.env.Settings.IsSteered(state.Session) {
		pathways = e.dispatcher.AddPremiumFallback(now, state.Session, state.Cohort, pathways)
	}
	// If Shaka Player parses an MPD while it has one pathway, it reloads the MPD only from there, whatever later replies list.
	if state.Kind == player.Standard && !mayBeDASH {
		return e.dispatcher.RemoveClosedGates(pathways)
	}
	return pathways
}

// GetTopology implements polling.Core.
func (e *Edge) GetTopology() *topology.Topology { return e.env.Settings.Topology }
