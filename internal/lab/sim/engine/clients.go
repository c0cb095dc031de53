package engine

import (
	"slices"

	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/edge"
	"kiwara.example/steer/internal/lab/history"
	"kiwara.example/steer/internal/lab/sim/cluster"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/protocol/telemetry"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/runtime/node"
)

// Hooks let scripts observe and disturb a simulation. A script appends to them.
type Hooks struct {
	// OnRequest sees each exchange before it is sent, and may add to its delays or refuse it.
	OnRequest []func(*Exchange)
	// OnReply sees each exchange that its edge answered, before the players take the directives. It must not retain it.
	OnReply []func(*Exchange)
	// OnPushes sees the pushes of each edge before they are sent. It must not retain them.
	OnPushes []func(*Pushes)
	// OnPlaylistRequests sees the shared playlists that the PoPs have requested in the last second.
	OnPlaylistRequests []func([]plant.PlaylistRequest)
	// OnProbe sees the result that each probe has if its pop-agent runs.
	OnProbe []func(agent *cluster.Process, pop topology.PopID, isSuccess bool)
	// OnPopReport may change a report's meter reading, and returns false to lose the report for both agents.
	OnPopReport []func(*telemetry.PopReport) bool
	// OnPopRequest returns a delay for the next request of the PoPs to agent.
	OnPopRequest []func(agent *cluster.Process) clock.Millis
	// OnAdmissionBatch returns false to lose a gate's checks on their way to one pop-agent.
	OnAdmissionBatch []func(*plant.AdmissionBatch) bool
	// OnRecord sees each record of the history: an edge's when it is written, and the audit log's in Finish.
	OnRecord []func(history.Record)
}

// recordSink passes records to the checker and the hooks.
type recordSink struct{ *Simulation }

func (s recordSink) Append(record history.Record) {
	s.checker.Append(record)
	for _, hook := range s.OnRecord {
		hook(record)
	}
}

// Exchange is a batch of player reports and the edge's reply. Its times are true times.
type Exchange struct {
	*plant.Batch
	Process *cluster.Process
	// HandledAt is set when the edge has answered.
	SentAt, HandledAt        clock.Millis
	RequestDelay, ReplyDelay clock.Millis

	cluster              *cluster.Cluster
	isHandled, isRefused bool
}

// Handle implements cluster.Call.
func (e *Exchange) Handle(now clock.Millis, n *node.Node) {
	core := n.Core().(*edge.Edge)
	if e.ValidateStates(core.GetTopology()) != nil {
		e.Refuse()
		return
	}
	e.Answer(now, core)
	e.isHandled = true
	e.HandledAt = e.cluster.Now()
}

// Refuse implements cluster.Call.
func (e *Exchange) Refuse() { e.isRefused = true }

// ListHandledExchanges returns the exchanges that an edge has answered, and that OnReply has not seen yet.
func (s *Simulation) ListHandledExchanges() []*Exchange {
	return slices.DeleteFunc(slices.Clone(s.exchanges), func(exchange *Exchange) bool { return !exchange.isHandled })
}

func (s *Simulation) sendReports() {
	for _, batch := range s.Plant.CollectReports() {
		exchange := &Exchange{Batch: batch, Process: s.Cluster.FindProcess(batch.Edge), SentAt: s.now, cluster: s.Cluster}
		for _, hook := range s.OnRequest {
			hook(exchange)
		}
		s.exchanges = append(s.exchanges, exchange)
		if !exchange.isRefused {
			s.Cluster.Schedule(s.now+exchange.RequestDelay, func() { exchange.Process.Submit(exchange) })
		}
	}
}

func (s *Simulation) returnDirectives() {
	s.exchanges = slices.DeleteFunc(s.exchanges, func(exchange *Exchange) bool {
		if exchange.isRefused {
			exchange.Fail()
			return true
		}
		if !exchange.isHandled || s.now < exchange.HandledAt+exchange.ReplyDelay {
			return false
		}
		for _, hook := range s.OnReply {
			hook(exchange)
		}
		exchange.Complete()
		return true
	})
}
