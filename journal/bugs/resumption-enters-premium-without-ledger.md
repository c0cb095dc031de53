# Without the ledger, a resuming session could move to a premium PoP at a higher cost

**Found by** a model-run review of [a changed check](cheaper-premium-move-fails-check.md).

**Symptom.** A session that held 730 kbit/s on a standard PoP resumed at 365 kbit/s on a PoP of four times the price. `checkUnconfirmed` reports that, so a test on real processes could fail intermittently.

**Cause.** `limitMoveCost` let every session without a path take the lowest rung anywhere, since it has no path to stay on.

**Fix.** That holds only for standard PoPs, whose price the floor has reserved, and for a cohort whose overrides allow no standard PoP.

**Cost.** Without the ledger, such a session waits while no standard PoP can take it.

**Test.** `TestUnconfirmedBudgetKeepsAMoveWithinTheSessionsCost`.
