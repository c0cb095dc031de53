package pushstream

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/gate"
)

const (
	// unsubscribeAge is the time without a request after which a session may have gone to another gate of the PoP.
	unsubscribeAge = 2 * gate.IdleTimeout
	// sessionRetention is the time without a request or a grant after which a session is forgotten. An edge forgets it earlier.
	sessionRetention = 2 * gate.RenewalInterval
	// lookupTimeout covers minWriteInterval and a round trip to a neighboring region.
	lookupTimeout = 300 * time.Millisecond
)

// Subscriber keeps the subscriptions of one gate at all edges. Edge is the caller's name for an edge. It is safe for concurrent use.
type Subscriber[Edge comparable] struct {
	Pop    string
	GetKey func() gate.Key
	// OnPush takes a verified grant of a session that has had a request. signedAt is grant.SignedAtMs on the gate's clock.
	OnPush func(edge Edge, grant gate.Grant, text string, signedAt time.Time)

	mutex   sync.Mutex
	streams map[Edge]*stream[Edge]
	// The times in sessions count from startedAt.
	sessions  map[uint64]servedSession
	startedAt time.Time
	sweptAt   time.Duration
	// held and previousHeld are the grants of other sessions, since and before rotatedAt.
	held, previousHeld map[uint64][]receivedGrant[Edge]
	rotatedAt          time.Time
	// lookups has the calls of FindEdge that wait.
	lookups map[uint64][]chan Edge
}

type servedSession struct {
	requestedAt, pushedAt time.Duration
	isUnsubscribed        bool
}

type receivedGrant[Edge comparable] struct {
	stream     *stream[Edge]
	text       string
	receivedAt time.Time
}

// lock also deletes what has expired. It returns the time, and its offset from startedAt.
func (s *Subscriber[Edge]) lock() (now time.Time, elapsed time.Duration) {
	s.mutex.Lock()
	now = time.Now()
	if s.startedAt.IsZero() {
		s.startedAt = now
		s.streams, s.sessions, s.lookups = map[Edge]*stream[Edge]{}, map[uint64]servedSession{}, map[uint64][]chan Edge{}
	}
	if now.Sub(s.rotatedAt) > AnnouncementLifetime {
		s.held, s.previousHeld, s.rotatedAt = map[uint64][]receivedGrant[Edge]{}, s.held, now
	}
	elapsed = now.Sub(s.startedAt)
	if elapsed-s.sweptAt > sessionRetention/2 {
		s.sweptAt = elapsed
		maps.DeleteFunc(s.sessions, func(_ uint64, served servedSession) bool {
			return elapsed-max(served.requestedAt, served.pushedAt) > sessionRetention
		})
	}
	return now, elapsed
}

// RestoreSession records a request at requestedAt of a session that the gate served before it opened any stream.
func (s *Subscriber[Edge]) RestoreSession(session uint64, requestedAt time.Time) {
	s.lock()
	defer s.mutex.Unlock()
	s.sessions[session] = servedSession{requestedAt: requestedAt.Sub(s.startedAt)}
}

// RecordRequest precedes each request of session. For the first, it subscribes and calls OnPush with the announced grants.
// isUnannounced means that it is the first, and that there are none.
func (s *Subscriber[Edge]) RecordRequest(session uint64) (isUnannounced bool) {
	now, elapsed := s.lock()
	served, isKnown := s.sessions[session]
	s.sessions[session] = servedSession{requestedAt: elapsed, pushedAt: served.pushedAt}
	if isKnown && !served.isUnsubscribed {
		s.mutex.Unlock()
		return false
	}
	announced := slices.DeleteFunc(slices.Concat(s.previousHeld[session], s.held[session]), func(held receivedGrant[Edge]) bool {
		return now.Sub(held.receivedAt) > AnnouncementLifetime
	})
	delete(s.held, session)
	delete(s.previousHeld, session)
	for edge, target := range s.streams {
		if len(announced) == 0 {
			target.queueCommand(Lookup, session, true)
		} else {
			// Any other edge has the session only if that has left it, so it can wait for a batch.
			target.queueCommand(Subscribe, session, slices.ContainsFunc(announced, func(held receivedGrant[Edge]) bool { return held.stream.edge == edge }))
		}
	}
	s.mutex.Unlock()
	for _, held := range announced {
		grant, err := s.verifyGrant(held.text)
		// A ceiling that stepped down here before its renewal arrived could not rise again in a freeze. Without it, the gate asks an edge.
		if ceilingMs := grant.Steps[0].UntilMs; err != nil {
			held.stream.fail(err)
		} else if ceilingMs == 0 || held.stream.convertTime(grant.SignedAtMs+ceilingMs).Sub(now) > batchInterval {
			s.deliverGrant(held, grant)
		}
	}
	return !isKnown && len(announced) == 0
}

// AnswersLookups reports whether FindEdge would ask edge.
func (s *Subscriber[Edge]) AnswersLookups(edge Edge) bool {
	s.lock()
	defer s.mutex.Unlock()
	return s.streams[edge] != nil
}

// FindEdge returns the first edge other than excluded which says, within lookupTimeout, that it has session.
func (s *Subscriber[Edge]) FindEdge(ctx context.Context, session uint64, excluded Edge) (edge Edge, isFound bool) {
	answers := make(chan Edge, 2)
	s.lock()
	s.lookups[session] = append(s.lookups[session], answers)
	for candidate, target := range s.streams {
		if candidate != excluded {
			target.queueCommand(Lookup, session, true)
		}
	}
	s.mutex.Unlock()
	defer s.endLookup(session, answers)
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	for {
		select {
		case answer := <-answers:
			if answer != excluded {
				return answer, true
			}
		case <-ctx.Done():
			return edge, false
		}
	}
}

func (s *Subscriber[Edge]) endLookup(session uint64, answers chan Edge) {
	s.lock()
	defer s.mutex.Unlock()
	s.lookups[session] = slices.DeleteFunc(s.lookups[session], func(other chan Edge) bool { return other == answers })
	if len(s.lookups[session]) == 0 {
		delete(s.lookups, session)
	}
}

// takeLine records what source has sent about session: a Query, a grant, or both. It holds the grant of a session that the gate
// does not serve. The caller must deliver any other.
func (s *Subscriber[Edge]) takeLine(source *stream[Edge], session uint64, isQuery bool, text []byte) (isServed bool) {
	now, elapsed := s.lock()
	defer s.mutex.Unlock()
	if isQuery {
		for _, answers := range s.lookups[session] {
			select {
			case answers <- source.edge:
			default:
			}
		}
	}
	served, isServed := s.sessions[session]
	switch {
	case !isServed && len(text) > 0:
		s.held[session] = append(s.held[session], receivedGrant[Edge]{source, string(text), now})
		return false
	case !isServed:
		return false
	case isQuery:
		source.queueCommand(Subscribe, session, true)
	case elapsed-served.requestedAt > unsubscribeAge:
		served.isUnsubscribed = true
		source.queueCommand(Unsubscribe, session, false)
	}
	served.pushedAt = elapsed
	s.sessions[session] = served
	return true
}
