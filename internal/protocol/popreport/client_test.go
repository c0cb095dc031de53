package popreport

import (
	"context"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"kiwara.example/steer/internal/protocol/telemetry"
)

func TestPopReporterRetriesInOrderAndDropsExpiredReports(t *testing.T) {
	received := make(chan telemetry.PopReport, 10)
	handler := NewHandler(func(_ string, report telemetry.PopReport) (telemetry.AdvertAck, error) {
		received <- report
		return telemetry.AdvertAck{}, nil
	})
	var requestCount atomic.Int32
	var reporter *Client
	reports := []telemetry.PopReport{{At: 1}, {At: 2 * telemetry.MaxReportAge}, {At: 2*telemetry.MaxReportAge + 1, CumulativeBytes: 7, MeteredAt: 3}}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if count := int(requestCount.Add(1)); count < len(reports) {
			reporter.Enqueue(NamedReport{"a", reports[count]})
			http.Error(writer, "restarting", http.StatusServiceUnavailable)
			return
		}
		handler.ServeHTTP(writer, request)
	}))
	defer server.Close()
	reporter = NewClient(server.Client(), server.URL, slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go reporter.Run(ctx)
	reporter.Enqueue()
	reporter.Enqueue(NamedReport{"a", reports[0]})
	for _, expected := range reports[1:] {
		select {
		case actual := <-received:
			if actual != expected {
				t.Errorf("received %+v, expected %+v", actual, expected)
			}
		case <-ctx.Done():
			t.Fatal("timeout")
		}
	}
}
