package httpapi

import (
	"bytes"
	"hash/crc32"
	"net/http"
	"slices"
	"strconv"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi/cmcd"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/gate"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/connection"
)

// The estimates, in bit/s, that hls.js and Shaka Player report before they have measured anything.
const (
	hlsDefaultThroughput   = 500_000
	shakaDefaultThroughput = 1_000_000
)

// handleSteer answers every authorized request with 200 and a valid steering manifest, because most players stop
// polling after an error.
func (s *Server) handleSteer(writer http.ResponseWriter, request *http.Request) {
	polls := make([]polling.Poll, 1)
	target, isAuthorized := s.parsePoll(request, []byte(request.URL.RawQuery), &polls[0])
	var hasBetterPeer bool
	handlePoll := func(now clock.Millis, edge Edge) {
		edge.HandlePolls(now, polls)
		hasBetterPeer = edge.ShouldRedirect(now)
	}
	switch {
	case !isAuthorized:
		s.refusePoll(writer)
	case target.hasNewerSettings:
		s.repeatReply(writer, request, target, &polls[0])
	case s.enterCore(writer, request, Edge.ShouldRedirect, handlePoll):
		applyConnectionLimits(writer, connection.FindConn(writer, request), target, &polls[0], hasBetterPeer)
		s.writeReply(writer, nil, target, &polls[0])
	}
}

func (s *Server) refusePoll(writer http.ResponseWriter) {
	s.metrics.polls[polling.Expired].Inc()
	refuse(writer, http.StatusForbidden, unauthorizedProblem)
}

// parsePoll fills in the request of p. It overwrites rawQuery, which is a copy of the request's query.
func (s *Server) parsePoll(request *http.Request, rawQuery []byte, p *polling.Poll) (target reloadTarget, isAuthorized bool) {
	c := s.getCatalog()
	q := parseQuery(request, rawQuery)
	addCount(s.metrics.badKeys, q.record.BadKeyCount)
	p.State, p.Source, isAuthorized = s.authenticate(c, request, &q)
	if !isAuthorized {
		return reloadTarget{}, false
	}
	target = c.findReloadTarget(request)
	target.readManifestPops(c, q.pops)
	target.readToken(q.token)
	p.ManifestPops = target.manifestPops
	if string(q.module) == "1" {
		p.State.Kind = player.Module
	}
	if !c.hasIdentifiers(&p.State) {
		target.hasNewerSettings = true
		return target, true
	}
	isRelative := s.resolveRelativePathway(c, &q)
	target.selectReportedPath(p, c, &q)
	target.used.isRelative = isRelative
	if len(q.echoedEstimate) > 0 {
		echoedEstimate, _ := strconv.ParseUint(string(q.echoedEstimate), 16, 32)
		p.EchoedEstimate = uint32(echoedEstimate)
	}
	p.MayBeDASH = !q.isHLS
	p.Flags = convertResuming(&q.record)
	p.Measurement = c.convertRecord(&p.State, &q.record)
	if string(q.module) == "1" {
		elapsedMs, _ := strconv.ParseUint(string(q.elapsed), 10, 32)
		p.ElapsedMs = uint32(elapsedMs)
		p.OverheadKbps = q.record.OverheadKbps
		p.Measurement.Path = p.Pathway
	}
	return target, true
}

// resolveRelativePathway replaces gate.RelativePathwayName in q by the name of the PoP in its playback token, and reports whether it did.
func (s *Server) resolveRelativePathway(c *catalog, q *query) bool {
	if string(bytes.Trim(q.pathways, `" `)) != gate.RelativePathwayName {
		return false
	}
	joined, isValid := s.tokens.Verify(q.token)
	if !isValid || int(joined.Path) >= len(c.topology.Pops) {
		return false
	}
	q.pathways = []byte(c.topology.Pops[joined.Path].Name)
	return true
}

func convertResuming(record *cmcd.Record) player.ReportFlags {
	if record.Fields&cmcd.Resuming != 0 {
		return player.Resuming
	}
	return 0
}

// selectReportedPath reads the pathway parameters. dash.js lists all pathways used since its last request, in no
// reliable order, so a failover that awaits payment takes precedence, then the directed path, and otherwise the last known one.
func (t *reloadTarget) selectReportedPath(p *polling.Poll, c *catalog, q *query) {
	p.Pathway = topology.NoPop
	var isSpare, awaitsPayment, listsDirectedPop bool
	throughputs := q.throughputs
	for name := range bytes.SplitSeq(q.pathways, []byte(",")) {
		var throughput []byte
		throughput, throughputs, _ = bytes.Cut(throughputs, []byte(","))
		name = bytes.Trim(name, `" `)
		pop := c.findPathway(p.State.Cohort, name)
		listsDirectedPop = listsDirectedPop || pop == p.State.Path
		if pop == topology.NoPop || awaitsPayment {
			continue
		}
		awaitsPayment = isUnpaidFailover(c.topology, &p.State, pop)
		if awaitsPayment || p.Pathway == topology.NoPop || p.Pathway != p.State.Path {
			isSpare = string(name) != c.topology.Pops[pop].Name
			p.Pathway = pop
			p.EstimateKbps = parseEstimate(throughput)
			p.EstimateDigest = crc32.ChecksumIEEE(throughput)
		}
	}
	t.used = pathway{pop: p.Pathway, isSpare: isSpare}
	t.hasUnpaidFailover, t.directedPop = awaitsPayment && listsDirectedPop, p.State.Path
}

// isUnpaidFailover reports whether the gate of pop holds the player of state until an edge has charged it there. A player that
// has just been moved away from pop may still list it.
func isUnpaidFailover(t *topology.Topology, state *playback.State, pop topology.PopID) bool {
	isLeaving := pop == state.PreviousPath && state.IssuedAt-state.MovedAt < polling.MoveGrace
	return t.Pops[pop].Gate != "" && state.IsUnpaidAt(t, pop) && !isLeaving
}

// keepDirectedPath keeps the payment for a failover from directing the player of p to a PoP that an override excludes. That
// PoP's gate serves the requests that it holds, and the reply names target.directedPop again if the core lists it as a fallback.
func (s *Server) keepDirectedPath(target reloadTarget, p *polling.Poll) {
	if !target.hasUnpaidFailover || p.State.Path != target.used.pop {
		return
	}
	listed := slices.Clone(p.Pathways.List())
	if !slices.Contains(listed, target.directedPop) || s.options.GetSettings().IsPopAllowed(p.RepliedAt, p.State.Cohort, p.State.Path) {
		return
	}
	p.State.Path, p.Pathways = target.directedPop, player.Pathways{}
	p.Pathways.Add(target.directedPop)
	for _, pop := range listed[1:] {
		p.Pathways.Add(pop)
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
