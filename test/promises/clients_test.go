//go:build extended

package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"time"

	"kiwara.example/steer/internal/admin"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/batchapi"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	// meanSessionReports is the mean number of reports in a session, and lossDivisor that of replies per lost reply.
	meanSessionReports = 60
	lossDivisor        = 30
	// shortestHoldMs stands for the hold of a new HTTP session, which the session API does not return.
	shortestHoldMs = 4500
)

// packedPlayer is a viewer that reports in packed batches.
type packedPlayer struct {
	*viewer
	issuedClock player.ClockID
	held        player.Grant
	issuedAt    clock.Millis
	takenMs     int64
}

// packedBatch is the reports of one phase to one edge. players[i] is nil for a report that ends a session.
type packedBatch struct {
	players   []*packedPlayer
	reports   []player.Report
	exchanges []exchange
}

// runPackedPlayers runs playerCount players that report at phaseMs of each report interval.
func (w *world) runPackedPlayers(ctx context.Context, client *http.Client, playerCount int, phaseMs int64, random *rand.Rand) {
	players := make([]*packedPlayer, playerCount)
	for index := range players {
		players[index] = &packedPlayer{viewer: w.addViewer(random)}
	}
	for sleepFor(ctx, reportIntervalMs-(w.getTimeMs()+phaseMs)%reportIntervalMs) {
		var senders sync.WaitGroup
		for edge, batch := range w.buildBatches(players, random) {
			batchRandom := rand.New(rand.NewPCG(random.Uint64(), 0))
			senders.Go(func() { w.sendBatch(ctx, client, edge, batch, batchRandom) })
		}
		senders.Wait()
	}
}

func (w *world) buildBatches(players []*packedPlayer, random *rand.Rand) []packedBatch {
	w.Lock()
	defer w.Unlock()
	nowMs := w.getTimeMs()
	batches := make([]packedBatch, len(edgeNames))
	for _, p := range players {
		e := w.beginExchange(p.viewer, nowMs)
		batch := &batches[p.edge]
		report := w.buildReport(p, e)
		sender := p
		if p.path != noPop && random.IntN(meanSessionReports) == 0 {
			w.endSession(p.viewer, nowMs, random)
			*p = packedPlayer{viewer: p.viewer}
			report.Flags = player.Leaving
			sender = nil
			if random.IntN(2) == 0 {
				continue // Half of the sessions end silently.
			}
		}
		batch.players = append(batch.players, sender)
		batch.reports = append(batch.reports, report)
		batch.exchanges = append(batch.exchanges, e)
	}
	return batches
}

func (w *world) buildReport(p *packedPlayer, e exchange) player.Report {
	region, isp, device := splitCohort(p.cohort)
	report := player.Report{
		Session: p.session, Cohort: topology.NewCohortID(topology.RegionID(region), isp, device), Path: topology.NoPop,
		Held: p.held, HeldIssuedAt: p.issuedAt, HeldIssuedClock: p.issuedClock, Flags: player.Starting,
	}
	if p.path != noPop {
		report.Path = topology.PopID(p.path)
		report.Flags = 0
	}
	if e.MeasuredMs != noTime {
		bitrateKbps, throughputKbps, bufferMs := w.measure(p.viewer, e.SentMs)
		report.BitrateKbps = uint32(bitrateKbps)
		report.ThroughputKbps = uint32(throughputKbps)
		report.BufferMs = uint32(bufferMs)
		report.Flags = player.HasBitrate | player.HasThroughput | player.HasBuffer
		report.ElapsedMs = int32(e.MeasuredMs - p.takenMs)
	}
	return report
}

