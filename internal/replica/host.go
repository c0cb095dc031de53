package replica

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/node"
	"kiwara.example/steer/internal/topology"
)

// Host runs a node's replicas.
type Host struct{}

// Bootstrap creates the store.
func Bootstrap(vfs.FS, string, topology.NodeID, []Group) error { return errors.ErrUnsupported }

// Open opens the store.
func Open(node.Environment, []Group, func(GroupID) StateMachine) (*Host, error) {
	return nil, errors.ErrUnsupported
}

// Receive handles a *message.ReplicaBatch.
func (h *Host) Receive(clock.Millis, topology.NodeID, proto.Message) {}

// Tick runs timers.
func (h *Host) Tick(clock.Millis) {}

// Flush syncs, sends and applies.
func (h *Host) Flush(clock.Millis) error { return nil }

// Close releases the store.
func (h *Host) Close() error { return nil }

// SetGroups installs the desired placement.
func (h *Host) SetGroups(clock.Millis, []Group) {}

// Propose appends data.
func (h *Host) Propose(clock.Millis, GroupID, []byte) error { return ErrNotLeader }

// GetLeadership reports the term.
func (h *Host) GetLeadership(GroupID) (term uint64, leading bool) { return 0, false }

// Resign transfers all leaderships.
func (h *Host) Resign(clock.Millis) {}

// CountLedGroups counts the led groups.
func (h *Host) CountLedGroups() int { return 0 }

// ListStatus describes each replica.
func (h *Host) ListStatus() []Status { return nil }
