package sidecar

import (
	"cmp"
	"context"
	"strconv"
	"time"

	"kiwara.example/steer/internal/gate"
)

// startSubscriber follows the load of the saved sessions, and precedes the first stream.
func (s *server) startSubscriber() {
	s.subscriber.Pop = s.options.Pop
	s.subscriber.GetKey = func() gate.Key { return s.gate.Load().Key }
	s.subscriber.OnPush = func(edge *node, grant gate.Grant, text string, signedAt time.Time) {
		s.sessions.findOrCreate(grant.Session).acceptPush(edge, grant, text, signedAt)
	}
	for _, entry := range s.sessions.entries.Range {
		if saved := entry.(*session); time.Since(saved.GetLastRequestTime()) <= gate.RenewalInterval {
			s.subscriber.RestoreSession(saved.id, time.Now())
		}
	}
}

// receivePushes keeps a push stream from edge open until ctx ends.
func (s *server) receivePushes(ctx context.Context, edge *node) {
	s.subscriber.Follow(ctx, edge, cmp.Or(edge.client, s.client), edge.baseURL, edge.recordResult)
}

// openSession returns the session of a request, with any grant that an edge has announced.
func (s *server) openSession(requestPath string) *session {
	name := gate.FindSessionName(requestPath)
	current := s.sessions.findOrCreate(name)
	if name != "" {
		s.subscriber.RecordRequest(current.id)
	}
	return current
}

// parseSessionName returns 0 for the name of the requests that have no token.
func parseSessionName(name string) uint64 {
	id, _ := strconv.ParseUint(name, 16, 64)
	return id
}

// acceptPush ignores a cut by an edge that the player has left, since that edge takes the missing reports for an outage.
func (s *session) acceptPush(edge *node, grant gate.Grant, text string, signedAt time.Time) {
	if last := s.edge.Load(); grant.Flags&gate.CutWithoutReport != 0 && last != nil && last != edge {
		return
	}
	if s.AcceptPush(grant, text, signedAt) {
		s.edge.Store(edge)
	}
}
