// Package aggregator is the role that reduces events to per-shard telemetry windows.
package aggregator

import (
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/node"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/topology"
)

// Aggregator is a node.Core.
type Aggregator struct{ eventCount uint64 }

// New returns an aggregator with empty windows.
func New(_ node.Environment) *Aggregator { return &Aggregator{} }

// EventCount returns the number of events received for the regions of which this node is the primary.
func (a *Aggregator) EventCount() uint64 { return a.eventCount }

// Receive implements node.Core.
func (a *Aggregator) Receive(_ clock.Millis, _ topology.NodeID, _ proto.Message) {}

// Tick implements node.Core.
func (a *Aggregator) Tick(clock.Millis) {}

// Flush implements node.Core.
func (a *Aggregator) Flush(clock.Millis) error { return nil }

// Reconfigure implements node.Core.
func (a *Aggregator) Reconfigure(clock.Millis, *settings.Settings) {}

// Close implements node.Core.
func (a *Aggregator) Close() error { return nil }
