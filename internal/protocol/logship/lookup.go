package logship

import (
	"bytes"
	"slices"

	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// checkInterval is the interval at which an edge confirms its sessions.
	checkInterval = 2 * clock.Second
	// A session that no edge owns is searched at an interval of 1/searchBackoffDivisor of that time, within these bounds. So a player
	// that reconnects is found soon, and one that never polls costs little.
	searchBackoffDivisor = 8
	minSearchInterval    = clock.Second
	maxSearchInterval    = 30 * clock.Second
	// maxLookupPartBytes bounds the search of one Flush, which every edge reads, and the checks at one edge.
	maxLookupPartBytes = MaxLookupBytes / 4
	// sessionIDLength is the length of the identifier with which a token starts.
	sessionIDLength = 16
	// maxPopNameLength is above that of any valid name.
	maxPopNameLength = 256
)

// session is the route of one session's lines.
type session struct {
	// edge is nil while none is known.
	edge *Edge
	// isSettled means that edge has answered with LookupResult.Owned. settledAt is when that last held, or the first line's arrival.
	isSettled bool
	settledAt clock.Millis
	// pendingCount is the number of answers that the session's lookup still needs, and isClaimed whether one has named it.
	pendingCount int
	isClaimed    bool
	// heldLines wait for that lookup.
	heldLines []heldLine
	// selectedAt is the arrival of the last line that was not left out as routine.
	selectedAt, checkAt, searchAt clock.Millis
}

// lookup is a part of a request to LookupPath. text has a line for each of sessions.
type lookup struct {
	text     []byte
	sessions []*session
}

// scheduleLookup adds s to the next search or to its edge's next check, if one is due. It returns false if that has no room.
func (r *Router) scheduleLookup(now clock.Millis, s *session, appendLine func(text []byte) []byte) (hasRoom bool) {
	if s.pendingCount > 0 {
		return true
	}
	isSearchDue := !s.isSettled && now >= s.searchAt
	var next *lookup
	switch {
	case isSearchDue && len(r.search.text) < maxLookupPartBytes:
		next = &r.search
		s.searchAt = now + min(max((now-s.settledAt)/searchBackoffDivisor, minSearchInterval), maxSearchInterval)
	case s.edge != nil && now >= s.checkAt && len(s.edge.check.text) < maxLookupPartBytes:
		next = &s.edge.check
		r.busyEdges[s.edge] = struct{}{}
	default:
		return !isSearchDue
	}
	next.text, next.sessions = appendLine(next.text), append(next.sessions, s)
	s.pendingCount, s.isClaimed, s.checkAt = 1, false, now+checkInterval
	return true
}

// appendLookupLine sends a passive player's whole token, from which the edges derive its owner on a PoP without a gate.
func (r *Router) appendLookupLine(text []byte, line *Line, token []byte, state *playback.State) []byte {
	if state.Kind != player.Passive {
		return append(append(text, token[:sessionIDLength]...), '\n')
	}
	pop := line.record.GetStringBytes("pop")
	if len(pop) == 0 || len(pop) > maxPopNameLength || bytes.ContainsRune(pop, '\n') {
		pop = []byte(r.options.Pop)
	}
	return append(append(append(append(text, token...), ' '), pop...), '\n')
}

func (r *Router) sendLookups(now clock.Millis) {
	search := r.search
	r.search = lookup{}
	var searchedEdges []*Edge
	if len(search.sessions) > 0 {
		searchedEdges = r.options.ListEdges()
	}
	for _, s := range search.sessions {
		s.pendingCount += len(searchedEdges)
		r.countAnswer(now, s)
	}
	for _, edge := range searchedEdges {
		r.sendLookup(edge, search)
	}
	for edge := range r.busyEdges {
		if len(edge.check.sessions) > 0 {
			r.sendLookup(edge, lookup{})
		}
	}
}

// sendLookup sends search and the checks of edge in one request. It handles each answer by itself, so a slow edge delays no other's sessions.
func (r *Router) sendLookup(edge *Edge, search lookup) {
	check := edge.check
	edge.check = lookup{}
	go func() {
		sessions := slices.Concat(search.sessions, check.sessions)
		var result LookupResult
		err := edge.post(r.ctx, LookupPath, "text/plain", slices.Concat(search.text, check.text), &result)
		now := readClock()
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.recordResult(edge, err)
		recordClaims := func(indexes []int, isOwned bool) {
			for _, index := range indexes {
				if err == nil && index >= 0 && index < len(sessions) {
					r.recordClaim(now, sessions[index], edge, isOwned)
				}
			}
		}
		recordClaims(result.Owned, true)
		recordClaims(result.Tentative, false)
		for _, s := range sessions {
			r.countAnswer(now, s)
		}
	}()
}

func (r *Router) recordClaim(now clock.Millis, s *session, edge *Edge, isOwned bool) {
	if !s.isClaimed || isOwned && !s.isSettled {
		s.edge, s.isSettled, s.isClaimed = edge, isOwned, true
	}
	if s.isSettled {
		s.settledAt, s.searchAt = now, 0
	}
	r.releaseLines(now, s)
}

// countAnswer ends the route of s if the last answer to its lookup has come, and none has claimed it.
func (r *Router) countAnswer(now clock.Millis, s *session) {
	if s.pendingCount--; s.pendingCount == 0 && !s.isClaimed {
		s.edge, s.isSettled = nil, false
		r.releaseLines(now, s)
	}
}

func (r *Router) releaseLines(now clock.Millis, s *session) {
	for _, line := range s.heldLines {
		r.heldBytes -= len(line.text)
		if s.edge != nil {
			r.shipLine(now, s.edge, line)
		} else {
			r.omitLine(now, line, Unattributed)
		}
	}
	s.heldLines = nil
}