// sendBatch loses some replies, and delays some until just before the players would discard them.
func (w *world) sendBatch(ctx context.Context, client *http.Client, edge int, batch packedBatch, random *rand.Rand) {
	if len(batch.reports) == 0 {
		return
	}
	requestCtx, cancel := context.WithTimeout(ctx, replyTimeoutMs*time.Millisecond)
	defer cancel()
	directives := make([]player.Directive, len(batch.reports))
	_, err := batchapi.SendReports(requestCtx, client, w.publicURLs[edgeNames[edge]], batch.reports, directives)
	if random.IntN(8) == 0 {
		sleepFor(ctx, batch.exchanges[0].SentMs+replyTimeoutMs-30-w.getTimeMs())
	}
	w.Lock()
	defer w.Unlock()
	for index, p := range batch.players {
		if p == nil {
			continue
		}
		e := batch.exchanges[index]
		directive := directives[index]
		if err != nil || directive.RedirectToPeer {
			p.edge = selectPeer(edge, random)
		}
		if err == nil && random.IntN(lossDivisor) != 0 {
			w.takeDirective(p, &e, directive)
		}
		w.record.Exchanges = append(w.record.Exchanges, e)
	}
}

func (w *world) findEdge(origin string) int {
	return slices.IndexFunc(edgeNames, func(name string) bool { return w.publicURLs[name] == origin })
}

func selectPeer(edge int, random *rand.Rand) int {
	return (edge + 1 + random.IntN(len(edgeNames)-1)) % len(edgeNames)
}

func (w *world) takeDirective(p *packedPlayer, e *exchange, directive player.Directive) {
	if directive.MoveTo != topology.NoPop {
		e.MoveTo = int(directive.MoveTo)
	}
	if directive.Ceiling.Kbps != 0 {
		e.Ceiling = ceiling{Rung: findLadderRung(int(directive.Ceiling.Kbps)), HoldUntilMs: e.SentMs + int64(directive.Ceiling.CeilingUntil-directive.IssuedAt)}
	}
	if w.takeReply(p.viewer, e) {
		p.issuedAt = directive.IssuedAt
		p.issuedClock = directive.Clock
		p.takenMs = e.TakenMs
		if directive.Ceiling.Kbps != 0 {
			p.held = directive.Ceiling
		}
	}
}

// steeringReply has the fields of a new session and of a steering manifest.
type steeringReply struct {
	Token, Pathway     string
	SessionCeilingKbps int      `json:"ceiling_kbps"`
	ReloadURI          string   `json:"RELOAD-URI"`
	Pathways           []string `json:"PATHWAY-PRIORITY"`
	CeilingKbps        int      `json:"X-CEILING-KBPS"`
	HoldMs             int64    `json:"X-CEILING-HOLD-MS"`
	TTL                int64
	Grant              []grantStep `json:"X-GRANT"`
	BucketMs           int64       `json:"X-BUCKET-MS"`
	IsAdmitted         bool        `json:"X-ADMITTED"`
	Fallbacks          []string    `json:"X-FALLBACKS"`
	Sequence           int64       `json:"X-SEQUENCE"`
	ReportNumber       int         `json:"X-REPORT"`
	DeadlineMs         int64       `json:"X-DEADLINE-MS"`
}

// runHTTPPlayer runs consecutive sessions of the session API and HLS content steering.
func (w *world) runHTTPPlayer(ctx context.Context, client *http.Client, random *rand.Rand) {
	v := w.addViewer(random)
	target := ""
	for waitMs := random.Int64N(reportIntervalMs); sleepFor(ctx, waitMs); {
		w.Lock()
		if v.path != noPop && random.IntN(meanSessionReports) == 0 {
			w.endSession(v, w.getTimeMs(), random)
		}
		e := w.beginExchange(v, w.getTimeMs())
		method, requestURL, input := w.buildHTTPRequest(v, e, target)
		w.Unlock()
		var reply steeringReply
		err := sendJSON(ctx, client, method, requestURL, input, &reply)
		e.IsHTTP = true
		waitMs = max(reportIntervalMs, reply.TTL*1000)
		w.update(func() {
			if err != nil {
				v.edge = selectPeer(v.edge, random)
			} else if random.IntN(lossDivisor) != 0 {
				w.takeSteeringReply(v, &e, reply, &target)
			}
			w.record.Exchanges = append(w.record.Exchanges, e)
		})
	}
}

