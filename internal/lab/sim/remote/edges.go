package remote

import (
	"context"
	"log/slog"
	"sync/atomic"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge/batchapi"
	"kiwara.example/steer/internal/lab/direct"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/player"
	"kiwara.example/steer/internal/runtime/pki"
)

// edgeClient groups the players' batches into requests to the edges. A request lasts at most player.ReplyTimeout, which
// bounds the number in flight.
type edgeClient struct {
	transport
	outcomeQueue
	topology *topology.Topology
	// edges holds each edge that the players have used.
	edges       map[topology.NodeID]*edgeTarget
	isUnbatched bool
	logger      *slog.Logger
}

type edgeTarget struct {
	name      topology.NodeID
	baseURL   string
	isFailing atomic.Bool
}

// edgeRequest is batches of one edge. Only a single batch may exceed batchapi.MaxBatchReports.
type edgeRequest struct {
	edge        *edgeTarget
	batches     []*plant.Batch
	reportCount int
}

func newEdgeClient(options *Options, topo *topology.Topology) (c *edgeClient, err error) {
	c = &edgeClient{topology: topo, edges: map[topology.NodeID]*edgeTarget{}, isUnbatched: options.Unbatched, logger: options.Logger}
	c.transport, err = newTransport(options, c.addPushes)
	return c, err
}

func (*edgeClient) takeProgress() direct.Progress { return direct.Progress{} }

func (c *edgeClient) close() direct.Statistics {
	c.transport.close()
	return direct.Statistics{}
}

func (c *edgeClient) findEdge(name topology.NodeID) *edgeTarget {
	if c.edges[name] == nil {
		c.edges[name] = &edgeTarget{name: name, baseURL: pki.BuildBaseURL(c.topology.FindNode(name).PublicAddress)}
	}
	return c.edges[name]
}

// sendBatches sends batches in the background. The result is closed once each has an outcome to publish.
func (c *edgeClient) sendBatches(ctx context.Context, batches []*plant.Batch) <-chan struct{} {
	var requests []*edgeRequest
	openRequests := map[topology.NodeID]*edgeRequest{}
	for _, batch := range batches {
		request := openRequests[batch.Edge]
		if request == nil || c.isUnbatched || request.reportCount+len(batch.Reports) > batchapi.MaxBatchReports {
			request = &edgeRequest{edge: c.findEdge(batch.Edge)}
			openRequests[batch.Edge] = request
			requests = append(requests, request)
		}
		request.batches = append(request.batches, batch)
		request.reportCount += len(batch.Reports)
	}
	for name, edge := range c.edges {
		if openRequests[name] == nil {
			requests = append(requests, &edgeRequest{edge: edge})
		}
	}
	return runRequests(ctx, player.ReplyTimeout.Duration(), requests, c.sendRequest)
}

func (c *edgeClient) sendRequest(ctx context.Context, request *edgeRequest) {
	err := c.exchangeBatches(ctx, request.edge.baseURL, request.batches)
	wasFailing := request.edge.isFailing.Swap(err != nil)
	if err != nil && !wasFailing {
		c.logger.Warn("edge does not answer", "edge", request.edge.name, "error", err)
	}
	for _, batch := range request.batches {
		c.add(batch, err == nil)
	}
}
