// Package role defines the contract between a role's deterministic core and the runtime that drives it.
package role

import (
	"log/slog"

	"google.golang.org/protobuf/proto"

	"kiwara.example/steer/internal/config/settings"
	"kiwara.example/steer/internal/config/topology"
	"kiwara.example/steer/internal/runtime/clock"
	"kiwara.example/steer/internal/storage/durable"
	"kiwara.example/steer/internal/storage/vfs"
)

// TickInterval is the period at which a runtime calls Core.Tick.
const TickInterval clock.Millis = 50

// Core is one role's logic. It starts no goroutine, reads no clock, and its output never depends on map iteration
// order. The runtime serializes all calls.
//
// Messages may be lost, delayed, duplicated and reordered. A message is immutable once sent, for both the sender and
// the receiver, because the simulator delivers the same pointer.
type Core interface {
	// Receive handles a message whose sender is authenticated and has a role that may send its type.
	Receive(now clock.Millis, from topology.NodeID, payload proto.Message)
	// Tick runs timers.
	Tick(now clock.Millis)
	// Flush follows each run of other calls; it starts syncs, and applies commits. An error terminates the process.
	Flush(now clock.Millis) error
	// Reconfigure installs a newer version of the operator's settings.
	Reconfigure(now clock.Millis, updated *settings.Settings)
	// Close releases the core's files.
	Close() error
}

// SendFunc queues payload for the node named to. It never blocks.
type SendFunc func(to topology.NodeID, payload proto.Message)

// Environment is everything that a core receives from its runtime at start.
type Environment struct {
	Self topology.NodeID
	// Incarnation is random, nonzero and different for each process start. It also seeds the core's random numbers.
	Incarnation uint64
	StartedAt   clock.Millis
	// GetClockOffset returns the core's clock minus the machine's monotonic clock, which all processes share until a reboot.
	GetClockOffset func() clock.Millis
	Settings       *settings.Settings
	// AreSettingsConfirmed reports whether a majority of the ledgers has had the node's settings version since its start.
	// Until then, the settings may be from an old disk.
	AreSettingsConfirmed func() bool
	Send                 SendFunc
	Logger               *slog.Logger
	// FileSystem and DataDirectory hold the Raft state and the audit log of a controller or ledger.
	FileSystem    vfs.FS
	DataDirectory string
	// RunInBackground performs the core's syncs, so that a slow disk delays no other work.
	RunInBackground durable.Runner
}
