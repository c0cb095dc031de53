package httpapi

import (
	"bytes"
	"errors"
	"net/http"
	"runtime"
	"slices"
	"strconv"

	"github.com/gobwas/ws"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/httpapi/cmcd"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/connection"
)

const (
	// A socket's route is socketRouteFlag, the index of its loop, and a number of socketNumberBits.
	socketRouteFlag  = 1 << 31
	socketNumberBits = 24
	// keepAliveInterval is the time after which a report gets a directive even if nothing has changed.
	keepAliveInterval = 7 * clock.Second
	// pushChunkLength pushes take about 1 ms.
	pushChunkLength = 64
)

// socket is the state of one module player's WebSocket.
type socket struct {
	connection *connection.Conn
	target     reloadTarget
	route      uint32
	// held is the state that the player is known to have taken, and source says where it came from.
	held   playback.State
	source polling.Source
	// sent holds the states of the last directives, at their sequence modulo its length.
	sent     [3]playback.State
	sequence uint32
	sentTTL  clock.Millis
	// isUndirected is that of the last directive.
	isUndirected bool
	// expectsReply is that of the newest report.
	expectsReply bool
	// reportNumber is that of the newest report, which the core handled at reportedAt. The player sent it earlier, so a
	// duration that counts from there ends no later on the player than on the edge.
	reportNumber uint32
	reportedAt   clock.Millis
}

func (s *socket) getSent(sequence uint32) *playback.State {
	return &s.sent[sequence%uint32(len(s.sent))]
}

// handleSocket opens a WebSocket for an authorized player.
func (s *Server) handleSocket(writer http.ResponseWriter, request *http.Request) {
	var poll polling.Poll
	target, isAuthorized := s.parsePoll(request, []byte(request.URL.RawQuery), &poll)
	if isAuthorized && poll.Source != polling.FromAnonymous {
		s.options.Do(func(now clock.Millis, _ Edge) { isAuthorized = now < poll.State.ExpiresAt })
	}
	if !isAuthorized {
		s.refusePoll(writer)
		return
	}
	if target.hasNewerSettings {
		deferRequest(writer)
		return
	}
	if !admitConnection(writer, connection.FindConn(writer, request)) {
		refuse(writer, http.StatusServiceUnavailable, "this edge is at its limit of connections; poll, and try again later")
		return
	}
	poll.State.Kind = player.Module
	connection.Upgrade(writer, request, &socket{target: target, held: poll.State, source: poll.Source})
}

// socketReport is a parsed message of a player.
type socketReport struct {
	number, sequence, elapsedMs uint32
	socketSample
	// deferred was taken deferredAgeMs earlier, unless that is 0.
	deferred      socketSample
	deferredAgeMs uint32
}

type socketSample struct {
	pathway []byte
	record  cmcd.Record
}

var errMalformedReport = errors.New("a report is NUMBER SEQUENCE ELAPSED PATHWAY CMCD, with a rising NUMBER, and perhaps a line AGE PATHWAY CMCD")

func (r *socketReport) parse(message []byte) error {
	line, deferredLine, _ := bytes.Cut(bytes.TrimSpace(message), []byte("\n"))
	if err := r.parseLine(line, &r.number, &r.sequence, &r.elapsedMs); err != nil || len(deferredLine) == 0 {
		return err
	}
	err := r.deferred.parseLine(deferredLine, &r.deferredAgeMs)
	r.deferredAgeMs = max(r.deferredAgeMs, 1)
	return err
}

// parseLine stores the fields that precede the sample in numbers.
func (s *socketSample) parseLine(line []byte, numbers ...*uint32) error {
	for _, target := range numbers {
		var field []byte
		field, line, _ = bytes.Cut(line, []byte(" "))
		value, err := strconv.ParseUint(string(field), 10, 32)
		if err != nil {
			return errMalformedReport
		}
		*target = uint32(value)
	}
	s.pathway, line, _ = bytes.Cut(line, []byte(" "))
	s.record.Parse(bytes.TrimSpace(line))
	return nil
}

// TakeMessage implements connection.Handler.
func (h *loopHandler) TakeMessage(c *connection.Conn, message []byte) {
	s := c.Value.(*socket)
	var report socketReport
	if report.parse(message) != nil || report.number <= s.reportNumber {
		c.CloseWebSocket(ws.StatusInvalidFramePayloadData, errMalformedReport.Error())
		return
	}
	if s.connection == nil {
		h.registerSocket(c, s)
	}
	poll := h.convertReport(s, &report)
	// Of several reports that arrive together, only the newest is decided. That bounds the work that a client can cause.
	if last := len(h.polls) - 1; last >= 0 && h.senders[last].connection == c {
		if h.polls[last].Pathway == poll.Pathway {
			poll.Measurement.ErrorCount += h.polls[last].Measurement.ErrorCount
		}
		h.polls[last] = poll
		return
	}
	h.polls = append(h.polls, poll)
	h.senders = append(h.senders, sender{connection: c})
}

