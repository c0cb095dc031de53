package direct

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/valyala/fastjson"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/httpapi"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/logship"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/httpclient"
)

const (
	// reporterSteps and streamSteps are the intervals at which a reporter and a commercial CDN ship their lines.
	reporterSteps = 5
	streamSteps   = 10
	// A commercial CDN tries each body streamAttemptCount times, for streamTimeout each.
	streamAttemptCount = 6
	streamTimeout      = 10 * time.Second
)

// cdnLogs holds the lines that have not been shipped.
type cdnLogs struct {
	formatter lineFormatter
	// streamed has the lines of the declared PoPs, which go to any of streamURLs.
	streamed   []byte
	streamURLs []string
	// router takes the lines of the other PoPs, as that of steer pop-reporter does.
	router *logship.Router
	parser fastjson.Parser
	// phaseSteps shifts the times of shipping.
	phaseSteps int
	// lineCount is since the last flush, at which router had lost routerLostCount lines.
	lineCount, routerLostCount int64
}

// openLogs gives the generator one reporter for all its PoPs. An edge then gets more requests than from real ones, which serve
// more viewers each.
func (c *Client) openLogs(audience *plant.Audience) {
	logs := &c.logs
	logs.formatter.requestID, logs.phaseSteps = rand.Uint64(), rand.N(streamSteps)
	var names []topology.NodeID
	for _, region := range audience.ListRegions() {
		names = append(names, c.Topology.Regions[region].Edges...)
	}
	slices.Sort(names)
	var edges []*logship.Edge
	for _, name := range slices.Compact(names) {
		baseURL := c.findEdge(name).baseURL
		edges, logs.streamURLs = append(edges, logship.NewEdge(c.logShipper, baseURL)), append(logs.streamURLs, baseURL+httpapi.CDNLogsPath)
	}
	logs.router = logship.NewRouter(c.ctx, logship.Options{
		ListEdges: func() []*logship.Edge { return edges }, Logger: slog.New(slog.DiscardHandler), OnInvalidLines: c.recordInvalidLines,
	})
}

func (c *Client) writeLogLines(batch *plant.Batch) {
	logs, now := &c.logs, clock.FromTime(time.Now())
	for index := range batch.Records {
		isDeclared := c.Topology.Pops[batch.Records[index].Measurement.Path].IsDeclared
		c.formatLines(&batch.Records[index], int64(batch.RecordBytes[index]), func(text []byte) {
			logs.lineCount++
			if isDeclared {
				logs.streamed = append(logs.streamed, text...)
			} else if line, err := logship.ParseLine(&logs.parser, text); err == nil {
				logs.router.AddLine(now, &line)
			} else {
				c.recordInvalidLines(err.Error())
			}
		})
	}
}

// shipLogs follows each step.
func (c *Client) shipLogs() {
	logs := &c.logs
	// Real senders are not in phase with each other.
	step := c.stepCount + logs.phaseSteps
	if step%streamSteps == 0 && len(logs.streamed) > 0 {
		go c.deliverStream(logs.streamed)
		logs.streamed = make([]byte, 0, len(logs.streamed)*9/8)
	}
	if step%reporterSteps == 0 {
		logs.router.Flush(clock.FromTime(time.Now()))
		lostCount := logs.router.GetCounts().CountLost()
		c.runLocked(func() {
			c.progress.LogLineCount += logs.lineCount
			c.progress.LostLogLineCount += lostCount - logs.routerLostCount
		})
		logs.lineCount, logs.routerLostCount = 0, lostCount
	}
}

// deliverStream posts lines as a commercial CDN does: to a balancer, which picks any edge, and again after a failure.
func (c *Client) deliverStream(lines []byte) {
	for range streamAttemptCount {
		if c.postLines(c.logs.streamURLs[rand.IntN(len(c.logs.streamURLs))], lines) == nil {
			return
		}
		time.Sleep(time.Second)
	}
	count := int64(bytes.Count(lines, []byte("\n")))
	c.runLocked(func() { c.progress.LostLogLineCount += count })
}

func (c *Client) postLines(url string, lines []byte) error {
	ctx, cancel := context.WithTimeout(c.ctx, streamTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(lines))
	if err != nil {
		return err
	}
	var result struct {
		FirstError string `json:"first_error"`
	}
	err = httpclient.PostForJSON(c.logShipper, request, "application/jsonl", &result)
	if status, _ := errors.AsType[*httpclient.StatusError](err); status != nil && status.StatusCode != http.StatusServiceUnavailable {
		result.FirstError = status.Error()
	}
	if result.FirstError != "" {
		c.recordInvalidLines(result.FirstError)
	}
	return err
}

func (c *Client) recordInvalidLines(problem string) {
	c.runLocked(func() { c.recordInvalidReply(newReplyError("valid log lines were answered with %.300q", problem)) })
}
