package reporter

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"time"

	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/httpclient"
)

const (
	// logsPath tells an edge that its region's other edges get the same lines.
	logsPath = "/v1/cdn-logs?replicated=true"
	// maxBatchBytes and maxQueuedBatchCount bound the memory for an edge that does not answer.
	maxBatchBytes       = 1 << 20
	maxQueuedBatchCount = 64
	shipTimeout         = 2 * time.Second
	shipRetryInterval   = 500 * time.Millisecond
	// maxShipWait is how long a request delays the next batch. It is below logInterval, so that the queue drains.
	maxShipWait = logInterval * 4 / 5
)

// shipper delivers log lines to one edge. It gives up on those that have become too old for steering; the meter has
// their bytes.
type shipper struct {
	client    *http.Client
	url       string
	logger    *slog.Logger
	queue     chan logBatch
	isFailing atomic.Bool
}

type logBatch struct {
	lines    []byte
	queuedAt time.Time
}

func newShipper(client *http.Client, baseURL string, logger *slog.Logger) *shipper {
	return &shipper{client: client, url: baseURL + logsPath, logger: logger, queue: make(chan logBatch, maxQueuedBatchCount)}
}

// enqueue never blocks, so a slow edge delays neither another nor the reports.
func (s *shipper) enqueue(lines []byte) {
	select {
	case s.queue <- logBatch{lines, time.Now()}:
	default:
	}
}

func (s *shipper) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case batch := <-s.queue:
			s.deliver(ctx, batch)
		}
	}
}

// deliver leaves a slow request to finish by itself, and does not repeat it. An edge answers for a declared PoP only once the
// ledgers have stored the lines, and while those are down the newer lines would become too old.
func (s *shipper) deliver(ctx context.Context, batch logBatch) {
	for time.Since(batch.queuedAt) < telemetry.MaxWindow.Duration() {
		result := make(chan error, 1)
		go func() {
			err := s.post(ctx, batch.lines)
			if wasFailing := s.isFailing.Swap(err != nil); err != nil && !wasFailing && ctx.Err() == nil {
				s.logger.Warn("shipping log lines failed", "error", err)
			}
			result <- err
		}()
		select {
		case err := <-result:
			// The edge would refuse the same lines again, while newer ones wait.
			if status, _ := errors.AsType[*httpclient.StatusError](err); err == nil || status != nil && status.StatusCode == http.StatusBadRequest {
				return
			}
		case <-time.After(maxShipWait):
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(shipRetryInterval):
		}
	}
}

func (s *shipper) post(ctx context.Context, lines []byte) error {
	ctx, cancel := context.WithTimeout(ctx, shipTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.url, bytes.NewReader(lines))
	if err != nil {
		return err
	}
	return httpclient.PostForJSON(s.client, request, "application/jsonl", &struct{}{})
}