func (h *loopHandler) convertReport(s *socket, report *socketReport) polling.Poll {
	s.reportNumber = report.number
	if report.sequence > 0 && report.sequence <= s.sequence && s.sequence-report.sequence < uint32(len(s.sent)) {
		s.held = *s.getSent(report.sequence)
		s.source = polling.FromReload
	}
	addCount(h.server.metrics.badKeys, report.record.BadKeyCount+report.deferred.record.BadKeyCount)
	c := h.server.getCatalog()
	poll := polling.Poll{
		State: s.held, Source: s.source, Pathway: c.findPathway(s.held.Cohort, report.pathway), Route: s.route,
		Measurement: c.convertRecord(&s.held, &report.record), ElapsedMs: report.elapsedMs,
		Flags: player.AcceptsPush | convertResuming(&report.record), IsOpening: report.sequence == 0,
		ManifestPops: s.target.manifestPops, OverheadKbps: report.record.OverheadKbps,
	}
	if report.record.CeilingKbps != 0 {
		channel := &c.channels[s.held.Channel]
		poll.HeldLimitKbps = channel.Ladder[topology.Ladder(channel.limitsKbps).FindRung(report.record.CeilingKbps)]
	}
	poll.Measurement.Path = poll.Pathway
	if poll.DeferredAgeMs = report.deferredAgeMs; poll.DeferredAgeMs != 0 {
		poll.Deferred = c.convertRecord(&s.held, &report.deferred.record)
		poll.Deferred.Path = c.findPathway(s.held.Cohort, report.deferred.pathway)
	}
	s.expectsReply = poll.Measurement.ExpectsReply()
	return poll
}

func (h *loopHandler) registerSocket(c *connection.Conn, s *socket) {
	for s.route == 0 || h.sockets[s.route] != nil {
		h.socketNumber = (h.socketNumber + 1) % (1 << socketNumberBits)
		s.route = socketRouteFlag | uint32(h.loop.Index)<<socketNumberBits | h.socketNumber
	}
	s.connection = c
	h.sockets[s.route] = s
}

// answerReport sends the reply of p, unless the player has no use for it.
func (h *loopHandler) answerReport(s *socket, p *polling.Poll, shouldClose bool) {
	h.server.metrics.polls[p.Outcome].Inc()
	if p.Outcome == polling.Expired {
		s.connection.CloseWebSocket(ws.StatusPolicyViolation, unauthorizedProblem)
		return
	}
	s.reportedAt = p.RepliedAt
	sentAge := p.RepliedAt - s.getSent(s.sequence).IssuedAt
	// A new TTL is no news: in an overload it differs at each report, and a reply costs more than a report.
	hasNews := s.expectsReply || p.UsePeer || p.HasNewOverhead || p.IsUndirected != s.isUndirected || !p.IsAdmitted || p.MustAwaitSeat() || sentAge >= keepAliveInterval
	// A reply without a directive repeats the held state, and would undo a directive that the report has crossed.
	mayHaveCrossed := s.held.IssuedAt < s.getSent(s.sequence).IssuedAt && sentAge <= 2*player.ReplyTimeout
	if p.HasDirective || p.State.Tab != s.held.Tab || hasNews && !mayHaveCrossed {
		h.sendDirective(s, p)
	}
	if shouldClose {
		s.closeForPeer()
	}
}

func (s *socket) closeForPeer() {
	s.connection.CloseWebSocket(ws.StatusGoingAway, "this edge is starting, draining or cut off; connect again")
}

func (h *loopHandler) sendDirective(s *socket, p *polling.Poll) {
	s.sequence++
	*s.getSent(s.sequence) = p.State
	s.sentTTL = p.TTL
	s.isUndirected = p.IsUndirected
	body := h.server.appendMembers(h.buffer[:0], &s.target, p, s.reportedAt)
	body = appendMember(body, `,"X-SEQUENCE":`, s.sequence)
	body = appendMember(body, `,"X-REPORT":`, s.reportNumber)
	body = appendMember(body, `,"X-DEADLINE-MS":`, p.RepliedAt+player.ReplyTimeout-s.reportedAt)
	if p.MayDefer {
		body = append(body, `,"X-MAY-DEFER":true`...)
	}
	body = append(body, '}')
	h.buffer = body
	s.connection.SendText(h.buffer)
}

// DeliverPushes sends those of pushes that are for a WebSocket. It does not block, and retains no part of pushes.
func (s *Server) DeliverPushes(pushes []edge.Push) {
	var pushesByLoop [connection.MaxLoopCount][]edge.Push
	for _, push := range pushes {
		if push.Route&socketRouteFlag != 0 {
			index := push.Route >> socketNumberBits % connection.MaxLoopCount
			pushesByLoop[index] = append(pushesByLoop[index], push)
		}
	}
	for index, h := range s.loopHandlers {
		if batch := pushesByLoop[index]; len(batch) > 0 {
			go h.sendPushesInChunks(batch)
		}
	}
}

// sendPushesInChunks lets the loop answer reports between the chunks.
func (h *loopHandler) sendPushesInChunks(pushes []edge.Push) {
	for chunk := range slices.Chunk(pushes, pushChunkLength) {
		h.loop.Do(func() { h.sendPushes(chunk) })
		runtime.Gosched()
	}
}

func (h *loopHandler) sendPushes(pushes []edge.Push) {
	for index := range pushes {
		push := &pushes[index]
		s := h.sockets[push.Route]
		if s == nil {
			continue
		}
		state := *s.getSent(s.sequence)
		// A reply to a later report, or of a restarted core, supersedes the push. Within one millisecond the order is
		// unknown, and the push could undo a move.
		if state.GetKey() != push.Session || state.IssuedAt >= push.Directive.IssuedAt || state.Ceiling.Clock != push.Directive.Clock {
			continue
		}
		if s.reportedAt >= push.Directive.IssuedAt+player.ReplyTimeout {
			// The push has missed its deadline while it waited for this loop.
			continue
		}
		state.ApplyDirective(push.Path, &push.Directive)
		reply := polling.Reply{RepliedAt: push.Directive.IssuedAt, TTL: s.sentTTL, Pathways: push.Pathways, IsAdmitted: true, IsUndirected: s.isUndirected}
		reply.UsePeer = push.Directive.RedirectToPeer
		h.sendDirective(s, &polling.Poll{State: state, Reply: reply})
		if reply.UsePeer && h.server.options.BehindBalancer {
			s.closeForPeer()
		}
	}
}
