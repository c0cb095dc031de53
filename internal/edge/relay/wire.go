package relay

import (
	"fmt"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/edge/polling"
	"kiwara.example/steer/internal/protocol/playback"
	"kiwara.example/steer/internal/protocol/player"
)

const (
	// ContentType names the format that this file defines: each field in the order given here, as a varint.
	ContentType = "application/vnd.steer.packed.v2"
	// MaxMessageCount bounds each list of a request.
	MaxMessageCount = 8192
	// MaxRequestBytes bounds a whole request.
	MaxRequestBytes = 4 << 20
)

// AppendRequest appends the route and the messages of e to data.
func (e *Exchange) AppendRequest(data []byte) []byte { return encode(data, e.visitRequest) }

// AppendResponse appends the replies and the pushes of e to data.
func (e *Exchange) AppendResponse(data []byte) []byte { return encode(data, e.visitResponse) }

// DecodeRequest replaces e with the request in data. It reuses the arrays of e.
func (e *Exchange) DecodeRequest(data []byte) error {
	if err := decode(data, e.visitRequest); err != nil {
		return err
	}
	if e.Route < 1 || e.Route > MaxRoute {
		return fmt.Errorf("route %d is outside the range 1 to %d", e.Route, MaxRoute)
	}
	e.Pushes = Pushes{}
	resetList(&e.Directives, len(e.Reports))
	return nil
}

// DecodeResponse stores the response in data in e, which holds its request.
func (e *Exchange) DecodeResponse(data []byte) error {
	resetList(&e.Directives, len(e.Reports))
	return decode(data, e.visitResponse)
}

func (e *Exchange) visitRequest(c *codec) {
	visitIntegers(c, &e.Route)
	visitList(c, &e.Reports, MaxMessageCount, visitReport)
	visitList(c, &e.Joins, MaxMessageCount, func(c *codec, join *polling.Poll) { visitState(c, &join.State) })
	visitList(c, &e.Polls, MaxMessageCount, visitPoll)
	visitList(c, &e.Records, MaxMessageCount, visitRecord)
}

func (e *Exchange) visitResponse(c *codec) {
	visitElements(c, e.Directives, visitDirective)
	visitElements(c, e.Joins, visitReply)
	visitElements(c, e.Polls, visitReply)
	visitList(c, &e.ToPlayers, maxQueuedPushCount, visitPush)
	visitList(c, &e.ToGates, maxQueuedPushCount, visitGatePush)
}

func visitGrant(c *codec, g *player.Grant) {
	visitIntegers(c, &g.CeilingUntil, &g.ReducedUntil, &g.IdleUntil)
	visitIntegers(c, &g.Kbps)
	visitIntegers(c, &g.Clock)
	c.visitFlags(&g.CoversManifest, &g.ForbidsRaise, &g.IsUnpaid)
}

func visitKind(c *codec, kind *player.Kind) {
	visitIntegers(c, kind)
	if *kind >= player.KindCount {
		c.fail(fmt.Errorf("player kind %d is not below %d", *kind, player.KindCount))
	}
}

func visitReport(c *codec, r *player.Report) {
	visitIntegers(c, &r.Session)
	visitGrant(c, &r.Held)
	visitIntegers(c, &r.HeldIssuedAt)
	visitIntegers(c, &r.HeldIssuedClock)
	visitIntegers(c, &r.ElapsedMs)
	visitIntegers(c, &r.Cohort)
	visitIntegers(c, &r.BitrateKbps, &r.ThroughputKbps, &r.BufferMs, &r.RequestBytes, &r.SegmentBytes)
	visitIntegers(c, &r.SegmentDownloadMs, &r.RequestAgeMs, &r.MaxKbps)
	visitIntegers(c, &r.Channel)
	visitIntegers(c, &r.Path)
	visitIntegers(c, &r.ErrorCount)
	visitKind(c, &r.Kind)
	visitIntegers(c, &r.Flags)
}

func visitDirective(c *codec, d *player.Directive) {
	visitIntegers(c, &d.IssuedAt)
	visitGrant(c, &d.Ceiling)
	visitIntegers(c, &d.Clock)
	visitIntegers(c, &d.MoveTo)
	visitIntegers(c, &d.MaxKbps, &d.ReportAfterMs)
	c.visitFlags(&d.RedirectToPeer)
}

func visitState(c *codec, s *playback.State) {
	visitIntegers(c, &s.Session)
	visitIntegers(c, &s.ExpiresAt, &s.IssuedAt, &s.PollDueAt, &s.MovedAt)
	visitGrant(c, &s.Ceiling)
	visitIntegers(c, &s.Cohort)
	visitIntegers(c, &s.Path, &s.PreviousPath, &s.PricedPath)
	visitIntegers(c, &s.Channel)
	visitIntegers(c, &s.MaxKbps)
	visitKind(c, &s.Kind)
	visitIntegers(c, &s.Tab)
}

func visitMeasurement(c *codec, m *polling.Measurement) {
	visitIntegers(c, &m.At)
	visitIntegers(c, &m.BitrateKbps, &m.ThroughputKbps, &m.BufferMs, &m.RequestAgeMs, &m.RequestBytes)
	visitIntegers(c, &m.SegmentDownloadMs, &m.SegmentBytes, &m.ErrorCount)
	visitIntegers(c, &m.Path)
	visitIntegers(c, &m.Flags)
	c.visitFlags(&m.HasState)
}

func visitPoll(c *codec, p *polling.Poll) {
	visitState(c, &p.State)
	visitIntegers(c, &p.Source)
	visitIntegers(c, &p.Pathway)
	visitIntegers(c, &p.EstimateKbps, &p.ElapsedMs)
	visitMeasurement(c, &p.Measurement)
	visitIntegers(c, &p.Flags)
	c.visitFlags(&p.MayBeDASH)
}

func visitRecord(c *codec, r *polling.Record) {
	visitState(c, &r.State)
	visitMeasurement(c, &r.Measurement)
	visitIntegers(c, &r.Source)
}

// visitPathways pads the list with topology.NoPop.
func visitPathways(c *codec, pathways *player.Pathways) {
	var visited player.Pathways
	for index := range player.MaxPathwayCount {
		pop := topology.NoPop
		if index < len(pathways.List()) {
			pop = pathways.List()[index]
		}
		visitIntegers(c, &pop)
		visited.Add(pop)
	}
	*pathways = visited
}

func visitReply(c *codec, p *polling.Poll) {
	visitState(c, &p.State)
	visitIntegers(c, &p.RepliedAt, &p.TTL, &p.ArrivalTimeout)
	visitPathways(c, &p.Pathways)
	visitIntegers(c, &p.Outcome)
	c.visitFlags(&p.HasDirective, &p.IsAdmitted, &p.UsePeer)
}

func visitPush(c *codec, p *edge.Push) {
	visitIntegers(c, &p.Session)
	visitIntegers(c, &p.Path)
	visitDirective(c, &p.Directive)
	visitPathways(c, &p.Pathways)
}

func visitGatePush(c *codec, p *edge.GatePush) {
	visitIntegers(c, &p.Session)
	visitIntegers(c, &p.IssuedAt, &p.MovedAt)
	visitGrant(c, &p.Grant)
	visitIntegers(c, &p.Pop)
	visitIntegers(c, &p.Channel)
	c.visitFlags(&p.IsRenewedByPlayer, &p.IsEnforcedByPlayer)
}
