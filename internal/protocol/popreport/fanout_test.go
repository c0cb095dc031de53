package popreport

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/roletest"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
)

func TestBothAgentsGetTheSameDesignationForEachReport(t *testing.T) {
	const reportCount = 8
	var isPrimaryUp atomic.Bool
	startAgent := func(node *config.Node, isUp func() bool) <-chan telemetry.PopReport {
		received := make(chan telemetry.PopReport, 2*reportCount)
		handler := NewHandler(func(_ string, report telemetry.PopReport) (telemetry.AdvertAck, error) {
			received <- report
			return telemetry.AdvertAck{}, nil
		})
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if !isUp() {
				http.Error(writer, "restarting", http.StatusServiceUnavailable)
				return
			}
			handler.ServeHTTP(writer, request)
		}))
		t.Cleanup(server.Close)
		node.PublicAddress = server.Listener.Addr().String()
		return received
	}
	deployment := roletest.NewDeployment()
	agents := deployment.Nodes[len(deployment.Nodes)-2:]
	agents[1].StandbyPops = []string{"alpha-1"}
	primary := startAgent(&agents[0], isPrimaryUp.Load)
	standby := startAgent(&agents[1], func() bool { return true })
	fanout := NewFanout(http.DefaultClient, topology.New(deployment), slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go fanout.Run(ctx)
	requireReport := func(received <-chan telemetry.PopReport, agent topology.NodeID, second int, useStandby bool) {
		t.Helper()
		select {
		case actual := <-received:
			if expected := (telemetry.PopReport{At: roletest.Start + clock.Millis(second)*clock.Second, UseStandby: useStandby}); actual != expected {
				t.Fatalf("%s received %+v, expected %+v", agent, actual, expected)
			}
		case <-ctx.Done():
			t.Fatal("timeout")
		}
		for ctx.Err() == nil && fanout.reporters[agent].getBacklog() != (telemetry.AgentBacklog{}) {
			time.Sleep(time.Millisecond)
		}
	}
	enqueue := func(second int) {
		fanout.Enqueue(telemetry.PopReport{At: roletest.Start + clock.Millis(second)*clock.Second})
	}
	for second := range reportCount {
		enqueue(second)
		requireReport(standby, "agent-2", second, second >= 5)
	}
	isPrimaryUp.Store(true)
	for second := range reportCount {
		requireReport(primary, "agent-1", second, second >= 5)
	}
	enqueue(reportCount)
	requireReport(primary, "agent-1", reportCount, false)
}

func TestAnswerCountsAsLostOnlyIfTheNamedAgentWasReached(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) }))
	defer server.Close()
	refusing := &http.Client{Transport: &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
		return nil, &net.OpError{Op: "dial", Err: syscall.ECONNREFUSED}
	}}}
	deployment := roletest.NewDeployment()
	agents := deployment.Nodes[len(deployment.Nodes)-2:]
	agents[1].StandbyPops = []string{"alpha-1"}
	agents[0].PublicAddress, agents[1].PublicAddress = server.Listener.Addr().String(), server.Listener.Addr().String()
	for client, expected := range map[*http.Client][]clock.Millis{server.Client(): {1}, refusing: nil} {
		fanout := NewFanout(client, topology.New(deployment), slog.New(slog.DiscardHandler))
		var actual []clock.Millis
		fanout.OnLostAnswer = func(report telemetry.PopReport) { actual = append(actual, report.At) }
		ended, cancel := context.WithCancel(t.Context())
		cancel()
		fanout.Run(ended)
		reports := []NamedReport{{"alpha-1", telemetry.PopReport{At: 1}}, {"alpha-1", telemetry.PopReport{At: 2, UseStandby: true}}}
		if err := fanout.reporters["agent-1"].sendReports(t.Context(), reports); err == nil || !slices.Equal(actual, expected) {
			t.Errorf("error %v and lost answers to the reports of %v ms, expected an error and %v", err, actual, expected)
		}
	}
}
