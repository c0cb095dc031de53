//go:build extended

package promises

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/gobwas/ws"
	"github.com/gobwas/ws/wsutil"
)

// lateMarginMs is the time before its deadline at which a player takes a delayed reply.
const lateMarginMs = 30

// runSteering polls at each TTL. Three in four module players keep a WebSocket instead, and poll between connections.
func (w *world) runSteering(ctx context.Context, p *fieldPlayer, random *rand.Rand) {
	usesSocket := p.kind == modulePlayer && random.IntN(4) != 0
	takenMs := w.getTimeMs()
	for ttlMs := int64(0); p.waitForReportTime(ctx, ttlMs); {
		if usesSocket {
			w.runSocket(ctx, p, &takenMs, random)
		}
		ttlMs = w.pollEdge(ctx, p, &takenMs, random)
	}
}

// waitForReportTime reports whether ctx is still active after ttlMs, or after a request for an earlier report.
func (p *fieldPlayer) waitForReportTime(ctx context.Context, ttlMs int64) bool {
	select {
	case <-ctx.Done():
	case <-p.reportRequests:
	case <-time.After(time.Duration(ttlMs) * time.Millisecond):
	}
	return ctx.Err() == nil
}

// beginReport returns the next request of p and its CMCD. CMCD cannot say that a measurement is old, so a delayed one
// is left out.
func (w *world) beginReport(p *fieldPlayer) (e exchange, cmcd string) {
	e = w.beginExchange(p.viewer, w.getTimeMs())
	cmcd = "v=2"
	if p.isResuming {
		e.IsResuming = true
		cmcd += `,com.kiwara-rs="1"`
	}
	errorCount := p.errorCount
	p.errorCount = 0
	if e.MeasuredMs != e.SentMs {
		e.MeasuredMs = noTime
		return e, cmcd
	}
	state := "p"
	if p.isPaused {
		state = "a"
	}
	_, throughputKbps, bufferMs := w.measure(p.viewer, e.SentMs)
	// A throughput that never changes would say that no download completes.
	throughputKbps += throughputKbps * int(p.activeMs%97) / 1000
	cmcd += fmt.Sprintf(",sta=%s,bl=(%d),br=(%d),mtp=(%d)", state, bufferMs, computeBandwidthKbps(p.ceiling.findRung(e.SentMs)), throughputKbps)
	if errorCount > 0 {
		cmcd += ",ec=(" + strings.TrimSpace(strings.Repeat(`"request" `, errorCount)) + ")"
	}
	return e, cmcd
}

// pollEdge makes one steering request, and returns the time until the next. takenMs is when p took its last reply.
func (w *world) pollEdge(ctx context.Context, p *fieldPlayer, takenMs *int64, random *rand.Rand) (ttlMs int64) {
	w.Lock()
	e, cmcd := w.beginReport(p)
	requestURL := fmt.Sprintf("%s/v1/steer?%s&_HLS_pathway=%s&CMCD=%s", w.publicURLs[edgeNames[p.edge]], p.query, pops[p.path].Name, url.QueryEscape(cmcd))
	w.Unlock()
	if p.kind == modulePlayer {
		requestURL += fmt.Sprint("&module=1&elapsed=", e.SentMs-*takenMs)
	}
	var reply steeringReply
	err := sendJSON(ctx, p.client, http.MethodGet, requestURL, nil, &reply)
	deadlineMs := e.SentMs + cmp.Or(reply.DeadlineMs, replyTimeoutMs)
	isDelivered := err == nil && deliverReply(ctx, deadlineMs-w.getTimeMs(), random)
	w.Lock()
	defer w.Unlock()
	if err != nil {
		p.edge = selectPeer(e.Edge, random)
		p.failedPollCount++
	}
	if isDelivered && w.getTimeMs() <= deadlineMs && w.takeFieldReply(p, &e, reply, e.SentMs) {
		*takenMs = e.TakenMs
	}
	w.record.Exchanges = append(w.record.Exchanges, e)
	return max(reportIntervalMs, reply.TTL*1000)
}

// deliverReply loses some replies, and delays some until just before their deadline, which is remainingMs from now.
func deliverReply(ctx context.Context, remainingMs int64, random *rand.Rand) bool {
	if random.IntN(8) == 0 {
		sleepFor(ctx, remainingMs-lateMarginMs)
	}
	return random.IntN(lossDivisor) != 0 && ctx.Err() == nil
}

