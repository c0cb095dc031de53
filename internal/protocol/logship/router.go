package logship

import (
	"bytes"
	"context"
	"log/slog"
	"maps"
	"sync"
	"time"

	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// routineInterval is the time without any shipped line of a session after which a routine one is shipped.
	routineInterval = 2 * clock.Second
	// heartbeatInterval is the least time between two lines that only show that the log arrives.
	heartbeatInterval = clock.Second
	// sessionTimeout is how long a route outlasts its session's last line.
	sessionTimeout = 30 * clock.Second
	// maxSessionCount and maxHeldBytes bound the memory, also if the tokens are forged.
	maxSessionCount = 1 << 20
	maxHeldBytes    = 64 << 20
	// reportInterval is the interval at which the counts go to an edge, and any loss to the logger.
	reportInterval = 5 * clock.Second
)

// Options are the inputs of NewRouter.
type Options struct {
	// Pop is the PoP of the lines that name none.
	Pop string
	// IsDeclared means that each line counts as spend. One that no edge needs for steering then goes to any edge.
	IsDeclared bool
	// ListEdges returns the edges that send viewers to the PoP.
	ListEdges func() []*Edge
	Logger    *slog.Logger
	// OnInvalidLines, unless nil, gets the first problem of each body that an edge has refused in whole or in part. Any goroutine may call it.
	OnInvalidLines func(problem string)
}

// Router ships the lines of one log. It is safe for concurrent use, and no method waits for an edge.
type Router struct {
	options Options
	ctx     context.Context

	// mutex guards the fields below, and those of each session and Edge.
	mutex    sync.Mutex
	sessions map[uint64]*session
	// search is the next lookup at all edges.
	search lookup
	// busyEdges has each edge that the next Flush has lines or a lookup for.
	busyEdges map[*Edge]struct{}
	// unrouted has the lines that any edge may take.
	unrouted  body
	heldBytes int
	// heartbeat is the newest line that was left out. It goes to any edge unless a line as new has been shipped, because the
	// status shows the time of a PoP's newest line.
	heartbeat                    heldLine
	newestShippedAt, heartbeatAt clock.Millis
	// counts has every line so far. An edge has been told of sentCounts, and the logger of loggedCounts.
	counts, sentCounts, loggedCounts Counts
	reportedAt, sweptAt              clock.Millis
}

// heldLine is a Line that outlasts its parser.
type heldLine struct {
	text []byte
	at   clock.Millis
	// isBilled means that the line has bytes and a token, so that an edge notes its time.
	isBilled bool
}

// NewRouter returns a router whose requests end with ctx.
func NewRouter(ctx context.Context, options Options) *Router {
	return &Router{options: options, ctx: ctx, sessions: map[uint64]*session{}, busyEdges: map[*Edge]struct{}{}}
}

// GetCounts returns the outcomes of all lines so far, but for those that are held or in flight.
func (r *Router) GetCounts() Counts {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.counts
}

// AddLine copies line if it ships it. The next Flush sends it, or the one after its session's lookup.
func (r *Router) AddLine(now clock.Millis, line *Line) {
	token, _, _ := bytes.Cut(line.record.GetStringBytes("token"), []byte("."))
	state, isToken := playback.DecodeUnverified(token)
	added := heldLine{line.Text, line.At, isToken && line.ByteCount > 0}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case len(token) == 0 && line.record.Exists("token"):
		r.counts[Unneeded]++
	case now-line.At > telemetry.MaxWindow:
		r.counts[Stale]++
	case !isToken:
		r.omitLine(now, added, Unattributed)
	case state.Kind == player.Module:
		r.omitLine(now, added, Unneeded)
	default:
		r.routeLine(now, line, added, token, &state)
	}
}

