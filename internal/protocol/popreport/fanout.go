package popreport

import (
	"context"
	"log/slog"
	"net/http"
	"sync"

	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/pki"
)

// Fanout delivers each report to its PoP's pop-agent and to the standby. One that fails does not delay the other.
type Fanout struct {
	// OnAck, which may be set before Run, receives each acknowledgement. Calls for different agents are concurrent.
	OnAck func(telemetry.PopReport, telemetry.AdvertAck)
	// OnLostAnswer likewise receives each report that the agent which it names may have acknowledged in a failed request.
	OnLostAnswer func(telemetry.PopReport)

	topology  *topology.Topology
	reporters map[topology.NodeID]*Client
}

// NewFanout returns a client for any PoPs of t. client needs the PoP credential.
func NewFanout(client *http.Client, t *topology.Topology, logger *slog.Logger) *Fanout {
	f := &Fanout{topology: t, reporters: map[topology.NodeID]*Client{}}
	for _, agent := range t.ListNodes(config.RolePopAgent) {
		f.reporters[agent] = NewClient(client, pki.BuildBaseURL(t.FindNode(agent).PublicAddress), logger)
	}
	return f
}

// Enqueue sets UseStandby in copies of reports, and queues them without blocking.
func (f *Fanout) Enqueue(reports ...telemetry.PopReport) {
	reportsByAgent := map[topology.NodeID][]NamedReport{}
	for _, report := range reports {
		pop := &f.topology.Pops[report.Pop]
		report.UseStandby = pop.StandbyAgent != "" && f.reporters[pop.Agent].ShouldFailOver(report.At, f.reporters[pop.StandbyAgent])
		for _, agent := range pop.ListAgents() {
			reportsByAgent[agent] = append(reportsByAgent[agent], NamedReport{Name: pop.Name, Report: report})
		}
	}
	for agent, named := range reportsByAgent {
		f.reporters[agent].Enqueue(named...)
	}
}

// Run delivers the queued reports until ctx is done.
func (f *Fanout) Run(ctx context.Context) {
	var running sync.WaitGroup
	for agent, reporter := range f.reporters {
		reporter.OnAck = f.OnAck
		reporter.OnLostAnswer = func(report telemetry.PopReport) {
			if isStandby := f.topology.Pops[report.Pop].StandbyAgent == agent; f.OnLostAnswer != nil && report.UseStandby == isStandby {
				f.OnLostAnswer(report)
			}
		}
		running.Go(func() { reporter.Run(ctx) })
	}
	running.Wait()
}