func (w *world) buildHTTPRequest(v *viewer, e exchange, target string) (method, requestURL string, input any) {
	baseURL := w.publicURLs[edgeNames[v.edge]]
	if v.path == noPop {
		region, isp, device := splitCohort(v.cohort)
		return http.MethodPost, fmt.Sprintf("%s/v1/sessions?session=%016x", baseURL, v.session), map[string]string{
			"region": fmt.Sprint("r", region), "isp": fmt.Sprint("i", isp), "device": fmt.Sprint("d", device),
		}
	}
	requestURL = baseURL + target + "&_HLS_pathway=" + pops[v.path].Name
	// CMCD on a steering request cannot say that a measurement is old, so a delayed one is left out.
	if e.MeasuredMs == e.SentMs {
		bitrateKbps, throughputKbps, bufferMs := w.measure(v, e.SentMs)
		requestURL += "&CMCD=" + url.QueryEscape(fmt.Sprintf("bl=%d,br=%d,mtp=%d", bufferMs, bitrateKbps, throughputKbps))
	}
	return http.MethodGet, requestURL, nil
}

// takeSteeringReply sets target to the path and query of the next request.
func (w *world) takeSteeringReply(v *viewer, e *exchange, reply steeringReply, target *string) {
	pathway := reply.Pathway
	nextTarget := "/v1/steer?token=" + reply.Token
	nextEdge := v.edge
	e.Ceiling = ceiling{Rung: findLadderRung(reply.SessionCeilingKbps), HoldUntilMs: e.SentMs + shortestHoldMs}
	if reload, err := url.Parse(reply.ReloadURI); err == nil && len(reply.Pathways) > 0 {
		pathway = reply.Pathways[0]
		nextTarget = reload.RequestURI()
		nextEdge = w.findEdge("http://" + reload.Host)
		e.Ceiling = ceiling{Rung: findLadderRung(reply.CeilingKbps), HoldUntilMs: e.SentMs + reply.HoldMs}
	}
	if pop := findPop(pathway); pop != v.path {
		e.MoveTo = pop
	}
	if w.takeReply(v, e) {
		*target = nextTarget
		v.edge = nextEdge
	}
}

// runOperator adds short overrides and sets the cap to one of three values, so that some changes change nothing. It
// reads the newest version after each change. Each round goes to all ledgers or to a random one.
func (w *world) runOperator(ctx context.Context, clients []*admin.Client, capDollars float64, random *rand.Rand) {
	for index := 0; sleepFor(ctx, 500+random.Int64N(2000)); index++ {
		change := admin.Change{Author: "test", Reason: fmt.Sprint("change ", index)}
		override := admin.OverrideRequest{
			Change: change, Cohorts: formatCohort(splitCohort(random.IntN(cohortCount))), DurationSeconds: uint32(3 + random.IntN(10)),
		}
		switch client := clients[random.IntN(len(clients))]; random.IntN(4) {
		case 0:
			override.Kind = "limit"
			override.CeilingKbps = uint32(ladderKbps[random.IntN(3)])
			w.submitOverride(ctx, client, override)
		case 1:
			override.Kind = "forbid"
			override.Provider = "alpha"
			w.submitOverride(ctx, client, override)
		default:
			w.setCap(ctx, client, change, capDollars*(1-float64(random.IntN(3))/200))
		}
		sentMs := w.getTimeMs()
		if version, err := clients[random.IntN(len(clients))].GetSettings(ctx, 0); err == nil {
			w.update(func() { w.record.Reads = append(w.record.Reads, read{sentMs, version.Version}) })
		}
	}
}

func (w *world) submitOverride(ctx context.Context, client *admin.Client, override admin.OverrideRequest) bool {
	return w.submitChange(ctx, client, override, write{Reason: override.Reason, Override: &override})
}

func (w *world) setCap(ctx context.Context, client *admin.Client, change admin.Change, capDollars float64) bool {
	return w.submitChange(ctx, client, admin.CapRequest{Change: change, CapDollars: capDollars}, write{Reason: change.Reason, CapDollars: capDollars})
}

// submitChange reports whether request was acknowledged.
func (w *world) submitChange(ctx context.Context, client *admin.Client, request admin.ChangeRequest, recorded write) bool {
	recorded.SentMs = w.getTimeMs()
	result, err := client.Submit(ctx, request)
	recorded.ReplyMs = w.getTimeMs()
	if err == nil {
		recorded.Version = result.Version
		recorded.IsCommitted = result.IsCommitted
	}
	w.update(func() { w.record.Writes = append(w.record.Writes, recorded) })
	return err == nil
}