// takeFieldReply applies reply, whose durations count from sentMs, and reports false if it is too late.
func (w *world) takeFieldReply(p *fieldPlayer, e *exchange, reply steeringReply, sentMs int64) bool {
	if sentMs <= p.fallbackMs {
		return false
	}
	pathways := findPops(reply.Pathways)
	isAdmission := e.IsResuming && p.isResuming && reply.IsAdmitted
	isMove := pathways[0] != p.path
	if isMove || isAdmission {
		e.MoveTo = pathways[0]
		// A standard player that has failed over also returns to a first pathway that it has itself named, or had before.
		e.IsUndirected = p.kind == standardPlayer && (pathways[0] == e.Path || pathways[0] == p.pathways[0])
	}
	if p.kind == modulePlayer {
		e.Ceiling = ceiling{Rung: findVariant(reply.Grant[0].Kbps), HoldUntilMs: sentMs + reply.Grant[0].UntilMs, ReducedUntilMs: sentMs + reply.Grant[1].UntilMs}
	}
	if !w.takeReply(p.viewer, e) {
		return false
	}
	if p.kind == modulePlayer {
		p.bucket.renewGrant(reply, sentMs, e.TakenMs)
		p.fallbacks = findPops(reply.Fallbacks)
		p.idleUntilMs = sentMs + reply.Grant[len(reply.Grant)-1].UntilMs
	}
	if isAdmission {
		p.isResuming = false
		p.needsAdmission = false
		p.activeMs = e.TakenMs
	}
	if e.MoveTo != noPop {
		p.isUndirected = e.IsUndirected
		p.hasUnusedMove = true
	}
	if isMove && p.kind == modulePlayer {
		select {
		case p.moves <- struct{}{}:
		default:
		}
	}
	p.pathways = pathways
	p.expiresMs = sentMs + w.record.Field.getURLLifetimeMs()
	origin, query, _ := strings.Cut(reply.ReloadURI, "/v1/steer?")
	p.query = query
	p.edge = w.routeRequest(*e, w.findEdge(origin))
	p.failedPollCount = 0
	return true
}

// socket is one WebSocket connection of a player. The world's mutex guards its fields.
type socket struct {
	connection net.Conn
	// reports is indexed by the report's number, less 1.
	reports                  []exchange
	sequence, takenMs, ttlMs int64
}

// runSocket reports over one connection, until it fails or a directive names another edge.
func (w *world) runSocket(ctx context.Context, p *fieldPlayer, takenMs *int64, random *rand.Rand) {
	w.Lock()
	socketURL := strings.Replace(w.publicURLs[edgeNames[p.edge]], "http", "ws", 1) + "/v1/socket?" + p.query
	w.Unlock()
	connection, _, _, err := ws.Dialer{Timeout: replyTimeoutMs * time.Millisecond}.Dial(ctx, socketURL)
	if err != nil {
		return
	}
	s := &socket{connection: connection, takenMs: *takenMs, ttlMs: reportIntervalMs}
	connected, disconnect := context.WithCancel(ctx)
	hasEnded := make(chan struct{})
	go func() {
		defer close(hasEnded)
		defer connection.Close()
		w.sendReports(connected, p, s)
	}()
	w.receiveDirectives(connected, p, s, random)
	disconnect()
	<-hasEnded
	*takenMs = s.takenMs
}

func (w *world) sendReports(ctx context.Context, p *fieldPlayer, s *socket) {
	for ttlMs := int64(0); p.waitForReportTime(ctx, ttlMs); {
		w.Lock()
		e, cmcd := w.beginReport(p)
		s.reports = append(s.reports, e)
		w.record.Exchanges = append(w.record.Exchanges, e)
		line := fmt.Appendf(nil, "%d %d %d %s %s", len(s.reports), s.sequence, e.SentMs-s.takenMs, pops[p.path].Name, cmcd)
		ttlMs = s.ttlMs
		w.Unlock()
		if wsutil.WriteClientText(s.connection, line) != nil {
			return
		}
	}
}

// receiveDirectives also ends after socketTimeout, since an edge answers the first report that follows 7 s without a directive.
func (w *world) receiveDirectives(ctx context.Context, p *fieldPlayer, s *socket, random *rand.Rand) {
	const socketTimeout = 13 * time.Second
	for isRedirected := false; !isRedirected; {
		_ = s.connection.SetReadDeadline(time.Now().Add(socketTimeout))
		text, err := wsutil.ReadServerText(s.connection)
		if err != nil {
			return
		}
		var reply steeringReply
		if err := json.Unmarshal(text, &reply); err != nil {
			panic(fmt.Sprintf("directive %q: %v", text, err))
		}
		var e exchange
		w.update(func() { e = s.reports[reply.ReportNumber-1] })
		if deliverReply(ctx, e.SentMs+reply.DeadlineMs-w.getTimeMs(), random) {
			w.update(func() {
				w.takeSocketDirective(p, s, e, reply)
				isRedirected = p.edge != e.Edge
			})
		}
	}
}

// takeSocketDirective records a directive as an exchange that starts replyTimeoutMs before its deadline, which is the
// earliest time at which the edge can have decided.
func (w *world) takeSocketDirective(p *fieldPlayer, s *socket, report exchange, reply steeringReply) {
	e := report
	e.MeasuredMs = noTime
	e.SentMs += reply.DeadlineMs - replyTimeoutMs
	e.IsPushed = e.SentMs > report.SentMs+playerTickMs
	if reply.Sequence <= s.sequence || !w.takeFieldReply(p, &e, reply, report.SentMs) {
		return
	}
	s.sequence = reply.Sequence
	s.takenMs = e.TakenMs
	s.ttlMs = reply.TTL * 1000
	w.record.Exchanges = append(w.record.Exchanges, e)
	if e.MoveTo != noPop {
		p.requestReport()
	}
}
