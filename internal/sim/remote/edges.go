package remote

import (
	"context"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/ingest"
	"kiwara.example/steer/internal/pki"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/sim/plant"
	"kiwara.example/steer/internal/topology"
)

// edgeClient carries the players' reports to the edges. A request lasts at most player.ReplyTimeout, which bounds
// the number in flight.
type edgeClient struct {
	client    *http.Client
	edges     map[topology.NodeID]*edgeTarget
	unbatched bool
	logger    *slog.Logger
	requests  sync.Pool
}

type edgeTarget struct {
	baseURL   string
	isFailing atomic.Bool
}

// edgeRequest is the batches of one edge, concatenated.
type edgeRequest struct {
	batches    []*plant.Batch
	reports    []player.Report
	directives []player.Directive
}

func newEdgeClient(options *Options, topo *topology.Topology) (*edgeClient, error) {
	client, err := pki.NewHTTPClient(options.SecretsDirectory, pki.LogStream)
	if err != nil {
		return nil, err
	}
	c := &edgeClient{client: client, edges: map[topology.NodeID]*edgeTarget{}, unbatched: options.Unbatched, logger: options.Logger}
	c.requests.New = func() any { return &edgeRequest{} }
	for _, edge := range topo.ListNodes(config.RoleEdge) {
		c.edges[edge] = &edgeTarget{baseURL: pki.BuildBaseURL(topo.FindNode(edge).PublicAddress)}
	}
	return c, nil
}

func (c *edgeClient) close() { c.client.CloseIdleConnections() }

// sendBatches sends batches in the background. The result is closed once each has an outcome.
func (c *edgeClient) sendBatches(ctx context.Context, batches []*plant.Batch) <-chan struct{} {
	var requests []*edgeRequest
	openRequests := map[topology.NodeID]*edgeRequest{}
	for _, batch := range batches {
		request := openRequests[batch.Edge]
		if request == nil || c.unbatched || len(request.reports)+len(batch.Reports) > ingest.MaxBatchReports {
			request = c.requests.Get().(*edgeRequest)
			request.batches, request.reports = request.batches[:0], request.reports[:0]
			openRequests[batch.Edge], requests = request, append(requests, request)
		}
		request.batches, request.reports = append(request.batches, batch), append(request.reports, batch.Reports...)
	}
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		ctx, cancel := context.WithTimeout(ctx, player.ReplyTimeout.Duration())
		defer cancel()
		var inFlight sync.WaitGroup
		for _, request := range requests {
			inFlight.Go(func() { c.exchange(ctx, request) })
		}
		inFlight.Wait()
	}()
	return answered
}

func (c *edgeClient) exchange(ctx context.Context, request *edgeRequest) {
	defer c.requests.Put(request)
	name, reportCount := request.batches[0].Edge, len(request.reports)
	request.directives = slices.Grow(request.directives[:0], reportCount)[:reportCount]
	edge, chunkLength := c.edges[name], reportCount
	if c.unbatched {
		chunkLength = 1
	}
	var err error
	for start := 0; start < reportCount && err == nil; start += chunkLength {
		_, err = ingest.SendReports(ctx, c.client, edge.baseURL, request.reports[start:][:chunkLength], request.directives[start:][:chunkLength])
	}
	if wasFailing := edge.isFailing.Swap(err != nil); err != nil && !wasFailing {
		c.logger.Warn("edge does not answer", "edge", name, "error", err)
	}
	directives := request.directives
	for _, batch := range request.batches {
		if err != nil {
			batch.Fail()
			continue
		}
		directives = directives[copy(batch.Directives, directives):]
		batch.Complete()
	}
}
