package reporter

import (
	"io"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// scriptedEdge returns the status of each request, or an error.
type scriptedEdge func(*http.Request) (int, error)

func (e scriptedEdge) RoundTrip(request *http.Request) (*http.Response, error) {
	status, err := e(request)
	if err != nil {
		return nil, err
	}
	return &http.Response{StatusCode: status, Body: http.NoBody}, nil
}

func (e scriptedEdge) newShipper() *shipper {
	return newShipper(&http.Client{Transport: e}, "http://edge.example", slog.New(slog.DiscardHandler))
}

func TestRefusedLinesAreNotSentAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		statuses := []int{http.StatusServiceUnavailable, http.StatusBadRequest, http.StatusOK}
		var requestCount atomic.Int64
		edge := scriptedEdge(func(*http.Request) (int, error) { return statuses[requestCount.Add(1)-1], nil })
		edge.newShipper().deliver(t.Context(), logBatch{[]byte("{}\n"), time.Now()})
		if actual := requestCount.Load(); actual != 2 {
			t.Errorf("the edge got %d requests, expected 2", actual)
		}
	})
}

func TestLinesStayFreshWhileAnEdgeWaitsForTheLedgers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var freshCount atomic.Int64
		s := scriptedEdge(func(request *http.Request) (int, error) {
			body, _ := io.ReadAll(request.Body)
			if queuedAt, _ := time.Parse(time.RFC3339Nano, string(body)); time.Since(queuedAt) < time.Second {
				freshCount.Add(1)
			}
			<-request.Context().Done()
			return 0, request.Context().Err()
		}).newShipper()
		go s.run(t.Context())
		const batchCount = 160
		for range batchCount {
			s.enqueue([]byte(time.Now().Format(time.RFC3339Nano)))
			time.Sleep(logInterval)
		}
		if actual := freshCount.Load(); actual != batchCount {
			t.Errorf("the edge got %d fresh batches, expected %d", actual, batchCount)
		}
	})
}
