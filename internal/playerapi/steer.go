package playerapi

import (
	"bytes"
	"net/http"
	"strconv"
	"sync"
	"time"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/numeric"
	"kiwara.example/steer/internal/playback"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/topology"
)

const (
	// moveGrace is the time after a move in which a player may still name its previous path, and in which its own
	// throughput estimate still describes that path.
	moveGrace = 6 * clock.Second
	// maxPendingPolls is the number of requests waiting for the core beyond which a request is answered without it.
	maxPendingPolls = 4096
	// The estimates, in bit/s, that hls.js and Shaka Player report before they have measured anything.
	hlsDefaultThroughput, shakaDefaultThroughput = 500_000, 1_000_000
)

// poll is one steering request on its way to a reply.
type poll struct {
	// state is the echoed state, and then the state of the reply.
	state playback.State
	kind  credential
	// reportedPath is the pathway that the player names, or topology.NoPop.
	reportedPath topology.PopID
	// estimateKbps is the player's own throughput estimate for reportedPath, or 0.
	estimateKbps uint32
	measurement  measurement

	now        clock.Millis
	expired    bool
	ttl        clock.Millis
	pathways   pathwayList
	useSibling bool
	// isCharged means that the core has charged the request's failed segments to the budget.
	isCharged bool
	// buffer holds the query, and then the response's body.
	buffer []byte
}

var polls = sync.Pool{New: func() any { return &poll{} }}

var monotonicOrigin = time.Now()

func readMonotonicClock() clock.Millis { return clock.FromDuration(time.Since(monotonicOrigin)) }

// handleSteer answers every authorized request with 200 and a valid steering manifest, because most players stop
// polling after an error.
func (s *Server) handleSteer(writer http.ResponseWriter, request *http.Request) {
	c, p := s.getCatalog(), polls.Get().(*poll)
	defer polls.Put(p)
	*p = poll{ttl: c.interval, buffer: append(p.buffer[:0], request.URL.RawQuery...)}
	q := parseQuery(request, p.buffer)
	addCount(s.metrics.badKeys, q.record.BadKeyCount)
	if p.state, p.kind = s.authenticate(c, request, &q); p.kind != credentialNone {
		p.selectReportedPath(c, &q)
		p.measurement = c.convertRecord(p.state.Cohort, &q.record)
		if !s.answerPoll(writer, request, c, p) {
			return
		}
	}
	if p.kind == credentialNone || p.expired {
		s.metrics.unauthorizedPolls.Inc()
		refuse(writer, http.StatusForbidden, unauthorizedProblem)
		return
	}
	s.writeManifest(writer, request, c, p)
}

// selectReportedPath reads the pathway parameters. dash.js lists all pathways used since its last request, in no
// reliable order, so the directed path takes precedence and otherwise the last known one.
func (p *poll) selectReportedPath(c *catalog, q *query) {
	p.reportedPath = topology.NoPop
	throughputs := q.throughputs
	for name := range bytes.SplitSeq(q.pathways, []byte(",")) {
		var throughput []byte
		throughput, throughputs, _ = bytes.Cut(throughputs, []byte(","))
		if pop := c.findPathway(p.state.Cohort, bytes.Trim(name, `" `)); pop != topology.NoPop {
			if p.reportedPath, p.estimateKbps = pop, parseEstimate(throughput); pop == p.state.Path {
				return
			}
		}
	}
}

// parseEstimate converts a throughput parameter from bit/s to kbit/s. It returns 0 for anything but a measurement.
func parseEstimate(text []byte) uint32 {
	whole, _, _ := bytes.Cut(bytes.Trim(text, `" `), []byte("."))
	bitsPerSecond, err := strconv.ParseUint(string(whole), 10, 64)
	if err != nil || bitsPerSecond == hlsDefaultThroughput || bitsPerSecond == shakaDefaultThroughput {
		return 0
	}
	return uint32(min(bitsPerSecond/1000, maxThroughputKbps))
}

// answerPoll fills in the reply of p. It returns false if it has declined the request.
func (s *Server) answerPoll(writer http.ResponseWriter, request *http.Request, c *catalog, p *poll) bool {
	defer s.pendingPollCount.Add(-1)
	if s.pendingPollCount.Add(1) > maxPendingPolls {
		s.metrics.shedPolls.Inc()
		p.now, p.ttl = readMonotonicClock()+clock.Millis(s.clockOffset.Load()), 2*c.interval
		p.expired = !renewOrExpire(p.now, &p.state, p.kind)
		p.state.ConvertTimes(s.clocks.Load())
		p.pathways = c.listPathways(p.now, &p.state, p.findFirstPathway(), nil)
		return true
	}
	return s.enterCore(writer, request, func(now clock.Millis, edge Edge) {
		s.publishClocks(now, edge)
		p.state.ConvertTimes(edge.GetClocks())
		if p.now, p.expired = now, !renewOrExpire(now, &p.state, p.kind); !p.expired {
			s.decide(c, p, edge)
			p.pathways = c.listPathways(now, &p.state, p.findFirstPathway(), edge.GetFallbackPops(p.state.Cohort))
		}
	})
}

