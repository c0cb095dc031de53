package telemetry

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/node"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/settings"
)

// Forwarder packs an edge's reports into events and sends them to the aggregators.
type Forwarder struct{}

// NewForwarder returns an empty forwarder.
func NewForwarder(node.Environment) *Forwarder { return &Forwarder{} }

// Add queues a report that has usable measurements or errors.
func (f *Forwarder) Add(clock.Millis, *player.Report) {}

// Tick sends the queued events.
func (f *Forwarder) Tick(clock.Millis) {}

// Reconfigure installs updated settings.
func (f *Forwarder) Reconfigure(clock.Millis, *settings.Settings) {}
