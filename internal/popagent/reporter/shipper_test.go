package reporter

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

func TestRefusedLinesAreNotSentAgain(t *testing.T) {
	var requestCount atomic.Int64
	edge := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		requestCount.Add(1)
		writer.WriteHeader(http.StatusBadRequest)
	}))
	defer edge.Close()
	newShipper(edge.Client(), edge.URL, slog.New(slog.DiscardHandler)).deliver(t.Context(), logBatch{[]byte("{}\n"), time.Now()})
	if actual := requestCount.Load(); actual != 1 {
		t.Errorf("the edge got %d requests, expected 1", actual)
	}
}
