# A true counter that stands still can strand money

Found by an independent model-run test of the budget's fixes. Both cases are open, and follow from the [handling of stuck counters](bug-stuck-meter.md).

| Issue | Real processes | a8c4d8d | Cause |
|---|---|---|---|
| `dead_edge_idle_pop` | 35 of 130 joiners admitted, still after 12 windows | All | With no request from an edge of the PoP, a constant counter counts as stuck, so the dead edge's money is never refunded or released. |
| `dead_pop_counted_twice` | 65% of the cap billed, and modules at 365 kbit/s. In another run, all 80 modules were refused. | 93%, 2,505 kbit/s | Passive players stay charged on the PoP that they left. Those charges count as its spend, and the fallback's meter bills the same bytes. |

**Failed attempt.** Trusting the counter in these two cases ends both. But the ledger gets the same readings from a stuck counter, and then counted only 84 to 87% of
the bill in `TestStuckCounterRefundsNothing`. For the second case, the fallback's bytes beyond its own charges are evidence that could lower the estimate. That was not built.

**Test.** `TestIdlePopReleasesTheFloorsOfADeadEdge`, `TestPassivePlayersOfADeadPopAreCountedOnce`.