func (r *Router) routeLine(now clock.Millis, line *Line, added heldLine, token []byte, state *playback.State) {
	s := r.sessions[state.Session]
	// A PoP that refuses valid tokens is failing. But forged ones must leave half of the lookups and routes to the other sessions.
	hasSpareRoom := 2*len(r.search.text) < maxLookupPartBytes && 2*len(r.sessions) < maxSessionCount
	if s == nil && line.isUnauthorized("refusal") || (s == nil || s.edge == nil) && !hasSpareRoom && line.isUnauthorized("status") {
		r.omitLine(now, added, Unattributed)
		return
	}
	if s == nil {
		if len(r.sessions) >= maxSessionCount {
			r.omitLine(now, added, Overflow)
			return
		}
		s = &session{settledAt: now}
		r.sessions[state.Session] = s
	}
	if now-s.selectedAt < routineInterval && line.isRoutine() {
		r.omitLine(now, added, Unneeded)
		return
	}
	s.selectedAt = now
	hasRoom := r.scheduleLookup(now, s, func(text []byte) []byte { return r.appendLookupLine(text, line, token, state) })
	switch {
	case s.edge != nil:
		r.shipLine(now, s.edge, added)
	case s.pendingCount > 0 && r.heldBytes < maxHeldBytes:
		added.text = bytes.Clone(added.text)
		s.heldLines = append(s.heldLines, added)
		r.heldBytes += len(added.text)
	case s.pendingCount > 0 || !hasRoom:
		r.omitLine(now, added, Overflow)
	default:
		r.omitLine(now, added, Unattributed)
	}
}

// omitLine handles a line that does not go to its session's edge.
func (r *Router) omitLine(now clock.Millis, line heldLine, outcome Outcome) {
	if r.options.IsDeclared {
		r.shipLine(now, nil, line)
		return
	}
	r.counts[outcome]++
	if line.isBilled && line.at >= r.heartbeat.at && line.at <= now+clock.MaxSkew {
		r.heartbeat = heldLine{append(r.heartbeat.text[:0], line.text...), line.at, true}
	}
}

// shipLine takes nil for any edge.
func (r *Router) shipLine(now clock.Millis, edge *Edge, line heldLine) {
	if line.isBilled && line.at <= now+clock.MaxSkew {
		r.newestShippedAt = max(r.newestShippedAt, line.at)
	}
	next := &r.unrouted
	if edge != nil {
		next = &edge.next
		r.busyEdges[edge] = struct{}{}
	}
	if len(next.text)+len(line.text) > maxBodyBytes {
		r.sendBody(now, edge, next)
	}
	next.text = append(next.text, line.text...)
	next.lineCount++
}

// Flush starts the requests for the lines and lookups since the previous call.
func (r *Router) Flush(now clock.Millis) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.heartbeat.at > r.newestShippedAt && now-r.heartbeatAt >= heartbeatInterval {
		r.heartbeatAt, r.newestShippedAt = now, r.heartbeat.at
		// The line has been counted.
		r.sendBody(now, nil, &body{text: bytes.Clone(r.heartbeat.text)})
	}
	r.sendBody(now, nil, &r.unrouted)
	r.sendLookups(now)
	for edge := range r.busyEdges {
		r.sendBody(now, edge, &edge.next)
	}
	clear(r.busyEdges)
	if now-r.reportedAt >= reportInterval {
		r.reportedAt = now
		r.reportCounts(now)
	}
	if now-r.sweptAt >= sessionTimeout {
		r.sweptAt = now
		maps.DeleteFunc(r.sessions, func(_ uint64, s *session) bool { return now-s.selectedAt > sessionTimeout })
	}
}

// reportCounts makes the counts a metric of one edge, because a reporter serves none.
func (r *Router) reportCounts(now clock.Millis) {
	if recent := r.counts.Subtract(r.loggedCounts); recent.CountLost() > 0 {
		r.options.Logger.Warn("log lines did not reach an edge; the meter has their bytes",
			"stale", recent[Stale], "overflow", recent[Overflow], "failed", recent[Failed], "delivered", recent[Delivered])
	}
	r.loggedCounts = r.counts
	unsent := r.counts.Subtract(r.sentCounts)
	edge := r.selectEdge(now, nil)
	if edge == nil || unsent == (Counts{}) {
		return
	}
	r.sentCounts = r.counts
	go func() {
		err := edge.post(r.ctx, LookupPath+"?"+unsent.formatQuery(), "text/plain", nil, &LookupResult{})
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.recordResult(edge, err)
		if err != nil {
			r.sentCounts = r.sentCounts.Subtract(unsent)
		}
	}()
}

func readClock() clock.Millis { return clock.FromTime(time.Now()) }
