package httpapi

import (
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/gate/pushstream"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	maxStreamsPerPop = 256
	// minDeferredHold is the time that a gate's ceiling must have left for its extension to wait for the next heartbeat.
	minDeferredHold    = 3 * clock.Second
	routeSweepInterval = 5 * clock.Second
)

// gateHub is the server's state for gates. It decides which of them get each grant, by the rules of package pushstream.
type gateHub struct {
	states                                                 *playback.Signer
	requestCount, pushCount, signedCount, droppedPushCount prometheus.Counter

	// mutex also guards each popGates, and the queues of each gateStream.
	mutex sync.Mutex
	// pops has each PoP that has had a stream.
	pops map[topology.PopID]*popGates
	// tickedAt is the time of the core's last tick. It and all grants are on the clock clockID.
	tickedAt, sweptAt clock.Millis
	clockID           player.ClockID
}

type popGates struct {
	streams []*gateStream
	// openedCount is the number of streams so far.
	openedCount int
	routes      map[uint64]*gateRoute
}

// gateRoute says where the grants of one session on one PoP go.
type gateRoute struct {
	newest      edge.GatePush
	subscribers []*gateStream
	// announceUntil is 0 once a gate has subscribed.
	pushedAt, announceUntil clock.Millis
	// announcedCount is popGates.openedCount at the announcement of newest, or 0 if there was none.
	announcedCount int
}

// gateStream is the queue of one gate.
type gateStream struct {
	pop *popGates
	// number counts the streams of pop from 1.
	number int
	// takesCommands is false for a stream that gets all grants.
	takesCommands, isClosed bool
	wakeUps                 chan struct{}
	lines                   []gateLine
}

// gateLine has a pushstream.Query for session, a grant, or both.
type gateLine struct {
	session uint64
	grant   *sharedGrant
	isQuery bool
}

// sharedGrant is signed by the first stream that writes it.
type sharedGrant struct {
	push    edge.GatePush
	signing sync.Once
	text    []byte
}

func newGateHub(options Options) *gateHub {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(options.Registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	return &gateHub{
		states:           playback.NewSigner(playback.GateState, options.Secrets.GetKeys),
		requestCount:     newCounter("steer_gate_requests_total", "Requests of gates for a session's grant."),
		pushCount:        newCounter("steer_gate_pushes_total", "Grants sent on the push streams of gates."),
		signedCount:      newCounter("steer_gate_signed_pushes_total", "Grants signed for the push streams of gates. Each can go to several."),
		droppedPushCount: newCounter("steer_gate_dropped_pushes_total", "Grants that were queued on a push stream when it failed. The gate's next stream gets the newest."),
		pops:             map[topology.PopID]*popGates{},
	}
}

// addStream returns nil if pop has too many streams.
func (h *gateHub) addStream(pop topology.PopID, takesCommands bool) *gateStream {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.pops[pop] == nil {
		h.pops[pop] = &popGates{routes: map[uint64]*gateRoute{}}
	}
	gates := h.pops[pop]
	if len(gates.streams) >= maxStreamsPerPop {
		return nil
	}
	gates.openedCount++
	stream := &gateStream{pop: gates, number: gates.openedCount, takesCommands: takesCommands, wakeUps: make(chan struct{}, 1)}
	gates.streams = append(gates.streams, stream)
	if takesCommands {
		for session := range gates.routes {
			stream.queueLine(gateLine{session: session, isQuery: true}, false)
		}
	}
	return stream
}

// removeStream also counts unsentCount grants that were taken from its queue as dropped.
func (h *gateHub) removeStream(stream *gateStream, unsentCount int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	addCount(h.droppedPushCount, unsentCount+countGrants(stream.lines))
	stream.isClosed, stream.lines = true, nil
	stream.pop.streams = slices.DeleteFunc(stream.pop.streams, isStreamClosed)
	for _, route := range stream.pop.routes {
		route.subscribers = slices.DeleteFunc(route.subscribers, isStreamClosed)
	}
}

func isStreamClosed(stream *gateStream) bool { return stream.isClosed }

func countGrants(lines []gateLine) (count int) {
	for _, line := range lines {
		if line.grant != nil {
			count++
		}
	}
	return count
}

// queueLine needs no limit, because a stream ends if a write takes gateWriteTimeout.
func (s *gateStream) queueLine(line gateLine, isUrgent bool) {
	s.lines = append(s.lines, line)
	if isUrgent {
		select {
		case s.wakeUps <- struct{}{}:
		default:
		}
	}
}

func (h *gateHub) takeLines(stream *gateStream) (lines []gateLine, now clock.Millis) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	lines, stream.lines = stream.lines, nil
	return lines, h.tickedAt
}

