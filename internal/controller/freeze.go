package controller

import "kiwara.example/steer/internal/runtime/clock"

// SetFrozen takes the node's freeze order.
func (c *Controller) SetFrozen(isFrozen bool) { c.isFrozen = isFrozen }

// applyNodeFreeze holds the groups even if all edges that reach the leader have missed the order. Without the ledger, the node may
// have missed the end of the freeze, and nothing rises anyway, so only the edges' heartbeats count.
func (l *leader) applyNodeFreeze(now clock.Millis) {
	if l.controller.isFrozen && l.isBudgetConfirmed(now) {
		l.groups.frozenAt = now
	}
}

func (l *leader) isBudgetConfirmed(now clock.Millis) bool {
	return now-clock.Millis(l.price.GetIssuedAtMs()) <= confirmationTimeout
}
