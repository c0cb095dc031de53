// Package remote runs the plant in real time, as player processes and PoP processes on any number of machines.
// Players reach edges, and PoPs reach pop-agents, through the public HTTP interfaces. In each step a player process
// sends its demand to the processes of the PoPs that it may use, and gets the fair shares back.
package remote

import (
	"context"
	"log/slog"
	"net"
	"time"

	"kiwara.example/steer/internal/base/numeric"
	"kiwara.example/steer/internal/config"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/lab/direct"
	"kiwara.example/steer/internal/lab/sim/plant"
	"kiwara.example/steer/internal/lab/sim/report"
	"kiwara.example/steer/internal/lab/sim/scenario"
	"kiwara.example/steer/internal/protocol/money"
	"kiwara.example/steer/internal/runtime/clock"
)

const (
	viewersPerProcess = 500_000
	// fieldViewersPerProcess is lower because a player under conditions costs several times as much.
	fieldViewersPerProcess = 100_000
	// packedShareViewersPerProcess is lower still, because direct players need many edges, and each gets a request in each step.
	packedShareViewersPerProcess = 50_000
	popsPerProcess               = 100
)

// Transport says how the players reach the edges. The zero value means packed batches.
type Transport struct {
	// Direct gives each player its own connection. The scenario must have conditions.
	Direct bool `json:"direct,omitempty"`
	// PackedShare of the viewers use packed batches in spite of Direct. It is at least 0, and below 1.
	PackedShare float64 `json:"packed_share,omitempty"`
	// AlwaysTLS means that the edges serve TLS to direct players also on a loopback address.
	AlwaysTLS bool `json:"always_tls,omitempty"`
	// Unbatched puts only one report in each packed batch, to measure what batching saves.
	Unbatched bool `json:"unbatched,omitempty"`
}

// Options configures one process.
type Options struct {
	Scenario *scenario.Scenario
	// Deployment is the scenario's, with the nodes' addresses.
	Deployment *config.Deployment
	// Origin is scenario time 0. With a monotonic reading, a step of the system clock has no effect.
	Origin time.Time
	// OutputDirectory receives the process's result in plant/, and a PoP process's records in history/.
	SecretsDirectory, OutputDirectory string
	// Index is below PlayerProcessCount for a player process, and indexes PopAddresses for a PoP process.
	Index, PlayerProcessCount int
	PopAddresses              []string
	// Listener accepts player processes at a PoP process's address. RunPops closes it.
	Listener net.Listener
	// PackagerListener is set for one PoP process of a scenario with shared playlists, at the address of SetPackagerAddress. RunPops closes it.
	PackagerListener net.Listener
	Transport
	Logger *slog.Logger
	// OnStatus is called at the end of each scenario second. It must not block.
	OnStatus func(Status)
}

// Status describes the last second of one process. Add combines those of several processes.
type Status struct {
	Second int `json:"second"`
	// Playback is set by a player process.
	Playback report.Playback `json:"playback"`
	// WindowBill is set by a PoP process: its bill since the start of the current budget window.
	WindowBill money.Micros `json:"window_bill"`
	// LagMs is the longest delay of the start of a step, or of a direct player's message or handshake.
	LagMs int64 `json:"lag_ms"`
}

// Add adds the status of another process to s.
func (s *Status) Add(other Status) {
	s.Second = max(s.Second, other.Second)
	s.LagMs = max(s.LagMs, other.LagMs)
	s.Playback.Add(other.Playback)
	s.WindowBill += other.WindowBill
}

// SuggestProcessCounts returns numbers of processes at which each needs well under one core. They leave out CountPackedProcesses.
func (t Transport) SuggestProcessCounts(s *scenario.Scenario) (playerProcessCount, popProcessCount int) {
	popCount := s.Topology.Regions * s.Topology.CountPopsPerRegion()
	viewerCount := viewersPerProcess
	if t.Direct {
		viewerCount = direct.ViewersPerProcess
	} else if s.Conditions != nil {
		viewerCount = fieldViewersPerProcess
	}
	return max(2, numeric.DivideRoundingUp(s.Audience.PeakViewers-t.CountPackedViewers(s), viewerCount)), max(2, popCount/popsPerProcess)
}

// CountPackedViewers returns the PackedShare of the peak audience.
func (t Transport) CountPackedViewers(s *scenario.Scenario) int {
	return int(t.PackedShare * float64(s.Audience.PeakViewers))
}

// CountPackedProcesses returns the number of player processes for the PackedShare. They have the lowest indexes.
func (t Transport) CountPackedProcesses(s *scenario.Scenario) int {
	return numeric.DivideRoundingUp(t.CountPackedViewers(s), packedShareViewersPerProcess)
}

// HasConnections reports whether the players of this player process each have their own connection.
func (o *Options) HasConnections() bool {
	return o.Direct && o.Index >= o.CountPackedProcesses(o.Scenario)
}

// newAudience returns the players of this process. The packed partitions are spread evenly over the regions.
func (o *Options) newAudience(world *plant.World, tally *report.Tally) *plant.Audience {
	if o.Direct {
		world.PartitionSize = direct.PartitionSize
	}
	packedCount := o.CountPackedProcesses(o.Scenario)
	isPacked := o.Index < packedCount
	world.IsExcluded = func(index int) bool {
		return isPacked == (int(float64(index+1)*o.PackedShare) == int(float64(index)*o.PackedShare))
	}
	if isPacked {
		return plant.NewAudience(world, o.Index, packedCount, 1, tally)
	}
	return plant.NewAudience(world, o.Index-packedCount, o.PlayerProcessCount-packedCount, 1, tally)
}

func (o *Options) buildWorld() *plant.World {
	return plant.NewWorld(o.Scenario, topology.New(o.Deployment))
}

// findPopProcess returns the index of the process that simulates pop. Regions are assigned round-robin, because their
// audiences fall with their index and a process's load follows the audience. A region is split only if there are more
// processes than regions.
func (o *Options) findPopProcess(pop topology.PopID) int {
	processCount := len(o.PopAddresses)
	groupSize := min(o.Scenario.Topology.CountPopsPerRegion(), numeric.DivideRoundingUp(len(o.Deployment.Pops), processCount))
	return int(pop) / groupSize % processCount
}

// readClock returns the present scenario time.
func (o *Options) readClock() clock.Millis { return clock.FromDuration(time.Since(o.Origin)) }

// waitUntil returns at scenario time at, or earlier if done or ctx is. done may be nil.
func (o *Options) waitUntil(ctx context.Context, at clock.Millis, done <-chan struct{}) {
	timer := time.NewTimer(time.Until(o.Origin.Add(at.Duration())))
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-done:
	case <-ctx.Done():
	}
}