// findCurrentPath returns the path that the player uses, or topology.NoPop for a joiner. An echoed move counts as
// made for moveGrace; after that, the player is believed.
func (p *poll) findCurrentPath() topology.PopID {
	isMoving := p.reportedPath == p.state.PreviousPath && p.now-p.state.MovedAt < moveGrace
	if p.state.Path == topology.NoPop || p.reportedPath == topology.NoPop || isMoving {
		return p.state.Path
	}
	return p.reportedPath
}

// findFirstPathway returns the pathway that a reply lists first. Without a new directive, that is the one in use.
func (p *poll) findFirstPathway() topology.PopID {
	if path := p.findCurrentPath(); path != topology.NoPop {
		return path
	}
	return p.reportedPath
}

// decide gives the core the session's report and applies the directive to p.
func (s *Server) decide(c *catalog, p *poll, edge Edge) {
	current := s.sessions.findOrCreate(p.now, p.state.Session)
	if current == nil {
		s.metrics.shedPolls.Inc()
		p.ttl = 2 * c.interval
		return
	}
	if p.kind == credentialAnonymous && current.issued.IssuedAt != 0 {
		// A repeated first request is not a new viewer. The player may have missed the last reply, so it is admitted only
		// if it is already on its path.
		p.state.Cohort = current.issued.Cohort
		if p.reportedPath == current.issued.Path {
			p.state.Path = p.reportedPath
		}
	}
	if current.issued.IssuedAt != 0 && (p.kind == credentialAnonymous || p.state.IssuedAt < current.echoed.IssuedAt) {
		// The player may hold a lower ceiling than that in its state. But a state of an unknown clock may also be newer.
		held, issued, ladder := p.state.Ceiling, current.issued.Ceiling, c.topology.Ladder
		if held.Kbps == 0 || issued.RungAfterReply(ladder, p.now) < held.RungAfterReply(ladder, p.now) {
			p.state.Ceiling, p.state.PricedPath = issued, current.issued.PricedPath
		}
	}
	if !current.takeReportSlot(p.now, c.interval, burstLength) {
		s.metrics.rateLimitedPolls.Inc()
		return
	}
	s.metrics.decidedPolls.Inc()
	path := p.findCurrentPath()
	errorCount := p.collectMeasurements(current, path)
	s.report[0] = player.Report{
		Session: p.state.Session, Cohort: p.state.Cohort, Path: path,
		Held: p.state.Ceiling, HeldIssuedAt: p.state.IssuedAt, HeldIssuedClock: p.state.Ceiling.Clock,
		GatedKbps: current.permit.findUnpaidCeiling(p.now, c, &p.state),
	}
	current.takePending(&s.report[0])
	edge.HandleReports(p.now, s.report[:], s.directive[:])

	directive := &s.directive[0]
	// The core charges no failure of a joiner, or of a session that holds the lowest rung.
	p.isCharged = errorCount > 0 && uint32(s.report[0].ErrorCount) >= errorCount && directive.Ceiling.Kbps != 0 &&
		path != topology.NoPop && p.state.Ceiling.RungAt(c.topology.Ladder, p.now) > 0
	current.echoed, current.polledAt = p.state, p.now
	applyDirective(&p.state, path, directive)
	current.issued = p.state
	p.reportedPath = selectKnownPop(p.state.Path, p.reportedPath)
	p.ttl, p.useSibling = max(p.ttl, numeric.RoundUp(clock.Millis(directive.ReportAfterMs), clock.Second)), directive.UseSibling
}

// collectMeasurements adds the request's own values to the session's pending ones. A player sends a request no earlier
// than the TTL allows, so PollDueAt dates them however long the request has queued. It returns the request's number of
// errors on path.
func (p *poll) collectMeasurements(current *session, path topology.PopID) (errorCount uint32) {
	m := &p.measurement
	hasOwnSource := m.path != topology.NoPop
	m.at = min(p.state.PollDueAt, p.now)
	m.restrictToPath(path)
	// The estimate averages over the session, so any measurement of one request is better.
	describesPath := p.kind == credentialReload && p.reportedPath == p.state.Path &&
		(p.state.PreviousPath == topology.NoPop || p.now-p.state.MovedAt >= moveGrace)
	if p.estimateKbps > 0 && describesPath && !hasOwnSource && (m.flags|current.pending.flags)&player.HasThroughput == 0 {
		m.throughputKbps, m.flags = p.estimateKbps, m.flags|player.HasThroughput
	}
	errorCount = m.errorCount
	current.addMeasurement(p.now, m)
	return errorCount
}

// applyDirective updates the state of a session on path. Its times are on the directive's clock.
func applyDirective(state *playback.State, path topology.PopID, directive *player.Directive) {
	state.IssuedAt = directive.IssuedAt
	if directive.MoveTo != topology.NoPop {
		state.Path, state.PreviousPath, state.MovedAt = directive.MoveTo, path, directive.IssuedAt
	} else if path != state.Path {
		state.Path, state.PreviousPath, state.MovedAt = path, topology.NoPop, 0
	}
	if directive.Ceiling.Kbps != 0 {
		state.Ceiling, state.PricedPath = directive.Ceiling, state.Path
	}
}

func selectKnownPop(preferred, fallback topology.PopID) topology.PopID {
	if preferred != topology.NoPop {
		return preferred
	}
	return fallback
}
