package remote

import (
	"context"
	"log/slog"
	"net/http"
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

	mutex sync.Mutex
	// completed and failed are the batches whose outcome the players cannot see yet.
	completed, failed []*plant.Batch
}

type edgeTarget struct {
	baseURL   string
	isFailing atomic.Bool
}

// edgeRequest is batches of one edge. Only a single batch may exceed ingest.MaxBatchReports.
type edgeRequest struct {
	batches     []*plant.Batch
	reportCount int
}

func newEdgeClient(options *Options, topo *topology.Topology) (*edgeClient, error) {
	client, err := pki.NewHTTPClient(options.SecretsDirectory, pki.LogStream)
	if err != nil {
		return nil, err
	}
	c := &edgeClient{client: client, edges: map[topology.NodeID]*edgeTarget{}, unbatched: options.Unbatched, logger: options.Logger}
	for _, edge := range topo.ListNodes(config.RoleEdge) {
		c.edges[edge] = &edgeTarget{baseURL: pki.BuildBaseURL(topo.FindNode(edge).PublicAddress)}
	}
	return c, nil
}

func (c *edgeClient) close() { c.client.CloseIdleConnections() }

// sendBatches sends batches in the background. The result is closed once each has an outcome to publish.
func (c *edgeClient) sendBatches(ctx context.Context, batches []*plant.Batch) <-chan struct{} {
	var requests []*edgeRequest
	openRequests := map[topology.NodeID]*edgeRequest{}
	for _, batch := range batches {
		request := openRequests[batch.Edge]
		if request == nil || c.unbatched || request.reportCount+len(batch.Reports) > ingest.MaxBatchReports {
			request = &edgeRequest{}
			openRequests[batch.Edge], requests = request, append(requests, request)
		}
		request.batches, request.reportCount = append(request.batches, batch), request.reportCount+len(batch.Reports)
	}
	answered := make(chan struct{})
	go func() {
		defer close(answered)
		ctx, cancel := context.WithTimeout(ctx, player.ReplyTimeout.Duration())
		defer cancel()
		var inFlight sync.WaitGroup
		for _, request := range requests {
			inFlight.Go(func() { c.exchange(ctx, request.batches) })
		}
		inFlight.Wait()
	}()
	return answered
}

func (c *edgeClient) exchange(ctx context.Context, batches []*plant.Batch) {
	name := batches[0].Edge
	edge := c.edges[name]
	err := c.postBatches(ctx, edge.baseURL, batches)
	if wasFailing := edge.isFailing.Swap(err != nil); err != nil && !wasFailing {
		c.logger.Warn("edge does not answer", "edge", name, "error", err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err != nil {
		c.failed = append(c.failed, batches...)
	} else {
		c.completed = append(c.completed, batches...)
	}
}

// publishOutcomes gives the players the outcomes so far. A later reading of the clock is thus after each reply that
// they take, however long the process is descheduled.
func (c *edgeClient) publishOutcomes() {
	c.mutex.Lock()
	completed, failed := c.completed, c.failed
	c.completed, c.failed = nil, nil
	c.mutex.Unlock()
	for _, batch := range completed {
		batch.Complete()
	}
	for _, batch := range failed {
		batch.Fail()
	}
}

// postBatches packs the batches in place: an overloaded edge keeps a whole second of them in flight.
func (c *edgeClient) postBatches(ctx context.Context, baseURL string, batches []*plant.Batch) (err error) {
	if len(batches) > 1 {
		parts := make([]ingest.Part, len(batches))
		for index, batch := range batches {
			parts[index] = ingest.Part{Reports: batch.Reports, Directives: batch.Directives}
		}
		return ingest.SendParts(ctx, c.client, baseURL, parts)
	}
	batch, chunkLength := batches[0], len(batches[0].Reports)
	if c.unbatched {
		chunkLength = 1
	}
	for start := 0; start < len(batch.Reports) && err == nil; start += chunkLength {
		_, err = ingest.SendReports(ctx, c.client, baseURL, batch.Reports[start:][:chunkLength], batch.Directives[start:])
	}
	return err
}