// PublishGatePushes queues the result of the core's TakeGatePushes on the streams of their gates. It never blocks, and
// leaves the signing to the streams' goroutines, so it may be called inside the core. It is called at each tick.
func (s *Server) PublishGatePushes(now clock.Millis, clockID player.ClockID, pushes []edge.GatePush) {
	h := s.gates
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if clockID != h.clockID {
		h.discardGrants()
	}
	h.tickedAt, h.clockID = now, clockID
	if now-h.sweptAt >= routeSweepInterval {
		h.sweptAt = now
		for _, gates := range h.pops {
			maps.DeleteFunc(gates.routes, func(_ uint64, route *gateRoute) bool { return now-route.pushedAt > polling.Retention })
		}
	}
	for index := range pushes {
		if gates := h.pops[pushes[index].Pop]; gates != nil {
			gates.routePush(now, &pushes[index])
		}
	}
}

// discardGrants follows a restart of the core. A grant that is signed after its clock was set back would last too long.
func (h *gateHub) discardGrants() {
	h.sweptAt = 0
	for _, gates := range h.pops {
		clear(gates.routes)
		for _, stream := range gates.streams {
			addCount(h.droppedPushCount, countGrants(stream.lines))
			stream.lines = nil
		}
	}
}

func (g *popGates) routePush(now clock.Millis, push *edge.GatePush) {
	route := g.routes[push.Session]
	// A session that is directed to the PoP again may reach another of its servers.
	isArriving := route == nil || push.MovedAt > route.newest.MovedAt
	if route == nil {
		route = &gateRoute{}
		g.routes[push.Session] = route
	}
	if isArriving {
		route.announceUntil = now + clock.FromDuration(pushstream.AnnouncementLifetime)
	}
	isUrgent := isArriving || !isDeferrable(now, &route.newest, push)
	route.newest, route.pushedAt, route.announcedCount = *push, now, 0
	isQuery := now < route.announceUntil
	// A session that has only changed its edge has a gate, which gets the grant by answering the query. That waits for the
	// next heartbeat, because the edges adopt a lost site's sessions at once.
	isAnnounced := isQuery && now-push.MovedAt < clock.FromDuration(pushstream.AnnouncementLifetime)
	if isAnnounced {
		route.announcedCount = g.openedCount
	}
	grant := &sharedGrant{push: *push}
	for _, stream := range g.streams {
		line := gateLine{session: push.Session, isQuery: isQuery && stream.takesCommands}
		if isAnnounced || !stream.takesCommands || slices.Contains(route.subscribers, stream) {
			line.grant = grant
		}
		if line.isQuery || line.grant != nil {
			stream.queueLine(line, isUrgent && line.grant != nil)
		}
	}
}

// isDeferrable reports whether next only extends a ceiling that outlasts the next heartbeat.
func isDeferrable(now clock.Millis, last, next *edge.GatePush) bool {
	return next.Grant.Kbps == last.Grant.Kbps && next.Grant.CeilingUntil >= last.Grant.CeilingUntil && last.Grant.CeilingUntil-now >= minDeferredHold
}

// gateCommand is one line from a gate.
type gateCommand struct {
	command pushstream.Command
	session uint64
	// isKnown means that the core has the session of a pushstream.Lookup.
	isKnown bool
}

func (h *gateHub) applyCommands(stream *gateStream, commands []gateCommand) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, c := range commands {
		if c.isKnown {
			stream.queueLine(gateLine{session: c.session, isQuery: true}, true)
		}
		route := stream.pop.routes[c.session]
		if route == nil {
			continue
		}
		index := slices.Index(route.subscribers, stream)
		if c.command == pushstream.Unsubscribe {
			// The gate at which a session has paused keeps its grant current.
			if index >= 0 && len(route.subscribers) > 1 {
				route.subscribers = slices.Delete(route.subscribers, index, index+1)
			}
			continue
		}
		route.announceUntil = 0
		if index < 0 {
			route.subscribers = append(route.subscribers, stream)
		}
		if index < 0 && (c.command == pushstream.Lookup || stream.number > route.announcedCount) {
			stream.queueLine(gateLine{session: c.session, grant: &sharedGrant{push: route.newest}}, true)
		}
	}
}
