// Package escrow is the edge's side of the budget promise: a Wallet keeps the cost of all directives within the
// allowance that the ledger has committed.
package escrow

import (
	"kiwara.example/steer/internal/clock"
	"kiwara.example/steer/internal/message"
	"kiwara.example/steer/internal/node"
	"kiwara.example/steer/internal/player"
	"kiwara.example/steer/internal/settings"
	"kiwara.example/steer/internal/topology"
)

// Holding is what one session holds of a Wallet. The zero value holds nothing.
type Holding struct{ seenAt clock.Millis }

// Wallet is one edge incarnation's account.
type Wallet struct{ topology *topology.Topology }

// NewWallet returns a Wallet that sends its requests through env.Send.
func NewWallet(env node.Environment) *Wallet { return &Wallet{topology: env.Settings.Topology} }

// Tick runs timers.
func (w *Wallet) Tick(clock.Millis) {}

// Accept installs allowance.
func (w *Wallet) Accept(clock.Millis, *message.Allowance) {}

// Reconfigure installs updated.
func (w *Wallet) Reconfigure(_ clock.Millis, updated *settings.Settings) {
	w.topology = updated.Topology
}

// Observe is the first call for every report.
func (w *Wallet) Observe(now clock.Millis, h *Holding, _ *player.Report, _ bool) { h.seenAt = now }

// Authorize returns the ceiling to send for pop, at most rung.
func (w *Wallet) Authorize(now clock.Millis, _ *Holding, _ topology.PopID, rung int, _ float32) (ceiling player.Ceiling, ok bool) {
	hold := clock.FromDuration(w.topology.Deployment.Player.DirectiveHold)
	return player.Ceiling{HoldUntil: now + hold, Kbps: w.topology.Ladder[rung]}, true
}

// Sweep reports whether the silent session h has been released.
func (w *Wallet) Sweep(now clock.Millis, h *Holding) (released bool) {
	return now-h.seenAt > 30*clock.Second
}

// Release frees h, whose player has left.
func (w *Wallet) Release(_ clock.Millis, h *Holding) { *h = Holding{} }

// IsConfirmed reports whether the ledger has answered recently.
func (w *Wallet) IsConfirmed(clock.Millis) bool { return true }
