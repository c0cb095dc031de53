// Package ledger is the replicated role that escrows the budget, prices money and distributes settings.
package ledger

import (
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/node"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/topology"
)

// Ledger is one replica of the ledger.
type Ledger struct{ env node.Environment }

// New opens the replica's store.
func New(env node.Environment) (*Ledger, error) { return &Ledger{env: env}, nil }

// Receive implements node.Core.
func (l *Ledger) Receive(clock.Millis, topology.NodeID, proto.Message) {}

// Tick implements node.Core.
func (l *Ledger) Tick(clock.Millis) {}

// Flush implements node.Core.
func (l *Ledger) Flush(clock.Millis) error { return nil }

// Reconfigure implements node.Core.
func (l *Ledger) Reconfigure(_ clock.Millis, updated *settings.Settings) { l.env.Settings = updated }

// Close implements node.Core.
func (l *Ledger) Close() error { return nil }
